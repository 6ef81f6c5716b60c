"""Where the archive is still believed, though it cannot be sure."""

from contextlib import suppress
from unittest.mock import AsyncMock

import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.history import pages_for_a_gateway
from micmesh.archive.scrub import Scrubber
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.archive.writer import Writer
from tests.archive.memory_store import MemoryStore
from tests.archive.test_store_mishaps import FRAMES, play
from tests.archive.tier_races import ROOM, TAKES, _frame, _keys


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def served(venue):
    await Writer(union := venue._union()).exchange(Request(2))
    with suppress(ArchiveUnreachableError):
        return _keys([it async for page in pages_for_a_gateway(union, ROOM, 0, None) for it in page.events])
    return set()


@still_open("N62: a gateway reads for its clients what two unsure servers have")
def test_a_new_gateway_reads_no_sound_that_only_a_silent_server_knows_to_be_deleted():
    @play
    async def _(venue):
        await venue.write()
        venue.now += 3600
        venue.archive.stop(2)
        await venue.erase(0, FRAMES)
        venue._heal()
        venue.archive.servers[2].lose_power("kept")
        venue.archive.servers[0].lose_power("empty")
        venue.archive.stop(1)
        assert (f"7-{TAKES[0]}", 9) not in await served(venue)
        venue._heal()
        assert {stream for stream, _ in await served(venue)} == {f"7-{TAKES[1]}"}


@still_open("WK37: a gateway's reading ends early, with no gap")
def test_a_gateway_does_not_end_a_reading_whose_last_frames_only_a_silent_server_has():
    @play
    async def _(venue):
        await Writer(venue._union()).exchange(Request(2))
        venue.archive.stop(2)
        await venue.write()
        venue._heal()
        venue.archive.servers[0].lose_power("empty")
        venue.archive.stop(1)
        await Writer(union := venue._union()).exchange(Request(2))
        with suppress(ArchiveUnreachableError):
            pages = [it async for it in pages_for_a_gateway(union, ROOM, 0, None)]
            assert len(_keys(it for page in pages for it in page.events)) >= FRAMES


@still_open("KN45: a write that reached two servers looks like a copy that the third has lost")
def test_a_dying_gateways_last_write_is_not_called_rot():
    @play
    async def _(venue):
        await venue.write()
        scrubber = Scrubber(union := venue._union(), writer := Writer(union))
        await writer.exchange(Request(2))
        for _ in range(30):
            await scrubber.step()
        (dying := venue._union()).replicas[2].put = AsyncMock(return_value=None)
        await Writer(dying).exchange(Request(1, ((_frame(TAKES[0], 0).emitted_at, _frame(TAKES[0], 0)),)))
        for _ in range(30):
            venue.now += 10
            await scrubber.step()
        assert scrubber.rot_found_at < 0


@still_open("KN12: only a server's own disk says where its store is")
def test_no_deletion_ends_while_a_wiped_server_has_forgotten_its_store():
    @play
    async def _(venue):
        await venue.record()
        venue.archive.servers[0].lose_power("empty")
        forgotten, venue.stores[0] = venue.stores[0], MemoryStore()
        venue.start_mover(0)
        with suppress(ArchiveUnreachableError):
            await venue.erase(0, FRAMES)
            venue.stores[0] = forgotten
            assert not venue.stored(0)
