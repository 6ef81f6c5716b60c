"""Why frames leave late under each kind of fault, and what saving them costs. See journal/bugs/C7.

    python -m benchmarks.waiting --seeds 2 --jobs 3

Each fault lasts 5 s, in a stubbed room of 12 nodes and two talkers. A run of late frames has the cause of its first.
"""

import argparse
import math
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from statistics import median
from typing import Any
from unittest.mock import patch

from micmesh.events import Saved
from micmesh.gateway.playout.stream import StreamPlayout
from micmesh.gateway.receive_buffer import ReceiveBuffer
from micmesh.gateway.versions import Version
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.timing import DEADLINE_S

FAULTS: dict[str, dict[str, Any]] = {
    "none": {"do": "radio", "loss": 0.02},
    "gateway unheard": {"do": "partition", "target": "gateway", "one_way": True},
    "gateway cut off": {"do": "partition", "target": "gateway"},
    "gateway killed": {"do": "kill", "target": "gateway", "disk": "empty"},
    "one node left": {"do": "kill", "target": "any", "count": 11},
    "keepers killed": {"do": "kill", "target": "keepers", "count": 4},
    "loss of 30%": {"do": "radio", "loss": 0.3},
    "jam": {"do": "radio", "kbps": 376},
}


def measure(fault: str, seed: int) -> Counter[str]:
    heard_at, chosen_at, causes = dict[int, float](), dict[tuple[str, int], float](), dict[str, str]()
    counts, struck_at = Counter[str](), math.inf
    receive, push, take = ReceiveBuffer._receive_audio, StreamPlayout._push, StreamPlayout.take

    def receiving(buffer: ReceiveBuffer, node: int, sound: Any) -> None:
        receive(buffer, node, sound)
        for slot in (it for it in (sound.slot - 1, sound.slot) if it in buffer.slots and buffer.slots[it].signals):
            heard_at.setdefault(slot, room.now)

    def pushing(playout: StreamPlayout, version: Version, now_s: float) -> bool:
        chosen_at.setdefault((playout.stream, version.slot), room.now)
        return push(playout, version, now_s)

    def taking(playout: StreamPlayout, now_s: float) -> Version | None:
        before_s = playout.published_at_s
        if (version := take(playout, now_s)) and now_s > (due_s := version.captured_at + DEADLINE_S) > struck_at:
            if before_s < due_s:
                was_heard = heard_at.get(version.slot, math.inf) < due_s
                was_chosen = chosen_at[playout.stream, version.slot] < due_s
                causes[playout.stream] = "lease" if was_chosen else "better" if was_heard else "no signal"
            counts[f"late: {causes.get(playout.stream, 'past sound')}"] += 1
        return version

    def transmitting(sender: int, topic: int, size: int, at_s: float) -> Any:
        counts["air kB"] += size
        return transmit(sender, topic, size, at_s)

    with StubbedRoom(nodes=12, seed=seed) as room:
        room.run(4)
        struck_at, transmit = room.now, room.world.channel.transmit
        with (
            patch.object(ReceiveBuffer, "_receive_audio", receiving),
            patch.object(StreamPlayout, "_push", pushing),
            patch.object(StreamPlayout, "take", taking),
            patch.object(room.world.channel, "transmit", transmitting),
        ):
            room.strike(for_s=5, **FAULTS[fault])
            room.run(10)
    server, told_at = room._room.archive.memory.servers[0], {it.digest: at for it, at in room.frames if at > struck_at}
    saves_s = [at - told_at[it.digest] for it, at in room.notices if isinstance(it, Saved) and it.digest in told_at]
    counts["air kB"] //= 1000
    counts["archive kB"] = sum(len(it.body) for it in server.segments("stubbed")) // 1000
    counts["states"] = len(server.rooms["stubbed"].states)
    counts["saved ms"] = round(1000 * median(saves_s))
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--seeds", "--jobs"):
        parser.add_argument(name, type=int, default=2)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        plays = {it: pool.submit(measure, *it) for it in product(FAULTS, range(1, options.seeds + 1))}
        for fault in FAULTS:
            total = sum((play.result() for (its, _), play in plays.items() if its == fault), Counter[str]())
            print(fault, {key: round(count / options.seeds) for key, count in sorted(total.items())}, flush=True)


if __name__ == "__main__":
    main()
