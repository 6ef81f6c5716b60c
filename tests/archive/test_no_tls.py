"""A client of tls:// says nothing in the clear. Releases of nats-py that did are ruled out in pyproject.toml."""

import asyncio

from micmesh.archive.nats_replica import NatsReplica


def test_no_password_is_sent_to_a_server_that_offers_no_tls() -> None:
    async def story() -> bytes:
        heard = asyncio.Queue[bytes]()

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            writer.write(b'INFO {"server_id": "plain", "max_payload": 1000, "auth_required": true}\r\n')
            heard.put_nowait(await reader.read(4096))
            writer.close()

        async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
            NatsReplica(f"tls://127.0.0.1:{server.sockets[0].getsockname()[1]}", "aspen", "a token").dial()
            return await heard.get()

    assert b"pass" not in asyncio.run(story())
