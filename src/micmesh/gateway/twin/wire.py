"""The TCP connection between a room's two gateways. Either dials the other's API port, which a proxy has told it."""

import asyncio
import logging
import math
import os
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol

from yarl import URL

from micmesh.gateway.twin._sender import Sender
from micmesh.gateway.twin.sealing import BEAT_BYTES, HELLO_BYTES, ID_BYTES, BrokenWireError, Handshake, Session
from micmesh.gateway.twin.words import BEAT_EVERY_S, Answer, Word

_DIAL_EVERY_S = 0.2
_GREETED_WITHIN_S = 1.0
_SILENT_S = 2.0  # then the other's machine or cable is taken to be gone
_HUNG_S = 1.0  # beats go on for at least so long without the event loop. A twin would do no better with a lesser load.
_SEAL_BEATS_EVERY_S = 0.25
_MOST_GREETINGS = 8  # at once
_MOST_UNSENT_BYTES = 40 * 2**20
_READ_BYTES = 2**18

_log = logging.getLogger(__name__)


class Listener(Protocol):
    def connected(self) -> None: ...

    def disconnected(self, *, by_the_other: bool) -> None: ...

    def heard(self, word: Word) -> None: ...

    def has_read(self) -> None:
        """The event loop has had the wire read, and `heard` has been called for each word."""


