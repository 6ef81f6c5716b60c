"""Captions on a phone: the feed's size and its readers, and the page in Chromium."""

import asyncio
import json
import socket
import time
from pathlib import Path
from random import Random
from typing import Any

import aiohttp
import pytest
from yarl import URL

from micmesh.client import Client
from micmesh.client.lines import ENGLISH_ONLY
from micmesh.orders.facts import Erase
from micmesh.orders.takes import UNLABELLED
from micmesh.proxy import programs
from micmesh.proxy.captions.board import TICK_S, CaptionBoard
from micmesh.proxy.captions.jobs import TROUBLE
from micmesh.proxy.meetings.hidden import Hidden, hidden_in
from tests.gateway.scripted_room import ScriptedRoom, until_connected, venue
from tests.gateway.test_live_api import UPGRADE
from tests.proxy.chromium import (
    accessibility_faults,
    browser,
    enter,
    look_at,
    needs_chromium,
    shoot,
    texts,
    until,
)
from tests.proxy.earlier import Meeting, Talker, room_of, view_of
from tests.proxy.recognisers import script_captions, spoken

OVERHEAD_BYTES = 4 + 22 + 2 * 66  # of a message: WebSocket, TLS, and its TCP segment and acknowledgement on Ethernet
CURRENT = "rooms", "aspen", "meetings", "current"
READERS = 500
SPY = """URL.createObjectURL = (blob) => ((window.saved = blob), "#"); HTMLAnchorElement.prototype.click = () => {};
navigator.wakeLock.request = async (kind) => (window.locked = kind)"""


async def feed_url(operator: Client) -> URL:
    """What the page that the QR code leads to would open."""
    page = URL((await operator.request("GET", *CURRENT, "invitation"))["url"])
    return page.with_path("/v1/rooms/aspen/captions").with_query(page.fragment)


class Reader:
    def __init__(self) -> None:
        self.lines: list[str] = []
        self.drafts: dict[str, str] = {}

    def apply(self, text: bytes | str) -> None:
        if (message := json.loads(text)).get("reset"):
            self.lines, self.drafts = [], {}
        for stream, _, line in message.get("lines", []):
            self.lines.append(line)
            self.drafts.pop(stream, None)
        for stream, (kept, rest) in message.get("drafts", {}).items():
            self.drafts[stream] = self.drafts.get(stream, "")[:kept] + rest


@pytest.mark.parametrize("erased", ["nothing", "before the restart", "after the restart", "after the first new line"])
def test_a_phone_keeps_its_lines_across_a_restart_of_the_proxy_unless_one_may_have_been_erased(erased: str) -> None:
    """It drops them when it is sent another edition. The new board has none of them."""
    meeting, old, new = view_of("m", "aspen", "Board", 0, 1), CaptionBoard(), CaptionBoard()
    old.tick(None)
    old.add(spoken(10, 12, "1", "before", True))
    old.tick(meeting)
    editions = {json.loads(old.snapshot())["edition"]}
    for step in ("before the restart", "after the restart", "a new line", "after the first new line"):
        new.hidden = [Hidden(-1, 9, 13)] if step == erased else new.hidden
        if step == "a new line":
            new.add(spoken(20, 22, "1", "after", True))
        if (message := json.loads(new.tick(meeting) or b"{}")).get("reset"):
            editions.add(message["edition"])
    assert (len(editions) == 1) == (erased == "nothing")


def test_after_a_restart_no_phone_keeps_its_lines_until_the_archive_has_said_what_is_deleted() -> None:
    def edition(board: CaptionBoard) -> str:
        board.tick(meeting)
        return str(json.loads(board.snapshot())["edition"])

    meeting, old, new = view_of("m", "aspen", "Board", 0, 1), CaptionBoard(), CaptionBoard()
    old.add(spoken(10, 12, "1", "before", True))
    missed_the_deletion = edition(old)
    old.hidden = [Hidden(-1, 9, 13)]
    obeyed_it, new.is_unsure = edition(old), True
    assert edition(new) not in (missed_the_deletion, obeyed_it)
    new.hidden, new.is_unsure = old.hidden, False
    assert edition(new) == obeyed_it


