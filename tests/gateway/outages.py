"""Plays known speech through an outage on virtual time, and looks for it in the export. Nothing is patched.

    python -m tests.gateway.outages 0 300

plays those seeds, each of which draws a room, a cut, its moment and a restart. It exits with 1 if any loses speech.
"""

import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from os import sched_getaffinity
from pathlib import Path
from random import Random
from typing import Literal, get_args

from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.shortfall import unheard_in
from tests.gateway.spoken_meeting import Script, fates, history_of, pages_of, perform, shares_in_the_room_file

Equipment = Literal["wireless", "wired heads", "a desk"]
Cut = Literal["all microphones", "most", "one way", "the gateway"]

_MICROPHONES, _WIRED_HEADS = 6, 2
_LEAST_SHARE = 0.75  # of a turn's voiced pieces
_LEAST_TRACKED_SHARE = 0.85  # a turn outside any outage has had as little as 91% in the room track


@dataclass(frozen=True)
class Outage:
    equipment: Equipment = "wireless"
    cut: Cut = "all microphones"
    has_streams: bool = False  # as it begins
    outlasts_the_meeting: bool = False
    restarts_the_gateway: bool = False  # before it ends
    kills_the_coordinator: bool = False  # as it begins, so that a node that was alone coordinates afterwards
    seed: int = 1

    @classmethod
    def drawn(cls, seed: int) -> "Outage":
        random = Random(seed)
        equipment, cut = random.choice(get_args(Equipment)), random.choice(get_args(Cut))
        return cls(equipment, cut, *(random.random() < 0.5 for _ in range(4)), seed)


def losses_in(outage: Outage, cache: Path) -> list[str]:
    """Returns what is wrong with the meeting's export, as it is when the gateway first says that all is saved."""
    script, closes_s = _script_of(outage)
    when_saved = []

    def read_once_saved(rig: VirtualRoom) -> None:
        if not when_saved and rig.gateway and rig.gateway.core.owed_from > STARTED_AT + closes_s - 0.3:
            ledger = rig.gateway.core.orders.ledger
            when_saved.append((history_of(rig), pages_of(rig), unheard_in(map(ledger.meeting, ledger.changed))))

    script.watchers.append(read_once_saved)
    scene, _ = perform(script, cache, outage.seed, **_room_of(outage.equipment))
    if not when_saved:
        return ["it is never saved"]
    history, pages, gaps = when_saved[0]
    losses = [f"a gap is named from {first - STARTED_AT:.0f} s to {last - STARTED_AT:.0f} s" for first, last in gaps]
    for fate, in_the_track in zip(fates(script, scene, history), shares_in_the_room_file(scene, pages), strict=True):
        if fate.in_export < _LEAST_SHARE:
            losses.append(f"talkers' files have {fate.in_export:.0%} of {fate.kind}")
        if in_the_track < _LEAST_TRACKED_SHARE:
            losses.append(f"room.flac has {in_the_track:.0%} of {fate.kind}")
    return losses


def _wired_nodes(equipment: Equipment) -> int:
    """They have the lowest numbers."""
    return {"wireless": 0, "wired heads": _WIRED_HEADS, "a desk": _WIRED_HEADS + 1}[equipment]


def _room_of(equipment: Equipment) -> dict:
    room = {"nodes": _MICROPHONES + _wired_nodes(equipment), "size_m": [6, 5, 3], "rt60_s": 0.35, "layout": "boardroom"}
    if equipment != "wireless":
        room["nodes_without_microphone"] = _WIRED_HEADS
    if equipment == "a desk":  # which nobody uses
        room["bad_mics"] = [{"node": _WIRED_HEADS, "kind": "dead"}]
    return room


def _script_of(outage: Outage) -> tuple[Script, float]:
    """Returns it, and when its meeting closes."""
    script = Script(3)
    script.order("open", 2.5)
    if outage.has_streams:
        script.say("the turn before it", 0, 5, 0.5)
    begins_s = script.now_s
    if outage.kills_the_coordinator:
        script.faults.append({"at_s": begins_s - 0.1, "do": "kill", "target": "coordinator"})
    script.now_s += 0.5
    for number, talker in enumerate([0, 1, 2, 0], 1):
        script.say(f"turn {number} of the outage", talker, 3)
    if outage.outlasts_the_meeting:
        closes_s = script.now_s
        script.order("close", 6)
    if outage.restarts_the_gateway:
        script.strike(do="kill", target="gateway", for_s=1)
        script.now_s += 8
    script.faults += ({"at_s": begins_s, "for_s": script.now_s - begins_s, **cut} for cut in _cuts_of(outage))
    if not outage.outlasts_the_meeting:
        script.say("the turn after it", 1, 4, 4)
        closes_s = script.now_s
        script.order("close")
    script.now_s += 55
    return script, closes_s


def _cuts_of(outage: Outage) -> list[dict]:
    if outage.cut == "the gateway":
        return [{"do": "partition", "target": "gateway"}]
    first = _wired_nodes(outage.equipment)
    count = _MICROPHONES - 2 if outage.cut == "most" else _MICROPHONES
    is_one_way = outage.cut == "one way"
    return [{"do": "partition", "target": node, "one_way": is_one_way} for node in range(first, first + count)]


def _play(seed: int) -> list[str]:
    with tempfile.TemporaryDirectory() as cache:
        losses = losses_in(outage := Outage.drawn(seed), Path(cache))
    print(outage, losses or "is whole", flush=True)
    return losses


if __name__ == "__main__":
    with ProcessPoolExecutor(len(sched_getaffinity(0))) as pool:
        found = list(pool.map(_play, range(*map(int, sys.argv[1:3]))))
    print(f"{sum(map(bool, found))} of {len(found)} seeds lost speech")
    sys.exit(any(found))
