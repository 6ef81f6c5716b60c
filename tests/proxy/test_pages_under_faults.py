"""In Chromium: no page says more than it knows, and each comes back by itself."""

import asyncio
import sys
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from unittest.mock import patch

import numpy as np
import pytest
from playwright.async_api import Page

from micmesh import vital
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.dsp import codec
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Heartbeat, Signal, Sketches
from micmesh.protocol.plan import Group, Plan
from micmesh.proxy import programs
from micmesh.proxy.access.admission import Admission
from micmesh.web.access import RefusalError
from tests.cable import Cable, cable
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy, talker
from tests.proxy.chromium import (
    answer,
    browser,
    needs_chromium,
    texts,
    until,
)
from tests.proxy.recognisers import script_captions
from tests.proxy.test_attendee import CURRENT
from tests.proxy.test_page import EAVESDROP

pytestmark = needs_chromium

STATE = "document.querySelector('.meeting .state, #state')?.textContent"
SHOWN = "document.body.innerText"
LINES = "[...document.querySelectorAll('#lines p')].map((it) => it.lastChild.textContent)"
PRESSED = "[data-hear][aria-pressed=true], [data-do=listen-node][aria-pressed=true]:not([hidden])"
OVERLAPPING = """import json, time
now = time.time()
for n in range(260):  # every tenth phrase is long, and others have finished meanwhile. Some may be anybody's.
    start, stream = now + n - 9 * (n % 10 == 0 and n > 0), str(1 + (n % 10 == 0))
    line = dict(start=start, end=now + n + 1, stream=stream, text=f"line {n}", final=True, sure=n % 7 > 0)
    print(json.dumps(line | {"talker": stream}), flush=True)
time.sleep(600)"""
NOTE_SOCKETS = """window.sockets = [];
window.WebSocket = class extends WebSocket { constructor(url) { super(url); sockets.push(this); } };"""


@dataclass
class Site:
    room: ScriptedRoom
    to_gateway: Cable  # from the proxy
    to_proxy: Cable  # from the page
    owner: Client
    page: Page

    async def open_the_room(self) -> None:
        await self.page.goto(self.to_proxy.url)
        await until(self.page, f"{STATE} === 'Listening' && document.querySelectorAll('.lane').length === 2")
        await self.page.evaluate(EAVESDROP)

    @asynccontextmanager
    async def on_a_phone(self) -> AsyncIterator[Cable]:
        invitation = await self.owner.request("GET", *CURRENT, "invitation")
        async with cable(int(invitation["site"].rpartition(":")[2])) as wifi:
            await self.page.goto(invitation["url"].replace(invitation["site"], wifi.url))
            await until(self.page, "document.querySelector('h1')?.textContent === 'Simulated meeting'")
            yield wifi

    async def plays(self) -> bool:
        await self.page.evaluate("played = []")
        await asyncio.sleep(3)  # in which a socket that was closed would be opened again
        return bool(await self.page.evaluate("played.length"))


async def talk(room: ScriptedRoom) -> None:
    """Six nodes, all heard but the deaf. Each stream has a group of one, which sends its signal."""
    raw = codec.encode((0.2 * np.sin(np.arange(1024) * np.pi / 16)).astype(np.float32), 1e-4)
    for slot in range(10**6):
        await asyncio.sleep(room.now + SLOT_S - time.time())
        room.advance()
        groups = tuple(Group(node, 0, (node,), node) for node in sorted(map(talker, room._next_seq)))
        room.monitor.receive(Heard(0, Heartbeat(Plan(7 + room._epoch, 0, 0, groups), 5), room.now))
        for node in {*range(6)} - room.deaf_nodes:
            room.monitor.receive(Heard(node, Sketches(slot, (), 0, 0, 0), room.now))
            room.monitor.receive(Heard(node, Signal(slot, raw), room.now))


@asynccontextmanager
async def site() -> AsyncIterator[Site]:
    room, inner, outer = ScriptedRoom(now=time.time()).on_the_wall_clock(), free_access(), free_access()
    room.begin("1")
    room.begin("2")
    async with (
        vital.alongside(talk(room)),
        room.serving(inner),
        cable(inner.port) as to_gateway,
        proxy({"aspen": to_gateway.url}, outer),
        cable(outer.port) as to_proxy,
        browser() as page,
    ):
        yield Site(room, to_gateway, to_proxy, Client(outer.url), page)


@pytest.fixture(autouse=True)
def one_caption(monkeypatch: pytest.MonkeyPatch) -> None:
    script_captions(monkeypatch, [("1", "good morning", True)])


