"""Between delays and the phases that they give to a sketch's frequencies (generalised cross-correlation).

Delays are in samples. A cross-spectrum is laid out as (bin, node).
"""

import numpy as np
from scipy.fft import irfft

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Floats, Spectra
from micmesh.dsp.tracking.sketch import BINS, FIRST_BIN

SAMPLES_PER_M = RATE_HZ / 343
RADIANS_PER_SAMPLE = (2 * np.pi / BLOCK * np.arange(FIRST_BIN, FIRST_BIN + BINS)).astype(np.float32)


def steering(delays: Floats) -> Spectra:
    """The phasors (bin, node) of a sound that reaches each node with its delay."""
    angles = np.outer(RADIANS_PER_SAMPLE, -delays.astype(np.float32))
    phasors = np.empty(angles.shape, np.complex64)
    phasors.real, phasors.imag = np.cos(angles), np.sin(angles)
    return phasors


def strongest_delays(cross: Spectra, reach: int) -> tuple[Floats, Floats]:
    """For each node, the delay within `reach` of 0 at which its bins add up best, and what they add up to."""
    nodes = np.arange(cross.shape[1])
    spectra = np.zeros((len(nodes), BLOCK // 2 + 1), np.complex64)
    spectra[:, FIRST_BIN : FIRST_BIN + BINS] = cross.T
    circular = irfft(spectra)
    correlation = np.concatenate([circular[:, -reach - 1 :], circular[:, : reach + 2]], axis=1)
    best = correlation[:, 1:-1].argmax(axis=1)
    before, at, after = (correlation[nodes, best + step] for step in range(3))
    fraction = np.clip((after - before) / np.maximum(2 * (2 * at - before - after), 1e-12), -0.5, 0.5)
    heights = (at + (after - before) * fraction / 4) * (BLOCK / 2)
    return (best - reach + fraction).astype(np.float32), heights


def chance(cross: Spectra) -> Floats:
    """For each node, the standard deviation of what its bins would add up to if their phases were random."""
    deviations: Floats = np.sqrt(power(cross).sum(axis=0) / 2) + np.float32(1e-6)
    return deviations


def power(spectra: Spectra) -> Floats:
    powers: Floats = spectra.real**2 + spectra.imag**2
    return powers
