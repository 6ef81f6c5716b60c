"""The archive refuses the gateway of a room that has been removed. Its nodes must still be told what expires."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from micmesh.commands.gateway import _try_archive
from micmesh.common import InputError


@pytest.mark.xfail(strict=True, raises=InputError, reason="YO5: a removed room's refusal is that of a wrong token")
def test_a_removed_rooms_gateway_starts(monkeypatch):
    refusal = InputError("nats: 'Authorization Violation'")
    monkeypatch.setattr("micmesh.archive.stores.Servers.summary", AsyncMock(side_effect=refusal))
    asyncio.run(_try_archive(["nats://127.0.0.1:1"], "aspen", "its own token"))
