"""A device's side of the protocol. The phone's page and the C client follow the same rules."""

import math

from micmesh.phones.wire import (
    KEPT_S,
    LEASE_S,
    MOST_SAMPLES,
    REPORT_EVERY_S,
    Message,
    Order,
    Report,
    Resend,
    Sound,
    State,
)

_STALL_S = 0.3


class Sender:
    def __init__(self, run: int, rate_hz: int) -> None:
        self._run, self._rate_hz = run, rate_hz
        self._kept = bytearray()  # the samples just before the position
        self._position = self._sent = self._challenge = 0
        self._start = self._stop = 0  # the samples that it may send
        self._captured_at_s = self._report_at_s = -math.inf

    def capture(self, pcm: bytes, now_s: float) -> list[Message]:
        """After a stall the count is behind the present, so it neither sends nor reports until that has caught up."""
        if now_s > self._captured_at_s + _STALL_S:
            self._stop, self._report_at_s = 0, now_s + _STALL_S
            self._start = self._position
        self._captured_at_s = now_s
        self._position += len(pcm) // 2
        self._kept += pcm
        del self._kept[: -2 * KEPT_S * self._rate_hz]
        messages = self._sound(self._sent, self._position)
        self._sent = max(self._sent, min(self._position, self._stop))
        if now_s >= self._report_at_s:
            self._report_at_s = now_s + REPORT_EVERY_S
            messages.append(Report(self._run, self._rate_hz, self._position, self._challenge))
        return messages

    def receive(self, message: Message) -> list[Message]:
        match message:
            case Resend(self._run, first, stop):
                return self._sound(first, min(stop, self._sent))
            case Order(self._run, state, start, answers, challenge):
                self._challenge = challenge
                if state != State.LISTENING:
                    self._start, self._stop = self._position, 0
                elif answers > self._start:  # otherwise it is older than a stop
                    self._start = max(self._start, start)
                    self._stop = max(self._stop, answers + LEASE_S * self._rate_hz)
        return []

    def _sound(self, first: int, stop: int) -> list[Message]:
        oldest = self._position - len(self._kept) // 2
        first, stop = max(first, self._start, oldest), min(stop, self._stop)
        pieces = ((at, min(at + MOST_SAMPLES, stop)) for at in range(first, stop, MOST_SAMPLES))
        return [Sound(self._run, at, bytes(self._kept[2 * (at - oldest) : 2 * (to - oldest)])) for at, to in pieces]
