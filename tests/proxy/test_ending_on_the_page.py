"""In Chromium: the question whether to end a meeting is about that meeting alone."""

import asyncio

import pytest

from tests.proxy.chromium import answer, needs_chromium, until
from tests.proxy.recognisers import script_captions
from tests.proxy.test_attendee import CURRENT
from tests.proxy.test_pages_under_faults import site


@pytest.mark.slow
@needs_chromium
def test_a_late_answer_on_a_slow_link_does_not_mute_the_next_meeting(monkeypatch):
    script_captions(monkeypatch, [])

    async def slowly(route):
        await asyncio.sleep(1)
        await route.continue_()

    async def story():
        async with site() as it:
            await it.open_the_room()
            await it.page.route("**/close", slowly)
            await it.page.click("[data-do=close]")
            await it.owner.request("POST", *CURRENT, "close")
            await it.owner.request("POST", *CURRENT[:-1], body={"title": "Lunch", "retention_days": 1})
            await until(it.page, "document.querySelector('.meeting').textContent.includes('Lunch')")
            async with it.page.expect_response("**/close"):
                await answer(it.page, "End")
            assert (await it.owner.request("GET", *CURRENT))["state"] == "open"

    asyncio.run(story())
