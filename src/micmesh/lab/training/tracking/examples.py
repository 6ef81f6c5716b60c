"""Every detection in a sketched room, with its features and its truth.

The hints come from the truth, with some noises among them, so the examples do not depend on any weights.
"""

from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.detection import Detection, detect
from micmesh.dsp.tracking.features import describe
from micmesh.dsp.tracking.levels import LevelHistory
from micmesh.dsp.tracking.sketch import unpack
from micmesh.dsp.tracking.tdoa import TdoaVector
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.lab.replay.labels import SURE_COHERENCE, Labeller
from micmesh.lab.replay.sketched_room import SketchedRoom

_POSSIBLE_COHERENCE = 0.17
_HANDOVERS_A_REFRESH = 0.004  # a new coordinator knows nothing of the nodes' usual levels


class Examples(NamedTuple):
    """The first axis is the detection."""

    slot: NDArray[np.intp]
    paths: Floats  # (detection, delay or strength, node)
    certainty: Floats
    nodes: Floats  # this and the next two are its `Features`
    slots: Floats
    whole: Floats
    talker: NDArray[np.intp]  # -1 unless it is the best detection of a talker in its window
    is_sure: NDArray[np.bool_]  # of that label
    reader: NDArray[np.str_]
    mouth_m: Floats
    scores_db: Floats
    shortfalls_db: Floats

    @classmethod
    def load(cls, file: Path) -> Self:
        with np.load(file) as arrays:
            return cls(**arrays)

    def save(self, file: Path) -> None:
        np.savez(file, **self._asdict())


def examples_in(room: SketchedRoom, random: Generator) -> Examples:
    return Examples(*map(np.array, zip(*_rows(room, random), strict=True)))


def _rows(room: SketchedRoom, random: Generator) -> Iterator[tuple[object, ...]]:
    labeller, levels = Labeller(room), LevelHistory()
    places, noises = dict[int, TdoaVector](), deque[TdoaVector](maxlen=2)
    for slot in range(WINDOW_SLOTS, len(room.sketches), REFRESH_SLOTS):
        levels = LevelHistory() if random.random() < _HANDOVERS_A_REFRESH else levels
        sketched = unpack(room.sketches[slot - WINDOW_SLOTS : slot], room.arrived[slot - WINDOW_SLOTS : slot])
        window = levels.window(sketched, REFRESH_SLOTS)
        detections = detect(sketched.phasors, window.weights(), [*places.values(), *noises])
        labels = _label(detections, labeller, slot)
        for detection, features, (talker, is_sure) in zip(
            detections, describe(detections, window), labels, strict=True
        ):
            if talker >= 0:
                places[talker] = detection.paths
            elif random.random() < 0.05:
                noises.append(detection.paths)
            halves = [each.astype(np.float16) for each in (*features, *labeller.scores_db(talker, slot))]
            truth = talker, is_sure, room.readers[talker], room.mouths_m[slot - WINDOW_SLOTS // 2, talker]
            yield slot, np.array(detection.paths, np.float32), detection.certainty, *halves[:3], *truth, *halves[3:]


def _label(detections: list[Detection], labeller: Labeller, slot: int) -> list[tuple[int, bool]]:
    """A talker's best detection is the clearest at their mouth, or else the clearest of an echo or a loudspeaker."""
    carried = [labeller.talker_in(detection.beam, slot) for detection in detections]
    best: dict[int, tuple[bool, int]] = {}
    for index, (talker, coherence) in enumerate(carried):
        is_direct = labeller.is_at_the_mouth(detections[index].paths, talker, slot)
        if coherence > (_POSSIBLE_COHERENCE if is_direct else SURE_COHERENCE):
            best[talker] = min(best.get(talker, (True, index)), (not is_direct, index))
    chosen = {index for _, index in best.values()}
    return [
        (talker, True) if index in chosen else (-1, talker in best or coherence < _POSSIBLE_COHERENCE)
        for index, (talker, coherence) in enumerate(carried)
    ]
