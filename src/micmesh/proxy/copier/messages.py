"""What the proxy and its copier say to each other. The proxy numbers the connections."""

import asyncio
from collections.abc import Callable
from typing import TypeAlias, cast

import msgspec
from msgspec import Struct

BEAT_EVERY_S = 0.5
_LENGTH_BYTES = 4


class Beat(Struct, tag=True, array_like=True):
    """The proxy is alive. The copier answers in kind."""


class _About(Struct, tag=True, array_like=True):
    connection: int


class Open(_About):
    """Take the socket that has just been passed."""

    tls_client: str = ""  # its address, if it must be greeted with TLS
    is_known: bool = False  # that address has been admitted before
    tls_server: str = ""  # its name, if it must prove that


class Read(_About):
    """Answer with one `Data`, when there is some."""


class Data(_About):
    """To the copier, it is to be written. From the copier, it has been read."""

    data: bytes


class Close(_About):
    flushes: bool


class Join(_About):
    """Send that gateway the request. Then copy between the two, until either closes."""

    gateway: int
    request: bytes
    may_switch: bool  # the client has asked for a WebSocket
    ahead_s: float  # see `LateMarker`
    splices: bool = False  # if the gateway is lost, keep the client, and say that it is `Stranded`


class Rejoin(_About):
    """Resume a `Stranded` client at that gateway."""

    gateway: int
    ahead_s: float


class Allow(_About):
    """Copy from that gateway only until this time, on the machine's steady clock. The rest waits for the next."""

    until_s: float


class Opened(_About):
    pass


class Written(_About):
    """So many more bytes have been taken, and the connection has room for more."""

    count: int


class Answered(_About):
    """A gateway has, after a `Join`."""

    status: int


class Stranded(_About):
    """A client has lost its gateway, and waits for a `Rejoin` or a `Close`."""

    was_served: bool  # that gateway had accepted it


class Lost(_About):
    pass


Message: TypeAlias = (
    Beat | Open | Read | Data | Close | Join | Rejoin | Allow | Opened | Written | Answered | Stranded | Lost
)

_decode = msgspec.msgpack.Decoder(Message).decode


class Channel(asyncio.Protocol):
    """Each message is MessagePack, after its length."""

    def __init__(self, receive: Callable[[Message], None]) -> None:
        self.is_lost = asyncio.Event()
        self._receive = receive
        self._received = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_lost.set()

    def send(self, message: Message) -> None:
        if not self._transport.is_closing():
            packed = msgspec.msgpack.encode(message)
            self._transport.write(len(packed).to_bytes(_LENGTH_BYTES) + packed)

    def data_received(self, data: bytes) -> None:
        (received := self._received).extend(data)
        while len(received) >= (end := _LENGTH_BYTES + int.from_bytes(received[:_LENGTH_BYTES])):
            message = _decode(received[_LENGTH_BYTES:end])
            del received[:end]
            self._receive(message)
