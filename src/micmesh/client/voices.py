"""Corrects a line's name by its whole voice. A head must decide in a fraction of a second, and sometimes errs.

A talker's voiceprint is the sum of those of their streams' lines. Recent lines are judged again as the sums grow, since
a person's first words may come in another's stream. No voiceprint leaves the captioner's memory.
"""

from collections import deque
from dataclasses import dataclass

import numpy as np

from micmesh.client.lines import Caption, Renaming
from micmesh.common import Floats
from micmesh.events import Talkers

_KEPT_LINES = 400
_MARGIN = 0.2  # in cosine, by which another talker must be nearer
_LEAST_LIKENESS = 0.5
_SHORTEST_S = 1.0


@dataclass
class _Line:
    id: str
    stream: str
    voiceprint: Floats  # whose length is its seconds of sound
    voice: str = ""


class Voices:
    def __init__(self, talkers: Talkers) -> None:
        self._talkers = talkers
        self._lines = deque[_Line](maxlen=_KEPT_LINES)

    def add(self, line: Caption, voiceprint: Floats) -> list[Renaming]:
        """Gives the lines, this one included, whose voices have changed."""
        self._lines.append(_Line(line.id, line.stream, voiceprint))
        talkers, own = np.unique([self._talkers.of(it.stream) for it in self._lines], return_inverse=True)
        prints, rows = np.array([it.voiceprint for it in self._lines]), np.arange(len(self._lines))
        sums = np.eye(len(talkers))[own].T @ prints
        likeness = _unit(prints) @ _unit(sums).T
        likeness[rows, own] = _MARGIN + np.vecdot(_unit(prints), _unit(rest := sums[own] - prints))
        is_telling = np.linalg.norm([prints, rest], axis=2).min(axis=0) > _SHORTEST_S
        is_moved = is_telling & (likeness.argmax(axis=1) != own) & (likeness.max(axis=1) > _LEAST_LIKENESS)
        renamings = []
        for it, voice in zip(self._lines, np.where(is_moved, talkers[likeness.argmax(axis=1)], ""), strict=True):
            if voice != it.voice:
                it.voice = str(voice)
                renamings.append(Renaming(it.id, it.voice))
        return renamings


def _unit(vectors: Floats) -> Floats:
    return np.asarray(vectors / (np.linalg.norm(vectors, axis=1, keepdims=True) + 1e-9))
