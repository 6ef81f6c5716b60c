"""In Chromium: the page says why a room is muted, if nobody muted it here."""

import asyncio
import time

import pytest

from micmesh.orders.giver import Giver
from tests.proxy.chromium import needs_chromium, until
from tests.proxy.recognisers import script_captions
from tests.proxy.test_attendee import CURRENT
from tests.proxy.test_pages_under_faults import STATE, site


@pytest.mark.slow
@needs_chromium
def test_a_start_that_has_given_way_is_explained_until_somebody_unmutes(monkeypatch):
    script_captions(monkeypatch, [])

    async def story():
        async with site() as it:
            await it.open_the_room()
            ledger = it.room.ledger
            Giver(ledger, "gateway", time.time).presume(ledger.meeting(ledger.latest.meeting), closes=False)
            await until(it.page, f"{STATE}.startsWith('Muted. The start crossed an order')")
            assert (await it.owner.request("GET", *CURRENT))["muted_because"] == "crossed"
            await it.page.click("[data-do=unmute]")
            await until(it.page, f"{STATE} === 'Listening'")
            assert (await it.owner.request("GET", *CURRENT))["muted_because"] is None
            await it.page.click("[data-do=mute]")
            await until(it.page, f"{STATE} === 'Muted'")
            assert (await it.owner.request("GET", *CURRENT))["muted_because"] == "asked"

    asyncio.run(story())
