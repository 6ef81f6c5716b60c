"""The preloaded parent that every process of a run is forked from, so that they start at once and share its memory.

It is a fresh interpreter with no threads, which makes forking safe. It dies with the launcher, and they with it.
"""

import faulthandler
import gc
import importlib
import os
import pickle
import signal
import socket
import struct
import subprocess
import sys
import traceback
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from micmesh.orphans import die_with_parent

_ONE_THREAD = dict.fromkeys(("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"), "1")
# Or glibc hands a head's working arrays back to the kernel after every frame, and faults them in again for the next.
_KEEP_THE_HEAP = {"MALLOC_MMAP_THRESHOLD_": str(4 << 20), "MALLOC_TRIM_THRESHOLD_": str(32 << 20)}
_GO = signal.SIGUSR1
_SIZE, _MOST_PROGRAM_BYTES = struct.Struct("Q"), 1 << 30  # the file is sparse


class Exit(NamedTuple):
    pid: int
    code: int
    cpu_s: float


class ForkServer:
    """The launcher's end. A child stays a zombie until `kill` or `reap` reports it, so its pid is safe to signal."""

    def __init__(self, preload: str) -> None:
        ours, theirs = socket.socketpair()
        with theirs:
            command = [sys.executable, "-m", __name__, preload, str(theirs.fileno()), str(os.getpid())]
            environment = os.environ | _ONE_THREAD | _KEEP_THE_HEAP
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, pass_fds=[theirs.fileno()], env=environment
            )
        self._connection = Connection(ours.detach())

    def fork_ahead(self, count: int) -> None:
        """Forks go one by one, and take far longer on some machines. These wait for their programs from `start`."""
        self._ask("fork_ahead", count)

    def start(self, program: Callable[[], object], log: Path) -> int:
        return int(self._ask("start", pickle.dumps(program), log))

    def kill(self, pid: int) -> Exit:
        return Exit(*self._ask("kill", pid))

    def reap(self) -> list[Exit]:
        """Those that have ended by themselves."""
        return [Exit(*each) for each in self._ask("reap")]

    def close(self) -> None:
        """Returns when every child is gone."""
        self._connection.close()
        self.process.wait()

    def _ask(self, *request: object) -> Any:
        self._connection.send(request)
        return self._connection.recv()


class _Parent:
    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._children: set[int] = set()
        self._waiting: dict[int, int] = {}  # children that have no program yet, and where in `_programs` it will be
        self._programs = os.memfd_create("programs")

    def serve(self) -> None:
        try:
            while True:
                verb, *arguments = self._connection.recv()
                self._connection.send(getattr(self, verb)(*arguments))
        except (EOFError, ConnectionError):
            pass
        finally:
            for pid in self._children:
                os.kill(pid, signal.SIGKILL)
            for pid in self._children:
                os.waitpid(pid, 0)

    def fork_ahead(self, count: int) -> None:
        parent = os.getpid()
        signal.pthread_sigmask(signal.SIG_BLOCK, [_GO])
        for _ in range(count):
            offset = len(self._children) * _MOST_PROGRAM_BYTES
            if (pid := os.fork()) == 0:
                self._connection.close()
                _live(parent, *self._await_a_program(parent, offset))
            self._children.add(pid)
            self._waiting[pid] = offset
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [_GO])

    def _await_a_program(self, parent: int, offset: int) -> tuple[bytes, Path]:
        die_with_parent(parent)
        signal.sigwait([_GO])
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [_GO])
        (size,) = _SIZE.unpack(os.pread(self._programs, _SIZE.size, offset))
        program, log = pickle.loads(os.pread(self._programs, size, offset + _SIZE.size))
        return program, log

    def start(self, program: bytes, log: Path) -> int:
        if self._waiting:
            (pid, offset), message = self._waiting.popitem(), pickle.dumps((program, log))
            os.pwrite(self._programs, _SIZE.pack(len(message)) + message, offset)
            os.kill(pid, _GO)
            return pid
        parent = os.getpid()
        if (pid := os.fork()) == 0:
            self._connection.close()
            _live(parent, program, log)
        self._children.add(pid)
        return pid

    def kill(self, pid: int) -> tuple[int, int, float] | None:
        os.kill(pid, signal.SIGKILL)
        return self._wait(pid, 0)

    def reap(self) -> list[tuple[int, int, float]]:
        exits = []
        while self._children and (ended := self._wait(-1, os.WNOHANG)):
            exits.append(ended)
        return exits

    def _wait(self, pid: int, options: int) -> tuple[int, int, float] | None:
        pid, status, usage = os.wait4(pid, options)
        self._children.discard(pid)
        return (pid, os.waitstatus_to_exitcode(status), usage.ru_utime + usage.ru_stime) if pid else None


def _live(parent: int, program: bytes, log: Path) -> NoReturn:
    code = 1
    try:
        die_with_parent(parent)
        with log.open("ab") as file:
            os.dup2(file.fileno(), sys.stdout.fileno())
            os.dup2(file.fileno(), sys.stderr.fileno())
        faulthandler.enable()  # so that a fault in native code leaves a traceback too
        pickle.loads(program)()
        code = 0
    except BaseException:
        os.write(sys.stderr.fileno(), traceback.format_exc().encode())
    finally:
        os._exit(code)


def _main(preload: str, descriptor: str, launcher: str) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is the launcher's to act on
    die_with_parent(int(launcher))
    importlib.import_module(preload)
    gc.freeze()  # or each child's collector would write to, and so copy, every page of ours
    _Parent(Connection(int(descriptor))).serve()


if __name__ == "__main__":
    _main(*sys.argv[1:])
