"""The UDP packets between stations and their room's relay. None of this is on the emulated air, or paid for.

A packet is the run's mark, then a MessagePack array of as many items as fit. Times in it are true seconds.
"""

import socket
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeAlias, TypeVar

import msgspec
from msgspec import Struct

from micmesh.lab.channel import Conditions
from micmesh.lab.inbox import Delivery

_LOOPBACK_BYTES = 16_000
_ETHERNET_BYTES = 1472
_ARRAY_HEADER_BYTES = 3

Address: TypeAlias = tuple[str, int]
_Item = TypeVar("_Item")


class Sent(Struct, array_like=True, tag=0, gc=False):
    station: int
    at_s: float
    topic: int
    datagram: bytes


class Resting(Struct, array_like=True, tag=1, gc=False):
    """All that the relay knows of a station. It is said again at every sleep, so a lost one soon does not matter."""

    station: int
    until_s: float
    quiet_port: int
    lazy: frozenset[int]
    urgent: frozenset[int]


class Imposed(Struct, array_like=True, tag=2):
    conditions: Conditions


UPLINK = msgspec.msgpack.Decoder(list[Sent | Resting | Imposed])
DOWNLINK = msgspec.msgpack.Decoder(list[Delivery])
_encode = msgspec.msgpack.Encoder().encode


@dataclass(frozen=True)
class RelayContact:
    address: Address
    listen_host: str  # where this machine's sockets listen
    mark: bytes  # keeps out the packets of other runs; the datagrams inside are sealed by the stations


class Port:
    """A socket that never blocks. Like the air, it drops what it cannot carry."""

    def __init__(self, contact: RelayContact, buffer_bytes: int, number: int = 0) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)
        self.socket.bind((contact.listen_host, number))
        self.socket.setblocking(False)
        self._mark = contact.mark

    def send(self, items: Iterable[object], address: Address) -> None:
        limit = _LOOPBACK_BYTES if address[0].startswith("127.") else _ETHERNET_BYTES
        room = limit - len(self._mark) - _ARRAY_HEADER_BYTES
        batch: list[bytes] = []
        size = 0
        for encoded in map(_encode, items):
            if batch and size + len(encoded) > room:
                self._send_packet(batch, address)
                batch, size = [], 0
            batch.append(encoded)
            size += len(encoded)
        if batch:
            self._send_packet(batch, address)

    def drain(self, decoder: msgspec.msgpack.Decoder[list[_Item]]) -> Iterator[tuple[list[_Item], Address]]:
        while True:
            try:
                packet, source = self.socket.recvfrom(_LOOPBACK_BYTES)
                if packet.startswith(self._mark):
                    yield decoder.decode(packet[len(self._mark) :]), source
            except BlockingIOError:
                return
            except msgspec.DecodeError:
                continue

    def _send_packet(self, batch: list[bytes], address: Address) -> None:
        with suppress(OSError):
            self.socket.sendto(b"".join([self._mark, b"\xdc", len(batch).to_bytes(2), *batch]), address)
