"""Only a talker's own frames show when they spoke. If those have been deleted, a person decides on the others'."""

import asyncio
from pathlib import Path

import pytest

from micmesh.tombstones import Tombstone
from micmesh.web.access import RefusalError
from tests.proxy.virtual_venue import ROOM, VirtualVenue


@pytest.fixture
def venue(tmp_path: Path) -> VirtualVenue:
    return VirtualVenue(tmp_path)


@pytest.mark.parametrize("erases", [True, False])
@pytest.mark.parametrize("deleted", ["before the order", "while the order waits"])
def test_the_others_sound_beside_an_erased_talkers_deleted_stream_is_in_doubt(
    venue: VirtualVenue, deleted: str, erases: bool
) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        for streams in (["700"], ["701", "702"], ["703"]):
            await venue.speak(*streams)
        await venue.switch("close")
        if deleted == "while the order waits":
            venue.gateway_answers = False
            assert await venue.erase(meeting, "701") == 503
        await venue.archive.delete(ROOM, [Tombstone(0, venue.clock("gateway"), "701")])
        venue.gateway_answers = True
        if deleted == "before the order":
            assert await venue.erase(meeting, "701") == 409
        await asyncio.sleep(3)
        assert venue.whole == {"700", "702", "703"} and venue.withheld - {"701"} == {"702"}
        with pytest.raises(RefusalError, match="whose own stream was deleted"):
            await venue.api.settle_for_reading(venue.meetings.find(ROOM, meeting))
        assert await venue.settle(meeting, erase=erases) == 200
        assert venue.on_disk == venue.whole == {"700", "703", *["702"] * (not erases)} and not venue.troubles

    venue.play(story)


def test_a_deleted_stream_that_nobody_spoke_beside_leaves_no_doubt(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        for stream in ("700", "701", "702"):
            await venue.speak(stream)
        await venue.archive.delete(ROOM, [Tombstone(0, venue.clock("gateway"), "701")])
        assert await venue.erase(meeting, "701") == 200 and venue.whole == {"700", "702"}

    venue.play(story)
