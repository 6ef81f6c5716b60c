"""Runs one filter for all of a room's talkers, and pairs each draft with the truth."""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from micmesh.dsp.estimate import Draft
from micmesh.dsp.separator import Separator
from micmesh.dsp.units import BLOCK, FRAME_OFFSET, SLOT_S, Samples
from micmesh.lab.training.filter.material import load_material
from micmesh.mesh.coordinating.survey import REFRESH_SLOTS

_FOUND_AFTER_S = 1.8  # of a talker's speech
_CHANNELS = 24
_MOST_EXAMPLES = 3000  # from one room, so that a babble does not outweigh five meetings


class Example(NamedTuple):
    draft: Draft
    truth: Samples
    usual_energy: float  # of a frame in that talker's turns


def examples_in(folder: Path) -> list[Example]:
    material, separator, examples = load_material(folder), Separator(), []
    talkers, members, _ = material.signals.shape
    found = material.in_turn.cumsum(1) * SLOT_S > _FOUND_AFTER_S
    for slot in range(1, found.shape[1]):
        if not (known := np.flatnonzero(found[:, slot]).tolist()):
            continue
        # A node is named for its seat: its talker, and its rank in that talker's group.
        seats = {member * talkers + talker: (talker, member) for member in range(members) for talker in known}
        seats = dict([*seats.items()][:_CHANNELS])
        separator.arrange([(node, 0) for node in seats], {talker: (talker, 0) for talker in known}, known)
        paths = material.paths[slot // REFRESH_SLOTS]
        separator.aim({talker: {node: tuple(paths[talker][seat]) for node, seat in seats.items()} for talker in known})
        blocks = {(node, 0): material.signals[seat][slot * BLOCK :][:BLOCK] for node, seat in seats.items()}
        for talker, estimate in separator.push(blocks, {}).items():
            if estimate.draft:
                truth = np.array(material.voices[talker, slot * BLOCK - FRAME_OFFSET :][:BLOCK])
                examples.append(Example(estimate.draft, truth, float(material.usual_power[talker].sum())))
    return [examples[index] for index in np.random.default_rng(0).permutation(len(examples))[:_MOST_EXAMPLES]]
