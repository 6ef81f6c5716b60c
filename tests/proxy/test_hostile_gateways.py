"""Whoever runs one room's gateway cannot harm the proxy, the staff's browsers or another room."""

import asyncio
import cProfile
import gzip
import json
import shutil
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from pathlib import Path
from unittest.mock import patch

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from micmesh.archive.export import export
from micmesh.archive.spans import Kept, Span
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.events import Frame, Saved, Talkers, digest
from micmesh.orders.exchange import Reply
from micmesh.orders.facts import Clock, Link, Note, Voice
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import MOST_VOICES, Document
from micmesh.proxy.meetings.view import TITLE
from micmesh.proxy.routing.gateways import Gateways
from tests.gateway.scripted_room import ScriptedRoom, free_access, meeting, proxy, venue
from tests.proxy.recognisers import script_captions
from tests.proxy.virtual_venue import ROOM, VirtualVenue

PAGE = b"Content-Type: text/html\r\nContent-Length: 25\r\n\r\n<script>alert(1)</script>"
ANSWERS = {
    "a page": b"HTTP/1.1 200 OK\r\nConnection: keep-alive\r\n" + PAGE,
    "a page after a 101, which browsers skip": b"HTTP/1.1 101 Wait\r\n\r\nHTTP/1.1 200 OK\r\n" + PAGE,
    "a line that goes on from the proxy's": b"HTTP/1.1 200 OK\r\n allow-scripts allow-same-origin\r\n" + PAGE,
}


def ok(body: bytes, headers: bytes = b"") -> bytes:
    return b"HTTP/1.1 200 OK\r\nConnection: close\r\n%bContent-Length: %d\r\n\r\n%b" % (headers, len(body), body)


@asynccontextmanager
async def gateway(answer: Callable[[bytes], bytes]) -> AsyncIterator[str]:
    """`answer` is given the request's head."""

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, EOFError, asyncio.CancelledError), closing(writer):
            writer.write(answer(await reader.readuntil(b"\r\n\r\n")))
            await writer.drain()

    async with await asyncio.start_server(serve, "127.0.0.1", (access := free_access()).port):
        yield access.url


def reporting(**lies: object) -> Callable[[bytes], bytes]:
    report = {"boot": 1, "label": "x", "is_stopped": False, "nodes": 0, "term": 1, "unmuted_nodes": {}}
    report["orders"] = msgspec.to_builtins(Reply(1, 1, {}, ()))
    return lambda _: ok(json.dumps(report | {"now": time.time()} | lies).encode())


@pytest.mark.slow
@pytest.mark.parametrize("answer", ANSWERS)
def test_a_gateway_can_neither_serve_a_page_nor_be_sent_a_browsers_next_request(answer: str) -> None:
    async def story() -> bytes:
        async with gateway(lambda _: ANSWERS[answer]) as aspen, proxy({"aspen": aspen}, outer := free_access()):
            reader, writer = await asyncio.open_connection(outer.host, outer.port)
            with closing(writer):
                writer.write(b"GET /v1/rooms/aspen/live HTTP/1.1\r\nHost: localhost\r\n\r\n")
                return await reader.read()

    given = asyncio.run(story())
    assert not any(word in given for word in (b"text/html", b"keep-alive", b"allow-scripts"))
    assert not given or b"Connection: close\r\n" in given


@pytest.mark.slow
@pytest.mark.parametrize(
    "lie",
    [{"live_streams": ["x", "y"]}, {"now": 1e308}, {"term": 2**70}, {"owed_from": -1e308}, {"orders": 7}],
    ids=str,
)
def test_a_false_report_neither_ends_the_proxy_nor_spoils_its_folder(lie: dict[str, object], tmp_path: Path) -> None:
    async def story() -> None:
        async with gateway(reporting(**lie)) as birch:
            for _ in range(2):  # on leaving, `proxy` raises whatever has ended it
                async with proxy({"birch": birch}, outer := free_access(), state=tmp_path):
                    await asyncio.sleep(1.5)
                    assert (await Client(outer.url).request("GET", "meetings"))["meetings"]

    asyncio.run(story())


@pytest.mark.slow
def test_the_work_for_a_gateways_thousands_of_streams_grows_no_faster_than_they_do(tmp_path: Path) -> None:
    """It is done in the loop that copies every room's frames."""

    def calls(streams: int) -> int:
        async def story() -> int:
            await it.start_the_proxy()
            meeting = await it.open()
            voices = [Voice(meeting, str(plan), 1.0, plan + 1) for plan in range(streams)]
            links = [Link(meeting, plan, plan + 1) for plan in range(0, streams, 2)]
            it.room.ledger.merge(Document(meeting, (*voices, *links)))
            with cProfile.Profile() as profile:
                await asyncio.sleep(3)
                assert await it.switch("mute") == 200
            assert len(it.answer["talkers"]) == pytest.approx(min(streams, MOST_VOICES) / 2, abs=1)
            return sum(entry.callcount for entry in profile.getstats())

        return (it := VirtualVenue(tmp_path / str(streams))).play(story)

    assert calls(8000) < 10 * calls(1000)


def test_a_gateway_cannot_change_a_title(tmp_path: Path) -> None:
    async def story() -> None:
        await it.start_the_proxy()
        meeting = await it.open()
        it.room.learn(Note(meeting, TITLE, 99, b"=A lie"))
        await asyncio.sleep(5)
        await it.stop_the_proxy()
        shutil.rmtree(it.folder)
        await it.start_the_proxy()
        assert it.view(meeting).title == "Board"

    (it := VirtualVenue(tmp_path)).play(story)


