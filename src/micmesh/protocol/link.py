"""A station's end of the radio: messages become sealed datagrams and back, and effects gather here for the driver.

A datagram is a 14-byte header, then the message under AES-GCM with the room's key and the header as its nonce. The
header names the sender, a number that it drew at boot, and a count, so no nonce needs a disk to be unique.

A receiver refuses a count that it has seen. It cannot remember what it saw before it booted, so each seal also covers
the room time of sending, and one that is not of the present fails. Only the messages that find room time are exempt.
"""

import struct
from collections.abc import Callable, Iterable
from random import Random
from typing import Protocol

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from micmesh.protocol.anti_replay import ReplayFilter
from micmesh.protocol.messages import Beacon, Message, TimeReply, TimeRequest
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import HEADER_BYTES, MAX_DATAGRAM_BYTES, Arrival, Effect, Note, Send, Tune

_HEADER = struct.Struct(">H7sIB")  # sender, boot, count, and the last digit of the tick in base 255
_DATE = struct.Struct(">Qq")  # time base and tick: sealed, but not sent
_UNDATED = 255
_UNDATED_MESSAGES = (Beacon, TimeRequest, TimeReply)
_TICK_S = 0.125
_FRESH_TICKS = 16
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Message).decode


class Heard(msgspec.Struct, frozen=True):
    sender: int
    message: Message
    at_s: float


class Role(Protocol):
    def receive(self, heard: Heard) -> None: ...


class Link:
    def __init__(self, me: int, key: bytes, random: Random) -> None:
        self.me = me
        self.boot = random.getrandbits(56)
        self.sent_bytes = 0
        self._cipher = AESGCM(key)
        self._sent = 0
        self._boot = self.boot.to_bytes(7)
        self._time_base = self._tick = self._first_tick = 0
        # Apart, so that undated datagrams of long-gone boots cannot crowd out the record of the dated ones.
        self._dated, self._undated = ReplayFilter(), ReplayFilter()
        self._effects: list[Effect] = []
        self._wishes: dict[object, Tune] = {}
        self._patience_s = 0.0

    def keep_time(self, time_base: int, room_s: float) -> None:
        """Dates what is sent from now on. Only what is dated by the same time base, and recently, is heard."""
        self._tick = int(room_s / _TICK_S)
        if time_base != self._time_base:
            self._time_base, self._first_tick = time_base, self._tick
        self._first_tick = min(self._first_tick, self._tick)

    def send(self, topic: int, message: Message) -> None:
        self._offer(Send(topic, self._seal(message)), message)

    def send_stamped(self, topic: int, compose: Callable[[float], Message], now_s: float) -> None:
        """For a message that tells the time: it is composed again as it leaves, if the step itself took time."""
        message = compose(now_s)
        self._offer(Send(topic, self._seal(message), lambda leaving_s: self._seal(compose(leaving_s))), message)

    def _seal(self, message: Message) -> bytes:
        self._sent += 1
        laps, count = divmod(self._sent, 2**32)
        if count == 0:
            self._boot = ((self.boot + laps) % 2**56).to_bytes(7)
        dated = not isinstance(message, _UNDATED_MESSAGES)
        header = _HEADER.pack(self.me, self._boot, count, self._tick % _UNDATED if dated else _UNDATED)
        date = _DATE.pack(self._time_base, self._tick) if dated else None
        return header + self._cipher.encrypt(header, _encode(message), date)

    def _offer(self, send: Send, message: Message) -> None:
        if len(send.datagram) > MAX_DATAGRAM_BYTES:
            self.emit(Note("oversize", {"message": type(message).__name__, "bytes": len(send.datagram)}))
        else:
            self.sent_bytes += len(send.datagram) + HEADER_BYTES
            self.emit(send)

    def open(self, arrival: Arrival) -> Heard | None:
        """The message in a datagram, or None if it is forged, malformed, stale, a replay or this station's own."""
        datagram = arrival.datagram
        if not _HEADER.size <= len(datagram) <= MAX_DATAGRAM_BYTES:
            return None
        sender, boot, count, digit = _HEADER.unpack_from(datagram)
        if sender > GATEWAY_ID or (sender == self.me and boot == self._boot):
            return None
        date, seen = None, self._undated
        if digit != _UNDATED:
            oldest = max(self._tick - _FRESH_TICKS, self._first_tick)
            tick = oldest + (digit - oldest) % _UNDATED
            if tick > self._tick + _FRESH_TICKS:
                return None
            date, seen = _DATE.pack(self._time_base, tick), self._dated
        try:
            message = _decode(self._cipher.decrypt(datagram[: _HEADER.size], datagram[_HEADER.size :], date))
        except (InvalidTag, ValueError, msgspec.DecodeError):
            return None
        if (date is None and not isinstance(message, _UNDATED_MESSAGES)) or not seen.admits(sender, boot, count):
            return None
        return Heard(sender, message, arrival.at_s)

    def listen(self, role: object, *, lazy: Iterable[int] = (), urgent: Iterable[int] = ()) -> None:
        """Replaces one role's subscriptions. The station hears what any of its roles wants."""
        wish = Tune(frozenset(lazy), frozenset(urgent))
        if self._wishes.get(role) == wish:
            return
        self._wishes[role] = wish
        self._tune()

    def be_patient(self, patience_s: float) -> None:
        """See `Tune`."""
        if patience_s != self._patience_s:
            self._patience_s = patience_s
            self._tune()

    def _tune(self) -> None:
        all_urgent = frozenset[int]().union(*(tune.urgent for tune in self._wishes.values()))
        all_lazy = frozenset[int]().union(*(tune.lazy for tune in self._wishes.values()))
        self.emit(Tune(all_lazy - all_urgent, all_urgent, self._patience_s))

    def emit(self, effect: Effect) -> None:
        self._effects.append(effect)

    def flush(self) -> list[Effect]:
        effects, self._effects = self._effects, []
        return effects
