"""A room's own links, a guest's link to one meeting, and the settings that can be changed."""

import asyncio
import re
import sys
import time
from io import BytesIO
from unittest.mock import AsyncMock

import aiohttp
import pytest
from playwright.async_api import expect
from yarl import URL

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.proxy.access import tokens
from tests.gateway.scripted_room import free_access, live_room, proxy, venue
from tests.proxy.chromium import answer, browser, enter, look_at, needs_chromium, shoot
from tests.proxy.knowledge import with_an_archive
from tests.proxy.recognisers import script_captions
from tests.proxy.talking_venue import SECRET, eventually, hall, servers
from tests.proxy.two_proxies import SecondProxy
from tests.proxy.virtual_venue import DAY_S, VirtualVenue

__all__ = ["hall", "servers"]

MEETINGS = "rooms", "aspen", "meetings"
TITLE, NAME, WORDS = "<img src=x onerror=alert(1)> 理事会", "<b>ليلى</b>", "</span><i>नमस्ते</i> &amp; budget"


async def status_of(link):
    page = URL(link)
    async with aiohttp.ClientSession() as session:
        try:
            await session.ws_connect(page.with_path("/v1/rooms/aspen/captions").with_query(page.fragment))
        except aiohttp.WSServerHandshakeError as refusal:
            return refusal.status
    return 101


async def until_status(link, status):
    async def is_so():
        return await status_of(link) == status

    await eventually(is_so)


@pytest.mark.slow
@pytest.mark.parametrize("end", ["is revoked", "has its maker revoked", "expires"])
@with_an_archive
def test_a_rooms_link_ends_with_the_token_that_made_it(end):
    async def story():
        async with venue(live_room(), SECRET) as access:
            owner = Client(access.url, SECRET)
            deputy = await owner.request("POST", "tokens", body={"who": "Ada", "role": "owner"})
            wish = {"who": "Ben", "role": "operate", "days": 15 / 86_400 if end == "expires" else 1}
            maker = await Client(access.url, deputy["token"]).request("POST", "tokens", body=wish)
            path = "rooms", "aspen", "links", "screen"
            link = (await Client(access.url, maker["token"]).request("PUT", *path))["links"]["screen"]["url"]
            await until_status(link, 101)
            if end != "expires":
                await owner.request("DELETE", "tokens", (maker if end == "is revoked" else deputy)["id"])
            await until_status(link, 401)
            await until_status((await owner.request("PUT", *path))["links"]["screen"]["url"], 101)
            assert await status_of(link) == 401

    asyncio.run(story())


@with_an_archive
def test_a_revocation_that_comes_again_spares_the_rooms_next_link():
    async def story():
        async with venue(live_room(), SECRET) as access, aiohttp.ClientSession(raise_for_status=True) as session:
            url, answers = f"{access.url}/v1/rooms/aspen/links/poster", []
            for method, key in ("PUT", "a"), ("DELETE", "b"), ("PUT", "c"), ("DELETE", "b"):
                headers = {"Authorization": f"Bearer {SECRET}", "Idempotency-Key": key}
                answers.append((await (await session.request(method, url, headers=headers)).json())["links"])
            assert not answers[1] and answers[0] != answers[2] == answers[3]

    asyncio.run(story())


@pytest.mark.slow
@with_an_archive
def test_a_rooms_link_outlasts_meetings_and_proxies_shows_no_private_one_and_is_revoked_alone():
    async def story():
        async with venue(room := live_room(), SECRET, lab_opens_at=None) as access:
            for kind in ("screen", "poster"):
                first = (await Client(access.url, SECRET).request("PUT", "rooms", "aspen", "links", kind))["links"]
        async with venue(room, SECRET, lab_opens_at=None) as access:
            owner = Client(access.url, SECRET)
            links = (await owner.request("PUT", "rooms", "aspen", "links", "poster"))["links"]
            screen, poster = links["screen"]["url"], links["poster"]["url"]
            assert URL(poster).fragment == URL(first["poster"]["url"]).fragment
            await until_status(poster, 101)
            await owner.request("POST", *MEETINGS, body={"title": "Board", "retention_days": 1, "private": True})
            await until_status(poster, 409)
            await until_status((await owner.request("GET", *MEETINGS, "current", "invitation"))["url"], 101)
            await owner.request("PATCH", *MEETINGS, "current", body={"private": False})
            await until_status(screen, 101)
            assert await status_of(poster) == 409
            await owner.request("PATCH", *MEETINGS, "current", body={"poster": True})
            await until_status(poster, 101)
            await owner.request("DELETE", "rooms", "aspen", "links", "poster")
            await until_status(poster, 401)
            assert await status_of(screen) == 101

    asyncio.run(story())


