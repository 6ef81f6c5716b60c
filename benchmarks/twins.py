"""Counts the late frames after each kind of failure, in a stubbed room on virtual time: the rig of journal/mirror.md.

    python -m benchmarks.twins --trials 5 --jobs 4

Each story is played with a twin, and with a standby that has no wire. Each trial has its own seed and phase.
With `--power-cuts 30` it instead cuts the leader's power so many times in one room of 60 nodes, at random phases.
"""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from random import Random
from typing import Any
from unittest.mock import patch

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Frame, Saved, is_nameless, plan_id_of
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.wire import VirtualWire
from micmesh.protocol.station import Note
from micmesh.protocol.timing import DEADLINE_S

_COUNTED_S = 6.0
_KILL = {"do": "kill", "target": "gateway", "for_s": 1}
_CUT = {"do": "partition", "target": "gateway", "for_s": 3}
_SPLIT = {"do": "partition", "target": "any", "with_gateway": True, "for_s": 3}
# Each is a list of faults, with the seconds before each. A story with "wire" in its name cuts that too.
_STORIES: dict[str, list[tuple[float, dict[str, Any]]]] = {
    "power cut": [(0, _KILL)],
    "SIGTERM": [(0, {"do": "restart", "target": "gateway"})],
    "frozen for 0.3 s": [(0, {"do": "pause", "target": "gateway", "for_s": 0.3})],
    "radio cut": [(0, _CUT)],
    "radio cut one way": [(0, _CUT | {"one_way": True})],
    "split, the leader with 3 of 12": [(0, _SPLIT | {"count": 3})],
    "split and wire, the leader with 3": [(0, _SPLIT | {"count": 3})],
    "split and wire, the leader with 9": [(0, _SPLIT | {"count": 9})],
    "both, 3 s apart": [(0, _KILL), (3, _KILL)],
    "both, 1 s apart": [(0, _KILL), (1, _KILL)],
}


def play(story: str, has_a_twin: bool, seed: int) -> Counter[str]:
    counts = Counter[str]()

    def count_takeovers(_: int, effect: object) -> None:
        counts["takeovers"] += isinstance(effect, Note) and effect.kind == "takeover"

    wire = nullcontext() if has_a_twin else patch.object(VirtualWire, "plug_in")
    with wire, StubbedRoom(nodes=12, talkers=3, seed=seed, standby_gateway=True) as room:
        room.world.wire.follows_the_radio = "wire" in story
        room.run(4 + Random(seed).uniform(0, 4 * SLOT_S))
        room.world.before_effect.append(count_takeovers)
        began_at, seen = room.now, set[tuple[int, int]]()
        for wait_s, fault in _STORIES[story]:
            room.run(wait_s)
            room.strike(**fault)
        room.run(_COUNTED_S + 2 - (room.now - began_at))
        for frame, received_at in room.frames:
            moment = plan_id_of(frame.stream), round((frame.captured_at - room.frames[0][0].captured_at) / SLOT_S)
            is_counted = -DEADLINE_S < frame.captured_at - began_at < _COUNTED_S and not is_nameless(frame.stream)
            if is_counted and moment not in seen:
                seen.add(moment)
                counts.update(frames=1, late=int(received_at > frame.captured_at + DEADLINE_S))
    return counts


def cut_the_power(times: int) -> None:
    random, oldest_ms = Random(1), []
    with StubbedRoom(nodes=60, talkers=6, seed=5, standby_gateway=True) as room:
        room.run(3)
        for _ in range(times):
            room.run(random.uniform(0, SLOT_S))
            before = len(room.frames)
            room.strike(do="kill", target="gateway", for_s=0.2)
            room.run(0.6)
            oldest_ms.append(round(1000 * max(at - frame.captured_at for frame, at in room.frames[before:])))
            while not (room.gateway.pairing and room.gateway.pairing.has_a_ready_twin(room.now)):
                room.run(0.2)
            room.run(1)
        published = {(frame.stream, frame.seq) for frame, _ in room.frames}
        room.run(3)
        saved = {(event.stream, event.seq) for event, _ in room.notices if isinstance(event, Saved)}
        archived = {(event.stream, event.seq) for event in room.archived() if isinstance(event, Frame)}
    print("the oldest frame after each, in ms:", sorted(oldest_ms))
    print(f"{len(published & saved & archived)} of {len(published)} frames are saved")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=5)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--power-cuts", type=int)
    arguments = parser.parse_args()
    if arguments.power_cuts:
        cut_the_power(arguments.power_cuts)
        return
    seeds = range(1, arguments.trials + 1)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        cases = [(story, has_a_twin) for story in _STORIES for has_a_twin in (False, True)]
        plays = {case: [pool.submit(play, *case, seed) for seed in seeds] for case in cases}
        for (story, has_a_twin), futures in plays.items():
            trials = [future.result() for future in futures]
            late, total = [trial["late"] for trial in trials], sum(trials, Counter[str]())
            kind = "twin" if has_a_twin else "no wire"
            print(f"{story:36} {kind:8} late {late} of {total['frames']}, {total['takeovers']} takeovers", flush=True)


if __name__ == "__main__":
    main()
