"""A venue that is switched off with its meeting open has that meeting whole the next day."""

import asyncio

from micmesh.dsp.primitives.units import SLOT_S
from tests.proxy.virtual_venue import DAY_S, VirtualVenue


def test_its_last_words_are_in_no_doubt(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        await venue.open()
        room = venue.room
        room.now = room.clock()
        room.begin(venue.id_of("1"))
        for _ in range(round(24 / SLOT_S)):
            await asyncio.sleep(SLOT_S)
            room.advance()
        room.store()
        await venue.stop_the_proxy()
        await asyncio.sleep(DAY_S)
        room.now = room.clock()
        room.restart(forgets=True)  # no holder has counted the night, and no node's clock bears out the last
        await venue.start_the_proxy()
        await asyncio.sleep(20)
        return venue.orders.latest.state, venue.troubles

    assert venue.play(story) == ("closed", "")
