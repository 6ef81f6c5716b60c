"""A device's side of the protocol. The phone's page and the C client follow the same rules."""

import math

from micmesh.bridge.outages import KEPT_S
from micmesh.phones.wire import MOST_SAMPLES, Message, Order, Report, Resend, Sound, State

_STALL_S, _CAUGHT_UP_S = 0.3, 0.2
_REPORT_EVERY_S, _PROMPTLY_EVERY_S = 0.2, 0.015  # the second while orders come that let it send
_SPEED, _MOST_SAMPLES_A_SECOND = 4, 128_000  # at which a backlog is sent
_BURST_S, _AN_ORDER_S = 2, 0.25  # of sound


class Sender:
    def __init__(self, run: int, rate_hz: int) -> None:
        self._run, self._rate_hz = run, rate_hz
        self._kept = bytearray()  # the samples just before the position
        self._position = self._sent = self._challenge = 0
        self._start = self._stop = 0  # its window: the samples that it may send
        self._floor: int | None = 0  # while the window is shut, the least start of the next
        self._is_adrift = True  # it has not been answered since it began or stalled
        self._stall: tuple[int, float] | None = None  # the position and the time, until its next report
        self._allowance = 0.0  # of samples
        self._reported = self._busy_until = 0  # positions
        self._captured_at_s = self._report_at_s = -math.inf

    def capture(self, pcm: bytes, now_s: float) -> list[Message]:
        """After a stall the count is behind the present, so it makes no report until that has caught up.

        If it does not, samples have been lost. Nobody could then date those that are kept, so they are given up.
        """
        if now_s > self._captured_at_s + _STALL_S:
            self._stall, self._report_at_s = self._stall or (self._position, self._captured_at_s), now_s + _STALL_S
        self._captured_at_s, count, rate_hz = now_s, len(pcm) // 2, self._rate_hz
        self._position += count
        self._kept += pcm
        del self._kept[: -2 * KEPT_S * rate_hz]
        earned = count * min(_SPEED, _MOST_SAMPLES_A_SECOND / rate_hz)
        self._allowance = min(self._allowance + earned, _BURST_S * rate_hz)
        if self._stall:
            if now_s < self._report_at_s:
                return []
            (position, at_s), self._stall = self._stall, None
            if now_s - at_s > (self._position - position) / rate_hz + _CAUGHT_UP_S:
                self._floor, self._stop, self._busy_until, self._is_adrift = max(self._floor or 0, position), 0, 0, True
        is_answered = self._position < self._busy_until
        is_due = is_answered and self._position >= self._reported + _PROMPTLY_EVERY_S * rate_hz
        if not is_due and now_s < self._report_at_s:
            return []
        self._reported, self._report_at_s = self._position, now_s + _REPORT_EVERY_S
        return [Report(self._run, rate_hz, self._position, self._challenge)]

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
        first = max(self._sent, self._start, self._oldest)
        count = max(int(min(self._stop - first, self._allowance, _AN_ORDER_S * self._rate_hz)), 0)
        self._sent, self._allowance = first + count, self._allowance - count
        if count or self._floor is None:
            self._busy_until = self._position + self._rate_hz
        return self._sound(first, self._sent)

    def _sound(self, first: int, stop: int) -> list[Message]:
        first, stop = max(first, self._start, oldest := self._oldest), min(stop, self._stop)
        pieces = ((at, min(at + MOST_SAMPLES, stop)) for at in range(first, stop, MOST_SAMPLES))
        return [Sound(self._run, at, bytes(self._kept[2 * (at - oldest) : 2 * (to - oldest)])) for at, to in pieces]
