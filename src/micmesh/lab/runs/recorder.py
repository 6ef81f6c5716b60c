"""The recording client: follows rooms through the live API alone, and writes down all that it receives."""

import asyncio
import gc
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from micmesh.client.live import Client, UnreachableError
from micmesh.events import Event
from micmesh.lab.emulation.equipment import CLOSING_S
from micmesh.lab.runs.run_writer import RunWriter

_WRITE_EVERY_S = 0.1


async def record(
    url: str,
    rooms: Sequence[str],
    folder: Path,
    *,
    token: str | None,
    deadline_at: float,
    unix_s: Callable[[], float],
    clear: bool = False,
) -> None:
    """Returns when every room has closed (all its streams ended and saved), or at `deadline_at`.

    Each event puts that off until `CLOSING_S` later, so that a room that is behind is recorded whole.
    """
    client = Client(url, token)
    received: list[tuple[Event, float]] = []

    async def follow(room: str) -> None:
        while True:
            with suppress(UnreachableError):  # only at the first contact, which an overloaded machine can hold up
                async for event in client.events(room, from_start=True, clear=clear):
                    received.append((event, unix_s()))
                return

    def take() -> list[tuple[Event, float]]:
        batch = received.copy()
        received.clear()
        return batch

    gc.freeze()
    with RunWriter(folder, clear=clear) as writer:
        following = asyncio.gather(*map(follow, rooms))
        try:
            while not following.done() and unix_s() < deadline_at:
                await asyncio.wait([following], timeout=_WRITE_EVERY_S)
                deadline_at = max([deadline_at, *(at + CLOSING_S for _, at in received[-1:])])
                # In a thread, so that neither the encoder nor a slow disk shows up in `received_at`.
                await asyncio.to_thread(_write, writer, take())
            if following.done():
                following.result()
        finally:
            following.cancel()
            await asyncio.gather(following, return_exceptions=True)
        _write(writer, take())


def _write(writer: RunWriter, batch: list[tuple[Event, float]]) -> None:
    for event, received_at in batch:
        writer.write(event, received_at)
    writer.flush()
