"""Whether any kind of message from a stolen node does lasting harm: python -m benchmarks.liar SPEECH SEED [KIND ...]

In a room of real nodes, one sends 100 messages of one kind, whose fields are overheard or absurd. It is then switched
off, and later the gateway is restarted. The last ten seconds are compared with those of a room where it said nothing.
"""

import sys
from collections import Counter
from pathlib import Path
from random import Random

from msgspec.inspect import StructType

from micmesh.events import Frame, Saved
from micmesh.lab.rooms import render
from micmesh.lab.scenario import Fault, parse
from micmesh.lab.scene import Scene
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.node import Node
from micmesh.protocol.messages import Topic
from micmesh.protocol.security.vetting import GATEWAY_ONLY
from tests.node.test_hostile_radio import KINDS, Insider, Siege

_ROOM = {"nodes": 6, "talkers": 2, "at_once": 1.6, "rt60_s": 0.3, "size_m": [6, 5, 3]}
_LIES_FROM_S, _RESTART_S, _JUDGED_FROM_S, _END_S = 8, 20, 30, 40


def play(speech: Path, seed: int, kind: StructType | None) -> str:
    scenario = parse({"seed": seed, "duration_s": _END_S + 1, "room": [_ROOM]})
    siege = Siege(Scene.load(render(scenario, speech)["aspen"]), scenario)
    world, insider, crashes = siege.room.world, Insider(siege, Random(seed)), Counter[str]()
    world.on_crash = lambda _, error: crashes.update([repr(error)])
    for lie in range(100):
        world.run_until(_LIES_FROM_S + lie / 50)
        if kind and seed % 6 in world.processes and isinstance(liar := world.processes[seed % 6].station, Node):
            liar._link.send(Topic.NEWS, insider.message(kind))
            world.wake(seed % 6)
    world.strike(Fault(do="kill", target=seed % 6))
    world.run_until(_RESTART_S)
    before = _figures(siege, _RESTART_S - 4, _RESTART_S - 1)
    world.strike(Fault(do="kill", target="gateway", for_s=1))
    world.run_until(_END_S + 1)
    return f"{before} | after a restart: {_figures(siege, _JUDGED_FROM_S, _END_S)} | crashes {dict(crashes)}"


def _figures(siege: Siege, start_s: float, stop_s: float) -> str:
    frames = [it for it in siege.events if isinstance(it, Frame) and start_s < it.captured_at - STARTED_AT < stop_s]
    saved = {(it.stream, it.seq) for it in siege.events if isinstance(it, Saved)}
    good = sum(not frame.degraded and (frame.stream, frame.seq) in saved for frame in frames)
    filtered = sum(len(frame.nodes) > 1 for frame in frames)
    return f"{len({it.stream for it in frames})} streams, {good}/{len(frames)} good and saved, {filtered} filtered"


if __name__ == "__main__":
    by_name = {it.cls.__name__: it for it in KINDS if isinstance(it, StructType) and it.cls not in GATEWAY_ONLY}
    for name in sys.argv[3:] or ["nothing", *by_name]:
        print(f"{name:18}", play(Path(sys.argv[1]), int(sys.argv[2]), by_name.get(name)), flush=True)
