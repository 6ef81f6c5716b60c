"""What tests do to the room `fir` on three real servers: as its gateway, as its archivist and through its proxy."""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractAsyncContextManager, aclosing, contextmanager
from pathlib import Path
from unittest.mock import patch

from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.scrub import Scrubber
from micmesh.archive.segment import Segment
from micmesh.archive.spans import held, stamp
from micmesh.archive.stores import Servers as Archivist
from micmesh.commands.cli import main
from micmesh.events import Event, Frame
from micmesh.web.access import Access
from tests.archive.servers import TOKEN, Servers, connected, write_all
from tests.gateway.scripted_room import ScriptedRoom, venue

MEETINGS = "rooms", "fir", "meetings"


def opened(urls: list[str]) -> aclosing[RoomArchive]:
    return aclosing(RoomArchive(urls, "fir", TOKEN))


async def store(servers: Servers, requests: list[Request]) -> None:
    """By a gateway that then dies."""
    await servers.listening()
    async with connected(servers.urls) as archive:
        await write_all(archive, requests)


async def stored(urls: list[str]) -> list[Event]:
    return [event async for page in Archivist(urls, TOKEN, patience_s=30).pages("fir") for event in page.events]


async def catch_up(servers: Servers) -> None:
    """What a gateway does in the background."""
    async with opened(servers.urls) as archive:
        union, scrubber = archive.union, Scrubber(archive.union, archive.writer)
        await write_all(archive, [Request(1)])
        while True:
            await asyncio.sleep(rest_s := await scrubber.step() / 10)
            is_swept = not any(union.orders.unswept(union.replicas[at], view) for at, view in union.views.items())
            if union.sure_servers(0, union.views) == 3 and is_swept and archive.writer.is_surveyed and rest_s > 0.01:
                return


async def fill_with(servers: Servers, requests: list[Request]) -> list[Segment]:
    """Returns the segments that hold frames."""
    await store(servers, requests)
    await catch_up(servers)
    async with connected(servers.urls) as archive:
        replica, segments = archive.replicas[0], []
        async for page in archive.union.pages(0, 2**40):
            for handle, label in (await replica.labels(page) or {}).items():
                segments += [Segment(label, await replica.get(handle) or b"")] if label and label.frames else []
    return segments


async def frames_in(servers: Servers) -> int:
    return sum(isinstance(it, Frame) for it in await stored(servers.urls))


def archive_command(action: str, servers: Servers, *words: object) -> int:
    """The exit status of `micmesh archive`."""
    with patch.dict("os.environ", MICMESH_ARCHIVE_TOKEN=TOKEN):
        return main(["archive", action, ",".join(servers.urls), "fir", *map(str, words)])


def door(room: ScriptedRoom, servers: Servers, state: Path) -> AbstractAsyncContextManager[Access]:
    """A proxy that keeps its meetings in `state`, in front of that room."""
    return venue(room, state=state, archive_urls=servers.urls, archive_token=TOKEN, lab_opens_at=None)


def true_clock(ahead_s: float = 0) -> Callable[[], float]:
    """One that `this_machines_clock` does not move."""
    offset_s = time.time() + ahead_s - time.monotonic()
    return lambda: time.monotonic() + offset_s


@contextmanager
def this_machines_clock(ahead_s: float) -> Iterator[None]:
    """The servers are other processes, so their clocks stay right."""
    true = time.time
    with (
        patch.object(time, "time", lambda: true() + ahead_s),
        patch.object(RoomArchive.__init__, "__defaults__", (None, lambda: true() + ahead_s, None)),
    ):
        yield


def dated(urls: list[str], start_s: float, stop_s: float) -> list[str]:
    """The options for a span that is counted from the oldest frame, as dates."""
    span = asyncio.run(held(Archivist(urls, TOKEN), "fir"))
    assert span
    return ["--start", stamp(span.start + start_s), "--stop", stamp(span.start + stop_s)]
