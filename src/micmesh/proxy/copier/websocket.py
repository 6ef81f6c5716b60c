"""Cuts a WebSocket's bytes into frames (RFC 6455, section 5.2), so that a splice can fall between two of them."""

from collections.abc import Iterator
from typing import NamedTuple

# The first bytes of frames that are whole messages.
TEXT, BINARY, CLOSE, PING, PONG = 0x81, 0x82, 0x88, 0x89, 0x8A

_MASKED, _MASK_BYTES = 0x80, 4
_LENGTH_BYTES = {126: 2, 127: 8}
_MOST_BYTES = 262_144  # a frame of sound has about 2,500


class Message(NamedTuple):
    kind: int
    raw: bytes  # all of it, as on the wire
    body_at: int

    @property
    def body(self) -> bytes:
        """Still masked, if it is a client's."""
        return self.raw[self.body_at :]


class Cutter:
    """For one direction of one connection."""

    def __init__(self) -> None:
        self._held = b""

    def messages(self, data: bytes) -> Iterator[Message]:
        """Yields those that are now whole. Raises ValueError at one that is too long to hold."""
        held, at = self._held + data, 0
        while at + 2 <= len(held):
            size = held[at + 1] & ~_MASKED
            length_bytes = _LENGTH_BYTES.get(size, 0)
            body_at = 2 + length_bytes + (_MASK_BYTES if held[at + 1] & _MASKED else 0)
            if at + body_at > len(held):
                break
            if length_bytes:
                size = int.from_bytes(held[at + 2 : at + 2 + length_bytes])
            if size > _MOST_BYTES:
                raise ValueError("a message is too long")
            if (end := at + body_at + size) > len(held):
                break
            yield Message(held[at], held[at:end], body_at)
            at = end
        self._held = held[at:]


def binary(body: bytes) -> bytes:
    """Returns a server's message, of under 64 kB."""
    length = bytes([len(body)]) if len(body) < 126 else b"\x7e" + len(body).to_bytes(2)
    return bytes([BINARY]) + length + body
