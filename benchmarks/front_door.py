"""What the front door and the recording client cost, and how much delay they add, under a whole venue's streams.

    python -m benchmarks.front_door [--rooms 30] [--seconds 20]

Each room is scripted: eight streams, three quarters of their frames audible, all rooms' slots in step.
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import tempfile
import time
from collections.abc import Callable, Coroutine
from contextlib import AsyncExitStack
from functools import cache, partial
from pathlib import Path

import numpy as np
import psutil
import uvloop

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.lab.runs.recorder import record
from micmesh.proxy.server import Venue, serve_proxy
from micmesh.web.access import Access
from tests.gateway import scripted_room
from tests.gateway.scripted_room import ScriptedRoom, free_access

_ROOMS_A_PROCESS = 10
_SETTLE_S = 3.0


async def _sound(accesses: dict[str, Access]) -> None:
    tone = cache(scripted_room.tone)
    scripted_room.tone = lambda stream, seq: tone(stream, (seq + 8 * int(stream)) % 64)
    rooms = [ScriptedRoom(name, time.time()) for name in accesses]
    async with AsyncExitStack() as servers:
        for room in rooms:
            await servers.enter_async_context(room.serving(accesses[room.name]))
            for stream in "12345678":
                room.begin(stream)
        gc.freeze()
        while True:
            await asyncio.sleep(SLOT_S - time.time() % SLOT_S + 0.001)
            for room in rooms:
                room.now = time.time() - SLOT_S
                room.advance()
                del room.history[:], room.archive[:-64]
                for _ in range(2):  # so that it is on the wire before the next room's frames are made
                    await asyncio.sleep(0)


def _start(program: Callable[[], Coroutine[None, None, None]]) -> psutil.Process:
    process = multiprocessing.get_context("fork").Process(target=lambda: uvloop.run(program()), daemon=True)
    process.start()
    return psutil.Process(process.pid)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rooms", type=int, default=30)
    parser.add_argument("--seconds", type=float, default=20)
    arguments = parser.parse_args()
    gateways, outer = [(f"room-{n}", free_access()) for n in range(arguments.rooms)], free_access()
    for first in range(0, len(gateways), _ROOMS_A_PROCESS):
        _start(partial(_sound, dict(gateways[first : first + _ROOMS_A_PROCESS])))
    with tempfile.TemporaryDirectory() as folder:
        venue = Venue({room: access.url for room, access in gateways}, Path(folder), [], lab_opens_at=time.time())
        door = _start(partial(serve_proxy, venue, outer))
        rooms, began = [room for room, _ in gateways], time.time() + _SETTLE_S
        deadline_at = began + arguments.seconds + 1
        recorder = _start(
            partial(record, outer.url, rooms, Path(folder), token=None, deadline_at=deadline_at, unix_s=time.time)
        )
        time.sleep(_SETTLE_S)
        door.cpu_percent(), recorder.cpu_percent()
        time.sleep(arguments.seconds)
        print(f"door {door.cpu_percent() / 100:.3f} cores, recorder {recorder.cpu_percent() / 100:.3f} cores")
        recorder.wait()
        events = map(json.loads, Path(folder, "events.jsonl").read_text().splitlines())
        delays_ms = [1000 * (e["received_at"] - e["emitted_at"]) for e in events if e.get("emitted_at", 0) > began]
    p50, p99, worst = np.percentile(delays_ms, [50, 99, 100])
    print(f"{len(delays_ms)} frames, emitted to received: p50 {p50:.1f} ms, p99 {p99:.1f} ms, worst {worst:.1f} ms")


if __name__ == "__main__":
    main()
