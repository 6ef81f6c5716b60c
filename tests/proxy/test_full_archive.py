"""An archive that is full takes no order. Its meetings can still be read, and make room as they expire."""

import asyncio
from unittest.mock import patch

import pytest

from micmesh.lab.emulation.memory_archive import MemoryReplica
from micmesh.web.access import RefusalError
from tests.proxy.virtual_venue import DAY_S, VirtualVenue


def full(venue):
    """Until stream 1 has left the disks."""
    put_orders = MemoryReplica.put_orders

    async def put_if_there_is_room(replica, *what):
        return 0 if "1" in venue.on_disk else await put_orders(replica, *what)

    return patch.object(MemoryReplica, "put_orders", put_if_there_is_room)


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="a reader first needs every meeting's orders stored")
def test_an_earlier_meeting_can_be_exported(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting = await venue.hold("1")
        with full(venue):
            await venue.open()
            return (await venue.api.settle_for_reading(venue.view(meeting))).state

    assert venue.play(story) == "closed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a proxy expires only after it has stored all its orders")
def test_an_earlier_meeting_expires(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        await venue.hold("1", days=100 / DAY_S)
        with full(venue):
            await venue.open()
            await asyncio.sleep(600)
            return venue.on_disk, venue.troubles

    assert venue.play(story) == (set(), "")
