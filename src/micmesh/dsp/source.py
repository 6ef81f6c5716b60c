"""What is known of one source of speech: where it is and has been, what it sounds like, and who hears it best."""

from collections import deque
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.fingerprint import Evidence, Fingerprint, Place
from micmesh.dsp.ranking import OWN_CELLS, Mean, scores_db
from micmesh.dsp.sketch import BANDS, BINS_PER_BAND, Sketched
from micmesh.dsp.units import Floats
from micmesh.dsp.voice import Voice

_TRAIL = 4  # hearings
STILL = 0.01
STILL_SLOTS = 4
MOVED_M = 0.1
FRESH_CLARITY = 0.9
WALK_CELLS = 2
WALKED_M = 0.35
MOST_OVERLAP = 0.65
LEAST_PROOF = 1.8
LEAST_RISE_DB = 9.0
SETTLED_HEARINGS = 6


class Hearing(NamedTuple):
    """One refresh's sound, and one source's part in it."""

    slot: int  # the first that is not in it
    sketched: Sketched
    excess_db: Floats  # (slot, node, band): above the noise floor
    prominence_db: Floats  # (slot, node, band): above the node's usual level
    owned: Floats  # (bin, slot): the chance that each bin is this source's
    leads: NDArray[np.bool_]  # (slot): whether it is the room's main sound
    middle_slot: float  # when it mostly spoke
    overlap: float  # how much of it another source would explain as well


class Source:
    def __init__(self, fingerprint: Fingerprint, slot: int) -> None:
        self.fingerprint = fingerprint
        self.voice = Voice()
        self.prominence = Mean.empty(len(fingerprint.place.delays))
        self.born_slot = self.last_heard_slot = slot
        self.hearings = 0
        self.is_walking = False  # when last heard
        self.trail = deque[Place](maxlen=_TRAIL)
        self.trail_slots = deque[float](maxlen=_TRAIL)
        self.seat: Place | None = None  # where it first stayed, or has stayed since
        self.disowned: Place | None = None  # where it was wrongly thought to have gone
        self._proof = 0.0
        self._rise_db = 0.0

    @property
    def place(self) -> Place:
        return self.fingerprint.place

    @property
    def strayed_m(self) -> float:
        """How far it moved over the last few times that it was heard."""
        return max((self.place.distance_m(earlier) for earlier in list(self.trail)[:-1]), default=0.0)

    @property
    def is_still(self) -> bool:
        slots = self.trail_slots[-1] - self.trail_slots[0] if self.trail else 0
        return slots > STILL_SLOTS and self.strayed_m < min(STILL * slots, 0.2)

    @property
    def is_speech(self) -> bool:
        """Unlike an echo, speech is clear again and again. Unlike ventilation, it rises above the noise floor."""
        return self._proof > LEAST_PROOF and self._rise_db > LEAST_RISE_DB

    def updated(self, fingerprint: Fingerprint, evidence: Evidence) -> Fingerprint:
        """Averaging would hide the start of a walk, and lag behind it."""
        if self.hearings < 3 or self.strayed_m > MOVED_M:
            fresh = Fingerprint(evidence)
            if fresh.place.clarity > FRESH_CLARITY and MOVED_M < fresh.place.distance_m(fingerprint.place) < 0.6:
                return fresh
        return fingerprint.learned(evidence)

    def hear(self, fingerprint: Fingerprint, hearing: Hearing) -> None:
        self.fingerprint, self.last_heard_slot = fingerprint, hearing.slot
        self.hearings += 1
        self.trail_slots.append(hearing.middle_slot)
        self._note_place()
        if hearing.overlap < MOST_OVERLAP:
            self._proof += min(self.place.clarity, 1) ** 4
        best = self.place.strengths.argmax()
        excess_db = hearing.excess_db[:, best].T
        arrived = np.isfinite(excess_db)
        dominance = hearing.owned.reshape(BANDS, BINS_PER_BAND, -1).mean(axis=1) ** 4
        self.prominence = self.prominence.updated(
            hearing.prominence_db, dominance.T**0.75, WALK_CELLS if self.strayed_m > 0.2 else OWN_CELLS
        )
        if arrived.any():
            rise_db = float(np.average(excess_db[arrived], weights=dominance[arrived] + 1e-12))
            self._rise_db += (rise_db - self._rise_db) / min(self.hearings, 10)
        own = hearing.leads & arrived[0]
        self.voice = self.voice.learned(hearing.sketched.pitches_hz[own, best], hearing.sketched.levels_db[own, best])

    def _note_place(self) -> None:
        self.trail.append(self.place)
        if len(self.trail) < 3:
            return
        if self.is_still:
            self.is_walking = False
            if self.seat is None or self.place.distance_m(self.seat) < 0.15:
                self.seat = self.place
        elif self.strayed_m > WALKED_M and sum(a.distance_m(b) > 0.08 for a, b in pairwise(self.trail)) > 1:
            self.is_walking = True

    def move_to(self, other: "Source") -> None:
        self.seat = self.seat or self.place
        self.fingerprint, self.trail, self.last_heard_slot = other.fingerprint, other.trail, other.last_heard_slot
        self.trail_slots, self.prominence = other.trail_slots, other.prominence
        self.is_walking = not other.is_still

    @property
    def scores_db(self) -> Floats:
        return scores_db(self.prominence, self.place.strengths)
