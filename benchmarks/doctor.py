"""Gives a room each fault that the lab can make, and prints what a check-up finds: the rig of journal/doctor.md.

    python benchmarks/doctor.py --seeds 1 2 3 --speech VOICES [CASE ...]

The room is scenarios/cheap-boards-on-wifi.toml, on virtual time. It exits with 1 if a case is misjudged.
"""

import argparse
import sys
from collections.abc import Mapping
from pathlib import Path
from random import Random
from statistics import median
from typing import Any, NamedTuple

from threadpoolctl import threadpool_limits

from micmesh.gateway.api.doctor.diagnosis import diagnose
from micmesh.gateway.api.doctor.examination import Doctor
from micmesh.gateway.api.doctor.measurements import Figures, measure
from micmesh.lab.emulation.equipment import SoundCard, open_sound
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings

VENUE = {"unicast_up_to": 1, "driver_us": 300, "neighbour_mbps": 12, "wired_nodes": 3}
BEGINS_S, LASTS_S = 12, 60
_SHOWN = "delay_up_p99_ms", "delay_down_p99_ms", "driver_p99_ms", "link_mbps", "wander_us", "quick_wander_us"


class Case(NamedTuple):
    faults: str  # the kinds that must be named; with none, no fault may be
    wifi: Mapping[str, Any] | None = {}  # changes to the venue's. None is the lab's plain channel
    radio: Mapping[str, Any] = {}
    room: Mapping[str, Any] = {}
    strikes: tuple[Mapping[str, Any], ...] = ()
    is_listening: bool = False


_BAD_MICS = [{"node": 5 + n, "kind": it} for n, it in enumerate(("dead", "clipping", "hum", "noisy"))]
CASES = {
    "good": Case(""),
    "good-quiet": Case("", {"neighbour_mbps": 0}),
    "good-plain": Case("", None, room={"slow_nodes": 0}),
    "good-wireless": Case("", {"neighbour_mbps": 0, "wired_nodes": 0}, room={"slow_nodes": 0}),
    "good-meeting": Case("", is_listening=True),
    "dozing": Case("power_saving", {"dtim_ms": 102.4}),
    "dozing-307": Case("power_saving", {"dtim_ms": 307.2}),
    "multicast-1": Case("multicast_rate", {"multicast_mbps": 1}),
    "multicast-12": Case("multicast_rate", {"multicast_mbps": 12}),
    "converted": Case("multicast_to_unicast", {"unicast_up_to": 99}),
    "no-querier": Case("querier", {"querier": False, "membership_s": 8}),
    "weak-links": Case("link_rate", {"unicast_mbps": 6.5}),
    "crowded": Case("delay", {"neighbour_mbps": 24}),
    "wireless-busy": Case("loss", {"wired_nodes": 0}, room={"slow_nodes": 0}),
    "fades": Case("loss", radio={"loss": 0.15}),
    "frame-errors": Case("loss", {"frame_errors": 0.15}),
    "slow-driver": Case("driver", {"driver_us": 5000}),
    "batches": Case("driver", {"batch_us": 20_000}),
    "sagging": Case("driver_wander", {"sag_us": 100}),
    "wandering": Case("clock_wander", room={"wander_ppm": 40}),
    "off-rate": Case("card_rate", room={"drift_ppm": 900}),
    "late-cards": Case("card_delay", room={"capture_delay_ms": 80}, is_listening=True),
    "all-slow": Case("fast_nodes", {"wired_nodes": 0, "neighbour_mbps": 0}),
    "bad-mics": Case("dead clipping noisy", room={"bad_mics": _BAD_MICS}),
    "killed": Case("silent away", strikes=({"at_s": 1, "target": 9}, {"at_s": 30, "target": 10, "for_s": 5})),
}


def examine(case: Case, seed: int, speech: Path | None) -> Figures:
    keys = {"at_once": 3, "bad_mics": case.room.get("bad_mics", [])}
    plain = {"seed": seed, "duration_s": BEGINS_S + LASTS_S + 6, "room": [keys]}
    (scene,) = render(parse(plain), speech).values()
    radio = dict(case.radio) | ({} if case.wifi is None else {"wifi": VENUE | dict(case.wifi)})
    scenario = parse(plain | {"radio": radio, "room": [{"slow_nodes": 1, **keys, **case.room}], "fault": case.strikes})
    sound, settings = open_sound(scenario.rooms[0], scene), NodeSettings(listens_from_boot=case.is_listening)
    room = VirtualRoom(
        scenario,
        scenario.rooms[0],
        lambda boot: Node(boot.me, boot.key, boot.random, settings, boot.files, boot.hardware),
        lambda node, clock: SoundCard(LabMicrophone(sound, node, clock, scenario.duration_s)),
        lambda *_: None,
    )
    room.world.run_until(BEGINS_S)
    assert room.gateway
    names = {node: f"n{node}" for node in range(scenario.rooms[0].nodes)}
    seen = Doctor(room.gateway.core, Random(seed), STARTED_AT).begin(names, LASTS_S, STARTED_AT + BEGINS_S)
    while not seen.is_complete:
        room.world.run_until(room.world.now_s + 1)
    offered = [it[1] for it in room.world.channel.read_meter(BEGINS_S + LASTS_S) if it[0] > BEGINS_S + 5]
    print(f"{sum(offered) * 0.08 / len(offered):5.0f} kbps", end="  ")
    return measure(seen)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--speech", type=Path)
    arguments, misjudged = parser.parse_args(), 0
    for seed, name in ((seed, name) for seed in arguments.seeds for name in arguments.cases):
        figures, wanted = examine(CASES[name], seed, arguments.speech), set(CASES[name].faults.split())
        faults = [it for it in diagnose(figures) if it.is_fault]
        is_right = wanted <= {it.kind for it in faults} if wanted else not faults
        misjudged += not is_right
        usual = [median([getattr(it, key) or 0 for it in figures.nodes]) for key in _SHOWN]
        lost = [
            median([getattr(it, f"lost_{way}") / (getattr(it, f"sent_{way}") or 1) for it in figures.nodes])
            for way in ("up", "down")
        ]
        print("right" if is_right else "WRONG", name, seed, figures.multicast_mbps, *map("{:.1%}".format, lost), *usual)
        for it in faults:
            print(f"    {it.kind}: {it.found}", flush=True)
    return int(misjudged > 0)


if __name__ == "__main__":
    with threadpool_limits(1):
        sys.exit(main())
