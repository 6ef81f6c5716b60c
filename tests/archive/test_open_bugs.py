"""Open bugs of the archive's connections and of exports. Each has a page in journal/bugs."""

import asyncio
import json
import os
import socket
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from aiohttp import test_utils, web

from micmesh.archive.deliverable.subtitles import Utterance, cues_of
from micmesh.archive.nats_connection import NatsConnection
from micmesh.archive.tiers.store import Bucket, StoreError
from micmesh.events import SameTalker
from tests.archive.test_speech_once import ADA, REMARK, bare, exported
from tests.open_bugs import BugError, demand
from tests.speech import frames_of


@pytest.mark.xfail(strict=True, raises=BugError, reason="US3: a remark is added to its own talker's stream")
def test_words_that_a_talkers_stream_and_their_linked_remark_both_have_are_no_louder(tmp_path: Path) -> None:
    files = exported(tmp_path, frames_of("1", ADA), bare(REMARK, ADA), links=[SameTalker("aspen", REMARK, "1")])
    louder_db = 20 * np.log10(files["talker-Ada"].std() / files["1"].std())
    demand(louder_db < 1, louder_db)


@pytest.mark.xfail(strict=True, raises=BugError, reason="CN10: few of Unicode's rules for breaking lines are known")
@pytest.mark.parametrize("whole", ["budget\N{NO-BREAK SPACE}?", "1\N{NO-BREAK SPACE}250", "예산안"])
def test_no_row_of_subtitles_breaks_within(whole: str) -> None:
    first_piece = whole.replace("\N{NO-BREAK SPACE}", " ")
    for letters in range(25, 42):
        (cue,) = cues_of([Utterance(0, 3, "Ada", f"{'a' * letters} {whole} fin")])
        demand(any(first_piece in row.replace("\N{NO-BREAK SPACE}", " ") for row in cue.rows), cue.rows)


@pytest.mark.xfail(strict=True, raises=BugError, reason="DN5: the store's client reads the proxy variables")
def test_a_buckets_requests_go_only_to_its_address(monkeypatch: pytest.MonkeyPatch) -> None:
    asked = list[int]()

    async def refuse(request: web.BaseRequest) -> web.Response:
        asked.append(request.transport.get_extra_info("sockname")[1])
        return web.Response(status=403)

    async def story() -> None:
        async with test_utils.RawTestServer(refuse) as store, test_utils.RawTestServer(refuse) as proxy:
            monkeypatch.setenv("HTTP_PROXY", f"http://127.0.0.1:{proxy.port}")
            with suppress(StoreError):
                await Bucket(f"http://127.0.0.1:{store.port}/bucket").put("aspen/1", b"sealed", erases=True)
            assert asked
            demand(proxy.port not in asked)

    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "for-tests")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "for-tests")
    asyncio.run(story())


async def greet_and_stop_reading(listener: socket.socket) -> socket.socket:
    """Answers a client's login as a NATS server does. Returns the connection, with nothing more read from it."""
    loop, info = asyncio.get_running_loop(), {"server_id": "a", "max_payload": 2**20, "headers": True}
    connection, _ = await loop.sock_accept(listener)
    await loop.sock_sendall(connection, b"INFO " + json.dumps(info).encode() + b"\r\n")
    login = b""
    while not login.endswith(b"PING\r\n") and (data := await loop.sock_recv(connection, 4096)):
        login += data
    await loop.sock_sendall(connection, b"PONG\r\n")
    return connection


@pytest.mark.xfail(strict=True, raises=BugError, reason="DN1: after a plain close, the kernel goes on sending")
def test_a_write_that_was_given_up_does_not_arrive_afterwards(monkeypatch: pytest.MonkeyPatch) -> None:
    """A full window stands for the cable: either way the bytes wait in the sender's kernel."""
    sound = bytes(12_000) + b"its end"

    async def write_and_give_up(jetstream) -> None:
        await jetstream._nc.publish("sound", sound)
        await jetstream._nc._flush_pending(force_flush=True)
        raise TimeoutError

    async def story() -> bytes:
        with socket.socket() as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
            listener.bind(("127.0.0.1", 0))
            listener.listen()
            listener.setblocking(False)
            writer = NatsConnection(f"nats://127.0.0.1:{listener.getsockname()[1]}", "", None)
            connection, _ = await asyncio.gather(greet_and_stop_reading(listener), writer.dial())
            assert writer.is_connected
            with connection:
                await writer._call(write_and_give_up)
                assert not writer.is_connected
                arrived, loop = b"", asyncio.get_running_loop()
                with suppress(ConnectionError):
                    while sound not in arrived and (data := await loop.sock_recv(connection, 2**16)):
                        arrived += data
                return arrived

    monkeypatch.setattr("micmesh.archive.nats_connection.TIMEOUT_S", 60)  # for the login
    monkeypatch.setattr("micmesh.archive.nats_connection._CLOSE_WITHIN_S", 60)
    demand(sound not in asyncio.run(story()))
