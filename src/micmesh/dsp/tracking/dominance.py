"""Whose voice each microphone mostly has, while several people speak: non-negative least squares, by ISRA.

A node's power is the sum, over the sources, of each one's level times that node's gain for it. The detection net's
scores give those gains, so only the levels are unknown. They are fitted to the nodes' relative errors by the
multiplicative updates of Daube-Witherspoon and Muehllehner (1986). See journal/remarks-under-a-voice.md.

Arrays are (source, node).
"""

import numpy as np

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.levels import Window

_UPDATES = 50
_SOUND, _SPEECH = slice(1, None), slice(3, 18)  # bands


def power_shares(scores_db: Floats, window: Window) -> Floats:
    """Returns each source's share of what all of them give each node."""
    totals = np.sum(10 ** (window.sketched.levels_db[..., _SOUND].astype(float) / 10), axis=2)
    slots = np.isfinite(totals).sum(axis=0)
    powers = np.nansum(totals, axis=0) / np.maximum(slots, 1) / 10 ** (window.usual_db[:, _SPEECH].mean(axis=1) / 10)
    is_heard = powers > 0
    gains = 10 ** ((scores_db - scores_db.max()).astype(float) / 10)
    parts = gains * _levels(gains[:, is_heard] / powers[is_heard])[:, None]
    shares: Floats = parts / (parts.sum(axis=0) + 1e-300)
    return shares


def _levels(relative_gains: Floats) -> Floats:
    """Returns the levels by which the sum over the sources comes nearest to 1 at every node."""
    gram, wanted = relative_gains @ relative_gains.T, relative_gains.sum(axis=1)
    levels = np.ones(len(relative_gains))
    for _ in range(_UPDATES):
        levels *= wanted / (gram @ levels + 1e-300)
    return levels
