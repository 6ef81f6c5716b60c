"""Corrections, readings and searches that are delayed, cut off, or made where less is known."""

import asyncio
import re
import time
from dataclasses import replace
from unittest.mock import AsyncMock

import aiohttp
import pytest
from playwright.async_api import expect

from micmesh.archive.spans import Missing, Span
from micmesh.archive.stores import Servers
from micmesh.client import Client, UnconfirmedError
from micmesh.commands import captions, meeting_text
from micmesh.common import InputError
from micmesh.proxy.transcripts import library
from micmesh.proxy.transcripts.lines import read_of
from micmesh.proxy.transcripts.whole import stored_script, whole_transcript
from tests.proxy.chromium import needs_chromium
from tests.proxy.knowledge import with_an_archive
from tests.proxy.recognisers import script_captions
from tests.proxy.talking_venue import RECOGNISER, SECRET, eventually, hall, servers
from tests.proxy.test_attendee import CURRENT
from tests.proxy.test_lines import at, script_of
from tests.proxy.test_pages_under_faults import site
from tests.proxy.test_readings import edit, line

__all__ = ["hall", "servers"]


async def one_line(hall, client, **settings):
    await hall.open(client, **settings)
    await hall.say("701")
    await hall.close(client)


def archive_of(hall):
    return Servers(hall.servers.urls, hall.servers.token)


@pytest.mark.slow
def test_a_correction_that_the_archive_did_not_confirm_is_not_called_unsaved(hall, monkeypatch):
    add_texts = Servers.add_texts

    async def unconfirmed(*arguments):
        await add_texts(*arguments)
        raise InputError("no answer")

    async def story():
        async with hall.running(), hall.proxy() as url:
            await one_line(hall, client := Client(url, SECRET))
            (said,) = await hall.transcript(client)
            monkeypatch.setattr(Servers, "add_texts", unconfirmed)
            with pytest.raises(UnconfirmedError, match="may or may not"):
                await client.request("PATCH", *hall.meeting, "transcript", said["id"], body={"text": "budget"})
            assert [it["text"] for it in await hall.transcript(client)] == ["budget"]

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("stalls", ["before reading", "after reading"])
def test_a_proxy_that_stalled_with_a_correction_does_not_undo_a_later_one(hall, monkeypatch, stalls):
    read, has_stalled, goes_on = library.Library.read, asyncio.Event(), asyncio.Event()

    async def stalling(self, meeting, *, afresh=False):
        if not afresh or has_stalled.is_set():
            return await read(self, meeting, afresh=afresh)
        kept = stalls == "after reading" and await read(self, meeting, afresh=True)
        has_stalled.set()
        await goes_on.wait()
        return kept or await read(self, meeting, afresh=True)

    async def story():
        async with hall.running(), hall.proxy() as one, hall.proxy() as other, aiohttp.ClientSession() as session:
            await one_line(hall, client := Client(other, SECRET))
            path = "/".join(["v1", *hall.meeting, "transcript", (await hall.transcript(client))[0]["id"]])

            async def correct(url, text):
                headers = {"Authorization": f"Bearer {SECRET}", "Idempotency-Key": f"the key of {text!r}"}
                async with session.patch(f"{url}/{path}", json={"text": text}, headers=headers) as answer:
                    assert answer.ok

            monkeypatch.setattr(library.Library, "read", stalling)
            first = asyncio.create_task(correct(one, "a password"))
            await has_stalled.wait()
            await correct(other, "a password")
            await correct(other, "")
            goes_on.set()
            await first
            for url in (one, other):
                assert [it["text"] for it in await hall.transcript(Client(url, SECRET))] == [""]

    asyncio.run(story())


def test_lines_that_an_earlier_run_stores_after_transcribing_again_are_given_up():
    late, left, corrected = line("a", "English", 0, 50), line("a", "more", 60, 90), line("a", "typo", 100, 120)
    anew = replace(line("b", "Deutsch", 0, 50), generation=1)
    script = script_of(*(it.packed() for it in (anew, late, left, corrected)), *edit(corrected, "text", "right", 1))
    assert [it.text for it in script.lines if not it.provisional] == ["Deutsch", "right"]
    assert [it.text for it in script.lines if it.provisional] == ["more"]  # its sound may be lost
    assert at(70) not in read_of(left.stream, script.read)
    script.add([replace(line("b", "mehr", 60, 90), generation=1).packed()])
    assert [it.text for it in script.lines] == ["Deutsch", "mehr", "right"]


def test_transcribing_one_meeting_again_gives_up_no_line_of_another():
    (source,) = (other := line("a", "morning", 0, 50)).sources
    other = replace(other, stream="8-1-b", sources=(source._replace(stream="8-1-b"),))
    anew, unstored = (
        replace(line("b", "noon", 500, 550), generation=1),
        replace(line("c", "more", 600, 650), generation=-1),
    )
    assert len(script_of(*(it.packed() for it in (other, anew, unstored))).lines) == 3


