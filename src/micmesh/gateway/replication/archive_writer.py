"""Appends published frames to the archive once two keepers have synced them, and only then says `saved`.

`groups`, `end` and `same_talker` take the same way, so that no gateway can ever contradict one that a client has seen.
"""

import math
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping, Sequence

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from micmesh.archive.log import LINKS_REMEMBERED, AppendRequest, Batch, LogHead, NoAnswer
from micmesh.events import End, Event, Groups, SameTalker, Saved
from micmesh.gateway.replication.checkpoint import Checkpoint
from micmesh.gateway.versions import COPIES, Entry, Position, frame_event
from micmesh.protocol.messages import FrameVersion, ReplicaSet
from micmesh.protocol.plan import Plan

BATCH_EVERY_S = 0.25
_LOOK_EVERY_S = 2.0
_FRAMES_A_BATCH = 256  # half of the megabyte that a NATS message may hold
_ENDED_REMEMBERED = 256
_PLANS_QUEUED = 16  # one is told with each batch, so after a long outage the present one would come minutes late
_KEEPERS_HOLD_S = 180.0  # after the archive has a frame, in case its servers lose their disks
_GATEWAY_HOLDS_S = 300.0


def groups_event(room: str, plan: Plan) -> Groups:
    return Groups(room, plan.epoch, {str(group.stream): group.nodes for group in plan.published})


class _Draft(Struct, array_like=True, frozen=True):
    """A batch with its audio still coded."""

    at: float
    checkpoint: Checkpoint
    versions: list[FrameVersion] = []
    notices: list[Saved | Groups | End | SameTalker] = []

    def batch(self, room: str) -> Batch:
        frames = (frame_event(room, version) for version in self.versions)
        return self.checkpoint.batch(self.at, (*frames, *self.notices))


