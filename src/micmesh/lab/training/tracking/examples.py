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

from micmesh.common import InputError
from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.detection import Detection, detect
from micmesh.dsp.tracking.features import describe
from micmesh.dsp.tracking.levels import LevelHistory
from micmesh.dsp.tracking.sketch import unpack
from micmesh.dsp.tracking.tdoa import TdoaVector, followed
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.lab.replay.labels import SURE_COHERENCE, Labeller
from micmesh.lab.replay.sketched_room import SketchedRoom

_POSSIBLE_COHERENCE = 0.17
_LOUDSPEAKERS = -1  # in place of a talker
_HANDOVERS_A_REFRESH = 0.004  # a new coordinator knows nothing of the nodes' usual levels


class Examples(NamedTuple):
    """The first axis is the detection."""

    slot: NDArray[np.intp]
    nodes: Floats  # this and the next four are its `Features`
    slots: Floats
    whole: Floats
    twins: NDArray[np.intp]
    links: Floats
    roles: NDArray[np.bool_]  # (detection, role): the answers to `Judgement.log_odds`
    is_sure: NDArray[np.bool_]  # of each of those
    is_desk: NDArray[np.bool_]  # (detection, node)
    reader: NDArray[np.str_]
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


class Label(NamedTuple):
    talker: int  # whose voice it carries, or -1
    roles: tuple[bool, bool, bool]
    is_sure: tuple[bool, bool, bool]


def _rows(room: SketchedRoom, random: Generator) -> Iterator[tuple[object, ...]]:
    labeller, levels = Labeller(room), LevelHistory()
    places, noises = dict[int, TdoaVector](), deque[TdoaVector](maxlen=2)
    for slot in range(WINDOW_SLOTS, len(room.sketches), REFRESH_SLOTS):
        levels = LevelHistory() if random.random() < _HANDOVERS_A_REFRESH else levels
        sketched = unpack(room.sketches[slot - WINDOW_SLOTS : slot], room.arrived[slot - WINDOW_SLOTS : slot])
        window = levels.window(sketched, REFRESH_SLOTS)
        if not (detections := detect(window, [*places.values(), *noises])):
            continue
        labels = label_all(detections, labeller, room.amplified[slot - WINDOW_SLOTS : slot], slot)
        for detection, label, *features in zip(detections, labels, *describe(detections, window), strict=True):
            talker, (is_clearest, is_mouth, _), _ = label
            if is_clearest:
                paths = TdoaVector(detection.paths.delays, detection.paths.strengths * ~room.is_desk)
                place = talker if is_mouth else _LOUDSPEAKERS
                places[place] = followed(places.get(place, paths), paths, detection.weight)
            elif random.random() < 0.05:
                noises.append(detection.paths)
            truth = label.roles, label.is_sure, room.is_desk, room.readers[talker]
            yield slot, *map(_halved, features), *truth, *map(_halved, labeller.scores_db(talker, slot))


def _halved(values: np.ndarray) -> np.ndarray:
    return values.astype(np.float16) if values.dtype.kind == "f" else values


def label_all(detections: list[Detection], labeller: Labeller, amplified: NDArray[np.bool_], slot: int) -> list[Label]:
    """`amplified` is the window's (slot, talker). An echo of a voice that is not amplified counts as its mouth."""
    labels: list[Label] = []
    holders = amplified[:-1].nonzero()[1]
    for detection in detections:
        talker, coherence = labeller.talker_in(detection.beam, slot)
        if coherence < SURE_COHERENCE and np.count_nonzero(detection.paths.strengths) > 2:
            # Under its loudspeakers, a mouth's own beam is too faint to be known by its voice.
            at_mouths = [it for it in {*holders.tolist()} if labeller.is_at_the_mouth(detection.paths, it, slot)]
            talker, coherence = (at_mouths[0], SURE_COHERENCE) if at_mouths else (talker, coherence)
        is_direct = labeller.is_at_the_mouth(detection.paths, talker, slot)
        if coherence < (_POSSIBLE_COHERENCE if is_direct else SURE_COHERENCE):
            is_sure = coherence < _POSSIBLE_COHERENCE or any(label.talker == talker for label in labels)
            labels.append(Label(-1, (False, False, False), (is_sure, False, False)))
            continue
        is_mouth = is_direct or not amplified[:, talker].any()
        rivals = [it for it in labels if it.talker >= 0 and it.roles[1] == is_mouth]
        is_clearest = all(is_mouth and it.talker != talker for it in rivals)
        holds = len(holders) > 0 and holders[-1] == talker
        labels.append(Label(talker, (is_clearest, is_mouth, holds), (True, True, True)))
    return labels
