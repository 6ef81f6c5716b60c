"""Word errors of live captions when each node's sound is piped in unevenly, as a phone would send it.

    python -m benchmarks.uneven_pipes --speech DIR --piece-ms 20 --jitter-ms 30

Twelve nodes, a gateway and an archive run as real processes, started by their public commands. They get 45 s to settle,
and then a meeting of 150 s with three talkers. Run it as root to give it a network of its own.
"""

import argparse
import asyncio
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from pathlib import Path

from micmesh.client import Client
from micmesh.client.asr import Recogniser
from micmesh.client.captions import Caption, caption
from micmesh.events import RATE_HZ, Event, Frame
from micmesh.lab.check.words import _errors, _said, plain
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from tests.field.test_venue import approve_all
from tests.field.venue import TOKEN, Delivery, Venue
from tests.ports import reserved_port

_ROOM = {"nodes": 12, "talkers": 3, "at_once": 1.2, "size_m": [8, 6, 3], "rt60_s": 0.45, "layout": "boardroom"}
_SETTLING_S, _MEETING_S = 45, 150


async def meet(venue: Venue, frames: Counter[bool]) -> list[Caption]:
    async def events() -> AsyncIterator[Event]:
        async for event in Client(venue.url, TOKEN).events("aspen"):
            if isinstance(event, Frame):
                frames[event.degraded] += 1
            if time.time() > venue.started_at + _SETTLING_S + _MEETING_S:
                return
            yield event

    await asyncio.sleep(15)
    await approve_all(venue.url, _ROOM["nodes"])
    await asyncio.sleep(venue.started_at + _SETTLING_S - time.time())
    venue.open_meeting()
    lines: list[Caption] = []
    await caption(events(), Recogniser().transcribe, lines.append)
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--seed", type=int, default=2017)
    parser.add_argument("--piece-ms", type=float, default=8)
    # It plays a phone's uneven sound: with 30, captions had 17 to 19% word errors, against 16 to 18%. It is off for the
    # even run to compare with. Turn it on after a change to the sample clock. See journal/late-cards.md.
    parser.add_argument("--jitter-ms", type=float, default=0)
    arguments = parser.parse_args()
    room = _ROOM | {"restless": 0.5, "mic_spread": 0.3}
    scenario, frames = parse({"seed": arguments.seed, "duration_s": _MEETING_S, "room": [room]}), Counter[bool]()
    scene = Scene.load(render(scenario, arguments.speech)["aspen"])
    delivery = Delivery(round(arguments.piece_ms * RATE_HZ / 1000), arguments.jitter_ms / 1000)
    with tempfile.TemporaryDirectory() as folder, Venue(Path(folder), [reserved_port() for _ in range(4)]) as venue:
        venue.start(scenario, scene, delivery=delivery)
        lines = asyncio.run(meet(venue, frames))
    texts = defaultdict[str, str](str)
    for line in sorted(lines, key=lambda line: (line.start - venue.started_at) % _MEETING_S):  # the scene is a loop
        texts[line.talker] += f" {plain(line.text)}" if line.final else ""
    said = _said(scene)
    errors = _errors(said, texts.values()) / sum(len(text.split()) for text in said.values())
    print(f"{len(texts)} talkers, {errors:.0%} word errors, {frames[True] / frames.total():.1%} of frames degraded")


if __name__ == "__main__":
    main()
