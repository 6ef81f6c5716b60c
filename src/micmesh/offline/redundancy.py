"""Finds tracks that are mixes or copies of others. The noise that they share would pass for a talker.

Each frequency of a mix is a weighted sum of its sources, down to their noise, while a microphone has noise and echoes
of its own. A coarse codec hides that, but not that its copy has no echoes that the original lacks.
"""

from collections.abc import Sequence
from itertools import combinations

import numpy as np
from scipy import fft
from scipy.ndimage import uniform_filter1d

from micmesh.dsp.primitives.units import RATE_HZ, Floats, Samples, Spectra
from micmesh.dsp.sync.pairs import phases
from micmesh.offline.recording import Recording, stft
from micmesh.offline.threads import for_each

_BAND_HZ = 500, 3500
_FADER_FRAMES = 200
_FRAMES_A_TRACK = 8  # with fewer, chance explains much of any track
_EXCERPTS = 30  # of a second each
# Shares of a track that the others do not explain:
_EXACT = 1e-3
_DOUBTFUL, _STANDS_OUT = 0.12, 4  # under this, it must be so many times under the least that is left without it

_WINDOW = 4096
_BINS = slice(40, 1000)  # 160 Hz to 3.9 kHz
_LOUDEST_SHARE = 0.1
_SMOOTH_BINS = 64  # a filter's phase hardly turns within so many, and an echo's does
_ECHOLESS = 0.975  # Opus at 12 kbit/s has 0.986; two microphones with one talker in a very dry room, up to 0.96
_LEAST_SAMENESS = 0.45
_GLIMPSE_FRAMES = 16


