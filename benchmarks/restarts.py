"""The slowest `saved`, from a frame's receipt, with two keepers dead for good and four restarts of the gateway.

    python benchmarks/restarts.py FIRST_SEED SEEDS

The protocol is real and the sound is stubbed, on virtual time.
"""

import math
import sys

from micmesh.events import Saved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom


def slowest_saved_s(seed: int) -> float:
    with StubbedRoom(nodes=10, talkers=3, seed=seed) as room:
        room.run(5 + 0.07 * (seed % 100))
        room.strike(do="kill", target="keepers", count=2)
        for _ in range(4):
            room.strike(do="kill", target="gateway", for_s=0.5)
            room.run(24)
        saved_at = {(it.stream, it.seq): at for it, at in reversed(room.notices) if isinstance(it, Saved)}
        return max(saved_at.get((it.stream, it.seq), math.inf) - at for it, at in room.frames if at < room.now - 10)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for each in range(first, first + count):
        print(f"seed {each}: {slowest_saved_s(each):.2f} s")
