"""Guided source separation (Boeddeker et al. 2018, "Front-end processing for the CHiME-5 dinner party scenario").

Told who speaks when, it fits a mixture of complex angular central Gaussians (Ito et al. 2016) at each frequency, with a
class for each talker and one for the noise. The classes' posteriors are the masks for one beamformer a turn.
Spectra are (bin, microphone, frame).
"""

import math
from typing import Any, TypeAlias

import numpy as np
from nara_wpe.wpe import wpe_v8
from numpy.typing import NDArray
from scipy.special import softmax

from micmesh.common import RATE_HZ, Samples
from micmesh.lab.peers.given import Given, Separated, Stft

Complexes: TypeAlias = NDArray[np.complex64]

_ECHO_S = 0.2  # for which a talker still counts as speaking after a turn
_BINS_AT_ONCE = 4
_LEAST_SHARE = 1e-10  # far smaller numbers are slow to multiply
_LOADING = 1e-4


def guided(
    given: Given,
    *,
    # It took word errors from 26.2% to 23.3%, and is off since the gain fell from 5.0 dB to 1.4. The peer `gss-wpe`
    # turns it on, to compare word errors. See journal/peers.md.
    dereverberate: bool = False,
    mics: int = 24,
    window: int = 1024,
    block_s: float = 15,
    context_s: float = 15,
    rounds: int = 6,
    mu: float = 0.3,
    reach_s: float = 8,
) -> Separated:
    """A turn's beamformer is a Wiener filter from `reach_s` either side, and `mu` weighs noise against distortion."""
    nodes, stft, length = given.best_nodes(max(mics, given.talkers)), Stft(window, overlaps=4), given.mics.shape[1]
    band, middles = np.flatnonzero((stft.hz > 50) & (stft.hz < 7500)), stft.middles(length)
    spectra = stft.analyse(given.mics[nodes]).swapaxes(0, 1)
    turns = [
        (turn.talker, slice(*np.searchsorted(middles, [turn.start - window / 2, turn.stop + _ECHO_S * RATE_HZ])))
        for turn in given.turns
    ]
    speaking = np.zeros((given.talkers + 1, len(middles)), bool)
    speaking[-1] = True
    for talker, frames in turns:
        speaking[talker, frames] = True
    block, context, reach = (
        round(seconds * len(middles) * RATE_HZ / length) for seconds in (block_s, context_s, reach_s)
    )
    voices = np.zeros((given.talkers, len(stft.hz), len(middles)), np.complex64)
    for bins in np.array_split(band, len(band) // _BINS_AT_ONCE):  # so few stay in the processor's cache
        heard = np.ascontiguousarray(spectra[bins])
        if dereverberate:
            heard = wpe_v8(heard.astype(complex), taps=5, delay=2).astype(np.complex64)
        masks = _masks(heard, speaking, block, context, rounds).clip(_LEAST_SHARE)
        for talker, frames in turns:
            wider = slice(max(frames.start - reach, 0), frames.stop + reach)
            weights = _beamformer(heard[..., wider], masks[:, talker, wider], talker, mu)
            voices[talker, bins, frames] = (weights.conj().mT @ heard[..., frames])[:, 0]
    return Separated(stft.synthesise(voices, length), nodes[: given.talkers], len(nodes), math.inf)


def _masks(spectra: Complexes, speaking: NDArray[np.bool_], block: int, context: int, rounds: int) -> Samples:
    """(bin, class, frame). People move, so each block of frames has a model of its own."""
    masks = np.zeros((len(spectra), *speaking.shape), np.float32)
    for start in range(0, speaking.shape[1], block):
        wider = slice(max(start - context, 0), start + block + context)
        heard = speaking[:, wider].any(axis=1)
        posteriors = fit_mixture(spectra[..., wider], speaking[heard, wider], rounds)
        masks[:, heard, start : start + block] = posteriors[..., start - wider.start :][..., :block]
    return masks


def fit_mixture(spectra: Complexes, speaking: NDArray[np.bool_], rounds: int) -> Samples:
    """The posteriors, (bin, class, frame), after so many rounds of EM. A class has none where it is not `speaking`."""
    bins, mics, _ = spectra.shape
    directions = spectra / (np.linalg.norm(spectra, axis=1, keepdims=True) + np.float32(1e-20))
    own_directions = [np.ascontiguousarray(directions[..., frames]) for frames in speaking]
    posteriors = np.tile(speaking / speaking.sum(axis=0), (bins, 1, 1)).astype(np.float32)
    distances = np.ones_like(posteriors)  # squared, by each class's Mahalanobis metric
    for _ in range(rounds):
        log_joints = np.full_like(posteriors, -np.inf)
        for index, (frames, own) in enumerate(zip(speaking, own_directions, strict=True)):
            shares = posteriors[:, index, frames] + _LEAST_SHARE
            shape = (own * (shares / distances[:, index, frames])[:, None]) @ own.conj().mT
            root = np.linalg.cholesky(_loaded(shape / np.trace(shape, axis1=1, axis2=2)[:, None, None]))
            whitened = np.linalg.inv(root) @ own
            distances[:, index, frames] = distance = (whitened.real**2 + whitened.imag**2).sum(axis=1) + 1e-10
            log_prior = np.log(shares.sum(axis=1)) - 2 * np.log(root.diagonal(axis1=1, axis2=2).real).sum(axis=1)
            log_joints[:, index, frames] = log_prior[:, None] - mics * np.log(distance)
        posteriors = softmax(log_joints, axis=1)
    return posteriors


def _beamformer(spectra: Complexes, mask: Samples, reference: int, mu: float) -> Complexes:
    """(bin, microphone, 1): the weights that give the voice that the mask marks, as one microphone hears it."""
    speech, noise = (np.asarray((spectra * share[:, None]) @ spectra.conj().mT, complex) for share in (mask, 1 - mask))
    weights = np.linalg.solve(_loaded(speech + mu * noise), speech[..., [reference]])
    return np.asarray(weights, np.complex64)


def _loaded(matrices: NDArray[Any]) -> NDArray[Any]:
    """With a little more on the diagonal, so that they can be inverted."""
    means = np.trace(matrices, axis1=1, axis2=2).real[:, None, None] / matrices.shape[1] + 1e-20
    return np.asarray(matrices + _LOADING * means * np.eye(matrices.shape[1]), matrices.dtype)
