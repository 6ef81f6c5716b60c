"""Network namespaces as test hosts. None has a name, so each vanishes with its last process."""

import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache

import psutil

_CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


@contextmanager
def _new_namespace() -> Iterator[str]:
    """Moves this thread, and so what it starts, to a fresh network. Gives a path to the one that it left."""
    home = current()
    try:
        if _libc.unshare(_CLONE_NEWNET):
            raise OSError(os.strerror(ctypes.get_errno()))
        ip("link set lo up")
        yield f"/proc/{os.getpid()}/fd/{home}"
    finally:
        _libc.setns(home, _CLONE_NEWNET)
        os.close(home)


@cache
def why_no_namespaces() -> str | None:
    if not shutil.which("ip"):
        return "iproute2 is not installed"
    try:
        with switch(), host(1):
            return None
    except OSError as error:
        return f"network namespaces need root, veth and bridges: {error}"


@contextmanager
def loopback() -> Iterator[None]:
    """A loopback interface of the test's own if that can be had, or else the machine's."""
    if why_no_namespaces():
        yield
    else:
        with _new_namespace():
            yield


@contextmanager
def switch() -> Iterator[None]:
    """A network that reaches nothing else, with this thread on it as 192.0.2.254."""
    with _new_namespace():
        ip("link add switch type bridge", "address add 192.0.2.254/24 dev switch", "link set switch up")
        yield


@contextmanager
def host(number: int) -> Iterator[None]:
    """What is started inside this runs on a new host of the `switch`, 192.0.2.NUMBER on its eth0."""
    with ExitStack() as held:
        with _new_namespace() as outside:
            held.callback(os.close, current())  # or a host with no process would vanish, and its port with it
            ip(f"link add eth0 type veth peer name port{number} netns {outside}")
            ip(f"address add 192.0.2.{number}/24 dev eth0", "link set eth0 up", "route add default via 192.0.2.254")
            yield
        ip(f"link set port{number} master switch up")


@contextmanager
def inside(namespace: int) -> Iterator[None]:
    """Moves this thread to a network that it has visited, and of which it has kept a descriptor."""
    home = current()
    try:
        _libc.setns(namespace, _CLONE_NEWNET)
        yield
    finally:
        _libc.setns(home, _CLONE_NEWNET)
        os.close(home)


def current() -> int:
    """A descriptor of this thread's network, which keeps it alive until it is closed."""
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def part_of(pid: int, word: str) -> psutil.Process | None:
    """Returns the child of `micmesh host` that has that word in its command. Others may end while it looks."""
    for process in psutil.Process(pid).children():
        with suppress(psutil.Error):
            if word in process.cmdline():
                return process
    return None


def ip(*commands: str) -> None:
    """Raises OSError with what `ip` has said."""
    done = subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, capture_output=True)
    if done.returncode:
        raise OSError(f"ip {'; '.join(commands)}: {done.stderr.strip()}")
