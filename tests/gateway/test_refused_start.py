"""The archive refuses the gateway of a room that has been removed. Its nodes must still be told what expires."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from micmesh.commands.gateway import _try_archive
from micmesh.common import InputError
from micmesh.devices.ledger_file import LedgerFile
from micmesh.gateway.process import ledger_path
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Ledger


def test_only_a_gateway_that_has_never_served_exits_if_it_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    refusal = InputError("nats: 'Authorization Violation'")
    monkeypatch.setattr("micmesh.archive.stores.Servers.summary", AsyncMock(side_effect=refusal))
    arguments = ["nats://127.0.0.1:1"], "aspen", "a token", tmp_path
    with pytest.raises(InputError, match="refuses the token"):
        asyncio.run(_try_archive(*arguments))
    ledger_path(tmp_path).parent.mkdir()
    file = LedgerFile(ledger_path(tmp_path), ledger := Ledger(float))
    Giver(ledger, "proxy", float).open(None, None)
    asyncio.run(file.save())
    asyncio.run(_try_archive(*arguments))
    assert "refuses the token" in caplog.records[-1].problem
