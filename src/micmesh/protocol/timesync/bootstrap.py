"""Asks for room time by challenge and response, and says who should begin a time base when nobody answers."""

import math
from collections import deque
from random import Random

from micmesh.protocol.fitness import Standing
from micmesh.protocol.link import Link
from micmesh.protocol.messages import TimeRequest, Topic
from micmesh.protocol.plan import GATEWAY_ID

_ASK_EVERY_S = 0.1
_ANSWER_WITHIN_S = 2.0
_BEGIN_AFTER_S = 0.55
_BEGIN_ANYWAY_AFTER_S = 1.5


class TimeBootstrap:
    def __init__(self, link: Link, random: Random, standing: Standing) -> None:
        self._standing = standing
        self._link = link
        self._random = random
        self._asked: deque[tuple[float, int]] = deque(maxlen=16)  # when, and the challenge
        self._due_s = -math.inf
        self._count = 0
        self._must_verify, self._is_first = False, True
        self._outranked_at_s = -math.inf

    def overhear(self, asker: int, handicap: int, at_s: float) -> None:
        if asker != GATEWAY_ID and (handicap, asker) < (self._standing.hardware.handicap, self._link.me):
            self._outranked_at_s = at_s

    def may_begin(self, now_s: float, asking_since_s: float) -> bool:
        """Of the nodes that ask, the fittest and then the lowest goes first. So a room boots with one time base."""
        outranked = now_s - self._outranked_at_s < _BEGIN_AFTER_S
        wait_s = _BEGIN_ANYWAY_AFTER_S if outranked else _BEGIN_AFTER_S
        return self._link.me != GATEWAY_ID and now_s - asking_since_s >= wait_s

    def verify(self) -> None:
        """A beacon has been heard that would change this station's time, if it is not a recording."""
        self._must_verify = True

    def asked_at_s(self, challenge: int, answered_s: float) -> float | None:
        """When this challenge was sent, if that was lately and by this station."""
        asked_s = next((at_s for at_s, asked in self._asked if asked == challenge), -math.inf)
        return asked_s if answered_s - asked_s < _ANSWER_WITHIN_S else None

    def step(self, now_s: float, needy: bool) -> None:
        """Asks less and less often, lest the questions be what keeps a narrow channel full."""
        self._is_first &= needy
        if not (needy or self._must_verify) and now_s > self._due_s + 1:
            self._count = 0
        elif (needy or self._must_verify) and now_s >= self._due_s:
            self._count += 1
            self._due_s = now_s + min(_ASK_EVERY_S * max(1, self._count / 8), 1) * self._random.uniform(0.8, 1.2)
            self._asked.append((now_s, self._random.getrandbits(53)))
            self._link.send_stamped(Topic.TIME, self._last_question, now_s)
        self._must_verify = False

    def _last_question(self, leaves_at_s: float) -> TimeRequest:
        """Its round trip counts from when it leaves. A slow node's step alone can be longer than a trip may be."""
        self._asked[-1] = leaves_at_s, (challenge := self._asked[-1][1])
        return TimeRequest(challenge, self._standing.hardware.handicap, self._is_first)
