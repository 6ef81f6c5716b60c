"""Chooses the frames of one stream, in order: the head's if it comes in time, or else one node's signal."""

import math
from collections import deque

from msgspec.structs import replace

from micmesh.dsp.straddle import frame_start_s
from micmesh.dsp.units import SLOT_S
from micmesh.gateway.choices import Entry, Position, sealed
from micmesh.gateway.choosing.fetcher import Fetcher
from micmesh.gateway.choosing.seams import Seams
from micmesh.gateway.choosing.unseen import UnseenChoice
from micmesh.gateway.saving.announcer import EMIT_BY_S, Announcer
from micmesh.gateway.senses import Senses
from micmesh.mesh.messages import Choice, Frame, FrameWanted, inbox_topic
from micmesh.mesh.plan import Group

WINDOW = 32  # at most this many of a stream's choices are announced and not yet published
NODES_FORGET_S = 125.0
# Each age is counted from the capture of a frame's first sample.
_FALL_BACK_AGES_S = (0.2, 0.234)
_FALLBACK_DUE_S = EMIT_BY_S - 0.004  # a late frame is worse than a degraded one
_LATEST_ASK_AGE_S = 0.205
_SLACK_S = 0.004
_LIVE_AGE_S = 0.3
_QUICK_ANSWER, _LAST_CALL, _ASK_EVERY = 0.9, 1.4, 1.8  # round trips
_HEARING_S, _LISTEN_EVERY_S = 0.005, 0.003
_USUAL_SHARE, _OVERDUE_S = 0.8, 0.005  # a frame is overdue so long after that share of frames would have come
_GRACE_SLOTS = 8  # a new stream starts with its head's first frame, if that is no later than this
_FETCH_AHEAD = 24
_BREAK_S, _MOST_SHIFT_S = 0.25, 0.0005
_SOUND_NEEDED_SLOTS = 1.75  # from a frame's start: the frame, its half slot of look-ahead, and a margin


