"""What a venue's archive costs as it ages, on three real servers that share a folder as their store, and a proxy.

    python -m benchmarks.segments record FILE scenarios/lively.toml --speech DIR
    python -m benchmarks.archive_year FILE FOLDER --days 365 --store-gb 20 --hot-gb 2

Each of 30 rooms has three meetings on each of those days. A year of sound would fill terabytes, so the recording is
repeated to make only so many gigabytes. The first room, which is the one measured, also has an object for every four
minutes of ten hours a day, with one small segment in each page. With --s3 the store is a bucket of
SeaweedFS, which runs on the same cores. FOLDER is left for you to look at and remove.
"""

import argparse
import asyncio
import gc
import json
import os
import pickle
import resource
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, aclosing, suppress
from datetime import date
from multiprocessing import get_context
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener
from urllib.request import Request as HttpRequest

import numpy as np
import psutil
from numpy.typing import NDArray
from obstore.exceptions import BaseError

from benchmarks.aged_venue import ROOMS, SECRET, Venue
from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.spans import stamp
from micmesh.upgrade.moving import move_to_the_stores
from tests.archive.servers import TOKEN
from tests.archive.tiered import Seaweed, TieredServers, eventually
from tests.ports import reserved_port

ENVIRONMENT = os.environ | {"MICMESH_ARCHIVE_TOKEN": TOKEN, "MICMESH_TOKEN": SECRET}
MICMESH = sys.executable, "-m", "micmesh"


def timed(what: str, work: Callable[[], object]) -> None:
    began_s = time.monotonic()
    note = work()
    print(f"{what}: {time.monotonic() - began_s:.3f} s", *[note] * isinstance(note, str), flush=True)


def memory_mb(pid: int) -> int:
    return psutil.Process(pid).memory_info().rss // 10**6


def upload(store: Path, weed: Seaweed) -> None:
    def move(file: Path) -> bool:
        with suppress(BaseError):  # a new service refuses until it has made its volumes
            weed.bucket.put(str(file.relative_to(store)), file.read_bytes(), use_multipart=False)
            file.unlink()
        return not file.exists()

    with ThreadPoolExecutor(8) as pool:
        assert all(pool.map(lambda it: eventually(lambda: move(it)), list(store.glob("*/*/*"))))


