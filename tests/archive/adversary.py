"""Runs the real writers, scrubbers, readers and a deletion against each other, one request to a server at a time.

    python -m tests.archive.adversary FIRST_SEED COUNT

Between any two requests the adversary may lose a request or its reply, delay it past later ones, cut a link, or stop a
server and bring it back with its disk kept, rolled back by any amount, or empty. In `one disk` runs only one server
ever loses writes, and then nothing that was confirmed may be lost. In `any disk` runs all may, and then whatever is
still on some disk must be read, in order, with gaps for the rest.
"""

import math
import sys
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Generator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from random import Random
from typing import Any, cast

from micmesh.archive import scrub
from micmesh.archive.exchange import Record, Request
from micmesh.archive.history import History
from micmesh.archive.replica import Replica
from micmesh.archive.union import ArchiveUnreachableError, Union
from micmesh.archive.writer import Writer
from micmesh.events import Event, Frame, Gap, Saved
from micmesh.lab.emulation.memory_archive import MemoryArchive, at_once
from tests.archive.erasures import covers, delete, erasure

ROOM = "fir"
_FRAMES = 12  # of each gateway's stream, which lies across the end of a page
_BEGINS_AT = 1_500_000_000.0 - 0.4
_DELETED = erasure(_BEGINS_AT + 0.2, _BEGINS_AT + 0.45)

Task = Coroutine[Any, Any, Any]


class BreachError(Exception):
    pass


@dataclass
class _Call:
    actor: str
    server: int
    boot: int  # a connection does not outlive a boot
    make: Callable[[], Task]

    def __await__(self) -> Generator["_Call", Any, Any]:
        return (yield self)


@dataclass
class _Until:
    is_over: Callable[[], bool]

    def __await__(self) -> Generator["_Until", None, None]:
        yield self


class _Remote:
    def __init__(self, run: "Run", actor: str, server: int) -> None:
        self.name = str(server)
        self._run, self._actor, self._server = run, actor, server

    def __getattr__(self, method: str) -> Callable[..., _Call]:
        archive, server = self._run.archive, self._server
        real = getattr(archive.open(ROOM).replicas[server], method)
        return lambda *arguments: _Call(self._actor, server, archive.servers[server].boots, lambda: real(*arguments))


def _records(stream: str, seq: int) -> tuple[Record, Record]:
    at = _BEGINS_AT + 0.064 * seq
    frame = Frame(ROOM, stream, seq, 1, (1,), (), 1, False, False, 1024, f"{stream}:{seq}", at, at + 0.2, b"sound")
    return (at + 0.2, frame), (at + 0.2, Saved(ROOM, stream, seq, frame.digest, (1, 2)))


