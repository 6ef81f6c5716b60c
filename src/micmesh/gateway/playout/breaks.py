"""Ends a stream where it cannot go on, and lets its talker go on in a new, linked one.

A stream's frames go out in order, so one that is far behind would keep its talker from being live. The gateway then
splits it: the talker goes on in a new, linked stream, and the old one is finished behind.

No frame waits for a silent node. If only such a node can have recorded some moments, they are neither `lost` nor to be
had, so the stream ends before that hole and its talker goes on after it. The hole's sound is owed: it gets a linked
stream of its own if the node answers again. Nor does a frame wait for an earlier one that no node can be asked for.
"""

import math

from msgspec.structs import replace

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.owed import STUCK_S, OwedSound
from micmesh.gateway.playout.playouts import Playouts
from micmesh.gateway.playout.position import rebased
from micmesh.gateway.playout.stream import MOST_DRIFT, State, StreamPlayout
from micmesh.orders.takes import label_of, take_of
from micmesh.protocol.messages import Frontier
from micmesh.protocol.plan import EARLIEST_SLOT
from micmesh.protocol.rate_control import BITRATE_PROFILES
from micmesh.protocol.timing import LEASE_FRAMES, SPOOL_S
from micmesh.web.alarms import Alarm

REVIEW_EVERY_S = 0.25
_FRESH_S = 1.0
ABSENCE_S = 8.0
STALLED_S = 6.0  # in which no stream gets on, once the sound has stopped
_HELD_UP_S = 1.0
_UNTOLD_S = 1.5  # a proxy in reach says every second what has been erased
_MOST_ENDING = 64  # streams that wait for a node to hear the gateway; each is in every announcement
_CATCH_UP_S = 15
_MOST_FRAMES_BEHIND = 8000  # over all streams: about as many as the whole channel brings in that time
_LEAST_STEP_S = 0.01  # of room time; a clock that is only set again moves by less
_SPANS_AT_ONCE = 2  # for each talker: every stream takes the gateway's time, and room in each announcement