@pytest.mark.slow
def test_transcribing_again_begins_a_generation_and_texts_expire_by_the_same_date_as_sound(hall, monkeypatch):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await one_line(hall, client := Client(url, SECRET))
            (said,) = await hall.transcript(client)
            await client.request("POST", *hall.meeting, "transcript")
            await hall.transcript(client)
        now, span = time.time, Span(said["start"] - 1, said["end"] + 1)
        verdicts = await (archive := archive_of(hall)).orders(hall.name)
        monkeypatch.setattr(time, "time", lambda: now() + 40 * 86_400)
        return await stored_script(archive, hall.name, span, verdicts, hall.meeting[-1])

    assert [it.generation for it in asyncio.run(story()).lines] == [1]


@pytest.mark.slow
def test_a_meeting_that_nobody_has_transcribed_is_neither_read_as_english_nor_passed_over_by_a_search(hall):
    async def whole_search(client):
        return (it := await client.request("GET", "transcripts", q="sound"))["whole"] and [it["meetings"]]

    async def story():
        async with hall.running(), hall.proxy() as url:
            began_at, missing = time.time(), Missing()
            await one_line(hall, client := Client(url, SECRET), languages=["de"])
            asked = archive_of(hall), hall.name, Span(began_at, hall.room.now), RECOGNISER, None
            assert not await whole_transcript(*asked, missing) and "meeting export" in missing.unread
            archivist = await client.request("POST", "tokens", body={"who": "Cy", "role": "archive", "room": hall.name})
            assert len(*await eventually(lambda: whole_search(Client(url, archivist["token"])))) == 1
            assert await whole_transcript(*asked, missing := Missing()) and not missing.unread

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
@with_an_archive
def test_a_phone_keeps_the_sentence_that_the_close_cuts(monkeypatch):
    script_captions(monkeypatch, [("1", "we meet on Thursday", False)] * 600, 0.2)
    monkeypatch.setattr("micmesh.proxy.captions.captioning._LAST_WORDS_S", 2)  # its final line never comes

    async def story():
        async with site() as it, it.on_a_phone():
            await expect(it.page.locator("#drafts")).to_contain_text("Thursday")
            await asyncio.sleep(1.5)  # a scripted draft claims the next second, and words from after a close are hidden
            await it.owner.request("POST", *CURRENT, "close")
            await expect(it.page.locator("#state")).to_contain_text("has ended")
            assert "Thursday" in await it.page.inner_text("#lines") and await it.page.is_visible("#save")

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
def test_words_that_are_taken_out_leave_the_rooms_page():
    async def story():
        async with site() as it:
            feeds = []
            await it.page.route_web_socket(re.compile("/captions"), lambda feed: feeds.append(feed))
            await it.open_the_room()
            (feed,) = await eventually(lambda: feeds)
            feed.send('{"reset": true, "lines": [["1", 5, "Hello."], ["1", 6, "A secret."]]}')
            feed.send('{"revised": [[["1", 6, "A secret."], ["1", 6, ""]]], "lines": [["1", 7, "Goodbye."]]}')
            await expect(lane := it.page.locator(".caption i").first).to_contain_text("Goodbye")
            assert await lane.inner_text() == "Hello. Goodbye."

    asyncio.run(story())


@pytest.mark.slow
def test_an_order_to_transcribe_again_acts_once_though_it_comes_twice(hall):
    headers = {"Authorization": f"Bearer {SECRET}", "Idempotency-Key": "once"}

    async def story():
        async with hall.running(), hall.proxy() as url, aiohttp.ClientSession(headers=headers) as session:
            await one_line(hall, client := Client(url, SECRET))
            ids = [(await hall.transcript(client))[0]["id"]]
            for _ in range(2):
                assert (await session.post("/".join([url, "v1", *hall.meeting, "transcript"]))).ok
                ids.append((await hall.transcript(client))[0]["id"])
            assert ids[0] != ids[1] == ids[2]

    asyncio.run(story())


def test_the_commands_search_is_whole_only_if_every_page_was():
    pages = [{"meetings": [], "before": 5, "whole": False}, {"meetings": [], "before": None, "whole": True}]
    assert not asyncio.run(meeting_text._search(AsyncMock(**{"request.side_effect": pages}), "budget"))


def test_a_printed_caption_is_named_by_its_voice(capsys):
    said = replace(line("a", "aye", 0, 50), voice="2")
    captions._Screen({said.stream: "Ada", "2": "Bob"}).show(said)
    assert "Bob: aye" in capsys.readouterr().out


@pytest.mark.slow
def test_corrections_that_reached_only_an_absent_server_lose_to_a_later_one(hall, monkeypatch):
    strays, read = [], Servers.texts

    async def to_one_server(_, __, texts):
        strays.extend(texts)
        raise InputError("no answer")

    async def with_that_server(*arguments):
        return [*await read(*arguments), *strays]

    async def story():
        async with hall.running(), hall.proxy() as one, hall.proxy() as other:
            await one_line(hall, client := Client(one, SECRET))
            path = *hall.meeting, "transcript", (await hall.transcript(client))[0]["id"]
            with monkeypatch.context() as patch:
                patch.setattr(Servers, "add_texts", to_one_server)
                patch.setattr(Servers, "texts", with_that_server)
                for _ in range(2):
                    with pytest.raises(UnconfirmedError):
                        await client.request("PATCH", *path, body={"text": "a password"})
            await Client(other, SECRET).request("PATCH", *path, body={"text": ""})
            await archive_of(hall).add_texts(hall.name, strays)
            assert (await client.request("PATCH", *path, body={"talker": 0}))["text"] == ""

    asyncio.run(story())
