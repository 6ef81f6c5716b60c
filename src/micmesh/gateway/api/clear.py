"""Turns one client's events into the clear signal's, for `?signal=clear`."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterable
from contextlib import aclosing, suppress

from micmesh.events import Event, Frame, Saved
from micmesh.gateway.clear import ClearFrames
from micmesh.protocol.timing import CLEAR_DUE_S


async def clear_runs(
    runs: AsyncGenerator[Iterable[Event], None], clear: ClearFrames, unix_s: Callable[[], float]
) -> AsyncGenerator[list[Event], None]:
    """Events keep their order, so each waits for the frame before it. None waits past its own deadline."""
    arrival = asyncio.Event()

    async def wait_for(frame: Frame) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(min(max(clear.due_at_s(frame) - unix_s(), 0), CLEAR_DUE_S)):
                while clear.due_at_s(frame) > unix_s():
                    arrival.clear()
                    await arrival.wait()

    clear.watchers.append(arrival.set)
    try:
        async with aclosing(runs):
            async for run in runs:
                for event in run:
                    if isinstance(event, Frame):
                        await wait_for(event)
                        yield [clear.version_of(event)]
                    elif not isinstance(event, Saved):
                        yield [event]
    finally:
        clear.watchers.remove(arrival.set)
