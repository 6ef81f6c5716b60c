"""An answer that a narrow link takes long to carry is waited for. One that never comes is not."""

import asyncio
import itertools
from contextlib import suppress
from unittest.mock import patch

import nats
import pytest

from micmesh.archive import stores
from micmesh.archive.nats_replica import NatsReplica
from micmesh.archive.patient_client import MOST_TIMEOUTS, PatientClient
from micmesh.archive.tiers.texts import Source, Text
from tests.archive.servers import TOKEN, Servers
from tests.archive.tiered import BEGINS_AT, TieredServers, record


def test_a_busy_link_excuses_no_answer_once_a_ping_has_come_back():
    async def story():
        with patch.object(client := PatientClient(), "_counts", lambda: (0, 0, 100_000 * next(turns))):
            await client.patiently(asyncio.Event().wait(), 0.01)

    turns = itertools.count()
    with pytest.raises(nats.errors.TimeoutError):
        asyncio.run(story())
    assert next(turns) == 1 + MOST_TIMEOUTS


@pytest.mark.slow
def test_an_hour_with_more_text_than_a_message_holds_is_read(tmp_path):
    async def story():
        await (archive := stores.Servers(servers.urls, TOKEN, 30)).orders("fir")
        assert await archive.add_texts("fir", lines)
        return await archive.texts("fir", lines[0].hour)

    lines = [Text(f"{it:05}", 0, b"word " * 300, (Source("7-1-x", BEGINS_AT, BEGINS_AT),)) for it in range(6000)]
    with TieredServers(tmp_path) as servers:
        record(servers.urls, seconds=2)
        assert asyncio.run(story()) == lines


@pytest.mark.slow
def test_a_megabyte_is_read_through_a_link_of_80_kb_a_second(tmp_path):
    async def carry(reader, writer, bytes_a_second):
        with suppress(OSError):
            while data := await reader.read(4096):
                await asyncio.sleep(len(data) / bytes_a_second)
                writer.write(data)
        writer.close()

    async def relay(reader, writer):
        answers, requests = await asyncio.open_connection(*servers.urls[0].removeprefix("nats://").split(":"))
        await asyncio.gather(carry(reader, requests, 1e9), carry(answers, writer, 80_000))

    async def story():
        await servers.restart(0)
        async with await asyncio.start_server(relay, "127.0.0.1", 0) as link:
            replica = NatsReplica(f"nats://127.0.0.1:{link.sockets[0].getsockname()[1]}", "fir", TOKEN)
            await replica.dial()
            assert await replica.put_note("large", bytes(1_000_000))
            assert await replica.get_note("large") == bytes(1_000_000)
            await replica.close()

    servers = Servers(tmp_path)
    try:
        asyncio.run(story())
    finally:
        servers.kill(0)
