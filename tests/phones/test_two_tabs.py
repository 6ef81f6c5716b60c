"""One phone has one microphone, however many tabs show its page (PA13)."""

import pytest

from tests.phones.bench import asynchronous, bench
from tests.phones.browsers import Phone, browsers
from tests.proxy.chromium import look_at, needs_chromium, until

pytestmark = [needs_chromium, pytest.mark.slow]
HAS_THE_MICROPHONE = "window.stream?.getTracks()[0].readyState === 'live'"


@asynchronous
async def test_stop_in_one_tab_stops_every_tab_and_none_says_off_while_another_lends(tmp_path):
    async with bench(tmp_path) as room, browsers(tmp_path) as start:
        first = await start(link := (await room.operate("GET"))["link"]["url"])
        second = Phone(first.chromium, await first.page.context.new_page(), None)
        await second.page.goto(link)
        await first.press("Lend my microphone")
        await first.shows("listening")
        await second.page.evaluate("document.querySelector('form').requestSubmit()")  # as if pressed at one moment
        await until(second.page, HAS_THE_MICROPHONE)
        await first.press("Stop")
        for tab in first, second:
            await until(tab.page, f"!({HAS_THE_MICROPHONE})")
            await tab.shows("off")

        await second.press("Lend my microphone")
        await first.shows("elsewhere")
        await look_at(first.page, "phone-elsewhere")
        await first.press("Stop")
        await until(second.page, f"!({HAS_THE_MICROPHONE})")
        await first.shows("off")
