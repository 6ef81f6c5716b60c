"""What a year of one room costs in memory and in time, on three real servers.

    python benchmarks/archive_year.py FOLDER DAYS [--subject-per-segment]

Each day has ten hours in use. A year of audio would fill terabytes, so each page gets one small segment where a real
one has sixty: the gateway's memory and the servers' index depend on the pages, and not on what is in them. The last ten
minutes are written in full, for eight talkers. `--subject-per-segment` measures the index that was not chosen.
"""

import asyncio
import base64
import os
import shutil
import subprocess
import sys
import time
import tracemalloc
from collections.abc import Awaitable, Iterator
from contextlib import ExitStack, aclosing
from pathlib import Path

import msgspec
import nats

from micmesh.archive import scrub
from micmesh.archive.exchange import Record, Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.segment import PAGE_S, PAGES_A_DAY, cut, page_of
from micmesh.archive.union import Union
from micmesh.events import Frame, Saved
from micmesh.orders.facts import ROOM as THE_ROOMS
from micmesh.orders.facts import Erase, Extent

PORTS = (14_561, 14_562, 14_563)
URLS = [f"nats://127.0.0.1:{port}" for port in PORTS]
PAGES_IN_USE = 10 * 3600 // PAGE_S
NOW = time.time()


def records(stream: str, seq: int, at: float, audio: bytes = b"") -> tuple[Record, Record]:
    frame = Frame("oak", stream, seq, 1, (1,), (), 1, False, False, 1024, "", at, at + 0.2, audio)
    return (at + 0.2, frame), (at + 0.2, Saved("oak", stream, seq, "", (1, 2)))


async def _delete(union: Union, at: float) -> None:
    union.orders.ledger.add(Erase(THE_ROOMS, "", ((at, at + 5),)), Extent(THE_ROOMS, "", 0, NOW))
    await scrub.sweep(union)


def old_pages(days: int) -> Iterator[int]:
    today = page_of(NOW) // PAGES_A_DAY
    return (day * PAGES_A_DAY + page for day in range(today - days - 1, today - 1) for page in range(PAGES_IN_USE))


async def fill(days: int, segments_a_page: int) -> None:
    """Straight into the servers, without waiting for each write."""
    clients = [await nats.connect(url) for url in URLS]
    for count, page in enumerate(old_pages(days)):
        (segment,) = cut(records(str(page), 0, page * PAGE_S + 1), None, 0)
        headers = {"Micmesh-Label": base64.b64encode(msgspec.msgpack.encode(segment.label)).decode()}
        subject = f"micmesh-oak.segments.{page // PAGES_A_DAY}.{page}"
        for client in clients:
            for number in range(segments_a_page):
                await client.publish(subject + f".{number}" * (segments_a_page > 1), segment.body, headers=headers)
            if count % (PAGES_IN_USE // segments_a_page) == 0:
                await client.jetstream(timeout=60).publish(f"micmesh-oak.notes.days.{page // PAGES_A_DAY}")
                await client.jetstream(timeout=60).publish(subject, segment.body, headers=headers)
    for client in clients:
        await client.drain()


async def speak(archive: RoomArchive) -> None:
    for first in range(0, 9376, 4):
        frames = ((str(talker), seq) for seq in range(first, first + 4) for talker in range(8))
        batch = [it for stream, seq in frames for it in records(stream, seq, NOW - 600 + 0.064 * seq, os.urandom(2048))]
        while not (await archive.writer.exchange(Request(1, tuple(batch)))).stored:
            await asyncio.sleep(0.1)


async def timed(what: str, work: Awaitable[object]) -> None:
    began_s = time.monotonic()
    await work
    print(f"{what}: {time.monotonic() - began_s:.3f} s", flush=True)


async def take_over(days: int, *, traced: bool) -> None:
    """Tracing memory slows Python, so times and memory come from separate runs."""

    async def survey() -> None:
        scrubber = scrub.Scrubber(archive.union, archive.writer)
        while await scrubber.step() < scrub.REST_S:
            pass

    async def read(since: float) -> None:
        async with aclosing(archive.pages_since(since)) as pages:
            assert (await anext(pages)).events

    middle = list(old_pages(days))[days * PAGES_IN_USE // 2] * PAGE_S + PAGE_S * traced
    if traced:
        tracemalloc.start()
    async with aclosing(RoomArchive(URLS, "oak")) as archive:
        for what, work in {
            "a new gateway's first answer": lambda: archive.writer.exchange(Request(2)),
            "its survey of every day": survey,
            "reading the last 2 s": lambda: read(NOW - 2),
            "reading a page from the middle": lambda: read(middle + 0.5),
            "deleting that page": lambda: _delete(archive.union, middle),
        }.items():
            await (work() if traced else timed(what, work()))
        if traced:
            print(
                "the gateway's memory: {:.1f} MB held, {:.1f} at most".format(
                    *(it / 1e6 for it in tracemalloc.get_traced_memory())
                )
            )


def start(folder: Path, servers: ExitStack) -> list[int]:
    program, pids = shutil.which("nats-server") or "nats-server", []
    for port in PORTS:
        command = [program, "-js", "-a", "127.0.0.1", "-p", str(port), "-sd", str(folder / str(port))]
        process = servers.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        servers.callback(process.terminate)
        pids.append(process.pid)
    return pids


async def ready() -> None:
    async with aclosing(RoomArchive(URLS, "oak")) as archive:
        while not (await archive.writer.exchange(Request(1))).stored or len(archive.union.views) < len(URLS):
            await asyncio.sleep(0.05)


async def main(folder: Path, days: int, subject_per_segment: bool) -> None:
    with ExitStack() as servers:
        start(folder, servers)
        await ready()
        await fill(days, 60 if subject_per_segment else 1)
        async with aclosing(RoomArchive(URLS, "oak")) as archive:
            await speak(archive)
    with ExitStack() as servers:
        pids = start(folder, servers)
        await timed("the servers' start", ready())
        status = Path(f"/proc/{pids[0]}/status").read_text()
        print("one server's memory:", int(status.split("RssAnon:")[1].split()[0]) // 1000, "MB")
        if not subject_per_segment:
            await take_over(days, traced=False)
            await take_over(days, traced=True)
    for port in PORTS:
        shutil.rmtree(folder / str(port))


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2]), "--subject-per-segment" in sys.argv))
