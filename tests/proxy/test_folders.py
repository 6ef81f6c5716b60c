"""What an installer does to a proxy's folder loses no sound and no title."""

import asyncio
import shutil
from unittest.mock import patch

from micmesh.proxy.meetings.notes import key_from
from micmesh.proxy.meetings.rooms import key_file_of
from tests.proxy.two_proxies import SecondProxy
from tests.proxy.virtual_venue import DAY_S, VirtualVenue


def test_another_proxys_folder_that_is_copied_in_expires_nothing(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        await asyncio.sleep(2000)
        async with SecondProxy(venue) as second:
            await venue.hold("1", days=1000 / DAY_S)
            await asyncio.sleep(30)
        shutil.copytree(second.folder, venue.folder, dirs_exist_ok=True)
        await asyncio.sleep(30)
        await venue.start_the_proxy()
        await asyncio.sleep(30)
        return venue.whole

    assert venue.play(story) == {"1"}


def test_a_new_secret_keeps_the_titles_that_the_folder_lacked(tmp_path):
    venue = VirtualVenue(tmp_path)

    async def story():
        await venue.start_the_proxy()
        await venue.stop_the_proxy()
        async with SecondProxy(venue) as second:
            meeting = await second.hold("1")
        with patch("micmesh.proxy.meetings.rooms.key_from", lambda _: key_from("another secret")):
            await venue.start_the_proxy()
            await asyncio.sleep(30)
            await venue.start_the_proxy()
        assert key_file_of(venue.folder).read_bytes() == key_from("another secret")
        return venue.view(meeting).title

    assert venue.play(story) == "Board"