def test_a_gateway_cannot_speak_for_another_room() -> None:
    async def story() -> list[tuple[str, bool]]:
        async with (
            gateway(lambda _: ok(b'{"room": "aspen", "troubles": []}')) as birch,
            proxy({"aspen": "http://127.0.0.1:1", "birch": birch}, outer := free_access()),
        ):
            return [(it["room"], it["reachable"]) for it in (await Client(outer.url).request("GET", "rooms"))["rooms"]]

    assert asyncio.run(story()) == [("aspen", False), ("birch", False)]


@pytest.mark.parametrize("trick", ["a long answer", "a packed answer", "a redirection"])
def test_a_gateway_can_neither_fill_the_proxys_memory_nor_send_it_elsewhere(trick: str) -> None:
    def answer(head: bytes) -> bytes:
        if b"/elsewhere" in head:
            return ok(b"7")
        return {
            "a long answer": ok(long := b"7" + b" " * 2**21),
            "a packed answer": ok(gzip.compress(long), b"Content-Encoding: gzip\r\n"),
            "a redirection": ok(b"", b"Location: /elsewhere\r\n").replace(b"200 OK", b"307 Moved"),
        }[trick]

    async def story() -> int | None:
        async with gateway(answer) as aspen, aiohttp.ClientSession() as session:
            return await Gateways({"aspen": aspen}, None, session).ask("GET", "aspen", "term", int)

    assert asyncio.run(story()) is None


def test_a_stream_id_in_the_archive_cannot_make_an_export_write_elsewhere(tmp_path: Path) -> None:
    async def frames() -> AsyncIterator[Kept]:
        hashed = digest("../planted", 0, it.epoch, it.nodes, it.reference, it.degraded, it.pcm)
        yield Kept(replace(it, stream="../planted", digest=hashed), Saved("aspen", "../planted", 0, hashed, (1, 2)))

    it = next(event for event in meeting().history if isinstance(event, Frame))
    with pytest.raises(InputError, match="no true gateway"):
        asyncio.run(
            export("aspen", Span(it.captured_at, it.captured_at + 1), frames(), tmp_path / "out", {}, Talkers())
        )
    assert not (tmp_path / "planted.flac").exists()


@pytest.mark.slow
@pytest.mark.parametrize("stream", ["x", "", "9" * 5000, "²"], ids=["a word", "none", "endless", "no decimal"])
def test_a_caption_of_a_stream_that_no_true_gateway_names_does_not_end_the_proxy(
    stream: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        async with (
            venue(ScriptedRoom()) as access,
            aiohttp.ClientSession(access.url) as session,
            session.ws_connect("/v1/rooms/aspen/captions") as captions,
        ):
            while "the last" not in await captions.receive_str():
                pass

    script_captions(monkeypatch, [("1", "the first", True), (stream, "a lie", True), ("2", "the last", True)])
    asyncio.run(asyncio.wait_for(story(), 60))


def test_such_a_stream_in_one_rooms_archive_neither_ends_the_proxy_nor_keeps_the_room_from_being_muted(
    tmp_path: Path,
) -> None:
    async def story() -> None:
        await it.start_the_proxy()
        held = await it.open()
        await it.speak("701")
        await it.switch_off_for(1)
        with patch("tests.gateway.scripted_room.talker", lambda _: 1):
            it.room.begin("x")
            it.room.advance(8)
            it.room.store()
        await it.start_the_proxy()
        assert await it.switch("close") == 200
        await it.delete(held)
        await asyncio.sleep(5)
        assert "701" not in it.on_disk

    (it := VirtualVenue(tmp_path)).play(story)


@pytest.mark.parametrize("where", ["report", "archive"])
def test_no_date_that_a_stolen_gateway_names_keeps_its_successor_from_being_muted(where: str, tmp_path: Path) -> None:
    async def story() -> None:
        await it.start_the_proxy()
        await it.open(hours=8000)
        if where == "report":
            it.ahead_s["gateway"] = 2**36 - 70 - it.clock("gateway")
            await asyncio.sleep(3)
        else:
            it.room.archive.order(ROOM, Clock(it.orders.current.id, 2**40, 2**36 - 70, 0))
            await it.start_the_proxy()
        it.ahead_s["gateway"] = 0
        it.replace_the_gateway()
        await asyncio.sleep(3)
        await asyncio.sleep(100)
        if it.meetings.current(ROOM):
            await it.switch("close")
        await it.open()
        assert it.room.listening.state.stop is None
        assert await it.switch("mute") == 200 and it.room.listening.state.stop

    (it := VirtualVenue(tmp_path)).play(story)


def test_a_gateway_cannot_switch_the_microphones_on(tmp_path: Path) -> None:
    async def story() -> None:
        await it.start_the_proxy()
        meeting = await it.open()
        await it.switch("mute")
        forged = Giver(it.room.ledger, "thief", lambda: 1.0).unmute(it.room.ledger.meeting(meeting))
        with patch.object(it.room.listening, "hear_the_proxy") as vouching:
            await asyncio.sleep(5)
        assert forged in it.view(meeting).facts.listens and it.view(meeting).state == "muted"
        assert {call.args[0] for call in vouching.call_args_list} == {""}

    (it := VirtualVenue(tmp_path)).play(story)
