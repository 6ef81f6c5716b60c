"""What is known of one source of speech: where it is and has been, what it sounds like, and who hears it best."""

from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.fingerprint import Fingerprint, Place
from micmesh.dsp.sketch import BANDS, BINS_PER_BAND, Sketched
from micmesh.dsp.units import SLOT_S, Floats
from micmesh.dsp.voice import Voice

WALKED_M = 0.3
WALK_M_PER_S = 1.2
TRAIL = 4
SWAY_M = 0.12
STEP_M = 0.42
CSTEP_M = 0.55
STRIDE_M = 0.8
STILL = 0.035
MOST_OVERLAP = 0.65


class Hearing(NamedTuple):
    """One refresh's sound, and one source's part in it."""

    slot: int  # the first that is not in it
    sketched: Sketched
    excess_db: Floats  # (slot, node, band): above the noise floor
    owned: Floats  # (bin, slot): the chance that each bin is this source's
    leads: NDArray[np.bool_]  # (slot): whether it is the room's main sound
    overlap: float  # how much of it another source would explain as well


class Source:
    def __init__(self, fingerprint: Fingerprint, slot: int) -> None:
        self.fingerprint = fingerprint
        self.voice = Voice()
        self.born_slot = self.last_heard_slot = slot
        self.hearings = 0
        self.proof = 0.0  # in hearings, each counting only as far as it was as clear as a talker near a node would be
        self.rise_db = 0.0  # above the noise floor, at its best node. Ventilation is the floor.
        self.stepped_from: Place | None = None
        self.trail = deque[Place](maxlen=TRAIL)

    def hear(self, fingerprint: Fingerprint, hearing: Hearing) -> None:
        self.fingerprint, self.last_heard_slot = fingerprint, hearing.slot
        self.trail.append(fingerprint.place)
        self.hearings += 1
        self.proof += min(fingerprint.place.clarity, 1) ** 4 * (hearing.overlap < MOST_OVERLAP)
        best = fingerprint.place.strengths.argmax()
        best_db = hearing.excess_db[:, best].T
        weights = hearing.owned.reshape(BANDS, BINS_PER_BAND, -1).mean(axis=1) ** 4 * np.isfinite(best_db) + 1e-12
        rise_db = float(np.average(np.nan_to_num(best_db), weights=weights))
        self.rise_db += (rise_db - self.rise_db) / min(self.hearings, 10)
        own = hearing.leads & np.isfinite(best_db[0])
        self.voice.hear(hearing.sketched.pitches_hz[own, best], hearing.sketched.levels_db[own, best])

    def move_to(self, other: "Source") -> None:
        self.fingerprint, self.trail, self.last_heard_slot = other.fingerprint, other.trail, other.last_heard_slot

    @property
    def strayed_m(self) -> float:
        """How far it moved over the last few times that it was heard."""
        return self.trail[-1].distance_m(self.trail[0]) if self.trail else 0.0

    @property
    def is_walking(self) -> bool:
        """Whether it was under way when last heard. One jump is not a walk: it may have been a mistake."""
        return (
            len(self.trail) > 2
            and self.strayed_m > WALKED_M
            and self.trail[-1].distance_m(self.trail[-3]) > WALKED_M / 2
        )

    def could_step_to(self, place: Place) -> bool:
        """Going straight back is not a step: those are two talkers who sit close."""
        if self.stepped_from and self.stepped_from.distance_m(place) < SWAY_M:
            return False
        return self.fingerprint.place.distance_m(place) < (
            STRIDE_M if self.is_walking else STEP_M if self.hearings > 5 else CSTEP_M
        )

    @property
    def is_still(self) -> bool:
        return self.strayed_m < STILL * len(self.trail)

    def could_walk_m(self, slot: int) -> float:
        return WALK_M_PER_S * SLOT_S * (slot - self.last_heard_slot)

    @property
    def scores_db(self) -> Floats:
        coherent = np.clip(self.fingerprint.place.strengths, 0.01, 0.85) ** 2
        scores_db: Floats = 10 * np.log10(coherent / (0.81 - coherent))
        return scores_db
