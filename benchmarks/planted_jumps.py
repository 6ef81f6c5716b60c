"""Counts how many small jumps the checker finds when they are planted in a real run's streams.

python benchmarks/planted_jumps.py RUN SAMPLES
"""

import sys
from pathlib import Path
from unittest.mock import patch

import numpy as np

from micmesh.common import Samples
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.history import Stream
from micmesh.lab.check.order import check_order
from micmesh.lab.check.room import gather
from micmesh.lab.check.run import Run

_BETWEEN_JUMPS = 20 * 1024  # samples


def main(folder: Path, jump: int) -> None:
    honest = Stream.audio

    def jumping(stream: Stream, start: int, stop: int) -> Samples:
        moved = np.arange(start, stop) // _BETWEEN_JUMPS % 2 == 1
        return np.where(moved, honest(stream, start + jump, stop + jump), honest(stream, start, stop))

    run, findings = Run.load(folder), Findings()
    with patch.object(Stream, "audio", jumping):
        evidence = gather(run, run.scenario.rooms[0], findings)
        for sound in evidence.sounds:
            check_order(sound, evidence.history, evidence.truth, [], findings)
    print(sum(case["broken"] == "order_jump" for case in findings.cases), "jumps found")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
