"""Reads a room through micmesh's own Python client, which is itself under audit, and writes down the labels."""

import asyncio
import json
from pathlib import Path

from audit.clock import now
from micmesh.client import Client

_LABELS = "stream", "seq", "epoch", "nodes", "reference", "degraded", "samples", "captured_at", "first", "last"


async def read(port: int, room: str, is_clear: bool, folder: Path) -> None:
    """Gives `Client.frames`, or the events of the clear signal."""
    client = Client(f"http://127.0.0.1:{port}")
    events = client.events(room, from_start=True, clear=True) if is_clear else client.frames(room, from_start=True)
    await asyncio.sleep(2)
    with (folder / ("clear.jsonl" if is_clear else "stitched.jsonl")).open("w", buffering=1) as log:
        try:
            async for event in events:
                line = {label: getattr(event, label) for label in _LABELS if hasattr(event, label)}
                print(json.dumps(line | {"type": type(event).__name__.lower(), "received_at": now()}), file=log)
        except Exception as error:
            print(json.dumps({"type": "raised", "error": repr(error), "received_at": now()}), file=log)
