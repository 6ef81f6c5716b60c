"""In Chromium: the page says what an erasure takes before it is ordered, and shows what is left of the talker."""

import asyncio
from zipfile import ZipFile

import pytest
from msgspec.structs import replace
from playwright.async_api import Page, expect

from micmesh.client import Client
from micmesh.events import Frame
from tests.gateway.scripted_room import ScriptedRoom
from tests.proxy.chromium import answer, needs_chromium
from tests.proxy.talking_venue import eventually, hall, servers
from tests.proxy.test_pages_after_an_erasure import REMARK, _unjudged_remarks, meeting_of

__all__ = ["_unjudged_remarks", "hall", "servers"]

pytestmark = [pytest.mark.slow, needs_chromium]


async def close_and_show(hall, page: Page, owner: Client) -> None:
    await hall.close(owner)
    await hall.transcript(owner)
    await page.click("a.card")
    await expect(page.locator("#lines b").first).to_be_visible()


async def keep_the_one_doubt(page: Page) -> None:
    await expect(page.locator("#doubts li")).to_have_count(1)
    await page.locator("#doubts").get_by_role("button", name="Keep").click()
    await answer(page, "Keep")
    await expect(page.locator("#doubts")).to_be_hidden()


def test_a_stream_that_is_kept_leaves_its_talker_a_row_that_works(hall) -> None:
    """PA1 and WD2."""

    async def story() -> None:
        async with meeting_of(hall, "701", "702") as (page, owner):
            for action in ("mute", "unmute"):
                await owner.request("POST", *hall.meeting, action)
            await hall.wait(32)
            await hall.say("701")
            await close_and_show(hall, page, owner)

            await page.click("[aria-label='Erase Talker 1']")
            await expect(page.locator(".question")).to_contain_text("0 s of their speech will go")
            await page.locator(".question [type=checkbox]").first.check()
            await expect(page.locator(".question")).to_contain_text("3 s of their speech will go")
            assert "of the room track" in await answer(page, "Erase")
            await keep_the_one_doubt(page)

            row = page.locator("#talkers li").first
            for button in ("Hear", "Merge", "Erase"):
                await expect(row.get_by_role("button", name=button)).to_be_visible()
            await expect(row.locator("input")).to_be_editable()
            await expect(row.locator("span")).not_to_contain_text("erased")

    asyncio.run(story())


@pytest.mark.parametrize("is_ticked", [False, True])
def test_a_remark_that_the_room_has_linked_goes_only_if_it_is_ticked(hall, is_ticked: bool) -> None:
    async def story() -> None:
        async with meeting_of(hall, "701", REMARK) as (page, owner):

            async def talkers() -> list[list[str]]:
                return [talker["streams"] for talker in (await owner.request("GET", *hall.meeting))["talkers"].values()]

            async def is_linked() -> bool:
                return len(await talkers()) == 1

            (own,), (remark,) = await talkers()
            hall.room.link(remark, own)
            await eventually(is_linked)
            await close_and_show(hall, page, owner)

            await page.click("[aria-label='Erase Talker 1']")
            await page.locator(".question [type=checkbox]").set_checked(is_ticked)
            async with page.expect_response(lambda response: response.request.method == "DELETE"):
                await answer(page, "Erase")
            if not is_ticked:
                await keep_the_one_doubt(page)
            left = {line["stream"] for line in await hall.transcript(owner)}
            assert left == (set() if is_ticked else {remark})

    asyncio.run(story())


async def exported_names(page: Page) -> set[str]:
    """Returns the names of the sound files that the export has for people."""
    async with page.expect_download() as download:
        await page.click("[data-do=export]")
    with ZipFile(await (await download.value).path()) as files:
        names = {name.rpartition("/")[2] for name in files.namelist()}
    return {name for name in names if name.endswith(".wav") or name.startswith("talker-")}


def test_a_line_that_was_given_away_is_one_doubt_and_leaves_no_silent_file(hall) -> None:
    """PA11."""

    async def story() -> None:
        async with meeting_of(hall, "701") as (page, owner):
            await hall.wait(32)
            await hall.say("702")
            await close_and_show(hall, page, owner)
            line = (await hall.transcript(owner))[1]
            await owner.request("PATCH", *hall.meeting, "transcript", line["id"], body={"talker": 1})

            await page.click("[aria-label='Erase Talker 2']")
            await answer(page, "Erase")
            await keep_the_one_doubt(page)
            assert {name for name in await exported_names(page) if name.endswith(".wav")} == {"Mix.wav", "Talker 1.wav"}

    asyncio.run(story())


@pytest.mark.parametrize("speaks_again", [False, True])
def test_an_erased_talker_has_a_file_only_if_they_have_spoken_since(hall, monkeypatch, speaks_again: bool) -> None:
    """PA6. Once they have left, their stream goes on for some seconds with sound that no head has judged."""

    def unjudged(room: ScriptedRoom, stream: str, _: bool, make=ScriptedRoom._next_frame) -> Frame:
        return replace(make(room, stream, True), active=0.5)

    async def story() -> None:
        async with meeting_of(hall, "701", "702") as (page, owner):
            await eventually(lambda: owner.request("DELETE", *hall.meeting, "talkers", "1"))
            with monkeypatch.context() as patches:
                if not speaks_again:
                    patches.setattr(ScriptedRoom, "_next_frame", unjudged)
                hall.room.begin(stream := hall.room.id_for("701") + "-2")
                await hall.wait(48)
                hall.room.end(stream)
            await hall.say("703")
            await close_and_show(hall, page, owner)
            names = await exported_names(page)
            assert "talker-3.flac" in names and ("talker-1.flac" in names) == speaks_again

    asyncio.run(story())
