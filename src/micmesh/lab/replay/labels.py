"""Which talker a beam carries, and how well each node hears them: the truth for scoring and for training.

A beam is matched with the dry voices, not with places, so it is judged alike if it points at a mouth, an echo or a
loudspeaker, and in a room whose responses were measured.
"""

import numpy as np

from micmesh.dsp.primitives.units import Floats, Spectra
from micmesh.dsp.tracking.detection import likeness
from micmesh.dsp.tracking.sketch import BAND_OF_BIN, unpack
from micmesh.dsp.tracking.tdoa import SAMPLES_PER_M, TdoaVector, changes
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.lab.replay.sketched_room import SketchedRoom

SURE_COHERENCE = 0.24  # between a beam and the voice that it carries. Any other voice seldom reaches 0.15.
_NEAR_NODES = 6
_PAST_SLOTS, _FUTURE_SLOTS = 160, 64  # over which a node's noise is taken to be its usual
_SOON = slice(4, 20)  # slots after a window: when a plan made from it is in force


class Labeller:
    """`slot` is the first after a window."""

    def __init__(self, room: SketchedRoom) -> None:
        self._room = room
        dry = unpack(room.dry_sketches, np.ones(room.dry_sketches.shape[:2], bool))
        loud_db = np.sort(dry.levels_db, axis=0)[-10]
        weights = np.clip((dry.levels_db - loud_db + 40) / 30, 0, 1) * (dry.levels_db > -150)
        self._voices = dry.phasors * weights.transpose(2, 0, 1)[BAND_OF_BIN].astype(np.float32)

    def talker_in(self, beam: Spectra, slot: int) -> tuple[int, float]:
        """The likeliest, and the beam's coherence with them."""
        coherences, _ = likeness(beam, self._voices[:, slot - WINDOW_SLOTS : slot])
        return int(coherences.argmax() % self._room.in_turn.shape[1]), float(coherences.max())

    def distances_m(self, talker: int, slot: int) -> Floats:
        distances: Floats = np.linalg.norm(
            self._room.nodes_m - self._room.mouths_m[slot - WINDOW_SLOTS // 2, talker], axis=1
        )
        return distances

    def is_at_the_mouth(self, paths: TdoaVector, talker: int, slot: int) -> bool:
        """Whether most of its paths are direct ones from that talker, or most of those to the nearest nodes."""
        distances_m = self.distances_m(talker, slot)
        delays, in_room = distances_m * SAMPLES_PER_M + self._room.capture_delays, ~self._room.is_desk
        near = (distances_m <= np.sort(distances_m)[:_NEAR_NODES][-1]) & in_room
        for counted, weights in (near, near * 1.0), (in_room, in_room * paths.strengths**2):
            agrees = (np.abs(changes(TdoaVector(delays, counted * 1.0), paths)) < 10) & (paths.strengths != 0)
            if weights @ agrees > 0.6 * weights.sum() and np.sum(agrees & counted) > 1:
                return True
        return False

    def scores_db(self, talker: int, slot: int) -> tuple[Floats, Floats]:
        """Each node's SNR for a talker where they are now, and how far below that a passing noise will soon put it.

        Nearness counts a little too: a filter does less with a voice that is mostly echoes.
        """
        room, about = self._room, slice(max(slot - _PAST_SLOTS, 0), slot + _FUTURE_SLOTS)
        now, soon = (
            slice(slot - WINDOW_SLOTS, slot),
            slice(min(slot + _SOON.start, len(room.rests) - 1), slot + _SOON.stop),
        )
        rests = room.rests[about, talker]
        usual = np.minimum(rests, 4 * np.quantile(rests, 0.8, axis=0)).mean(axis=0) + 1e-12
        snrs_db = 10 * np.log10(room.images[now, talker].mean(axis=0) / usual + 1e-6)
        noises = (room.rests[soon, talker] + room.images[soon, talker] - room.images[soon].sum(axis=1)).mean(axis=0)
        rises_db = 10 * np.log10(1 + np.maximum(noises, 0) / usual)
        return snrs_db - 5 * np.log10(self.distances_m(talker, slot) + 0.1), np.maximum(
            rises_db - np.median(rises_db), 0
        )
