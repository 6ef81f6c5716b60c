"""Marks a frame `late` that has grown old between its gateway and the proxy. The mark is outside the digest.

The room's clock need not be the proxy's. So the quickest frame so far is taken to have come in no time.
The first frames may all have been held up, so they are also held against what the proxy has heard of that clock.
"""

import math
import re

_LATE_S = 0.25
_FIRST_S = 1.0  # in which a burst is over. No longer, since a gateway that has just started may have another clock
_MOST_DRIFT = 200e-6
_BINARY = 0x82  # the first byte of a whole binary message; RFC 6455, section 5.2
_LENGTH_BYTES = {126: 2, 127: 8}
_LABELS_BYTES = 1024  # a frame's are shorter
_ON_TIME = re.compile(
    rb'\{"type":"(?:frame|clear)",.*"captured_at":([0-9]+\.[0-9]+),"emitted_at":([0-9]+\.[0-9]+),.*"late":(false)'
)


class LateMarker:
    """For one connection's bytes from a gateway, once it has become a WebSocket."""

    def __init__(self, told_ahead_s: float = math.inf, asked_at_s: float = -math.inf) -> None:
        """By the proxy's last exchange with the gateway, the steady clock is at most so far ahead of the room's.

        That is wrong if a frame that left on time would have been late already when the gateway was asked for it.
        """
        self._asked_at_s = asked_at_s
        self._told_ahead_s, self._told_until_s = told_ahead_s, math.inf
        self._held = bytearray()  # the start of a message whose labels have yet to come
        self._to_pass = 0  # bytes, of a message whose start has passed
        self._ahead_s = math.inf  # this clock, of the room's
        self._heard_at_s = 0.0

    def passed(self, data: bytes, now_s: float) -> bytes:
        """What the client is to be sent now. `now_s` is by any steady clock."""
        held, at = self._held, self._to_pass
        held += data
        self._ahead_s, self._heard_at_s = self._ahead_s + _MOST_DRIFT * (now_s - self._heard_at_s), now_s
        while at + 2 <= len(held):
            body = at + 2 + _LENGTH_BYTES.get(held[at + 1], 0)
            size = int.from_bytes(held[at + 2 : body]) if body > at + 2 else held[at + 1]
            if (labels_end := body + min(size, _LABELS_BYTES * (held[at] == _BINARY))) > len(held):
                break
            if found := _ON_TIME.match(held, body, labels_end):
                self._ahead_s = min(self._ahead_s, now_s - float(found[2]))
                is_belied = self._asked_at_s - self._told_ahead_s - float(found[1]) > _LATE_S
                self._told_until_s = min(self._told_until_s, now_s + _FIRST_S * (not is_belied))
                ahead_s = min(self._ahead_s, self._told_ahead_s) if now_s < self._told_until_s else self._ahead_s
                if now_s - ahead_s - float(found[1]) > _LATE_S:
                    held[found.start(3) : found.end(3)] = b"true "
            at = body + size
        self._to_pass, self._held = max(at - len(held), 0), held[at:]
        return bytes(held[:at])
