"""What the detection net is told of each detection. Every level is relative, so that no gain or loudness matters."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.native.modules import Kernels
from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.detection import Detection, Origin
from micmesh.dsp.tracking.levels import Window
from micmesh.dsp.tracking.residual import CELLS
from micmesh.dsp.tracking.sketch import BAND_EDGES, BANDS, BINS, FIRST_BIN
from micmesh.dsp.tracking.tdoa import packed

_features = Kernels("tracking._features")

CELL_OF_BAND = np.clip((BAND_EDGES[:-1] - FIRST_BIN) * CELLS // BINS, 0, CELLS - 1)
TWINS, PITCHES = 3, 24
NODE_FEATURES, SLOT_FEATURES, WHOLE_FEATURES, LINK_FEATURES = 25, BANDS + PITCHES + CELLS + 10, 8, 11


class Features(NamedTuple):
    """Of all of a window's detections, clearest first."""

    nodes: Floats  # (detection, node, feature). The first is how much of the window the node sketched.
    slots: Floats  # (detection, slot, feature). The first is how much of the slot is this source's.
    whole: Floats  # (detection, feature)
    twins: NDArray[np.intp]  # (detection, TWINS): the others whose signals are most like its own
    links: (
        Floats  # (detection, TWINS, feature). The first is 1 if there is such a twin, and the second their coherence.
    )

    def coherences(self, rank: int) -> dict[int, float]:
        """Of one detection with each of its twins, by their ranks."""
        links = zip(self.twins[rank].tolist(), self.links[rank].tolist(), strict=True)
        return {twin: coherence / 5 for twin, (is_there, coherence, *_) in links if is_there}

    def without_fainter_twins(self) -> "Features":
        return self._replace(links=self.links * (self.twins < np.arange(len(self.twins))[:, None])[..., None])


def describe(detections: Sequence[Detection], window: Window) -> Features:
    """`detections` are one window's, and there is at least one. features_reference.py says what each feature is."""
    paths, heights, shares = map(packed, zip(*((it.paths, it.heights, it.shares) for it in detections), strict=True))
    beams, certainties = np.array([each.beam for each in detections]), packed([each.certainty for each in detections])
    nodes, slots = _features.alone(*window.sketched[1:], *window[1:], CELL_OF_BAND, paths, heights, shares)
    twins, links = _features.twins(paths, shares, beams, certainties)
    present = float(nodes[0, :, 0].sum())
    whole = packed([as_a_whole(each, rank, present) for rank, each in enumerate(detections)])
    return Features(nodes, slots, whole.clip(-6, 6), twins, links)


def as_a_whole(detection: Detection, rank: int, nodes: float) -> list[float]:
    paths = int(np.count_nonzero(detection.paths.strengths))
    sizes = map(math.log, (detection.certainty / 15, (nodes + 1) / 40, (paths + 1) / 20, rank + 1))
    share = float(detection.shares.sum()) / detection.shares.size
    return [*sizes, *(detection.origin is each for each in Origin), 3 * share]
