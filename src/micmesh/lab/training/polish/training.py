"""Fits the polishing net. Its trims enter the frame linearly, so the slope of the error is one more transform."""

from collections.abc import Sequence

import numpy as np
from numpy.random import Generator

from micmesh.dsp.fourier import irfft, rfft
from micmesh.dsp.polish import NET_SIZE, parts_of, trimmed
from micmesh.dsp.polish.cues import describe
from micmesh.dsp.polish.windows import MARGIN, analyse
from micmesh.dsp.units import BLOCK, RATE_HZ, Floats
from micmesh.dsp.wiener.perceptron import Perceptron
from micmesh.lab.training.adam import Adam
from micmesh.lab.training.polish.examples import Example
from micmesh.lab.training.tutored import Tutored

_BATCH = 24
_JUDGED = abs(np.fft.rfftfreq(BLOCK, 1 / RATE_HZ) - 3550) < 3450  # 100 Hz to 7 kHz


def train(examples: Sequence[Example], frames: int, random: Generator) -> Floats:
    weights = np.zeros(Perceptron.size(*NET_SIZE), np.float32)
    net, adam = Tutored(weights, *NET_SIZE), Adam(weights, frames // _BATCH, peak_rate=4e-3, decay=0.01)
    net.scatter(random)
    for _ in range(frames // _BATCH):
        for index in random.integers(len(examples), size=_BATCH):
            net.blame(_slope(net, examples[index]))
        gradient = net.take_gradient()
        adam.step(gradient / (np.linalg.norm(gradient) + 1e-9))
    return weights


def _slope(net: Perceptron, example: Example) -> Floats:
    """The error counts partly in dB, as the promise does, and partly as energy, as the gain does."""
    draft, truth, usual = example
    parts = parts_of(draft)
    miss = irfft(rfft(trimmed(draft, parts, net(describe(parts, draft))) - truth) * _JUDGED)
    error = float(miss @ miss)
    weight = 1 / (error + 0.001 * usual) + 5 / (error + 0.1 * usual)
    return np.asarray((analyse(np.pad(weight * miss, MARGIN)).conj() * parts).real).reshape(len(parts), -1)
