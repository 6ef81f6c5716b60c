"""Is every short remark in history and in the export, once, and under no wrong name? See journal/owed-speech.md.

    python -m benchmarks.remarks FIRST_SEED --rooms 20 --speech DIR --noises DIR [--faults] [--deaf] [--silence-s 910]

Each room has 12 to 60 nodes, and a meeting with 25 remarks of 0.3 to 2 s. Every other room has clatter.
"""

import argparse
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from threadpoolctl import threadpool_limits

from micmesh.common import RATE_HZ
from micmesh.events import SameTalker, Talkers, is_nameless
from tests.gateway.spoken_meeting import (
    Script,
    by_stream,
    deaf_tracker,
    fates,
    pages_of,
    perform,
    shares_in_the_room_file,
)

_CHAIR, _MEMBER, _MOVER, _EMPTY_SEAT = range(4)
_TALKERS = 16
_FAULTS: list[dict[str, Any]] = [
    {"do": "radio", "loss": 1.0, "for_s": 1},
    {"do": "kill", "target": "coordinator", "for_s": 3},
    {"do": "kill", "target": "gateway", "for_s": 3},
    {"do": "kill", "target": "head", "for_s": 3},
]


def meeting(random: Random, has_faults: bool, silence_s: float) -> Script:
    script, newcomers = Script(4), iter([*range(_EMPTY_SEAT + 1, _TALKERS)] * 2)

    def remark(kind: str, talker: int | None = None, pause_s: float = 0.8) -> None:
        for_s = 0.3 * (2 / 0.3) ** random.random()
        script.say(kind, next(newcomers) if talker is None else talker, for_s, pause_s)

    remark("private", _CHAIR, 0.1)
    script.order("open")
    remark("after an order")
    for talker in (_CHAIR, _MEMBER, _MOVER):
        script.say("first turn", talker, 6)
    for talker in (None, None, _MEMBER, None, _MOVER, None, _MEMBER):
        remark("known talker", _CHAIR, 0.4)
        remark("newcomer" if talker is None else "known talker", talker)
    script.changes.append({"talker": _MOVER, "at_s": script.now_s, "do": "swap", "seat_of": _EMPTY_SEAT})
    script.say("turn", _CHAIR, 13, -12)
    until_s = script.now_s + 12.6
    for talker in (None, _MEMBER, None, None):
        remark("over another", talker, 0.9)
    script.now_s = until_s
    remark("moved", _MOVER)
    for fault in _FAULTS * has_faults:
        for talker in (None, _MEMBER):
            script.strike(**fault)
            remark("in a fault", talker, 7)
    script.now_s += silence_s
    remark("known talker", _MEMBER)
    remark("before an order", pause_s=0.2)
    script.order("mute", 0.1)
    script.say("private", _CHAIR, 2, 0.1)
    script.order("unmute")
    remark("after an order")
    remark("moved", _MOVER)
    script.say("turn", _CHAIR, 3)
    remark("before an order", pause_s=0.2)
    script.order("close", 0.1)
    script.say("private", _MEMBER, 2, 3)
    return script


def room_keys(seed: int) -> dict[str, Any]:
    random, nodes = Random(seed), (12, 20, 30, 44, 60)[seed % 5]
    keys = {"nodes": nodes, "talkers": _TALKERS, "rt60_s": round(random.uniform(0.35, 0.6), 2)}
    keys |= {"size_m": [9 + nodes / 10, 6 + nodes / 12, 3], "layout": ("boardroom", "rounds", "classroom")[seed % 3]}
    return keys | ({"clatter_per_min": 12, "restless": 0.5, "mic_spread": 0.5} if seed % 2 else {})


def measure(options: argparse.Namespace, seed: int) -> Counter[tuple[str, str]]:
    script, counts = meeting(Random(seed), options.faults, options.silence_s), Counter[tuple[str, str]]()
    tracker = deaf_tracker() if options.deaf else nullcontext()
    with tempfile.TemporaryDirectory() as cache, threadpool_limits(1), tracker:
        keys = room_keys(seed)
        scene, rig = perform(script, options.cache or Path(cache), seed, options.speech, options.noises, **keys)
        pages = pages_of(rig)
        history = [event for page in pages for event in page.events]
        found, in_the_room_file = fates(script, scene, history), shares_in_the_room_file(scene, pages)
    spoken = defaultdict[str, Counter[int]](Counter)
    for fate in found:
        for file, share in fate.files.items():
            spoken[file][fate.turn.talker] += round(share * (fate.turn.stop - fate.turn.start))
    for fate, in_room in zip(found, in_the_room_file, strict=True):
        ms = 1000 * (fate.turn.stop - fate.turn.start) / RATE_HZ
        named = [it for it, share in fate.files.items() if share >= 0.5 and not is_nameless(it)]
        row = {
            "said": 1,
            "not in history": fate.in_history < 0.5,
            "not exported": fate.in_export < 0.5,
            "not in the room's file": in_room < 0.5,
            "unrecorded": max(fate.in_export, in_room) < 0.5,
            "wrong name": any(spoken[it].most_common(1)[0][0] != fate.turn.talker for it in named),
            "ms": ms,
            "ms lacking": ms * (1 - fate.in_export),
            "ms twice": ms * fate.twice,
        }
        counts.update({(fate.kind, name): round(it) for name, it in row.items()})
        if max(fate.in_history, in_room) > 0 if fate.kind == "private" else max(fate.in_export, in_room) < 0.5:
            shares = f"{fate.in_export:.0%} in streams, {in_room:.0%} in the room's file"
            print(f"seed {seed}, {fate.turn.start / RATE_HZ:.1f} s, {ms:.0f} ms: {fate.kind}, {shares}", flush=True)
    talkers = Talkers(it for it in history if isinstance(it, SameTalker))
    for talker in {*map(talkers.of, by_stream(history))}:
        kind = "nameless streams" if is_nameless(talker) else "talkers"
        counts.update({(kind, "all"): 1, (kind, "with no speech"): int(talker not in spoken)})
    counts["noises", "all"] = len(scene.truth.disturbances)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("--rooms", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--faults", action="store_true", help="adds eight remarks, each in a fault")
    parser.add_argument("--deaf", action="store_true", help="the tracker hears nothing, so only the room track can")
    parser.add_argument("--silence-s", type=float, default=0, help="before the last remarks")
    for folder in ("--speech", "--noises", "--cache"):
        parser.add_argument(folder, type=Path)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        seeds = range(options.first_seed, options.first_seed + options.rooms)
        counts = Counter[tuple[str, str]]()
        for room in pool.map(partial(measure, options), seeds):
            counts.update(room)
    for kind in dict.fromkeys(kind for kind, _ in counts):
        print(f"{kind:18}", ", ".join(f"{name} {count}" for (its, name), count in counts.items() if its == kind))


if __name__ == "__main__":
    main()
