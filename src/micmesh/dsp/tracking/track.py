"""A track is what is known of one talker. A detection is a track that has been heard once."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.features import Features
from micmesh.dsp.tracking.nets import Weights, judge
from micmesh.dsp.tracking.tdoa import TdoaVector, changes, spread, wrapped

WINDOW_SLOTS, REFRESH_SLOTS = 8, 4
REMEMBERED_REFRESHES = 64

_FULL_CERTAINTY = 25.0  # a detection that is less clear counts for less
_MOST_EVIDENCE = 4.0  # in log odds, from one hearing: the net can be sure and wrong about a noise that it never met
_SCORE_MEMORY, _VOICE_MEMORY = 30.0, 0.99  # hearings; and the share kept at each
_SHORTFALL_SLOTS, _UNKNOWN_DB = 16, -30.0
_STALE_PATHS, _STALE_SCORES = 10.0, 5.0  # samples: a move of this much outdates them


@dataclass(eq=False)
class Track:
    paths: TdoaVector
    scores_db: Floats  # (node): see `Judgement`
    score_weights: Floats  # (node): how many hearings each rests on
    shortfalls_db: Floats  # (node), at the last hearing
    voice: Floats  # the sum of its embeddings
    evidence: float  # the sum of its hearings' log odds of being speech
    weight: float  # of its last hearing, from 0 to 1
    born_slot: int
    heard_slot: int
    hearings: int = 1
    history: int = 1  # bit n: it was heard n refreshes before `heard_slot`
    travel: float = 0.0  # how far it has moved in its last few hearings, in samples
    stream: int | None = None

    @classmethod
    def detected(cls, paths: TdoaVector, certainty: float, features: Features, weights: Weights, slot: int) -> Self:
        judgement, present = judge(weights, *features), features.nodes[:, 0]
        weight, evidence = min(certainty / _FULL_CERTAINTY, 1), min(float(judgement.log_odds), _MOST_EVIDENCE)
        scores_db = judgement.scores_db - np.sort(judgement.scores_db[present > 0])[-8:].mean()
        shortfalls_db = np.maximum(judgement.shortfalls_db, 0) * (present > 0)
        return cls(paths, scores_db, weight * present, shortfalls_db, judgement.voice, evidence, weight, slot, slot)

    def history_at(self, slot: int) -> int:
        return (self.history << min((slot - self.heard_slot) // REFRESH_SLOTS, REMEMBERED_REFRESHES)) % (
            1 << REMEMBERED_REFRESHES
        )

    def scores_at(self, slot: int) -> Floats:
        """Less what is passing. A node that has never been heard with this talker comes last."""
        shortfalls_db = self.shortfalls_db * (slot - self.heard_slot < _SHORTFALL_SLOTS)
        return np.where(self.score_weights > 0, self.scores_db - shortfalls_db, _UNKNOWN_DB)

    def widen(self, nodes: int) -> None:
        more = (0, nodes - len(self.scores_db))
        self.paths = TdoaVector(*(np.pad(each, more) for each in self.paths))
        self.scores_db, self.score_weights = np.pad(self.scores_db, more), np.pad(self.score_weights, more)
        self.shortfalls_db = np.pad(self.shortfalls_db, more)

    def absorb(self, later: "Track") -> float:
        """Goes on from where another track of the same talker is now. Returns how far that is, in samples."""
        growths = changes(self.paths, later.paths)
        move = float(spread(growths, self.paths, later.paths))
        self._follow(later, growths, move)
        kept = np.minimum(self.score_weights, _SCORE_MEMORY) * np.exp(-min((move / _STALE_SCORES) ** 2, 6))
        self.score_weights = kept + later.score_weights
        self.scores_db = (kept * self.scores_db + later.score_weights * later.scores_db) / (self.score_weights + 1e-20)
        self.voice = _VOICE_MEMORY * self.voice + later.voice
        self.evidence += later.evidence
        self.hearings += later.hearings
        self.travel = 0.7 * self.travel + min(move, _STALE_PATHS) if later.hearings == 1 else later.travel
        self.history = self.history_at(later.heard_slot) | later.history
        self.born_slot, self.heard_slot = min(self.born_slot, later.born_slot), later.heard_slot
        self.shortfalls_db, self.weight = later.shortfalls_db, later.weight
        return move

    def _follow(self, later: "Track", growths: Floats, move: float) -> None:
        """A path that was not heard this time fades, and gives way to a different one only if that is stronger."""
        delays, strengths = later.paths
        old = self.paths.strengths * np.float32(np.exp(-((move / _STALE_PATHS) ** 2)))
        faded = old * (1 - later.weight / 4) * (np.abs(old) > 0.03)
        agrees = (np.abs(growths) < _STALE_PATHS + move) & (old * strengths != 0)
        renewed = agrees | (np.abs(strengths) > np.abs(faded))
        blended = np.maximum(np.abs(faded) + later.weight / 4 * np.abs(strengths), np.abs(strengths))
        strengths = np.where(agrees, np.copysign(blended, strengths), strengths)
        self.paths = TdoaVector(
            np.where(renewed, delays, wrapped(delays - growths)), np.where(renewed, strengths, faded)
        )
