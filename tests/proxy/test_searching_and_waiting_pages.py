"""Searches in any script, a list's later pages, and a poster that outwaits a private meeting, in a real browser."""

import asyncio
import json
import re

import pytest
from playwright.async_api import expect

from micmesh.client import Client
from micmesh.proxy.transcripts.index import terms_of
from tests.gateway.scripted_room import live_room, venue
from tests.proxy.chromium import browser, needs_chromium
from tests.proxy.knowledge import with_an_archive
from tests.proxy.talking_venue import SECRET

ALIKE = {
    "Łukasz": "lukasz",
    "Søren": '"soren"',
    "Đặng": "dang",
    "Y\u0131ld\u0131z": "YILDIZ",
    "IŞIK": "\u0131ş\u0131k",
    "Micmesh™": "micmesh",
    "مُحَمَّد": "محمد",
    "שָׁלוֹם": "שלום",
}


@pytest.mark.parametrize(("said", "asked"), ALIKE.items())
def test_a_search_ignores_strokes_and_vowel_marks(said, asked):
    assert set() < terms_of(asked) <= terms_of(said)


@pytest.mark.slow
@needs_chromium
def test_so_does_a_page_and_an_address_that_is_cut_short_names_no_room():
    async def story():
        async with venue(live_room(), SECRET) as access, browser() as page:
            await page.goto(f"{access.url}/#token={SECRET}")
            missed = """async (pairs) => {
                const { hasAll, wordsOf } = await import("/page/search.js");
                return pairs.filter(([said, asked]) => !hasAll(said, wordsOf(asked)));
            }"""
            assert await page.evaluate(missed, [*map(list, ALIKE.items())]) == []
            await page.goto(f"{access.url}/#/room/%")
            await expect(page.get_by_text("There is no room called %.")).to_be_visible()

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
def test_earlier_meetings_are_listed_at_a_press():
    async def story():
        async def search(route):
            is_first = "before=inf" in route.request.url
            found = meeting | {"id": str(is_first), "lines": [["1", 0, 1, "late budget" if is_first else "old budget"]]}
            await route.fulfill(json={"meetings": [found], "before": 5 if is_first else None, "whole": True})

        async with venue(live_room(), SECRET) as access, browser() as page:
            meeting = await Client(access.url, SECRET).request("GET", "rooms", "aspen", "meetings", "latest")
            await page.route(re.compile("/v1/transcripts"), search)
            await page.goto(f"{access.url}/meetings#token={SECRET}")
            await page.fill("input[type=search]", "budget")
            await page.click("#said button")
            await expect(page.locator("#said blockquote")).to_have_text(["late budget", "old budget"])

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
@with_an_archive
def test_a_posters_page_shows_captions_again_after_a_private_meeting():
    is_private = True

    async def feed(socket):
        if is_private:
            await socket.close()
        else:
            socket.send(json.dumps({"reset": True, "edition": "a", "lines": [["1", 5, "Hello"]]}))

    async def story():
        nonlocal is_private
        async with venue(live_room(), SECRET) as access, browser() as page:
            links = (await Client(access.url, SECRET).request("PUT", "rooms", "aspen", "links", "poster"))["links"]
            await page.route_web_socket(re.compile("/captions"), feed)
            await page.route(re.compile("/v1/rooms/aspen/captions"), lambda it: it.fulfill(status=409, json={}))
            await page.goto(links["poster"]["url"])
            await expect(page.locator("#state")).to_contain_text("Ask for its code")
            is_private = False
            await expect(page.locator("#lines p")).to_have_text([re.compile("Hello$")], timeout=60_000)
            await expect(page.locator("form").first).to_be_hidden()

    asyncio.run(story())
