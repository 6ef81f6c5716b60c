"""In Chromium, with a scripted feed: which lines a phone keeps when it moves, and an overlay after a quiet."""

import asyncio
import json
import re
import time
from contextlib import asynccontextmanager

import pytest

from micmesh.client import Client
from tests.gateway.scripted_room import live_room, venue
from tests.proxy.chromium import browser, needs_chromium, until
from tests.proxy.knowledge import with_an_archive
from tests.proxy.talking_venue import SECRET, eventually
from tests.proxy.test_pages_under_faults import LINES, SHOWN

pytestmark = [needs_chromium, pytest.mark.slow]

ONE, TWO, THREE = ["1-a", 5, "one"], ["2-a", 9, "two"], ["1-a", 14, "three"]


@asynccontextmanager
async def fed(kind):
    """The page, and a function that returns once the page has taken a message."""
    async with venue(live_room(), SECRET) as access, browser() as page:
        links = (await Client(access.url, SECRET).request("PUT", "rooms", "aspen", "links", kind))["links"]
        sockets, titles = [], iter(range(1000))
        await page.clock.install()
        await page.clock.pause_at(time.time() + 3600)  # a moment that has passed is refused
        await page.route_web_socket(re.compile("/captions"), lambda it: sockets.append(it))
        await page.goto(links[kind]["url"])

        async def send(*lines, **more):
            socket, title = await eventually(lambda: sockets and sockets[-1]), str(next(titles))
            socket.send(json.dumps({"edition": "a", "meeting": {"title": title}, "lines": lines, **more}))
            await until(page, f"document.querySelector('h1').textContent === {title!r}")

        yield page, send


@with_an_archive
def test_a_phone_that_moves_has_each_line_once_and_in_its_place():
    cases = [  # the other proxy's snapshot, its next message, and what the phone then has
        ([ONE, TWO], [THREE], "one two three"),
        ([ONE, TWO], [["1-b", 15, "tree"], ["1-b", 16, "four"]], "one two tree four"),
        ([ONE, TWO], [["2-a", 14, "beside"]], "one two three beside"),
        ([ONE, TWO], [], "one two three"),
        ([ONE, ["2-a", 9, "too"], THREE], [], "one too three"),
        ([ONE, THREE], [], "one two three"),
        ([], [THREE], "one two three"),
        ([["1-a", 15, "four"]], [], "one two three four"),
    ]

    async def story():
        async with fed("poster") as (page, send):
            for edition, (snapshot, later, shown) in enumerate(cases):
                await send(ONE, TWO, THREE, reset=True, edition=str(edition))
                await send(*snapshot, reset=True, edition=str(edition))
                await send(*later)
                assert await page.evaluate(LINES) == shown.split()

    asyncio.run(story())


@with_an_archive
def test_an_overlay_does_not_bring_back_the_lines_that_it_has_cleared():
    async def story():
        async with fed("overlay") as (page, send):

            async def words():
                return re.findall("one|two|three|too", (await page.evaluate(SHOWN)).replace("Someone", ""))

            await send(ONE, reset=True)
            await send(TWO)
            assert await words() == ["two"]
            for _ in range(4):
                await page.clock.run_for(2000)
                await send()
            await send(["1-a", 12, ""], revised=[[TWO, ["2-a", 9, "too"]]])
            assert await words() == []
            await send(THREE)
            assert await words() == ["three"]

    asyncio.run(story())
