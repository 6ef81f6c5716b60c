"""What a station makes of its source's beacons: where room time is, and how hard to steer towards it."""

import math
from random import Random

from micmesh.mesh.link import Link
from micmesh.mesh.messages import Beacon, Echo, inbox_topic
from micmesh.mesh.roomtime.clock import RoomClock
from micmesh.mesh.roomtime.edge import Edge
from micmesh.mesh.roomtime.source import Claim

_READY_AFTER_S = 0.4
_READY_UNHEARD_AFTER_S = 1.5  # a source that hears no echo never learns the delay
_YOUNG_FOR_S = 2.0
_SURE_DRIFT = 0.45e-6
_FASTEST_SLEW = 2000e-6
_SLEW_SHARE = 1.5  # an error is slewed away over this share of the time for which beacons have been heard
_SLEW_SPAN_S = (0.5, 60.0)
_COAST_S = 8.0
_HANDOVER_DOUBT_S = 100e-6
_HANDOVER_DRIFT_DOUBT = 0.3e-6
_AUDIT_S = 3.0
_AUDIT_SLACK_S = 2e-3
_AUDITS_TO_FAIL = 3


class Follower:
    def __init__(self, link: Link, random: Random, claim: Claim, beacon: Beacon, at_s: float) -> None:
        self.claim = claim
        self.heard_at_s = at_s
        self.delay_s = None if beacon.delay_us is None else beacon.delay_us * 1e-6  # as the source last gave it
        self.edge = Edge(at_s, beacon.room_s - at_s)
        self._link = link
        self._random = random
        self._born_s = math.inf  # when the first of the source's own beacons came
        self._above_edge_s = 0.0  # room time, over the edge
        self._quickest: tuple[float, float] | None = None  # arrival and lead, since the last echo
        self._echo_due_s = at_s + random.uniform(0, 0.1)
        self._audit_due_s = at_s + _AUDIT_S
        self._highest_s = -math.inf  # over the edge, of any beacon in this audit
        self._failed_audits = 0

    def _switch(self, claim: Claim) -> None:
        """Another source of the same founding. Its clock is nearly the last one's, so what was learned still holds."""
        added_doubt = math.sqrt(abs(claim.doubt_ppb**2 - self.claim.doubt_ppb**2)) * 1e-9
        self.edge.loosen(_HANDOVER_DOUBT_S, max(added_doubt, _HANDOVER_DRIFT_DOUBT))
        self.edge.moved_at_s = self.heard_at_s
        self.claim, self._quickest = claim, None

    def take(self, beacon: Beacon, claim: Claim, at_s: float) -> None:
        if claim != self.claim:
            self._switch(claim)
        lead_s = beacon.room_s - at_s
        self.heard_at_s, self._born_s = at_s, min(self._born_s, at_s)
        if beacon.delay_us is not None:
            self.delay_s = beacon.delay_us * 1e-6
        self._highest_s = max(self._highest_s, lead_s - self.edge.lead_s(at_s))
        if self._quickest is None or lead_s > self._quickest[1] + self.edge.drift(at_s) * (at_s - self._quickest[0]):
            self._quickest = at_s, lead_s
        self.edge.add(at_s, lead_s)
        if at_s >= self._audit_due_s:
            self._audit()

    @property
    def astray(self) -> bool:
        """Whether round trips have long put room time somewhere else. Following the edge alone cannot show that."""
        return self._failed_audits >= _AUDITS_TO_FAIL

    def is_ready(self, now_s: float) -> bool:
        return now_s - self._born_s > (_READY_UNHEARD_AFTER_S if self.delay_s is None else _READY_AFTER_S)

    def room_s(self, now_s: float) -> float:
        if now_s - self._born_s < _YOUNG_FOR_S:
            self._above_edge_s = self.delay_s or 0.0
        return now_s + self.edge.lead_s(now_s) + self._above_edge_s

    def steer(self, now_s: float, clock: RoomClock) -> None:
        error_s = self.room_s(now_s) - clock.room_s(now_s)
        age_s = now_s - self._born_s
        if self.edge.moved_at_s > max(self._born_s + _YOUNG_FOR_S, now_s - _COAST_S):
            # The radio or the source changed, not this clock. Any slew would only put it out of step with the others.
            self._above_edge_s -= error_s
            error_s = 0.0
        span_s = min(max(_SLEW_SHARE * (age_s - _YOUNG_FOR_S), _SLEW_SPAN_S[0]), _SLEW_SPAN_S[1])
        clock.steer(now_s, self.edge.drift(now_s), max(-_FASTEST_SLEW, min(error_s / span_s, _FASTEST_SLEW)))

    def echo(self, now_s: float) -> float:
        """Sends an echo if one is due, and returns when the next is. They are spread so that some meet no queue."""
        if now_s >= self._echo_due_s:
            if self._quickest is not None:
                at_s, lead_s = self._quickest
                lead_s += self.edge.drift(now_s) * (now_s - at_s)
                unsure = self.edge.drift_doubt > _SURE_DRIFT
                self._link.send_stamped(
                    inbox_topic(self.claim.station), lambda at_s: Echo(at_s + lead_s, unsure), now_s
                )
            self._quickest = None
            self._echo_due_s = now_s + (0.4 if now_s - self._born_s < _YOUNG_FOR_S else 2.0) * self._random.uniform(
                0.5, 1.5
            )
        return self._echo_due_s

    def _audit(self) -> None:
        if self.delay_s is not None:
            error_s = self._highest_s + self.delay_s - self._above_edge_s
            failed = abs(error_s) > _AUDIT_SLACK_S + self.delay_s / 10
            self._failed_audits = self._failed_audits + 1 if failed else 0
        self._audit_due_s, self._highest_s = self.heard_at_s + _AUDIT_S, -math.inf
