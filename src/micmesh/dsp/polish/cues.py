"""What the polishing net is told about each bin of each short window. None of it depends on the level."""

import numpy as np
from scipy.ndimage import uniform_filter1d

from micmesh.dsp.estimate import Draft
from micmesh.dsp.polish.windows import BINS, MARGIN, WINDOWS
from micmesh.dsp.units import BLOCK, Floats, Spectra

CUES = 28

_WIDTHS = 3, 9, 33  # in bins: a harmonic, a formant, a hiss
_FINER = BLOCK // MARGIN  # the filter's bins to each of these
_EARLIER, _LATER = np.maximum(np.arange(WINDOWS) - 1, 0), np.minimum(np.arange(WINDOWS) + 1, WINDOWS - 1)
_PLACE = np.array(
    np.broadcast_arrays(
        1,
        0.5 * np.log(np.array(BINS) / 30),
        np.linspace(-1, 1, WINDOWS)[:, None],
        np.arange(WINDOWS)[:, None] == WINDOWS - 1,  # the last window holds a guess at the next frame
    ),
    np.float32,
)


def describe(parts: Spectra, draft: Draft) -> Floats:
    """(cue, window x bin), from what the filter kept and what it removed."""
    # (width, quantity, window, bin): the power kept, the power removed, their product, and the expected error.
    pooled = np.empty((1 + len(_WIDTHS), 4, WINDOWS, len(BINS)), np.float32)
    pooled[0, :2] = np.square(np.abs(parts))
    pooled[0, 2] = (parts[0] * parts[1].conj()).real
    first = _FINER * BINS.start - _FINER // 2
    pooled[0, 3] = draft.error_power[first : first + _FINER * len(BINS)].reshape(-1, _FINER).sum(1) / _FINER
    pooled[0] /= pooled[0, :2].mean() + np.float32(1e-30)
    for row, width in enumerate(_WIDTHS, 1):
        uniform_filter1d(pooled[0], width, output=pooled[row], mode="nearest")
    powers, error = np.abs(pooled[:, :2]) + 1e-9, pooled[:, 3]
    kept = powers[:, 0].sum(1, keepdims=True) / WINDOWS
    usual = kept + powers[:, 1].sum(1, keepdims=True) / WINDOWS
    powers /= usual[:, None]

    cues = np.empty((CUES, WINDOWS, len(BINS)), np.float32)
    cues[:4], cues[4], cues[5] = _PLACE, *draft.chances
    cues[6:10] = pooled[:, 2] / (usual * np.sqrt(powers[:, 0] * powers[:, 1]))
    logs = cues[10:]
    logs[:8] = powers.reshape(8, WINDOWS, -1)
    logs[8:10], logs[10:12] = powers[1][:, _EARLIER], powers[1][:, _LATER]
    logs[12:14] = np.abs(error[::2]) / usual[::2]
    logs[14] = np.abs(powers[0, 0] + powers[0, 1] + 2 * pooled[0, 2] / usual[0])  # the reference
    logs[15], logs[16], logs[17] = kept[0] / usual[0], usual[-1] / usual[0], np.sqrt(usual[0])
    logs += 1e-4
    np.log(logs, out=logs)
    logs *= 0.3
    return cues.reshape(CUES, -1)
