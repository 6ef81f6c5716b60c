"""What the risk head is told of a frame, besides the network's own hidden state.

A filtered frame breaks the 1 dB promise in two ways. Another microphone may have heard that frame far better than the
reference did: `_microphones` estimates by how much. Or the sound that was removed may have been the talker's own:
`_rivals` describes the sources that it was given to.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.covariances import Former, carry_over
from micmesh.dsp.mwf.features import logs
from micmesh.dsp.mwf.filter import Separation, WienerFilter
from micmesh.dsp.mwf.frame import History, Observation, power_of
from micmesh.dsp.mwf.grid import FIRST_BIN, HIGH, JUDGED, LOW, LOW_BINS, synthesise
from micmesh.dsp.mwf.spatial import Band
from micmesh.dsp.native import Indices, kernel, transforms
from micmesh.dsp.primitives.scipy_kernels import expit
from micmesh.dsp.primitives.stft import OVERLAP, SYNTHESIS, WINDOW
from micmesh.dsp.primitives.units import BLOCK, Floats, Samples, Spectra

_SEGMENT = BLOCK // 4
_KEEP = 0.995  # of a talker's loudness and spectrum, for each frame in which it speaks
_RECENT_KEEP = 0.9  # of the best microphone's lead, likewise
_DECIMATION = 4  # of the low band, which is synthesised for every microphone
_LOW_SYNTHESIS, _LOW_TAIL = SYNTHESIS[::_DECIMATION].copy(), OVERLAP // _DECIMATION
_JUDGED = JUDGED.astype(np.complex64)
_TOP_OF_LOW = slice(LOW_BINS - 64, LOW_BINS)  # stands in for the high band, where few microphones are modelled
_CLEAR_LEAD = 2.0  # in SNR, of a microphone that may replace the reference
_TINY = 1e-22
_LOUDNESS, _SPOKEN, _LEAD, _FRAMES = _TALLIES = range(4)


class Risks(NamedTuple):
    """Rows are the wanted talkers."""

    features: Floats
    shares: Floats  # (talker, source): of the sound that was removed from the reference
    usual_energy: Floats  # of a frame of the talker's speech
    clearer: Floats  # (talker, mic of the low band): if it leads in this frame, its noise over the reference's, else 0


class _Memory(NamedTuple):
    """Rows are sources."""

    tallies: NDArray[np.float64]
    spectra: Floats  # of the talker's low band
    tails: Samples  # (source, mic, sample): what the last window gives to this frame. The last row is of all sound.


class _LowBand(NamedTuple):
    """Each sounding source as every microphone heard it."""

    sources: Indices
    images: Spectra  # (source, mic, bin)
    heard: Spectra  # (mic, bin)
    talkers: Indices  # the wanted among them
    own_sounds: Samples  # (talker, mic, sample)
    heard_sounds: Samples


class RiskFeatures:
    """The promise is judged frame by frame, so this works on samples."""

    def __init__(self) -> None:
        empty = np.zeros((0, LOW_BINS), np.float32)
        self._memory = _Memory(np.zeros((0, len(_TALLIES))), empty, empty)
        self._mics: list[int] = []

    def rearrange(self, talkers: Former, mics: list[int]) -> None:
        """`mics` are those of the low band."""
        (tallies, spectra, tails), sources = self._memory, [*talkers, None]
        if mics == self._mics:
            tails = carry_over(tails, [*talkers, len(tails) - 1])
        else:
            self._mics, tails = mics, np.zeros((len(sources), len(mics), _LOW_TAIL), np.float32)
        self._memory = _Memory(carry_over(tallies, sources), np.maximum(carry_over(spectra, sources), _TINY), tails)

    def forget(self, talker: int) -> None:
        self._memory.tallies[talker], self._memory.spectra[talker], self._memory.tails[talker] = 0, _TINY, 0

    def of(self, wiener: WienerFilter, found: Separation, wanted: Indices) -> Risks:
        assert wiener.trace
        (seen, _, fit, rows, *_), band = wiener.trace, wiener.model.bands[0]
        scale = (seen.amplitude * _JUDGED)[LOW]
        images, heard = fit.low_images * scale, seen.frame[band.mics, LOW] * scale
        low = _LowBand(fit.sources, images, heard, fit.sources[rows], _low_sounds(images[rows]), _low_sounds(heard))
        likeness = wiener.model.likeness, wiener.steering.likeness
        outputs = synthesise(np.array([found.voices, found.references]) * _JUDGED), found.activity, found.error
        return Risks(*_risk_features(seen, wiener.past, band, self._memory, low, likeness, wanted, *outputs))


def _low_sounds(spectra: Spectra) -> Samples:
    sounds = transforms.synthesise(spectra.reshape(-1, LOW_BINS), _LOW_SYNTHESIS, WINDOW // _DECIMATION, FIRST_BIN)
    return sounds.reshape(*spectra.shape[:-1], len(_LOW_SYNTHESIS))


@kernel("_risks")
def _risk_features(
    seen: Observation,
    past: History,
    band: Band,
    memory: _Memory,
    low: _LowBand,
    likeness: tuple[Floats, Floats],
    wanted: Indices,
    sounds: Samples,
    activity: Floats,
    errors: Floats,
) -> tuple[Floats, Floats, Floats, Floats]:
    """`likeness` is of each two sources' SCMs, and of their paths. `sounds` are the voices, then the references."""
    heard_frames, rows, present = _overlap(low.heard_sounds, memory.tails[-1]), [], seen.present
    own_sounds = dict(zip(low.talkers, low.own_sounds, strict=True))
    for source, voice, reference, logits, error in zip(wanted, sounds[0], sounds[1], activity, errors, strict=True):
        segments = np.square(np.stack([voice, reference, reference - voice])).reshape(3, -1, _SEGMENT).sum(2)
        voiced, heard, removed = (segments.sum(1) + _TINY).tolist()
        speaking, tally = float(expit(logits[1])), memory.tallies[source]
        tally[[_LOUDNESS, _SPOKEN]] += speaking * ([voiced, 1] - (1 - _KEEP) * tally[[_LOUDNESS, _SPOKEN]])
        tally[_FRAMES] += 1
        usual = (tally[_LOUDNESS] + 0.1 * heard) / (tally[_SPOKEN] + 0.1)
        own = _overlap(own_sounds.get(source, 0 * low.heard_sounds), memory.tails[source])
        energies = np.square([own, heard_frames - own, heard_frames]).sum(2) + _TINY
        clearer, (own_snr, best_snr, *leads) = _microphones(seen, band, memory, low, energies, source, speaking)
        ratios = [heard / usual, voiced / usual, error / removed, error / voiced, voiced / removed]
        ratios += [own_snr, best_snr, best_snr / (own_snr + 1e-6), present.sum() / 24, 1 + (~present).sum()]
        ratios += [1 + min(tally[_FRAMES], 200), 1 + min(past.learned_frames[source], 300)]
        shares, rivals = _rivals(past, band, low, 8 * np.array(likeness)[:, source], source)
        features = [logs(np.append(segments / heard, ratios)), logits / 8, 3 * logs(np.array(leads)), rivals]
        rows.append((np.concatenate(features), shares, usual, clearer))
    return Risks(*map(np.array, zip(*rows, strict=True)))


