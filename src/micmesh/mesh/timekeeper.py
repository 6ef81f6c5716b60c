"""Room time: the role that gives every station the same clock, to a few microseconds among the nodes.

One station is the source, and stays so for as long as it is heard, whoever coordinates. When it falls silent, the
follower surest of its rate carries on from its own clock. Of two sources the less doubtful prevails, and of two
counts of time that were founded apart, the one that is ahead.
"""

import math
from random import Random

from micmesh.dsp.units import SLOT_S
from micmesh.mesh.link import Heard, Link
from micmesh.mesh.messages import Beacon, Echo, TimeWanted, Topic, inbox_topic
from micmesh.mesh.plan import GATEWAY_ID
from micmesh.mesh.roomtime.clock import RoomClock
from micmesh.mesh.roomtime.follower import Follower
from micmesh.mesh.roomtime.source import Claim, Source
from micmesh.mesh.station import Note

_FOUNDED_AT_S = 1000.0
_FOUND_AFTER_S = 0.55  # of asking for room time in vain
_ASK_EVERY_S = 0.15
_SILENCE_S = 0.4  # after which a source may be replaced
_STAND_IN_AFTER_S = 0.8
_STEER_EVERY_S = 0.2
_IDLE_S = 0.3
_LONGEST_SLEW_S = 3e-3
_TOO_CLOSE_S = 0.25  # the radio's delay can hide which of two foundings is ahead


class Timekeeper:
    def __init__(self, link: Link, random: Random) -> None:
        self.locked = False
        self.era = 0  # rises whenever room time has had to step
        self._link = link
        self._random = random
        self._clock = RoomClock(0.0, 0.0)
        self._source: Source | None = None
        self._follower: Follower | None = None  # kept while standing in, for when the old source returns
        self._starting_over = True  # the clock is to be set as soon as the follower is ready
        self._stepped_s = -math.inf
        self._awake_since_s = -math.inf
        self._wanted_at_s = -math.inf
        self._ask_due_s = self._steer_due_s = self._note_due_s = -math.inf
        self._reluctance_s = random.uniform(0, 1)
        link.listen(self, lazy=(Topic.TIME, inbox_topic(link.me)))

    def room_s(self, local_s: float) -> float:
        return self._clock.room_s(local_s)

    def local_s(self, room_s: float) -> float:
        return self._clock.local_s(room_s)

    def receive(self, heard: Heard) -> None:
        message = heard.message
        if isinstance(message, Beacon):
            self._take(message, Claim(message.doubt_ppb, heard.sender, message.founding), heard.at_s)
        elif isinstance(message, Echo) and self._source is not None:
            self._source.take(message, heard.at_s, self._clock)
        elif isinstance(message, TimeWanted):
            self._wanted_at_s = heard.at_s
            if self._source is not None:
                self._source.hurry(heard.at_s)

    def step(self, now_s: float, leading: bool) -> float:
        """A `leading` node founds room time if nobody has it. Returns when next to be stepped."""
        if now_s - self._stepped_s > _STAND_IN_AFTER_S:
            self._awake_since_s = now_s  # what it did not hear while it was paused says nothing of the source
        self._stepped_s = now_s
        if self._source is None:
            due_s = self._ask(now_s, leading) if self._follower is None else self._follow(now_s, self._follower)
        if self._source is not None:
            due_s = self._source.step(now_s, self._clock)
        if self.locked and now_s >= self._note_due_s:
            self._note_due_s = now_s + 1
            self._link.emit(Note("clock", {"local_s": now_s, "room_s": self.room_s(now_s)}))
        return min(due_s, now_s + _IDLE_S)

    def _take(self, beacon: Beacon, claim: Claim, at_s: float) -> None:
        held = self._source or self._follower
        if held is not None and claim != held.claim and not self._prevails(beacon, claim, held, at_s):
            return
        self._source = None
        if self._follower is None or self._follower.claim.founding != claim.founding or self._follower.astray:
            self._follower = Follower(self._link, self._random, claim, beacon, at_s)
            self._starting_over = True
            return
        if claim != self._follower.claim:
            self._follower.switch(claim)
        self._follower.take(beacon, at_s)

    def _prevails(self, beacon: Beacon, claim: Claim, held: Source | Follower, at_s: float) -> bool:
        gone = isinstance(held, Follower) and at_s - held.heard_at_s > _SILENCE_S
        if claim.founding == held.claim.founding:
            if GATEWAY_ID in (claim.station, held.claim.station):
                return claim.station != GATEWAY_ID
            return gone or claim < held.claim
        mine_s = held.room_s(at_s) if isinstance(held, Follower) else self.room_s(at_s)
        behind_s = mine_s - beacon.room_s
        if behind_s < 0:
            return True
        self._wanted_at_s = at_s
        if held is self._source and behind_s < _TOO_CLOSE_S and claim.founding < held.claim.founding:
            self._found(self._stepped_s, self.room_s(self._stepped_s) + 2 * _TOO_CLOSE_S)
        return gone and not self.locked

    def _ask(self, now_s: float, leading: bool) -> float:
        if self.locked:
            return math.inf
        if leading and now_s - self._awake_since_s >= _FOUND_AFTER_S:
            self._found(now_s, _FOUNDED_AT_S)
        elif now_s >= self._ask_due_s and (leading or now_s - self._awake_since_s < _FOUND_AFTER_S):
            self._ask_due_s = now_s + _ASK_EVERY_S
            self._link.send(Topic.TIME, TimeWanted())
        return now_s + SLOT_S

    def _found(self, now_s: float, room_s: float) -> None:
        self._set(now_s, room_s, 0.0)
        self._follower = None
        self._source = Source(self._link, Claim(0, self._link.me, self._random.getrandbits(32)), None, now_s)

    def _set(self, now_s: float, room_s: float, drift: float) -> None:
        self.era += self.locked
        self.locked, self._starting_over = True, False
        self._clock = RoomClock(now_s, room_s, drift)

    def _follow(self, now_s: float, follower: Follower) -> float:
        if self._starting_over:
            if not follower.is_ready(now_s):
                return min(follower.echo(now_s), now_s + SLOT_S)
            room_s = follower.room_s(now_s)
            if not self.locked or abs(room_s - self.room_s(now_s)) > _LONGEST_SLEW_S:
                self._set(now_s, room_s, follower.edge.drift(now_s))
            self._starting_over = False
        if self._should_stand_in(now_s, follower):
            self._stand_in(now_s, follower)
        elif now_s >= self._steer_due_s:
            self._steer_due_s = now_s + _STEER_EVERY_S
            follower.steer(now_s, self._clock)
        return follower.echo(now_s)

    def _should_stand_in(self, now_s: float, follower: Follower) -> bool:
        silence_s = now_s - max(follower.heard_at_s, self._awake_since_s)
        if self._link.me == GATEWAY_ID:  # only to carry room time over a reboot of all the nodes
            return silence_s > 3 * SLOT_S and now_s - self._wanted_at_s < _SILENCE_S
        return silence_s > _STAND_IN_AFTER_S + self._reluctance_s + min(follower.edge.drift_doubt / 2e-6, 2)

    def _stand_in(self, now_s: float, follower: Follower) -> None:
        doubt_ppb = min(math.floor(math.hypot(follower.claim.doubt_ppb, follower.edge.drift_doubt * 1e9)) + 1, 10**9)
        self._clock.steer(now_s, follower.edge.drift(now_s), 0.0)
        claim = Claim(doubt_ppb, self._link.me, follower.claim.founding)
        self._source = Source(self._link, claim, follower.delay_s, now_s)
