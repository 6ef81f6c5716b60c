"""One computer filters the whole room: the time-varying Wiener filter that micmesh's own grew out of.

Every talker, and the noise, is a zero-mean Gaussian whose covariance is a slowly learned shape times a power for each
bin and frame (Duong, Vincent and Gribonval 2010). It is causal and has no trained part. It shares no code with
`micmesh.dsp`, so that it stays put as a yardstick while that changes.
"""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import uniform_filter1d

from micmesh.common import Floats
from micmesh.lab.peers.given import Given, Separated, Stft

Complexes: TypeAlias = NDArray[np.complex64]

_WINDOW = 2048
_NOVICE_FRAMES = 40
_FRAMES_AN_UPDATE = 8
_KEPT_A_FRAME = 0.97


def central(given: Given, mics_a_talker: int = 2) -> Separated:
    nodes, stft = given.best_nodes(mics_a_talker * given.talkers, nearest=True), Stft(_WINDOW)
    band = (stft.hz > 50) & (stft.hz < 7500)
    spectra = stft.analyse(given.mics[nodes])
    scale = spectra.std()
    model = _Model(given.talkers, len(nodes), stft.hz[band])
    voices = np.zeros_like(spectra[: given.talkers])
    for frame in range(spectra.shape[-1]):
        voices[:, band, frame] = scale * model.separate(spectra[:, band, frame].T / scale)
    return Separated(stft.synthesise(voices, given.mics.shape[1]), nodes[: given.talkers], len(nodes), stft.window_s)


class _Shape:
    """One source's covariance at unit power, (bin, mic, mic), and what it has heard since it was last updated."""

    def __init__(self, mics: int, bins: int, reference: int | None) -> None:
        levels = np.ones(mics) if reference is None else np.where(np.arange(mics) == reference, 1, 0.6)
        self.matrices = np.tile(np.diag(levels).astype(np.complex64), (bins, 1, 1))
        self.frames = self._updated_at = 0
        self._reference = reference
        self._gradient, self._curvature, self._old_curvature = np.zeros((3, bins, mics, mics), np.complex64)

    def hear(self, power: Floats, belief: "_Belief") -> None:
        weight = power[:, None, None].astype(np.float32)
        self._gradient += weight * (belief.surprise - belief.precision)
        self._curvature += weight * belief.precision
        self.frames += 1

    def update(self) -> None:
        """R becomes (I + D) R (I + D)^H, which stays positive definite, with D a Newton-like step of bounded size."""
        if (fresh := self.frames - self._updated_at) < 2:
            return
        curvature = _KEPT_A_FRAME**fresh * self._old_curvature + self._curvature
        step = np.linalg.solve(_stiffened(curvature + np.linalg.inv(self.matrices), 1e-4), self._gradient)
        size = np.sqrt((step * step.mT).sum((1, 2), keepdims=True).real.clip(1))
        move = np.eye(step.shape[-1], dtype=np.float32) + step / size
        moved = move @ self.matrices @ move.conj().mT
        if self._reference is not None:
            moved /= moved[:, self._reference, self._reference].real[:, None, None]
        self.matrices = _stiffened((moved + moved.conj().mT) / 2, 1e-3)
        self._gradient[:], self._curvature[:], self._old_curvature, self._updated_at = 0, 0, curvature, self.frames


class _Belief:
    """What the model makes of a frame, (bin, mic), if the sources have these powers, (source, bin)."""

    def __init__(self, frame: Complexes, shapes: Complexes, powers: Floats) -> None:
        bins, mics = frame.shape
        flat = shapes.reshape(bins, len(powers), -1).view(np.float32)
        covariance = (powers.T[:, None].astype(np.float32) @ flat).view(np.complex64).reshape(bins, mics, mics)
        self.precision = np.linalg.inv(_stiffened(covariance, 1e-4))
        self.whitened = np.einsum("fmn,fn->fm", self.precision, frame)
        self.surprise = np.einsum("fm,fn->fmn", self.whitened, self.whitened.conj())
        # Of the frame, how much each source accounts for, and how much it would if its power were right.
        self.claimed, self.owed = (
            np.maximum(powers * (flat @ matrices.reshape(bins, -1).view(np.float32)[..., None])[..., 0].T, 1e-12)
            for matrices in (self.surprise, self.precision)
        )

    def shortfall(self, bins: int) -> Floats:
        """The factor by which each talker's power was too low, judged over that many neighbouring bins."""
        return np.asarray(np.clip(_box(self.claimed, bins) / (_box(self.owed, bins) + 1e-12), 0.01, 100)[:-1])


class _Model:
    """Microphone j is talker j's reference. The last source is the noise."""

    def __init__(self, talkers: int, mics: int, hz: Floats) -> None:
        self._talkers = talkers
        self._shapes = [_Shape(mics, len(hz), reference) for reference in [*range(talkers), None]]
        self._voicing = np.where((hz > 90) & (hz < 6000), 1 / hz, 0)
        self._remembered = np.zeros((talkers, len(hz)))
        self._floor = np.zeros(len(hz))
        self._peaks = np.zeros(talkers)
        self._frames = 0

    def separate(self, frame: Complexes) -> Complexes:
        """From (bin, mic) to (talker, bin)."""
        self._frames += 1
        shapes = np.stack([shape.matrices for shape in self._shapes], 1)
        powers = self._prior(np.square(abs(frame.T[: self._talkers])))
        powers[:-1] *= _Belief(frame, shapes, powers).shortfall(65)

        belief = _Belief(frame, shapes, powers)
        activity = (belief.claimed / belief.claimed.sum(0))[:-1] @ self._voicing / self._voicing.sum()
        self._peaks = np.maximum(activity, 0.97 * self._peaks)
        gates = np.square(self._peaks / (0.25 * self._peaks.max())).clip(1e-3, 1)
        powers[:-1] = _box(powers[:-1] * gates[:, None] * belief.shortfall(3), 3) + 1e-10

        belief = _Belief(frame, shapes, powers)
        rows = np.stack([shapes[:, talker, talker] for talker in range(self._talkers)], 1) * powers[:-1].T[..., None]
        voices = np.einsum("ftm,fm->tf", rows, belief.whitened)
        known = (rows @ belief.precision * rows.conj()).sum(2).real.T
        self._remembered = np.square(abs(voices)) + np.maximum(powers[:-1] - known, 0)

        if self._frames > 2:  # the first windows are partly empty
            for source in [*np.flatnonzero(activity > max(0.1, 0.4 * activity.max())), -1]:
                self._shapes[source].hear(powers[source], belief)
        if self._frames % _FRAMES_AN_UPDATE == 0:
            for shape in self._shapes:
                shape.update()
        return np.asarray(voices, np.complex64)

    def _prior(self, at_references: Floats) -> Floats:
        """A talker's last estimate, mixed with what its reference hears where that is the loudest."""
        typical = _box(at_references.mean(0), 17) + 1e-9
        self._floor = np.minimum(1.013 * self._floor, typical) if self._frames > 2 else typical
        near = _box(at_references, 3).astype(float) + 1e-9
        trust = np.array([[0.5 if shape.frames < _NOVICE_FRAMES else 0.95] for shape in self._shapes[:-1]])
        return np.vstack([trust * self._remembered + (1 - trust) * near**3 / (near**2).sum(0), 0.3 * self._floor])


def _box(values: Floats, bins: int) -> Floats:
    return uniform_filter1d(values, bins, mode="nearest").clip(0)


def _stiffened(matrices: Complexes, share: float) -> Complexes:
    return np.asarray(matrices + share * matrices * np.eye(matrices.shape[-1], dtype=np.float32), np.complex64)
