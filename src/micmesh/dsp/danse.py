"""Distributed adaptive node-specific signal estimation, DANSE (Bertrand and Moonen 2010), with relaxed updates.

A node with several microphones y sends one fused signal, z = w^H y. It solves the multichannel Wiener filter for its
talker on its own microphones and the other nodes' signals, and keeps as w the part that applies to its own. All nodes
update at once, so each moves only a fraction of the way: w <- w + relaxation * (w_best - w).

The same runs one level up, between groups: there a group is DANSE's node, and its members are the microphones.

Weights are (bin, mic). Covariances are (bin, channel, channel).
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.fft import irfft
from micmesh.dsp.primitives.sliding import windows
from micmesh.dsp.primitives.stft import BINS, WINDOW, analyse
from micmesh.dsp.primitives.units import Floats, Samples

Complexes: TypeAlias = NDArray[np.complexfloating]


class Aperture(NamedTuple):
    """How long a filter the microphones need, which depends on how far apart they are."""

    reach: int  # taps on either side of the present
    delay: int  # of the fused signal, in samples; taps that reach further into the future read zeros at a block's end
    smoothed_bins: int  # finer detail changes whenever the talker sways


class Update(NamedTuple):
    update: int  # counted from 1
    residual: float  # how far it found DANSE's solution: from taps, over their own size; from band gains, in dB


NODE_APERTURE = Aperture(reach=24, delay=0, smoothed_bins=17)
GROUP_APERTURE = Aperture(reach=96, delay=96, smoothed_bins=9)
FUSED_MEMBERS = 3  # of a group: all that it has in a room of eight talkers

_FRAMES_PER_UPDATE = 24
_FORGETTING_FACTOR = 0.9
_RELAXATION = 0.2
_LOADING = 0.03  # diagonal loading, so that the filter does not rely on tiny differences between microphones

_BAND_RELAXATION = 0.5
_ERROR_SHARE = 2.5e-6  # of a stream's usual error, that one coefficient of one node may add: 3% from 20 members
_ROOM_STEP = math.sqrt(12 * _ERROR_SHARE)
_LEAST_REPORT_DB = -100
_REPORTED_POWERS = 10 ** ((np.arange(256) + _LEAST_REPORT_DB) / 10)


def danse_step(
    covariance: Complexes, weights: Complexes, relaxation: float, smoothed_bins: int = 1, loading: float = 0
) -> Complexes:
    """The next `weights`, (bin, mic), for a fused signal w^H y.

    `covariance` is (bin, channel, channel), over this node's microphones, then the others' signals, then the target.
    A factor in each bin makes no difference to those who receive the signal. It is chosen so that the talker passes
    as at the first microphone, which keeps the filter short and the level steady.
    """
    mics = weights.shape[1]
    own, others = covariance[:, :mics], covariance[:, mics:-1]
    innovation = own - own[..., mics:-1] @ np.linalg.solve(_loaded(others[..., mics:-1], 1e-9), others)
    mixture, voice = innovation[..., :mics], innovation[..., -1:]  # conditioned on the other nodes' signals
    voice = voice @ voice.conj().mT / (covariance[:, -1:, -1:].real + 1e-20)
    mixture, voice = (windows(part, smoothed_bins, 0, "edge").mean(-1) for part in (mixture, voice))

    # For a single bin, the leading generalised eigenvector is DANSE's own mixture^-1 voice.
    root = np.linalg.cholesky(_loaded(mixture, loading))
    whitener = np.linalg.inv(root)
    whitened = whitener @ voice @ whitener.conj().mT
    whitened[:, 0, 0] += 1e-12  # with no voice in a bin, choose the first microphone
    leading = np.linalg.eigh(whitened)[1][..., -1:]
    best = (whitener.conj().mT @ leading * (root @ leading)[:, :1].conj())[..., 0]
    return np.asarray(weights + relaxation * (best - weights))


def _loaded(matrices: Complexes, share: float) -> Complexes:
    level = np.trace(matrices, axis1=1, axis2=2).real[:, None, None] / max(matrices.shape[-1], 1)
    return np.asarray(matrices + (share * level + 1e-12) * np.eye(matrices.shape[-1]))


class DanseFusion:
    """A short FIR filter for each microphone. It starts as the first microphone alone, and adapts slowly.

    A head can therefore keep its statistics when the signal switches between the fusion and the first microphone.
    """

    def __init__(self, mics: int, aperture: Aperture = NODE_APERTURE, before: "DanseFusion | None" = None) -> None:
        """`before` had the same first microphone, whose signal then goes on without a break."""
        self._aperture = aperture
        self._weights: Complexes = np.tile(np.eye(1, mics, dtype=complex), (BINS, 1))
        self._taps = self._first_taps = _taps(self._weights, aperture.reach)
        self._past = np.zeros((mics, aperture.reach + aperture.delay), np.float32)
        self._past[0] = before._past[0] if before else 0
        self.updates = 0
        self._others: list[int] = []
        self._covariance = np.zeros((BINS, mics + 1, mics + 1), complex)
        self._frames: list[Complexes] = []

    def fuse(self, block: Samples, is_whole: bool = True) -> Samples:
        """(mic, sample) to (sample,), for consecutive blocks. Unless it `is_whole`, only its first row is used."""
        reach, delay, _ = self._aperture
        padded = np.pad(np.hstack([self._past, block]), ((0, 0), (0, reach - delay)))
        self._past, taps = block[:, -(reach + delay) :], self._taps if is_whole else self._first_taps
        return np.asarray(np.sum([np.convolve(*pair, "valid") for pair in zip(padded, taps, strict=True)], axis=0))

    def learn(self, own: Samples, others: Mapping[int, Samples], target: Samples) -> Update | None:
        """Takes a window of its microphones, of the others' signals (zeros where lost) and of the target."""
        if list(others) != self._others:
            self._rearrange(list(others))
        frame = analyse(np.vstack([own, *others.values(), target]))
        # Heads normalise each bin's level, so a quiet frame matters to them as much as a loud one.
        level = windows(np.square(abs(frame[: len(own)])).mean(0, dtype=float), 9, 0, "edge").mean(-1)
        self._frames.append(frame / np.sqrt(np.maximum(level, 1e-6 * level.mean() + 1e-20)))
        return self._update() if len(self._frames) == _FRAMES_PER_UPDATE else None

    def _update(self) -> Update:
        self._accumulate()
        reach, _, smoothed_bins = self._aperture
        self._weights = danse_step(self._covariance, self._weights, _RELAXATION, smoothed_bins, _LOADING)
        before, self._taps = self._taps, _taps(self._weights, reach)
        self._covariance *= _FORGETTING_FACTOR
        self.updates += 1
        return Update(self.updates, float(np.linalg.norm(self._taps - before) / np.linalg.norm(before)) / _RELAXATION)

    def _accumulate(self) -> None:
        if self._frames:
            frames = np.stack(self._frames).T.copy()
            self._covariance += frames @ frames.conj().mT
            self._frames = []

    def _rearrange(self, others: list[int]) -> None:
        """Reorders the covariance for a new set of nodes. A new node's signal counts as lost until now."""
        self._accumulate()
        mics = len(self._past)
        rows = {node: mics + index for index, node in enumerate(self._others)}
        moved = [*range(mics), *(rows.get(node, -1) for node in others), -2]
        self._covariance = np.pad(self._covariance, ((0, 0), (0, 1), (0, 1)))[:, moved][:, :, moved]
        self._others = others


