"""An archive that is full takes no order. Its meetings can still be read, and make room as they expire."""

import asyncio
from unittest.mock import patch

from micmesh.lab.emulation.memory_archive import MemoryReplica
from tests.proxy.virtual_venue import DAY_S, VirtualVenue


def full(venue):
    """Until stream 1 has left the disks."""
    put_orders = MemoryReplica.put_orders

    async def put_if_there_is_room(replica, *what):
        return 0 if "1" in venue.on_disk else await put_orders(replica, *what)

    return patch.object(MemoryReplica, "put_orders", put_if_there_is_room)


def test_an_earlier_meeting_can_be_exported(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting = await venue.hold("1")
        with full(venue):
            await venue.open()
            return (await venue.api.settle_for_reading(venue.view(meeting))).state

    assert venue.play(story) == "closed"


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
