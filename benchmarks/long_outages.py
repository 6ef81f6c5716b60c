"""Outages too long for a test, on virtual time with stubbed sound, for journal/live-path.md.

python -m benchmarks.long_outages gateway|archive MINUTES, or: power CUTS
  gateway: a battery dies, and then the gateway is away.
  archive: the archive stalls, and the gateway restarts with an empty disk shortly before it is back.
  power: the gateway and every node lose power, over and over.
"""

import sys
from collections import Counter
from random import Random

from micmesh.events import End, Frame, Saved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom

NODES, TALKERS = 8, 3


def gateway_away(room: StubbedRoom, minutes: int) -> float:
    room.strike(do="kill", target=NODES - 1)
    room.run(10)
    room.strike(do="kill", target="gateway", for_s=60 * minutes)
    room.run(60 * minutes)
    print(f"fullest disk: {max(sum(map(len, disk.files.values())) for disk in room.world.disks.values()) / 1e6:.1f} MB")
    return room.now


def archive_away(room: StubbedRoom, minutes: int) -> float:
    room.strike(do="pause", target="archive", count=3, for_s=60 * minutes)
    room.run(60 * minutes - 15)
    room.strike(do="kill", target="gateway", for_s=1, disk="empty")
    room.run(1)
    return room.now


def power_cuts(room: StubbedRoom, cuts: int) -> float:
    random = Random(5)
    for _ in range(cuts):
        room.run(6 + random.random())
        room.strike(do="kill", target="gateway", for_s=1)
        room.strike(do="kill", target="any", count=NODES, for_s=1)
    return room.now


def main(what: str, amount: int) -> None:
    with StubbedRoom(NODES, TALKERS) as room:
        room.run(10)
        since = {"gateway": gateway_away, "archive": archive_away, "power": power_cuts}[what](room, amount)
        room.run(20)
        print(f"recovery_s: {room.recovery_s(since):.1f}")
        while room.now < since + 3600 and _saved_until(room) < since:
            room.run(max(10, (room.now - since) / 10))
        print(f"all from before then was saved within {room.now - since:.0f} s")
        live = {(frame.stream, frame.seq): frame for frame, _ in room.frames}
        room.run(5)
        stored = {(it.stream, it.seq): it.digest for it in room.archived() if isinstance(it, Frame)}
        print(
            f"frames: {len(live)} in {len(Counter(stream for stream, _ in live))} streams;",
            f"late since the recovery: {sum(it.late for it in live.values() if it.captured_at > since + 15)};",
            f"lost: {sum(frame.lost for frame in live.values())};",
            f"not archived: {len(live.keys() - stored.keys())};",
            f"changed: {sum(stored.get(key, frame.digest) != frame.digest for key, frame in live.items())};",
            f"talkers' seconds covered: {len(live) * 0.064 / TALKERS:.0f} of {room.world.now_s - 5:.0f}",
        )


def _saved_until(room: StubbedRoom) -> float:
    """The time of capture up to which every stream that has not ended is saved."""
    saved = {it.stream: it.seq for it, _ in room.notices if isinstance(it, Saved)}
    ended = {it.stream for it, _ in room.notices if isinstance(it, End)}
    times = {it.stream: it.captured_at for it, _ in room.frames if it.seq <= saved.get(it.stream, 0)}
    return min((at for stream, at in times.items() if stream not in ended), default=0)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
