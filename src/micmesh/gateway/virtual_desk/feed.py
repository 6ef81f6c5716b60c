"""The gateway's side of the virtual desk. It only passes coded sound on, and never needs an answer."""

import math
from collections import defaultdict, deque
from collections.abc import Callable

from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.loudspeakers import is_a_holder
from micmesh.dsp.tracking.snapshot import Snapshot
from micmesh.gateway.virtual_desk.jobs import Answer, Claim, Job
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Frame, Signal, TrackSnapshot
from micmesh.protocol.plan import Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.protocol.timing import CLEAR_DUE_S

_JOB_AGE_S, _LATE_JOB_AGE_S = 0.144, 0.19  # of a frame. The second is for a slot of which many signals are still away.
_EARLY_S = 0.008  # a step that comes so much sooner will do
_ENOUGH_SENDERS = 0.75
_AMPLIFIED_S = 0.55  # two of the tracker's refreshes
_LET_GO_HEARINGS = 4  # unamplified, after which a talker has put the microphone down
_IN_USE_S = 300.0  # the worker rests once the loudspeakers have been silent for so long
_JUDGED_SLOTS, _LEAST_PUNCTUAL = 16, 12  # frames that came now from a head and now from the worker would sound broken


class _Hearings:
    """What the snapshots of one track say."""

    def __init__(self, first: Snapshot) -> None:
        self.all, self.amplified = first.hearings, first.held_hearings
        self.unamplified_lately = 0

    @property
    def has_microphone(self) -> bool:
        return self.amplified > 0 and self.unamplified_lately < _LET_GO_HEARINGS

    def follow(self, snapshot: Snapshot) -> bool:
        """Returns whether the loudspeakers have just carried its talker."""
        is_amplified = snapshot.held_hearings > self.amplified
        self.unamplified_lately = 0 if is_amplified else self.unamplified_lately + max(snapshot.hearings - self.all, 0)
        self.all, self.amplified = snapshot.hearings, snapshot.held_hearings
        return is_amplified and is_a_holder(self.amplified, self.all)


class VirtualDesk:
    def __init__(self, time: Timekeeper, plans: PlanFollower) -> None:
        self.submit: Callable[[Job], None] | None = None  # the host's. It must not wait, and may drop the job.
        self._time = time
        self._plans = plans
        self._hearings: dict[int, _Hearings] = {}  # by track
        self._amplified_at_s = -math.inf
        self._slot: int | None = None  # of the next job, while it runs
        self._signals = defaultdict[int, dict[int, bytes]](dict)  # by slot, then node
        self._frames = defaultdict[int, dict[int, Frame]](dict)  # by slot, then stream
        self._answered_slot = 0
        self._punctual_slots = deque[int](maxlen=_LEAST_PUNCTUAL)

    def receive(self, heard: Heard) -> None:
        if isinstance(message := heard.message, TrackSnapshot):
            self._hear_the_tracker(message, heard.at_s)
        elif self._slot is None:
            return
        elif isinstance(message, Signal) and 0 < message.slot - self._slot < 4:
            self._signals[message.slot][heard.sender] = message.coded
        elif isinstance(message, Frame) and message.active_percent and -2 < message.slot - self._slot < 3:
            self._frames[message.slot][message.stream] = message

    def step(self, now_s: float, *, is_wanted: bool) -> float:
        """Returns when to call it again. A real desk is better, and a starved room has no time to spare."""
        plan, is_in_use = self._plans.newest, now_s < self._amplified_at_s + _IN_USE_S
        may_run = is_wanted and is_in_use and self._time.locked and not self._plans.starvation.is_room_starved
        if not (may_run and self.submit and plan and plan.feed[0] is None):
            self._begin_at(None)
            return math.inf
        room_s = self._time.room_s(now_s) + _EARLY_S
        newest = math.floor((room_s - _JOB_AGE_S - frame_start_s(0)) / SLOT_S)
        if (slot := self._slot) is None or abs(newest - slot) > 2:
            self._begin_at(slot := newest + 1)
        while room_s >= (due_s := self._due_s(slot, plan)):
            self.submit(self._job(slot, plan, now_s))
            self._slot = slot = slot + 1
        soonest_s = frame_start_s(slot) + _JOB_AGE_S
        return self._time.local_s(soonest_s if room_s < soonest_s else due_s)

    def accepts(self, answer: Answer, now_s: float) -> bool:
        """Whether it is on time, as most have lately been."""
        if self._slot is None or not self._time.locked:
            return False
        self._answered_slot = answer.slot
        if not 0 < self._time.room_s(now_s) - frame_start_s(answer.slot) < CLEAR_DUE_S:
            return False
        was_awaited = self._keeps_up(answer.slot)
        self._punctual_slots.append(answer.slot)
        return was_awaited

    def owes(self, slot: int) -> bool:
        """Whether an answer for that slot is worth waiting for."""
        return self._slot is not None and slot > self._answered_slot and self._keeps_up(slot)

    def _keeps_up(self, slot: int) -> bool:
        return len(self._punctual_slots) == _LEAST_PUNCTUAL and slot - self._punctual_slots[0] <= _JUDGED_SLOTS

    def _begin_at(self, slot: int | None) -> None:
        self._slot, self._answered_slot = slot, 0
        for each in self._signals, self._frames, self._punctual_slots:
            each.clear()

    def _due_s(self, slot: int, plan: Plan) -> float:
        has_enough = len(self._signals[slot + 1]) >= _ENOUGH_SENDERS * len(plan.senders)
        return frame_start_s(slot) + (_JOB_AGE_S if has_enough else _LATE_JOB_AGE_S)

    def _job(self, slot: int, plan: Plan, now_s: float) -> Job:
        holders = {it.stream for it in plan.groups if (its := self._hearings.get(it.track)) and its.has_microphone}
        frames = self._frames.pop(slot - 1, {}).values()
        claims = [Claim(it.stream, it.active_percent, it.coded) for it in frames if it.stream in holders]
        speaking = tuple(it.stream for it in frames if it.active_percent >= 50)
        return Job(slot, self._signals.pop(slot + 1, {}), claims, now_s < self._amplified_at_s + _AMPLIFIED_S, speaking)

    def _hear_the_tracker(self, told: TrackSnapshot, now_s: float) -> None:
        tracks = {group.track for group in self._plans.newest.groups} if self._plans.newest else set()
        if told.track not in tracks or not (snapshot := Snapshot.decode(told.snapshot)):
            return
        if told.track not in self._hearings:
            self._hearings = {track: it for track, it in self._hearings.items() if track in tracks}
            self._hearings[told.track] = _Hearings(snapshot)
        if self._hearings[told.track].follow(snapshot):
            self._amplified_at_s = now_s
