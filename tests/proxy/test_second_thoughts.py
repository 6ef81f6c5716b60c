"""Staff change their minds about a meeting or its transcript, and every reader follows."""

import asyncio
import json
import re
import time
from io import BytesIO

import aiohttp
import pytest
from playwright.async_api import expect
from yarl import URL

from micmesh import vital
from micmesh.archive.spans import Missing, Span
from micmesh.archive.stores import Servers
from micmesh.archive.tiers.texts import hour_of
from micmesh.client import Client
from micmesh.client.lines import Vocabulary
from micmesh.orders.facts import ROOM, Clock, Retention
from micmesh.proxy.captions.board import CaptionBoard
from micmesh.proxy.meetings.hidden import hidden_in
from micmesh.proxy.meetings.notes import Seals, key_from
from micmesh.proxy.meetings.room import Room
from micmesh.proxy.transcripts.lines import Line
from micmesh.proxy.transcripts.whole import whole_transcript
from tests.gateway.scripted_room import live_room, venue
from tests.proxy.chromium import browser, needs_chromium
from tests.proxy.knowledge import with_an_archive
from tests.proxy.talking_venue import RECOGNISER, SECRET, Screen, eventually, hall, servers
from tests.proxy.test_transcripts import CORRECTED, HEARD, found

__all__ = ["hall", "servers"]


def texts_of(lines):
    return [it["text"] for it in lines]


async def first_message(screen):
    """Of a link's feed, once that lets it in."""
    async with aiohttp.ClientSession() as session:
        try:
            return await (await session.ws_connect(screen)).receive_json()
        except aiohttp.WSServerHandshakeError:
            return None


@pytest.mark.slow
@pytest.mark.parametrize("hidden", [{"private": True}, {"poster": False}], ids=["private", "off the poster"])
def test_what_was_said_in_private_stays_off_the_rooms_links_once_the_meeting_is_public(hall, hidden):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET), **{"poster": True} | hidden)
            page = URL((await client.request("PUT", "rooms", hall.name, "links", "poster"))["links"]["poster"]["url"])
            feed = page.with_path(f"/v1/rooms/{hall.name}/captions").with_query(page.fragment)
            async with vital.alongside((staff := Screen(hall.name, url)).follow()):
                await eventually(lambda: hall.room.monitor.clients)
                await hall.say("701")
                await eventually(lambda: staff.lines)
                await client.request("PATCH", *hall.meeting, body={key: not it for key, it in hidden.items()})
                assert (await eventually(lambda: first_message(feed)))["lines"] == []
                await hall.wait(16)
                await hall.say("702")
                await eventually(lambda: any(it[0][:3] == "702" for it in staff.lines))
                assert [it[0][:3] for it in staff.lines] == ["701"] * ("poster" in hidden) + ["702"]

                async def posters_lines():
                    return (await first_message(feed))["lines"]

                assert [it[0][:3] for it in await eventually(posters_lines)] == ["702"]

    asyncio.run(story())


@pytest.mark.slow
def test_a_correction_at_a_proxy_with_no_readers_reaches_those_of_another_and_so_does_its_undoing(hall):
    async def story():
        async with hall.running(), hall.proxy() as staffs, hall.proxy() as readers:
            await hall.open(Client(readers, SECRET))
            client = Client(staffs, SECRET)

            async def stored():
                return (await client.request("GET", *hall.meeting, "transcript", details=""))["details"]

            async with vital.alongside((screen := Screen(hall.name, readers)).follow()):
                await eventually(lambda: hall.room.monitor.clients)
                await hall.say("701")
                shown = [*await eventually(lambda: screen.lines)]
                path = *hall.meeting, "transcript", (await eventually(stored))[0]["id"]
                await client.request("PATCH", *path, body={"text": ""})
                await eventually(lambda: not any(it[2] for it in screen.lines))
                await client.request("PATCH", *path, body={"text": None})
                await eventually(lambda: screen.lines == shown)

    asyncio.run(story())


def test_a_phone_that_missed_a_correction_drops_its_lines_and_one_that_dropped_a_line_gets_it_back(tmp_path):
    meeting, board = Room("aspen", tmp_path / "aspen", Seals(key_from(""))).open("Board", 1, 60), CaptionBoard()

    def line(text):
        return Line(meeting.opened_at + 1, meeting.opened_at + 2, "1", text, True, "1", id="a-1")

    board.add(line("a slander"))
    edition = json.loads(board.tick(meeting))["edition"]
    board.revise(line(""), is_correction=True)
    board.tick(meeting)
    assert json.loads(board.snapshot())["edition"] != edition
    board.revise(line("a slander"), is_correction=True)
    assert [it[2] for it in json.loads(board.tick(meeting))["lines"]] == ["a slander"]


@needs_chromium
@with_an_archive
def test_a_phone_that_comes_back_has_a_line_once_though_its_talker_has_changed():
    def feed(socket):
        for lines in [["1", 5, "Hello"]], [["2", 5, "Hello"], ["2", 9, "Goodbye"]]:
            socket.send(json.dumps({"reset": True, "edition": "a", "lines": lines}))

    async def story():
        async with venue(live_room(), SECRET) as access, browser() as page:
            await Client(access.url, SECRET).request(
                "PATCH", "rooms", "aspen", "meetings", "current", body={"poster": True}
            )
            links = (await Client(access.url, SECRET).request("PUT", "rooms", "aspen", "links", "poster"))["links"]
            await page.route_web_socket(re.compile("/captions"), feed)
            await page.goto(links["poster"]["url"])
            await expect(page.locator("#lines p")).to_have_text([re.compile("Hello$"), re.compile("Goodbye$")])

    asyncio.run(story())


