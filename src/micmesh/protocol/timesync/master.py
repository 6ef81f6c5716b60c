"""The station whose clock is room time for now. It sends beacons, and learns the radio's least delay from echoes."""

import math
from collections import deque
from itertools import islice
from random import Random

from msgspec import Struct

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.link import Link, Sealing
from micmesh.protocol.messages import Beacon, CoastingEcho, Echo, HeldBeacon, HeldEcho, RateCorrection, Topic
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.timesync.clock import CountClock
from micmesh.protocol.timesync.hold import Hold
from micmesh.protocol.timesync.rate_correction import DriftPoll, corrected_s

QUIET_FROM_S = 0.029  # signals fill the channel for the first part of each slot
_DENSE, _SPARSE, _RIVALLED = 14, 4, 1  # beacons a slot
_WHEN_STARVED = 2, 1  # dense and sparse. Opening beacons is a third of the work of most nodes
_DENSE_FOR_S = 4.0
_TRIPS_FOR_S, _LATEST_S = 4.0, 0.5
_DELAY_SLACK_S = 200e-6
_SHARP_S, _FEWEST_TRIPS = 2e-3, 4
_TELLING_TRIPS = 8  # fewer, as in a small and lossy room, may all be slow by chance
FULL_QUEUE_S = 0.045  # a queue that overflows has one length, but no radio that could carry live audio is so slow
_LONGEST_QUEUE_S = 25.0
_EARLY_S = 3e-3  # by which an echo must come before it was sent, to show that a clock has stood still
_FEWEST_EARLY, _EARLY_SHARE = 2, 1 / 3  # of the followers. One alone may lie, or have had its own clock set ahead
_FEWEST_HELD = 2  # followers. One alone may have a driver that holds what it receives
_HELD_DELAY_S = 0.5e-3  # of a hop over Wi-Fi, which no round trip can show while multicast is held
_CENSUS_S = 10.0  # in which each follower sends several echoes
_CENSUSES = 3  # a follower counts once it has been in so many, since rivals whose counts changed might both give way
_UNCOUNTED = 1  # followers that a new master claims, so that it prevails over one that is known to be alone


class Claim(Struct, frozen=True, order=True):
    """Who is a master. Of two with the same time base and as many followers, the lesser prevails."""

    rate_std_ppb: int
    station: int
    time_base: int

    @classmethod
    def of(cls, sender: int, beacon: Beacon) -> "Claim":
        return cls(beacon.rate_std_ppb, sender, beacon.time_base)

    def beacon(
        self,
        count_s: float,
        delay_s: float | None,
        correction: RateCorrection | None,
        hold_s: float = 0,
        followers: int = 0,
    ) -> Beacon:
        delay_us = None if delay_s is None else round(delay_s * 1e6)
        fields = count_s, self.time_base, self.rate_std_ppb, delay_us, correction
        if hold_s:
            return HeldBeacon(*fields, round(1000 * hold_s), followers=followers)
        return Beacon(*fields, followers=followers)


class BeaconTerms(Struct, frozen=True):
    """On which a routine may beat."""

    master: "TimeMaster"
    sealing: Sealing
    beacon: Beacon  # but for its count
    count: int  # in a slot
    sparse: int


