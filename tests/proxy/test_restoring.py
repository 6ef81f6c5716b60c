"""A restore and a wrong date, through the proxy's own server and on three real archive servers."""

import asyncio
import shutil
import time
from pathlib import Path
from unittest.mock import patch

import pytest

from micmesh.archive.register import Entry
from micmesh.archive.stores import Servers as Archivist
from micmesh.client import Client
from micmesh.proxy import tokens
from micmesh.proxy.meetings import Meeting, Talker
from tests.archive.fir import MEETINGS, door, frames_in, kept_on_disk, store, this_machines_clock, true_clock
from tests.archive.servers import TOKEN, Servers
from tests.gateway.scripted_room import ScriptedRoom, meeting, venue
from tests.proxy.test_access import SECRET
from tests.proxy.test_meetings import until

YEAR_S = 365 * 86_400


async def hold(client: Client, servers: Servers, stream: str) -> str:
    """Opens a meeting, and saves 16 frames of it."""
    held = await client.request("POST", *MEETINGS, body={"title": stream, "retention_days": 30})
    spoken = ScriptedRoom("fir", time.time() + 0.3)
    spoken.begin(stream)
    spoken.advance(16)
    spoken.close()
    await until(lambda: time.time() > spoken.now + 0.1)
    await store(servers, spoken.requests)
    return str(held["id"])


def test_a_meeting_that_was_open_in_the_backup_is_deleted_alone(servers: Servers, tmp_path: Path) -> None:
    async def story() -> None:
        room, state, backup = ScriptedRoom("fir"), tmp_path / "state", tmp_path / "backup"
        async with door(room, servers, state) as access:
            monday = await hold(client := Client(access.url), servers, "701")
            shutil.copytree(state, backup, ignore=shutil.ignore_patterns("*.draft"))
            closed_at = (await client.request("POST", *MEETINGS, "current", "close"))["closed_at"]
            await hold(client, servers, "702")
            await client.request("POST", *MEETINGS, "current", "close")
            while sum(bool(it.closed_at) for it in await Archivist(servers.urls, TOKEN, 30).register("fir")) < 2:
                await asyncio.sleep(0.1)
        room.restart()
        async with door(room, servers, backup) as access:
            while (await Client(access.url).request("GET", *MEETINGS, monday))["closed_at"] != closed_at:
                await asyncio.sleep(0.1)
            await Client(access.url).request("DELETE", *MEETINGS, monday)
        assert await frames_in(servers) == 16

    asyncio.run(asyncio.wait_for(story(), 90))


@pytest.mark.parametrize("closed_s_ago", [3600 * 24, 50], ids=["yesterday", "just now"])
def test_a_meeting_that_was_open_in_the_backup_opens_no_later_one_to_an_audio_token(
    servers: Servers, tmp_path: Path, closed_s_ago: float
) -> None:
    """The listener knocks from the first moment, before the archive has been asked."""

    async def story() -> int:
        now = time.time()
        room, began = meeting("fir", now - closed_s_ago + 10), now - closed_s_ago - 1000
        with patch("time.time", lambda: began - 60):
            desk = tokens.issue(SECRET, "a desk", "audio", "fir", YEAR_S)
        kept_on_disk(tmp_path, Meeting("b0a2d", "fir", "Open to all", began, None))
        held = [Entry(1, "b0a2d", began, now - closed_s_ago), Entry(2, "c105e", now - closed_s_ago + 5, room.now + 1)]
        await Archivist(servers.urls, TOKEN, 30).register("fir", [*held, Entry(3, "1a7e5", now - 9, now - 8)])
        settings = {"archive_urls": servers.urls, "archive_token": TOKEN, "lab_opens_at": None}
        async with venue(room, SECRET, state=tmp_path, **settings) as access:
            return len([it async for it in Client(access.url, desk).frames("fir", from_start=True)])

    assert asyncio.run(asyncio.wait_for(story(), 90)) == 0


def test_a_meeting_that_was_open_in_the_backup_opens_no_later_one_while_the_archive_is_away(tmp_path: Path) -> None:
    """The gateway holds no order, as after a restart, and has the later meeting's sound."""

    async def story() -> int:
        began = time.time() - 86_400
        with patch("time.time", lambda: began - 60):
            desk = tokens.issue(SECRET, "a desk", "audio", "fir", YEAR_S)
        kept_on_disk(tmp_path, Meeting("b0a2d", "fir", "Open to all", began, None))
        settings = {"archive_urls": ["nats://127.0.0.1:1"], "archive_token": TOKEN, "lab_opens_at": None}
        async with venue(meeting("fir", time.time() - 40), SECRET, state=tmp_path, **settings) as access:
            return len([it async for it in Client(access.url, desk).frames("fir", from_start=True)])

    assert asyncio.run(asyncio.wait_for(story(), 90)) == 0


def test_a_meetings_own_streams_are_replayed_to_an_audio_token_though_nobody_vouches_for_the_folder(
    tmp_path: Path,
) -> None:
    async def story() -> set[str]:
        room = ScriptedRoom("fir", (began := time.time() - 40) + 1)
        with patch("time.time", lambda: began - 60):
            desk = tokens.issue(SECRET, "a desk", "audio", "fir", YEAR_S)
        for stream in ("701", "702"):
            room.begin(stream)
        room.advance(16)
        room.close()
        kept_on_disk(tmp_path, Meeting("b0a2d", "fir", "Open to all", began, None, talkers={1: Talker(["701"])}))
        settings = {"archive_urls": ["nats://127.0.0.1:1"], "archive_token": TOKEN, "lab_opens_at": None}
        async with venue(room, SECRET, state=tmp_path, **settings) as access:
            return {it.stream async for it in Client(access.url, desk).frames("fir", from_start=True)}

    assert asyncio.run(asyncio.wait_for(story(), 90)) == {"701"}


@pytest.mark.parametrize("wrong", ["proxy", "gateway", "both"])
def test_a_date_that_is_a_year_ahead_deletes_no_meeting(servers: Servers, tmp_path: Path, wrong: str) -> None:
    async def story() -> None:
        await store(servers, (past := meeting("fir", time.time() - 80)).requests)
        kept_on_disk(tmp_path, Meeting("b0a2d", "fir", "Board", past.now - 15, 30, closed_at=past.now + 1))
        room = ScriptedRoom("fir")
        room.clock = true_clock(YEAR_S * (wrong != "proxy"))
        with this_machines_clock(YEAR_S * (wrong != "gateway")):
            async with door(room, servers, tmp_path):
                await asyncio.sleep(2.5)
        assert (await frames_in(servers), (tmp_path / "meetings/b0a2d.json").exists()) == (300, True)

    asyncio.run(story())
