"""The UDP packets between stations and their room's relay. None of this is on the emulated air, or paid for.

A packet is the run's mark, then a MessagePack array of items. Times in it are true seconds.
"""

import select
import socket
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import TypeAlias, TypeVar

import msgspec
from msgspec import Struct

from micmesh.lab.emulation.channel import Conditions
from micmesh.lab.emulation.inbox import Delivery

_LOOPBACK_BYTES = 16_000
_ETHERNET_BYTES = 1472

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
        self._poller = select.poll()  # asking costs less than the exception from an empty socket
        self._poller.register(self.socket, select.POLLIN)

    def send(self, items: Sequence[object], address: Address) -> None:
        packet = self._mark + _encode(items)
        fits = len(packet) <= _ETHERNET_BYTES or (len(packet) <= _LOOPBACK_BYTES and address[0].startswith("127."))
        if not fits and (half := len(items) // 2):
            self.send(items[:half], address)
            self.send(items[half:], address)
            return
        try:
            self.socket.sendto(packet, address)
        except OSError:
            return

    def drain(self, decoder: msgspec.msgpack.Decoder[list[_Item]]) -> Iterator[tuple[list[_Item], Address]]:
        while self._poller.poll(0):
            try:
                packet, source = self.socket.recvfrom(_LOOPBACK_BYTES)
                if packet.startswith(self._mark):
                    yield decoder.decode(packet[len(self._mark) :]), source
            except BlockingIOError:
                return
            except msgspec.DecodeError:
                continue
