"""What the page People offers, and what it says before a revocation."""

import asyncio

import pytest
from playwright.async_api import expect

from micmesh.client import Client
from tests.gateway.scripted_room import live_room, venue
from tests.proxy.chromium import answer, browser, needs_chromium
from tests.proxy.knowledge import with_an_archive
from tests.proxy.talking_venue import SECRET


@pytest.mark.slow
@needs_chromium
@with_an_archive
def test_it_names_the_links_that_end_with_a_colleague_and_offers_no_owner_of_one_room():
    async def story():
        async with venue(live_room(), SECRET) as access, browser() as page:
            ada = await Client(access.url, SECRET).request("POST", "tokens", body={"who": "Ada", "role": "owner"})
            made = await Client(access.url, SECRET).request("POST", "tokens", body={"who": "Ben", "role": "staff"})
            for token, kind, guest in (made["token"], "screen", "Acme"), (ada["token"], "poster", "Zenith"):
                await (it := Client(access.url, token)).request("PUT", "rooms", "aspen", "links", kind)
                await it.request("POST", "rooms", "aspen", "meetings", "latest", "guests", body={"who": guest})
            await page.goto(f"{access.url}/people#token={ada['token']}")
            await page.click("[aria-label='Revoke Ben']")
            question = await answer(page, "Cancel")
            assert [it in question for it in ("screen", "Acme", "poster", "Zenith")] == [True, True, False, False]

            await page.select_option("[name=room]", "aspen")
            await expect(page.locator("option[value=owner]")).to_be_disabled()
            await page.select_option("[name=room]", "*")
            await page.select_option("[name=role]", "owner")
            await expect(page.locator("[name=room] option").last).to_be_disabled()

    asyncio.run(story())
