"""The archive on virtual time: the real quorum log and scrubber, over three servers whose disks are in memory."""

import math
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field, replace
from random import Random
from typing import Any, TypeVar

from micmesh.archive import scrub
from micmesh.archive.entry import PAGE, Entry
from micmesh.archive.history import read_history
from micmesh.archive.jetstream import REPLICAS
from micmesh.archive.log import AppendRequest, Batch, LogHead, NoAnswer
from micmesh.archive.nats_replica import TIMEOUT_S
from micmesh.archive.quorum import ArchiveUnreachableError, QuorumLog
from micmesh.archive.replica import Handle, ReplicaState, View
from micmesh.lab.emulation.faults import OLD_DISK_S, DiskFate
from micmesh.tombstones import Tombstone

T = TypeVar("T")

_MEAN_ANSWER_S = 0.005
_BOOT_S = 0.3


@dataclass
class _RoomOnDisk:
    pages: defaultdict[int, dict[Handle, Entry | None]] = field(default_factory=lambda: defaultdict(dict))
    appended: list[int] = field(default_factory=list)  # the page of each append
    repairs: int = 0
    states: list[ReplicaState] = field(default_factory=list)


class MemoryServer:
    def __init__(self, now_s: Callable[[], float]) -> None:
        self.rooms: defaultdict[str, _RoomOnDisk] = defaultdict(_RoomOnDisk)
        self.boots = 1
        self.answers_from_s = -math.inf
        self.last_gasp = False  # it has just stopped, and a write that is on its way may be taken unanswered
        self.now_s = now_s
        self._undo = deque[tuple[float, Callable[[], object]]]()

    @property
    def answers(self) -> bool:
        return self.now_s() >= self.answers_from_s

    def changed(self, undo: Callable[[], object]) -> None:
        self._undo.append((self.now_s(), undo))
        while self._undo[0][0] < self.now_s() - OLD_DISK_S:
            self._undo.popleft()

    def lose_power(self, disk: DiskFate) -> None:
        self.boots += 1
        while disk != "kept" and self._undo:
            at_s, undo = self._undo.pop()
            if at_s >= self.now_s() - OLD_DISK_S:
                undo()
        if disk == "empty":
            self.rooms.clear()

    def entries(self, room: str) -> list[Entry]:
        return [entry for held in self.rooms[room].pages.values() for entry in held.values() if entry]

    def rot(self, room: str, position: int) -> None:
        held = self.rooms[room].pages[position // PAGE]
        held.update({handle: None for handle, entry in held.items() if entry and entry.position == position})


class MemoryReplica:
    def __init__(self, server: MemoryServer, room: str, name: str) -> None:
        self.name = name
        self._server = server
        self._room = room

    @property
    def _disk(self) -> _RoomOnDisk:
        return self._server.rooms[self._room]

    async def look(self) -> View | None:
        if not self._server.answers:
            return None
        disk, last, sequence = self._disk, None, len(self._disk.appended)
        view = View(
            str(self._server.boots),
            disk.states[-1] if disk.states else ReplicaState(),
            len(disk.states),
            None,
            sequence,
        )
        for back in range(min(sequence, PAGE)):
            if last := disk.pages[disk.appended[-1 - back]].get(Handle(True, sequence - back)):
                return replace(view, last=last, damaged=back > 0)
        return replace(view, damaged=sequence > 0)

    async def append(self, view: View, entry: Entry) -> View | None:
        server, disk = self._server, self._disk
        takes, server.last_gasp = server.answers or server.last_gasp, False
        if not takes or (view.boot, view.sequence) != (str(server.boots), len(disk.appended)):
            return None
        disk.appended.append(entry.page)
        server.changed(disk.appended.pop)
        self._store(Handle(True, len(disk.appended)), entry)
        return replace(view, last=entry, sequence=len(disk.appended), damaged=False) if server.answers else None

    async def put_state(self, view: View, state: ReplicaState) -> View | None:
        states = self._disk.states
        if not self._server.answers or (view.boot, view.revision) != (str(self._server.boots), len(states)):
            return None
        states.append(state)
        self._server.changed(states.pop)
        return replace(view, state=state, revision=len(states))

    async def read(self, page: int) -> dict[Handle, Entry | None] | None:
        return dict(self._disk.pages.get(page, {})) if self._server.answers else None

    async def repair(self, page: int, entry: Entry | None, stale: list[Handle]) -> bool:
        if not self._server.answers:
            return False
        held = self._disk.pages[page]
        if entry:
            self._disk.repairs += 1
            self._store(Handle(False, self._disk.repairs), entry)
        removed = {handle: held.pop(handle) for handle in stale if handle in held}
        self._server.changed(lambda: held.update(removed))
        return True

    def _store(self, handle: Handle, entry: Entry) -> None:
        held = self._disk.pages[entry.page]
        held[handle] = entry
        self._server.changed(lambda: held.pop(handle))


class MemoryClient:
    """One gateway's connections. Each exchange is done in an instant, and only its answer takes time."""

    def __init__(self, log: QuorumLog, scrubbed: QuorumLog, random: Random) -> None:
        self.log = log
        self._scrubber = scrub.Scrubber(scrubbed, log.spares)
        self._scrub_at_s = log.unix_s() + scrub.REST_S
        self._random = random

    def exchange(self, request: AppendRequest) -> tuple[float, LogHead | NoAnswer]:
        """The answer, and how many seconds it takes to come."""
        answer = at_once(self.log.exchange(request))
        if isinstance(answer, NoAnswer):
            return self._random.choice((_BOOT_S, TIMEOUT_S)), answer  # servers that are dead, or frozen
        while self._scrub_at_s <= self.log.unix_s():
            try:
                self._scrub_at_s += at_once(self._scrubber.step())
            except ArchiveUnreachableError:
                self._scrub_at_s += scrub.REST_S
        return self._random.expovariate(1 / _MEAN_ANSWER_S), answer


class MemoryArchive:
    def __init__(self, random: Random, unix_s: Callable[[], float]) -> None:
        self.servers = [MemoryServer(unix_s) for _ in range(REPLICAS)]
        self._random = random
        self._unix_s = unix_s

    def stop(self, server: int) -> None:
        """Pauses a server. Killing it is that, and `lose_power`."""
        self.servers[server].answers_from_s = math.inf
        self.servers[server].last_gasp = self._random.random() < 0.5

    def start(self, server: int) -> None:
        self.servers[server].answers_from_s = self._unix_s() + _BOOT_S

    def open(self, room: str) -> QuorumLog:
        replicas = [MemoryReplica(server, room, str(index)) for index, server in enumerate(self.servers)]
        return QuorumLog(replicas, _in_turn, self._unix_s)

    def connect(self, room: str) -> MemoryClient:
        return MemoryClient(self.open(room), self.open(room), self._random)

    def delete(self, room: str, tombstones: list[Tombstone]) -> None:
        """Raises ArchiveUnreachableError."""
        at_once(scrub.delete(self.open(room), tombstones))

    def batches(self, room: str, since: float = -math.inf) -> list[Batch]:
        """What a reader gets now. Raises ArchiveUnreachableError."""

        async def read() -> list[Batch]:
            return [batch async for _, batch in read_history(self.open(room), room, since)]

        return at_once(read())

    def read_back(self, room: str) -> list[Batch]:
        """After a run: starts every server, whatever faults are in force, and reads the whole log."""
        for server in self.servers:
            server.answers_from_s = -math.inf
        return self.batches(room)


def at_once(coroutine: Coroutine[Any, Any, T]) -> T:
    """Replicas in memory never make a coroutine wait, so it needs no event loop."""
    try:
        coroutine.send(None)
    except StopIteration as done:
        result: T = done.value
        return result
    raise AssertionError("the coroutine waited")


async def _in_turn(*calls: Awaitable[T]) -> list[T]:
    return [await call for call in calls]
