"""With TLS too, a client that was dropped for being slow can read its backlog, and the reason at the end of it."""

import asyncio
import ssl
from dataclasses import replace
from pathlib import Path

import pytest

from micmesh.web.connections import guarded
from tests.gateway.certificate import self_signed
from tests.gateway.scripted_room import free_access

_BACKLOG = bytes(2**24) + b"too slow"  # more than the kernel holds


class _Dropping(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.WriteTransport)
        self._transport = transport

    def data_received(self, data: bytes) -> None:
        self._transport.write(_BACKLOG)
        self._transport.close()


def test_a_closed_connection_outlasts_the_event_loops_own_patience(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("asyncio.constants.SSL_SHUTDOWN_TIMEOUT", 0.1)

    async def story() -> bytes:
        access = replace(free_access(), tls_cert=(pem := self_signed(tmp_path / "venue.pem")))
        async with guarded(_Dropping, access, "aspen"):
            trusting = ssl.create_default_context(cafile=pem)
            reader, writer = await asyncio.open_connection(access.host, access.port, ssl=trusting)
            writer.write(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
            await asyncio.sleep(1)
            got = await reader.read()
            writer.transport.abort()
            return got[-8:]

    assert asyncio.run(story()) == b"too slow"
