"""Each token opens one role in one room, for a while; all use is logged, and guessing is slowed."""

import asyncio
import json
import time
from contextlib import aclosing
from pathlib import Path
from unittest.mock import patch

import aiohttp
import pytest
from yarl import URL

from micmesh.client import Client
from micmesh.commands.cli import main
from micmesh.common import InputError, room_secret
from micmesh.events import End, Event, Frame, Gap, from_message, stream_of
from micmesh.proxy.access import tokens
from micmesh.proxy.access.tokens import Role
from micmesh.web.connections import Seats
from tests.cable import cable
from tests.gateway.scripted_room import ScriptedRoom, free_access, meeting, proxy, until_connected, venue
from tests.proxy.earlier import Meeting, kept_on_disk
from tests.proxy.knowledge import with_an_archive
from tests.proxy.recognisers import script_captions

SECRET = "twenty characters or more"
MEETING = "rooms/aspen/meetings/current"
MAY = {
    "GET rooms/aspen/captions": "captions audio operate",
    "GET rooms/aspen/live": "audio archive operate",
    "GET rooms/aspen/streams/1/pcm": "audio archive operate",
    "GET rooms/aspen/outputs/none.ogg": "audio operate",
    "POST rooms/aspen/outputs/mix/whep": "audio operate",
    "GET rooms/aspen/nodes/1/pcm": "operate",
    "GET rooms/aspen/mute": "operate",
    "GET rooms/aspen/status": "audio archive operate",
    "GET rooms/aspen/meetings/0/export": "archive",
    "HEAD rooms/aspen/meetings/0/export": "archive",
    "GET rooms/aspen/meetings/0/%65xport": "archive",
    "DELETE rooms/aspen/meetings/0": "archive",
    "POST rooms/aspen/meetings": "operate",
    f"POST {MEETING}/unmute": "operate",
    f"GET {MEETING}/invitation": "operate",
    f"PATCH {MEETING}/talkers/1": "archive operate",
    f"DELETE {MEETING}/talkers/1": "archive",
    "POST lab/faults": "",
}


def token(role: Role, room: str = "aspen", for_s: float = 600) -> str:
    return tokens.issue(SECRET, "Ada", role, room, for_s)


async def status(url: str, request: str, token: str, headers: dict[str, str] | None = None) -> int:
    method, path = request.split()
    address = URL(f"{url}/v1/{path}", encoded=True)
    async with aiohttp.request(method, address, headers={"Authorization": f"Bearer {token}"} | (headers or {})) as it:
        return it.status


@pytest.mark.slow
@pytest.mark.parametrize("role", ["captions", "audio", "archive", "operate"])
def test_a_token_opens_only_its_role_in_its_room(role: Role) -> None:
    async def story() -> None:
        async with venue(ScriptedRoom(), SECRET) as access:
            for request, roles in MAY.items():
                assert (await status(access.url, request, token(role)) not in (401, 403)) == (role in roles), request
                assert await status(access.url, request, token(role, "birch")) == 403, request
                assert await status(access.url, request, token(role, for_s=-1)) == 401, request

    asyncio.run(story())


def test_a_token_that_the_venue_did_not_sign_is_refused_and_guessing_is_slowed(tmp_path: Path) -> None:
    header, _, signature = token("captions").split(".")
    forgeries = [
        "eyJhbGciOiJub25lIn0." + token("audio").split(".")[1] + ".",  # {"alg":"none"}
        ".".join([header, token("audio").split(".")[1], signature]),
        tokens.issue(room_secret(SECRET, "aspen"), "a thief", "audio", "aspen", 600),
        room_secret(SECRET, "aspen"),
        *map(str, range(6)),
    ]

    async def story() -> None:
        async with venue(ScriptedRoom(), SECRET, state=tmp_path) as access:
            assert [await status(access.url, "GET rooms", guess) for guess in forgeries] == [401] * 10
            assert [await status(access.url, "GET rooms", it) for it in ("7", SECRET, token("audio"))] == [
                429,
                429,
                200,
            ]

    asyncio.run(story())
    assert (tmp_path / "access.jsonl").read_text().count('"status": 401') == 10


