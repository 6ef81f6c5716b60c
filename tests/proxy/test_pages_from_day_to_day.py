"""In Chromium: what staff and attendees meet between one meeting and the next."""

import asyncio
import re
from dataclasses import replace

import pytest
from playwright.async_api import expect

from micmesh.client import Client
from micmesh.common import InputError
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import free_access, live_room, proxy, venue
from tests.proxy.chromium import browser, enter, look_at, needs_chromium
from tests.proxy.knowledge import with_an_archive
from tests.proxy.recognisers import script_captions
from tests.proxy.talking_venue import SECRET, eventually, hall, servers
from tests.proxy.test_lasting_links import MEETINGS, status_of
from tests.proxy.test_pages_under_faults import site

__all__ = ["hall", "servers"]

pytestmark = [pytest.mark.slow, needs_chromium]
MORNING = [re.compile("good morning$")]


async def invitation(owner):
    return (await owner.request("GET", *MEETINGS, "current", "invitation"))["url"]


@with_an_archive
def test_a_meetings_code_works_as_soon_as_it_is_given_out():
    async def story():
        async with venue(live_room(), SECRET, lab_opens_at=None) as access:
            owner = Client(access.url, SECRET)
            for _ in range(5):
                await owner.request("POST", *MEETINGS, body={"title": "Board", "retention_days": 1})
                assert await status_of(link := await invitation(owner)) == 101
                assert await status_of(link + "X") == 401
                await owner.request("POST", *MEETINGS, "current", "close")

    asyncio.run(story())


@with_an_archive
@pytest.mark.parametrize("then", ["a deletion", "an unlisted meeting", "nothing"])
def test_a_posters_reader_keeps_the_lines_when_the_meeting_ends_until_it_is_deleted(monkeypatch, then):
    script_captions(monkeypatch, [("1", "good morning", True)])

    async def story():
        async with venue(live_room(), SECRET) as access, browser() as page:
            await (owner := Client(access.url, SECRET)).request("PATCH", *MEETINGS, "current", body={"poster": True})
            await page.goto((await owner.request("PUT", "rooms", "aspen", "links", "poster"))["links"]["poster"]["url"])
            await expect(page.locator("#lines p")).to_have_text(MORNING)
            await owner.request("POST", *MEETINGS, "current", "close")
            await expect(page.locator("#state")).to_contain_text(re.compile("has ended|No meeting"))
            assert await page.locator("#lines p").count() == 1 and await page.is_visible("#save")
            if then == "an unlisted meeting":
                await owner.request("POST", *MEETINGS, body={"title": "Unlisted", "retention_days": 1})
                await expect(page.locator("#lines p")).to_have_count(0)
                await owner.request("POST", *MEETINGS, "current", "close")
            if then == "a deletion":
                await owner.request("DELETE", *MEETINGS, (await owner.request("GET", *MEETINGS, "latest"))["id"])
                await expect(page.locator("#lines p")).to_have_count(0)
                assert await page.title() == "Captions"
            await owner.request("POST", *MEETINGS, body={"title": "Next", "retention_days": 1, "poster": True})
            await expect(page.locator("h1")).to_have_text("Next")

    asyncio.run(story())


@with_an_archive
def test_the_rooms_page_shows_privacy_and_long_names_and_warns_of_one_that_is_not_saved():
    async def story():
        async with site() as it:
            await (page := it.page).set_viewport_size({"width": 1280, "height": 800})
            await it.open_the_room()
            await (name := page.locator(".lane input").first).fill("Margarete Hoffmann")
            assert await name.evaluate("(it) => it.scrollWidth <= it.clientWidth")
            assert not await page.evaluate("dispatchEvent(new Event('beforeunload', { cancelable: true }))")
            assert await page.is_hidden(".private")
            await it.owner.request("PATCH", *MEETINGS, "current", body={"private": True})
            await expect(page.locator(".private")).to_be_visible()
            await look_at(page, "private")

    asyncio.run(story())


