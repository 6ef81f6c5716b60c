"""Zero-phase high-pass filters, applied by FFT to one block with the sound around it as context.

The Wiener filter drops the lowest bins. If a reference passthrough kept them, each switch between the two would make
a step in the waveform, and a step is heard in every band.
"""

import numpy as np

from micmesh.dsp.native.transforms import analyse, synthesise
from micmesh.dsp.primitives.fft import irfft, rfft
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Samples

_STOP_HZ, _PASS_HZ = 40, 75
_TRANSITION = np.clip((np.fft.rfftfreq(3 * BLOCK, 1 / RATE_HZ) - _STOP_HZ) / (_PASS_HZ - _STOP_HZ), 0, 1)
_RESPONSE = (np.sin(np.pi / 2 * _TRANSITION) ** 2).astype(np.float32)
_FIR_CUTOFF_HZ, _KAISER_BETA = 54, 6.5
_LAGS = np.arange(BLOCK + 1) - BLOCK // 2
_LOWPASS = np.sinc(2 * _FIR_CUTOFF_HZ / RATE_HZ * _LAGS) * np.kaiser(len(_LAGS), _KAISER_BETA)
_CENTRED = np.roll(np.pad(_LOWPASS / _LOWPASS.sum(), (0, BLOCK - 1)), -BLOCK // 2)
_RUMBLE = np.fft.rfft(_CENTRED).real[:256].astype(np.complex64)  # above 2 kHz it is under -95 dB
_NO_TAPER = np.ones(2 * BLOCK, np.float32)


def highpass(before: Samples, block: Samples, after: Samples) -> Samples:
    spectrum = rfft(np.concatenate([before, block, after]))
    spectrum *= _RESPONSE
    return irfft(spectrum)[BLOCK : 2 * BLOCK]


def highpass_middle(windows: Samples) -> Samples:
    """The middle block of each window of two, by an FIR filter that reaches exactly to the window's ends.

    Windows that overlap by a block therefore join with no click. The response is flat to -70 dB from 90 Hz up.
    """
    spectra = analyse(np.asarray(windows, np.float32).reshape(-1, 2 * BLOCK), _NO_TAPER, BLOCK, 0, len(_RUMBLE))
    rumble = synthesise(spectra[:, 0] * _RUMBLE, _NO_TAPER[BLOCK // 2 :], 2 * BLOCK, 0)[:, :BLOCK]
    return windows[..., BLOCK // 2 : -BLOCK // 2] - rumble.reshape(*windows.shape[:-1], BLOCK)
