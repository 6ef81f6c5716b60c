"""A room with stubbed sound, on virtual time, with one archive server dead for good. Prints a line every ten minutes.

python benchmarks/long_outage.py NODES TALKERS HOURS
"""

import sys

from micmesh.events import Saved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom

_SPAN_S = 600


def main(nodes: int, talkers: int, hours: float) -> None:
    with StubbedRoom(nodes, talkers) as room:
        room.run(20)
        room.strike(do="kill", target="archive")
        frames = saved = 0
        for span in range(1, round(hours * 3600 / _SPAN_S) + 1):
            room.run(_SPAN_S)
            saved_at = {(it.stream, it.seq): at for it, at in room.notices if isinstance(it, Saved)}
            frames, saved = frames + len(room.frames), saved + len(saved_at)
            late = sum(at - it.captured_at > 0.25 for it, at in room.frames)
            slowest_s = max(saved_at.get((it.stream, it.seq), room.now) - it.captured_at for it, _ in room.frames)
            fullest = max(sum(map(len, room.world.disks[node].files.values())) for node in range(nodes))
            print(
                f"{span * _SPAN_S / 60:4.0f} min: {len(room.frames)} frames, {late} late, "
                f"{sum(it.lost for it, _ in room.frames)} lost, {frames - saved} unsaved, "
                f"slowest saved in {slowest_s:.1f} s, fullest disk {fullest / 2**20:.1f} MB",
                flush=True,
            )
            room.frames.clear()
            room.notices.clear()


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]))
