"""The messages between a device and the bridge, and their seal. docs/reference/microphone-protocol.md defines them.

A message is a byte for its kind, some 64-bit numbers, and perhaps more bytes. A device's only clock is the count of
its samples. A *run* is one unbroken count, and is named by a random number.
"""

import struct
from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import NamedTuple, Self, TypeAlias

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

ID_BYTES, KEY_BYTES, NONCE_BYTES = 8, 32, 12
MOST_SAMPLES = 640  # of a message, so that a datagram fits any network
MOST_BYTES = 1400
_MOST_POSITION = 2**48  # far below where a float or an array's index would lose it


class State(IntEnum):
    LISTENING = 0
    STOPPED = 1  # the room is muted, or has no meeting
    STARTING = 2
    REFUSED = 3  # for now; the order's text says why
    DISMISSED = 4  # the device should not come back by itself


class Report(NamedTuple):
    run: int
    rate_hz: int
    position: int  # the number of the next sample that it will capture
    challenge: int  # of the last order that it got


class Sound(NamedTuple):
    run: int
    first: int
    pcm: bytes  # 16 bits, little-endian

    @property
    def stop(self) -> int:
        return self.first + len(self.pcm) // 2


class Order(NamedTuple):
    run: int
    state: int
    start: int  # no earlier sample may be sent
    answers: int  # nor this one, or a later. While the room listens it is a report's position
    challenge: int
    text: bytes = b""  # UTF-8, for a person


class Resend(NamedTuple):
    run: int
    first: int
    stop: int


Message: TypeAlias = Report | Sound | Order | Resend
_KINDS: dict[bytes, tuple[type[Message], struct.Struct]] = {
    b"R": (Report, struct.Struct("<4Q")),
    b"S": (Sound, struct.Struct("<2Q")),
    b"O": (Order, struct.Struct("<5Q")),
    b"A": (Resend, struct.Struct("<3Q")),
}
_LETTERS = {kind: letter for letter, (kind, _) in _KINDS.items()}


def encode(message: Message) -> bytes:
    fields = (it if isinstance(it, bytes) else struct.pack("<Q", it) for it in message)
    return _LETTERS[type(message)] + b"".join(fields)


def decode(data: bytes) -> Message | None:
    """None for anything but a well-formed message."""
    kind, numbers = _KINDS.get(data[:1], (None, None))
    if kind is None or numbers is None or len(data) <= numbers.size:
        return None
    fields = *numbers.unpack_from(data, 1), data[1 + numbers.size :]
    match message := kind._make(fields[: len(kind._fields)]):
        case Sound(pcm=pcm) if len(pcm) % 2 or not 0 < len(pcm) <= 2 * MOST_SAMPLES:
            return None
        case Report(rate_hz=rate_hz, position=position) if position >= _MOST_POSITION or not 0 < rate_hz < 2**32:
            return None
    return message


def batched(messages: Iterable[Message]) -> bytes:
    """Each after its length."""
    return b"".join(len(data).to_bytes(2, "little") + data for data in map(encode, messages))


def unbatched(batch: bytes) -> Iterator[bytes]:
    at = 0
    while at < len(batch):
        end = at + 2 + int.from_bytes(batch[at : at + 2], "little")
        yield batch[at + 2 : end]
        at = end


class Token:
    """One device's id and key. It opens nothing but that device's own exchange with the bridge."""

    def __init__(self, raw: bytes) -> None:
        """Raises ValueError unless it has the right length."""
        self.id, self.text = raw[:ID_BYTES], raw.hex()
        self._cipher = ChaCha20Poly1305(raw[ID_BYTES:])

    @classmethod
    def parse(cls, text: str) -> Self:
        return cls(bytes.fromhex(text))

    def seal(self, message: Message, nonce: bytes) -> bytes:
        """The nonce must be random."""
        return self.id + nonce + self._cipher.encrypt(nonce, encode(message), None)

    def open(self, datagram: bytes) -> Message | None:
        nonce, sealed = datagram[ID_BYTES : ID_BYTES + NONCE_BYTES], datagram[ID_BYTES + NONCE_BYTES :]
        try:
            return decode(self._cipher.decrypt(nonce, sealed, None))
        except (InvalidTag, ValueError):
            return None
