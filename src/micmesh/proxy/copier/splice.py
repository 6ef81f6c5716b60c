"""Carries one client's WebSocket from one gateway's connection to the next. See journal/splice.md.

The proxy does for the client what the client would do after a break: it resumes from the exact place. So whatever
holds for a resumed client holds for this one, and nothing is buffered but the start of one message each way.
"""

from micmesh.proxy.copier.places import place_for
from micmesh.proxy.copier.websocket import CLOSE, PING, PONG, Cutter


class Splice:
    def __init__(self, request: bytes) -> None:
        self.is_open = False  # the client has been told that it has a WebSocket
        self._place = place_for(request)
        self._from_gateway, self._from_client = Cutter(), Cutter()
        self._is_closing = False
        self._unanswered_ping = b""  # some clients wait for the very pong
        self._has_a_gateway = False

    @property
    def can_go_on(self) -> bool:
        return self.is_open and self._place.is_known and not self._is_closing

    def request(self) -> bytes:
        """Returns what to send a new connection to a gateway. What the last one left half said is dropped."""
        self._from_gateway, self._has_a_gateway = Cutter(), False
        return self._place.request()

    def accepted(self) -> bytes:
        """The gateway has switched protocols. Returns what it is to be sent."""
        self.is_open = self._has_a_gateway = True
        return self._unanswered_ping

    def to_client(self, data: bytes) -> bytes:
        """Raises ValueError if the gateway says what none should."""
        passed = []
        for message in self._from_gateway.messages(data):
            if message.kind == PONG:
                self._unanswered_ping = b""
            elif message.kind == CLOSE:
                self._is_closing = True
            passed.append(self._place.passed(message))
        return b"".join(passed)

    def to_gateway(self, data: bytes) -> bytes:
        """Raises ValueError likewise."""
        passed = []
        for message in self._from_client.messages(data):
            if message.kind == PING:
                self._unanswered_ping = message.raw
            elif message.kind == CLOSE:
                self._is_closing = True
            passed.append(message.raw)
        return b"".join(passed) if self._has_a_gateway else b""
