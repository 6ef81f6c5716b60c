"""A talker's erasure takes no frames for silence that have been deleted, or that only a silent server has."""

import asyncio
import math
from pathlib import Path

import pytest

from micmesh.orders.facts import Suspect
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
        venue.gateway_answers = deleted == "before the order"
        await venue.switch("close")
        if deleted == "while the order waits":
            assert await venue.erase(meeting, "701") == 503
        await venue.archive.delete(ROOM, 0, math.inf, venue.id_of("701"))
        venue.gateway_answers = True
        if deleted == "before the order":
            assert venue.left_a_doubt(await venue.erase(meeting, "701"))
        await asyncio.sleep(3)
        assert venue.whole == {"700", "702", "703"} and venue.withheld - {"701"} == {"702"}
        with pytest.raises(RefusalError, match="may have an erased talker's voice"):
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
        await venue.archive.delete(ROOM, 0, math.inf, venue.id_of("701"))
        assert await venue.erase(meeting, "701") == 200 and venue.whole == {"700", "702"}

    venue.play(story)


def test_a_suspected_stream_stays_withheld_while_only_a_silent_server_has_its_sound(venue: VirtualVenue) -> None:
    async def story() -> None:
        await venue.start_the_proxy()
        meeting = await venue.open()
        behind, wiped, silent = venue.room.archive.servers
        await venue.speak("701")
        await venue.erase(meeting, "701")
        behind.answers_from_s = math.inf
        await venue.speak("702")
        behind.answers_from_s, silent.answers_from_s = -math.inf, math.inf
        behind.lose_power("kept")
        wiped.lose_power("empty")
        forget = venue.orders.giver.forget(venue.view(meeting).facts, [])
        venue.orders.ledger.add(Suspect(meeting, forget.id, 702))
        await asyncio.sleep(5)
        silent.answers_from_s = -math.inf
        await asyncio.sleep(5)
        assert "702" in venue.withheld and venue.doubts(meeting)

    venue.play(story)
