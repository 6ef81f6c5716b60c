"""No order is repeated behind its giver's back (DN2), and no server shapes the requests to another (DN3)."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager

import aiohttp
import pytest

from micmesh.client import Client
from micmesh.client.failover import UnconfirmedError
from micmesh.http_sessions import new_session
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.access import UnansweredError
from tests.gateway.scripted_room import free_access, live_room, proxy, venue

ANSWER = b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\nSet-Cookie: a=b; Path=/\r\nConnection: close\r\n\r\n7"


@asynccontextmanager
async def server(answers: Sequence[bytes]) -> AsyncIterator[tuple[str, list[bytes]]]:
    """Yields its URL and the heads that it has read. It gives those answers in turn, and then the last again."""
    heads = list[bytes]()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        heads.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(answers[min(len(heads), len(answers)) - 1])
        writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as listening:
        yield f"http://localhost:{listening.sockets[0].getsockname()[1]}", heads


@pytest.mark.parametrize("method", ["DELETE", "PUT", "POST"])
def test_the_client_sends_an_order_once_and_says_that_it_may_stand_if_its_answer_is_lost(method: str) -> None:
    async def story() -> None:
        async with server([b"", b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n"]) as (url, heads):
            with pytest.raises(UnconfirmedError):
                await Client(url).request(method, "rooms", "aspen", "meetings", "latest")
        assert len(heads) == 1

    asyncio.run(story())


def test_the_proxy_relays_a_change_once_and_repeats_only_what_states_facts() -> None:
    async def story() -> None:
        async with new_session(None) as session:
            async with server([b"", ANSWER]) as (url, heads):
                with pytest.raises(UnansweredError):
                    await Gateways({"aspen": url}, None, session).relay("DELETE", "aspen", ["fleet", "1"], b"")
                assert len(heads) == 1
            async with server([b"", ANSWER]) as (url, heads):
                assert await Gateways({"aspen": url}, None, session).ask("PUT", "aspen", "orders", int) == 7

    asyncio.run(story())


def test_the_proxy_sends_no_gateway_a_cookie() -> None:
    async def story() -> None:
        async with server([ANSWER]) as (url, heads), proxy({"aspen": url}, free_access()), asyncio.timeout(60):
            while len(heads) < 3:
                await asyncio.sleep(0.01)
        assert not any(b"cookie" in head.lower() for head in heads)

    asyncio.run(story())


def test_a_browsers_cookies_do_not_count_as_the_parts_of_a_query() -> None:
    async def story() -> None:
        async with venue(live_room()) as access, aiohttp.ClientSession(access.url) as session:
            assert (await session.get("/ping", headers={"Cookie": "a=" + "&" * 65})).status == 204
            assert (await session.get("/ping?" + "a=1&" * 65)).status == 400

    asyncio.run(story())
