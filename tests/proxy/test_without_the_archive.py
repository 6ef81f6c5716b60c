"""A proxy whose archive is away says so (QO5), and no new room vouches for one whose store is unread (QO4)."""

import asyncio
from unittest.mock import patch

import pytest

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.lab.emulation.memory_archive import MemoryServers
from micmesh.proxy.access import tokens
from micmesh.proxy.access.token_book import TokenBook
from micmesh.web.alarms import Alarm
from tests.gateway.scripted_room import live_room, venue
from tests.proxy.virtual_venue import ROOM, VirtualVenue


def test_an_expiry_that_waits_for_the_archive_is_a_trouble_until_it_is_done(tmp_path):
    async def story():
        await venue.start_the_proxy()
        await venue.hold("701", days=60 / 86_400)
        with patch.object(MemoryServers, "_ask", side_effect=InputError("the cable is cut")):
            await asyncio.sleep(300)
            assert venue.custodian.has_lost_the_archive and not venue.troubles
            await asyncio.sleep(100)
            assert venue.on_disk and "the cable is cut" in venue.troubles
        await asyncio.sleep(30)
        assert not (venue.on_disk or venue.troubles or venue.custodian.has_lost_the_archive)

    (venue := VirtualVenue(tmp_path)).play(story)


def test_a_proxy_raises_the_alarm_though_its_gateway_has_the_archive(monkeypatch):
    monkeypatch.setattr("micmesh.proxy.meetings.custodian._UNANSWERED_S", 0.0, raising=False)

    async def refuse(*_):
        raise InputError("the cable is cut")

    async def story():
        async with venue(live_room()) as access, asyncio.timeout(30):
            while (
                Alarm.ARCHIVE_DOWN not in (await Client(access.url).request("GET", "rooms", ROOM, "status"))["alarms"]
            ):
                await asyncio.sleep(0.1)

    monkeypatch.setattr("micmesh.archive.stores.Servers._ask", refuse)
    asyncio.run(story())


@pytest.mark.parametrize("the_old_room", ["awaits its store", "has yet to get an answer", "is refused"])
def test_a_new_room_vouches_for_old_tokens_only_if_the_archive_has_nothing_to_say_of_another(tmp_path, the_old_room):
    async def share(servers, room, documents=None, plain=MemoryServers.share):
        if room == ROOM and not is_read.is_set():
            if the_old_room == "is refused":
                raise InputError("no such account")
            if the_old_room == "has yet to get an answer":
                await is_read.wait()
            servers.awaiting_stores.add(room)
            return
        servers.awaiting_stores.discard(room)
        await plain(servers, room, documents)

    async def story():
        old = tokens.new_grant("Ada", "owner", "*", 3600)
        await asyncio.sleep(60)
        venue.rooms, venue.gateway_answers = [ROOM, "new"], False
        await venue.start_the_proxy()
        book = TokenBook(venue.meetings)
        assert book.may_be_revoked(old) == (the_old_room != "is refused")
        is_read.set()
        await asyncio.sleep(5)
        assert not book.may_be_revoked(old)

    is_read = asyncio.Event()
    with patch.object(MemoryServers, "share", share):
        (venue := VirtualVenue(tmp_path)).play(story)