@pytest.mark.slow
@pytest.mark.parametrize("fault", [Cable.freeze, Cable.cut])
def test_a_page_that_has_lost_the_proxy_says_neither_muted_nor_well(fault: Callable[[Cable], None]) -> None:
    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await it.page.click("[data-do=mute]")
            await until(it.page, f"{STATE} === 'Muted' && {SHOWN}.includes('all is well')")
            fault(it.to_proxy)
            await it.owner.request("POST", *CURRENT, "unmute")
            shown = await until(it.page, f"{SHOWN}.includes('does not answer') && {SHOWN}")
            assert "Muted" not in shown and "all is well" not in shown and "Listening" not in shown
            it.to_proxy.mend()
            await until(it.page, f"{STATE} === 'Listening' && {SHOWN}.includes('nodes heard')")

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("order", ["mute", "unmute"])
def test_the_staffs_pages_claim_no_state_for_a_room_whose_gateway_is_away(order: str) -> None:
    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await it.owner.request("POST", *CURRENT, order)
            it.to_gateway.cut()
            state = await until(it.page, f"{SHOWN}.includes('the gateway does not answer') && {STATE}")
            assert state == {"mute": "Mute not confirmed", "unmute": "Open, but the room is not heard"}[order]
            await it.page.click(".brand")
            assert await until(it.page, "document.querySelector('.room-card dd')?.textContent") == "not confirmed"

    asyncio.run(story())


@pytest.mark.slow
def test_all_is_not_well_while_a_node_has_not_confirmed_a_mute() -> None:
    async def story() -> None:
        async with site() as it:
            it.room.deaf_nodes = {4}
            await it.open_the_room()
            await it.owner.request("POST", *CURRENT, "mute")
            assert "all is well" not in await until(it.page, f"{STATE}.startsWith('Muted on 5 of 6') && {SHOWN}")

    asyncio.run(story())


@pytest.mark.slow
def test_a_second_click_where_mute_was_leaves_the_room_muted() -> None:
    """It may be the second half of a double click, or come from a colleague who saw the room listening."""

    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            place = "(it => [it.x, it.y])(document.querySelector('[data-do=mute]').getBoundingClientRect())"
            before = await it.page.evaluate(place)
            for _ in range(2):
                await it.page.click("[data-do=mute]")
                await until(it.page, f"{STATE} === 'Muted'")
            await asyncio.sleep(1)
            assert (await it.owner.request("GET", *CURRENT))["state"] == "muted"
            assert await until(it.page, f"{STATE} === 'Muted' && {place}") == before
            await it.page.click("[data-do=unmute]:enabled")
            await until(it.page, f"{STATE} === 'Listening'")

    asyncio.run(story())


@pytest.mark.slow
def test_an_unmute_that_was_held_up_does_not_undo_the_mute_that_was_pressed_after_it() -> None:
    """Each order has a connection of its own, so a lost packet or a flood can change their order."""
    holding = """window.unheld = fetch;
    window.fetch = async (url, options) => {
      if (url.endsWith("/unmute")) await new Promise((resolve) => (window.release = resolve));
      const answer = await unheld(url, options);
      if (url.endsWith("mute")) window.answered = [...(window.answered ?? []), url.split("/").pop()];
      return answer;
    }; null"""

    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await it.owner.request("POST", *CURRENT, "mute")
            await it.page.evaluate(holding)
            await until(it.page, f"{STATE} === 'Muted'")
            await it.page.click("[data-do=unmute]:enabled")
            await it.page.click("[data-do=mute]")
            await until(it.page, "window.answered?.length")
            await it.page.evaluate("release()")
            await until(it.page, "answered.includes('unmute')")
            await until(it.page, f"answered.at(-1) === 'mute' && {STATE} === 'Muted'")
            assert (await it.owner.request("GET", *CURRENT))["state"] == "muted"

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("order", ["mute", "close"])
def test_an_open_page_mutes_the_room_though_no_new_connection_gets_through(order: str) -> None:
    async def story() -> None:
        async with site() as it:
            await it.page.add_init_script(NOTE_SOCKETS)
            await it.open_the_room()
            await until(it.page, "sockets.some((it) => it.url.endsWith('/mute') && it.readyState === WebSocket.OPEN)")
            await it.page.evaluate("void (window.fetch = () => new Promise(() => {}))")
            await it.page.click(f"[data-do={order}]")
            if order == "close":
                await answer(it.page, "End")
            while it.room.listening.state.stop is None:
                await asyncio.sleep(0.05)

    asyncio.run(asyncio.wait_for(story(), 120))


@pytest.mark.slow
def test_a_raw_microphone_stops_with_its_lane() -> None:
    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await it.page.click("[data-hear=raw]")
            await until(it.page, "played.length > 10")
            it.room.end("1")
            await until(it.page, "document.querySelectorAll('.lane').length === 1")
            assert not await it.plays()

    asyncio.run(story())