class Wire:
    def __init__(self, secret: bytes, unix_s: Callable[[], float]) -> None:
        self.other = ""  # the URL of the other gateway's API
        self._secret, self._id = secret, os.urandom(ID_BYTES)
        self._unix_s = unix_s
        self._listener: Listener | None = None
        self._socket: socket.socket | None = None
        self._session: Session | None = None
        self._sender: Sender | None = None
        self._buffer = memoryview(bytearray(_READ_BYTES))  # a new one for each read would cost more than a beat does
        self._unsent_bytes = 0
        self._beats_sealed_at_s = -math.inf  # on the monotonic clock, while it beats
        self._dialler = b""  # the id of the side that made the present connection
        self._heard_at_s = -math.inf  # on the monotonic clock
        self._greetings: set[asyncio.Task[None]] = set()
        self._problem = ""  # the last that was logged

    async def run(self, listener: Listener) -> None:
        """Keeps a connection until it is cancelled."""
        self._listener = listener
        try:
            while True:
                self.read()
                if self._socket and time.monotonic() > self._heard_at_s + _SILENT_S:
                    self._drop(by_the_other=False)
                if self._socket is None and self.other:
                    await self._dial(self.other)
                await asyncio.sleep(_DIAL_EVERY_S)
        finally:
            self._listener = None
            for greeting in self._greetings:
                greeting.cancel()
            self._drop(by_the_other=False)

    def accept(self, accepted: socket.socket) -> None:
        """Takes a connection to the API's port that begins with `sealing.GREETING`."""
        if self._listener is None or len(self._greetings) >= _MOST_GREETINGS:
            accepted.close()
            return
        greeting = asyncio.create_task(self._greet(accepted))
        self._greetings.add(greeting)
        greeting.add_done_callback(self._greetings.discard)

    def send(self, word: Word) -> None:
        """It never waits. What the socket does not take goes with the next word."""
        if self._sender and self._session:
            self._unsent_bytes = self._sender.send(self._session.seal(word))

    def keep_beating(self) -> None:
        """Call it after each step, since the beats end soon after the last call."""
        if self._sender and self._session and time.monotonic() > self._beats_sealed_at_s + _SEAL_BEATS_EVERY_S:
            now, self._beats_sealed_at_s = self._unix_s(), time.monotonic()  # in this order, no beat leaves early
            turns = range(round((_HUNG_S + _SEAL_BEATS_EVERY_S) / BEAT_EVERY_S))
            beats = b"".join(self._session.seal_beat(now + turn * BEAT_EVERY_S) for turn in turns)
            self._sender.schedule(beats, self._beats_sealed_at_s)

    def stop_beating(self) -> None:
        if self._sender and self._beats_sealed_at_s > -math.inf:
            self._beats_sealed_at_s = -math.inf
            self._sender.schedule(b"", 0.0)

    def read(self) -> None:
        """Gives the listener every word that has come."""
        while self._socket and self._session and self._listener:
            try:
                count = self._socket.recv_into(self._buffer)
                for word in self._session.open(self._buffer[:count]):
                    self._listener.heard(word)
            except BlockingIOError:
                break
            except (OSError, BrokenWireError) as error:
                self._drop(by_the_other=isinstance(error, ConnectionError))
                break
            self._heard_at_s = time.monotonic()
            if not count:
                self._drop(by_the_other=True)
            elif count < _READ_BYTES:
                break
        if self._unsent_bytes > _MOST_UNSENT_BYTES:
            self._drop(by_the_other=False)

    async def _dial(self, url: str) -> None:
        loop = asyncio.get_running_loop()
        with suppress(OSError, ValueError):
            other = URL(url)
            for family, _, _, _, address in await loop.getaddrinfo(other.host, other.port, type=socket.SOCK_STREAM):
                if self._socket is None:
                    await self._greet(socket.socket(family), address)

    async def _greet(self, connection: socket.socket, address: tuple[object, ...] | None = None) -> None:
        """With an `address`, it dials that first."""
        has_dialled = address is not None
        try:
            connection.setblocking(False)
            async with asyncio.timeout(_GREETED_WITHIN_S):
                if address:
                    await asyncio.get_running_loop().sock_connect(connection, address)
                session = await self._shake_hands(connection, has_dialled=has_dialled)
            self._adopt(connection, session, self._id if has_dialled else session.far_id)
        except BrokenWireError as error:
            if has_dialled and self._problem != str(error):
                self._problem = str(error)
                _log.warning("cannot pair with the other gateway", extra={"url": self.other, "why": str(error)})
        except OSError:
            pass
        finally:
            if connection is not self._socket:
                connection.close()

    async def _shake_hands(self, connection: socket.socket, *, has_dialled: bool) -> Session:
        """Each side ends with a word, which shows that its hello was no replay."""
        loop, handshake = asyncio.get_running_loop(), Handshake(self._secret, self._id, os.urandom(32))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if has_dialled:
            await loop.sock_sendall(connection, handshake.hello)
        session = handshake.finish(await _exactly(connection, HELLO_BYTES))
        first = session.seal(Answer())
        await loop.sock_sendall(connection, first if has_dialled else handshake.hello + first)
        if not list(session.open(await _exactly(connection, len(first)))):
            raise BrokenWireError("it has sent no word")
        return session

    def _adopt(self, connection: socket.socket, session: Session, dialler: bytes) -> None:
        """If both have dialled at once, both keep the connection of the one with the higher id."""
        if self._session and self._session.far_id == session.far_id and dialler < self._dialler:
            return
        self._drop(by_the_other=False)
        self._sender = Sender(connection.fileno(), BEAT_BYTES, BEAT_EVERY_S)
        self._socket, self._session = connection, session
        self._dialler, self._heard_at_s = dialler, time.monotonic()
        asyncio.get_running_loop().add_reader(connection.fileno(), self._on_readable)
        if self._listener:
            self._listener.connected()

    def _on_readable(self) -> None:
        try:
            self.read()
        except Exception:  # the event loop would only log it, and go on with a mirror that lacks a word
            self._drop(by_the_other=False)
            raise
        if self._listener:
            self._listener.has_read()

    def _drop(self, *, by_the_other: bool) -> None:
        if self._socket is None or self._sender is None:
            return
        asyncio.get_running_loop().remove_reader(self._socket.fileno())
        self._sender.close()
        self._socket.close()
        self._socket = self._session = self._sender = None
        self._unsent_bytes, self._beats_sealed_at_s = 0, -math.inf
        if self._listener:
            self._listener.disconnected(by_the_other=by_the_other)


async def _exactly(connection: socket.socket, count: int) -> bytes:
    """Reads no further. Raises OSError."""
    data = b""
    while len(data) < count:
        if not (more := await asyncio.get_running_loop().sock_recv(connection, count - len(data))):
            raise ConnectionResetError
        data += more
    return data
