"""While a meeting's sound is still on its way to the archive, nothing is called whole, and no search goes by it."""

import asyncio
import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import aclosing
from io import BytesIO
from pathlib import Path
from typing import Any
from unittest.mock import Mock
from zipfile import ZipFile

import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.servers import ServerAddress, server_command
from micmesh.archive.writer import SUMMARISE_EVERY_S
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.proxy.meetings.rooms import Rooms
from micmesh.web.status import ListeningReport
from tests.archive.servers import write_all
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy
from tests.gateway.staff import SimulatedStaff
from tests.proxy.knowledge import blindly
from tests.proxy.virtual_venue import VirtualVenue

LATEST = "rooms", "aspen", "meetings", "latest"


@pytest.fixture
def url(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    """Of an archive server."""
    monkeypatch.chdir(Path(__file__).parents[2])  # where the child process finds the recogniser
    address = ServerAddress("127.0.0.1", free_access().port)
    with subprocess.Popen(server_command(address, tmp_path / "nats"), stderr=subprocess.DEVNULL) as server:
        yield address.url
        server.kill()


async def save_a_phrase(room: ScriptedRoom, stream: str, url: str) -> None:
    room.requests.clear()
    room.now += 2
    room.begin(room.id_for(stream))
    room.advance(48)
    room.end(stream)
    room.store()
    async with aclosing(RoomArchive([url], "aspen", orders=room.ledger)) as archive:
        await write_all(archive, room.requests)
        await asyncio.sleep(SUMMARISE_EVERY_S + 0.1)
        await write_all(archive, [Request(room.requests[-1].term)])


async def by_its_id(client: Client) -> tuple[str, ...]:
    """`latest` needs the gateway."""
    return *LATEST[:-1], (await client.request("GET", "meetings"))["meetings"][0]["id"]


async def transcript(client: Client, lines: int, *, whole: bool) -> dict[str, Any]:
    path = await by_its_id(client)
    async with asyncio.timeout(60):
        while len((it := await client.request("GET", *path, "transcript"))["lines"]) < lines or it["whole"] < whole:
            assert whole or not it["whole"]
            await asyncio.sleep(0.2)
    return it


async def is_exported_whole(client: Client) -> bool:
    await client.download(file := BytesIO(), *await by_its_id(client), "export")
    with ZipFile(file) as packed:
        return bool(
            json.loads(packed.read(next(it for it in packed.namelist() if it.endswith("export.json"))))["whole"]
        )


@pytest.mark.slow
def test_a_meeting_that_closes_in_an_outage_is_whole_only_with_the_sound_that_comes_later(
    url: str, tmp_path: Path
) -> None:
    async def story() -> None:
        room, inner, outer = ScriptedRoom(now=time.time() - 60).on_the_wall_clock(), free_access(), free_access()
        settings = {
            "archive_urls": [url],
            "recogniser": "tests.proxy.recognisers:Stopwatch",
            "state": tmp_path / "state",
        }
        await save_a_phrase(room, "701", url)
        async with proxy({"aspen": inner.url}, outer, lab_opens_at=time.time() - 120, **settings):
            client = Client(outer.url)
            async with room.serving(inner):
                while not room.listening.state.label:
                    await asyncio.sleep(0.01)
            with pytest.raises(InputError, match="does not answer"):
                await client.request("POST", *LATEST, "close")
            assert not await is_exported_whole(client)
            assert not (await transcript(client, 1, whole=False))["whole"]
            await save_a_phrase(room, "702", url)
            async with room.serving(inner):
                assert len((await transcript(client, 2, whole=True))["lines"]) == 2
                assert await is_exported_whole(client)
            await save_a_phrase(room, "703", url)  # from a keeper that was off
            assert len((await transcript(client, 3, whole=True))["lines"]) == 3

    asyncio.run(story())
    assert not Rooms(tmp_path / "state", [], None)["aspen"].latest.is_saving


@pytest.mark.slow
@pytest.mark.parametrize("dead_nodes", [0, 2])
def test_a_gateway_says_that_it_owes_a_closed_meetings_sound_until_that_is_saved(dead_nodes: int) -> None:
    with StubbedRoom(talkers=1) as room:
        staff, began = SimulatedStaff(room.world), room.now
        staff.open()
        room.run(5)
        room.strike(do="kill", target="gateway", for_s=20)
        for node in range(dead_nodes):
            room.strike(do="kill", target=5 - node)
        room.run(18.1)
        closed = room.now
        staff.close()
        room.run(2)
        while room.gateway.owed_from < closed and room.now < closed + 60:
            room.run(0.1)
        saved = [it.captured_at for it in room.archived() if isinstance(it, Frame)]
        assert room.now < closed + 60 and sum(began + 5 < it < closed for it in saved) * 0.064 > 17


@pytest.mark.parametrize("orders", [("mute", "unmute"), ("close", "open")])
@blindly
def test_talkers_of_an_outage_belong_to_their_meeting_though_the_room_has_stopped_and_gone_on(
    tmp_path: Path, orders: tuple[str, str]
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        first = await venue.open()
        await venue.speak("701")
        venue.gateway_answers = False
        await venue.speak("702")
        for order in orders:
            await (venue.open() if order == "open" else venue.switch(order))
        venue.gateway_answers = True
        await asyncio.sleep(3)
        await venue.speak("703")
        streams = {it: set(venue.names(it)) for it in venue.listed}
        assert streams.pop(first) == {"701", "702"} | ({"703"} if "mute" in orders else set())
        assert all(it == {"703"} for it in streams.values())

    (venue := VirtualVenue(tmp_path)).play(story)


def test_a_gateway_that_hears_no_node_says_that_it_is_behind_until_it_has_saved_the_outage() -> None:
    with StubbedRoom(talkers=1) as room:

        def is_behind() -> bool:
            report = ListeningReport(room.now, 1, "", False, 6, {}, owed_from=room.gateway.owed_from)
            return report.is_behind(room.now)

        room.run(5)
        assert not is_behind()
        room.strike(do="partition", target="gateway", for_s=10)
        room.run(9)
        assert is_behind()
        room.run(8)
        assert not is_behind()


def test_a_talkers_erasure_waits_for_the_sound_that_the_gateway_has_yet_to_fetch(tmp_path: Path) -> None:
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("701")
        await asyncio.sleep(10)
        venue.room.recent.saving = Mock(unsaved=None, stranded=None, owed_from=(cut_at := venue.clock("gateway")))
        await asyncio.sleep(15)
        assert await venue.erase(meeting, "701") == 503
        venue.room.now = cut_at + 1
        venue.room.begin(venue.id_of("702"))
        venue.room.advance(48)
        venue.room.end("702")
        venue.room.store()
        venue.room.recent.saving = None
        await asyncio.sleep(10)
        assert venue.on_disk == venue.whole == {"702"}

    venue.play(story)


def test_a_talker_of_a_meeting_that_was_saved_is_erased_though_the_nodes_are_off(tmp_path: Path) -> None:
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.hold("701")
        venue.room.recent.saving = Mock(
            unsaved=None, stranded=None, owed_from=venue.clock("gateway") - 3
        )  # when it last heard a plan
        await asyncio.sleep(30)
        assert await venue.erase(meeting, "701") == 200 and not venue.on_disk

    venue.play(story)


def test_an_erasure_that_waits_outlasts_a_change_of_the_proxys_rooms(tmp_path: Path) -> None:
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        venue.room.recent.saving = Mock(unsaved=None, stranded=None, owed_from=venue.clock("gateway"))
        await venue.speak("701")
        await venue.speak("702")
        await venue.switch("close")
        assert await venue.erase(meeting, "701") == 503
        await asyncio.sleep(5)
        await venue.change_the_rooms()
        venue.room.recent.saving = None
        venue.liaison._follow_saving = Mock()  # whose note would have the meeting looked at again
        await asyncio.sleep(15)
        assert venue.on_disk == venue.served == {"702"}

    venue.play(story)
