"""The technician's page, in Chromium, with two gateways' real fleet endpoints and nodes that really enrol."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest
from aiohttp import web
from playwright.async_api import Page

from micmesh.devices.keys import RosterFile
from micmesh.gateway.api import fleet
from micmesh.gateway.api.monitor import Monitor
from micmesh.gateway.api.recent import Recent
from micmesh.gateway.registrar import Registrar
from micmesh.node.enrolment import Enrolment
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Sketches
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.security.identity import Identity
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.security.roster import Roster, verified
from micmesh.protocol.station import Arrival, Send, Tune
from micmesh.web.alarms import Alarms
from micmesh.web.server import http_protocol, json_response
from tests.cable import cable
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import free_access, proxy
from tests.gateway.staff import no_orders
from tests.ports import listening
from tests.proxy.chromium import (
    answer,
    browser,
    enter,
    look_at,
    needs_chromium,
    texts,
    until,
)
from tests.trust.test_enrolment import name_of

pytestmark = needs_chromium
SECRET = "the secret of a venue with two rooms"
BATTERIES = {"lectern": 81, "table-1": 9, "table-2": None}


class SharedRadio:
    def __init__(self, sent: list[Arrival]) -> None:
        self._sent, self._read = sent, 0

    def receive(self) -> list[Arrival]:
        first, self._read = self._read, len(self._sent)
        return self._sent[first:]

    def send(self, send: Send) -> None:
        self._sent.append(Arrival(send.datagram, 0))

    def fileno(self) -> int:
        raise NotImplementedError

    def tune(self, tune: Tune) -> None:
        raise NotImplementedError

    def rest(self, until_s: float) -> float:
        raise NotImplementedError


class Site:
    def __init__(self, folder: Path) -> None:
        self.folder, self.sent, self.beeps = folder, list[Arrival](), list[str]()
        self.monitors: dict[str, Monitor] = {}
        self.rooms: dict[str, str | None] = {}

    @asynccontextmanager
    async def gateway(self, room: str, secret: str | None = None) -> AsyncIterator[str]:
        identity, access = Identity(room.encode()), free_access(secret)
        keys = Keyring(identity, Roster(room, identity.public_key, 0, b""))
        monitor = self.monitors[room] = Monitor(
            room, Link(GATEWAY_ID, keys, Random(0)), Recent(room, no_orders()), Alarms()
        )
        lobby = fleet.Lobby(SharedRadio(self.sent), RosterFile(self.folder / f"{room}.key"))
        api = fleet.FleetApi(Registrar(keys, Random(0)), lobby, monitor, time.time)

        async def status(_: web.Request) -> web.StreamResponse:
            return json_response(monitor.status(time.time()))

        routes = [*api.routes(), web.get("/v1/rooms/{room}/status", status)]
        async with api.enrolling(), http_protocol(routes, access) as protocol, listening(protocol, access):
            yield access.url

    async def node(self, name: str) -> None:
        """Its time runs five times as fast. `table-2` is never heard by its room."""
        radio = SharedRadio(self.sent)
        node = Enrolment(
            Identity(name.encode()), name, "0.3.0", b"", Random(name), lambda: self.beeps.append(name), name_of("aspen")
        )
        node.battery_percent = BATTERIES[name]
        while True:
            for send in node.step(5 * time.monotonic(), radio.receive()):
                radio.send(send)
            self.rooms[name] = room = node.seat[1].roster.room if node.seat else None
            if node.seat and room and name != "table-2":
                self.monitors[room].receive(Heard(node.seat[0], Sketches(0, (), None, 0, 0), time.time()))
            await asyncio.sleep(0.02)

    async def until(self, name: str, room: str | None) -> None:
        while self.rooms[name] != room:
            await asyncio.sleep(0.02)


async def visit(page: Page, url: str, site: Site) -> None:
    await page.set_viewport_size({"width": 390, "height": 844})
    await page.goto(f"{url}/fleet")
    await until(page, "document.querySelectorAll('#waiting li').length === 3")
    assert await texts(page, "#trust code") == [f"--trust {name_of('aspen')}"]
    await enter(page, "#waiting input", " ".join(map(name_of, BATTERIES)))
    await until(page, "document.querySelector('#members h2').textContent === 'In aspen: 2 of 3 heard'")
    await until(page, "document.querySelector('#members').textContent.includes('battery 9% · version 0.3.0')")
    assert await texts(page, "#members .state") == ["not heard", "low battery", ""]
    assert "low battery: table-1" in site.monitors["aspen"].status(time.time()).troubles
    await look_at(page, "nodes")

    await page.click("[aria-label='Find lectern']")
    await page.get_by_text("lectern was asked").wait_for()
    await page.click("[aria-label='Move table-2']")
    await page.get_by_text("Switch it on in aspen first").wait_for()
    await page.click("[aria-label='Move table-1']")
    await page.select_option(".question select", "birch")
    await answer(page, "Move")
    await site.until("table-1", "birch")
    await until(page, "document.querySelectorAll('#members li').length === 2")
    await page.click("[aria-label='Revoke table-2']")
    await answer(page, "Revoke")
    await site.until("table-2", None)
    await until(page, "document.querySelector('#waiting .state')?.textContent === 'revoked'")
    assert (site.beeps, site.rooms["lectern"]) == (["lectern"], "aspen")


@pytest.mark.slow
def test_a_technician_approves_finds_moves_and_revokes_nodes(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(fleet, "HELLO_EVERY_S", 0)

    async def story() -> None:
        site, access = Site(tmp_path), free_access()
        async with (
            site.gateway("aspen") as aspen,
            site.gateway("birch") as birch,
            proxy({"aspen": aspen, "birch": birch}, access),
            browser() as page,
        ):
            nodes = asyncio.gather(*map(site.node, BATTERIES))
            await visit(page, access.url, site)
            nodes.cancel()

    asyncio.run(story())
    kept = verified(RosterFile(tmp_path / "aspen.key").signed)
    assert kept and [member.name for member in kept.members] == ["lectern"]


@pytest.mark.slow
def test_so_do_they_under_tls_where_the_gateways_have_the_venues_own_secret(tmp_path, monkeypatch):
    """As in `micmesh run` with a token. The proxy offers each gateway only its room's secret."""
    monkeypatch.setattr(fleet, "HELLO_EVERY_S", 0)

    async def story():
        site, access = Site(tmp_path), replace(free_access(SECRET), tls_cert=self_signed(tmp_path / "venue.pem"))
        async with (
            site.gateway("aspen", SECRET) as aspen,
            site.gateway("birch", SECRET) as birch,
            proxy({"aspen": aspen, "birch": birch}, access),
            browser() as first,
        ):
            page = await (await first.context.browser.new_context(ignore_https_errors=True)).new_page()
            await page.goto(f"{access.url}/#token={SECRET}")
            await until(page, "localStorage.token")
            nodes = asyncio.gather(*map(site.node, BATTERIES))
            await visit(page, access.url, site)
            nodes.cancel()

    asyncio.run(story())


