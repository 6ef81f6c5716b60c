"""The proxy follows whichever of a room's gateways has the highest term."""

import asyncio
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from unittest.mock import Mock

import aiohttp
import msgspec
import pytest
import uvloop
from aiohttp import web
from aiohttp.test_utils import TestServer

from micmesh import vital
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.status import ListeningReport
from tests.proxy.test_meetings import until


@pytest.mark.slow
def test_when_a_standby_takes_over_the_proxy_cuts_its_clients_off_from_the_frozen_leader() -> None:
    terms: list[int | None] = [5, 0]  # None is a gateway that takes a connection and never answers

    def gateway(index: int) -> TestServer:
        async def tell_term(_: web.Request) -> web.Response:
            while terms[index] is None:
                await asyncio.sleep(0.01)
            return web.json_response(terms[index])

        application = web.Application()
        application.router.add_get("/v1/rooms/aspen/term", tell_term)
        return TestServer(application)

    async def story() -> None:
        async with gateway(0) as first, gateway(1) as second, aiohttp.ClientSession() as session:
            gateways = Gateways({"aspen": f"{first.make_url('')},{second.make_url('')}"}, None, session)
            following, connection = asyncio.create_task(gateways.follow_the_leaders()), Mock(asyncio.Transport)
            gateways.tie("aspen", connection)
            await asyncio.sleep(0.2)
            assert gateways.url("aspen").port == first.port and not connection.abort.called
            terms[:] = None, 6
            async with asyncio.timeout(10):
                while not connection.abort.called:
                    await asyncio.sleep(0.01)
            async with asyncio.timeout(10):
                while not gateways.lacks_standby("aspen"):
                    await asyncio.sleep(0.01)
            terms[0] = 5  # it wakes, and does not know yet
            await asyncio.sleep(0.3)
            assert gateways.url("aspen").port == second.port
            terms[1] = 0  # its successor has restarted, and no node remembers that one
            await asyncio.sleep(0.4)
            is_followed_at_once = gateways.url("aspen").port == first.port
            async with asyncio.timeout(30):
                while gateways.url("aspen").port != first.port:
                    await asyncio.sleep(0.01)
            assert not is_followed_at_once
            following.cancel()

    uvloop.run(story())


class _Pair:
    """Two gateways that only tell their terms. One whose term is None does not answer properly."""

    def __init__(self, first: int, second: int, file: Path | None = None) -> None:
        self.terms: list[int | None] = [first, second]
        self.told: list[str] = []  # the paths of the requests that were no polls
        self.redirects = False
        self.report: ListeningReport | None = None
        self.is_served = [False, False]  # as each was last told
        self._file = file

    @asynccontextmanager
    async def followed(self, at_first: int | None = 1) -> AsyncIterator[Gateways]:
        async with self._server(0) as first, self._server(1) as second, aiohttp.ClientSession() as session:
            gateways = Gateways({"aspen": f"{first.make_url('')},{second.make_url('')}"}, None, session, self._file)
            async with asyncio.timeout(60), vital.alongside(gateways.follow_the_leaders()):
                await until(lambda: at_first in (None, gateways.leader("aspen")))
                yield gateways

    def _server(self, index: int) -> TestServer:
        async def answer(request: web.Request) -> web.Response:
            if request.method != "GET":
                self.told.append(request.path)
                if self.redirects and request.path != "/elsewhere":
                    return web.Response(status=307, headers={"Location": "/elsewhere"})
            if request.path.endswith("/listening"):
                return web.Response(body=msgspec.json.encode(self.report))
            self.is_served[index] = "served" in request.query
            return web.json_response(self.terms[index])

        application = web.Application()
        application.router.add_route("*", "/{path:.*}", answer)
        return TestServer(application)


@pytest.mark.slow
def test_a_gateway_that_goes_on_behind_a_lost_successor_is_told_to_give_way_and_is_followed_only_afterwards() -> None:
    terms, told = [5, 6], list[str]()

    def gateway(index: int) -> TestServer:
        async def tell_term(request: web.Request) -> web.Response:
            told.extend(request.match_info.values())
            return web.json_response(terms[index])

        application = web.Application()
        application.router.add_get("/v1/rooms/aspen/term", tell_term)
        application.router.add_put("/v1/rooms/aspen/term/{term}", tell_term)
        return TestServer(application)

    async def story() -> None:
        async with gateway(0) as first, gateway(1) as second, aiohttp.ClientSession() as session, asyncio.timeout(60):
            gateways = Gateways({"aspen": f"{first.make_url('')},{second.make_url('')}"}, None, session)
            following = asyncio.create_task(gateways.follow_the_leaders())
            while gateways.leader("aspen") != 1:
                await asyncio.sleep(0.01)
            await second.close()
            while len(told) < 3 and gateways.leader("aspen") == 1:
                await asyncio.sleep(0.01)
            assert set(told) == {"6"} and gateways.leader("aspen") == 1
            terms[0] = 7
            while gateways.leader("aspen") != 0:
                await asyncio.sleep(0.01)
            following.cancel()

    uvloop.run(story())