def test_a_proxy_that_captioned_before_the_archive_answered_then_has_the_edition_that_the_next_will_have() -> None:
    meeting, board, following = view_of("m", "aspen", "Board", 0, 1), CaptionBoard(), CaptionBoard()
    board.is_unsure = True
    board.add(spoken(10, 12, "1", "meanwhile", True))
    board.tick(meeting)
    board.is_unsure = False
    message = json.loads(board.tick(meeting) or b"{}")
    assert message.get("edition") == json.loads(following.tick(meeting) or b"{}")["edition"] and message["lines"]


@pytest.mark.slow
def test_a_phrase_that_is_spoken_while_the_proxy_restarts_is_captioned(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(Path(__file__).parents[2])  # where the child process finds the recogniser

    room, recogniser = ScriptedRoom(now=time.time()), "tests.proxy.recognisers:Stopwatch"

    def speak(stream: str) -> None:
        room.now = max(room.now, time.time() + 1)
        room.begin(stream)
        room.advance(32)
        room.end(stream)

    async def captioned_up_to(stream: str) -> set[str]:
        async with venue(room, state=tmp_path, recogniser=recogniser) as access, aiohttp.ClientSession() as session:
            phone, streams = await session.ws_connect(await feed_url(Client(access.url))), set[str]()
            await until_connected(room)
            speak(stream)
            while stream not in streams:
                streams |= {line[0] for line in (await phone.receive_json()).get("lines", [])}
            return streams

    async def story() -> set[str]:
        await captioned_up_to("1")
        speak("2")
        return await captioned_up_to("3")

    assert "2" in asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("secret", [None, "the venue's secret"])
def test_a_phrase_that_a_restart_of_the_proxy_cuts_is_captioned_whole_and_no_line_twice_with_the_archive_away(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, secret: str | None
) -> None:
    """The talker says 3 s in every 4, and has done so for longer than the gateway's memory."""
    monkeypatch.chdir(Path(__file__).parents[2])
    room, recogniser = ScriptedRoom(now=time.time() + 1), "tests.proxy.recognisers:Stopwatch"
    room.begin("1")
    room.advance(20 * 64)
    began_at, lines = room.now, list[tuple[int, str]]()

    def noted_until() -> float:
        file = tmp_path / "captions.json"
        return float(json.loads(file.read_text())["aspen"]["read"].get("1-*", [[0, 0]])[-1][1]) if file.exists() else 0

    async def caption(slots: int, phrases: int) -> None:
        async with (
            venue(room, secret, state=tmp_path, recogniser=recogniser) as access,
            aiohttp.ClientSession() as session,
        ):
            phone = await session.ws_connect(await feed_url(Client(access.url, secret)))
            await until_connected(room)
            room.advance(slots)
            async with asyncio.timeout(60):
                while not (lines and lines[-1][0] == phrases - 1):
                    sent = (await phone.receive_json()).get("lines", [])
                    lines.extend((round((start - began_at) / 4.096), text) for _, start, text in sent if text)
                while noted_until() < began_at + 4.096 * (phrases - 1):
                    await asyncio.sleep(0.01)

    async def story() -> None:
        await caption(2 * 64 + 24, 2)
        room.archive_is_up = False
        room.advance(3 * 64)
        room.clock = lambda: room.now  # so that a new token is younger than that sound
        await caption(64, 6)

    asyncio.run(story())
    assert [(phrase, int(text[0]) >= 3) for phrase, text in lines] == [(phrase, True) for phrase in range(6)]


def test_a_phone_drops_an_earlier_proxys_erased_line_though_the_new_one_has_caught_up_on_an_older_phrase() -> None:
    meeting, board = view_of("m", "aspen", "Board", 0, 1), CaptionBoard()
    board.goes_on = True
    board.add(spoken(10, 19, "2", "a long phrase that the restart cut", True))
    board.tick(meeting)
    edition = json.loads(board.snapshot())["edition"]
    board.hidden = [Hidden(1, 12, 14)]
    assert json.loads(board.tick(meeting) or b"{}").get("edition", edition) != edition


def test_eight_talkers_whose_drafts_never_settle_take_under_10_kbps_and_lose_no_line() -> None:
    board, reader, meeting, random = CaptionBoard(), Reader(), view_of("m", "aspen", "Babble", 0, 1), Random(0)
    said, sent_bytes, ticks = [], 0, 200
    for tick in range(ticks):
        for talker in range(8):
            age = (tick + talker) % 8 + 1  # 16 characters a second
            board.add(caption := spoken(1e9, 1e9, str(10**15 + talker), random.randbytes(4 * age).hex(), age == 8))
            said += [caption.text] * caption.final
        message = board.tick(meeting)
        assert message
        reader.apply(message)
        sent_bytes += len(message) + OVERHEAD_BYTES
    assert 8 * sent_bytes / (ticks * TICK_S) < 10_000
    assert reader.lines == said and len(reader.drafts) >= 4
    (late := Reader()).apply(board.snapshot())
    assert (late.lines, late.drafts) == (reader.lines, reader.drafts)


def test_an_erased_talker_a_deleted_span_and_an_earlier_meeting_leave_every_screen() -> None:
    room = room_of(Meeting("m", "aspen", "Board", 0, 1, talkers={1: Talker(["1"], erased_at=7), 2: Talker(["2"])}))
    board, reader, meeting = CaptionBoard(), Reader(), room.latest
    for start, stream, text in [(1, "1", "secret"), (2, "2", "leaked"), (4, "2", "public"), (6, "1", "sec")]:
        board.add(spoken(start, start + 2, stream, text, start < 6))
    reader.apply(board.tick(meeting) or "{}")
    board.hidden = hidden_in(room, meeting)
    board.add(spoken(6, 8, "1", "secret too", True))
    board.add(spoken(9, 10, "1", "later", True))
    reader.apply(board.tick(meeting) or "{}")
    assert (reader.lines, reader.drafts) == (["leaked", "public", "later"], {})
    board.hidden = [*board.hidden, Hidden(-1, 1, 3)]
    reader.apply(board.tick(meeting) or "{}")
    assert reader.lines == ["public", "later"]
    board.add(spoken(11, 12, "2", "last words", True))
    reader.apply(board.tick(view_of("n", "aspen", "Next", 20, 1)) or "{}")
    assert reader.lines == []


def test_a_meeting_that_opens_at_once_shows_none_of_the_last_ones_words() -> None:
    board, reader, meeting = CaptionBoard(), Reader(), view_of("n", "aspen", "Next", 20, 1)
    board.add(spoken(19.4, 19.98, "1", "last words", True))
    board.add(spoken(19.93, 20.02, "2", "oh", False))
    board.add(spoken(19.97, 21, "3", "first words", True))
    reader.apply(board.tick(meeting) or "{}")
    assert (reader.lines, reader.drafts) == (["first words"], {})


def test_a_deleted_streams_words_go_though_they_have_its_id_from_before_a_takeover() -> None:
    room = room_of(Meeting("m", "aspen", "Board", 0, 1))
    board, reader, meeting = CaptionBoard(), Reader(), room.latest
    board.add(spoken(10, 12, "1-a", "secret", True))
    board.add(spoken(10, 12, "2-a", "public", True))
    reader.apply(board.tick(meeting) or "{}")
    room.ledger.add(Erase("m", UNLABELLED, ((0, 20),), "1-b"))
    board.hidden = hidden_in(room, room.latest)
    reader.apply(board.tick(meeting) or "{}")
    assert reader.lines == ["public"]


@pytest.mark.slow
def test_one_recogniser_serves_500_readers(monkeypatch: pytest.MonkeyPatch) -> None:
    script_captions(monkeypatch, [("1", "hello", True)])
    started, start = list[tuple[str, ...]](), asyncio.create_subprocess_exec

    def count(*words: str, **options: Any) -> Any:
        started.append(words)
        return start(*words, **options)

    async def read(session: aiohttp.ClientSession, url: URL) -> None:
        async with session.ws_connect(url) as feed:
            while "hello" not in await feed.receive_str():
                pass

    async def story() -> None:
        connector = aiohttp.TCPConnector(limit=0)
        async with venue(ScriptedRoom()) as access, aiohttp.ClientSession(connector=connector) as session:
            url = await feed_url(Client(access.url))
            await asyncio.gather(*(read(session, url) for _ in range(READERS)))

    monkeypatch.setattr(asyncio, "create_subprocess_exec", count)
    asyncio.run(story())
    assert sum("captions" in words for words in started) == 1


def test_a_reader_who_never_reads_is_dropped_and_holds_up_nobody(monkeypatch: pytest.MonkeyPatch) -> None:
    flood = "import json, time\nfor n in range(1500):\n print(json.dumps(dict(start=9e9, end=9e9, stream='1', "
    flood += "talker='1', "
    flood += "text=f'{n:1000}', final=True)), flush=True); time.sleep(0.0005)\ntime.sleep(600)"
    script_captions(monkeypatch, [])
    monkeypatch.setattr(programs, "MICMESH", [*programs.MICMESH[:2], flood])

    async def story() -> None:
        async with venue(ScriptedRoom()) as access, aiohttp.ClientSession(access.url) as session:
            with socket.socket() as stuck:
                stuck.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
                stuck.connect((access.host, access.port))
                stuck.sendall(b"GET /v1/rooms/aspen/captions HTTP/1.1\r\n" + UPGRADE)
                feed, reader = await session.ws_connect("/v1/rooms/aspen/captions"), Reader()
                while len(reader.lines) < 1500:
                    reader.apply(await feed.receive_str())
                stuck.settimeout(30)
                backlog = await asyncio.to_thread(lambda: sum(map(len, iter(lambda: stuck.recv(65536), b""))))
                assert backlog < 1_000_000

    asyncio.run(story())


@pytest.mark.slow
@needs_chromium
def test_the_page_on_a_phone(monkeypatch: pytest.MonkeyPatch) -> None:
    said = [(str(700 + n // 2 % 2), f"This is <i>line</i> number {n} of the meeting.", True) for n in range(30)]
    script_captions(monkeypatch, [*said, ("700", "And now", False)])
    at_end = "(m => m.scrollHeight - m.scrollTop - m.clientHeight < 2)(document.querySelector('main'))"
    size = "parseFloat(getComputedStyle(document.querySelector('#lines p')).fontSize)"

    async def story() -> None:
        async with venue(room := ScriptedRoom(now=time.time()), "sesame") as access, browser() as page:
            owner = Client(access.url, "sesame")
            for stream in ("700", "701"):
                room.begin(stream)
                room.advance()
            await page.set_viewport_size({"width": 390, "height": 844})
            invitation = await owner.request("GET", *CURRENT, "invitation")
            await page.add_init_script(SPY)
            await page.goto(invitation["site"])
            await enter(page, "input", "0")
            await until(page, "document.querySelector('#state').textContent.includes('No open meeting')")
            assert await accessibility_faults(page) == {} and "English" in (await texts(page, "#about"))[0]
            await shoot(page, "code")
            await page.keyboard.press("Backspace")
            await enter(page, "input", invitation["code"].lower().replace("-", " "))
            await until(page, "document.querySelector('#drafts')?.textContent.includes('And now')")
            await owner.request("PATCH", *CURRENT, "talkers", "2", body={"name": "Ada"})
            await until(page, "document.querySelector('#lines').textContent.includes('Ada')")
            assert (await texts(page, "#lines b:not([hidden]) span"))[:3] == ["Talker 1", "Ada", "Talker 1"]
            assert said[-1][1] in (await texts(page, "#lines p"))[-1]
            assert await page.evaluate(at_end) and await page.evaluate(size) >= 24
            await look_at(page, "captions")
            await page.set_viewport_size({"width": 390, "height": 844})
            await page.click("#save")
            saved = await until(page, "window.saved?.text()")
            assert saved.count("Ada") == 7 and all(text in saved for _, text, _ in said)
            assert await page.evaluate("window.locked") == "screen"
            for scheme in ("light", "dark"):
                await page.emulate_media(color_scheme=scheme)
                assert await accessibility_faults(page) == {}

            for _ in range(3):
                await page.click("#larger")
            await page.reload()
            await until(page, f"{size} >= 60 && {at_end}")
            assert await page.evaluate("[innerWidth, document.querySelector('main').scrollWidth]") == [390, 390]
            await page.evaluate(
                "new Promise(requestAnimationFrame).then(() => document.querySelector('main').scroll(0, 0))"
            )
            await page.click("#latest")
            await until(page, at_end)

            await owner.request("POST", *CURRENT, "close")
            await until(page, "document.querySelector('#state').textContent.includes('has ended')")
            *finished, cut_short = await texts(page, "#lines p")
            assert len(finished) == 30 and cut_short.endswith("And now …")

    asyncio.run(story())


@pytest.mark.slow
def test_a_quiet_feed_has_a_heartbeat(monkeypatch: pytest.MonkeyPatch) -> None:
    script_captions(monkeypatch, [])

    async def story() -> None:
        async with venue(ScriptedRoom()) as access, aiohttp.ClientSession() as phone:
            feed = await phone.ws_connect(await feed_url(Client(access.url)))
            while await feed.receive_str(timeout=30) != "{}":
                pass

    asyncio.run(story())


def test_the_draft_of_a_recogniser_that_died_stands_until_the_next_replaces_it_but_not_for_ever() -> None:
    board, reader, meeting = CaptionBoard(), Reader(), view_of("m", "aspen", "Board", 0, 1)
    for stream in "12":
        board.add(spoken(10, 11, stream, "I do not", False))
    for _ in range(round(10 / TICK_S)):
        reader.apply(board.tick(meeting) or "{}")
    board.add(spoken(10, 12, "1", "I do not agree", True))
    reader.apply(board.tick(meeting, is_early=True))
    assert (reader.lines, reader.drafts) == (["I do not agree"], {"2": "I do not"})
    for _ in range(round(60 / TICK_S)):
        reader.apply(board.tick(meeting) or "{}")
    assert (reader.lines, reader.drafts) == (["I do not agree", "I do not"], {})


def test_the_draft_of_a_recogniser_that_died_is_finished_as_it_stands_if_no_other_comes(monkeypatch) -> None:
    script_captions(monkeypatch, [("1", "I do not", False)])
    monkeypatch.setattr(programs, "MICMESH", [*programs.MICMESH[:2], programs.MICMESH[2].replace("600", "0")])
    monkeypatch.setattr("micmesh.proxy.captions.live._RESTART_AFTER_S", 600)
    monkeypatch.setattr("micmesh.proxy.captions.board._DRAFT_TICKS", 30)

    async def story() -> None:
        async with venue(ScriptedRoom()) as access, aiohttp.ClientSession(access.url) as session:
            feed, reader = await session.ws_connect("/v1/rooms/aspen/captions"), Reader()
            while not reader.lines:
                reader.apply(await feed.receive_str())
            assert (reader.lines, reader.drafts) == (["I do not"], {})

    asyncio.run(asyncio.wait_for(story(), 60))


@needs_chromium
@pytest.mark.parametrize(("trouble", "named"), [("", "English and German"), (ENGLISH_ONLY, "English")])
@pytest.mark.slow
def test_the_page_names_those_of_the_meetings_languages_that_are_captioned(trouble, named, monkeypatch) -> None:
    script_captions(monkeypatch, [("1", "good morning", True)])
    script = f"print('{TROUBLE.decode()} {trouble}')\n{programs.MICMESH[2]}"
    monkeypatch.setattr(programs, "MICMESH", [*programs.MICMESH[:2], script])

    async def story() -> None:
        async with venue(ScriptedRoom(now=time.time()), "sesame") as access, browser() as page:
            owner = Client(access.url, "sesame")
            await owner.request("PATCH", *CURRENT, body={"languages": ["en", "de"]})
            await page.goto((await owner.request("GET", *CURRENT, "invitation"))["url"])
            await until(page, "document.querySelector('#lines')?.textContent.includes('good morning')")
            assert f"Machine captions, for {named} only." in (await texts(page, "#about"))[0]

    asyncio.run(story())
