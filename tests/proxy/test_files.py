"""The proxy's writes to its own folder."""

import asyncio
import time
from pathlib import Path

import pytest

from micmesh.proxy import files


def test_a_write_that_is_cancelled_has_ended_when_its_task_has(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def slowly(path: Path, content: bytes) -> None:
        time.sleep(0.05)
        path.write_bytes(content)

    async def story() -> None:
        task = asyncio.create_task(files.write_through(tmp_path / "meeting", b"muted"))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()
        assert (tmp_path / "meeting").read_bytes() == b"muted"

    monkeypatch.setattr(files, "replace_file", slowly)
    asyncio.run(story())