def test_a_stranger_who_waits_is_not_approved_with_the_others(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(fleet, "HELLO_EVERY_S", 0)

    async def story() -> None:
        site, access = Site(tmp_path), free_access()
        async with (
            site.gateway("aspen") as aspen,
            proxy({"aspen": aspen}, access),
            browser() as page,
        ):
            nodes = asyncio.gather(*map(site.node, BATTERIES))
            await page.goto(f"{access.url}/fleet")
            await until(page, "document.querySelectorAll('#waiting li').length === 3")
            assert await texts(page, "#waiting button:not(li *)") == ["Approve these"]
            await enter(page, "#waiting input", f"{name_of('lectern')}, {name_of('table-1').upper()} table-2")
            await until(page, "document.querySelectorAll('#members li').length === 2")
            assert await texts(page, "#waiting b") == ["table-2"]
            nodes.cancel()

    asyncio.run(story())


@pytest.mark.slow
def test_a_list_of_nodes_leaves_the_screen_when_the_proxy_freezes(tmp_path: Path) -> None:
    async def story() -> None:
        access = free_access()
        async with (
            Site(tmp_path).gateway("aspen") as aspen,
            proxy({"aspen": aspen}, access),
            cable(access.port) as network,
            browser() as page,
        ):
            await page.goto(f"{network.url}/fleet")
            await until(page, "document.body?.innerText.includes('0 of 0 heard')")
            network.freeze()
            await until(
                page, "(it => it.includes('does not answer') && !it.includes('heard'))(document.body.innerText)"
            )

    asyncio.run(story())
