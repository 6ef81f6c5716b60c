"""Reads the coordinator's log of hearings. Every slot of listening is asked for until some tracker has looked at it."""

import math
from operator import attrgetter

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.gateway.context import GatewayContext
from micmesh.orders.spans import Moment, Moments
from micmesh.protocol.messages import Hearing, Hearings, HearingsRequest, inbox_topic
from micmesh.protocol.messages.groups import KEPT_SKETCHES
from micmesh.protocol.timing import SPOOL_S
from micmesh.web.alarms import Alarm

_ASK_EVERY_S = 1.0
_BEHIND_SLOTS = round(3 / SLOT_S)
_LEAST_BLIND_SLOTS = 3  # the tracker's windows on either side reach across fewer
_PATIENT_SLOTS = round(70 / SLOT_S)  # a second look that begins by then still ends in time
_DEVICES_SLOTS = round(120 / SLOT_S)  # that a bridge's devices keep
_GIVEN_UP_SLOTS = round(10 / SLOT_S)  # at once
_GONE_SHOWN_S = 600.0


class HearingReader:
    """Serves one time base."""

    def __init__(self, context: GatewayContext) -> None:
        self.read_slot = 0  # the log has been read up to here
        self.blind = Moments()  # the slots before that one which no tracker has looked at
        self.given_up = Moments()  # and those at which none will, until they are taken
        self.hearings: list[Hearing] = []  # in order, until they are taken
        self._context = context
        self.stop_slot = math.inf  # of the sound
        self._ask_at_s = -math.inf
        self._has_answer = True

    @property
    def unread_from(self) -> float:
        """A hearing reaches back by a window."""
        return math.inf if self.read_slot - WINDOW_SLOTS >= self.stop_slot else self.read_slot - WINDOW_SLOTS

    def receive(self, page: Hearings, now_slot: int) -> None:
        if not page.first_slot <= self.read_slot or page.stop_slot > now_slot + WINDOW_SLOTS:
            return
        told = Moments([(page.first_slot, page.stop_slot)])
        news = told & [*((first, stop + WINDOW_SLOTS) for first, stop in self.blind), (self.read_slot, math.inf)]
        for first, stop in news & page.soundless:
            self._context.listening.note_unheard(first, stop)
        hearings = {*self.hearings, *(it for it in page.hearings if it.slot - 1 in news)}
        self.hearings = sorted(hearings, key=attrgetter("slot", "nodes", "voiced"))
        blind = ((self.blind | [(self.read_slot, page.stop_slot)]) - (told - page.blind)) & self._listened(
            self.stop_slot
        )
        self.blind = Moments(it for it in blind if it[1] - it[0] >= _LEAST_BLIND_SLOTS or it[1] == page.stop_slot)
        self.read_slot, self._has_answer = max(self.read_slot, page.stop_slot), True

    def look_back_at(self, slots: Moments) -> None:
        """Those from before this time base. If a second look cannot get to them in time, one microphone is fetched."""
        began_slot, listening = int(self._context.time.first_slot), self._context.listening
        if not (slots := slots & [(max(listening.saved_slot, 0), began_slot)] & self._listened(listening.stop_slot)):
            return
        if began_slot - slots.spans[0][0] < _PATIENT_SLOTS:
            self.blind |= slots
            return
        self.given_up |= slots & [(began_slot - _DEVICES_SLOTS, began_slot)]
        for first, stop in slots - self.given_up:
            listening.note_unheard(first, stop)

    def _listened(self, stop_slot: float) -> list[Moment]:
        listening = self._context.listening
        return [*((it.start, it.stop) for it in listening.earlier_spans), (listening.first_slot, stop_slot)]

    def give_up(self, stop_slot: float, now_s: float) -> None:
        """It waits no longer for a second look at the slots before that one."""
        if gone := self.blind & [(-math.inf, stop_slot)]:
            self.blind, self.given_up = self.blind - gone, self.given_up | gone
            text = "for a while the room could find no new talker, so some speech may be faint, and has no name"
            self._context.alarms.report(Alarm.FRAMES_LOST, text, now_s, _GONE_SHOWN_S)

    def ask(self, coordinator: int, now_slot: int, sound_ends_s: float, now_s: float) -> None:
        time, listening = self._context.time, self._context.listening
        self.stop_slot = int(time.room_s(sound_ends_s) / SLOT_S) - 1 if now_s >= sound_ends_s else math.inf
        resumed = listening.first_slot_from(max(self.read_slot - 2 * WINDOW_SLOTS, int(time.first_slot)))
        self.read_slot = min(max(self.read_slot, resumed, now_slot - round(SPOOL_S / SLOT_S)), max(now_slot, 0))
        if self.blind.overlap(-math.inf, now_slot - KEPT_SKETCHES):
            self.give_up(now_slot - KEPT_SKETCHES + _GIVEN_UP_SLOTS, now_s)
        is_urgent = self._has_answer and (now_s >= sound_ends_s or now_slot - self.read_slot > _BEHIND_SLOTS)
        if (self.blind or self.unread_from < math.inf) and (is_urgent or now_s >= self._ask_at_s):
            self._ask_at_s, self._has_answer = now_s + _ASK_EVERY_S, False
            first, stop = next(iter(self.blind), (0, 0))
            if self._context.budget.is_short and now_slot - first < _PATIENT_SLOTS and self.stop_slot == math.inf:
                first = stop = 0  # a second look would take air from the catch-up, which must end before any is judged
            self._context.link.send(inbox_topic(coordinator), HearingsRequest(self.read_slot, (int(first), int(stop))))
