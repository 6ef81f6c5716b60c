"""How far the clocks of nodes that reboot on a jammed radio get from the gateway's, for journal/live-path.md.

python -m benchmarks.thin_radio_clocks FIRST_SEED SEEDS. The faults are those of scenarios/faults/thin-radio.toml.
"""

import sys
from functools import partial

import numpy as np

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.node import Node

NODES, SECONDS = 16, 70


def errors_ms(seed: int) -> list[float]:
    """Of each node that has room time, once a second."""
    errors = []
    with StubbedRoom(NODES, talkers=3, seed=seed) as room:
        for at_s in (15, 47):
            room.world.at(at_s, partial(room.strike, do="radio", kbps=450, loss=0.1, for_s=20))
        for at_s in range(20, SECONDS, 13):
            room.world.at(at_s, partial(room.strike, do="kill", target="half", for_s=1))
        for _ in range(SECONDS):
            room.run(1)
            times_s = [
                process.station._time.room_s(process.clock.local_s(room.world.now_s))
                for process in room.world.processes.values()
                if isinstance(process.station, Node) and process.station._time.locked
            ]
            errors += [1000 * (time_s - room.gateway._context.time.room_s(room.now)) for time_s in times_s]
    return [error for error in errors if abs(error) < 1000]  # the others are in another time base, and go unheard


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for seed in range(first, first + count):
        errors = np.array(errors_ms(seed))
        usable, wrong = len(errors) / NODES / SECONDS, np.mean(abs(errors) > 2)
        print(f"seed {seed}: locked {usable:.0%}; over 2 ms {wrong:.1%}; {errors.min():.1f} to {errors.max():.1f} ms")
