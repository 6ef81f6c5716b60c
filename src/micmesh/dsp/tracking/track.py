"""A track is what is known of one place where somebody speaks. A detection is a track that has been heard once."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Self

import numpy as np

from micmesh.dsp.primitives.scipy_kernels import expit
from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.detection import Detection
from micmesh.dsp.tracking.features import Features
from micmesh.dsp.tracking.nets import Judgement
from micmesh.dsp.tracking.tdoa import STALE_SAMPLES, TdoaVector, followed, spread

WINDOW_SLOTS, REFRESH_SLOTS = 8, 4
MOST_NEAR_NODES = 6  # that a hearing names

_REMEMBERED_REFRESHES = 64
_MOST_EVIDENCE = 6.0  # in log odds, from one hearing: the net can be sure and wrong about a noise that it never met
_SCORE_MEMORY, _VOICE_MEMORY = 30.0, 0.99  # hearings; and the share kept at each
_EVIDENCE_KEPT = 0.85
_MOUTH_KEPT = 0.985  # at each hearing in which only the loudspeakers were heard
_MOUTHLESS_WEIGHT = 0.1  # of such a hearing's scores, which know nothing of where the mouth is
_LET_GO_SLOTS = 16  # a holder who is heard unamplified for this long has put the microphone down
_SHORTFALL_SLOTS, _UNKNOWN_DB = 16, -30.0
_FEW_NODES = 8
_SWAY_KEPT, _SWAY_STEP = 0.997, 2.0  # at each hearing; and the most samples between two hearings of one swaying mouth
_RUN_GAP_SLOTS = 3 * REFRESH_SLOTS
_STALE_SCORES = 5.0  # samples: a move of this much outdates them


@dataclass(eq=False)
class Track:
    paths: TdoaVector  # from the mouth, or from the loudspeakers while no mouth is known
    directness: float  # the chance that they are a mouth's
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
    sway: float = 0.0  # how far it has been seen to stray within one run of hearings, in samples
    run_paths: TdoaVector | None = None  # as that run began
    amplified: float = 0.0  # the chance that the loudspeakers carried its last hearing
    held_hearings: int = 0  # in which it held their microphone
    held_slot: int = 0  # the last of those
    mouthless_hearings: int = 0  # since its mouth was last heard
    serial: int | None = None  # once it is confirmed
    rank: int = 0  # among the detections of its last hearing's window
    twins: dict[int, float] = field(default_factory=dict)  # its twins' ranks then, and its coherence with each

    @classmethod
    def detected(
        cls, detections: Sequence[Detection], features: Features, judgement: Judgement, slot: int
    ) -> list[Self]:
        """One for each of a window's detections."""
        tracks, present, scores_db = [], features.nodes[0, :, 0], judgement.scores_db
        ranked_db = np.sort(np.where(present > 0, scores_db, scores_db.min(axis=1, keepdims=True)))
        scores_db = scores_db - ranked_db[:, -8:].mean(axis=1, keepdims=True)
        shortfalls_db = np.maximum(judgement.shortfalls_db, 0)
        for rank, detection in enumerate(detections):
            paths, weight = detection.paths, detection.weight
            speech, direct, amplified = judgement.log_odds[rank].tolist()
            by_node = scores_db[rank], weight * present, shortfalls_db[rank]
            evidence = min(speech, _MOST_EVIDENCE)
            track = cls(paths, float(expit(direct)), *by_node, judgement.voice[rank], evidence, weight, slot, slot)
            track.amplified, track.rank, track.twins = float(expit(amplified)), rank, features.coherences(rank)
            track.mouthless_hearings = int(direct < 0)
            tracks.append(track)
        return tracks

    @property
    def has_mouth(self) -> bool:
        return self.directness > 0.5

    @property
    def is_amplified(self) -> bool:
        """Whether it had the loudspeakers' microphone when it was last heard."""
        return self.held_hearings > 0 and self.heard_slot - self.held_slot < _LET_GO_SLOTS

    @property
    def began_slot(self) -> int:
        """The first hearing of its last run. A run goes on through two refreshes that missed it."""
        return self.heard_slot - REFRESH_SLOTS * (f"000{self.history | 1:b}"[::-1].index("000") - 1)

    @property
    def is_steady(self) -> bool:
        """Whether it had been heard in three of the last eight refreshes, when it was last heard."""
        return (self.history & 0xFF).bit_count() >= 3

    @property
    def nearness_db(self) -> float:
        """How much better its second-best node hears it than most do. Infinite if few nodes have heard it."""
        scores_db = np.sort(self.scores_db[self.score_weights > 0])
        return float(scores_db[-2] - scores_db[len(scores_db) // 2]) if len(scores_db) >= _FEW_NODES else np.inf

    def history_at(self, slot: int) -> int:
        refreshes = min(max(slot - self.heard_slot, 0) // REFRESH_SLOTS, _REMEMBERED_REFRESHES)
        return (self.history << refreshes) % (1 << _REMEMBERED_REFRESHES)

    def scores_at(self, slot: int) -> Floats:
        """Less what is passing. A node that has never been heard with this talker comes last."""
        shortfalls_db = self.shortfalls_db * (slot - self.heard_slot < _SHORTFALL_SLOTS)
        return np.where(self.score_weights > 0, self.scores_db - shortfalls_db, _UNKNOWN_DB)

    def widen(self, nodes: int) -> None:
        more = (0, nodes - len(self.scores_db))
        self.paths, self.run_paths = self.paths.widened(nodes), None
        self.scores_db, self.score_weights = np.pad(self.scores_db, more), np.pad(self.score_weights, more)
        self.shortfalls_db = np.pad(self.shortfalls_db, more)

    def move_to(self, later: "Track") -> float:
        """How far another track's mouth is from this one's, in samples. A loudspeaker says nothing of that."""
        if later.paths is self.paths or not (self.has_mouth and later.has_mouth):
            return 0.0
        return spread(self.paths, later.paths)

    def absorb(self, later: "Track") -> None:
        """Goes on from where another track of the same talker is now."""
        move, weights = self.move_to(later), later.score_weights
        if self.has_mouth and not later.has_mouth:
            self.paths = TdoaVector(self.paths.delays, _MOUTH_KEPT * self.paths.strengths)
            self.directness, weights = _MOUTH_KEPT * self.directness, _MOUTHLESS_WEIGHT * weights
        else:
            is_first_mouth = later.has_mouth and not self.has_mouth
            self.paths = later.paths if is_first_mouth else followed(self.paths, later.paths, later.weight)
            self.directness = max(later.directness, _MOUTH_KEPT * self.directness)
        self._note_sway(later, move)
        kept = np.minimum(self.score_weights, _SCORE_MEMORY) * math.exp(-min((move / _STALE_SCORES) ** 2, 6))
        self.score_weights = kept + weights
        self.scores_db = (kept * self.scores_db + weights * later.scores_db) / (self.score_weights + 1e-20)
        self.voice = _VOICE_MEMORY * self.voice + later.voice
        self.evidence = _EVIDENCE_KEPT * self.evidence + later.evidence
        self.hearings += later.hearings
        self.travel = 0.7 * self.travel + min(move, STALE_SAMPLES) if later.hearings == 1 else later.travel
        self.history = self.history_at(later.heard_slot) | later.history
        self.born_slot, self.heard_slot = min(self.born_slot, later.born_slot), later.heard_slot
        self.shortfalls_db, self.weight, self.amplified = later.shortfalls_db, later.weight, later.amplified
        self.held_hearings, self.held_slot = (
            self.held_hearings + later.held_hearings,
            max(self.held_slot, later.held_slot),
        )
        self.mouthless_hearings = later.mouthless_hearings + self.mouthless_hearings * (not later.has_mouth)
        self.rank, self.twins = later.rank, later.twins

    def _note_sway(self, later: "Track", move: float) -> None:
        """Only a mouth that is followed in small steps is known to be the same mouth."""
        self.sway = max(_SWAY_KEPT * self.sway, later.sway)
        if self.run_paths is None or later.heard_slot - self.heard_slot > _RUN_GAP_SLOTS or move > _SWAY_STEP:
            self.run_paths = self.paths
        strayed = spread(self.run_paths, self.paths)
        self.sway = max(self.sway, strayed * (strayed < STALE_SAMPLES))  # any further is a walk
