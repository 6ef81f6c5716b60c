"""Runs a room on virtual time with the guard off, and keeps every estimate that a head would have had to judge."""

from dataclasses import dataclass, field
from typing import cast

from micmesh.dsp.mwf.estimate import Estimate, Evidence
from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.scenario import Scenario
from micmesh.lab.scene import Scene
from micmesh.lab.simulator.world import World
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from micmesh.protocol.station import Effect, Note

_SETTINGS = NodeSettings(caution=0, explain=True)


@dataclass
class Stint:
    """All that one guard saw in its life."""

    stream: int
    estimates: list[Estimate] = field(default_factory=list)
    references: list[int] = field(default_factory=list)
    spans: list[tuple[float, float]] = field(default_factory=list)  # of each block, in true samples at its reference
    emitted: list[bool] = field(default_factory=list)  # a standby head's frames are judged, but not sent


def observe(scenario: Scenario, scene: Scene) -> list[Stint]:
    spans: dict[tuple[object, object], tuple[float, float]] = {}
    stints: dict[object, Stint] = {}

    def overhear(node: int, effect: Effect) -> None:
        match effect:
            case Note("span", {"slot": slot, "start_s": float(start_s), "stop_s": float(stop_s)}):
                true_s = world.processes[node].clock.true_s
                spans[node, slot] = true_s(start_s) * RATE_HZ, true_s(stop_s) * RATE_HZ
            case Note("estimate", {"estimate": Estimate(evidence=Evidence()) as estimate} as fields) if (
                span := spans.get((fields["reference"], fields["slot"]))
            ):
                stint = stints.setdefault(fields["guard"], Stint(cast(int, fields["stream"])))
                stint.estimates.append(estimate)
                stint.references.append(cast(int, fields["reference"]))
                stint.spans.append(span)
                stint.emitted.append(bool(fields["emitted"]))

    world = World(
        scenario,
        scenario.rooms[0],
        lambda boot: Node(boot.me, boot.key, boot.random, _SETTINGS, boot.files),
        lambda node, clock: SoundCard(LabMicrophone(scene, node, clock, scenario.duration_s)),
        gateway=False,
    )
    world.before_effect.append(overhear)
    world.run_until(scenario.duration_s)
    return list(stints.values())