def test_a_gateway_holds_a_secret_that_opens_no_other_room(
    monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.setenv("MICMESH_TOKEN", SECRET)
    assert main(["token", "gateway", "aspen"]) == 0
    stolen = capsys.readouterr().out.split()[0].removeprefix("MICMESH_TOKEN=")

    async def story() -> None:
        aspen, birch, outer = free_access(stolen), free_access(room_secret(SECRET, "birch")), free_access(SECRET)
        async with (
            ScriptedRoom().serving(aspen),
            ScriptedRoom("birch").serving(birch),
            proxy({"aspen": aspen.url, "birch": birch.url}, outer),
        ):
            assert await Client(outer.url, token("audio")).rooms() == ["aspen"]
            assert await status(outer.url, "GET rooms/aspen/status", token("audio")) == 200
            assert await status(birch.url, "GET rooms/birch/status", stolen) == 401
            assert await status(outer.url, "DELETE rooms/birch/meetings/current", stolen) == 401
            assert await status(aspen.url, "GET rooms/aspen/status", token("captions")) == 401

    asyncio.run(story())


@pytest.mark.parametrize("role", ["audio", "operate"])
def test_a_listener_who_resumes_in_the_next_meeting_gets_a_gap_for_the_rest_of_the_last(role: Role) -> None:
    async def story() -> tuple[str, list[Event]]:
        room = ScriptedRoom(now=time.time() + 10)
        room.begin("1")
        room.advance(20)
        room.end("1")
        room.now += 10
        opened_at = room.now - 1
        room.begin(later := room.id_for(2))
        room.advance(4)
        room.close()
        async with venue(room, SECRET, lab_opens_at=opened_at) as access, aiohttp.ClientSession(access.url) as session:
            socket = await session.ws_connect(f"/v1/rooms/aspen/live?from=1:8&saved=1:8&token={token(role)}")
            return later, [from_message(it.data) async for it in socket]

    later, got = asyncio.run(story())
    gap = Gap("aspen", "1", 8, 19, "expired", withheld=True)
    assert [it for it in got if stream_of(it) == "1"] == [gap, End("aspen", "1", 19)]
    assert [(it.stream, it.seq) for it in got if isinstance(it, Frame)] == [(later, seq) for seq in range(4)]


def test_only_an_archivist_hears_what_was_said_before_their_token_and_each_listener_is_logged(tmp_path: Path) -> None:
    async def seqs(url: str, role: Role) -> list[int]:
        async with aiohttp.ClientSession(url, headers={"Micmesh-History-From": "0"}) as session:
            socket = await session.ws_connect(f"/v1/rooms/aspen/live?from=&token={token(role)}")
            return [json.loads(it.data.split(b"\n")[0])["seq"] async for it in socket if isinstance(it.data, bytes)]

    async def story() -> None:
        room = ScriptedRoom(now=time.time() - 30)
        room.begin(room.id_for(1))
        room.advance(4)
        room.now += 60
        room.advance(2)
        room.close()
        async with venue(room, SECRET, state=tmp_path) as access:
            assert await seqs(access.url, "archive") == [0, 1, 2, 3, 4, 5]
            assert await seqs(access.url, "audio") == await seqs(access.url, "operate") == [4, 5]

    asyncio.run(story())
    lines = map(json.loads, (log := (tmp_path / "access.jsonl").read_text()).splitlines())
    assert [(it["who"], it["did"], it["room"]) for it in lines] == [("Ada", "listen", "aspen")] * 3
    assert "eyJ" not in log  # with which every token begins


@pytest.mark.parametrize("folder", ["lost", "old"])
def test_an_audio_token_gets_no_past_meeting_that_the_proxys_folder_lacks(folder: str, tmp_path: Path) -> None:
    issued_at = time.time() - 7 * 86_400
    with patch("time.time", lambda: issued_at):
        desk = token("audio", for_s=90 * 86_400)

    if folder == "old":
        earlier = Meeting("m", "aspen", "Monday", issued_at + 60, None, closed_at=issued_at + 120)
        kept_on_disk(tmp_path, earlier, secret=SECRET)

    async def story() -> int:
        async with venue(meeting(now=issued_at + 86_400), SECRET, lab_opens_at=None, state=tmp_path) as access:
            return len([it async for it in Client(access.url, desk).frames("aspen", from_start=True)])

    assert asyncio.run(story()) == 0


@pytest.mark.slow
@with_an_archive
def test_a_connection_ends_with_its_token_or_its_meeting(monkeypatch: pytest.MonkeyPatch) -> None:
    script_captions(monkeypatch, [])

    async def story() -> None:
        async with venue(room := ScriptedRoom(), SECRET) as access, aiohttp.ClientSession() as phone:
            owner, meeting = Client(access.url, SECRET), MEETING.split("/")
            invitation = URL((await owner.request("GET", *meeting, "invitation"))["url"])
            captions = invitation.with_path("/v1/rooms/aspen/captions").with_query(invitation.fragment)
            reader = await phone.ws_connect(captions)
            listening = asyncio.ensure_future(anext(Client(access.url, token("audio")).frames("aspen")))
            await until_connected(room)

            await owner.request("POST", *meeting, "close")
            await owner.request("POST", *meeting[:-1], body={"title": "The next", "retention_days": 1})
            await asyncio.sleep(1.5)  # a phone that is slow to read must still be told why
            assert not any(["The next" in message.data async for message in reader]) and reader.close_code == 4401
            assert "no open meeting has this code" in await (await phone.get(captions)).text()

            later = time.time() + 601
            monkeypatch.setattr(time, "time", lambda: later)
            with pytest.raises(InputError, match="your token expired at"):
                await listening

    asyncio.run(story())


@pytest.mark.slow
def test_a_token_that_has_all_its_connections_can_still_open_the_line_for_a_mute(tmp_path: Path) -> None:
    async def story() -> None:
        headers = {"Authorization": f"Bearer {token('operate')}"}
        async with venue(ScriptedRoom(), SECRET, state=tmp_path) as access, aiohttp.ClientSession() as session:
            with patch.object(Seats, "held_by", return_value=32):
                url = f"http://127.0.0.1:{access.port}/v1/rooms/aspen/mute"
                async with session.ws_connect(url, headers=headers) as line:
                    assert await line.receive_json() == {}

    asyncio.run(story())


@pytest.mark.slow
def test_a_client_that_has_been_let_in_waits_while_dead_connections_fill_its_tokens_share(tmp_path: Path) -> None:
    async def story() -> None:
        room, refused = ScriptedRoom(), list[int]()

        def held_by(*_: object) -> int:
            refused.append(1)
            return 32 if len(refused) <= 3 else 0

        async with venue(room, SECRET, state=tmp_path) as access, cable(access.port) as link:
            client = Client(link.url, token("archive"))
            room.begin("1")
            room.advance(1)
            async with aclosing(client.frames("aspen", from_start=True)) as frames:
                assert (await anext(frames)).seq == 0
                with patch.object(Seats, "held_by", held_by):
                    link.cut()
                    link.mend()
                    room.advance(1)
                    assert (await anext(frames)).seq == 1 and len(refused) > 3
            with patch.object(Seats, "held_by", return_value=32), pytest.raises(InputError, match="32 connections"):
                await anext(client.frames("aspen"))

    asyncio.run(asyncio.wait_for(story(), 60))
