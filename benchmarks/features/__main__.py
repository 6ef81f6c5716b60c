"""Times each feature of a real `micmesh host` through the command, plain HTTP, the Python client and the pages.

    python -m benchmarks.segments record FILE benchmarks/features/room.toml --speech DIR
    python -m benchmarks.features FILE small|large [--speech DIR] [--only FEATURE ...]

The microphones are simulated sound cards. Each interface has a past meeting of its own, in which FILE plays again and
again. It prints the median and the worst of three tries, in seconds; an export and an erasure are tried once.
It needs Chromium, PortAudio, ALSA's headers and the host's ports, and `large` needs 7 GB in TMPDIR.
`separate_time.py` times `separate`.
"""

import argparse
import asyncio
import os
import pickle
import tempfile
import time
import tomllib
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from itertools import product
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple
from unittest.mock import patch

import psutil

from benchmarks.features.history import ROOM, SAID, History, Meeting
from benchmarks.features.interfaces import MEETINGS, POLL_S, URL, Command, Http, Pages, Python, missing_from
from micmesh.archive.stores import Servers
from micmesh.client import Client
from micmesh.common import RATE_HZ, InputError
from micmesh.dsp.native.polyphase import resampled
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.proxy.programs import MICMESH
from tests.field.cards import CHEAP, Cards
from tests.proxy.chromium import browser


class Size(NamedTuple):
    microphones: int
    meetings: int  # that are only listed
    seconds: int  # of each meeting that has sound


SIZES = {"small": Size(5, 0, 60), "large": Size(24, 1000, 3600)}
LIVE, READING, ONCE = ("open", "mute"), ("find", "search", "transcript", "clip"), ("export", "erase", "delete")
_TRIES = 3
_SETTLE_S = 20.0  # for the nodes to agree on time
_REST_S = 2.0  # between a person's steps


class Stopwatch:
    def __init__(self) -> None:
        self._times_s = defaultdict[str, defaultdict[str, list[float]]](lambda: defaultdict(list))

    def note(self, feature: str, interface: str, began_s: float) -> None:
        self._times_s[feature][interface].append(took_s := time.monotonic() - began_s)
        print(f"{feature}, {interface}: {took_s:.3f} s", flush=True)

    async def time(self, feature: str, interface: object, meeting: Meeting, *arguments: object) -> None:
        if isinstance(interface, Pages):
            await interface.prepare(feature, meeting)
        began_s = time.monotonic()
        await getattr(interface, feature)(*arguments)
        self.note(feature, type(interface).__name__, began_s)

    def print_table(self) -> None:
        columns = "Command", "Http", "Python", "Pages"
        print("| |", *(f"{it} |" for it in columns))
        for feature, row in self._times_s.items():
            cells = (f"{median(it):.3f} ({max(it):.3f})" if it else "" for it in map(row.get, columns))
            print("|", feature, "|", *(f"{it} |" for it in cells))


async def until(answer: Callable[[], Awaitable[Any]], is_right: Callable[[Any], object] = bool) -> None:
    async with asyncio.timeout(600):
        while True:
            with suppress(InputError):
                if is_right(await answer()):
                    return
            await asyncio.sleep(2 * POLL_S)


def plug_in(folder: Path, count: int, speech: Path | None) -> dict[str, str]:
    """Returns the environment that has those cards."""
    scenario = parse(tomllib.loads(Path(__file__).with_name("room.toml").read_text()))
    scene, cards = Scene.load(render(scenario, speech)[ROOM]), Cards(folder)
    for node in range(count):
        cards.plug_in(node, f"2.{node + 1}", resampled(scene.recorded(node, 0, scene.samples), RATE_HZ, CHEAP.rate_hz))
    return cards.environment


