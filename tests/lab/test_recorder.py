"""The lab's recording client."""

import asyncio
import math
import time
from pathlib import Path

import pytest

from micmesh.lab.runs.recorder import record
from tests.gateway.scripted_room import ScriptedRoom, free_access


def test_it_waits_for_a_server_that_is_slow_to_start(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        room, access = ScriptedRoom(), free_access()
        room.begin("1")
        room.advance(20)
        room.close()
        recording = record(access.url, ["aspen"], tmp_path, token=None, deadline_at=math.inf, unix_s=time.time)
        recorded = asyncio.create_task(recording)
        await asyncio.sleep(0.5)
        async with room.serving(access):
            await asyncio.wait_for(recorded, 60)

    monkeypatch.setattr("micmesh.client.live._FIRST_CONTACT_S", 0.1)
    asyncio.run(story())
    assert (tmp_path / "events.jsonl").read_text().count('"saved"') == 20
