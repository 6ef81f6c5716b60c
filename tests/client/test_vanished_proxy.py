"""A reader that sends nothing still learns that its proxy's machine has lost power."""

import asyncio
import re
import socket
from pathlib import Path

import aiohttp

from micmesh.client import Client
from micmesh.client.probing import probed


def test_the_manuals_ffmpeg_command_gives_up_a_silent_connection() -> None:
    manual = (Path(__file__).parents[2] / "docs/manual/outputs.md").read_text().replace("\\\n", "")
    assert "-rw_timeout" in re.findall(r"^ffmpeg (.*)-i ", manual, re.MULTILINE)[0]


def test_a_request_that_may_take_any_time_probes_its_connection() -> None:
    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n")
        await reader.read()
        writer.close()

    async def probes(response: aiohttp.ClientResponse) -> bool:
        assert response.connection and response.connection.transport
        its = response.connection.transport.get_extra_info("socket")
        is_soon = its.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) <= 60
        return bool(is_soon and its.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE))

    async def story() -> bool:
        async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
            client = Client(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
            return await client._ask("GET", ["export"], None, {}, probes)

    assert asyncio.run(story())


def test_a_connection_with_unacknowledged_data_is_given_up_as_soon_as_a_quiet_one() -> None:
    """QC1: Linux sends no probe then, and would repeat a pong for a quarter of an hour."""
    with probed(socket.socket()) as connection:
        names = socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT, socket.TCP_USER_TIMEOUT
        idle_s, every_s, probes, timeout_ms = (connection.getsockopt(socket.IPPROTO_TCP, name) for name in names)
    assert timeout_ms == 1000 * (idle_s + probes * every_s)
