"""Measures what the nodes write of their own sound, and what a power cut takes: the rig of journal/writing-early.md.

    python -m benchmarks.spool_writes --seeds 3 --jobs 4

The rooms are stubbed, on virtual time. Calm ones are muted twice.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor

from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append
from tests.gateway.staff import listening_from_boot

_NODES = 8
_CALM_S = 90


def calm(seed: int) -> str:
    """Returns a node's appends in an hour, and the share of the time for which it has its own sound on its disk."""
    appends, held = [], []

    def count(station: int, effect: object) -> None:
        if station < GATEWAY_ID and isinstance(effect, Append) and effect.file.startswith("audio-"):
            appends.append(len(effect.data))

    with StubbedRoom(nodes=_NODES, talkers=2, seed=seed) as room:
        staff = listening_from_boot(room)
        room.run(25)  # what was written at the start has then gone
        room.world.before_effect.append(count)
        for second in range(_CALM_S):
            if second % 45 == 20:
                staff.mute()
            if second % 45 == 25:
                staff.unmute()
            room.run(1)
            disks = (room.world.disks[node] for node in range(_NODES))
            held += [any(name.startswith("audio-") for name in disk.files) for disk in disks]
    hourly = 3600 / _CALM_S / _NODES
    return f"{len(appends) * hourly:.0f} syncs, {sum(appends) * hourly / 1e6:.2f} MB, {sum(held) / len(held):.0%}"


def cut_in_a_jam(seed: int, after_s: float) -> str:
    """Returns how many seconds before a close the kept sound ends, if the power goes so long after it."""
    with StubbedRoom(talkers=2, seed=seed) as room:
        staff = listening_from_boot(room)
        room.run(9)
        room.strike(do="radio", kbps=150, for_s=3 + after_s)
        room.run(3)
        staff.close()
        closed_at = room.now
        room.run(after_s)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.strike(do="kill", target="gateway", for_s=3)
        room.run(40)
        return f"{closed_at - max(frame.captured_at for frame, _ in room.frames if not frame.lost):.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    seeds = range(1, arguments.seeds + 1)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        print("calm:", "; ".join(pool.map(calm, seeds)))
        for after_s in 0.1, 1.0, 2.5:
            lost_s = pool.map(cut_in_a_jam, seeds, [after_s] * len(seeds))
            print(f"a cut {after_s} s after a close in a jam takes", ", ".join(lost_s), "s")


if __name__ == "__main__":
    main()
