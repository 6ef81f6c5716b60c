"""One log out of three independent replicas, by client-driven replication as in CORFU (Balakrishnan et al., NSDI 2012).

A replica takes one entry for each position, and the entry that a majority has taken is the log's. A writer goes to the
first replica before the others, so that of two writers one is stopped there, and whoever finds a write half done
finishes it. There is no leader to elect.

As in Viewstamped Replication's recovery (Liskov and Cowling, 2012), a server that has restarted has no vote until it
has been given the head. Without a majority of votes, the log is opened only by all replicas together, or by a majority
that reaches the position which the gateway knows to be confirmed.
"""

import math
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Any, TypeAlias, TypeVar

from msgspec.structs import replace

from micmesh.archive.entry import Entry, position_of
from micmesh.archive.log import AppendRequest, LogHead, NoAnswer
from micmesh.archive.replica import Replica, ReplicaState, View
from micmesh.tombstones import Tombstone

T = TypeVar("T")
Gather: TypeAlias = Callable[..., Awaitable[Any]]  # as `asyncio.gather`

LOOK_EVERY_S = 1.5  # for tombstones, and for servers that have returned
_TRIES = 3
_MOST_SPARES = 1200  # five minutes
_UNINFORMED = AppendRequest()


class ArchiveUnreachableError(Exception):
    pass


class StaleLogError(ArchiveUnreachableError):
    """A majority of the servers answers, but the log may have gone further than they know."""