class ArchiveWriter:
    def __init__(self, room: str, head: LogHead) -> None:
        self.checkpoint = Checkpoint.at(head)
        self.deposed = False
        self.holed: set[int] = set()  # the streams in which it has skipped frames that are gone; the caller empties it
        self.release_before = self.checkpoint.replica_set.release_before if self.checkpoint.replica_set else 0.0
        self._room = room
        self._waiting: defaultdict[int, deque[Entry]] = defaultdict(deque)
        self._ending: list[int] = []
        self._plans: list[Plan] = []
        self._links: list[SameTalker] = []
        # Batches are held for a while, in case the archive loses what it has acknowledged.
        self._drafts: deque[tuple[float, bytes]] = deque()
        self._untold: _Draft | None = None
        self._position = head.position
        self._archived_number = self.checkpoint.number
        self.confirmed = head.position  # unlike the position, it does not go back while the log is being refilled
        self._requested_at_s = -math.inf
        self._told_groups_at_s = head.batch.at if head.batch else -math.inf  # a predecessor may just have told some
        self._awaits_answer = self._lost_touch = False

    @property
    def idle(self) -> bool:
        return not (self._has_work() or self._archived_number < self.checkpoint.number)

    def unsaved(self) -> Iterator[Entry]:
        return (entry for entries in self._waiting.values() for entry in entries)

    def unsaved_since(self, now_s: float) -> float:
        """When the oldest frame that is in no batch yet was emitted."""
        return min((entries[0].version.emitted_at for entries in self._waiting.values() if entries), default=now_s)

    def add(self, entry: Entry) -> None:
        self._waiting[entry.version.stream].append(entry)

    def attach(self, head: LogHead, backlog: Mapping[int, Sequence[Entry]]) -> set[int]:
        """For a writer that began without the log. `backlog` holds the frames that come before those that wait here.

        Returns the streams in which the log contradicts what this gateway has published. They are saved no further.
        """
        self.checkpoint, self._position = Checkpoint.at(head), head.position
        self.confirmed = head.position
        self._archived_number = self.checkpoint.number
        last_epoch = self.checkpoint.plan.epoch if self.checkpoint.plan else -1
        self._plans = [plan for plan in self._plans if plan.epoch > last_epoch]
        diverged = set()
        for stream in self._waiting.keys() | backlog.keys():
            waiting, archived = self._waiting[stream], self.checkpoint.positions.get(stream, Position(0, 0, 0, 0))
            waiting.extendleft(reversed(backlog.get(stream, ())))
            while waiting and waiting[0].version.seq < archived.seq and waiting[0].adopted:
                waiting.popleft()
            if waiting and (archived.ended or waiting[0].version.seq < archived.seq):
                diverged.add(stream)
                waiting.clear()
        return diverged

    def end(self, stream: int) -> None:
        self._ending.append(stream)

    def link(self, stream: int, earlier: int) -> None:
        if all(link.stream != str(stream) for link in (*self.checkpoint.links, *self._links)):
            self._links.append(SameTalker(self._room, str(stream), str(earlier)))

    def regroup(self, plan: Plan) -> None:
        last = self._plans[-1] if self._plans else self.checkpoint.plan
        if last is None or plan.epoch > last.epoch:
            self._plans = [*self._plans, plan][-_PLANS_QUEUED:]
        if self._is_quiet(self.checkpoint.positions):
            del self._plans[:-1]

    def due_at_s(self) -> float:
        if self._awaits_answer:
            return math.inf
        return self._requested_at_s + (_LOOK_EVERY_S if self.idle else BATCH_EVERY_S)

    def request(self, now_s: float, replica_set: ReplicaSet, nodes: tuple[int, ...]) -> AppendRequest:
        self._awaits_answer, self._requested_at_s = True, now_s
        if self._lost_touch:
            return AppendRequest(confirmed=self.confirmed)
        if self._archived_number == self.checkpoint.number:
            self._draft(now_s, replica_set, nodes)
        behind = min(self.checkpoint.number - self._archived_number, len(self._drafts))
        if not behind:
            return AppendRequest(confirmed=self.confirmed)
        draft = msgspec.msgpack.decode(self._drafts[-behind][1], type=_Draft)
        return AppendRequest(draft.batch(self._room), self._position, self.confirmed)

    def answered(self, answer: LogHead | NoAnswer, now_s: float) -> list[Event]:
        """The events that may now be published."""
        self._awaits_answer, self._lost_touch = False, isinstance(answer, NoAnswer)
        if isinstance(answer, NoAnswer):
            return []
        last = Checkpoint.at(answer)
        mine = last.writer == self.checkpoint.writer
        if not mine and last.term >= self.checkpoint.term:
            self.deposed = True
            return []
        claimed_at = self.confirmed - self.checkpoint.number + bool(self._untold)
        if not mine and answer.position < claimed_at - 1 and len(self._drafts) == self.checkpoint.number:
            self.deposed = True  # a predecessor's batches are gone too: only a takeover fetches those from the keepers
            return []
        self._position, self._archived_number = answer.position, last.number if mine else 0
        if self._archived_number < self.checkpoint.number:
            self._requested_at_s = now_s - 0.9 * BATCH_EVERY_S  # refilling, so hardly wait
            return []
        self.release_before = self.unsaved_since(now_s) - _KEEPERS_HOLD_S
        while self._drafts and self._drafts[0][0] < now_s - _GATEWAY_HOLDS_S:
            self._drafts.popleft()
        self.confirmed = self._position
        told, self._untold = self._untold, None
        if told and isinstance(told.notices[0], Groups):
            self._told_groups_at_s = now_s
        return list(told.notices) if told else []

    def _has_work(self) -> bool:
        has_plans = self._has_emptied() if self._is_quiet(self.checkpoint.positions) else self._plans
        return bool(has_plans or self._ending or self._links or any(self._waiting.values()))

    def _is_quiet(self, positions: Mapping[int, Position]) -> bool:
        """There have been streams, and all have ended."""
        return {position.ended for position in positions.values()} == {True} and not any(self._waiting.values())

    def _has_emptied(self) -> bool:
        """The newest plan has no groups, and clients do not know that yet."""
        told = self.checkpoint.plan
        return bool(self._plans) and not self._plans[-1].published and (told is None or bool(told.groups))

    def _draft(self, now_s: float, replica_set: ReplicaSet, nodes: tuple[int, ...]) -> None:
        positions = dict(self.checkpoint.positions)
        versions: list[FrameVersion] = []
        notices: list[Saved | Groups | End | SameTalker] = []
        for stream, entries in self._waiting.items():
            while entries and entries[0].is_durable and len(versions) < _FRAMES_A_BATCH:
                entry = entries.popleft()
                versions.append(version := entry.version)
                on = tuple(sorted(entry.synced_by)[:COPIES])
                notices.append(Saved(self._room, str(stream), version.seq, version.digest.hex(), on))
                position = positions.get(stream, Position(0, 0, 0, 0))
                if version.seq > position.seq:
                    self.holed.add(stream)
                positions[stream] = position.after(version)
        plan = self.checkpoint.plan
        if self._is_quiet(positions):
            del self._plans[:-1]
        if self._plans and self._may_tell_groups(versions, positions):
            plan = self._plans.pop(0)
            notices.insert(0, groups_event(self._room, plan))
        links = (*self.checkpoint.links, *self._links)[-LINKS_REMEMBERED:]
        notices += [*self._links, *self._ends(positions)]
        self._links = []
        if not notices:
            return
        number = self.checkpoint.number + 1
        self.checkpoint = replace(
            self.checkpoint,
            number=number,
            positions=positions,
            plan=plan,
            replica_set=replica_set,
            nodes=nodes,
            links=links,
        )
        self._untold = _Draft(now_s, self.checkpoint, versions, notices)
        self._drafts.append((now_s, msgspec.msgpack.encode(self._untold)))

    def _may_tell_groups(self, versions: list[FrameVersion], positions: dict[int, Position]) -> bool:
        """A frame goes between any two, so that `from=` shows which a client has had. An empty room cannot wait."""
        if self._is_quiet(positions):
            return self._has_emptied()
        is_before_any_frame = not positions and not any(self._waiting.values())
        return is_before_any_frame or any(version.emitted_at > self._told_groups_at_s for version in versions)

    def _ends(self, positions: dict[int, Position]) -> list[End]:
        ends = []
        for stream in [stream for stream in self._ending if not self._waiting.get(stream)]:
            self._ending.remove(stream)
            self._waiting.pop(stream, None)
            if position := positions.pop(stream, None):
                positions[stream] = replace(position, ended=True)
                ends.append(End(self._room, str(stream), position.seq - 1))
        for stream in [stream for stream, position in positions.items() if position.ended][:-_ENDED_REMEMBERED]:
            del positions[stream]
        return ends
