"""Fits the speaker net's last layer to degraded voices and noises.

The embedding is centred, and whitened by its scatter within a reader (WCCN, Hatch et al. 2006). The two directions
that eSpeak's men and women share are projected out, or the demo's talkers would all be taken for two people. One more
output, a logistic regression, tells speech from other sounds.
"""

import math
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import islice

import numpy as np
from numpy.random import Generator
from scipy.ndimage import maximum_filter1d
from scipy.optimize import minimize
from scipy.special import expit

from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.dsp.primitives.units import BLOCK
from micmesh.dsp.speaker.embedding import SpeakerNet
from micmesh.lab.rooms.speech import Reader
from micmesh.lab.rooms.synthetic import SyntheticReader
from micmesh.lab.training.speaker.conversion import Arrays
from micmesh.lab.training.speaker.degrading import Degrader

_VOICE_SAMPLES = 12 * RATE_HZ
_LENGTHS = [
    frames * BLOCK for frames in (6, 6, 6, 14, 16, 16, 16, 16)
]  # of each reader's segments, and of as many noises
_READERS_AT_ONCE = 25  # who are heard behind one another
_SHRINKAGE = 0.5  # of the scatter within a reader, towards its mean over the dimensions
_RIDGE = 30.0
_ESPEAK_VARIANTS = [*(f"m{n}" for n in range(1, 8)), *(f"f{n}" for n in range(1, 6)), "linda"]
_SYNTHETIC_DIRECTIONS = 2


def fitted(arrays: Arrays, readers: Sequence[Reader], noises: list[list[Samples]], jobs: int) -> Arrays:
    synthetic = [SyntheticReader(f"en-us+{variant}", pitch, 158) for variant in _ESPEAK_VARIANTS for pitch in (35, 60)]
    count = math.ceil(len(readers) / _READERS_AT_ONCE)
    groups = [synthetic, *(readers[first::count] for first in range(count))]
    with ProcessPoolExecutor(jobs) as pool:
        heard = pool.map(partial(_statistics, arrays, noises), groups, np.random.default_rng(1).spawn(len(groups)))
        speech, other = np.concatenate([*heard], axis=1)
    weight, bias = (np.asarray(arrays[f"output.{name}"], float)[..., :-1] for name in ("weight", "bias"))
    embeddings = speech @ weight + bias
    within = (embeddings - embeddings.mean(axis=1, keepdims=True)).reshape(-1, len(bias))
    variances, directions = np.linalg.eigh(within.T @ within / len(within))
    whitener = directions / np.sqrt(variances + _SHRINKAGE * variances.mean()) @ directions.T
    shared = np.linalg.svd((embeddings[: len(synthetic)].mean(axis=1) - embeddings.mean(axis=(0, 1))) @ whitener)[2]
    whitener -= whitener @ shared[:_SYNTHETIC_DIRECTIONS].T @ shared[:_SYNTHETIC_DIRECTIONS]
    slopes, intercept = _logistic_regression(*(each.reshape(-1, len(weight)) for each in (speech, other)))
    return arrays | {
        "output.weight": np.column_stack([weight @ whitener, slopes]).astype(np.float16),
        "output.bias": np.append((bias - embeddings.mean(axis=(0, 1))) @ whitener, intercept).astype(np.float32),
    }


def _statistics(arrays: Arrays, noises: list[list[Samples]], readers: Sequence[Reader], random: Generator) -> Floats:
    """(speech or not, reader, segment, statistic)."""
    net, voices = SpeakerNet(arrays), np.array([_running_speech(reader, random) for reader in readers])
    degrader = Degrader(voices, noises, random)
    speech = [[net.embed(degrader.speech(voice, length)).statistics for length in _LENGTHS] for voice in voices]
    other = [[net.embed(degrader.non_speech(length)).statistics for length in _LENGTHS] for _ in voices]
    return np.array([speech, other])


def _running_speech(reader: Reader, random: Generator) -> Samples:
    """Some of a reader's utterances end to end, without their long pauses."""
    sound = np.concatenate([each.samples for each in islice(reader.utterances(random), 6)])
    steps = sound[: len(sound) // 160 * 160].reshape(-1, 160)
    power = steps.var(axis=1)
    return np.resize(steps[maximum_filter1d(power, 11) > 0.01 * np.percentile(power, 95)], _VOICE_SAMPLES)


def _logistic_regression(positives: Floats, negatives: Floats) -> tuple[Floats, float]:
    cases, signs = np.vstack([positives, negatives]), np.repeat([1, -1], [len(positives), len(negatives)])
    mean, deviation = cases.mean(axis=0), cases.std(axis=0) + 0.1 * cases.std()
    signed = np.column_stack([(cases - mean) / deviation, np.ones(len(cases))]) * signs[:, None]

    def loss(weights: Floats) -> tuple[float, Floats]:
        margins = signed @ weights
        total = np.logaddexp(0, -margins).sum() + _RIDGE * weights @ weights
        return float(total), 2 * _RIDGE * weights - expit(-margins) @ signed

    weights = minimize(loss, np.zeros(signed.shape[1]), jac=True, method="L-BFGS-B").x
    return weights[:-1] / deviation, float(weights[-1] - weights[:-1] @ (mean / deviation))
