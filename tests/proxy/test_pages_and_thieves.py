"""In Chromium: what a stolen gateway says cannot turn a technician's click against another room."""

import asyncio
import base64
import json
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import pytest
from playwright.async_api import Page

from micmesh.client import Client
from micmesh.protocol.security.identity import Identity, fingerprint
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy
from tests.proxy.chromium import (
    browser,
    enter,
    needs_chromium,
    until,
)
from tests.proxy.test_hostile_gateways import gateway, ok

pytestmark = needs_chromium

ASPEN = "rooms", "aspen", "meetings", "current"
HONEST, THIEFS = (Identity(name).public_key for name in (b"lectern", b"thief"))
NOTE_ORDERS = """window.orders = []; const unnoted = fetch;
window.fetch = (url, options) => unnoted(url, options).finally(
  () => options.method !== "GET" && orders.push(new URL(url, location).pathname)); null"""


def fleet_with(public_key: bytes, its_fingerprint: str) -> dict[str, object]:
    key = base64.b64encode(public_key).decode()
    node = {"fingerprint": its_fingerprint, "public_key": key, "name": "lectern", "node": 0, "alive": True}
    facts = {"version": None, "battery_percent": None, "battery_low": False, "revoked": False}
    room = {"room": "birch", "public_key": key, "fingerprint": "0" * 16, "enrols": True}
    return room | {"members": [node | facts], "waiting": [], "taken": []}


@asynccontextmanager
async def birch_says(resource: str, lie: object) -> AsyncIterator[tuple[Page, Client, str]]:
    """Aspen is honest, and muted."""
    inner, outer, body = free_access(), free_access(), json.dumps(lie).encode()
    async with (
        ScriptedRoom().serving(inner),
        gateway(lambda head: ok(body if f"/{resource} ".encode() in head else b"")) as birch,
        proxy({"aspen": inner.url, "birch": birch}, outer),
        browser() as page,
    ):
        await (owner := Client(outer.url)).request("POST", *ASPEN, "mute")
        yield page, owner, outer.url


@pytest.mark.slow
def test_finding_a_node_of_a_stolen_gateways_unmutes_no_other_room() -> None:
    async def story() -> None:
        lie = fleet_with(HONEST, "../../aspen/meetings/current/unmute?")
        async with birch_says("fleet", lie) as (page, owner, url):
            await page.goto(f"{url}/fleet#birch")
            await until(page, "!!document.querySelector('#members li')")
            await page.evaluate(NOTE_ORDERS)
            await page.click("[aria-label='Find lectern']")
            await until(page, "orders.length")
            assert (await owner.request("GET", *ASPEN))["state"] == "muted"

    asyncio.run(story())


def test_a_stolen_gateway_cannot_have_its_own_key_moved_to_another_room_under_a_true_nodes_fingerprint() -> None:
    async def story() -> None:
        async with birch_says("fleet", fleet_with(THIEFS, fingerprint(HONEST))) as (page, _, url):
            await page.goto(f"{url}/fleet#birch")
            await until(page, "!!document.querySelector('#members li')")
            await page.click("[data-do=move]")
            assert fingerprint(THIEFS) in await page.inner_text(".question")

    asyncio.run(story())


@pytest.mark.slow
def test_naming_a_talker_of_a_stolen_gateways_names_none_of_another_room() -> None:
    async def story() -> None:
        stream: object = {"stream": "../../../../aspen/meetings/current/talkers/1", "nodes": [], "head": None}
        status = {"room": "birch", "troubles": [], "epoch": 1, "streams": [stream]}
        async with birch_says("status", status) as (page, _, url):
            await page.goto(f"{url}/#/room/birch")
            await until(page, "!!document.querySelector('.lane input')")
            await page.evaluate(NOTE_ORDERS)
            await enter(page, ".lane input", "Eve")
            assert (await until(page, "orders[0]")).startswith("/v1/rooms/birch/")

    asyncio.run(story())
