"""A track is what is known of one place where somebody speaks. A detection is a track that has been heard once."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Self

import numpy as np
from scipy.special import expit

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.features import Features
from micmesh.dsp.tracking.nets import Judgement, Weights, judge
from micmesh.dsp.tracking.tdoa import TdoaVector, changes, spread, wrapped

WINDOW_SLOTS, REFRESH_SLOTS = 8, 4

_REMEMBERED_REFRESHES = 64
_FULL_CERTAINTY = 25.0  # a detection that is less clear counts for less
_MOST_EVIDENCE = 6.0  # in log odds, from one hearing: the net can be sure and wrong about a noise that it never met
_SCORE_MEMORY, _VOICE_MEMORY = 30.0, 0.99  # hearings; and the share kept at each
_DIRECTNESS_KEPT, _EVIDENCE_KEPT = 0.95, 0.85
_SHORTFALL_SLOTS, _UNKNOWN_DB = 16, -30.0
_STALE_PATHS, _STALE_SCORES = 10.0, 5.0  # samples: a move of this much outdates them


class Found(NamedTuple):
    """What is kept of a `Detection`."""

    paths: TdoaVector
    certainty: float
    twin: int
    features: Features


@dataclass(eq=False)
class Track:
    paths: TdoaVector  # of its clearest sound, which may come from loudspeakers
    mouth: TdoaVector  # the very same object, unless the mouth is heard apart from that
    directness: float  # the chance that `mouth` really is one
    scores_db: Floats  # (node): see `Judgement`
    score_weights: Floats  # (node): how many hearings each rests on
    shortfalls_db: Floats  # (node), at the last hearing
    voice: Floats  # the sum of its embeddings
    evidence: float  # a fading sum of its hearings' log odds of being speech
    weight: float  # of its last hearing, from 0 to 1
    born_slot: int
    heard_slot: int
    hearings: int = 1
    history: int = 1  # bit n: it was heard n refreshes before `heard_slot`
    travel: float = 0.0  # how far it has moved in its last few hearings, in samples
    serial: int | None = None  # once it is confirmed
    rank: int = 0  # among the detections of its last hearing's window
    twins: dict[int, float] = field(default_factory=dict)  # its twin's rank then, and their coherence

    @classmethod
    def detected(cls, found: Sequence[Found], weights: Weights, slot: int) -> list[Self]:
        """One for each of a window's detections. A mouth that is heard behind its loudspeakers is given to them."""
        tracks: list[Self] = []
        judgements = (
            judge(weights, *map(np.stack, zip(*(each.features for each in found), strict=True))) if found else ()
        )
        for (paths, certainty, twin, features), *judgement in zip(found, *judgements, strict=True):
            (speech, direct, same), scores_db, shortfalls_db, voice = Judgement(*judgement)
            present, weight = features.nodes[:, 0], min(certainty / _FULL_CERTAINTY, 1)
            by_node = (
                scores_db - np.sort(np.where(present > 0, scores_db, scores_db.min()))[-8:].mean(),
                weight * present,
                shortfalls_db.clip(0),
            )
            evidence = min(float(speech), _MOST_EVIDENCE)
            tracks.append(cls(paths, paths, float(expit(direct)), *by_node, voice, evidence, weight, slot, slot))
            tracks[-1].rank, tracks[-1].twins = len(tracks) - 1, {twin: features.twin_coherence}
            if twin >= 0 and (directness := float(expit(direct) * expit(same))) > max(tracks[twin].directness, 0.5):
                tracks[twin].mouth, tracks[twin].directness = paths, directness
        return tracks

    def history_at(self, slot: int) -> int:
        refreshes = min(max(slot - self.heard_slot, 0) // REFRESH_SLOTS, _REMEMBERED_REFRESHES)
        return (self.history << refreshes) % (1 << _REMEMBERED_REFRESHES)

    def scores_at(self, slot: int) -> Floats:
        """Less what is passing. A node that has never been heard with this talker comes last."""
        shortfalls_db = self.shortfalls_db * (slot - self.heard_slot < _SHORTFALL_SLOTS)
        return np.where(self.score_weights > 0, self.scores_db - shortfalls_db, _UNKNOWN_DB)

    def widen(self, nodes: int) -> None:
        more = (0, nodes - len(self.scores_db))
        self.paths, self.mouth = (TdoaVector(*np.pad(each, ((0, 0), more))) for each in (self.paths, self.mouth))
        self.scores_db, self.score_weights = np.pad(self.scores_db, more), np.pad(self.score_weights, more)
        self.shortfalls_db = np.pad(self.shortfalls_db, more)

    def move_to(self, later: "Track") -> float:
        """How far another track's mouth is from this one's, in samples. A loudspeaker says nothing of that."""
        is_apart = self.mouth is not self.paths or later.mouth is not later.paths
        if later.mouth is self.mouth or later.directness < self.directness / 2 or (is_apart and self.directness < 0.5):
            return 0.0
        return float(spread(changes(self.mouth, later.mouth), self.mouth, later.mouth))

    def absorb(self, later: "Track") -> None:
        """Goes on from where another track of the same talker is now."""
        move, paths = self.move_to(later), _followed(self.paths, later.paths, later.weight)
        if later.directness >= self.directness / 2:
            self.mouth = paths if later.mouth is later.paths else _followed(self.mouth, later.mouth, later.weight)
        self.paths, self.directness = paths, max(later.directness, _DIRECTNESS_KEPT * self.directness)
        kept = np.minimum(self.score_weights, _SCORE_MEMORY) * np.exp(-min((move / _STALE_SCORES) ** 2, 6))
        self.score_weights = kept + later.score_weights
        self.scores_db = (kept * self.scores_db + later.score_weights * later.scores_db) / (self.score_weights + 1e-20)
        self.voice = _VOICE_MEMORY * self.voice + later.voice
        self.evidence = _EVIDENCE_KEPT * self.evidence + later.evidence
        self.hearings += later.hearings
        self.travel = 0.7 * self.travel + min(move, _STALE_PATHS) if later.hearings == 1 else later.travel
        self.history = self.history_at(later.heard_slot) | later.history
        self.born_slot, self.heard_slot = min(self.born_slot, later.born_slot), later.heard_slot
        self.shortfalls_db, self.weight = later.shortfalls_db, later.weight
        self.rank, self.twins = later.rank, later.twins


def _followed(before: TdoaVector, after: TdoaVector, weight: float) -> TdoaVector:
    """A path that was not heard fades, and gives way to another only if that is stronger."""
    growths, (delays, strengths) = changes(before, after), after
    move = float(spread(growths, before, after))
    old = before.strengths * np.float32(np.exp(-((move / _STALE_PATHS) ** 2)))
    faded = old * (1 - weight / 4) * (np.abs(old) > 0.03)
    agrees = (np.abs(growths) < _STALE_PATHS + move) & (old * strengths != 0)
    renewed = agrees | (np.abs(strengths) > np.abs(faded))
    blended = np.maximum(np.abs(faded) + weight / 4 * np.abs(strengths), np.abs(strengths))
    strengths = np.where(agrees, np.copysign(blended, strengths), strengths)
    return TdoaVector(np.where(renewed, delays, wrapped(delays - growths)), np.where(renewed, strengths, faded))
