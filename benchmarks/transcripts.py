"""Times a long meeting's transcript through the API, on three real archive servers, and a search of a year's index.

    python -m benchmarks.transcripts [HOURS]

The lines are drawn words, 15 to a line and 150 a minute. The index has 33,000 meetings of 2,500 different words.
"""

import asyncio
import sqlite3
import sys
import tempfile
import time
from collections.abc import Awaitable
from contextlib import closing
from pathlib import Path
from random import Random
from typing import TypeVar

from micmesh import vital
from micmesh.archive.stores import Servers
from micmesh.archive.tiers.texts import Source, Text
from micmesh.client import Client
from micmesh.client.lines import Word
from micmesh.orders.facts import Extent
from micmesh.orders.takes import UNLABELLED
from micmesh.proxy.transcripts.lines import Line
from tests.archive.tiered import TieredServers
from tests.proxy.earlier import Meeting, Talker, kept_on_disk
from tests.proxy.talking_venue import SECRET, Hall, eventually

T = TypeVar("T")


def drawn_line(random: Random, number: int, start: float) -> Text:
    words = [
        Word(start + it / 3, start + (it + 1) / 3, f" w{int(random.paretovariate(0.3)) % 20000:x}") for it in range(15)
    ]
    text, sources = "".join(it.text for it in words).strip(), (Source("701", start, start + 5),)
    line = Line(start, start + 5, "701", text, True, "701", id=f"1-{number}", words=tuple(words), sources=sources)
    return line.packed()


async def timed(what: str, work: Awaitable[T]) -> T:
    stalls_s = [0.0]

    async def watch() -> None:
        while True:
            before_s = time.thread_time()
            await asyncio.sleep(0.001)
            stalls_s.append(time.thread_time() - before_s)

    async with vital.alongside(watch()):
        began_s, result = time.monotonic(), await work
    print(f"{what}: {time.monotonic() - began_s:.3f} s; the longest without a turn for others: {max(stalls_s):.3f} s")
    return result


async def measure(hall: Hall, state: Path, hours: float) -> None:
    random, start = Random(0), time.time() - 3600 * hours - 60
    stop, path = start + 3600 * hours, (*hall.meeting, "transcript")
    kept_on_disk(
        state,
        Meeting("b0a2d", "aspen", "Board", start - 1, 30, closed_at=stop, talkers={1: Talker(["701"])}),
        secret=SECRET,
    )
    texts, archive = (
        [drawn_line(random, it, start + 6 * it) for it in range(int(600 * hours))],
        Servers(hall.servers.urls, hall.servers.token),
    )
    random.shuffle(texts)
    async with hall.running(), archive.staying_connected():
        async with hall.proxy(state=state) as url:
            (await eventually(lambda: archive.orders("aspen"))).ledger.add(Extent("b0a2d", UNLABELLED, start, stop))
            await archive.share("aspen")
            await eventually(lambda: archive.add_texts("aspen", texts[1:]))
            await timed(
                "storing one more line",
                archive.add_texts("aspen", texts[:1]),
            )
            stored = sum(it.stat().st_size for it in hall.servers.disk(0).glob("store/aspen/*/text_*"))
            print(f"stored: {stored / hours / 1000:.0f} kB an hour")
            await asyncio.sleep(3)
            client = Client(url, SECRET)
            await timed("a first correction", client.request("PATCH", *path, "1-7", body={"text": "zebra"}))
            await asyncio.sleep(3)
            await timed("another", client.request("PATCH", *path, "1-8", body={"text": "yak"}))
            await asyncio.sleep(3)
            for what in ("the transcript", "the same again"):
                assert len((await timed(what, client.request("GET", *path, details="")))["lines"]) >= len(texts) - 1
        with closing(sqlite3.connect(state / "words.sqlite")) as index, index:
            rows = (("aspen", f"m{it}", "", it, random.randbytes(10_000)) for it in range(33_000))
            index.executemany("INSERT INTO meetings VALUES (?, ?, ?, ?, ?)", rows)
        began_s = time.monotonic()
        async with hall.proxy(state=state) as url:
            await (client := Client(url, SECRET)).rooms()
            print(f"a start with that index: {time.monotonic() - began_s:.3f} s")
            for words, count in (("aardvark", 0), ("zebra", 1), ("yak zebra", 1)):
                found = await timed(f"a search for {words}", client.request("GET", "transcripts", q=words))
                assert len(found["meetings"]) == count


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, TieredServers(Path(scratch), "--rooms", "aspen") as servers:
        servers.unused_rooms = iter(["aspen"])
        asyncio.run(measure(Hall(servers), Path(scratch, "state"), float(sys.argv[1]) if sys.argv[1:] else 8))