@pytest.mark.slow
@with_an_archive
def test_a_guest_may_read_their_own_meeting_and_nothing_else():
    async def story():
        async with venue(live_room(), SECRET, lab_opens_at=None) as access:
            owner, ids = Client(access.url, SECRET), []
            for title in ("Another's", "Theirs"):
                ids.append((await owner.request("POST", *MEETINGS, body={"title": title, "retention_days": 1}))["id"])
                await owner.request("POST", *MEETINGS, "current", "close")
            other, own = ((*MEETINGS, it) for it in ids)
            link = await owner.request("POST", *own, "guests", body={"who": "Acme"})
            guest = Client(access.url, link["token"])
            await owner.request("PATCH", *own, body={"words": ["Another client"]})
            shown = await guest.request("GET", *own)
            assert shown["title"] == "Theirs" and "Another client" not in str(shown)
            refused = [("GET", *other), ("GET", *other, "transcript"), ("GET", *other, "export"), ("GET", "meetings")]
            refused += [("GET", *MEETINGS, "latest"), ("GET", "rooms"), ("GET", "transcripts"), ("GET", *own, "guests")]
            refused += [("DELETE", *own), ("PATCH", *own), ("PATCH", *own, "transcript", "1"), ("POST", *own, "guests")]
            refused += [("GET", "rooms", "aspen", it) for it in ("live", "captions", "links", "status")]
            for request in refused:
                with pytest.raises(InputError, match=r"needs a token for|only for meeting"):
                    await guest.request(*request)
            assert await owner.request("DELETE", *own, "guests", link["id"]) == {"guests": []}
            with pytest.raises(InputError, match="revoked"):
                await guest.download(BytesIO(), *own, "export")
            operator = Client(access.url, tokens.issue(SECRET, "Olga", "operate", "*", 600))
            with pytest.raises(InputError, match="token for archive"):
                await operator.request("PATCH", *own, body={"retention_days": 0.01})

    asyncio.run(story())


@pytest.mark.parametrize(("first_s", "then_s", "is_kept"), [(60, DAY_S, True), (DAY_S, 60, False), (DAY_S, 1, True)])
def test_a_changed_retention_holds_at_every_proxy_but_never_erases_at_once(tmp_path, first_s, then_s, is_kept):
    async def story():
        await venue.start_the_proxy()
        meeting = await venue.hold("701", days=first_s / DAY_S)
        async with SecondProxy(venue) as second:
            status = await second.order("PATCH", "/{meeting}", {"retention_days": then_s / DAY_S}, meeting=meeting)
        assert status == (409 if then_s == 1 else 200)
        await asyncio.sleep(90)
        assert venue.on_disk == venue.served == ({"701"} if is_kept else set())

    (venue := VirtualVenue(tmp_path)).play(story)


@pytest.mark.parametrize(
    "change",
    [{}, {"title": " "}, {"retention_days": 0}, {"languages": []}, {"languages": ["english"]}, {"words": ["ü" * 61]}],
)
def test_a_setting_that_cannot_be_is_refused(tmp_path, change):
    async def story():
        await venue.start_the_proxy()
        return await venue.order("PATCH", "/{meeting}", change, meeting=await venue.open())

    venue = VirtualVenue(tmp_path)
    assert venue.play(story) == 400


