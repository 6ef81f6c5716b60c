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
    twin: NDArray[np.intp]
    nodes: Floats  # this and the next two are its `Features`
    slots: Floats
    whole: Floats
    talker: NDArray[np.intp]  # whose voice it carries, or -1
    roles: NDArray[np.bool_]  # (detection, role): the answers to `Judgement.log_odds`
    is_sure: NDArray[np.bool_]  # of those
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


class _Label(NamedTuple):
    talker: int
    roles: tuple[bool, bool, bool]
    is_sure: bool


def _rows(room: SketchedRoom, random: Generator) -> Iterator[tuple[object, ...]]:
    labeller, levels = Labeller(room), LevelHistory()
    places, noises = dict[tuple[int, bool], TdoaVector](), deque[TdoaVector](maxlen=2)  # by talker, and if direct
    for slot in range(WINDOW_SLOTS, len(room.sketches), REFRESH_SLOTS):
        levels = LevelHistory() if random.random() < _HANDOVERS_A_REFRESH else levels
        sketched = unpack(room.sketches[slot - WINDOW_SLOTS : slot], room.arrived[slot - WINDOW_SLOTS : slot])
        window = levels.window(sketched, REFRESH_SLOTS)
        detections = detect(sketched.phasors, window.weights(), [*places.values(), *noises])
        labels = _label(detections, labeller, slot)
        for detection, features, label in zip(detections, describe(detections, window), labels, strict=True):
            talker, (is_clearest, is_direct, is_mouth), _ = label
            if is_direct:
                places.pop((talker, False), None)
            if is_clearest or is_mouth:
                places[talker, is_direct or is_mouth] = detection.paths
            elif random.random() < 0.05:
                noises.append(detection.paths)
            halves = [each.astype(np.float16) for each in (*features, *labeller.scores_db(talker, slot))]
            found = slot, np.array(detection.paths, np.float32), detection.certainty, detection.twin, *halves[:3]
            truth = *label, room.readers[talker], room.mouths_m[slot - WINDOW_SLOTS // 2, talker], *halves[3:]
            yield *found, *truth


def _label(detections: list[Detection], labeller: Labeller, slot: int) -> list[_Label]:
    labels: list[_Label] = []
    for detection in detections:
        talker, coherence = labeller.talker_in(detection.beam, slot)
        is_direct = labeller.is_at_the_mouth(detection.paths, talker, slot)
        if coherence < (_POSSIBLE_COHERENCE if is_direct else SURE_COHERENCE):
            is_sure = coherence < _POSSIBLE_COHERENCE or any(label.talker == talker for label in labels)
            labels.append(_Label(-1, (False, False, False), is_sure))
        elif clearer := [label.roles for label in labels if label.talker == talker]:
            is_first = not any(roles[1] or roles[2] for roles in clearer)
            is_mouth = is_direct and is_first and labels[detection.twin].talker == talker
            labels.append(_Label(talker, (False, False, is_mouth), True))
        else:
            labels.append(_Label(talker, (True, is_direct, False), True))
    return labels