class BandGains:
    """The factor in each band that `danse_step` leaves free, and all that a node with one microphone has to choose.

    Without coding it changes nothing. With coding it decides where the bits go: a step q in a band adds |w|^2 q^2 / 12
    to the error of a stream whose Wiener weight there is w. So the best gain, before one step for all, is the root of
    the mean over the streams of |w|^2 / error. Each band of each node then adds the same share to the errors.
    """

    def __init__(self) -> None:
        self._gains_db: Floats | None = None
        self.updates = 0

    @property
    def steps(self) -> Floats:
        """For each band, the room's one step over its gain."""
        assert self._gains_db is not None
        return np.asarray(_ROOM_STEP * 10 ** (self._gains_db / -20))

    def learn(self, reports: Sequence[tuple[int, bytes]]) -> Update | None:
        """Takes each head's `report_of` this node, with the number of streams that it stands for.

        The first reports are taken whole. For later ones, it returns the distance in the bands that are of any use.
        """
        streams = np.array([count for count, _ in reports], float)
        reported = np.frombuffer(b"".join(weights for _, weights in reports), np.uint8).reshape(len(reports), -1)
        best_db = 10 * np.log10(streams @ _REPORTED_POWERS[reported] / streams.sum())
        if self._gains_db is None:
            self._gains_db, self.updates = best_db, 1
            return None
        distance_db = (best_db - self._gains_db)[best_db > _LEAST_REPORT_DB + 1]
        self._gains_db += _BAND_RELAXATION * (best_db - self._gains_db)
        self.updates += 1
        return Update(self.updates, math.sqrt(distance_db @ distance_db / max(len(distance_db), 1)))


def report_of(weights: Floats) -> bytes:
    """Codes |w|^2 / error in each band, to the nearest dB."""
    return bytes(np.rint(10 * np.log10(weights + 1e-30) - _LEAST_REPORT_DB).clip(0, 255).astype(np.uint8))


def _taps(weights: Complexes, reach: int) -> Samples:
    beyond = np.tile(np.eye(1, weights.shape[1]), (WINDOW // 2 + 1 - BINS, 1))
    responses = np.roll(irfft(np.vstack([weights.conj(), beyond]).T), reach, axis=1)
    return np.asarray(responses[:, : 2 * reach + 1] * np.hanning(2 * reach + 3)[1:-1], np.float32)
