"""Open bugs of the pages and what they ask of a proxy. Each has a page in journal/bugs."""

import asyncio
import re
from contextlib import suppress
from functools import partial

import aiohttp
import pytest
from playwright.async_api import expect

from micmesh import vital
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
BUDGET, SEARCHES = {"text": "budget"}, ("meetings", "transcripts")
NOTICE_OF_A_DOUBT = 'document.querySelector("#notice").textContent.match(/.*(decid|doubt|withheld).*/)?.[0]'


@pytest.mark.xfail(strict=True, raises=BugError, reason="AX7: each proxy compares `was` with its own reading")
def test_of_two_corrections_that_cross_one_is_refused(hall, monkeypatch) -> None:
    correct, both_have_read = library.Library.correct, asyncio.Barrier(2)

    async def once_both_have_read(*arguments):
        await vital.within(both_have_read.wait(), 60)
        return await correct(*arguments)

    async def story() -> None:
        async with hall.running(), hall.proxy() as one, hall.proxy() as other, aiohttp.ClientSession() as session:
            await one_line(hall, Client(one, SECRET))
            for url in (one, other):
                (line,) = await hall.transcript(Client(url, SECRET))

            async def status_of(url: str, text: str) -> int:
                """It asks once, since a second try would read the other's correction."""
                path = "/".join([url, "v1", *hall.meeting, "transcript", line["id"]])
                body, headers = {"text": text, "was": line["text"]}, {"Authorization": f"Bearer {SECRET}"}
                async with session.patch(path, json=body, headers=headers) as answer:
                    return answer.status

            monkeypatch.setattr(library.Library, "correct", once_both_have_read)
            statuses = await asyncio.gather(status_of(one, "budget"), status_of(other, ""))
            demand(409 in statuses, statuses)

    asyncio.run(story())


@pytest.mark.xfail(strict=True, raises=BugError, reason="PA8: all the words must be in the title, or all in the speech")
def test_a_search_for_a_word_of_the_title_and_a_spoken_one_finds_the_meeting(hall) -> None:
    async def story() -> None:
        async with hall.running(), hall.proxy() as url:

            async def finds(words: str) -> bool:
                answers = [await eventually(partial(client.request, "GET", path, q=words)) for path in SEARCHES]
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

            async def talkers() -> list[list[str]]:
                return [talker["streams"] for talker in (await owner.request("GET", *hall.meeting))["talkers"].values()]

            async def is_linked() -> bool:
                return len(await talkers()) == 1

            async def leaves_a_doubt() -> bool:
                with suppress(InputError):
                    await owner.request("DELETE", *hall.meeting, "talkers", own)
                return bool((await owner.request("GET", *hall.meeting))["doubts"])

            (own,), (remark,) = await talkers()
            hall.room.link(remark, own)
            await eventually(is_linked)
            await close_and_show(hall, page, owner)
            await eventually(leaves_a_doubt)
            await page.click("[data-do=export]")
            notice = await (await page.wait_for_function(f"() => {NOTICE_OF_A_DOUBT}")).json_value()
            demand("micmesh " not in notice, notice)

    asyncio.run(story())
