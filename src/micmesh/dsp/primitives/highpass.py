"""Zero-phase high-pass filter, applied by FFT to one block with its two neighbours as context.

The Wiener filter drops the lowest bins. If a reference passthrough kept them, each switch between the two would make
a step in the waveform, and a step is heard in every band.
"""

import numpy as np

from micmesh.dsp.primitives.fft import irfft, rfft
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Samples

_STOP_HZ, _PASS_HZ = 40, 75
_TRANSITION = np.clip((np.fft.rfftfreq(3 * BLOCK, 1 / RATE_HZ) - _STOP_HZ) / (_PASS_HZ - _STOP_HZ), 0, 1)
_RESPONSE = (np.sin(np.pi / 2 * _TRANSITION) ** 2).astype(np.float32)


def highpass(before: Samples, block: Samples, after: Samples) -> Samples:
    spectrum = rfft(np.concatenate([before, block, after]))
    spectrum *= _RESPONSE
    return irfft(spectrum)[BLOCK : 2 * BLOCK]
