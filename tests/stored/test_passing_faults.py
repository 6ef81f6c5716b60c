"""An archive server that reloads its accounts, or stalls for a moment, fails no command."""

import asyncio
import signal
from contextlib import aclosing

import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.nats_replica import NatsReplica
from micmesh.upgrade.rooms import Upgrade
from tests.archive.servers import TOKEN, write_all
from tests.cable import Cable

_GREETING = b'INFO {"server_id": "x", "max_payload": 1000, "auth_required": true}\r\n'


@pytest.mark.parametrize("last_words", [b"-ERR 'Authorization Violation'\r\n", b""], ids=["refused", "reset"])
def test_a_login_that_meets_a_reload_is_tried_again(servers, last_words):
    """NATS does either to a client that it has greeted and has yet to let in."""
    relay, turned_away = Cable(int(servers.urls[0].rpartition(":")[2])), []

    async def serve(reader, writer):
        if turned_away:
            return await relay.serve(reader, writer)
        turned_away.append(writer)
        writer.write(_GREETING)
        if last_words:
            await reader.readuntil(b"PING\r\n")
            writer.write(last_words)
        return writer.close()

    async def story():
        async with await asyncio.start_server(serve, "127.0.0.1", relay.port):
            await (replica := NatsReplica(f"nats://127.0.0.1:{relay.port}", "aspen", TOKEN)).dial()
            note = await replica.get_note("state")
            await replica.close()
        assert turned_away and (note, replica.problem) == (b"", "")

    asyncio.run(story())


@pytest.mark.slow
def test_an_upgrade_outlasts_a_server_that_stalls(servers, tmp_path):
    def thaw(line):
        said.append(line)
        servers.processes[0].send_signal(signal.SIGCONT)

    async def story():
        async with aclosing(RoomArchive(servers.urls, "aspen", TOKEN)) as archive:
            await write_all(archive, [Request(1)])
        servers.processes[0].send_signal(signal.SIGSTOP)
        (state := tmp_path / "proxy").mkdir()
        return await Upgrade(state, servers.urls, TOKEN, "secret").run((), thaw)

    said = []
    assert asyncio.run(story()) == ["aspen"]
    assert f"{servers.urls[0]} does not answer" in said[0] and said[-1].startswith("aspen: format")