def _overlap(sounds: Samples, tails: Samples) -> Samples:
    """Exactly the frame that this window completes."""
    frames = sounds[:, :-_LOW_TAIL] + np.pad(tails, ((0, 0), (0, _LOW_TAIL)))
    tails[:] = sounds[:, -_LOW_TAIL:]
    return frames


def _microphones(
    seen: Observation, band: Band, memory: _Memory, low: _LowBand, energies: Floats, source: int, speaking: float
) -> tuple[Floats, list[float]]:
    """Which are clearer; and the reference's SNR, the best one's, and several estimates of how far the best leads."""
    (own, rest, heard), reference, spectrum = energies, band.references[source], memory.spectra[source]
    image, tally = low.images[low.sources == source].sum(0), memory.tallies[source]
    spectrum += speaking * (power_of(image[reference]) - (1 - _KEEP) * spectrum)
    top_own, top_heard = power_of(np.stack([image, low.heard])[..., _TOP_OF_LOW]).sum(2)
    high = power_of(seen.frame[band.mics, HIGH]) @ (seen.level * JUDGED)[HIGH]
    high *= heard / (power_of(low.heard).sum(1) + _TINY)  # in the units of the frame's energies
    high_own = high * np.minimum(top_own / (top_heard + _TINY), 0.98)
    # If the filter has missed the talker, the levels that the talker usually has still show where it would lead.
    usual = band.levels(source) @ (spectrum / spectrum.sum())
    snrs = np.stack([own / rest, (own + high_own) / (rest + high - high_own), usual / rest, usual / (heard + high)])
    snrs = np.where(seen.present[band.mics], snrs, 0) + _TINY
    leads = np.sort(snrs / snrs[:, reference, None]).clip(0.05, 300)
    tally[_LEAD] += speaking * (1 - _RECENT_KEEP) * (np.log(leads[0, -1]) - tally[_LEAD])
    others = [*leads[:, -1], *leads[:2, -2], *np.square(leads[:2]).sum(1) ** 0.5, np.exp(tally[_LEAD])]
    clearer = np.where(snrs[1] > _CLEAR_LEAD * snrs[1, reference], rest / rest[reference], 0)
    return clearer, [snrs[0, reference], snrs[0].max(), *others]


def _rivals(past: History, band: Band, low: _LowBand, likeness: Floats, source: int) -> tuple[Floats, Floats]:
    """Each source's share of what was removed, and how like this talker those sources are."""
    sources, speaking = len(past.references), past.chances[:, 1]
    at_mine, at_theirs = np.zeros((2, sources, LOW_BINS), np.float32)
    for each, image in zip(low.sources, low.images, strict=True):
        at_mine[each], at_theirs[each] = power_of(image[band.references[[source, each]]])
    is_rival = np.arange(sources) != source
    removed = at_mine.sum(1) * is_rival + _TINY
    shares = removed / removed.sum()
    amplitudes = np.sqrt(at_theirs / (at_theirs.sum(1, keepdims=True) + _TINY))
    ratios = [1 + np.minimum(past.learned_frames, 300), removed / (at_theirs.sum(1) + _TINY)]
    spectral = 3 * amplitudes @ amplitudes[source]
    described = np.vstack([likeness, spectral, logs(np.array(ratios)), speaking, np.ones(sources)])
    is_rival[-1] = False  # the noise is nobody's double
    unexplained = power_of(low.heard - low.images.sum(0))[band.references[source]].sum()
    closest = (likeness * is_rival)[:, None] * np.stack([np.ones(sources), speaking])
    totals = logs(np.array([unexplained / removed.sum(), shares[is_rival].sum() + 1e-3, sources]))
    return shares, np.concatenate([described @ (shares * is_rival), closest.max(-1).ravel(), totals])