@asynccontextmanager
async def hosting(disk: Path, cards: dict[str, str], microphones: int, watch: Stopwatch) -> AsyncIterator[str]:
    """Gives the owner's token."""
    began_s, words = time.monotonic(), ("host", "--interface", "lo", "--disk", disk)
    host = await asyncio.create_subprocess_exec(*MICMESH, *words, env=cards, stdout=asyncio.subprocess.PIPE)
    try:
        await host.stdout.readuntil(b"#token=")
        token = (await host.stdout.readline()).decode().strip()
        watch.note("host, until its link", "Command", began_s)
        await until(
            lambda: Client(URL, token).status(ROOM),
            lambda it: sum(node["alive"] for node in it["nodes"]) == microphones,
        )
        watch.note("host, until every node is heard", "Command", began_s)
        yield token
        nodes = (it for it in psutil.Process(host.pid).children() if "node" in it.cmdline())
        print("each node's resident MB:", *sorted(round(it.memory_info().rss / 1e6) for it in nodes))
    finally:
        host.terminate()
        await host.wait()


async def add_the_words(history: History, disk: Path) -> None:
    with patch.dict(os.environ, SSL_CERT_FILE=str(disk / "archive.pem")):
        archive = Servers([f"tls://127.0.0.1:{4222 + it}" for it in range(3)], history.archive_token)
        await until(lambda: archive.add_texts(ROOM, history.texts))


async def hold_a_meeting(watch: Stopwatch, interface: object, token: str, past: Meeting) -> None:
    owner = Python(token)
    await asyncio.sleep(_REST_S)
    await watch.time("open", interface, past)
    began_s, frames = time.monotonic(), Client(URL, token).frames(ROOM)
    await anext(frames)
    watch.note("from then to the first frame", "Python", began_s)
    await frames.aclose()
    await asyncio.sleep(_REST_S)
    await watch.time("mute", interface, past)
    await owner.ask("POST", *MEETINGS, "current", "close")
    await until(lambda: owner.ask("GET", *MEETINGS, "latest", "transcript"), lambda it: it["whole"])


async def measure(token: str, meetings: list[Meeting], features: list[str], watch: Stopwatch, out: Path) -> None:
    async with browser() as page:
        await page.goto(f"{URL}/#token={token}")
        await page.locator("main .card").first.wait_for()
        interfaces = Pages(page), Command(token), Http(token), Python(token)
        users = [*zip(interfaces, [meetings[0], *meetings], strict=True)]
        for interface, meeting in users * _TRIES * any(it in features for it in LIVE):
            await hold_a_meeting(watch, interface, token, meeting)
            await page.goto("about:blank")
        for (interface, meeting), feature in [*product(users * _TRIES, READING), *product(users, ONCE)]:
            if feature in features and hasattr(interface, feature):
                arguments = {"find": (), "search": (), "export": (meeting, out)}.get(feature, (meeting,))
                await asyncio.sleep(_REST_S if feature in ONCE else _REST_S / 10)
                await watch.time(feature, interface, meeting, *arguments)
                await page.goto("about:blank")
                if feature == "export":
                    assert not missing_from(out), missing_from(out)
                    print(f"the export has {out.stat().st_size / 1e6:.0f} MB")
                    out.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("recording", type=Path)
    parser.add_argument("size", choices=SIZES)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--only", nargs="*", choices=(every := [*LIVE, *READING, *ONCE]), default=every)
    size, watch = SIZES[(given := parser.parse_args()).size], Stopwatch()
    with tempfile.TemporaryDirectory() as scratch:
        disk, cards = Path(scratch, "host"), plug_in(Path(scratch, "cards"), size.microphones, given.speech)
        history = History(disk, pickle.loads(given.recording.read_bytes())[1])
        meetings = history.make(size.meetings, 3, size.seconds)

        async def run() -> None:
            host = partial(hosting, disk, cards, size.microphones, watch)
            async with host():
                await add_the_words(history, disk)
            (disk / "proxy/words.sqlite").unlink(missing_ok=True)  # the index of transcripts, which is made anew
            async with host() as token:
                search = partial(Python(token).ask, "GET", "transcripts", q=SAID)
                await until(search, lambda it: it["whole"] and len(it["meetings"]) == len(meetings))
            async with host() as token:
                await asyncio.sleep(_SETTLE_S)
                await measure(token, meetings, given.only, watch, Path(scratch, "export.zip"))

        asyncio.run(run())
    watch.print_table()


if __name__ == "__main__":
    main()
