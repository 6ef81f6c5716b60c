"""A room that is taken off the proxy's command line still has its meetings in the proxy's folder."""

import asyncio
from pathlib import Path
from unittest.mock import Mock, patch

import pytest

from micmesh.proxy.gateways import Gateways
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
        assert await venue.erase(meeting, "1") == 503
        await retire_the_room(venue)
        await asyncio.sleep(310)
        assert venue.on_disk == ({"2-a"} if is_saved else {"1-a", "2-a"})
        assert bool(venue.troubles) != is_saved
        venue.gateway_answers = True
        await venue.start_the_proxy()
        await asyncio.sleep(10)
        assert venue.on_disk == venue.whole == {"2-a"}

    venue.play(story)
