"""A node tells its levels from a jam again when that is over, since the gateway may not be the one that heard them."""

import math

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Levels, ReplicaSet, Sketches, inbox_topic
from micmesh.protocol.messages.groups import LEVELS_A_MESSAGE, WAS_REFERENCE
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.rate_control import BITRATE_PROFILES
from micmesh.protocol.send_schedule import BATCH_SLOTS
from micmesh.protocol.timing import SPOOL_S

_TELLINGS = 3  # of each page
_TELL_EVERY_S = 0.4
_AWAY_S = 2.0
_MOST_PAGES = math.ceil(SPOOL_S / SLOT_S / BATCH_SLOTS / LEVELS_A_MESSAGE)


class JamLevels:
    def __init__(self, link: Link, plans: PlanFollower) -> None:
        self._link = link
        self._plans = plans
        self._pages: dict[int, bytearray] = {}  # by first batch
        self._was_blind = False  # if not, the tracker has missed nobody
        self._term = self._told = 0
        self._attended_at_s = self._told_at_s = -math.inf

    @property
    def has_more_to_tell(self) -> bool:
        return bool(self._pages)

    def note(self, sent: Sketches) -> None:
        if sent.level_db is None:
            if sent.sketches and not self._was_blind:
                self._pages.clear()
            return
        batch, plan = sent.first_slot // BATCH_SLOTS, self._plans.newest
        if (first := next(reversed(self._pages), None)) is None or not 0 <= batch - first < LEVELS_A_MESSAGE:
            self._pages[first := batch] = bytearray()
        is_reference = any(it.nodes and it.reference == self._link.me for it in (plan.published if plan else ()))
        page = self._pages[first]
        page[batch - first :] = bytes([*[0] * (batch - first - len(page)), max(sent.level_db, 1)])
        page[-1] |= WAS_REFERENCE * is_reference
        self._was_blind, self._told = self._was_blind or self._plans.blind_from is not None, 0
        if len(self._pages) > _MOST_PAGES:
            del self._pages[next(iter(self._pages))]

    def receive(self, heard: Heard, listens: bool) -> None:
        """It forgets them as the gateway acts on them, so that no successor does that again."""
        if not (self._pages and isinstance(heard.message, ReplicaSet)):
            return
        if heard.message.term != self._term or heard.at_s - self._attended_at_s > _AWAY_S:
            self._told = 0
        self._term, self._attended_at_s = heard.message.term, heard.at_s
        if not (self._was_blind and BITRATE_PROFILES[self._plans.congestion_level].sketches):
            return
        if self._told < _TELLINGS * len(self._pages):
            if heard.at_s > self._told_at_s + _TELL_EVERY_S:
                first, page = [*self._pages.items()][self._told // _TELLINGS]
                self._link.send(inbox_topic(GATEWAY_ID), Levels(first, bytes(page)))
                self._told, self._told_at_s = self._told + 1, heard.at_s
        elif self._plans.blind_from is None or not listens:
            self._pages, self._was_blind = {}, False
