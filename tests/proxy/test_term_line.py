"""A calm room with a standby costs a proxy no new connections, and a takeover reaches it unasked."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

import aiohttp
import pytest
from aiohttp import web

from micmesh import vital
from micmesh.gateway.api.term import TermApi
from micmesh.proxy.routing import gateways as routing
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.connections import guarded
from micmesh.web.server import http_protocol, json_response
from micmesh.web.term_news import TermNews
from tests.gateway.scripted_room import free_access
from tests.proxy.test_meetings import until


class Gateway:
    def __init__(self, term: int) -> None:
        self.news: list[TermNews] = []
        self.connections = 0
        self.access = free_access()
        self.api = TermApi(self.news.append, lambda _: None)
        self.api.announce(term)

    @asynccontextmanager
    async def serving(self) -> AsyncIterator[None]:
        async def take(request: web.Request) -> web.Response:
            return json_response(len(await request.read()))

        def counted() -> asyncio.Protocol:
            self.connections += 1
            return protocol()

        routes = [*self.api.routes(), web.route("*", "/v1/rooms/{room}/{other}", take)]
        async with (
            http_protocol(routes, self.access, may_keep_open=True) as protocol,
            guarded(counted, self.access, "aspen"),
        ):
            yield


@asynccontextmanager
async def following(first: Gateway, second: Gateway) -> AsyncIterator[Gateways]:
    async with asyncio.timeout(60), AsyncExitStack() as stack:
        session = await stack.enter_async_context(aiohttp.ClientSession())
        for gateway in first, second:
            await stack.enter_async_context(gateway.serving())
        gateways = Gateways({"aspen": f"{first.access.url},{second.access.url}"}, None, session)
        async with vital.alongside(gateways.follow_the_leaders()):
            await until(lambda: min(len(first.news), len(second.news)) > 1)
            yield gateways


@pytest.fixture(autouse=True)
def _patient(monkeypatch: pytest.MonkeyPatch) -> None:
    """So that a busy machine does not pass for a silent gateway."""
    monkeypatch.setattr(routing, "ANSWER_WITHIN_S", 60)
    monkeypatch.setattr("micmesh.proxy.routing.term_line.ANSWER_WITHIN_S", 60)


def test_polls_and_orders_take_no_new_connections(monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        async with following(leader := Gateway(5), standby := Gateway(0)) as gateways:
            for _ in range(20):
                assert await gateways.ask("PUT", "aspen", "orders", int, "x" * 998, at=1) == 1000
            await until(lambda: len(standby.news) > 20)
            assert standby.connections == 2  # its line, and one for requests
            assert standby.news[-1].other == leader.access.url

    monkeypatch.setattr(routing, "_CALM_POLL_EVERY_S", 0.02)
    asyncio.run(story())


def test_a_takeover_is_followed_with_no_poll_and_a_ping_is_answered(monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        async with following(Gateway(5), standby := Gateway(0)) as gateways:
            standby.api.on_pong = lambda: standby.api.announce(6)
            takeover = gateways.next_takeover("aspen")
            standby.api.ping()
            await takeover.wait()
            assert gateways.leader("aspen") == 1

    monkeypatch.setattr(routing, "_CALM_POLL_EVERY_S", 3600)
    asyncio.run(story())