class Bench:
    def __init__(self, venue: Venue, servers: TieredServers) -> None:
        self._venue, self._servers, self._port = venue, servers, reserved_port()

    def run(self) -> None:
        venue, servers = self._venue, self._servers
        timed("empty catalogues are made from the store", lambda: asyncio.run(self._catalogued()))
        timed("with no kill, every room's new writer saves", lambda: self._restart(ROOMS))
        for rooms in ROOMS, ROOMS, ROOMS[:1]:
            self._cut_the_power()
            timed(f"after a kill of all three, {len(rooms)} rooms save", lambda rooms=rooms: self._restart(rooms))
        mover = psutil.Process(servers.processes[0].pid)
        print(f"a server's memory: NATS {memory_mb(mover.children()[0].pid)} MB, the mover {memory_mb(mover.pid)} MB")
        for start in venue.middle_at, venue.middle_at + 600, venue.cold[0][1] + 600, venue.hot[0][1] + 600:
            timed(f"a new reader gets a page of {stamp(start)}", lambda start=start: asyncio.run(self._read(start)))
        for tier, (_, start) in ("the store", venue.cold[0]), ("NATS", venue.hot[0]):
            timed(f"verifying an hour of {tier}", lambda start=start: self._commands("verify", start, 3600, [[]]))
            for count in 1, 3:
                outs = [
                    ["--streams-only", "--out", f"{venue.folder}/export-{start}-{count}-{it}"] for it in range(count)
                ]
                timed(
                    f"{count} exports of 20 minutes",
                    lambda it=start, outs=outs: self._commands("export", it, 1200, outs),
                )
            timed(f"erasing a minute of {tier}", lambda start=start: self._erase_a_minute(start + 1410))
        self._with_the_proxy()
        size_mb = sum(it.stat().st_size for it in servers.disk(0).glob(f"jetstream/room-{ROOMS[1]}/**/*.blk")) // 10**6
        timed(f"moving {size_mb} MB", lambda: asyncio.run(move_to_the_stores(servers.urls, TOKEN, ROOMS[1], print)))

    def _with_the_proxy(self) -> None:
        words = [f"{room}=http://127.0.0.1:{reserved_port()}" for room in ROOMS]
        words += ["--state", f"{self._venue.folder}/proxy", "--archive", ",".join(self._servers.urls)]
        words += ["--port", str(self._port), "--attendee-port", str(reserved_port())]
        with subprocess.Popen([*MICMESH, "door", *words], env=ENVIRONMENT, stderr=subprocess.DEVNULL) as proxy:
            try:
                latest = f"rooms/{ROOMS[0]}/meetings/{self._venue.hot[0][0]}"
                timed("the proxy starts", lambda: eventually(lambda: self._ask("GET", latest) == 200))
                timed("its first search", lambda: str(self._ask("GET", f"meetings?q={self._venue.hot[0][0]}")))
                time.sleep(20)
                day = date.fromtimestamp(self._venue.middle_at)  # 90 meetings
                for _ in range(3):
                    timed("a search", lambda: str(self._ask("GET", f"meetings?q=number+{day}")))
                print(f"the proxy's memory: {memory_mb(proxy.pid)} MB")
                for tier, (id, _) in ("the store", self._venue.cold[0]), ("NATS", self._venue.hot[0]):
                    timed(f"deleting an hour of {tier}", lambda id=id: self._delete(f"rooms/{ROOMS[0]}/meetings/{id}"))
            finally:
                proxy.kill()

    def _ask(self, method: str, path: str) -> int:
        url, headers = f"http://127.0.0.1:{self._port}/v1/{path}", {"Authorization": f"Bearer {SECRET}"}
        try:
            with build_opener(ProxyHandler({})).open(HttpRequest(url, headers=headers, method=method)) as answer:
                json.load(answer)
                return int(answer.status)
        except OSError as error:
            return error.code if isinstance(error, HTTPError) else 0

    def _delete(self, path: str) -> str:
        """A meeting is found until it has left the disks."""
        before = self._written_mb()
        status = self._ask("DELETE", path)
        assert eventually(lambda: self._ask("GET", path) == 404), status
        return f"(NATS and its mover wrote {self._written_mb() - before} MB)"

    def _erase_a_minute(self, start: float) -> str:
        before = self._written_mb()
        self._commands("delete", start, 60, [["--yes"]])
        size_mb = self._venue.bytes_a_second * 60e-6
        return f"(NATS and its mover wrote {self._written_mb() - before} MB, for {size_mb:.1f})"

    def _written_mb(self) -> NDArray[np.int64]:
        """By NATS, and by its mover. That may also be copying other sound to the store, at 20 MB/s."""
        mover = psutil.Process(self._servers.processes[0].pid)
        return np.array([it.io_counters().write_bytes // 10**6 for it in (mover.children()[0], mover)])

    def _commands(self, action: str, start: float, seconds: int, options: list[list[str]]) -> str:
        words = [
            action,
            ",".join(self._servers.urls),
            ROOMS[0],
            "--start",
            stamp(start),
            "--stop",
            stamp(start + seconds),
        ]
        before_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        lines = ([*MICMESH, "archive", *words, *it] for it in options)
        running = [subprocess.Popen(it, env=ENVIRONMENT, stdout=subprocess.DEVNULL) for it in lines]
        assert not any([it.wait() for it in running])  # noqa: C419
        took_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before_s
        return f"({seconds * len(options) / took_s:.0f} times real time on a core)"

    def _cut_the_power(self) -> None:
        """Just after a write, so that NATS must read all its files. They are dropped from the page cache."""
        for index in range(3):
            self._servers.kill(index)
        os.sync()
        for path in self._servers.folder.glob("*/*/jetstream/**/*.blk"):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def _restart(self, rooms: list[str]) -> None:
        """Each room's writer is a process, as its gateway would be."""

        async def save(room: str) -> None:
            archive = RoomArchive(self._servers.urls, room, TOKEN, orders=self._venue.ledgers[room])
            async with aclosing(archive):
                while not (await archive.writer.exchange(Request(1, self._venue.token(time.time())))).stored:
                    await asyncio.sleep(0.25)

        asyncio.run(self._servers.restart(*{0, 1, 2} - self._servers.processes.keys()))
        gc.freeze()  # or each would go through the other rooms' ledgers
        writers = [get_context("fork").Process(target=lambda it=it: asyncio.run(save(it))) for it in rooms]
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join()
            assert not writer.exitcode

    async def _catalogued(self) -> None:
        async with aclosing(RoomArchive(self._servers.urls, ROOMS[0], TOKEN)) as archive:
            while not (await archive.writer.exchange(Request(1))).stored:
                await asyncio.sleep(0.25)
            for replica in archive.replicas:
                while not await replica.get_note(f"moved.{int(self._venue.cold[-1][1] // 86_400)}"):
                    await (replica.dial() or asyncio.sleep(0.25))

    async def _read(self, since: float) -> None:
        async with aclosing(RoomArchive(self._servers.urls, ROOMS[0], TOKEN)) as archive:
            assert (await anext(archive.pages_since(since + 0.5))).events


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("recording", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--store-gb", type=float, default=20)
    parser.add_argument("--hot-gb", type=float, default=2)
    parser.add_argument("--s3", action="store_true")
    given = parser.parse_args()
    (folder := given.folder.resolve()).mkdir()
    tiered = TieredServers(folder)
    tiered.options[:] = "--rooms", ",".join(ROOMS), "--store", folder / "store"
    aged = Venue(folder, pickle.loads(given.recording.read_bytes())[1])
    timed("making the venue", lambda: aged.make(tiered, given.days, given.store_gb, given.hot_gb))
    with ExitStack() as stack:
        if given.s3:
            stack.enter_context((weed := Seaweed(folder / "weed")).running())
            timed("uploading", lambda: upload(folder / "store", weed))
            tiered.options[-1] = weed.url
        Bench(aged, stack.enter_context(tiered)).run()
