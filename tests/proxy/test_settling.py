"""`micmesh meeting settle` decides the doubts that it names, and what it keeps stays with a meeting."""

import asyncio

from tests.proxy.virtual_venue import DAY_S, VirtualVenue


def test_erasing_one_doubt_spares_another_that_was_kept(tmp_path):
    """After the unmute somebody else speaks from the same seat, so the two streams have one plan id."""
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.speak("1")
        await venue.speak("2")
        venue.link("2", "1")
        await venue.switch("mute")
        await asyncio.sleep(3)
        await venue.switch("unmute")
        await venue.speak("2-later")
        await venue.switch("close")
        await asyncio.sleep(3)
        await venue.erase(meeting, "1", "1")
        for stream, erases in ("2-later", False), ("2", True):
            its = [id for id, it in venue.custodian.doubts[meeting].items() if venue.id_of(stream) in it.streams]
            await venue.settle(meeting, erase=erases, doubts=its)
        await asyncio.sleep(10)
        return venue.whole

    assert venue.play(story) == {"2-later"}


def test_sound_that_is_kept_after_its_meeting_has_expired_is_not_served_unlisted(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        meeting = await venue.open(days=600 / DAY_S)
        await venue.speak("1")
        venue.gateway_answers = venue.room.archive_is_up = False
        await venue.switch("close")
        await venue.speak("2")
        venue.replace_the_gateway()
        venue.gateway_answers = venue.room.archive_is_up = True
        venue.room.store()
        await asyncio.sleep(700)
        await venue.settle(meeting, erase=False)
        await asyncio.sleep(700)
        return venue.served, venue.listed

    served, listed = venue.play(story)
    assert listed or not served
