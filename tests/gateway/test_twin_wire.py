"""Only a room's own gateways can join, read or write the wire between them."""

import asyncio
import ctypes
import os
import socket
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import AsyncExitStack, closing, contextmanager

import msgspec
import pytest

from micmesh import vital
from micmesh.events import Frame
from micmesh.gateway.twin._sender import Sender
from micmesh.gateway.twin.sealing import BEAT_BYTES, GREETING, BrokenWireError, Handshake, Session
from micmesh.gateway.twin.wire import Wire
from micmesh.gateway.twin.words import BEAT_EVERY_S, Beat, Report, Word
from micmesh.web.access import Access
from micmesh.web.connections import Guest, guarded
from tests.ports import reserved_port

_SECRET = bytes(range(32))
_AUDIO = b"audible!" * 256
_REPORT = Report(1.0, 7, 8, events=(Frame("a", "1-x", 0, 8, (1,), (), 1, False, False, 1024, "d", 1.0, 1.1, _AUDIO),))


def handshake(name: bytes, secret: bytes = _SECRET) -> Handshake:
    return Handshake(secret, name * 8, os.urandom(32))


def sessions() -> tuple[Session, Session]:
    one, other = handshake(b"a"), handshake(b"b")
    return one.finish(other.hello), other.finish(one.hello)


def test_a_word_arrives_whole_in_any_pieces_and_is_unreadable_on_the_way() -> None:
    one, other = sessions()
    data = one.seal(_REPORT) + one.seal_beat(1.5) + one.seal(Beat(2.0))
    assert b"audible" not in data
    words = [word for at in range(0, len(data), 7) for word in other.open(data[at : at + 7])]
    assert words == [_REPORT, Beat(1.5), Beat(2.0)]


@pytest.mark.parametrize("far", [handshake(b"b", secret=bytes(32)), handshake(b"a")], ids=["another key", "itself"])
def test_a_stranger_is_refused(far: Handshake) -> None:
    with pytest.raises(BrokenWireError):
        handshake(b"a").finish(far.hello)


@pytest.mark.parametrize("harm", ["changed", "repeated", "dropped", "reflected", "of another connection"])
def test_a_word_that_was_tampered_with_breaks_the_wire(harm: str) -> None:
    one, other = sessions()
    first, second = one.seal(Beat(1.0)), one.seal(Beat(2.0))
    data = {
        "changed": first[:-1] + bytes([first[-1] ^ 1]),
        "repeated": first + first,
        "dropped": second,
        "reflected": other.seal(Beat(1.0)),
        "of another connection": sessions()[0].seal(Beat(1.0)),
    }
    with pytest.raises(BrokenWireError):
        list(other.open(data[harm]))


@pytest.mark.parametrize("harm", ["redated", "reflected", "of another connection"])
def test_so_does_a_beat(harm: str) -> None:
    one, other = sessions()
    data = {
        "redated": one.seal_beat(2.0)[:9] + one.seal_beat(1.0)[9:],
        "reflected": other.seal_beat(1.0),
        "of another connection": sessions()[0].seal_beat(1.0),
    }
    with pytest.raises(BrokenWireError):
        list(other.open(data[harm]))


@contextmanager
def beating(session: Session) -> Iterator[tuple[Sender, socket.socket]]:
    """Yields a sender with a minute of beats, and the far end of its socket."""
    near, far = socket.socketpair()
    far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 60, 0))
    with near, far, closing(Sender(near.fileno(), BEAT_BYTES, BEAT_EVERY_S)) as sender:
        sender.schedule(b"".join(map(session.seal_beat, range(6000))), time.monotonic())
        yield sender, far


def test_beats_go_on_while_the_interpreter_is_busy() -> None:
    one, other = sessions()
    data = ctypes.create_string_buffer(10 * BEAT_BYTES)
    with beating(one) as (_, far):
        receive_holding_the_lock = ctypes.PyDLL(None).recv
        assert receive_holding_the_lock(far.fileno(), data, ctypes.c_size_t(len(data)), socket.MSG_WAITALL) == len(data)
    times = [beat.at for beat in other.open(data.raw) if isinstance(beat, Beat)]
    assert len(times) == 10 and times == sorted(set(times))


def test_no_beat_tears_a_word_that_waits_for_a_full_socket() -> None:
    one, other = sessions()
    with beating(one) as (sender, far):
        unsent_bytes = [sender.send(one.seal(_REPORT)) for _ in range(500)]
        words: list[Word] = []
        while words.count(_REPORT) < 500 or not isinstance(words[-1], Beat):
            words += other.open(far.recv(2**16))
    assert unsent_bytes[-1] > 0 and {type(word) for word in words} == {Report, Beat}


def test_a_field_of_a_later_release_is_passed_over() -> None:
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(_REPORT)) | {"of_next_year": [1, 2]}
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=Word) == _REPORT


class End:
    def __init__(self) -> None:
        self.wire = Wire(_SECRET, time.time)
        self.is_connected = self.was_closed_on = False
        self.words: list[Word] = []

    def connected(self) -> None:
        self.is_connected = True

    def disconnected(self, *, by_the_other: bool) -> None:
        self.is_connected, self.was_closed_on = False, by_the_other

    def heard(self, word: Word) -> None:
        self.words.append(word)

    def has_read(self) -> None:
        pass


async def until(holds: Callable[[], object], meanwhile: Callable[[], None] = lambda: None) -> None:
    async with asyncio.timeout(60):
        while not holds():
            meanwhile()
            await asyncio.sleep(0.02)


@pytest.mark.parametrize("diallers", [1, 2])
def test_two_gateways_pair_on_their_api_ports_with_no_token(diallers: int) -> None:
    async def story() -> None:
        (one, other), ports = (ends := (End(), End())), [reserved_port(), reserved_port()]
        for end, port in zip(ends[:diallers], reversed(ports), strict=False):
            end.wire.other = f"http://127.0.0.1:{port}"
        async with AsyncExitStack() as stack:
            for end, port in zip(ends, ports, strict=True):
                access, guest = Access(port=port, token="t"), Guest(GREETING, end.wire.accept)
                await stack.enter_async_context(guarded(asyncio.Protocol, access, "a", guest=guest))
            await stack.enter_async_context(vital.alongside(one.wire.run(one)))
            async with vital.alongside(other.wire.run(other)):
                await until(lambda: _REPORT in other.words, lambda: one.wire.send(_REPORT))
                await until(lambda: any(isinstance(word, Beat) for word in one.words), other.wire.keep_beating)
            await until(lambda: not one.is_connected)

    asyncio.run(story())
