"""A restore and a wrong date, through the proxy's own server and on three real archive servers."""

import asyncio
import shutil
import time
from functools import partial
from pathlib import Path
from random import Random
from unittest.mock import patch

import pytest

from micmesh.archive.stores import Servers as Archivist
from micmesh.client import Client
from micmesh.events import Frame
from micmesh.lab.emulation.memory_archive import MemoryArchive
from micmesh.proxy.access import tokens
from micmesh.proxy.meetings.rooms import Rooms
from tests.archive.fir import MEETINGS, door, frames_in, store, this_machines_clock, true_clock
from tests.archive.servers import TOKEN, Servers
from tests.gateway.scripted_room import ScriptedRoom, live_room, meeting, until_written, venue
from tests.gateway.staff import ScriptedStaff
from tests.proxy.earlier import Meeting, kept_on_disk
from tests.proxy.test_access import SECRET
from tests.proxy.test_meetings import until

YEAR_S = 365 * 86_400


async def hold(client: Client, room: ScriptedRoom, servers: Servers, stream: str) -> str:
    """Opens a meeting, and saves 16 frames of it."""
    held = await client.request("POST", *MEETINGS, body={"title": stream, "retention_days": 30})
    room.now, room.requests = time.time() + 0.3, []
    room.begin(room.id_for(stream))
    room.advance(16)
    room.end(stream)
    room.store()
    await until(lambda: time.time() > room.now + 0.1)
    await store(servers, room.requests)
    return str(held["id"])


async def archived_meetings(servers: Servers) -> list:
    ledger = (await Archivist(servers.urls, TOKEN, 30).orders("fir")).ledger
    return [ledger.meeting(it) for it in ledger.changed]


def say(room: ScriptedRoom, *streams: str) -> None:
    for stream in streams:
        room.begin(room.id_for(stream))
    room.advance(16)
    for stream in streams:
        room.end(stream)
    room.store()


def back_up(staff: ScriptedStaff, state: Path) -> None:
    room = Rooms(state, ["fir"], SECRET)["fir"]
    for id in staff.ledger.changed:
        room.ledger.merge(staff.ledger.export(id))
    room.file.save_now()


async def replayed_to_a_desk(room: ScriptedRoom, state: Path, urls: list[str]) -> set[str]:
    """It knocks from the first moment, before the archive has been asked."""
    with patch("time.time", lambda: room.now - 2 * 86_400):
        desk = tokens.issue(SECRET, "a desk", "audio", "fir", YEAR_S)
    async with venue(room, SECRET, state=state, archive_urls=urls, archive_token=TOKEN, lab_opens_at=None) as access:
        return {it.stream[:3] async for it in Client(access.url, desk).frames("fir", from_start=True)}


@pytest.mark.slow
def test_a_meeting_that_was_open_in_the_backup_is_deleted_alone(servers: Servers, tmp_path: Path) -> None:
    async def story() -> None:
        room, state, backup = live_room("fir"), tmp_path / "state", tmp_path / "backup"
        async with door(room, servers, state) as access:
            monday = await hold(client := Client(access.url), room, servers, "701")
            await until_written()
            shutil.copytree(state, backup, ignore=shutil.ignore_patterns("*.draft", "*-journal"))
            closed_at = (await client.request("POST", *MEETINGS, "current", "close"))["closed_at"]
            await hold(client, room, servers, "702")
            await client.request("POST", *MEETINGS, "current", "close")
            while sum(bool(it.closes) for it in await archived_meetings(servers)) < 2:
                await asyncio.sleep(0.1)
        room.restart(forgets=True)
        async with door(room, servers, backup) as access:
            while (await Client(access.url).request("GET", *MEETINGS, monday))["closed_at"] != closed_at:
                await asyncio.sleep(0.1)
            await Client(access.url).request("DELETE", *MEETINGS, monday)
        assert await frames_in(servers) == 16

    asyncio.run(asyncio.wait_for(story(), 90))


@pytest.mark.slow
@pytest.mark.parametrize("known_to", ["the archive", "the gateway", "nobody"])
@pytest.mark.parametrize("closed_s_ago", [3600 * 24, 50], ids=["yesterday", "just now"])
def test_a_meeting_that_was_open_in_the_backup_opens_no_later_one_to_an_audio_token(
    servers: Servers, tmp_path: Path, closed_s_ago: float, known_to: str
) -> None:
    async def story() -> set[str]:
        staff = ScriptedStaff(room := ScriptedRoom("fir", time.time() - closed_s_ago - 1000))
        staff.open()
        back_up(staff, tmp_path)
        room.now += 1000
        for order in (staff.close, staff.open, partial(say, room, "702"), staff.close, staff.open, staff.close):
            room.now += 2
            order()
        if known_to == "the archive":
            (archivist := Archivist(servers.urls, TOKEN, 30)).hold("fir", staff.ledger)
            await archivist.share("fir")
        if known_to != "the gateway":
            room.archive = MemoryArchive(Random(0), lambda: room.now)
            room.restart(forgets=True)
            room.begin(next(it.stream for it in room.history if isinstance(it, Frame)) + "-2")
            room.advance(16)
        room.close()
        urls = servers.urls if known_to == "the archive" else ["nats://127.0.0.1:1"]
        return await replayed_to_a_desk(room, tmp_path, urls)

    assert not asyncio.run(asyncio.wait_for(story(), 90))


def test_only_a_meetings_own_streams_are_replayed_to_an_audio_token_while_the_archive_is_away(tmp_path: Path) -> None:
    staff = ScriptedStaff(room := ScriptedRoom("fir", time.time() - 40))
    staff.open()
    say(room, "702")
    staff.close()
    staff.open()
    say(room, "701")
    room.close()
    back_up(staff, tmp_path)
    assert asyncio.run(asyncio.wait_for(replayed_to_a_desk(room, tmp_path, ["nats://127.0.0.1:1"]), 90)) == {"701"}


@pytest.mark.slow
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
        assert (await frames_in(servers), Rooms(tmp_path, [], None)["fir"].latest.title) == (300, "Board")

    asyncio.run(story())
