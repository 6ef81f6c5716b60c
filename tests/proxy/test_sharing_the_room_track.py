"""The room track has every aside. A guest, and a reader of the streams alone, get it only by staff's choice (WD1)."""

import argparse
import asyncio

import aiohttp
import pytest

from micmesh.commands.connecting import add_deliverable
from micmesh.proxy.meetings.exporting import Exporter
from tests.gateway.scripted_room import live_room, venue
from tests.patience import PatientClient
from tests.proxy.chromium import browser, enter, needs_chromium
from tests.proxy.knowledge import with_an_archive
from tests.proxy.talking_venue import eventually
from tests.proxy.test_access import SECRET

pytestmark = pytest.mark.slow
CURRENT = "rooms", "aspen", "meetings", "current"


async def make_only_the_choice(_exporter, _meeting, wishes, scratch):
    """Returns a file that says whether the command would write the room track. tests/gateway has the command's test."""
    add_deliverable(parser := argparse.ArgumentParser())
    (packed := scratch / "meeting.zip").write_text(str(parser.parse_args(wishes).room_track))
    return packed


@with_an_archive
def test_who_gets_it(monkeypatch):
    async def story():
        async with venue(live_room(), SECRET) as access, aiohttp.ClientSession(access.url) as session:
            owner = PatientClient(access.url, SECRET)
            guest = await owner.request("POST", *CURRENT, "guests", body={"who": "Acme"})
            trusted = await owner.request("POST", *CURRENT, "guests", body={"who": "Zenith"}, room_track="on")
            staff = await owner.request("POST", "tokens", body={"who": "Ada", "role": "archive"})

            async def has_it(reader, query):
                path = f"/v1/rooms/aspen/meetings/{guest['meeting']}/export?{query}&token={reader['token']}"
                while (answer := await session.get(path)).status == 503:
                    await asyncio.sleep(0.3)
                return await answer.text() == "True" if answer.ok else answer.status

            queries = "", "files=streams", "files=streams&room_track=on", "room_track=off", "room_track=yes"
            assert [await has_it(guest, query) for query in queries] == [False, False, 403, False, 400]
            for reader in trusted, staff:
                assert [await has_it(reader, query) for query in queries] == [True, False, True, False, 400]

    monkeypatch.setattr(Exporter, "_make", make_only_the_choice)
    asyncio.run(story())


@needs_chromium
@with_an_archive
def test_the_page_shares_it_only_if_that_is_ticked():
    async def story():
        async with venue(live_room(), SECRET) as access, browser() as page:
            owner = PatientClient(access.url, SECRET)
            meeting = await owner.request("GET", *CURRENT)
            ada = await owner.request("POST", "tokens", body={"who": "Ada", "role": "staff"})

            async def shared():
                guests = (await owner.request("GET", *CURRENT, "guests"))["guests"]
                return len(guests) == 2 and {guest["who"]: guest["room_track"] for guest in guests}

            await page.goto(f"{access.url}/meetings#token={ada['token']}")
            await page.get_by_text(meeting["title"]).first.wait_for()
            await page.goto(f"{access.url}/transcript#room=aspen&id={meeting['id']}")
            for count, who in enumerate(("Acme", "Zenith")):
                await page.click("[data-do=share]")
                if who == "Zenith":
                    await page.check(".question [name=roomTrack]")
                await enter(page, ".question [name=who]", who)
                await page.locator("#guests li").nth(count).wait_for()
            assert await eventually(shared) == {"Acme": False, "Zenith": True}

    asyncio.run(story())