@pytest.mark.slow
@needs_chromium
@with_an_archive
def test_a_screen_and_an_overlay_follow_the_rooms_meetings_until_they_are_revoked(monkeypatch):
    said = [f"This is line number {n} of the meeting, and it is a long one. {WORDS}" for n in range(9)]
    monkeypatch.setattr("micmesh.proxy.captions.live._RESTART_AFTER_S", 0.2)

    async def story():
        async with venue(room := live_room(), SECRET, lab_opens_at=None) as access, browser() as page:
            owner, tabs = Client(access.url, SECRET), {}
            await page.goto(f"{access.url}/#token={SECRET}")
            await page.get_by_text("Screen and poster").click()
            for kind in ("screen", "overlay", "poster"):
                await page.click(f"[data-kind={kind}] [data-do=make]")
                await expect(address := page.locator(f"[data-kind={kind}] input")).to_be_visible()
                tabs[kind] = await page.context.new_page()
                await tabs[kind].set_viewport_size({"width": 1920, "height": 1080})
                await until_status(link := await address.input_value(), 101)  # the attendees' server learns it later
                await tabs[kind].goto(link)
            await look_at(page, "links")
            await page.emulate_media(media="print")
            await expect(page.locator("#poster img")).to_be_visible()
            await shoot(page, "printed")
            await page.emulate_media(media="screen")
            for title in ("The first", TITLE):
                await expect(tabs["screen"].locator("header")).to_contain_text("No meeting is open")
                monkeypatch.setattr("micmesh.proxy.programs.MICMESH", ["true"])
                await owner.request("POST", *MEETINGS, body={"title": title, "retention_days": 1, "poster": True})
                room.now = time.time() + 0.2
                room.begin(stream := room.id_for("701"))
                script_captions(monkeypatch, [(stream, it, True) for it in said], every_s=0.2)
                room.advance()
                await owner.request("PATCH", *MEETINGS, "current", "talkers", "1", body={"name": NAME})
                await expect(tabs["screen"].locator("h1")).to_have_text(title)
                for kind, tab in tabs.items():
                    await expect(tab.locator("main")).to_contain_text(said[-1])
                    await expect(tab.locator("main")).to_contain_text(NAME)
                    await shoot(tab, kind)
                room.end("701")
                await owner.request("POST", *MEETINGS, "current", "close")
            ground = "[document.body, document.documentElement].map((it) => getComputedStyle(it).backgroundColor)"
            assert await tabs["overlay"].evaluate(ground) == ["rgba(0, 0, 0, 0)"] * 2
            await page.click("[data-kind=screen] [data-do=revoke]")
            await answer(page, "Revoke")
            await expect(tabs["screen"].locator("header")).to_contain_text("does not work")

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
@with_an_archive
def test_a_revised_line_is_replaced_on_phones_and_screens_and_a_meeting_that_turns_private_leaves_them(
    monkeypatch, tmp_path
):
    script = f"""import json, os, time
now = time.time()
line = dict(start=now, end=now + 1, stream="1", talker="1", final=True, id="a-1", sources=[["1", now, now]])
print(json.dumps(line | dict(text="before")), flush=True)
while not os.path.exists({str(tmp_path / "go")!r}):
    time.sleep(0.1)
print(json.dumps(line | dict(text="after", revision=1)), flush=True)
time.sleep(600)"""
    monkeypatch.setattr("micmesh.proxy.programs.MICMESH", [sys.executable, "-c", script])

    async def story():
        async with venue(live_room(), SECRET) as access, browser() as page:
            await Client(access.url, SECRET).request("PATCH", *MEETINGS, "current", body={"poster": True})
            tabs = {kind: await page.context.new_page() for kind in ("screen", "poster")}
            for kind, tab in tabs.items():
                links = (await Client(access.url, SECRET).request("PUT", "rooms", "aspen", "links", kind))["links"]
                await until_status(links[kind]["url"], 101)
                await tab.goto(links[kind]["url"])
                await expect(tab.locator("main p")).to_have_text([re.compile(r"before$")])
            (tmp_path / "go").touch()
            for tab in tabs.values():
                await expect(tab.locator("main p")).to_have_text([re.compile(r"after$")])
            await page.goto(f"{access.url}/#token={SECRET}")
            await page.click("[data-do=settings]")
            await page.check(".question [name=isPrivate]")
            await answer(page, "Save")
            await look_at(page, "room")
            for tab in tabs.values():
                await expect(tab.locator("header")).to_contain_text("is private")
            await expect(tabs["screen"].locator("main p")).to_have_count(0)

    asyncio.run(story())


