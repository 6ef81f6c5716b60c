"""A station's end of the radio: messages become sealed datagrams and back, and effects gather here for the driver."""

import struct
from collections.abc import Iterable
from dataclasses import dataclass
from random import Random

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from micmesh.mesh.messages import Message
from micmesh.mesh.station import HEADER_BYTES, Arrival, Effect, Send, Tune

_NONCE = struct.Struct(">HQI")  # sender, the number it drew at boot, datagrams sent since
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Message).decode


@dataclass(frozen=True, slots=True)
class Heard:
    sender: int
    message: Message
    at_s: float


class Link:
    def __init__(self, me: int, key: bytes, random: Random) -> None:
        self.me = me
        self.boot = random.getrandbits(64)
        self._cipher = AESGCM(key)
        self.sent_bytes = 0
        self._sent = 0
        self._effects: list[Effect] = []
        self._wishes: dict[object, Tune] = {}

    def send(self, topic: int, message: Message) -> None:
        self._sent += 1
        nonce = _NONCE.pack(self.me, self.boot, self._sent)
        datagram = nonce + self._cipher.encrypt(nonce, _encode(message), None)
        self.sent_bytes += len(datagram) + HEADER_BYTES
        self.emit(Send(topic, datagram))

    def open(self, arrival: Arrival) -> Heard | None:
        """The message in a datagram, or None if it is forged or malformed."""
        nonce, sealed = arrival.datagram[: _NONCE.size], arrival.datagram[_NONCE.size :]
        try:
            message = _decode(self._cipher.decrypt(nonce, sealed, None))
        except (InvalidTag, ValueError, msgspec.DecodeError):
            return None
        return Heard(_NONCE.unpack(nonce)[0], message, arrival.at_s)

    def listen(self, role: object, *, lazy: Iterable[int] = (), urgent: Iterable[int] = ()) -> None:
        """Replaces one role's subscriptions. The station hears what any of its roles wants."""
        wish = Tune(frozenset(lazy), frozenset(urgent))
        if self._wishes.get(role) == wish:
            return
        self._wishes[role] = wish
        all_urgent = frozenset[int]().union(*(tune.urgent for tune in self._wishes.values()))
        all_lazy = frozenset[int]().union(*(tune.lazy for tune in self._wishes.values()))
        self.emit(Tune(all_lazy - all_urgent, all_urgent))

    def emit(self, effect: Effect) -> None:
        self._effects.append(effect)

    def flush(self) -> list[Effect]:
        effects, self._effects = self._effects, []
        return effects
