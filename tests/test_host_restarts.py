"""`micmesh host` restarts whatever exits."""

import asyncio
import errno
import sys
from contextlib import suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from micmesh.commands import host_parts
from micmesh.commands.cli import main


@pytest.mark.parametrize("gone", ["terminal", "logs"])
def test_a_part_is_started_again_though_the_host_has_lost_its(
    gone: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "logs").mkdir()
    script = f"cd {tmp_path}; echo >> lives; {'rm -r logs' * (gone == 'logs')}"
    monkeypatch.setattr(host_parts, "MICMESH", ("sh", "-c", script))
    monkeypatch.setattr(host_parts, "RETRY_S", 0.01)
    if gone == "terminal":
        monkeypatch.setattr(sys, "stdout", Mock(write=Mock(side_effect=OSError(errno.EIO, "no terminal"))))
    parts = host_parts.Parts(tmp_path / "logs")

    async def watch() -> None:
        (lives := tmp_path / "lives").touch()
        running = asyncio.create_task(parts.keep_running("node-1", ["node"], {}))
        while lives.stat().st_size < 3 and not running.done():
            await asyncio.sleep(0.01)
        running.cancel()
        with suppress(asyncio.CancelledError):
            await running

    asyncio.run(watch())


def test_the_bridge_starts_while_the_rooms_adapter_is_unplugged(tmp_path, monkeypatch):
    """If it refused, the host would end."""
    monkeypatch.setenv("MICMESH_TOKEN", "a secret that is long enough for a room")
    monkeypatch.setattr("sys.setswitchinterval", lambda _: None)
    monkeypatch.setattr("micmesh.commands.bridge.serve_bridge", serve := AsyncMock())
    words = "bridge main --gateway http://127.0.0.1:1 --port 2 --operator-port 3 --interface unplugged0 --disk"
    assert main([*words.split(), str(tmp_path)]) == 0
    assert serve.call_args.args[-1]().host == "127.0.0.1"
