"""In Chromium: the list of meetings, the poster and the screen say only what is so."""

import asyncio
from datetime import datetime, timedelta, timezone

import pytest
from playwright.async_api import expect

from micmesh.client import Client
from tests.gateway.scripted_room import live_room, venue
from tests.proxy.chromium import answer, browser, needs_chromium
from tests.proxy.knowledge import with_an_archive
from tests.proxy.recognisers import script_captions
from tests.proxy.talking_venue import SECRET
from tests.proxy.test_lasting_links import MEETINGS, until_status

pytestmark = [pytest.mark.slow, needs_chromium]


@pytest.fixture(autouse=True)
def _one_caption(monkeypatch):
    script_captions(monkeypatch, [("1", "good morning", True)])


async def link_of(owner, kind):
    url = (await owner.request("PUT", "rooms", "aspen", "links", kind))["links"][kind]["url"]
    await until_status(url, 101)
    return url


def zone_on_another_date(at):
    """The name of a zone in which that moment has another date than here, and that date."""
    dates = {hours: datetime.fromtimestamp(at, timezone(timedelta(hours=hours))).date() for hours in (-12, 14)}
    hours = next(hours for hours, date in dates.items() if date != datetime.fromtimestamp(at).date())
    return f"Etc/GMT{-hours:+}", dates[hours]


@with_an_archive
def test_a_meeting_is_found_by_the_date_that_its_card_shows():
    async def story():
        async with venue(live_room(), SECRET) as access, browser() as first:
            opened_at = (await Client(access.url, SECRET).request("GET", *MEETINGS, "current"))["opened_at"]
            zone, date = zone_on_another_date(opened_at)
            page = await (await first.context.browser.new_context(timezone_id=zone, locale="en-US")).new_page()
            await page.goto(f"{access.url}/meetings#token={SECRET}")
            shown = (await page.inner_text(".facts")).split(" · ")[1]
            servers_date = datetime.fromtimestamp(opened_at).date()
            counts = {date: 1, servers_date: 0, shown: 1, f"{date} nothing": 0, f"simul {date}": 1}
            for query, count in counts.items():
                await page.fill("[type=search]", str(query))
                await expect(page.locator("a.card")).to_have_count(count)

    asyncio.run(story())


@with_an_archive
def test_the_list_drops_a_meeting_that_another_tab_has_deleted():
    async def story():
        async with venue(live_room(), SECRET) as access, browser() as page:
            closed = await (owner := Client(access.url, SECRET)).request("POST", *MEETINGS, "current", "close")
            await page.goto(f"{access.url}/meetings#token={SECRET}")
            await expect(page.get_by_text("Simulated meeting")).to_have_count(1)
            await owner.request("DELETE", *MEETINGS, closed["id"])
            await expect(page.get_by_text("Simulated meeting")).to_have_count(0, timeout=30_000)

    asyncio.run(story())


@with_an_archive
def test_the_rooms_page_shows_the_poster_which_a_private_meeting_is_never_put_on():
    async def story():
        async with venue(live_room(), SECRET, lab_opens_at=None) as access, browser() as page:
            await page.goto(f"{access.url}/#token={SECRET}")
            await page.fill("[name=title]", "Keynote")
            await page.fill("[name=days]", "1")
            await page.check("[name=isPrivate]")
            await page.check("[name=poster]")
            assert not await page.is_checked("[name=isPrivate]")
            await page.get_by_role("button", name="Open a meeting").click()
            await expect(page.get_by_text("On the poster: ")).to_be_visible()

            await page.click("[data-do=settings]")
            await page.check(".question [name=isPrivate]")
            assert not await page.is_checked(".question [name=poster]")
            await answer(page, "Save")
            await expect(page.locator(".private")).to_be_visible()
            await expect(page.get_by_text("On the poster: ")).to_be_hidden()

    asyncio.run(story())


@with_an_archive
@pytest.mark.parametrize(("is_private", "notice"), [(False, "is not on the poster"), (True, "is private")])
def test_a_poster_says_why_it_does_not_show_the_next_meeting(is_private, notice):
    async def story():
        async with venue(live_room(), SECRET) as access, browser() as page:
            await (owner := Client(access.url, SECRET)).request("PATCH", *MEETINGS, "current", body={"poster": True})
            await page.goto(await link_of(owner, "poster"))
            await expect(page.locator("h1")).to_have_text("Simulated meeting")
            await owner.request("POST", *MEETINGS, "current", "close")
            await owner.request("POST", *MEETINGS, body={"title": "Next", "retention_days": 1, "private": is_private})
            await expect(page.locator("#state")).to_have_text(f"This meeting {notice}. Ask for its code.")
            assert await page.inner_text("h1") == await page.title() == "Captions"

    asyncio.run(story())


@with_an_archive
def test_a_revoked_screen_keeps_to_one_message():
    watch = """() => {
      const state = document.querySelector("header p");
      said = new Set([state.textContent]);
      const note = (changes) => changes.forEach((change) => said.add(change.addedNodes[0]?.data));
      new MutationObserver(note).observe(state, { childList: true });
    }"""

    async def story():
        async with venue(live_room(), SECRET) as access, browser() as page:
            await page.goto(await link_of(owner := Client(access.url, SECRET), "screen"))
            await expect(page.locator("h1")).to_have_text("Simulated meeting")
            await owner.request("DELETE", "rooms", "aspen", "links", "screen")
            await expect(page.locator("header p")).to_contain_text("revoked")
            await page.evaluate(watch)
            for _ in range(2):
                await page.wait_for_event("response")
            assert await page.evaluate("[...said]") == ["This link does not work. It may have been revoked."]

    asyncio.run(story())