@with_an_archive
def test_open_pages_under_tls_outlast_a_restart_of_the_proxy(monkeypatch, tmp_path):
    inner, outer = free_access(SECRET), replace(free_access(SECRET), tls_cert=self_signed(tmp_path / "venue.pem"))
    settings = {"state": tmp_path / "state", "attendee_port": free_access().port}

    async def story():
        async with live_room().on_the_wall_clock().serving(inner), browser() as page:
            trusting = await page.context.browser.new_context(ignore_https_errors=True)
            staff, phone = await trusting.new_page(), await trusting.new_page()
            script_captions(monkeypatch, [("1", "good morning", True)])
            async with proxy({"aspen": inner.url}, outer, **settings):
                await staff.goto(f"{outer.url}/#token={SECRET}")
                await staff.click("[data-do=invite]")
                await phone.goto(await staff.get_attribute("dialog a[href^=https]", "href"))
                await expect(phone.locator("#lines p")).to_have_text(MORNING)
            await expect(phone.locator("#state")).to_contain_text("lost")
            await expect(staff.locator("main")).to_have_class("room unknown")
            script_captions(monkeypatch, [("1", "good evening", True)])
            async with proxy({"aspen": inner.url}, outer, **settings):
                await expect(phone.locator("#lines p").last).to_contain_text("good evening")
                await expect(staff.locator("main")).to_have_class("room")

    asyncio.run(story())


def test_a_colleagues_correction_is_not_undone_by_a_form_that_was_opened_before_it(hall):
    async def story():
        async with hall.running(), hall.proxy() as url, browser() as page:
            await hall.open(owner := Client(url, SECRET), languages=["de"])
            await hall.say("701")
            await hall.close(owner)
            (line,) = await hall.transcript(owner)
            await page.goto(f"{url}/meetings#token={SECRET}")
            await page.click("a.card")
            await page.get_by_role("button", name="Correct").click()
            await owner.request("PATCH", *(path := (*hall.meeting, "transcript", line["id"])), body={"text": "budget"})
            await enter(page, ".question textarea", "!")
            await expect(page.locator(".question [role=alert]")).to_contain_text("corrected this line meanwhile")
            assert [it["text"] for it in await hall.transcript(owner)] == ["budget"]
            rivals = (owner.request("PATCH", *path, body={"text": f"budget {it}", "was": "budget"}) for it in "AB")
            assert sum(isinstance(it, InputError) for it in await asyncio.gather(*rivals, return_exceptions=True)) == 1

            await eventually(lambda: is_indexed(owner))
            await page.goto(f"{url}/meetings")
            await enter(page, "[type=search]", "budget")
            await page.click("#said a")
            await expect(page.locator("#lines mark")).to_have_text(["budget"])

    async def is_indexed(owner):
        return (await owner.request("GET", "transcripts", q="budget"))["meetings"]

    asyncio.run(story())


def test_whoever_may_not_read_a_meeting_is_told_why(hall):
    async def story():
        async with hall.running(), hall.proxy() as url, browser() as page:
            await hall.open(owner := Client(url, SECRET))
            await hall.say("701")
            await hall.close(owner)
            await hall.transcript(owner)
            operator = await owner.request("POST", "tokens", body={"who": "Ben", "role": "operate"})
            await page.goto(f"{url}/meetings#token={operator['token']}")
            await page.click("a.card")
            await expect(page.locator("#not-yours")).to_be_visible()
            guest = await owner.request("POST", *hall.meeting, "guests", body={"who": "Cy", "days": 15 / 86_400})
            await page.goto(guest["url"])
            await expect(page.locator(".facts")).to_contain_text("expired")
            assert "seconds" not in await page.inner_text("body")

    asyncio.run(story())


def test_a_deletion_does_not_take_back_that_the_nodes_confirmed_the_close(hall):
    async def is_confirmed(owner):
        return (await owner.request("GET", *hall.meeting))["confirmed"]

    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(owner := Client(url, SECRET))
            await hall.say("701")
            await hall.close(owner)
            await eventually(lambda: is_confirmed(owner))
            assert (await owner.request("DELETE", *hall.meeting))["confirmed"]

    asyncio.run(story())
