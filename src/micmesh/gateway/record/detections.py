"""Reads the coordinator's log of detections, and asks it for a second look at the slots that no tracker has seen.

Each request names what is still unknown, so neither a lost datagram nor a change of coordinator loses anything.
"""

import math
from operator import attrgetter

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.record.reckoning import Reckoning, first_of, widened
from micmesh.orders.spans import Moments
from micmesh.protocol.messages import Hearing, Hearings, HearingsRequest, inbox_topic
from micmesh.protocol.quorum import bitmap_of

_ASK_EVERY_S = 1.0
_MOST_WAITING = 1024  # detections. Each step goes through them all, and must not delay a live frame.
_BEHIND_SLOTS = round(3 / SLOT_S)


class DetectionReader:
    """Serves one time base."""

    def __init__(self, context: GatewayContext) -> None:
        self.told, self.seen = Moments(), Moments()  # see `Books`
        self.waiting: list[Hearing] = []  # in order, until they are judged
        self._context = context
        self._ask_at_s = -math.inf
        self._has_answer = True

    def ask(
        self,
        work: Reckoning,
        to_look_at: Moments,
        settled_before: int,
        is_stopped: bool,
        is_awaited: bool,
        now_s: float,
    ) -> None:
        """`is_stopped` means that the room is not listening. See `HearingsRequest` for `is_awaited`."""
        context = self._context
        plan, now_slot = context.plans.newest, int(context.time.room_s(now_s) / SLOT_S)
        if plan is None or not (work.to_read or to_look_at) or len(self.waiting) >= _MOST_WAITING:
            return
        from_slot = max(int(min(first_of(work.to_read), now_slot)), 0)
        is_urgent = self._has_answer and (is_stopped or now_slot - from_slot > _BEHIND_SLOTS)
        if now_s < self._ask_at_s and not is_urgent:
            return
        self._ask_at_s, self._has_answer = now_s + _ASK_EVERY_S, False
        possible = to_look_at - context.attendance.awaited(now_s)
        first, stop = next(iter(possible & [(0, math.inf)]), (0, 0))
        if context.budget.is_short and not is_stopped:
            first = stop = 0  # a catch-up needs the air, and must end before anything can be judged
        spare_kbps = round(context.budget.spare_kbps)
        request = HearingsRequest(
            from_slot,
            (int(first), int(stop)),
            settled_before,
            spare_kbps,
            is_awaited,
            microphones=bitmap_of(context.attendance.microphones_at(from_slot)),
            blind_microphones=bitmap_of(context.attendance.microphones_at(first)) if first < stop else b"",
        )
        context.link.send(inbox_topic(plan.coordinator), request)

    def receive(self, page: Hearings, now_slot: int) -> Moments:
        """Returns the slots of which, as it has just learnt, no node has sound."""
        if page.stop_slot > now_slot + WINDOW_SLOTS:
            return Moments()
        slots = Moments([(page.first_slot, page.stop_slot)])
        newly_seen = slots - page.blind - self.seen
        news = (slots - self.told) | widened(newly_seen & self.told, after=WINDOW_SLOTS)
        detections = {*self.waiting, *(detection for detection in page.hearings if detection.slot - 1 in news)}
        self.waiting = sorted(detections, key=attrgetter("slot", "nodes", "voiced"))
        self.told |= slots
        self.seen |= newly_seen
        self._has_answer = True
        return newly_seen & page.soundless

    def keep_only(self, slots: Moments) -> None:
        self.told &= slots
        self.seen &= slots