class TimeMaster:
    def __init__(
        self, link: Link, claim: Claim, delay_s: float | None, correction: RateCorrection | None, now_s: float
    ) -> None:
        self.claim = claim
        self.followers = _UNCOUNTED  # the fewest in its last censuses
        self._censuses = deque([_UNCOUNTED] * _CENSUSES, maxlen=_CENSUSES)
        self.correction = correction
        self.hold = Hold()
        self._held_at_s: dict[int, float] = {}  # by follower: when it last told of a hold
        self._dither = Random(link.boot)
        self._poll = DriftPoll()
        self._link = link
        self.delay_s = delay_s
        self._trips: deque[tuple[float, float]] = deque()  # when each ended, and how long it took
        self._echoed_at_s: dict[int, float] = {}  # by follower
        self._early_at_s: dict[int, float] = {}  # the same, for echoes that came before they were sent
        self.began_s = self._due_s = self._counted_at_s = now_s
        self._topic = Topic.TIME  # of the next beacon
        self._counts = _DENSE, _SPARSE  # of beacons in a slot: all, and those on the sparse topic
        self._delay_due_s = self._delay_held_at_s = now_s
        # Several may stand in for a dead master at once, and must not fill the channel before they hear each other.
        self._rivalled_until_s = now_s + (0.0 if claim.rate_std_ppb == 0 else 0.6)
        self._dense_until_s = now_s + _DENSE_FOR_S

    def hurry(self, at_s: float) -> None:
        self._dense_until_s = max(self._dense_until_s, at_s + _DENSE_FOR_S)

    def is_hurried(self, now_s: float) -> bool:
        return now_s < self._dense_until_s

    def take(self, sender: int, echo: Echo, at_s: float, clock: CountClock) -> None:
        trip_s = clock.count_s(at_s) - echo.count_s
        if -_DELAY_SLACK_S < trip_s < 2:
            self._trips.append((at_s, max(trip_s, 0.0)))
        self._echoed_at_s[sender] = at_s
        ahead_s = echo.ahead_us * 1e-6 if isinstance(echo, CoastingEcho) else 0.0
        if trip_s - ahead_s < -_EARLY_S:
            self._early_at_s[sender] = at_s
        if isinstance(echo, HeldEcho):
            self._note_hold(sender, echo.hold_ms / 1000, at_s)
        elif sender != GATEWAY_ID:
            self._poll.note(sender, echo.drift_ppm, clock.count_s(at_s))
        if echo.unsure:
            self.hurry(at_s)

    def _note_hold(self, sender: int, hold_s: float, at_s: float) -> None:
        self._held_at_s[sender] = at_s
        followers = sum(it > at_s - _TRIPS_FOR_S for node, it in self._echoed_at_s.items() if node != GATEWAY_ID)
        if sum(it > at_s - _TRIPS_FOR_S for it in self._held_at_s.values()) >= min(_FEWEST_HELD, followers):
            self.hold.note(hold_s, at_s)

    def has_stood_still(self, now_s: float) -> bool:
        """Followers cannot tell that from a queue. But by their clocks, their echoes come before they were sent."""
        early, echoed = (
            sum(at_s > now_s - _TRIPS_FOR_S for at_s in it.values()) for it in (self._early_at_s, self._echoed_at_s)
        )
        return early >= max(_FEWEST_EARLY, _EARLY_SHARE * echoed)

    def step(self, now_s: float, clock: CountClock, is_starved: bool = False) -> float:
        if now_s >= self._counted_at_s + _CENSUS_S:
            self._censuses.append(sum(at_s > self._counted_at_s for at_s in self._echoed_at_s.values()))
            self.followers, self._counted_at_s = min(self._censuses), now_s
        if self.hold.at(now_s):
            self.delay_s, self._poll = min(self.delay_s or math.inf, _HELD_DELAY_S), DriftPoll()
            self._trips.clear()
        self.correction = self.correction or self._poll.result(clock.count_s(now_s))
        dense, sparse = _WHEN_STARVED if is_starved else (_DENSE, _SPARSE)
        is_dense = self.hold.at(now_s) or (self.is_hurried(now_s) and not self._is_jammed)
        self._counts = _RIVALLED if now_s < self._rivalled_until_s else dense if is_dense else sparse, sparse
        self.beat(now_s, clock)
        if now_s >= self._delay_due_s:
            self._delay_due_s = now_s + 2 * SLOT_S
            self._review_delay(now_s)
        return self._due_s

    def beat(self, now_s: float, clock: CountClock) -> float:
        """Only sends a beacon if one is due, and returns when the next is."""
        if now_s >= self._due_s:
            told = self.delay_s, self.correction, self.hold.at(now_s), self.followers
            self._link.send_stamped(self._topic, lambda at_s: self.claim.beacon(clock.count_s(at_s), *told), now_s)
            self._schedule(now_s, corrected_s(clock.count_s(now_s), self.correction) % SLOT_S)
        return self._due_s

    def terms(self) -> BeaconTerms:
        beacon = self.claim.beacon(0, self.delay_s, self.correction, followers=self.followers)
        return BeaconTerms(self, self._link.sealing(Topic.TIME), beacon, *self._counts)

    @property
    def _is_jammed(self) -> bool:
        """Only a beacon that meets no queue tells the time, and more of them would keep the references' sound out."""
        latest = islice(reversed(self._trips), _FEWEST_TRIPS)  # fewer may have got through
        latest_s = [trip_s for at_s, trip_s in latest if at_s > self._trips[-1][0] - _LATEST_S]
        is_quick_radio = self.delay_s is not None and self.delay_s < FULL_QUEUE_S / 2
        return is_quick_radio and min(latest_s, default=0) > 2 * FULL_QUEUE_S

    def _schedule(self, now_s: float, into_slot_s: float) -> None:
        count, sparse = self._counts
        if self.hold.at(now_s) and count != _RIVALLED:  # some must leave just before a clump does, and some just after
            self._due_s = now_s + self._dither.uniform(0, 2 * SLOT_S / count)
            self._topic = Topic.TIME if self._dither.random() < sparse / count else Topic.DENSE_TIME
            return
        gap_s = (SLOT_S - QUIET_FROM_S) / count
        turn = max(0, math.floor((into_slot_s - QUIET_FROM_S) / gap_s + 0.25) + 1)
        self._due_s = now_s + QUIET_FROM_S + (turn * gap_s if turn < count else SLOT_S) - into_slot_s
        self._topic = Topic.TIME if turn >= count or turn * sparse % count < sparse else Topic.DENSE_TIME

    def _review_delay(self, now_s: float) -> None:
        """Half the quickest recent round trip. Every follower's time rests on it, so it changes only when it must."""
        while self._trips and self._trips[0][0] < now_s - _TRIPS_FOR_S:
            self._trips.popleft()
        halves_s = sorted(trip_s / 2 for _, trip_s in self._trips)
        if len(halves_s) < 2:
            return
        spread_s = halves_s[len(halves_s) // 2] - halves_s[0]
        most_rise_s = _DELAY_SLACK_S + 5 * spread_s / (len(halves_s) // 2)
        rise_s = math.inf if self.delay_s is None else halves_s[0] - self.delay_s
        # A longer path delays every trip alike. A queue does not, nor is it the same both ways: a follower that took
        # half of it for the radio's delay would be wrong by milliseconds. So a queue is waited out.
        is_queue = spread_s > _SHARP_S or len(halves_s) < _FEWEST_TRIPS or halves_s[0] > FULL_QUEUE_S
        if rise_s < most_rise_s and not (is_queue and rise_s > _SHARP_S):
            self._delay_held_at_s = now_s
        may_be_chance = len(halves_s) < _TELLING_TRIPS or now_s < self.began_s + _TRIPS_FOR_S
        patience_s = _LONGEST_QUEUE_S if is_queue else _TRIPS_FOR_S * may_be_chance
        has_risen = rise_s >= most_rise_s and now_s >= self._delay_held_at_s + patience_s
        if self.delay_s is None or rise_s <= -_DELAY_SLACK_S or has_risen:
            self.delay_s, self._delay_held_at_s = halves_s[0], now_s
