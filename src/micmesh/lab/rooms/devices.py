"""Draws each microphone's own responses, as `micmesh.lab.scene.devices` lays them out.

A response is a minimum-phase filter (ripple, a high-pass corner, perhaps paper on top), an all-pass and a polarity.
Some nodes also smear the direct sound over 2.5 ms, differently in each direction, as real transducers do.
"""

import math
from pathlib import Path

import numpy as np
from numpy.random import Generator
from scipy import fft, signal

from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.lab.recording import read_responses
from micmesh.lab.scenario import Room
from micmesh.lab.scene.devices import DIFFUSE, SECTORS
from micmesh.lab.scene.propagation import DEVICE_TAPS

# At `mic_spread = 1`.
_RIPPLE_DB = 4
_CORNER_HZ = (50, 250)
_INVERTED_SHARE = 0.2
_UNDER_PAPER_SHARE = 0.06
_SMEARED_SHARE = 0.25
_ALL_PASS_RADIUS = 0.7

_PAPER_CORNER_HZ = (1000, 3000)
_SMEAR_TAPS = 48
_BEFORE_ONSET = 8  # taps of a measured response that are kept ahead of its onset
_ROWS = DIFFUSE + 1
_SIZE = 4 * DEVICE_TAPS
_HERTZ = fft.rfftfreq(_SIZE, 1 / RATE_HZ).clip(2)
_SPEECH_BAND = (_HERTZ > 200) & (_HERTZ < 3000)


def draw_devices(room: Room, random: Generator) -> Samples:
    measured = None if room.mic_responses is None else read_responses(Path(room.mic_responses), "mic_responses")
    devices = np.zeros((room.nodes, room.mics_per_node, _ROWS, DEVICE_TAPS), np.float32)
    for node, own in enumerate(random.spawn(room.nodes)):
        inverted, under_paper, smeared = own.random(3) / max(room.mic_spread, 1e-9) < (
            _INVERTED_SHARE,
            _UNDER_PAPER_SHARE,
            _SMEARED_SHARE,
        )
        shared_db = _low_pass_db(own.uniform(*_PAPER_CORNER_HZ)) if under_paper else 0
        for mic in range(room.mics_per_node):
            spectra = _minimum_phase(_magnitudes_db(room.mic_spread, own) + shared_db) * _all_pass(room.mic_spread, own)
            if measured is not None:
                spectra *= _at_unit_gain(_cut_from(measured, own))
            elif smeared:
                spectra *= _at_unit_gain(_made_up_smears(own))
            devices[node, mic] = fft.irfft(spectra, _SIZE)[:, :DEVICE_TAPS] * (-1 if inverted else 1)
    return devices


def _magnitudes_db(spread: float, random: Generator) -> Floats:
    """(row, frequency). A case is small beside a long wave, so only the treble depends on direction."""
    azimuths = math.tau * np.arange(SECTORS) / SECTORS
    directions = np.vstack(
        [np.column_stack([np.cos(azimuths), np.sin(azimuths), np.zeros(SECTORS)]), [0, 0, 1], [0] * 3]
    )
    by_direction = directions @ np.array([_ripple(random) for _ in range(3)]) * np.minimum(_HERTZ / 2000, 1)
    ripple = _ripple(random) + by_direction
    corner_hz = spread * random.uniform(*_CORNER_HZ)
    high_pass_db = -10 * np.log10(1 + (corner_hz / _HERTZ) ** (2 * random.integers(1, 3)))
    return np.asarray(spread * _RIPPLE_DB * ripple.clip(-1.25, 1.25) + np.maximum(high_pass_db, -40))


def _ripple(random: Generator) -> Floats:
    """A smooth curve between -1 and 1, with a few bumps in every two octaves."""
    specs = np.arange(1, random.integers(4, 14))[:, None]
    octaves = np.log(_HERTZ.clip(100) / 100) / math.log(_HERTZ[-1] / 100)
    curve = (random.normal(size=specs.shape) * np.cos(np.pi * specs * octaves + random.uniform(0, 7, specs.shape))).sum(
        0
    )
    return np.asarray(curve / np.abs(curve).max())


def _low_pass_db(corner_hz: float) -> Floats:
    return np.asarray(-3 - 10 * np.log10(1 + (_HERTZ / corner_hz) ** 2))


def _minimum_phase(magnitudes_db: Floats) -> np.ndarray:
    """By folding the real cepstrum (Oppenheim and Schafer, Discrete-Time Signal Processing, chapter 13)."""
    cepstra = fft.irfft(magnitudes_db * (math.log(10) / 20), _SIZE)
    cepstra[:, 1 : _SIZE // 2] *= 2
    cepstra[:, _SIZE // 2 + 1 :] = 0
    return np.asarray(np.exp(fft.rfft(cepstra)))


def _all_pass(spread: float, random: Generator) -> np.ndarray:
    """Second order: phase that the magnitude does not explain, as from a port's resonance or a converter's filter."""
    radius, angle = spread * random.uniform(0, _ALL_PASS_RADIUS), random.uniform(0.2, np.pi)
    poles = [1, -2 * radius * math.cos(angle), radius**2]
    return np.asarray(signal.freqz(poles[::-1], poles, _HERTZ, fs=RATE_HZ)[1])


def _made_up_smears(random: Generator) -> Floats:
    """(row, tap): an impulse, then scattered sound that is as strong or somewhat weaker."""
    scatter = random.normal(size=_SMEAR_TAPS) + random.normal(size=(_ROWS, _SMEAR_TAPS))
    scatter *= np.exp(-np.arange(_SMEAR_TAPS) / random.uniform(4, 20))
    scatter *= 10 ** (random.uniform(-8, 4) / 20) / np.linalg.norm(scatter, axis=1, keepdims=True)
    scatter[:, 0] = 1
    return scatter


def _cut_from(measured: Samples, random: Generator) -> Floats:
    """(row, tap): the first 2.5 ms of one measured node's responses, each talker's standing for some directions."""
    heard = measured[:, random.choice(np.flatnonzero(measured.any(axis=(0, 2))))]
    heard = random.permutation(heard[heard.any(axis=1)])
    cuts = []
    for response in np.pad(heard, ((0, 0), (_BEFORE_ONSET, _SMEAR_TAPS))):
        onset = int(np.argmax(np.abs(response) > 0.2 * np.abs(response).max()))
        cuts.append(response[onset - _BEFORE_ONSET :][:_SMEAR_TAPS] * signal.windows.tukey(_SMEAR_TAPS, 0.2))
    return np.array(cuts)[np.arange(_ROWS) * len(cuts) // _ROWS]


def _at_unit_gain(responses: Floats) -> np.ndarray:
    spectra = fft.rfft(responses, _SIZE)
    return np.asarray(spectra / np.sqrt(np.square(np.abs(spectra[:, _SPEECH_BAND])).mean(axis=1, keepdims=True)))
