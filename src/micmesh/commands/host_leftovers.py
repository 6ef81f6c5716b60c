"""No erasure reaches a node that does not run, so `micmesh host` empties its folder once nobody needs that sound."""

import asyncio
import fcntl
import os
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from micmesh import durable
from micmesh.common import InputError
from micmesh.devices.card_numbers import CardNumbers

_LOOK_EVERY_S = 2.0


class Leftovers:
    def __init__(self, disk: Path, numbers: CardNumbers) -> None:
        self._disk, self._numbers = disk, numbers
        self._running: set[int] = set()
        self._waiting: set[int] = set()  # they have not run since the wait for the archive began

    @contextmanager
    def sparing(self, number: int) -> Iterator[None]:
        self._running.add(number)
        self._waiting.discard(number)
        try:
            yield
        finally:
            self._running.discard(number)

    async def clear_the_revoked(self) -> None:
        while True:
            for number in self._idle():
                with suppress(InputError, OSError):
                    if self._numbers.is_removed(number):
                        self._clear(number)
            await asyncio.sleep(_LOOK_EVERY_S)

    async def clear_the_saved(self, await_the_archive: Callable[[], Awaitable[None]]) -> None:
        while True:
            self._waiting = self._idle()
            if self._waiting:
                await await_the_archive()
            for number in self._waiting:
                self._clear(number)
            await asyncio.sleep(_LOOK_EVERY_S)

    def _idle(self) -> set[int]:
        names = (it.parent.parent.name.removeprefix("node-") for it in self._disk.glob("node-*/sealed/*"))
        return {int(it) for it in names if it.isdecimal()} - self._running

    def _clear(self, number: int) -> None:
        """A node holds the same lock, and the bridge may still be running this one."""
        with suppress(OSError):
            lock = os.open(folder := self._disk / f"node-{number}/sealed", os.O_RDONLY)
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for file in folder.iterdir():
                    file.unlink()
                durable.sync(folder)
            finally:
                os.close(lock)
