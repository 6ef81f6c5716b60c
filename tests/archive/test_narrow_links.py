"""A request to a server waits while its link is busy, and no longer."""

import asyncio
import itertools
from unittest.mock import patch

import nats
import pytest
from nats.aio.transport import TcpTransport

from micmesh.archive.patient_client import PatientClient
from micmesh.archive.scrub import Scrubber
from micmesh.archive.segment import Segment
from micmesh.archive.union import Copy, Union
from micmesh.lab.emulation.memory_archive import at_once
from tests.gateway.scripted_room import ScriptedRoom


@pytest.mark.parametrize(
    ("in_flight", "acked", "received", "is_busy"),
    [(0, 0, 100_000, True), (5, 100_000, 0, True), (0, 100_000, 0, False), (5, 0, 0, False), (0, 500, 500, False)],
    ids=["reading", "writing", "frozen", "unplugged", "one write hangs"],
)
def test_only_a_busy_link_puts_off_a_timeout(in_flight: int, acked: int, received: int, is_busy: bool) -> None:
    """The bytes are those of each timeout. The answer comes after the third."""

    async def story() -> str:
        answered, turns = asyncio.Event(), itertools.count()

        def counts() -> tuple[int, int, int]:
            if (turn := next(turns)) == 3:
                answered.set()
            return in_flight, turn * acked, turn * received

        with patch.object(client := PatientClient(), "_counts", counts):
            try:
                await client.patiently(answered.wait(), 0.01)
            except nats.errors.TimeoutError:
                return "timed out"
        return "answered"

    assert asyncio.run(story()) == ("answered" if is_busy else "timed out")


def test_the_kernel_counts_a_connections_bytes() -> None:
    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readexactly(3000)
        writer.write(bytes(70_000))
        await reader.read()
        writer.close()

    async def story() -> None:
        async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
            reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
            client, transport = PatientClient(), TcpTransport()  # type: ignore[no-untyped-call]
            client._transport, transport._bare_io_writer = transport, writer
            writer.write(bytes(3000))
            await reader.readexactly(70_000)
            assert client._counts() in [(0, 3000, 70_000), (0, 3001, 70_000)]  # the SYN may count
            writer.close()
            await writer.wait_closed()
            assert client._counts() == (0, 0, 0)

    asyncio.run(story())


def test_a_survey_leaves_half_of_a_narrow_link_to_saving() -> None:
    room = ScriptedRoom()
    room.begin("1")
    room.advance(2000)
    room.restart()
    scrubber, fetch, busy_s, rested_s = Scrubber(room._union, room._writer), Union.fetch, 0.0, 0.0

    async def at_1500_kbps(union: Union, copy: Copy) -> Segment | None:
        nonlocal busy_s
        segment = await fetch(union, copy)
        took_s = 8 * len(segment.body) / 1.5e6 if segment else 0
        room.now, busy_s = room.now + took_s, busy_s + took_s
        return segment

    with patch.object(Union, "fetch", at_1500_kbps):
        while not room._writer.is_surveyed:
            rested_s += at_once(scrubber.step())
    assert rested_s >= busy_s
