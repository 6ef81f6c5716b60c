"""Says what a room's fullest seconds carry, by kind of message: the rig of journal/air-ceiling.md.

    python -m benchmarks.air_peaks out.jsonl reception:8100-8107 babble:8000 --speech VOICES --seconds 60
    python -m benchmarks.air_peaks out.jsonl reception:8100 --heads 2 --faults takeover head
    python benchmarks/air.py table before.jsonl after.jsonl

Rooms are named and played as in `air.py`. Each adds a line to the file, with `air`: the kbps of each kind of message in
each tenth of a second.
"""

import argparse
import json
import multiprocessing
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks import air
from benchmarks.busy_host import Host, on_a_busy_host
from micmesh.lab.emulation.channel import HEADER_BYTES, METER_S
from micmesh.lab.rooms import render
from micmesh.lab.runs.run_folder import Job
from micmesh.lab.scenario import Fault
from micmesh.lab.simulator.run import run_virtual
from micmesh.lab.simulator.world import World
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Frame, Message, Signal
from micmesh.protocol.station import Effect, Send

_FAULTS = {
    "head": Fault(do="kill", target="head", at_s=12, for_s=5),
    "takeover": Fault(do="kill", target="gateway", at_s=20, for_s=5),
    "coordinator": Fault(do="kill", target="coordinator", at_s=32, for_s=5),
    "split": Fault(do="partition", target="half", at_s=15, for_s=12),
}
_HEADER = slice(0, 13)  # of a datagram: its sender, boot and count
_PERIODS = round(1 / METER_S)


def kind_of(message: Message) -> str:
    name = type(message).__name__
    if isinstance(message, Signal) and message.repeated:
        return f"{name} again"
    if isinstance(message, Signal) and message.fine:
        return f"{name} fine"
    if isinstance(message, Frame) and message.coded and len(message.nodes) + len(message.borrowed) == 1:
        return f"{name} plain"
    return name


class Ledger:
    """Counts what is offered to the radio, by kind and by the channel's own periods."""

    def __init__(self, seconds: float) -> None:
        self.kbps = defaultdict[str, Any](lambda: np.zeros(round(seconds / METER_S)))

    def patches(self) -> Iterator[Any]:
        offer, perform, kinds = Link._offer, World._perform, dict[bytes, str]()

        def offered(link: Link, send: Send, message: Message) -> None:
            kinds[send.datagram[_HEADER]] = kind_of(message)
            offer(link, send, message)

        def performed(world: World, me: int, effect: Effect) -> None:
            if isinstance(effect, Send):
                periods = self.kbps[kinds.pop(effect.datagram[_HEADER], "Time")]
                if 0 <= (period := int(world.now_s // METER_S)) < len(periods):
                    periods[period] += (len(effect.datagram) + HEADER_BYTES) * 8e-3 / METER_S
            perform(world, me, effect)

        yield patch.object(Link, "_offer", offered)
        yield patch.object(World, "_perform", performed)

    def fullest_second(self) -> str:
        """Returns when it began, and what it carried."""
        seconds = np.convolve(sum(self.kbps.values()), np.ones(_PERIODS) / _PERIODS, "valid")
        first = int(seconds.argmax())
        kinds = Counter({kind: round(kbps[first : first + _PERIODS].mean()) for kind, kbps in self.kbps.items()})
        return f"{seconds.max():.0f} kbps at {first * METER_S:.1f} s: {json.dumps(dict(kinds.most_common(12)))}"


def run_room(options: argparse.Namespace, room: tuple[str, int]) -> None:
    scenario = air.draw_scenario(*room, options.seconds, [])
    scenes = render(scenario, options.speech, noises=options.noises)
    if options.faults:
        scenario = replace(scenario, faults=tuple(_FAULTS[name] for name in options.faults))
        scenario = replace(scenario, room_tables=(replace(scenario.room_tables[0], standby_gateway=options.standby),))
    job = Job(scenario, scenes, NodeSettings(heads=options.heads), Path(tempfile.mkdtemp()))
    ledger = Ledger(scenario.duration_s)
    with ExitStack() as stack:
        timing = [on_a_busy_host(Host(options.stolen))] if options.stolen else air.Meter().patches(is_timed=True)
        for each in (*timing, *ledger.patches()):
            stack.enter_context(each)
        run_virtual(job)
    print(*room, ledger.fullest_second(), flush=True)
    air.check_room(options, room, job, air={kind: kbps.round().tolist() for kind, kbps in ledger.kbps.items()})


def main() -> None:
    cli = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    cli.add_argument("out", type=Path)
    cli.add_argument("rooms", nargs="+", metavar="NAME:SEED[-SEED]")
    cli.add_argument("--seconds", type=float)
    cli.add_argument("--speech", type=Path)
    cli.add_argument("--noises", type=Path)
    cli.add_argument("--heads", default="auto")
    cli.add_argument("--faults", nargs="*", default=[], choices=_FAULTS)
    cli.add_argument("--standby", type=json.loads, default=False, metavar="true|false", help="in a room with faults")
    cli.add_argument("--stolen", type=float, default=0, help="the share of the time that a host takes, in stalls")
    cli.add_argument("--jobs", type=int, default=4)
    cli.set_defaults(keep=False)
    options = cli.parse_args()
    spans = [(name, *map(int, seeds.split("-"))) for name, seeds in (each.split(":") for each in options.rooms)]
    rooms = [(name, seed) for name, *seeds in spans for seed in range(seeds[0], seeds[-1] + 1)]
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as pool:
        list(pool.map(partial(run_room, options), rooms))


if __name__ == "__main__":
    main()
