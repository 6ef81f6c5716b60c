"""Every detection in a sketched room, with its features and its truth.

The hints come from the truth, with some noises among them, so the examples do not depend on any weights.
"""

from collections import deque
from collections.abc import Iterator
from itertools import chain
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from micmesh.common import InputError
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
    if not (rows := list(_rows(room, random))):
        raise InputError("no sound was detected in this room")
    return Examples(*map(np.array, zip(*rows, strict=True)))


class _Label(NamedTuple):
    talker: int
    roles: tuple[bool, bool, bool]
    is_sure: bool


def _rows(room: SketchedRoom, random: Generator) -> Iterator[tuple[object, ...]]:
    labeller, levels = Labeller(room), LevelHistory()
    places, noises = dict[int, list[TdoaVector]](), deque[TdoaVector](maxlen=2)  # the clearest, then any mouth
    for slot in range(WINDOW_SLOTS, len(room.sketches), REFRESH_SLOTS):
        levels = LevelHistory() if random.random() < _HANDOVERS_A_REFRESH else levels
        sketched = unpack(room.sketches[slot - WINDOW_SLOTS : slot], room.arrived[slot - WINDOW_SLOTS : slot])
        window = levels.window(sketched, REFRESH_SLOTS)
        detections = detect(sketched.phasors, window.weights(), [*chain(*places.values()), *noises])
        labels, placed = _label(detections, labeller, slot), set[int]()
        for detection, features, label in zip(detections, describe(detections, window), labels, strict=True):
            talker, (is_clearest, is_direct, _), _ = label
            if is_clearest:
                places[talker] = [detection.paths] if is_direct else [detection.paths, *places.get(talker, [])[1:]]
            elif is_direct and talker not in placed:
                places[talker][1:] = [detection.paths]
            elif random.random() < 0.05:
                noises.append(detection.paths)
            placed |= {talker} if is_direct else set()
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
        else:
            is_clearest = all(label.talker != talker for label in labels)
            is_twin = not is_clearest and labels[detection.twin].talker == talker
            labels.append(_Label(talker, (is_clearest, is_direct, is_twin), True))
    return labels
