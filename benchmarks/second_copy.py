"""Counts the frames that a client had and the archive never got, when a stubbed room's gateway is wiped.

python -m benchmarks.second_copy [ROOMS]
"""

import sys

import numpy as np

from micmesh.events import Frame, Saved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom

_NO_ARCHIVE = {"do": "kill", "target": "archive", "count": 3}
_JAM = {"do": "radio", "kbps": 250}
_CONDITIONS: dict[str, list[dict[str, object]]] = {
    "5% loss": [],
    "30% loss": [{"do": "radio", "loss": 0.3}],
    "a jam": [_JAM],
    "a jam, no archive": [_JAM, _NO_ARCHIVE],
}


def main(rooms: int) -> None:
    for name, faults in _CONDITIONS.items():
        gone, delays_s, saved_s, degraded = list[int](), list[float](), list[float](), list[bool]()
        for seed in range(1, rooms + 1):
            with StubbedRoom(nodes=8, talkers=3, seed=seed, loss=0.05) as room:
                room.run(3)
                began_at, for_s = room.now, 2 + seed * 0.037 % 0.5
                for fault in faults:
                    room.strike(for_s=for_s + 0.5, **fault)
                room.run(for_s)
                room.strike(do="kill", target="gateway", for_s=0.5, disk="empty")
                live = {frame.digest: frame for frame, _ in room.frames if frame.captured_at > began_at - 0.25}
                delays_s += [at - frame.captured_at for frame, at in room.frames if frame.digest in live]
                degraded += [frame.degraded for frame in live.values()]
                saves = ((it, at) for it, at in room.notices if isinstance(it, Saved) and it.digest in live)
                saved_s += [at - live[it.digest].captured_at for it, at in saves]
                room.run(5)
                gone.append(len(live.keys() - {it.digest for it in room.archived() if isinstance(it, Frame)}))
        print(
            f"{name}: {sum(gone)} frames gone in {np.count_nonzero(gone)} of {rooms} rooms; of {len(degraded)} frames "
            f"{np.mean(degraded):.0%} are degraded; delay {1000 * np.median(delays_s):.0f} ms, at 99% "
            f"{1000 * np.percentile(delays_s, 99):.0f}; saved {1000 * np.median(saved_s or [np.nan]):.0f} ms",
            flush=True,
        )


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 24)
