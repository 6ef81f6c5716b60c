"""A device's side of the protocol. The phone's page and the C client follow the same rules."""

import math

import numpy as np

from micmesh.bridge.outages import KEPT_S
from micmesh.phones.wire import MOST_SAMPLES, Message, Order, Report, Resend, Sound, State

_STALL_S, _CAUGHT_UP_S = 0.3, 0.2
_REPORT_EVERY_S, _PROMPTLY_EVERY_S = 0.2, 0.015  # the second while orders come that let it send
_SPEED, _MOST_SAMPLES_A_SECOND = 4, 128_000  # at which a backlog is sent
_BURST_S, _AN_ORDER_S = 2, 0.25  # of sound
_LOST = -32768  # stands for a sample that was never captured, so none that was has this value


class Sender:
    def __init__(self, run: int, rate_hz: int) -> None:
        self._run, self._rate_hz = run, rate_hz
        self._kept = bytearray()  # the samples just before the position
        self._position = self._sent = self._challenge = 0
        self._start = self._stop = 0  # its window: the samples that it may send
        self._floor: int | None = 0  # while the window is shut, the least start of the next
        self._is_adrift = True  # it has not been answered since it began
        self._stall: tuple[int, float] | None = None  # the position and the time, until its next report
        self._resumed_at_s = 0.0  # when the first block after that began
        self._allowance = 0.0  # of samples
        self._reported = self._busy_until = 0  # positions
        self._captured_at_s = self._report_at_s = -math.inf

    def capture(self, pcm: bytes, now_s: float) -> list[Message]:
        """After a stall the count is behind the present, so it makes no report until that has caught up.

        If it does not, samples have been lost. The count then skips them, so that all the others keep their dates.
        """
        count, rate_hz = len(pcm) // 2, self._rate_hz
        if now_s > self._captured_at_s + _STALL_S:
            self._stall, self._report_at_s = self._stall or (self._position, self._captured_at_s), now_s + _STALL_S
            self._resumed_at_s = now_s - count / rate_hz
        self._captured_at_s = now_s
        self._position += count
        self._kept += np.maximum(np.frombuffer(pcm, "<i2"), _LOST + 1).tobytes()
        del self._kept[: -2 * KEPT_S * rate_hz]
        earned = count * min(_SPEED, _MOST_SAMPLES_A_SECOND / rate_hz)
        self._allowance = min(self._allowance + earned, _BURST_S * rate_hz)
        if self._stall:
            if now_s < self._report_at_s:
                return []
            (position, at_s), self._stall = self._stall, None
            counted = self._position - position
            if at_s > -math.inf and now_s - at_s > counted / rate_hz + _CAUGHT_UP_S:
                fresh = min(round((now_s - self._resumed_at_s) * rate_hz), counted)
                self._skip(round((now_s - at_s) * rate_hz) - counted, counted, fresh)
        is_answered = self._position < self._busy_until
        is_due = is_answered and self._position >= self._reported + _PROMPTLY_EVERY_S * rate_hz
        if not is_due and now_s < self._report_at_s:
            return []
        self._reported, self._report_at_s = self._position, now_s + _REPORT_EVERY_S
        return [Report(self._run, rate_hz, self._position, self._challenge)]

    def _skip(self, lost: int, counted: int, fresh: int) -> None:
        """Of the samples `counted` since the stall, only the last `fresh` ones are surely from after those `lost`."""
        most = KEPT_S * self._rate_hz
        after = self._kept[max(len(self._kept) - 2 * fresh, 0) :]
        del self._kept[max(len(self._kept) - 2 * counted, 0) :]
        self._kept += _LOST.to_bytes(2, "little", signed=True) * min(lost + counted - fresh, most) + after
        del self._kept[: -2 * most]
        self._position += lost

    def receive(self, message: Message) -> list[Message]:
        match message:
            case Resend(self._run, first, stop):
                return self._sound(first, min(stop, self._sent))
            case Order(self._run):
                self._obey(message)
                if message.answers:
                    return self._next_sound()
                self._sent = 0  # the bridge is new, and the last one had not released what is in the window
        return []

    def _obey(self, order: Order) -> None:
        self._challenge = order.challenge
        if self._floor is not None and order.state == State.LISTENING and order.answers > self._floor:
            self._start, self._floor = max(self._start, self._floor), None  # any other is older than a stop
        if self._floor is None:
            self._start = max(self._start, order.start)
            self._stop = max(self._stop, min(order.answers, self._position))
        if order.state != State.LISTENING and (order.state != State.STARTING or self._is_adrift):
            self._floor = self._position
        self._is_adrift &= not self._reported

    @property
    def _oldest(self) -> int:
        return self._position - len(self._kept) // 2

    def _next_sound(self) -> list[Message]:
        first = self._find(max(self._sent, self._start, self._oldest), self._stop, is_lost=False)
        count = max(int(min(self._stop - first, self._allowance, _AN_ORDER_S * self._rate_hz)), 0)
        self._sent, self._allowance = first + count, self._allowance - count
        if count or self._floor is None:
            self._busy_until = self._position + self._rate_hz
        return self._sound(first, self._sent)

    def _find(self, first: int, stop: int, is_lost: bool) -> int:
        """Returns the first of those kept samples that is lost, or that is not. If none is, it returns their end."""
        for at in range(first, stop, MOST_SAMPLES):
            samples = np.frombuffer(self._pcm(at, min(at + MOST_SAMPLES, stop)), "<i2")
            if len(found := np.flatnonzero((samples == _LOST) == is_lost)):
                return at + int(found[0])
        return max(first, stop)

    def _pcm(self, first: int, stop: int) -> bytes:
        return bytes(self._kept[2 * (first - self._oldest) : 2 * (stop - self._oldest)])

    def _sound(self, first: int, stop: int) -> list[Message]:
        first, stop = max(first, self._start, self._oldest), min(stop, self._stop)
        sound = list[Message]()
        while (first := self._find(first, stop, is_lost=False)) < stop:
            end = self._find(first, min(first + MOST_SAMPLES, stop), is_lost=True)
            sound.append(Sound(self._run, first, self._pcm(first, end)))
            first = end
        return sound
