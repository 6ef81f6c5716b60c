"""What is left of an erased talker, and what erasing them costs the others: python -m benchmarks.erasure RUN...

Each run must have been checked, and its room must be in the cache. For each talker it erases every stream that the
checker gives to them, as a perfect archivist would: first only those streams, and then their moments from all streams.
It counts the talker's words that the product's transcript still has, at the right time and in runs of three or more.
"""

import argparse
import asyncio
import difflib
import json
from collections import Counter
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np

from micmesh.archive import moments, spans
from micmesh.archive.stores import RunCopy
from micmesh.client.asr import Recogniser
from micmesh.client.captions import Caption
from micmesh.client.transcript import Transcript
from micmesh.common import RATE_HZ
from micmesh.events import Frame
from micmesh.lab.check.words import plain
from micmesh.lab.scene import Scene

_recogniser = Recogniser()


async def frames_of(run: Path, room: str) -> list[Frame]:
    span = await spans.held(store := RunCopy(run), room)
    return [frame async for frame, _ in spans.frames_of(store, room, span)] if span else []


@cache
def words_in(samples: bytes) -> str:
    return _recogniser.transcribe(np.frombuffer(samples, np.float32))


def phrases_of(frames: Sequence[Frame]) -> list[Caption]:
    transcript = Transcript(None, (phrases := list[Caption]()).append)
    transcript._transcribe = lambda samples: words_in(samples.astype(np.float32).tobytes())
    for frame in frames:
        transcript.receive(frame)
    transcript.close()
    return phrases


def words_found(turns: Sequence[Any], phrases: Sequence[Caption], started_at: float) -> int:
    found = 0
    for turn in turns:
        said, hit = plain(turn.text).split(), set[int]()
        for it in phrases:
            if it.start - started_at < turn.stop / RATE_HZ and it.end - started_at > turn.start / RATE_HZ:
                blocks = difflib.SequenceMatcher(None, said, plain(it.text).split(), False).get_matching_blocks()
                hit |= {at for block in blocks if block.size >= 3 for at in range(block.a, block.a + block.size)}
        found += len(hit)
    return found


def measure(run: Path, with_words: bool) -> Counter[str]:
    manifest = json.loads((run / "run.json").read_text())
    ((room, report),) = json.loads((run / "report.json").read_text())["rooms"].items()
    scene, started_at = Scene.load(manifest["scenes"][room]), manifest["started_at"]
    frames, finder, totals = asyncio.run(frames_of(run, room)), moments.SpeechFinder(), Counter[str]()
    for frame in frames:
        finder.receive(frame)
    for talker in (it for it in report["talkers"] if it["streams"]):
        erased = moments.Moments(finder.speech_of(talker["streams"], started_at, started_at + 1e4).moments)
        own = [turn for turn in scene.turns if turn.talker == talker["talker"]]
        for turn in scene.turns:
            whose, times = (
                "own" if turn in own else "others",
                started_at + np.arange(turn.start, turn.stop, 160) / RATE_HZ,
            )
            totals[f"{whose}_s"] += len(times) / 100
            totals[f"{whose}_erased_s"] += sum(erased.overlap(at, at + 0.01) for at in times) / 100
        totals["talkers"] += 1
        if with_words:
            others = [frame for frame in frames if frame.stream not in talker["streams"]]
            rest = [it for it in others if not erased.overlap(it.captured_at, spans.end_of(it))]
            for name, kept in {"before": frames, "streams": others, "moments": rest}.items():
                totals[f"words_{name}"] += (found := words_found(own, phrases_of(kept), started_at))
                totals[f"talkers_{name}"] += found > 0
    return totals


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", type=Path)
    parser.add_argument("--no-words", action="store_true")
    parser.add_argument("--rule", nargs=3, type=float, metavar=("ACTIVE", "BEFORE_S", "AFTER_S"))
    arguments = parser.parse_args()
    if arguments.rule:
        moments._MAY_SPEAK, moments.BEFORE_S, moments.AFTER_S = arguments.rule
    totals = sum((measure(run, not arguments.no_words) for run in arguments.runs), Counter[str]())
    print(json.dumps({name: round(value, 1) for name, value in totals.items()}))
