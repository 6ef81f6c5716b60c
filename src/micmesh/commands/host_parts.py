"""The programs that `micmesh host` runs as its children, with their logs."""

import asyncio
import itertools
import os
import signal
import sys
from asyncio.subprocess import Process
from collections.abc import Coroutine, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeAlias

from micmesh.children import child, kill, open_log
from micmesh.common import InputError
from micmesh.devices.hardware import NODE_NICENESS
from micmesh.devices.network import ALL_HERE
from micmesh.devices.unwritten import NODE_TRIES_FOR_S, UNWRITTEN, UnwrittenWatch
from micmesh.proxy.programs import MICMESH

RETRY_S = 2.0
_HOLDERS = frozenset({"node", "bridge"})  # of sound that may be nowhere else
_GRACE_S = NODE_TRIES_FOR_S + 10
_BAD_INPUT = 2  # a command's exit status

Work: TypeAlias = Coroutine[None, None, None]


class Parts:
    def __init__(self, logs: Path) -> None:
        self.logs = logs
        self.unwritten = UnwrittenWatch()
        self._holders: set[Process] = set()  # that run, or that were running when the host began to stop
        self._all_here, holder = os.pipe()
        self._holder = os.fdopen(holder, "wb")

    def use_the_network(self) -> None:
        """Until now the stations have kept the room's datagrams on this machine."""
        self._holder.close()

    def kill_the_nodes(self) -> None:
        for process in self._holders:
            kill(process)

    @property
    def has_killed_a_node(self) -> bool:
        """Nobody knows what that one had not written."""
        return any(process.returncode == -signal.SIGKILL for process in self._holders)

    async def run(self, name: str, words: Sequence[object], secrets: Mapping[str, str]) -> tuple[bool, str]:
        """Runs `micmesh WORDS` once. Returns whether it refused its input, and what to tell of its end."""
        command, log = [*MICMESH, *map(str, words)], self.logs / f"{name}.log"
        environment = {**secrets, ALL_HERE: str(self._all_here), UNWRITTEN: str(self.unwritten.fileno)}
        stdin = sys.stdin if "--stdin" in words else asyncio.subprocess.DEVNULL
        with open_log(log) as output:
            inherited = [self._all_here, self.unwritten.fileno]
            files = {"stdin": stdin, "stdout": output, "stderr": output, "pass_fds": inherited}
            grace_s = _GRACE_S if words[0] in _HOLDERS else 0.0
            niceness = NODE_NICENESS if words[0] == "node" else 0
            # In a group of its own, so that Ctrl-C reaches only the host, which first lets a meeting be saved.
            async with child(command, environment, niceness, grace_s, process_group=0, **files) as process:
                if grace_s:
                    self._holders = {other for other in self._holders if other.returncode is None} | {process}
                has_refused = await process.wait() == _BAD_INPUT
                self._holders.discard(process)
        return has_refused, _last_line(log).removeprefix("micmesh: ") if has_refused else f"see {log}"

    async def keep_running(self, name: str, words: Sequence[object], secrets: Mapping[str, str]) -> None:
        """A server that refuses its input at its first start ends the host. Later it may be only a passing trouble."""
        for life in itertools.count():
            has_refused, why = await self.run(name, words, secrets)
            if has_refused and not life:
                raise InputError(f"the {name} cannot start: {why}")
            say(f"{name} has stopped, and will be started again: {why}")
            await asyncio.sleep(RETRY_S)


async def succeeds(attempt: Coroutine[None, None, object]) -> bool:
    with suppress(InputError):
        await attempt
        return True
    return False


def say(news: str) -> None:
    with suppress(OSError):  # the room outlives its terminal
        print(news, flush=True)


def _last_line(log: Path) -> str:
    with suppress(OSError):
        return log.read_bytes()[-500:].decode(errors="replace").strip().rpartition("\n")[2]
    return f"{log} cannot be read"
