"""The bridge's side of the protocol, for one device: which of its messages are fresh, and which sound is taken."""

import math
from collections import deque
from random import Random

from micmesh.phones.wire import KEPT_S, LEASE_S, Order, Report, Resend, Sound, State

MOST_MESSAGES_A_SECOND = 400

_NEW_RUN_EVERY_S = 1.0  # each costs the bridge a search
_GAPS_REMEMBERED = 32
# Sound is taken at no more than this multiple of real time, once a backlog has passed. A short message counts as more.
_MOST_SPEED, _BACKLOG_S, _LEAST_MESSAGE_S = 1.25, 3.0, 1 / MOST_MESSAGES_A_SECOND


class Receiver:
    def __init__(self, random: Random) -> None:
        self.run: int | None = None
        self.rate_hz = 0
        self._random = random
        self._challenge = random.getrandbits(64)
        self._is_listening = False
        self._start: int | None = None  # the first sample that is known to be from after the room began to listen
        self._position = self._expected = 0
        self._gaps = deque[range](maxlen=_GAPS_REMEMBERED)
        self._began_at_s = self._busy_until_s = -math.inf

    def listen(self, is_listening: bool) -> bool:
        """Returns whether that is news. Only a report that was made after it can then start the sound."""
        if is_listening == self._is_listening:
            return False
        self._is_listening, self._start, self._challenge = is_listening, None, self._random.getrandbits(64)
        return True

    def take_report(self, report: Report, now_s: float) -> bool:
        """Returns whether it is fresh. Any other may be a recording, or have waited through a mute."""
        if report.challenge != self._challenge:
            return False
        if (report.run, report.rate_hz) != (self.run, self.rate_hz):
            if now_s < self._began_at_s + _NEW_RUN_EVERY_S:
                return False
            self.run, self.rate_hz, self._began_at_s, self._start = report.run, report.rate_hz, now_s, None
        self._position, self._challenge = report.position, self._random.getrandbits(64)
        if self._is_listening and self._start is None:
            self._start = self._expected = report.position
            self._gaps.clear()
        return True

    def order(self, run: int, otherwise: State, text: str = "") -> Order:
        """To listen if that run may, and `otherwise` if the room is not listening to this device."""
        if run == self.run and self._start is not None:
            return Order(run, State.LISTENING, self._start, self._position, self._challenge, text.encode())
        return Order(run, State.STARTING if self._is_listening else otherwise, 0, 0, self._challenge, text.encode())

    def take_sound(self, sound: Sound, now_s: float) -> tuple[Sound | None, Resend | None]:
        """What of it was ordered and is new, and what to ask for again."""
        first, stop = sound.first, sound.stop
        if sound.run != self.run or self._start is None or stop > self._position + LEASE_S * self.rate_hz:
            return None, None
        gap = next((it for it in self._gaps if first in it), None) if first < self._expected else None
        if (first < self._expected and gap is None) or self._busy_until_s > now_s + _BACKLOG_S:
            return None, None
        cost_s = max((stop - first) / self.rate_hz, _LEAST_MESSAGE_S) / _MOST_SPEED
        self._busy_until_s = max(self._busy_until_s, now_s) + cost_s
        if gap:
            self._gaps.remove(gap)
            self._gaps.extend(filter(None, (range(gap.start, first), range(stop, gap.stop))))
            return sound._replace(pcm=sound.pcm[: 2 * (gap.stop - first)]), None
        missed, self._expected = range(max(self._expected, first - KEPT_S * self.rate_hz), first), stop
        if not missed:
            return sound, None
        self._gaps.append(missed)
        return sound, Resend(sound.run, missed.start, missed.stop)