class Run:
    def __init__(self, seed: int) -> None:
        self.random = random = Random(seed)
        self.now = _BEGINS_AT + 1
        self.archive = MemoryArchive(random, lambda: self.now)
        self.unsound = [random.randrange(3)] if seed % 2 else [0, 1, 2]  # the servers that may lose writes
        self.confirmed: set[tuple[str, int]] = set()  # a gateway has said, or passed on, their `saved`
        self.is_deleted = False
        self.readings = 0
        self._waiting: dict[Task, _Call | _Until] = {}
        self._cut: set[tuple[str, int]] = set()
        self._is_calm = False

    def play(self) -> None:
        """Raises BreachError."""
        random, fault_share = self.random, self.random.choice((0.003, 0.01, 0.03, 0.1))
        for task in (self._gateway("a"), self._gateway("b"), self._reader("reader"), self._reader("client")):
            self._resume(task, None)
        if random.random() < 0.5:
            self._resume(self._deleter(), None)
        actor = ""
        for step in range(20_000):
            self.now += random.choice((0, 0, 0, 0.01, 0.1))
            self._is_calm = step > 1500
            if self._is_calm:
                self._heal()
            elif random.random() < fault_share:
                self._strike()
            while ready := [task for task, it in self._waiting.items() if isinstance(it, _Until) and it.is_over()]:
                self._resume(ready[0], None)
            if not (calls := [(task, it) for task, it in self._waiting.items() if isinstance(it, _Call)]):
                return self._judge_the_end()
            own = [(task, call) for task, call in calls if call.actor == actor]
            task, call = random.choice(own if own and random.random() < 0.9 else calls)
            actor = call.actor
            self._resume(task, self._serve(call, is_lost=not self._is_calm and random.random() < fault_share / 2))
        raise BreachError("no end, though every fault has healed")

    def _union(self, actor: str) -> Union:
        async def gather(calls: Mapping[int, Awaitable[Any]], enough: int) -> Mapping[int, Any]:
            answers: dict[int, Any] = {}

            async def make(server: int) -> None:
                answers[server] = await calls[server]

            for server in calls:
                self._resume(make(server), None)
            await _Until(lambda: len(answers) == len(calls) or sum(map(bool, answers.values())) >= enough)
            return dict(answers)

        return Union(
            [cast(Replica, _Remote(self, actor, server)) for server in range(3)],
            gather,
            lambda: self.now,
            lambda: self.now,
        )

    async def _gateway(self, stream: str) -> None:
        """It scrubs as it writes, and may die and be followed by one that stores its last frames again."""
        seq = 0
        while seq < _FRAMES:
            union = self._union(stream)
            writer, life = Writer(union), [self.random.randrange(2, 30)]
            self._resume(self._scrubber(scrub.Scrubber(union, writer), life), None)
            seq = max(seq - self.random.randrange(3), 0)
            while seq < _FRAMES and life[0]:
                seqs, life[0] = range(seq, min(seq + self.random.randrange(1, 4), _FRAMES)), life[0] - 1
                if (await writer.exchange(Request(1, tuple(it for n in seqs for it in _records(stream, n))))).stored:
                    self.confirmed |= {(stream, n) for n in seqs}
                    seq = seqs.stop
            life[0] = 0

    async def _scrubber(self, scrubber: scrub.Scrubber, life: list[int]) -> None:
        while life[0]:
            await scrubber.step()
            await _Call("nobody", 0, -1, _nothing)

    async def _deleter(self) -> None:
        for _ in range(self.random.randrange(30)):
            await _Call("deleter", 0, -1, _nothing)
        while not self.is_deleted:
            with suppress(ArchiveUnreachableError):
                await delete(self._union("deleter"), _DELETED)
                self.is_deleted = True

    async def _reader(self, actor: str) -> None:
        for _ in range(4):
            was_deleted, confirmed, union, events = self.is_deleted, set(self.confirmed), self._union(actor), []
            history, returns = History(union, ROOM, mends=actor == "client"), None
            with suppress(ArchiveUnreachableError):
                await union.look()
                returns = union.returns if len(union.views) == 3 else None
                async for page in history.pages():
                    events += page.events
                    if actor == "client":
                        self.confirmed |= {(it.stream, it.seq) for it in page.events if isinstance(it, Saved)}
                saw_all = union.returns == returns and len(union.views) == 3
                self.readings += 1
                self._judge(events, confirmed if saw_all and len(self.unsound) == 1 else set(), was_deleted)
            self._judge(events, set(), was_deleted)

    def _judge(self, events: list[Event], owed: set[tuple[str, int]], was_deleted: bool) -> None:
        next_seq = Counter[str]()
        for event in events:
            if isinstance(event, Frame | Gap):
                first, last = (event.seq, event.seq) if isinstance(event, Frame) else (event.first, event.last)
                _require(first == next_seq[event.stream], f"out of order: {event}")
                next_seq[event.stream] = last + 1
            if isinstance(event, Frame) and was_deleted and len(self.unsound) == 1:
                _require(not covers(_DELETED, event), f"deleted, and read: {event}")
            if isinstance(event, Gap) and len(self.unsound) == 1:
                _require(event.why == "deleted", f"called lost, with only one disk unsound: {event}")
        _require(all(seq < next_seq[stream] for stream, seq in owed), "a confirmed frame was not read")

    def _judge_the_end(self) -> None:
        self._heal()
        on_disks = {it for server in self.archive.servers for it in server.events(ROOM) if isinstance(it, Frame)}
        events = [event for page in self.archive.read_back(ROOM) for event in page.events]
        self._judge(events, self.confirmed if len(self.unsound) == 1 else set(), self.is_deleted)
        at_once((union := self.archive.open(ROOM)).look())
        kept = {frame for frame in on_disks if not union.verdict(frame.stream, frame.captured_at)}
        # If every server has forgotten a deletion, what was erased from any copy still stays unread.
        erased = {
            (it.stream, it.first) for each in self.archive.servers for it in each.events(ROOM) if isinstance(it, Gap)
        }
        forgotten = {it for it in kept if len(self.unsound) > 1 and covers(_DELETED, it)}
        owed = kept - {it for it in forgotten if (it.stream, it.seq) in erased}
        _require(owed == {event for event in events if isinstance(event, Frame)}, "a frame is on a disk, and not read")
        successor = self.archive.connect(ROOM)
        for _ in range(8):
            self.now += 1
            successor.exchange(Request(2))
        held = [sorted(segment.label.name for segment in server.segments(ROOM)) for server in self.archive.servers]
        _require(held[0] == held[1] == held[2] == sorted({*held[0]}), "the servers did not become alike")
        for server in self.archive.servers:
            _require(
                owed <= {it for it in server.events(ROOM) if isinstance(it, Frame)} <= kept,
                "a disk has the wrong frames",
            )

    def _strike(self) -> None:
        random, index = self.random, self.random.randrange(3)
        server = self.archive.servers[index]
        match random.choice(("cut", "mend", "stop", "start", "start", "reboot", "reboot")):
            case "cut":
                self._cut.add((random.choice(("a", "b", "reader", "client", "deleter")), index))
            case "mend":
                self._cut.clear()
            case "stop":
                self.archive.stop(index)
            case "start":
                server.answers_from_s = -math.inf
            case "reboot" if index in self.unsound:
                server.lose_power(random.choice(("old", "old", "empty")), random.choice((0, 0.05, 0.5, 5)))
            case "reboot":
                server.lose_power("kept")

    def _heal(self) -> None:
        self._cut.clear()
        for server in self.archive.servers:
            server.answers_from_s = -math.inf

    def _serve(self, call: _Call, is_lost: bool) -> object:
        is_reached = call.boot == self.archive.servers[call.server].boots and (call.actor, call.server) not in self._cut
        answer = at_once(call.make()) if is_reached and not (is_lost and self.random.random() < 0.5) else None
        return None if is_lost else answer

    def _resume(self, task: Task, answer: object) -> None:
        self._waiting.pop(task, None)
        with suppress(StopIteration):
            self._waiting[task] = task.send(answer)


async def _nothing() -> None:
    pass


def _require(holds: bool, breach: str) -> None:
    if not holds:
        raise BreachError(breach)


def attack(seeds: range) -> dict[int, str]:
    """By seed, the breaches."""
    breaches = {}
    for seed in seeds:
        try:
            Run(seed).play()
        except BreachError as breach:
            breaches[seed] = str(breach)
    return breaches


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    found = attack(range(first, first + count))
    print(
        *(f"{seed}: {breach[:150]}" for seed, breach in found.items()), f"{len(found)} of {count} runs failed", sep="\n"
    )