@pytest.mark.slow
def test_a_gateway_that_gave_way_once_is_told_again_if_a_successor_has_come_and_gone_since() -> None:
    async def story() -> None:
        async with (pair := _Pair(5, 6)).followed() as gateways:
            pair.terms[1] = None
            await until(lambda: pair.told)
            pair.terms[:] = None, 8
            await until(lambda: gateways.terms("aspen") == (-1, 8))
            pair.terms[:] = 7, None
            await until(lambda: pair.told.count("/v1/rooms/aspen/term/8") > 2 or gateways.leader("aspen") == 0)
            assert gateways.leader("aspen") == 1

    uvloop.run(story())


@pytest.mark.slow
def test_a_proxy_that_restarts_does_not_follow_a_gateway_that_goes_on_behind_a_lost_successor(tmp_path: Path) -> None:
    async def story() -> None:
        async with (pair := _Pair(5, 6, tmp_path / "leaders.json")).followed():
            await until(lambda: b"[6,1]" in b"".join(it.read_bytes() for it in tmp_path.glob("*.json")))
            pair.terms[1] = None
        async with pair.followed(at_first=None) as gateways:
            await until(lambda: gateways.terms("aspen") == (5, -1))
            assert gateways.leader("aspen") == 1
            await until(lambda: bool(pair.told))
            pair.terms[0] = 7
            await until(lambda: gateways.leader("aspen") == 0)

    uvloop.run(story())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T11: nothing in reach knows of the successor")
def test_a_proxy_that_has_lost_its_file_does_not_follow_a_gateway_behind_a_lost_successor() -> None:
    async def story() -> int | None:
        async with (pair := _Pair(5, 6)).followed():
            pair.terms[1] = None
        async with pair.followed(at_first=None) as gateways:
            await until(lambda: gateways.terms("aspen") == (5, -1))
            return gateways.leader("aspen")

    assert uvloop.run(story()) != 0


@pytest.mark.parametrize("other", ["refuses", "is silent"])
def test_a_gateway_is_told_that_the_other_is_down_only_if_that_ones_machine_refuses_connections(other: str) -> None:
    told = list[bool]()

    async def tell_term(request: web.Request) -> web.Response:
        told.append("down" in request.query)
        return web.json_response(5)

    async def story() -> None:
        (application := web.Application()).router.add_get("/v1/rooms/aspen/term", tell_term)
        async with TestServer(application) as first, aiohttp.ClientSession() as session:
            gateways = Gateways({"aspen": f"{first.make_url('')},http://127.0.0.1:{port}"}, None, session)
            async with asyncio.timeout(60), vital.alongside(gateways.follow_the_leaders()):
                await until(lambda: any(told) if other == "refuses" else gateways.terms("aspen") == (5, -1))
                count = len(told)
                await until(lambda: len(told) > count + 1)

    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        port = held.getsockname()[1]
        if other == "is silent":
            held.listen()
        uvloop.run(story())
    assert any(told) == (other == "refuses")


def test_a_standby_is_told_that_the_room_is_served_only_while_its_leader_publishes() -> None:
    async def story() -> None:
        async with (pair := _Pair(0, 6)).followed():
            for heard_until, is_served in ((99.5, True), (90, False)):
                pair.report = ListeningReport(100, 1, "x", False, 4, {}, term=1, heard_until=heard_until)
                await until(lambda: pair.is_served == [is_served, False])  # noqa: B023

    uvloop.run(story())


@pytest.mark.slow
def test_a_stolen_gateway_that_is_told_to_give_way_cannot_send_the_proxy_elsewhere() -> None:
    async def story() -> None:
        async with (pair := _Pair(5, 6)).followed():
            pair.terms[1], pair.redirects = None, True
            await until(lambda: len(pair.told) > 2)
            assert "/elsewhere" not in pair.told

    uvloop.run(story())
