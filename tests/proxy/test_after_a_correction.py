"""Exports, pages and feeds follow a correction, whatever comes after it."""

import asyncio
import json
import re
import zipfile
from dataclasses import replace
from io import BytesIO

import pytest
from playwright.async_api import expect

from micmesh import vital
from micmesh.archive.stores import Servers
from micmesh.client import Client, UnconfirmedError
from micmesh.proxy.captions.board import CaptionBoard
from tests.proxy.chromium import browser, needs_chromium
from tests.proxy.talking_venue import SECRET, Screen, eventually, hall, servers
from tests.proxy.test_readings import MEETING, line, shown

__all__ = ["hall", "servers"]


async def give_a_line_away(hall, client, text):
    """The second talker's, to the first."""
    await hall.open(client)
    await hall.say("701")
    await hall.wait(32)
    await hall.say("702")
    await hall.close(client)
    id = (await hall.transcript(client))[1]["id"]
    await client.request("PATCH", *hall.meeting, "transcript", id, body={"talker": 1, "text": text})


async def path_of_a_live_line(hall, client):
    async def stored():
        return (await client.request("GET", *hall.meeting, "transcript", details=""))["details"]

    await eventually(lambda: hall.room.monitor.clients)
    await hall.say("701")
    return *hall.meeting, "transcript", (await eventually(stored))[0]["id"]


@pytest.mark.slow
def test_a_line_that_was_given_away_moves_its_sound_though_it_has_no_words(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await give_a_line_away(hall, client := Client(url, SECRET), "")
            await client.download(file := BytesIO(), *hall.meeting, "export")
            return zipfile.ZipFile(file)

    archive = asyncio.run(story())
    files = {it.partition("/")[2]: archive.read(it) for it in archive.namelist()}
    speakers = [it.split()[7] for it in files["turns.rttm"].splitlines()]
    assert len(speakers) > 1 == len({*speakers}) == files["transcript.vtt"].count(b"-->")


@pytest.mark.slow
@needs_chromium
def test_a_kept_line_of_an_erased_talkers_stream_keeps_its_row(hall):
    async def story():
        async with hall.running(), hall.proxy() as url, browser() as page:
            await give_a_line_away(hall, client := Client(url, SECRET), "kept words")
            with pytest.raises(UnconfirmedError, match="only withheld"):
                await client.request("DELETE", *hall.meeting, "talkers", "2")
            await client.request("POST", *hall.meeting, "settle", body={"erase": False})
            await hall.transcript(client)
            await page.goto((await client.request("POST", *hall.meeting, "guests", body={"who": "Acme"}))["url"])
            row = await page.locator("#lines li", has_text="kept words").element_handle()
            for _ in range(2):
                await page.wait_for_event("response", lambda it: "transcript" in it.url)
            assert await row.evaluate("(it) => it.isConnected")

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
def test_a_posters_reader_keeps_corrected_lines_at_the_close(hall):
    async def story():
        async with hall.running(), hall.proxy() as url, browser() as page:
            await hall.open(client := Client(url, SECRET), poster=True)
            links = (await client.request("PUT", "rooms", hall.name, "links", "poster"))["links"]
            await page.goto(links["poster"]["url"])
            await client.request("PATCH", *await path_of_a_live_line(hall, client), body={"text": "right"})
            await expect(page.locator("#lines p")).to_have_text([re.compile("right$")])
            await hall.wait(32)
            await hall.close(client)
            await expect(page.locator("#state")).to_contain_text(re.compile("has ended|No meeting"))
            assert await page.locator("#lines p").count() == 1 and await page.is_visible("#save")

    asyncio.run(story())


def test_readers_get_a_new_edition_only_once_the_board_has_followed_the_store():
    (board := CaptionBoard()).add(heard := line("a", "wrong", 0, 50))
    board.tick(MEETING)
    board.revise(right := replace(heard, text="right"), is_correction=True)
    assert "edition_now" not in json.loads(board.tick(MEETING))
    board.follow([right], MEETING)
    assert json.loads(board.tick(MEETING)) == {"edition_now": json.loads(board.snapshot())["edition"]}


@pytest.mark.slow
def test_a_feed_gets_a_correction_whose_proxy_stopped_just_after_storing_it(hall, monkeypatch):
    add_texts = Servers.add_texts

    async def add_and_hang(self, room, texts):
        has_stores = await add_texts(self, room, texts)
        return await asyncio.Future() if any("/" in it.key for it in texts) else has_stores

    monkeypatch.setattr(Servers, "add_texts", add_and_hang)

    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            async with vital.alongside((screen := Screen(hall.name, url)).follow()):
                path = await path_of_a_live_line(hall, client)
                async with vital.alongside(client.request("PATCH", *path, body={"text": "right"})):
                    await eventually(lambda: [it[2] for it in screen.lines] == ["right"])

    asyncio.run(story())


@pytest.mark.parametrize("text", ["right", ""])
def test_a_line_that_a_peer_sends_after_its_correction_is_not_shown_again(text):
    heard, board = line("a", "wrong", 0, 50), CaptionBoard()
    board.follow([replace(heard, text=text)], MEETING)
    board.tick(MEETING)
    board.add(heard)
    assert shown(board) == [text] * bool(text)
