"""In Chromium: a meeting's page after an erasure, and with remarks that nobody has named."""

import asyncio
import re
from contextlib import asynccontextmanager
from zipfile import ZipFile

import pytest
from msgspec.structs import replace as changed
from playwright.async_api import expect

from micmesh.client import Client
from tests.gateway.scripted_room import ScriptedRoom
from tests.proxy.chromium import answer, browser, enter, needs_chromium, texts
from tests.proxy.talking_venue import SECRET, eventually, hall, servers

__all__ = ["hall", "servers"]

pytestmark = [pytest.mark.slow, needs_chromium]
REMARK = str(1023 << 19 | 7)  # a plan id that a gateway has made


@pytest.fixture(autouse=True)
def _unjudged_remarks(monkeypatch):
    """A remark is one bare microphone, which no head has judged."""
    make = ScriptedRoom._next_frame

    def next_frame(room, stream, degraded):
        is_a_remark = stream.startswith(REMARK)
        frame = make(room, stream, degraded or is_a_remark)
        return changed(frame, active=0.5) if is_a_remark else frame

    monkeypatch.setattr(ScriptedRoom, "_next_frame", next_frame)


@asynccontextmanager
async def meeting_of(hall, *talkers):
    async with hall.running(), hall.proxy() as url, browser() as page:
        await hall.open(owner := Client(url, SECRET))
        for talker in talkers:
            await hall.say(talker)
        await eventually(lambda: not hall.room.requests)
        await page.goto(f"{url}/meetings#token={SECRET}")
        yield page, owner


async def exported_transcript(page):
    async with page.expect_download() as download:
        await page.click("[data-do=export]")
    with ZipFile(await (await download.value).path()) as files:
        (name,) = (name for name in files.namelist() if name.endswith("/transcript.txt"))
        return files.read(name).decode()


@pytest.mark.parametrize("state", ["open", "muted"])
def test_the_page_outlasts_an_erasure_in_a_meeting_that_has_not_ended(hall, state):
    async def story():
        async with meeting_of(hall, "701", "702") as (page, owner):
            if state == "muted":
                await owner.request("POST", *hall.meeting, "mute")
            await eventually(lambda: owner.request("DELETE", *hall.meeting, "talkers", "1"))
            await page.click("a.card")
            await expect(page.locator("#talkers li span").first).to_have_text(re.compile(r"erased up to 00:00:\d\d"))
            await expect(page.locator("#progress")).to_contain_text("captions so far")
            assert await page.is_visible("[data-do=export]")

    asyncio.run(story())


@pytest.mark.parametrize("how", ["named", "merged"])
def test_a_remark_can_be_heard_and_goes_to_whomever_staff_give_it(hall, how):
    async def story():
        async with meeting_of(hall, "701", REMARK) as (page, owner):
            await hall.close(owner)
            await hall.transcript(owner)
            await owner.request("PATCH", *hall.meeting, "talkers", "1", body={"name": "Ada"})
            await page.click("a.card")
            await expect(page.locator("#lines b")).to_have_text(["Ada", "Someone"])
            row = page.locator("#talkers li").last
            await expect(row.locator("span")).to_have_text(re.compile(r"remark 10001, at 00:00:\d\d"))
            async with page.expect_response(lambda it: "/audio?" in it.url) as clip:
                await row.get_by_role("button", name="Hear").click()
            assert (await clip.value).ok and REMARK in (await clip.value).url

            if how == "named":
                await enter(page, "[aria-label='Name of talker 10001']", "Bob")
            else:
                await row.get_by_role("button", name="Merge").click()
                await page.select_option(".question select", "1")
                await answer(page, "Merge")
            names = ["Ada", "Bob" if how == "named" else "Ada"]
            await expect(page.locator("#lines b")).to_have_text(names)
            assert set(re.findall(r"\] (\w+):", await exported_transcript(page))) == set(names)

            await page.locator("#lines li").last.get_by_role("button", name="Correct").click()
            await page.select_option(".question select", label="Someone")
            await answer(page, "Save")
            await expect(page.locator("#lines b")).to_have_text(["Ada", "Someone"])

    asyncio.run(story())


def test_what_an_erasure_leaves_in_doubt_is_asked_in_the_pages_own_terms(hall):
    async def story():
        async with meeting_of(hall, "701", "702", REMARK) as (page, owner):
            await hall.close(owner)
            await hall.transcript(owner)
            for number, name in (("1", "Ada"), ("2", "Bob"), ("10001", "Ada")):
                await owner.request("PATCH", *hall.meeting, "talkers", number, body={"name": name})
            await page.click("a.card")
            await page.locator("#lines li").first.get_by_role("button", name="Correct").click()
            assert await texts(page, ".question option") == ["Ada (talker 1)", "Bob", "Ada (remark 10001)", "Someone"]
            await answer(page, "Cancel")

            await page.locator("#talkers li").first.get_by_role("button", name="Erase").click()
            await answer(page, "Erase")
            await expect(page.locator("#doubts li p")).to_have_text(
                [re.compile(r"^Sound from 00:00:\d\d to 00:00:\d\d, under Someone \(remark 10001\), may ")]
            )
            await expect(page.locator("#notice")).to_contain_text("In doubt")
            assert "micmesh" not in await page.inner_text("#notice")
            await expect(page.locator("#progress")).to_contain_text("withheld")
            await page.click("[aria-label='Hear Bob']")
            await expect(page.locator("#notice")).to_contain_text("withheld")

    asyncio.run(story())