@needs_chromium
@pytest.mark.slow
def test_staff_correct_retitle_find_and_share_a_meeting_and_the_guest_reads_it(hall):
    async def story():
        async with hall.running(), hall.proxy() as url, browser() as page:
            await hall.open(owner := Client(url, SECRET))
            await hall.say("701", "702", "703")
            await hall.close(owner)
            await page.goto(f"{url}/meetings#token={SECRET}")
            await page.click("a.card")
            await expect(lines := page.locator("#lines li")).to_have_count(3)
            await enter(page, "[aria-label='Name of talker 2']", NAME)
            for place, words in ((0, WORDS), (2, "")):
                await lines.nth(place).get_by_role("button", name="Correct").click()
                await page.select_option(".question select", "2")
                await page.fill(".question textarea", "")
                await page.keyboard.type(words)
                await look_at(page, f"correcting-{place}")
                await page.keyboard.press("Enter")
                await expect(lines.nth(place)).to_have_class("corrected" if words else "removed")
            await page.click("[data-do=settings]")
            await page.fill(".question [name=title]", TITLE)
            await page.fill(".question [name=languages]", "en, german")
            await answer(page, "Save")
            await expect(page.locator(".question [role=alert]")).to_contain_text("german")
            await look_at(page, "settings")
            await page.fill(".question [name=languages]", "en, DE")
            await answer(page, "Save")
            await expect(page.locator("#name")).to_have_text(TITLE)
            assert (await owner.request("GET", *hall.meeting))["languages"] == ["en", "de"]
            before = await hall.transcript(owner)
            await page.click("[data-do=again]")
            async with page.expect_response(lambda it: it.request.method == "POST") as again:
                await answer(page, "Transcribe")
            assert not (await (await again.value).json())["whole"]
            after = await hall.transcript(owner)
            assert [old["id"] == new["id"] for old, new in zip(before, after, strict=True)] == [True, False, True]
            await page.click("[data-do=share]")
            await enter(page, ".question [name=who]", NAME)
            link = await page.input_value("#guests input")
            await look_at(page, "corrected")

            guest = await (await page.context.browser.new_context()).new_page()
            await guest.goto(link)
            await expect(guest.locator("#lines span")).to_have_text([WORDS, "3 seconds <of> sound"])
            await expect(guest.locator("#lines b")).to_have_text([NAME, NAME])
            assert await guest.title() == TITLE and await guest.evaluate("localStorage.length") == 0
            await look_at(guest, "guest")
            await page.click("#guests button")
            await answer(page, "Revoke")
            await expect(guest.locator(".facts")).to_contain_text("revoked")
            assert "budget" not in await guest.content()

            await eventually(lambda: is_indexed(owner))
            await page.goto(f"{url}/meetings")
            await enter(page, "[type=search]", "नमस्ते")
            await expect(page.locator("#said blockquote")).to_have_text([WORDS])
            await look_at(page, "said")

    async def is_indexed(owner):
        return (await owner.request("GET", "transcripts", q="budget"))["meetings"]

    asyncio.run(story())


@pytest.mark.slow
@with_an_archive
def test_a_link_waits_while_the_proxy_hears_only_another_room(monkeypatch):
    async def story():
        aspen, birch, outer = (free_access(SECRET) for _ in range(3))
        async with live_room("birch").serving(birch), proxy({"aspen": aspen.url, "birch": birch.url}, outer):
            async with live_room().serving(aspen):
                links = (await Client(outer.url, SECRET).request("PUT", "rooms", "aspen", "links", "screen"))["links"]
                await until_status(links["screen"]["url"], 101)
            monkeypatch.setattr("micmesh.archive.stores.Servers.share", AsyncMock(side_effect=InputError))
            await until_status(links["screen"]["url"], 503)

    asyncio.run(story())
