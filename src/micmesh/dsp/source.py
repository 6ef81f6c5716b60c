"""What is known of one source of speech: where it is, and which nodes hear it best."""

from dataclasses import dataclass

import numpy as np

from micmesh.dsp.fingerprint import Fingerprint
from micmesh.dsp.sketch import BANDS, BINS_PER_BAND
from micmesh.dsp.units import Floats


@dataclass(eq=False)
class Source:
    fingerprint: Fingerprint
    born_slot: int
    last_heard_slot: int
    hearings: int = 0
    rise_db: float = 0.0  # above the noise floor, at its best node and where it dominates. Ventilation is the floor.

    def measure(self, owned: Floats, excess_db: Floats) -> None:
        best_db = excess_db[:, self.fingerprint.strengths.argmax()].T
        weights = owned.reshape(BANDS, BINS_PER_BAND, -1).mean(axis=1) ** 4 * np.isfinite(best_db) + 1e-12
        rise_db = float(np.average(np.nan_to_num(best_db), weights=weights))
        self.rise_db += (rise_db - self.rise_db) / min(self.hearings + 1, 10)

    @property
    def scores_db(self) -> Floats:
        coherent = np.clip(self.fingerprint.strengths, 0.01, 0.85) ** 2
        scores_db: Floats = 10 * np.log10(coherent / (0.81 - coherent))
        return scores_db
