"""A room that is taken off the proxy's command line still has its meetings in the proxy's folder."""

import asyncio
import time
from pathlib import Path
from unittest.mock import Mock, patch

import pytest

from micmesh.client import Client
from micmesh.proxy.routing.gateways import Gateways
from tests.gateway import scripted_room
from tests.proxy.earlier import Meeting, kept_on_disk
from tests.proxy.virtual_venue import VirtualVenue


async def retire_the_room(venue: VirtualVenue) -> None:
    with patch("tests.proxy.virtual_venue._Gateways", lambda _: Gateways({}, None, Mock())):
        await venue.start_the_proxy()


@pytest.mark.parametrize("is_saved", [True, False])
def test_a_talkers_erasure_does_not_end_the_proxy_when_its_room_is_retired(is_saved: bool, tmp_path: Path) -> None:
    """It is done if the gateway had saved the whole meeting. If not, it waits for the room to be put back."""
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("1-a")
        await asyncio.sleep(10)
        await venue.speak("2-a")
        venue.gateway_answers = is_saved
        await venue.switch("close")
        await asyncio.sleep(2)
        venue.gateway_answers = False
        assert await venue.erase(meeting, "1") == (200 if is_saved else 503)
        await retire_the_room(venue)
        await asyncio.sleep(310)
        assert venue.on_disk == ({"2-a"} if is_saved else {"1-a", "2-a"})
        assert bool(venue.troubles) != is_saved
        venue.gateway_answers = True
        await venue.start_the_proxy()
        await asyncio.sleep(10)
        assert venue.on_disk == venue.whole == {"2-a"}

    venue.play(story)


def test_a_meeting_that_is_open_when_its_room_is_retired_expires(tmp_path: Path) -> None:
    venue = VirtualVenue(tmp_path)

    async def story() -> None:
        await venue.start_the_proxy()
        await venue.open(days=60 / 86_400, hours=60 / 3600)
        await venue.speak("1-a")
        await retire_the_room(venue)
        await asyncio.sleep(500)
        assert not venue.on_disk

    venue.play(story)


def test_a_retired_room_has_an_alarm_while_its_meeting_is_open_or_in_doubt(tmp_path: Path) -> None:
    kept_on_disk(
        tmp_path,
        Meeting("a1", "open", "Board", time.time() - 60, 30),
        Meeting("a2", "doubted", "Board", 1000, 30, closed_at=2000),
        Meeting("a3", "closed", "Board", time.time() - 60, 30, closed_at=time.time() - 30),
    )

    async def story() -> dict[str, list[str]]:
        async with scripted_room.venue(scripted_room.ScriptedRoom(), state=tmp_path, lab_opens_at=None) as access:
            rooms = (await Client(access.url).request("GET", "rooms"))["rooms"]
            return {it["room"]: it["alarms"] for it in rooms if it["room"] != "aspen"}

    assert asyncio.run(story()) == {"open": ["gateway_down"], "doubted": ["gateway_down", "erasure_held"]}
