"""The design as the literature has it: clusters from NMF on coherence, and a mask-driven Wiener filter inside each.

Clustering follows Munoz-Montoro, Vera-Candeas and Christensen 2021. It sees the whole recording and is told the number
of talkers, and each talker is served by the cluster that holds its best microphone, with that as the reference.
"""

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import uniform_filter1d

from micmesh.common import Floats
from micmesh.lab.peers.given import Given, Separated, Stft

_COHERENCE_WINDOW = 1024
_STARTS, _ROUNDS = 10, 300
_FRAMES_A_SOLVE = 8


def textbook(
    given: Given, window: int = 2048, sharpness: float = 2, memory_s: float = 100, mu: float = 0.3
) -> Separated:
    clusters, stft = cluster(_coherence(given), given.talkers), Stft(window)
    references = given.best_nodes(given.talkers)
    loudness = uniform_filter1d(abs(stft.analyse(given.mics[references])).astype(float) ** 2, 3, axis=1).clip(1e-20)
    masks = loudness**sharpness / (loudness**sharpness).sum(0)
    voices = []
    for reference, mask in zip(references, masks, strict=True):
        mates: list[int] = np.flatnonzero(clusters == clusters[reference]).tolist()
        nodes = [reference, *(node for node in mates if node != reference)]
        kept = np.exp(-_FRAMES_A_SOLVE * stft.window_s / 2 / memory_s)
        voices.append(stft.synthesise(_filter(stft.analyse(given.mics[nodes]), mask, kept, mu), given.mics.shape[1]))
    return Separated(np.array(voices), references, len(given.mics), stft.window_s)


def cluster(coherence: Floats, count: int) -> NDArray[np.intp]:
    """Each node's cluster: the best of several fits of B B^T off the diagonal, by damped multiplicative steps."""
    off_diagonal = 1 - np.eye(len(coherence))
    target = coherence * off_diagonal
    bases = np.random.default_rng(0).random((_STARTS, len(coherence), count))
    for _ in range(_ROUNDS):
        bases *= 0.5 + 0.5 * (target @ bases) / ((bases @ bases.mT * off_diagonal) @ bases + 1e-12)
    misfits = np.square(bases @ bases.mT * off_diagonal - target).sum((1, 2))
    return np.asarray(bases[misfits.argmin()].argmax(1))


def _coherence(given: Given) -> Floats:
    """Magnitude-squared, averaged over the band."""
    stft = Stft(_COHERENCE_WINDOW)
    spectra = stft.analyse(given.mics)[:, (stft.hz > 100) & (stft.hz < 7000)].swapaxes(0, 1)
    spectra /= np.linalg.norm(spectra, axis=2, keepdims=True) + 1e-12
    return np.asarray(np.square(abs(spectra @ spectra.conj().mT)).mean(0), float)


def _filter(spectra: NDArray[np.complex64], mask: Floats, kept: float, mu: float) -> NDArray[np.complex64]:
    """The voice at the first microphone, (bin, frame). Every few frames, the filter is solved from those before."""
    heard, mics = spectra.swapaxes(0, 1), len(spectra)  # (bin, mic, frame)
    voice = spectra[0].copy()
    speech, noise = np.zeros((2, len(heard), mics, mics), complex)
    loading = 1e-6 * np.square(abs(heard)).mean() * np.eye(mics)
    for start in range(0, heard.shape[-1] - _FRAMES_A_SOLVE, _FRAMES_A_SOLVE):
        past, coming = (slice(at, at + _FRAMES_A_SOLVE) for at in (start, start + _FRAMES_A_SOLVE))
        frames, share = heard[..., past], mask[:, None, past]
        speech = kept * speech + (frames * share) @ frames.conj().mT
        noise = kept * noise + (frames * (1 - share)) @ frames.conj().mT
        weights = np.linalg.solve(speech + mu * noise + loading, speech[..., :1])
        voice[:, coming] = (weights.conj().mT @ heard[..., coming])[:, 0]
    return np.asarray(voice)