def among_channels(tracks: Sequence[Recording]) -> dict[int, int | None]:
    """As `redundant`, for whole tracks of one length that may share a clock."""
    length = len(tracks[0])
    starts = np.linspace(0, max(length - RATE_HZ, 0), min(max(length // RATE_HZ, 1), _EXCERPTS)).round()
    return redundant([np.concatenate([track.read(at, 1, RATE_HZ) for at in starts]) for track in tracks])


def redundant(sounds: Sequence[Samples]) -> dict[int, int | None]:
    """Those to leave out, each with its original, or None for a mix. Of two copies, the first is kept.

    A mix and each of its sources are all explained by the rest, but the mix is explained best.
    """
    spectra, left, suspects, shares = _spectra(sounds), [*range(len(sounds))], [], []
    coherence = spectra @ spectra.conj().swapaxes(1, 2)
    coherence[:, left, left] = 1  # also of one that is silent here
    while len(left) > 1:
        theirs = coherence[:, left][:, :, left]
        inverses = np.linalg.inv(theirs + 1e-6 * np.eye(len(left)))
        own = np.median(1 / np.einsum("fii->fi", inverses).real, axis=0)
        weights = np.asarray(inverses[:, worst := int(own.argmin())], np.complex64)
        shares.append(min(float(own[worst]), _with_faders(spectra[:, left], weights / weights[:, [worst]], worst)))
        if shares[-1] > _DOUBTFUL:
            break
        apart = np.median(1 - np.abs(theirs[:, worst]) ** 2, axis=0)
        apart[worst] = 1
        twin = int(apart.argmin())
        is_copy = apart[twin] < max(2 * own[worst], _EXACT)
        original = left[min(worst, twin)] if is_copy else None
        suspects.append((left.pop(max(worst, twin) if is_copy else worst), original))
    # In a dry, quiet room every microphone is well explained, and none stands out.
    is_sure = [
        share < _EXACT or _STANDS_OUT * share < following
        for share, following in zip(shares[: len(suspects)], [*shares[1:], 0], strict=False)
    ]
    return dict(suspects[: max((index + 1 for index, sure in enumerate(is_sure) if sure), default=0)])


def _spectra(sounds: Sequence[Samples]) -> Spectra:
    """(frequency, track, frame), in which pauses count as much as speech."""
    window = int(np.clip(2 ** int(np.log2(2 * len(sounds[0]) / len(sounds) / _FRAMES_A_TRACK)), 64, 1024))
    bins = slice(*(hz * window // RATE_HZ for hz in _BAND_HZ))
    spectra = np.stack(_each_stft(sounds, window, bins), axis=1, dtype=complex)
    powers = spectra.real**2 + spectra.imag**2
    by_track = 1 / (powers.sum(axis=2, keepdims=True) + 1e-60)
    by_frame = 1 / (by_track.mT @ powers + 1e-60)
    by_track = 1 / (powers @ by_frame.mT + 1e-60)
    return np.asarray(spectra * (np.sqrt(by_track) * np.sqrt(by_frame)))


def _each_stft(sounds: Sequence[Samples], window: int, bins: slice) -> list[Spectra]:
    """(bin, frame) of each."""
    return [*for_each(range(len(sounds)), lambda it: stft(sounds[it], window).T[bins].copy()).values()]


def _with_faders(spectra: Spectra, weights: Spectra, track: int) -> float:
    """The share of a track that the others do not explain, if each one's level is free in each frame.

    That is how faders and compressors act. `weights`, (frequency, track), sum the tracks to as near nothing as can be.
    """
    parts = (spectra * weights[..., None]).T[:: max(spectra.shape[2] // _FADER_FRAMES, 1)]  # (frame, track, frequency)
    sources = np.abs(weights).mean(axis=0).argsort()[::-1][: len(spectra) // _FRAMES_A_TRACK + 1].tolist()
    parts = parts[:, [track, *(it for it in sources if it != track)]]
    products = (parts @ parts.conj().swapaxes(1, 2)).real
    if not len(products := products[products[:, 0, 0] > 0]):
        return 1
    ridge = 1e-7 * products[:, :1, :1] * np.eye(parts.shape[1])
    return float(np.median(1 / (np.linalg.inv(products + ridge)[:, 0, 0] * products[:, 0, 0])))


def coded_copies(sounds: Sequence[Samples]) -> dict[int, int]:
    """Those that have been through a codec, each with its original, which comes earlier. All are in step."""
    spectra = _each_stft(sounds, _WINDOW, _BINS)
    pairs = _neighbours(spectra)
    is_copy = {(a, b): _is_copy(spectra[b] * spectra[a].conj()) for a, b in pairs}
    if len(sounds) > 2 and all(is_copy.values()):  # one talker in the open air
        return {}
    return {b: a for a, b in sorted(pairs, reverse=True) if is_copy[a, b]}


def _neighbours(spectra: Sequence[Spectra]) -> list[tuple[int, int]]:
    """Each with the two whose spectrograms are most like its own."""
    levels = np.sqrt(np.abs(np.array([it[::8] for it in spectra])))
    levels = (levels - levels.mean(axis=2, keepdims=True)).reshape(len(spectra), -1)
    levels /= np.linalg.norm(levels, axis=1, keepdims=True) + 1e-20
    nearest = np.argsort(-levels @ levels.T)[:, :3].tolist()
    return [(a, b) for a, b in combinations(range(len(spectra)), 2) if b in nearest[a] or a in nearest[b]]


def _is_copy(cross: Spectra) -> bool:
    sameness, echolessness = _likeness(cross)
    return sameness > _LEAST_SAMENESS and echolessness > _ECHOLESS and _has_one_delay(cross)


def _likeness(cross: Spectra) -> tuple[float, float]:
    """How well one delay explains each bin's loudest moments, and that as a share of what any filter could.

    A codec's noise lowers the first, but not the second. Echoes lower both.
    """
    loudest = np.argsort(-np.abs(cross), axis=1)[:, : max(round(_LOUDEST_SHARE * cross.shape[1]), 2)]
    turns = phases(np.take_along_axis(cross, loudest, axis=1))
    delay = np.abs(fft.fft(turns.mean(axis=1), 4 * _WINDOW)).argmax() / (4 * _WINDOW)
    turns = turns * np.exp(-2j * np.pi * delay * np.arange(len(turns)))[:, None]
    some, others = turns[:, ::2].mean(axis=1), turns[:, 1::2].mean(axis=1)  # whose product has no bias from noise
    smooth: Floats = np.abs(uniform_filter1d((some + others) / 2, _SMOOTH_BINS)) ** 2
    return float(np.sqrt(smooth.mean())), float(smooth.mean() / max((some * others.conj()).real.mean(), 1e-9))


def _has_one_delay(cross: Spectra) -> bool:
    """Two microphones with no echoes still hear a second talker at another delay."""
    whole = cross.shape[1] // _GLIMPSE_FRAMES * _GLIMPSE_FRAMES
    glimpses = phases(cross[:, :whole]).reshape(len(cross), -1, _GLIMPSE_FRAMES).mean(axis=2)
    power = np.abs(fft.ifft(glimpses, _WINDOW, axis=0)) ** 2
    delays = power.argmax(axis=0)[power.max(axis=0) > 30 * power.mean(axis=0)]
    return bool(len(delays)) and bool(np.abs((delays - delays[0] + _WINDOW // 2) % _WINDOW - _WINDOW // 2).max() <= 1)