class Breaks:
    def __init__(self, context: GatewayContext, playouts: Playouts, owed: OwedSound) -> None:
        self.is_unheard = False  # no node answers the gateway, which publishes by the archive's lease
        self.queued: set[StreamPlayout] = set()  # they reach across mutes, and are cut at those when their turn comes
        self._context = context
        self._playouts, self._talkers = playouts, playouts.talkers
        self._owed = owed
        self._stuck_since_s: dict[StreamPlayout, float] = {}
        self._chased: dict[StreamPlayout, set[int]] = {}  # the seconds in which each has published while behind
        self._advanced_s = -math.inf
        self._time_base, self._generation = context.time.time_base, context.time.generation
        self._heard_at: tuple[float, float] | None = None  # when it last heard the room, by its clock and by room time

    @property
    def is_in_step(self) -> bool:
        """Whether the streams' slots are of the present room time."""
        time = self._context.time
        return time.locked and (time.time_base, time.generation) == (self._time_base, self._generation)

    @property
    def is_catching_up(self) -> bool:
        """Whether a stream that should be live is not."""
        return any(it not in self._stuck_since_s for it in self._playouts.in_state(State.CATCHING_UP))

    def end_stalled_streams(self, now_s: float, sound_ends_s: float) -> None:
        """After a mute, streams that get nowhere end. The rest of their sound is owed."""
        if not self._context.received.channel.hearing_for_s(now_s):
            self._advanced_s = now_s
        self._advanced_s = max([self._advanced_s, *(it.published_at_s for it in self._playouts)])
        if now_s <= max(sound_ends_s, self._playouts.began_s, self._advanced_s) + STALLED_S:
            return
        self._advanced_s, last_slot = now_s, int(self._context.time.room_s(sound_ends_s) / SLOT_S)
        for playout in [it for it in self._playouts if not (it.is_unknown and it.stop_slot is not None)]:
            stop_slot = last_slot if playout.stop_slot is None else min(playout.stop_slot, last_slot)
            earlier = playout.stream if playout.chosen else playout.last_with_frames
            playout.end_now()
            if (slot := playout.stop_slot or 0) < stop_slot:
                self._playouts.go_on(playout.plan_id, playout.published.moved_to(slot), stop_slot, earlier, now_s)

    def follow_room_time(self, now_s: float) -> None:
        """No stream goes on across a step of room time, since its audio would jump."""
        time = self._context.time
        if time.time_base != self._time_base:  # the two may be so close that their slots seem to follow on
            self._playouts.last_dated = []
            self._owed.begin_a_time_base()
            for playout in list(self._playouts):
                rest = playout.rest
                if rest and rest.stop_slot is None and not playout.is_unknown:  # as far as a predecessor may have come
                    repeated = LEASE_FRAMES - playout.published.seq if isinstance(playout.earlier, Frontier) else 0
                    unheard = int(min(time.began_at_s - rest.captured_at, SPOOL_S) / SLOT_S)  # it may be on disks
                    rest = replace(rest, stop_slot=rest.slot + max(repeated, unheard, 0))
                playout.end_now()
                if rest:
                    self._owed.owe(rebased(rest, time), now_s)
        elif time.generation != self._generation and self._heard_at:
            away_s = now_s - self._heard_at[0]
            if abs(time.room_s(now_s) - self._heard_at[1] - away_s) > _LEAST_STEP_S + MOST_DRIFT * away_s:
                for playout in [it for it in self._playouts if it.stop_slot is None]:
                    self._playouts.split(playout, 0, now_s)
        self._time_base, self._generation = time.time_base, time.generation
        if self._context.received.channel.hearing_for_s(now_s):
            self._heard_at = now_s, time.room_s(now_s)

    def step_over_mutes(self, now_s: float) -> None:
        """A stream that is behind ends at a mute. Its talker goes on in each later span of the same meeting."""
        listening = self._context.listening
        first_slot = listening.first_slot
        behind = [it for it in self._playouts if it.published.slot < first_slot]
        spans, self.queued = listening.earlier_spans if behind else [], set()
        for playout in behind:
            at, stop_slot = playout.published, playout.stop_slot
            last = next((span.stop for span in spans if at.slot in span), at.slot)
            if playout.is_unknown and last < (stop_slot or 0) and self._count_ahead_of(playout) >= _SPANS_AT_ONCE:
                self.queued.add(playout)
                continue
            playout.cut_before(last)
            if playout.stop_slot == stop_slot:
                continue
            if at.slot < listening.opened_slot or playout.plan_id in self._talkers.of_the_last_meeting:
                self._talkers.of_the_last_meeting.add(playout.plan_id)
                stop_slot = min(stop_slot or first_slot, listening.opened_slot)
            earlier = playout.stream if playout.is_announced else playout.last_with_frames
            if later := [it for it in spans if last < it.start < (stop_slot or math.inf)]:
                stop = min(later[-1].stop, stop_slot or later[-1].stop)
                self._playouts.go_on(playout.plan_id, at.moved_to(later[0].start), stop, earlier, now_s)
                behind.append(self._playouts[-1])
            if first_slot < (stop_slot or math.inf):
                self._playouts.go_on(playout.plan_id, at.moved_to(first_slot), stop_slot, earlier, now_s)

    def follow_the_labels(self, now_s: float) -> None:
        """A stream that has run on into the span of an order that the gateway had missed goes on under that one's."""
        listening = self._context.listening
        for playout in [it for it in self._playouts if not it.is_undated]:
            own, stop_slot = label_of(take_of(playout.stream)), playout.stop_slot
            if own != (label := listening.label_at(playout.published.slot)):
                earlier = playout.stream if playout.chosen else playout.last_with_frames
                if (slot := playout.end_before(EARLIEST_SLOT)) < (math.inf if stop_slot is None else stop_slot):
                    earlier = earlier if listening.are_of_one_meeting(own, label) else None
                    self._playouts.go_on(playout.plan_id, playout.published.moved_to(slot), stop_slot, earlier, now_s)

    def _count_ahead_of(self, playout: StreamPlayout) -> int:
        """Its talker's streams of earlier sound that are being fetched."""
        fetched = (it for it in self._playouts if it.plan_id == playout.plan_id and not it.hole)
        return sum(it.published.slot < playout.published.slot for it in fetched)

    def step_over_holes(self, now_s: float) -> None:
        for playout in [it for it in self._playouts if it.has_run_dry and not it.chosen]:
            at, stop_slot, playout.has_run_dry = playout.published, playout.stop_slot, False
            playout.end_now()
            self._playouts.go_on(playout.plan_id, at.moved_to(at.slot + 1), stop_slot, playout.last_with_frames, now_s)
        is_hearing = self._context.received.channel.hearing_for_s(now_s) > 0
        self._stuck_since_s = {
            it: self._stuck_since_s.get(it, now_s) for it in self._playouts if it.hole and is_hearing
        }
        for playout, since_s in self._stuck_since_s.items():
            hole, stop_slot, at = playout.hole, playout.stop_slot, playout.published
            may_be_erased = at.reached_at < self._context.listening.doubted_until_s
            patience_s = _UNTOLD_S if may_be_erased else 0 if playout.nobody_has_its_hole else STUCK_S
            if playout.is_unknown and stop_slot is not None and hole.stop >= stop_slot:  # all of it is owed
                if (self._playouts.now_slot - stop_slot) * SLOT_S > SPOOL_S:
                    self._context.listening.note_unheard(at.slot, stop_slot)
                    playout.end_now()
            elif now_s - since_s > patience_s and playout.knows_its_hole:
                playout.end_now()
                earlier, after = playout.last_with_frames, min(hole.stop, stop_slot or hole.stop)
                self._playouts.go_on(playout.plan_id, at.moved_to(hole.start), after, earlier, now_s)
                self._playouts.go_on(playout.plan_id, at.moved_to(after), stop_slot, earlier, now_s)

    def split_laggards(self, now_s: float) -> None:
        if self._context.received.channel.hearing_for_s(now_s) < REVIEW_EVERY_S:
            return  # its clock has been coasting, and would misdate the new stream
        lags = {it: it.lag_slots(self._playouts.now_slot) for it in self._playouts.in_state(State.CATCHING_UP)}
        self._chased = {it: self._chased.get(it, set()) | {int(it.published_at_s)} for it in lags}
        for playout, lag in lags.items():
            is_too_far = sum(lags.values()) > _MOST_FRAMES_BEHIND or len(self._chased[playout]) > _CATCH_UP_S
            # One that cannot publish gains nothing by it, and each stream makes the announcement longer.
            is_worth_it = is_too_far and lag * SLOT_S > ABSENCE_S and now_s - playout.published_at_s < _FRESH_S
            if now_s - self._stuck_since_s.get(playout, now_s) > STUCK_S or is_worth_it:
                self._playouts.split(playout, self._playouts.now_slot, now_s)
        fetched = (it for it in self._playouts.in_state(State.ENDING) if not it.hole)
        lag_s = SLOT_S * max((it.lag_slots(self._playouts.now_slot) for it in fetched), default=0)
        if lag_s > STUCK_S:
            text = f"{lag_s:.0f} s of earlier audio are still to be fetched from the nodes"
            self._context.alarms.report(Alarm.SAVING_BEHIND, text, now_s)

    def step_over_lost_slots(self, now_s: float) -> None:
        """The talker goes on with the sound that is at hand. The old stream gets the rest once a node can be asked.

        In a jam that would only make each announcement longer.
        """
        is_jammed = not BITRATE_PROFILES[self._context.plans.congestion_level].sketches
        for playout in self._playouts.in_state(State.CATCHING_UP) if self.is_unheard and not is_jammed else ():
            is_held_up = not playout.chosen and playout.lag_slots(self._playouts.now_slot) * SLOT_S > _HELD_UP_S
            may_step = is_held_up and len(self._playouts.in_state(State.ENDING)) < _MOST_ENDING
            if may_step and (slot := playout.first_at_hand(self._playouts.now_slot)) is not None:
                self._playouts.split(playout, slot, now_s)
