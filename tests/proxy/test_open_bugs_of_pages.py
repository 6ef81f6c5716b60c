"""Open bugs of the pages and what they ask of a proxy. Each has a page in journal/bugs."""

import asyncio
import re
from contextlib import suppress
from functools import partial

import pytest
from playwright.async_api import expect

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.proxy.transcripts import library
from tests.open_bugs import BugError, demand
from tests.proxy.chromium import needs_chromium
from tests.proxy.talking_venue import SECRET, eventually, hall, servers
from tests.proxy.test_crossing_transcripts import one_line
from tests.proxy.test_erasing_on_the_page import close_and_show
from tests.proxy.test_pages_after_an_erasure import REMARK, _unjudged_remarks, meeting_of

__all__ = ["_unjudged_remarks", "hall", "servers"]

pytestmark = pytest.mark.slow
BUDGET = {"text": "budget"}


@pytest.mark.xfail(strict=True, raises=BugError, reason="AX7: each proxy compares `was` with its own reading")
def test_of_two_corrections_that_cross_at_most_one_is_confirmed(hall, monkeypatch) -> None:
    correct, both_have_read = library.Library.correct, asyncio.Barrier(2)

    async def once_both_have_read(*arguments):
        await both_have_read.wait()
        return await correct(*arguments)

    async def story() -> None:
        async with hall.running(), hall.proxy() as one, hall.proxy() as other:
            clients = Client(one, SECRET), Client(other, SECRET)
            await one_line(hall, clients[0])
            for client in clients:
                (line,) = await hall.transcript(client)
            monkeypatch.setattr(library.Library, "correct", once_both_have_read)
            path = *hall.meeting, "transcript", line["id"]
            corrections = (
                client.request("PATCH", *path, body={"text": text, "was": line["text"]})
                for client, text in zip(clients, ("budget", ""), strict=True)
            )
            answers = await asyncio.gather(*corrections, return_exceptions=True)
            demand(any(isinstance(answer, InputError) for answer in answers), answers)

    asyncio.run(story())


@pytest.mark.xfail(strict=True, raises=BugError, reason="PA8: all the words must be in the title, or all in the speech")
def test_a_search_for_a_word_of_the_title_and_a_spoken_one_finds_the_meeting(hall) -> None:
    async def story() -> None:
        async with hall.running(), hall.proxy() as url:

            async def finds(words: str) -> bool:
                answers = [await client.request("GET", path, q=words) for path in ("meetings", "transcripts")]
                return any(meeting["id"] == hall.meeting[-1] for answer in answers for meeting in answer["meetings"])

            await one_line(hall, client := Client(url, SECRET))
            (line,) = await hall.transcript(client)
            await eventually(lambda: client.request("PATCH", *hall.meeting, "transcript", line["id"], body=BUDGET))
            for word in ("board", "budget"):
                await eventually(partial(finds, word))
            demand(await finds("board budget"))

    asyncio.run(story())


@needs_chromium
@pytest.mark.xfail(strict=True, raises=BugError, reason="PA9: the dialog does not say which name stays")
def test_the_dialog_for_merging_two_named_talkers_speaks_of_their_names(hall) -> None:
    async def story() -> None:
        async with meeting_of(hall, "701", "702") as (page, owner):
            for number, name in ("1", "Ada"), ("2", "Bob"):
                await owner.request("PATCH", *hall.meeting, "talkers", number, body={"name": name})
            await page.click("a.card")
            await page.click("[aria-label='Merge Ada']")
            question = await page.inner_text(".question")
            demand(re.search(r"\b(name|called)", question), question)

    asyncio.run(story())


@needs_chromium
def test_the_dialog_for_erasing_in_an_open_meeting_says_that_later_speech_is_recorded(hall) -> None:
    """PA3."""

    async def story() -> None:
        async with meeting_of(hall, "701") as (page, _):
            await page.click("a.card")
            await page.click("[aria-label='Erase Talker 1']")
            await expect(page.locator(".question")).to_contain_text("recorded again, unless you mute the room")

    asyncio.run(story())


@needs_chromium
@pytest.mark.xfail(strict=True, raises=BugError, reason="PA7: only the export's own notes say so")
def test_the_page_says_that_an_open_meetings_export_is_partial(hall) -> None:
    async def story() -> None:
        async with meeting_of(hall, "701") as (page, _):
            await page.click("a.card")
            async with page.expect_download():
                await page.click("[data-do=export]")
            demand(re.search(r"(?i)export.*(partial|so far|not whole|incomplete)", await page.inner_text("body")))

    asyncio.run(story())


@needs_chromium
@pytest.mark.xfail(strict=True, raises=BugError, reason="PA10: the page shows the API's refusal as it is")
def test_the_page_refuses_an_export_with_a_doubt_in_its_own_words(hall) -> None:
    async def story() -> None:
        async with meeting_of(hall, "701", REMARK) as (page, owner):
            talkers = (await owner.request("GET", *hall.meeting))["talkers"].values()
            (own,), (remark,) = (talker["streams"] for talker in talkers)
            hall.room.link(remark, own)
            await close_and_show(hall, page, owner)
            with suppress(InputError):  # it leaves a doubt
                await owner.request("DELETE", *hall.meeting, "talkers", own)
            await expect(page.locator("#doubts li")).to_have_count(1)
            await page.click("[data-do=export]")
            await expect(notice := page.locator("#notice")).not_to_be_empty()
            demand("micmesh " not in await notice.inner_text(), await notice.inner_text())

    asyncio.run(story())
