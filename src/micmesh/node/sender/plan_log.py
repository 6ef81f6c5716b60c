"""A node's log of the plans that it has followed, and of when the talkers that it headed were speaking.

It is filed in the segments of the audio spool, which writes, erases and releases it with the sound that it describes.
"""

import math

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.messages import Activity, ReplicaSet, Stay
from micmesh.protocol.messages.plan_log import SEGMENT_SLOTS, UNJUDGED
from micmesh.protocol.plan import EARLIEST_SLOT, NOTICE_SLOTS, Group, Plan
from micmesh.protocol.timing import SPOOL_S

_NODES_NAMED = 3
_SAME_SCORE_DB = 3
_OPENING_SLOTS = 16  # a stream that is yet to be announced may begin so long after the node has heard of it
_EVERY_SLOTS = 8  # while the plan stays as it is
_KEPT_SEGMENTS = math.ceil(SPOOL_S / SLOT_S / SEGMENT_SLOTS) + 1
_BETWEEN_PLANS_SLOTS = round(3 / SLOT_S)  # the last plan holds while the room elects a coordinator


class LogSegment(Struct, array_like=True):
    stays: list[Stay] = []
    activity: list[Activity] = []

    def __bool__(self) -> bool:
        return bool(self.stays or self.activity)

    def extend(self, other: "LogSegment", shift: int) -> None:
        """Takes the other's entries, with so much added to each slot."""
        self.stays += [
            replace(it, first_slot=it.first_slot + shift, stop_slot=it.stop_slot + shift) for it in other.stays
        ]
        self.activity += [replace(it, first_slot=it.first_slot + shift) for it in other.activity]

    def without(self, from_slot: float, last_slot: float) -> "LogSegment":
        """Nothing in it then says who was there or spoke in those slots."""
        first_slot, stop_slot = math.ceil(max(from_slot, EARLIEST_SLOT)), math.floor(min(last_slot, -EARLIEST_SLOT)) + 1
        spared = LogSegment()
        for stay in self.stays:
            if stay.first_slot < first_slot:
                has_ended = stay.has_ended and stay.stop_slot <= first_slot
                spared.stays.append(replace(stay, stop_slot=min(stay.stop_slot, first_slot), has_ended=has_ended))
            if stay.stop_slot > stop_slot:
                first, began = max(stay.first_slot, stop_slot), stay.first_slot - stay.lead_slots
                began = stop_slot if first_slot <= began < stop_slot else began
                spared.stays.append(replace(stay, first_slot=first, lead_slots=first - began))
        for run in self.activity:
            if run.first_slot < first_slot:
                spared.activity.append(replace(run, percents=run.percents[: first_slot - run.first_slot]))
            if rest := run.percents[(erased := max(stop_slot - run.first_slot, 0)) :]:
                spared.activity.append(Activity(run.stream, run.first_slot + erased, rest))
        return spared


