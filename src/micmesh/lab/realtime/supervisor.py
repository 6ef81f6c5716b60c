"""This machine's processes by role: starting, stopping and pausing them, and what the system says they cost."""

import os
import signal
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

import psutil

from micmesh.lab.realtime.fork_server import ForkServer

_LAST_LINES = 40


class Role(NamedTuple):
    kind: Literal["node", "gateway", "bridge", "radio", "archive", "door", "recorder", "lab"]
    room: str | None = None
    number: int | None = None

    def __str__(self) -> str:
        name = self.kind if self.number is None else f"{self.kind} {self.number}"
        return name if self.room is None else f"{name} of {self.room}"


class Supervisor:
    def __init__(self, fork_server: ForkServer, folder: Path, machine: int) -> None:
        self._fork_server = fork_server
        self._folder = folder
        self._machine = machine
        self._pids: dict[Role, int] = {}
        self._overseers = {Role("lab", number=0): os.getpid(), Role("lab", number=1): fork_server.process.pid}
        self._cpu_s: defaultdict[Role, float] = defaultdict(float)  # of lives that have ended, less the warm-up
        self._pss_mb: defaultdict[Role, float] = defaultdict(float)

    def log_of(self, role: Role) -> str:
        return f"logs/{role.room or role.kind}.{self._machine}.log"

    def last_lines(self, role: Role, code: int) -> str:
        """Of the log of a process that has just exited with that code. Others in its room write there too."""
        lines = (self._folder / self.log_of(role)).read_text(errors="replace").splitlines()
        ending = f"was ended by signal {-code} ({signal.strsignal(-code)})" if code < 0 else f"exited with {code}"
        return "\n".join([*lines[-_LAST_LINES:], f"{role} {ending}"])

    def fork_ahead(self, count: int) -> None:
        """So that the next so many start at once."""
        self._fork_server.fork_ahead(count)

    def start(self, role: Role, make_program: Callable[[], Callable[[], object]]) -> None:
        if role not in self._pids:
            self._pids[role] = self._fork_server.start(make_program(), self._folder / self.log_of(role))

    def send_sigkill(self, roles: Iterable[Role]) -> None:
        """Ends them all at once. `kill` waits for an exit, which can take seconds on a busy machine."""
        for role in roles:
            if role in self._pids:
                os.kill(self._pids[role], signal.SIGKILL)

    def terminate(self, role: Role) -> None:
        if role in self._pids:
            os.kill(self._pids[role], signal.SIGTERM)

    def kill(self, role: Role) -> None:
        if role in self._pids:
            self._cpu_s[role] += self._fork_server.kill(self._pids.pop(role)).cpu_s

    def set_paused(self, role: Role, paused: bool) -> None:
        """A proxy's children stop with it, or its copier would go on serving."""
        if role not in self._pids:
            return
        which = signal.SIGSTOP if paused else signal.SIGCONT
        os.kill(self._pids[role], which)
        for child in psutil.Process(self._pids[role]).children() if role.kind == "door" else ():
            with suppress(psutil.NoSuchProcess):
                child.send_signal(which)

    def dismiss(self, *kinds: str) -> None:
        roles = [role for role in self._pids if role.kind in kinds]
        self.send_sigkill(roles)
        for role in roles:
            self.kill(role)

    def reap(self) -> list[tuple[Role, int]]:
        """Who has exited without being killed by the lab, and with what code."""
        exits = []
        for ended in self._fork_server.reap():
            role = next(role for role, pid in self._pids.items() if pid == ended.pid)
            del self._pids[role]
            self._cpu_s[role] += ended.cpu_s
            exits.append((role, ended.code))
        return exits

    def start_metering(self) -> None:
        self._cpu_s = defaultdict(
            float, {role: -_cpu_s(role, pid) for role, pid in (self._pids | self._overseers).items()}
        )

    def sample_memory(self) -> None:
        """Safe to call from another thread. The kernel walks every page, which starves rooms that are sounding."""
        self._sample(self._pids | self._overseers)

    def sample_the_largest_nodes(self) -> None:
        """Likewise, but only one of each room, by the resident size that the kernel keeps count of."""
        nodes = sorted(self._pids.copy().items(), key=lambda it: _resident_pages(it[1]))
        self._sample(dict({role.room: (role, pid) for role, pid in nodes if role.kind == "node"}.values()))

    def _sample(self, pids: dict[Role, int]) -> None:
        for role, pid in pids.items():
            with suppress(psutil.Error):
                memories = (it.memory_full_info() for it in _processes(role, pid))
                self._pss_mb[role] = max(self._pss_mb[role], sum(getattr(it, "pss", it.rss) for it in memories) / 1e6)

    def cpu_s(self) -> dict[Role, float]:
        """Since `start_metering`, over all the lives of each role."""
        living = {role: _cpu_s(role, pid) for role, pid in (self._pids | self._overseers).items()}
        return {role: self._cpu_s[role] + living.get(role, 0) for role in living | self._cpu_s}

    def usage(self, cpu_s: dict[Role, float]) -> list[dict[str, object]]:
        """The entries of usage.json. The recording client is not part of the system."""
        return [
            {
                "room": role.room,
                "kind": role.kind,
                "node": role.number if role.kind == "node" else None,
                "machine": self._machine,
                "cpu_s": round(seconds, 3),
                "pss_mb": round(self._pss_mb[role], 1),
            }
            for role, seconds in cpu_s.items()
            if role.kind != "recorder"
        ]


def _resident_pages(pid: int) -> int:
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return 0


def _processes(role: Role, pid: int) -> list[psutil.Process]:
    """A proxy's children, such as its copier, count as the proxy, and a gateway's likewise."""
    return [process := psutil.Process(pid), *(process.children() if role.kind in ("door", "gateway") else ())]


def _cpu_s(role: Role, pid: int) -> float:
    used_s = 0.0
    for process in _processes(role, pid):
        with suppress(psutil.NoSuchProcess):
            used_s += sum(process.cpu_times()[:2])
    return used_s