@pytest.mark.slow
def test_a_correction_that_is_undone_after_transcribing_again_leaves_a_line(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            path = *hall.meeting, "transcript", (await hall.transcript(client))[0]["id"]
            await client.request("PATCH", *path, body={"text": CORRECTED})
            await client.request("POST", *hall.meeting, "transcript")
            assert texts_of(await hall.transcript(client)) == [CORRECTED]
            await client.request("PATCH", *path, body={"text": None})
            assert texts_of(await hall.transcript(client)) == [HEARD]

    asyncio.run(story())


@pytest.mark.slow
def test_the_transcript_of_a_span_has_no_words_from_outside_it(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            (line,) = await hall.transcript(client)

            async def words(start, stop):
                archive, span = Servers(hall.servers.urls, hall.servers.token), Span(start, stop)
                lines = await whole_transcript(archive, hall.name, span, RECOGNISER, Vocabulary(), Missing())
                return " ".join(it.text for it in lines)

            middle = (line["start"] + line["end"]) / 2
            assert await words(line["start"] - 1, middle + 0.2) == "3 seconds"
            for text, late in ("a very, very long secret seconds no more", "no more"), ("a secret and no more", ""):
                await client.request("PATCH", *hall.meeting, "transcript", line["id"], body={"text": text})
                assert await words(middle + 0.1, line["end"] + 1) == late
                assert await words(line["start"] + 0.1, line["end"] - 0.1) == text

    asyncio.run(story())


@pytest.mark.slow
def test_a_language_that_has_no_model_is_not_taken_for_silence(hall):
    async def story():
        async with hall.running():
            async with hall.proxy(recogniser="moonshine") as url:
                await hall.open(client := Client(url, SECRET), languages=["de"])
                await hall.say("701")
                await hall.close(client)

                async def finished():
                    it = await client.request("GET", *hall.meeting, "transcript")
                    return (it["whole"] or it["lacking"]) and it

                assert not (await eventually(finished))["whole"]
                await client.download(file := BytesIO(), *hall.meeting, "export", files="streams")
                assert b"The transcript lacks words" in file.getvalue()
            async with hall.proxy() as url:
                assert texts_of(await hall.transcript(Client(url, SECRET))) == [HEARD]

    asyncio.run(story())


@pytest.mark.slow
def test_a_transcript_that_an_export_has_made_is_found_and_follows_the_rooms_retention_at_once(hall):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)

            async def is_exported_whole():
                await client.download(file := BytesIO(), *hall.meeting, "export", files="streams")
                return b"MISSING.txt" not in file.getvalue()

            await eventually(is_exported_whole)
            assert await eventually(lambda: found(hall, client, "seconds")) == [HEARD]
            await hall.transcript(client)
            archive = Servers(hall.servers.urls, hall.servers.token)
            await archive.retain(hall.name, 0.001)
            assert (await client.request("GET", *hall.meeting, "transcript"))["lines"] == []

    asyncio.run(story())


def test_a_line_in_a_proxys_memory_goes_as_soon_as_it_is_older_than_the_rooms_retention(hall, monkeypatch):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            await Servers(hall.servers.urls, hall.servers.token).retain(hall.name, 3600)
            assert texts_of(await hall.transcript(client)) == texts_of(await hall.transcript(client)) == [HEARD]
            monkeypatch.setattr(time, "time", lambda now=time.time: now() + 7200)
            monkeypatch.setattr(Servers, "date", lambda *_: asyncio.sleep(0, time.time()))
            assert (await client.request("GET", *hall.meeting, "transcript"))["lines"] == []

    asyncio.run(story())


def test_an_open_meetings_captions_go_when_they_are_older_than_the_rooms_retention(tmp_path):
    room, board = Room("aspen", tmp_path / "aspen", Seals(key_from(""))), CaptionBoard()
    began_at = (meeting := room.open("Board", 1, None)).opened_at
    room.ledger.add(Retention(ROOM, 1, 3600.0))
    for text, at in ("early", began_at + 1), ("late", began_at + 600):
        board.add(Line(at, at + 1, "1", text, True, "1", id=text))
    for after_s, shown in (3000, ["early", "late"]), (3601.1, ["late"]):
        room.ledger.add(Clock(meeting.id, 1, began_at + after_s, 0.0))
        board.hidden = hidden_in(room, room.fresh(meeting))
        board.tick(meeting)
        assert [it[2] for it in json.loads(board.snapshot())["lines"]] == shown


@pytest.mark.slow
@pytest.mark.parametrize("text", ["", "a name was here"])
def test_a_line_that_staff_took_out_stays_out_when_some_of_its_sound_is_erased(hall, text):
    async def story():
        async with hall.running(), hall.proxy() as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            (line,) = await hall.transcript(client)
            await client.request("PATCH", *hall.meeting, "transcript", line["id"], body={"text": text, "talker": 0})
            archive, span = Servers(hall.servers.urls, hall.servers.token), Span(line["start"] - 1, line["end"] + 1)
            await archive.delete(hall.name, span.start, line["start"] + 1)
            await archive.sweep(hall.name)
            (rest,) = await hall.transcript(client)
            assert (rest["text"], rest["speaker"]) == ("", None)
            assert not await whole_transcript(archive, hall.name, span, RECOGNISER, Vocabulary(), Missing())
            stored = await archive.texts(hall.name, hour := hour_of(line["start"]))
            assert not any(b"a name" in it.body for it in stored)

            await client.request("PATCH", *hall.meeting, "transcript", rest["id"], body={"text": None})
            assert texts_of(await hall.transcript(client)) == [rest["heard"]]
            await archive.delete(hall.name, span.start, span.stop)
            await archive.sweep(hall.name)
            assert not any(it.is_wordless for it in await archive.texts(hall.name, hour))

    asyncio.run(story())
