"""Takes the rumble out of a block without shifting any phase.

The filter leaves out the lowest bins. If a plain block kept them, each change between the two would be a step, and a
step is heard in every band.
"""

import numpy as np

from micmesh.dsp.primitives.fft import irfft, rfft
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Samples

_GONE_HZ, _KEPT_HZ = 40, 75
_THROUGH = np.clip((np.fft.rfftfreq(3 * BLOCK, 1 / RATE_HZ) - _GONE_HZ) / (_KEPT_HZ - _GONE_HZ), 0, 1)
_RESPONSE = (np.sin(np.pi / 2 * _THROUGH) ** 2).astype(np.float32)


def highpass(before: Samples, block: Samples, after: Samples) -> Samples:
    spectrum = rfft(np.concatenate([before, block, after]))
    spectrum *= _RESPONSE
    return irfft(spectrum)[BLOCK : 2 * BLOCK]