class PlanLog:
    """Writes into the `segments` of one time base, by number."""

    def __init__(self, segments: dict[int, LogSegment]) -> None:
        self._segments = segments
        self._first_slot = self._noted_slot = 0  # nothing more is logged before the first
        self._plan: Plan | None = None
        self._open: dict[int, Stay] = {}  # by stream: its last stay, whole
        self._noticed: dict[int, int] = {}  # likewise: the slot in which the node first heard of it
        self._unbegun_from_slot = 0
        self._settled: list[Stay] | None = None  # a segment's stays, if it ends with the open ones and those only grow

    def note_plan(self, plan: Plan, slot: int) -> None:
        """Its coordinator says in that slot that the plan is still its newest."""
        if not plan.is_dated or (plan is self._plan and 0 <= slot - self._noted_slot < _EVERY_SLOTS):
            return
        if plan is not self._plan or not self._prolong(slot):
            self._note_anew(plan, slot)

    def _prolong(self, slot: int) -> bool:
        """A short cut, which nearly every note can take."""
        segment = self._segments.get(number := slot // SEGMENT_SLOTS)
        is_soon = 0 < slot - self._noted_slot < _BETWEEN_PLANS_SLOTS and number == self._noted_slot // SEGMENT_SLOTS
        if not (is_soon and self._open and segment and segment.stays is self._settled):
            return False
        first, self._noted_slot = len(segment.stays) - len(self._open), slot
        segment.stays[first:] = [replace(it, stop_slot=slot + 1) for it in segment.stays[first:]]
        self._open = {stream: replace(it, stop_slot=slot + 1) for stream, it in self._open.items()}
        return True

    def _note_anew(self, plan: Plan, slot: int) -> None:
        is_unbroken = 0 < slot - self._noted_slot < _BETWEEN_PLANS_SLOTS
        # It logs only the time in which it followed the plan, which may be far older, or of another time base.
        from_slot = max(min(plan.from_slot, slot + NOTICE_SLOTS), slot - _BETWEEN_PLANS_SLOTS)
        from_slot = max(from_slot, min(self._noted_slot + 1, slot), self._first_slot)
        stop_slot, before, self._open, self._noted_slot = max(slot, from_slot) + 1, self._open, {}, slot
        scores_db = dict(zip((it.stream for it in plan.groups), plan.scores_db, strict=False))
        for group in plan.published:
            self._noticed.setdefault(group.stream, slot)
            last = before.pop(group.stream, None)
            if stay := self._go_on(last, group, scores_db.get(group.stream), range(from_slot, stop_slot)):
                is_begun = stay.is_begun or self._noticed[group.stream] + _OPENING_SLOTS < self._unbegun_from_slot
                self._open[group.stream] = replace(stay, stop_slot=max(stay.stop_slot, stop_slot), is_begun=is_begun)
                self._file(self._open[group.stream], last.stop_slot if last else stay.first_slot)
        for stream, last in before.items():
            self._close(last, from_slot, stream in plan.ended)
        while len(self._segments) > _KEPT_SEGMENTS:
            del self._segments[min(self._segments)]
        is_settled = plan is self._plan and all(it.is_begun and it.stop_slot == slot + 1 for it in self._open.values())
        segment = self._segments.get(slot // SEGMENT_SLOTS)
        self._settled = segment.stays if segment and is_settled and is_unbroken else None
        self._plan, self._noticed = plan, {it.stream: self._noticed[it.stream] for it in plan.published}

    def note_announcement(self, leader: ReplicaSet) -> None:
        if leader.attends(self._plan):
            self._unbegun_from_slot = leader.progress.unbegun_from_slot

    def note_activity(self, stream: int, slot: int, percent: int) -> None:
        runs = self._segments.setdefault(slot // SEGMENT_SLOTS, LogSegment()).activity
        at = next((at for at in reversed(range(len(runs))) if runs[at].stream == stream), None)
        if at is None:
            runs.append(Activity(stream, slot, bytes([percent])))
        elif (missed := slot - runs[at].first_slot - len(runs[at].percents)) >= 0:
            runs[at] = replace(runs[at], percents=runs[at].percents + bytes([*[UNJUDGED] * missed, percent]))

    def erase(self, first_slot: float, last_slot: float) -> None:
        """The spool erases those slots from the segments. No open stay may bring them back."""
        last_slot, self._settled = min(last_slot, self._noted_slot + _EVERY_SLOTS), None
        if first_slot <= last_slot:
            self._first_slot = max(self._first_slot, math.floor(max(last_slot, 0)) + 1)
            stays = [replace(it, stop_slot=max(it.stop_slot, self._first_slot + 1)) for it in self._open.values()]
            self._open = {it.stream: it for it in LogSegment(stays).without(first_slot, last_slot).stays}

    def _go_on(self, last: Stay | None, group: Group, score_db: int | None, slots: range) -> Stay | None:
        """The stay that a group has in the slots of its plan. One that has lost its nodes keeps the last."""
        if last and slots.start <= last.stop_slot + _BETWEEN_PLANS_SLOTS:
            is_alike = score_db is None or (
                last.score_db is not None and abs(score_db - last.score_db) < _SAME_SCORE_DB
            )
            if not group.nodes or (is_alike and (last.nodes[0], last.head) == (group.reference, group.head)):
                return last
        if not group.nodes:
            return None
        if last:
            self._close(last, slots.start, has_ended=False)
        began = group.first_words_slot if group.is_dated else slots.start
        began = last.first_slot - last.lead_slots if last else began
        nodes, is_begun = group.nodes[:_NODES_NAMED], last is not None and last.is_begun
        lead_slots = max(slots.start - began, 0)
        return Stay(group.stream, slots.start, slots.stop, nodes, group.head, score_db, lead_slots, is_begun)

    def _close(self, stay: Stay, slot: int, has_ended: bool) -> None:
        """A node that has missed some plans cannot tell how the stay ended."""
        if slot <= stay.stop_slot + _BETWEEN_PLANS_SLOTS:
            self._file(replace(stay, stop_slot=max(stay.stop_slot, slot), has_ended=has_ended), stay.stop_slot)

    def _file(self, stay: Stay, changed_from_slot: int) -> None:
        """Each segment has its own part of a stay."""
        first_slot = max(min(changed_from_slot, stay.stop_slot) - 1, stay.first_slot)
        for number in range(first_slot // SEGMENT_SLOTS, (stay.stop_slot - 1) // SEGMENT_SLOTS + 1):
            stop_slot = min(stay.stop_slot, (number + 1) * SEGMENT_SLOTS)
            part = _from(stay, max(stay.first_slot, number * SEGMENT_SLOTS))
            part = replace(part, stop_slot=stop_slot, has_ended=stay.has_ended and stop_slot == stay.stop_slot)
            segment = self._segments.setdefault(number, LogSegment())
            key = part.stream, part.first_slot, part.nodes
            segment.stays = [*(it for it in segment.stays if (it.stream, it.first_slot, it.nodes) != key), part]


def _from(stay: Stay, slot: int) -> Stay:
    lead_slots = stay.lead_slots + slot - stay.first_slot
    return replace(stay, first_slot=slot, stop_slot=max(stay.stop_slot, slot + 1), lead_slots=lead_slots)


class _Lifetime(Struct, array_like=True):
    """What version 0.3 wrote beside its audio: a stream that no gateway attended, or where a talker was."""

    stream: int
    born_slot: int
    ended_slot: int
    nodes: tuple[int, ...]
    lead_slots: int = 0
    may_go_on: bool = False


def log_of_version_0_3(streams: bytes | None, places: bytes | None) -> LogSegment:
    """From those two records of a segment. It had no heads or scores."""
    unattended, stayed = (msgspec.msgpack.decode(it, type=list[_Lifetime]) if it else [] for it in (streams, places))
    log, unbegun = LogSegment(), {it.stream for it in unattended}
    for it in unattended:  # its nodes are those of its last slot
        lead_slots = max(it.ended_slot - 1 - it.born_slot + max(it.lead_slots - 1, 0), 0)
        slots = it.ended_slot - 1, it.ended_slot
        log.stays.append(Stay(it.stream, *slots, it.nodes, None, None, lead_slots, has_ended=not it.may_go_on))
    for it in stayed:
        log.stays.append(
            Stay(it.stream, it.born_slot, it.ended_slot, it.nodes, None, None, 0, it.stream not in unbegun)
        )
    return log
