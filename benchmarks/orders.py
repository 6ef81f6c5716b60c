"""The processor time of a mute or an unmute, of an idle second and of a verdict, after many orders or meetings.

python -m benchmarks.orders    A proxy, a gateway and three servers in memory, on virtual time. Each order has a second.
"""

import asyncio
import gc
import time
from collections.abc import Awaitable
from pathlib import Path
from tempfile import TemporaryDirectory

import micmesh.commands  # noqa: F401  # before numpy, which would spin a BLAS thread on every core
from tests.proxy.test_years import fill
from tests.proxy.virtual_venue import VirtualVenue

_VERDICTS = 10_000


async def _mute(venue: VirtualVenue, times: int) -> None:
    for action in ("mute", "unmute") * times:
        venue.room.now = venue.room.clock()
        assert await venue.switch(action) == 200
        await asyncio.sleep(1)


async def _judge(venue: VirtualVenue) -> None:
    stream, at = venue.room.id_for("9"), venue.room.clock()
    for _ in range(_VERDICTS):
        assert venue.room.orders.verdicts.of(stream, at) is None


async def _cpu_s(work: Awaitable[None]) -> float:
    gc.collect()
    began_s = time.process_time()
    await work
    return time.process_time() - began_s


def measure(meetings: int, mutes: int) -> str:
    async def story() -> str:
        await venue.start_the_proxy()
        await venue.open()
        await asyncio.sleep(80)  # a proxy looks at each meeting once after its start
        await venue.speak("1")
        await _mute(venue, mutes)
        order_ms, idle_ms = await _cpu_s(_mute(venue, 5)) * 100, await _cpu_s(asyncio.sleep(10)) * 100
        verdict_us = await _cpu_s(_judge(venue)) * 1e6 / _VERDICTS
        return f"an order {order_ms:.1f} ms, an idle second {idle_ms:.1f} ms, a verdict {verdict_us:.1f} us"

    with TemporaryDirectory() as folder:
        venue = VirtualVenue(Path(folder))
        fill(venue, meetings)
        return venue.play(story)


if __name__ == "__main__":
    for counts in (1, 0), (1100, 0), (1, 50), (1, 200):
        print("{} meetings, {} mutes:".format(*counts), measure(*counts), flush=True)
