"""`micmesh archive delete` covers its whole span, also the sound that a keeper hands over afterwards."""

import asyncio

from tests.proxy.virtual_venue import ROOM, VirtualVenue


def test_a_dead_gateways_unsaved_sound_stays_deleted(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        await venue.open()
        room, start = venue.room, venue.room.clock()
        await venue.speak("1")
        room.archive_is_up = room.recovers = False
        await asyncio.sleep(20)
        await venue.speak("2")
        venue.replace_the_gateway(forgets=False)
        room.archive_is_up = True
        await venue.speak("3")
        await venue.switch("close")
        await venue.archive.delete(ROOM, start, room.clock())
        await venue.archive.sweep(ROOM)
        room.recovers = True
        room.store()
        await asyncio.sleep(20)
        return venue.on_disk

    assert venue.play(story) == set()