class Track:
    def __init__(self, stream: int, position: Position, senses: Senses, announcer: Announcer) -> None:
        self.stream = stream
        self.published = position
        self.stop_slot: float = math.inf
        self.group: Group | None = None  # the newest that had any nodes
        self._senses = senses
        self._announcer = announcer
        self._fetcher = Fetcher(senses.link, senses.earshot, senses.air)
        self._seams = Seams(senses, self._fetcher)
        self._unseen = UnseenChoice(announcer)
        self._pending: deque[Entry] = deque()
        self._next = position
        self._familiar = [position.reference]  # nodes that have served this stream, the latest first
        self._grace_until_slot = position.slot + _GRACE_SLOTS
        self._usual_age_s = 0.158
        self._ask_at_s = -math.inf
        self._fallbacks_in_a_row = 0
        self._dozing = -1, -math.inf  # for this slot, only its frame or this time can change anything

    @property
    def done(self) -> bool:
        return not self._pending and self._next.slot >= self.stop_slot

    @property
    def withheld_from_seq(self) -> int:
        return self.published.seq + sum(entry.adopted for entry in self._pending)

    def adopt(self, entry: Entry, now_s: float) -> None:
        self._unseen.settle(entry)
        self._pending.append(entry)
        self._next = self._next.after(entry.choice)
        self._announcer.announce(entry, now_s)

    def stop_by(self, slot: int) -> None:
        """Or one frame later, if the last has a fragile end."""
        self.stop_slot = min(self.stop_slot, max(slot, self._next.slot + 1) if self._next.fragile_end else slot)

    def close(self) -> None:
        self._unseen.settle(None)

    def regroup(self, group: Group) -> None:
        if group.nodes:
            self.group = group
            self._familiar = list(dict.fromkeys([*group.nodes, *self._familiar]))[:8]

    def publishable(self, now_s: float) -> list[Entry]:
        """Choices that enough keepers have echoed in time."""
        ready = []
        while self._pending and (entry := self._pending[0]).is_witnessed and now_s <= _deadline_s(entry):
            if self._seams.holds(entry, now_s):
                break
            if not entry.adopted:
                entry.choice = replace(entry.choice, emitted_at=now_s)
            self.published = self.published.after(entry.choice)
            ready.append(self._pending.popleft())
        return ready

    def step(self, now_s: float, sound_ends_s: float) -> float:
        if self._pending and (now_s > _deadline_s(self._pending[0]) or self._seams.gives_up(self._pending[0], now_s)):
            self._take_back()
        dozing_slot, until_s = self._dozing
        dozes = dozing_slot == self._next.slot and self.stream not in self._senses.earshot.slots[dozing_slot].frames
        wake_at_s = until_s if dozes else now_s
        while wake_at_s <= now_s:
            if len(self._pending) >= WINDOW or self._next.slot >= self.stop_slot:
                wake_at_s = math.inf
                break
            captured_at = self._senses.time.local_s(frame_start_s(self._next.slot))
            # A slot is finished only with the next, and room time breaks only if every node has started afresh.
            shift_s = captured_at - self._next.reached_at - SLOT_S
            if now_s - captured_at > 1:  # a clock that was just set is a poor guide to the past
                captured_at += min(max(shift_s, -_MOST_SHIFT_S), _MOST_SHIFT_S) - shift_s
            if abs(shift_s) > _BREAK_S or captured_at + _SOUND_NEEDED_SLOTS * SLOT_S > sound_ends_s:
                self.stop_slot = self._next.slot
            else:
                if captured_at + (_SOUND_NEEDED_SLOTS + 1) * SLOT_S > sound_ends_s:
                    self.stop_slot = self._next.slot + 1
                wake_at_s = self._choose(captured_at, now_s)
        if not self._pending:
            return wake_at_s
        looks_at_s = [self._seams.chase(entry, now_s) for entry in self._pending if entry.choice.fragile_end]
        return min(wake_at_s, _deadline_s(self._pending[0]) + 1e-4, *looks_at_s)

    def _take_back(self) -> None:
        while self._pending:
            self._announcer.withdraw(self._pending.pop())
        self._unseen.settle(None)
        self._next = self.published

    def _choose(self, captured_at: float, now_s: float) -> float:
        """Returns `now_s` if it got on, or else when to try again."""
        slot, age_s = self._next.slot, now_s - captured_at
        earliest_s, latest_s = _FALL_BACK_AGES_S
        fall_back_at_s = captured_at + min(max(_FALLBACK_DUE_S - self._senses.air.patience_s, earliest_s), latest_s)
        last_chance = now_s >= fall_back_at_s
        hopeful = self._unseen.is_hopeful and age_s < EMIT_BY_S
        for frame, arrived_at_s in self._versions(last_chance) if hopeful or age_s < latest_s + _SLACK_S else ():
            if self._take_frame(frame, arrived_at_s, captured_at, now_s):
                return now_s
        if hopeful or not last_chance:  # if even the unseen choice has no echo, nor would a fallback
            ask_at_s = self._ask_again(captured_at, now_s, captured_at + EMIT_BY_S if hopeful else fall_back_at_s)
            self._dozing = slot, min(ask_at_s, now_s + _LISTEN_EVERY_S if last_chance else fall_back_at_s)
            return self._dozing[1]
        if self._next.seq == 0 and age_s < _LIVE_AGE_S and slot < self._grace_until_slot:
            self._next = self.published = replace(self._next, slot=slot + 1, reached_at=captured_at)
            return now_s
        return self._fall_back(captured_at, now_s)

    def _versions(self, last_chance: bool) -> list[tuple[Frame, float]]:
        """Taking a rival plan's frame would shut out the head of the plan that most nodes follow."""
        newest = self._senses.plans.newest
        familiar = max(newest.epoch, self._next.epoch) if newest else -1
        versions = self._senses.earshot.slots[self._next.slot].frames.get(self.stream, [])
        return [(it, at_s) for it, at_s in versions if self._follows_on(it) and (it.epoch <= familiar or last_chance)]

    def _take_frame(self, frame: Frame, arrived_at_s: float, captured_at: float, now_s: float) -> bool:
        labels = frame.epoch, frame.reference, frame.nodes, frame.borrowed
        choice = replace(self._choice(*labels, False, captured_at, now_s, frame.coded), fragile_end=frame.fragile_end)
        choice = self._seams.mended(choice, frame, self._next, frame.slot + 1 >= self.stop_slot, now_s)
        if not self._push(choice, choice.reference == frame.reference, now_s):
            return False
        later = arrived_at_s - captured_at > self._usual_age_s
        self._usual_age_s += 0.002 * (_USUAL_SHARE if later else _USUAL_SHARE - 1)
        self._fallbacks_in_a_row = 0
        return True

    def _follows_on(self, frame: Frame) -> bool:
        """The epoch rule: nothing takes a stream back."""
        return frame.epoch >= self._next.epoch

    def _ask_again(self, captured_at: float, now_s: float, needed_by_s: float) -> float:
        """Asking hard gets through a spell of loss, but only adds to the trouble of a dead head or a full channel."""
        if now_s + _QUICK_ANSWER * self._senses.air.round_trip_s > needed_by_s:  # it would only delay the fallback
            return math.inf
        ask_at_s = max(self._ask_at_s, captured_at + min(self._usual_age_s + _OVERDUE_S, _LATEST_ASK_AGE_S))
        if now_s < ask_at_s:
            return ask_at_s
        self._choose_unseen(captured_at, now_s)
        # While the gateway is deaf every head's answer would be lost, so it asks blind only at the last call.
        last_call_s = needed_by_s - _LAST_CALL * self._senses.air.round_trip_s
        if now_s < last_call_s and not self._senses.earshot.has_heard(now_s - _HEARING_S):
            return min(now_s + _LISTEN_EVERY_S, last_call_s)
        slot, group = self._next.slot, self._group_in_force()
        if group is not None and group.head is not None:
            self._senses.link.send(inbox_topic(group.head), FrameWanted(self.stream, slot))
        self._line_up_fallback(now_s)
        self._ask_at_s = now_s + (
            _ASK_EVERY * self._senses.air.round_trip_s if self._fallbacks_in_a_row < 3 else SLOT_S
        )
        return self._ask_at_s

    def _choose_unseen(self, captured_at: float, now_s: float) -> None:
        plan = self._senses.plans.at(self._next.slot)
        if plan and plan.epoch >= self._next.epoch and self._next.seq and self._fallbacks_in_a_row < 2:
            self._unseen.send(self._choice(plan.epoch, 0, (), (), False, captured_at, now_s, b""), now_s)

    def _line_up_fallback(self, now_s: float) -> None:
        if group := self._group_in_force():
            nodes = [self._next.reference] if self._next.fragile_end else group.nodes
            self._fetcher.ask_unless_heard(self._next.slot, nodes, now_s)

    def _fall_back(self, captured_at: float, now_s: float) -> float:
        slot, age_s, group = self._next.slot, now_s - captured_at, self._group_in_force()
        owed = [self._next.reference] * self._next.fragile_end
        preferred = list(dict.fromkeys([*owed, *(group.nodes if group else ()), *self._familiar]))
        if age_s < _LIVE_AGE_S:
            node = self._fetcher.best_heard(slot, preferred)
        else:
            node = self._fetcher.best_to_be_had(slot, preferred, now_s)
        heard = self._senses.earshot.slots[slot]
        if node is not None:
            choice = self._choice(self._next.epoch, node, (node,), (), True, captured_at, now_s, heard.signals[node])
            overheard = self._fetcher.was_fetched(slot, node) or node == preferred[0]
            if self._push(choice, overheard, now_s):
                self._fallbacks_in_a_row += 1
                if age_s < _LIVE_AGE_S and not self._senses.air.is_crowded:
                    self._line_up_fallback(now_s)
            else:
                del heard.signals[node]
            return now_s
        if self._fetcher.nobody_recorded(slot) or (age_s > NODES_FORGET_S and heard.unrecorded):
            lost = self._choice(self._next.epoch, self._next.reference, (), (), True, captured_at, now_s, b"")
            self._push(lost, False, now_s)
            return now_s
        overdue = min(max(int((age_s - _FALL_BACK_AGES_S[0]) / SLOT_S), 0) + 1, _FETCH_AHEAD, self.stop_slot - slot)
        senders = plan.senders if (plan := self._senses.plans.newest) else frozenset()
        again_at_s = self._fetcher.fetch(range(slot, slot + int(overdue)), preferred, senders, now_s)
        return min(max(again_at_s, now_s + 0.002), now_s + SLOT_S)

    def _group_in_force(self) -> Group | None:
        plan = self._senses.plans.at(self._next.slot)
        return next((group for group in plan.groups if group.stream == self.stream), self.group) if plan else self.group

    def _choice(
        self,
        epoch: int,
        reference: int,
        nodes: tuple[int, ...],
        borrowed: tuple[int, ...],
        degraded: bool,
        captured_at: float,
        now_s: float,
        coded: bytes,
    ) -> Choice:
        place = self.stream, self._next.seq, self._next.slot
        return Choice(*place, epoch, reference, nodes, borrowed, degraded, captured_at, now_s, b"", coded)

    def _push(self, choice: Choice, overheard: bool, now_s: float) -> bool:
        try:
            entry = Entry(sealed(choice), overheard)
        except ValueError:
            return False
        self._fetcher.forget(choice.slot)
        self._ask_at_s = -math.inf
        self.adopt(entry, now_s)
        return True


def _deadline_s(entry: Entry) -> float:
    return math.inf if entry.adopted or entry.choice.degraded else entry.choice.captured_at + EMIT_BY_S