class QuorumLog:
    """It does no I/O but through its replicas. Use it from one task at a time."""

    def __init__(self, replicas: Sequence[Replica], gather: Gather, unix_s: Callable[[], float]) -> None:
        self.replicas = replicas
        self.unix_s = unix_s
        self.head: Entry | None = None
        self.views: dict[int, View] = {}  # of the replicas that had the head when it was last settled or written
        self.foreign: set[int] = set()  # replicas that hold some other log, and are left untouched
        self.deleted = frozenset[Tombstone]()
        self.retention: tuple[float, float] | None = None
        self.refusal: ArchiveUnreachableError | None = None  # why the last exchange had no answer
        self.spares: dict[int, Entry] = {}  # by position: what it wrote, until every replica has read it back
        self._gather = gather
        self._majority = len(replicas) // 2 + 1
        self._settled_at_s = -math.inf
        self._reported: Entry | None = None
        self._has_seen_room = False  # on any server, ever

    @property
    def expires_before(self) -> float:
        return self.unix_s() - self.retention[1] if self.retention else -math.inf

    @property
    def tombstones(self) -> tuple[Tombstone, ...]:
        expired = [Tombstone(0.0, self.expires_before, why="expired")] if self.expires_before > 0 else []
        return *expired, *sorted(self.deleted, key=lambda it: (it.start, it.stop, it.stream or 0))

    async def ask(self, calls: Mapping[int, Awaitable[T | None]]) -> dict[int, T]:
        """By replica, the answers that came."""
        answers = await self._gather(*calls.values())
        return {index: answer for index, answer in zip(calls, answers, strict=True) if answer is not None}

    async def exchange(self, request: AppendRequest) -> LogHead | NoAnswer:
        try:
            head = await self._exchange(request)
        except ArchiveUnreachableError as refusal:
            self.refusal = refusal
            return NoAnswer()
        self.refusal, self._reported = None, self.head
        return head

    async def _exchange(self, request: AppendRequest) -> LogHead:
        is_recent = self.unix_s() - self._settled_at_s < LOOK_EVERY_S
        for attempt in range(_TRIES):
            if attempt or not (is_recent and request.batch and self._ends_at(request.after)):
                await self.settle(request)
            if request.batch is None or not self._ends_at(request.after):
                return LogHead(position_of(self.head), self.head.batch() if self.head else None, self.tombstones)
            if attempt == _TRIES - 1 and len(self.views) > self._majority:
                del self.views[min(self.views)]  # it answers, and nobody else writes, so its disk may be full
            if await self._append(entry := Entry.after(self.head, request.batch).redacted(self.tombstones)):
                return LogHead(entry.position, request.batch, self.tombstones)
        raise ArchiveUnreachableError("a majority of the archive's servers does not take writes")

    def _ends_at(self, position: int) -> bool:
        """If the log was lost and filled again, a position names another entry than the one that was reported."""
        head, told = self.head, self._reported
        return position_of(head) == position and not (
            head and told and told.position == position and told.id != head.id
        )

    async def _append(self, entry: Entry) -> bool:
        (first, *others), settled_at_s, self._settled_at_s = sorted(self.views), self._settled_at_s, -math.inf
        taken = await self._write(entry, self.views, [first])
        if taken:
            taken |= await self._write(entry, self.views, others)
        if len(taken) < self._majority:
            return False
        self.head, self.views, self._settled_at_s = entry, taken, settled_at_s
        self.spares[entry.position] = entry
        verified = min(view.state.verified for view in taken.values()) if len(taken) == len(self.replicas) else 0
        while (oldest := next(iter(self.spares))) < entry.position and (
            oldest <= verified or len(self.spares) > _MOST_SPARES
        ):
            del self.spares[oldest]
        return True

    async def _write(self, entry: Entry, views: Mapping[int, View], to: Iterable[int]) -> dict[int, View]:
        return await self.ask({index: self.replicas[index].append(views[index], entry) for index in to})

    async def settle(self, request: AppendRequest = _UNINFORMED) -> None:
        """Finds the head, and gives it and the tombstones to every replica. Raises ArchiveUnreachableError."""
        self._settled_at_s = -math.inf
        views = await self.ask({index: replica.look() for index, replica in enumerate(self.replicas)})
        self._has_seen_room |= any(view.revision or view.sequence for view in views.values())
        all_answer = len(views) == len(self.replicas)
        self.foreign = _foreign(views)
        views = {index: view for index, view in views.items() if index not in self.foreign}
        self._require_majority(views)
        self.deleted = self.deleted.union(*(view.state.tombstones for view in views.values()))
        self.retention = max(
            filter(None, [self.retention, *(it.state.retention for it in views.values())]), default=None
        )
        voters = {index: view for index, view in views.items() if view.votes}
        if not all_answer:
            self._refuse_if_stale(views, len(voters), request)
        top = max(view.position for view in (voters if len(voters) >= self._majority else views).values())
        views = {index: view for index, view in views.items() if view.position <= top}
        head, views = await self._finish_write(views, top)
        self.views = await self.ask({index: self._join(index, view, head) for index, view in views.items()})
        self._require_majority(self.views)
        self.head, self._settled_at_s = head, self.unix_s()

    def _require_majority(self, views: Mapping[int, View]) -> None:
        if len(views) < self._majority:
            raise ArchiveUnreachableError(
                f"the archive does not answer: {len(views)} of {len(self.replicas)} servers do"
            )

    def _refuse_if_stale(self, views: Mapping[int, View], votes: int, request: AppendRequest) -> None:
        # What was confirmed after the nodes were last told may be only on the silent server and one that has lost it.
        pick = min if request.is_hearsay and votes < self._majority else max
        reach, confirmed = pick(view.position for view in views.values()), request.confirmed
        if not reach and self.retention:  # all of it may have expired
            reach = pick(view.state.verified for view in views.values())
        if confirmed is not None and reach < confirmed:
            raise StaleLogError(
                f"the archive's log ends at {reach}, but {confirmed} was confirmed; all servers must answer"
            )
        is_new_room = request.may_be_new and not self._has_seen_room
        if confirmed is None and votes < self._majority and not is_new_room:
            raise StaleLogError("archive servers have restarted and may be behind; all servers must answer")

    async def _finish_write(self, views: dict[int, View], top: int) -> tuple[Entry | None, dict[int, View]]:
        """The entry at the top position, and the replicas that now end with it."""
        held = {index: view.last for index, view in views.items() if view.last and view.position == top}
        if not held:
            return None, views
        head = self._standing(held, views)
        level = {index: views[index] for index, entry in held.items() if entry.id == head.id}
        level |= await self._write(head, views, sorted(views.keys() - held.keys()))
        if len(level) < self._majority and not self._is_chosen(head, held):
            raise ArchiveUnreachableError("a majority of the archive's servers does not take its last batch")
        stale = [index for index, view in (views | level).items() if index not in level or view.damaged]
        rewritten = await self._write(head, views | level, stale)
        return head, {index: view for index, view in (level | rewritten).items() if not view.damaged}

    def _standing(self, held: Mapping[int, Entry], views: Mapping[int, View]) -> Entry:
        """Of the last entries, the one that a majority has taken, or else one that it may still take."""
        if chosen := [entry for entry in held.values() if self._is_chosen(entry, held)]:
            return max(chosen, key=lambda entry: sum(it.id == entry.id for it in held.values()))
        others = [index for index in range(len(self.replicas)) if index not in held]
        if len({it.id for it in held.values()}) > 1 and not all(i in views and views[i].votes for i in others):
            raise StaleLogError("two archive servers differ on the last batch, and the third cannot say which stands")
        return held[min(held)]

    def _is_chosen(self, entry: Entry, held: Mapping[int, Entry]) -> bool:
        """Nobody writes to the last replica first, so another has had what it has."""
        holders = [index for index, it in held.items() if it.id == entry.id]
        is_known = self.head is not None and self.head.id == entry.id
        return len(holders) >= self._majority or len(self.replicas) - 1 in holders or is_known

    async def _join(self, index: int, view: View, head: Entry | None) -> View | None:
        """Gives a replica that has the head its vote."""
        state = view.state
        if head and state.origin != head.origin:
            state = ReplicaState(origin=head.origin)
        state = replace(state, boot=view.boot, tombstones=self.deleted, retention=self.retention)
        if head and state.verified > head.position:
            state = replace(state, verified=head.position)
        return view if state == view.state else await self.replicas[index].put_state(view, state)

    async def update_states(self, indices: Iterable[int], change: Callable[[ReplicaState], ReplicaState]) -> None:
        views = {index: self.views[index] for index in indices if index in self.views}
        self.views |= await self.ask({i: self.replicas[i].put_state(it, change(it.state)) for i, it in views.items()})


def _foreign(views: Mapping[int, View]) -> set[int]:
    """A first entry may be left from a write that never finished; anything longer is a log."""
    origins = {index: view.last.origin for index, view in views.items() if view.last and view.position > 1}
    support = Counter[bytes]()
    for index, origin in origins.items():
        support[origin] += 1 + views[index].votes
    return {index for index, origin in origins.items() if origin != support.most_common(1)[0][0]}