@pytest.mark.slow
@pytest.mark.parametrize("then", ["another meeting", "another node"])
def test_listening_to_a_node_ends_with_its_meeting_or_its_button(then: str) -> None:
    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await it.page.click("[aria-label=node-1]")
            await it.page.click("[data-do=listen-node]")
            await until(it.page, "played.length > 10")
            if then == "another node":
                await it.page.click("[aria-label=node-2]")
            else:
                await it.owner.request("POST", *CURRENT, "close")
                await it.owner.request("POST", *CURRENT[:-1], body={"title": "Next", "retention_days": 1})
                await until(it.page, "document.querySelector('.controls h2').textContent === 'Next'")
            assert not await it.plays() and not await texts(it.page, PRESSED)

    asyncio.run(story())


@pytest.mark.slow
def test_the_rooms_sound_returns_after_its_connection_died_unannounced() -> None:
    async def story() -> None:
        async with site() as it:
            await it.page.add_init_script(NOTE_SOCKETS)
            await it.open_the_room()
            await it.page.click("[data-hear=clean]")
            await until(it.page, "played.length > 10")
            await it.page.evaluate("sockets.forEach((socket) => (socket.onmessage = null)); played = []")
            await until(it.page, "played.length > 10")

    asyncio.run(story())


@pytest.mark.slow
def test_attendees_are_told_neither_muted_nor_nothing_while_the_gateway_is_away() -> None:
    async def story() -> None:
        async with site() as it, it.on_a_phone():
            await until(it.page, f"{LINES}.length && !{STATE}")
            it.to_gateway.cut()
            await until(it.page, f"{STATE}.includes('cannot be heard')")
            with pytest.raises(InputError):
                await it.owner.request("POST", *CURRENT, "mute")
            assert "not confirmed" in await until(it.page, f"{STATE}.includes('mute') && {STATE}")
            assert it.room.listening.state.stop is None
            it.to_gateway.mend()
            await until(it.page, f"{STATE} === 'The room is muted.'")

    asyncio.run(story())


@pytest.mark.slow
def test_a_phone_whose_connection_has_died_unannounced_says_so() -> None:
    async def story() -> None:
        async with site() as it, it.on_a_phone() as wifi:
            await until(it.page, f"{LINES}.length && !{STATE}")
            wifi.freeze()
            await until(it.page, f"{STATE}.includes('lost')")
            wifi.mend()
            await until(it.page, f"!{STATE}")

    asyncio.run(story())


@pytest.mark.slow
def test_a_phone_that_reconnects_keeps_every_line(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(programs, "MICMESH", [sys.executable, "-c", OVERLAPPING])

    async def story() -> None:
        async with site() as it, it.on_a_phone() as wifi:
            before = await until(it.page, f"{LINES}.length === 260 && {LINES}")
            nameless = "[...document.querySelectorAll('#lines b span')].filter((it) => it.textContent === 'Someone')"
            await until(it.page, f"{nameless}.length === {len(range(0, 260, 7))}")
            wifi.cut()
            await until(it.page, f"{STATE}.includes('lost')")
            wifi.mend()
            await until(it.page, f"!{STATE}")
            assert await it.page.evaluate(LINES) == before

    asyncio.run(story())


def test_a_talkers_lane_shows_no_words_that_may_be_anybodys(monkeypatch: pytest.MonkeyPatch) -> None:
    script_captions(monkeypatch, [("1", "from an outage", True, False), ("1", "good morning", True)] * 200, 0.2)

    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await until(it.page, "/morning.*morning/.test(document.querySelector('.caption')?.textContent)")
            assert "outage" not in str(await texts(it.page, ".caption"))

    asyncio.run(story())


@pytest.mark.slow
def test_no_words_stay_in_a_lane_once_its_captions_are_switched_off(monkeypatch: pytest.MonkeyPatch) -> None:
    """An erasure comes through the captions' feed."""
    script_captions(monkeypatch, [("1", "good morning", True)] * 400, 0.2)

    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            await until(it.page, "document.querySelector('.caption')?.textContent.includes('good morning')")
            await it.page.click("[data-do=captions]")
            await asyncio.sleep(0.5)
            assert "morning" not in str(await texts(it.page, ".caption"))

    asyncio.run(story())


@pytest.mark.slow
def test_a_page_whose_token_has_too_many_connections_for_a_while_comes_back_by_itself() -> None:
    async def story() -> None:
        async with site() as it:
            await it.open_the_room()
            with patch.object(Admission, "admit", side_effect=RefusalError(429, "too many connections")):
                await until(it.page, f"{SHOWN}.includes('too many connections')")
            await until(it.page, f"{STATE} === 'Listening'")

    asyncio.run(story())
