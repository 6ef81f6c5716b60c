"""What the risk head is told of a frame, besides the network's own hidden state.

A filtered frame breaks the 1 dB promise in two ways. Another microphone may have heard that frame far better than the
reference did: `_microphones` estimates by how much. Or the sound that was removed may have been the talker's own:
`_rivals` describes the sources that it was given to.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import expit

from micmesh.dsp.mwf.covariances import power_of
from micmesh.dsp.mwf.features import logs
from micmesh.dsp.mwf.filter import Separation, WienerFilter
from micmesh.dsp.mwf.grid import FIRST_BIN, HIGH, JUDGED, LOW, LOW_BINS, synthesise
from micmesh.dsp.primitives.fft import irfft
from micmesh.dsp.primitives.stft import SYNTHESIS, WINDOW
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, Floats, Spectra

_SEGMENT = BLOCK // 4
_KEEP = 0.995  # of a talker's loudness and spectrum, for each frame in which it speaks
_RECENT_KEEP = 0.9  # of the best microphone's lead, likewise
_DECIMATION = 4  # of the low band, which is synthesised for every microphone
_TOP_OF_LOW = slice(LOW_BINS - 64, LOW_BINS)  # stands in for the high band, where few microphones are modelled
_CLEAR_LEAD = 2.0  # in SNR, of a microphone that may replace the reference
_TINY = 1e-22


class RiskInputs(NamedTuple):
    features: Floats
    shares: Floats  # (source,): of the sound that was removed from the reference


class Images:
    """Each sounding source's low band as every microphone heard it. All the streams of one frame share them."""

    def __init__(self, wiener: WienerFilter) -> None:
        assert wiener.trace
        self.seen, self.fit = wiener.trace.seen, wiener.trace.fit
        self.mics = wiener.model.bands[0].mics
        self.scale = self.seen.amplitude[LOW] * JUDGED[LOW]
        self.heard: Spectra = self.seen.frame[self.mics, LOW] * self.scale
        self.of_source = {
            int(source): wiener.model.image(self.fit, row, 0) * self.scale
            for row, source in enumerate(self.fit.sources)
        }


class RiskFeatures:
    """For one stream, while it keeps its reference. The promise is judged frame by frame, so this works on samples."""

    def __init__(self) -> None:
        self._loudness = self._spoken = self._lead = 0.0
        self._frames = 0
        self._spectrum = np.full(LOW_BINS, _TINY, np.float32)
        self._mics: list[int] = []
        self._tails: Floats | float = 0.0
        self.usual_energy = 1.0  # of a frame of the talker's speech
        self.clearer: dict[int, float] = {}  # each microphone that leads in this frame: its noise, over the reference's

    def of(self, wiener: WienerFilter, images: Images, found: Separation, row: int, source: int) -> RiskInputs:
        voice, reference = synthesise(np.stack([found.voices[row], found.references[row]]) * JUDGED)
        segments = np.square(np.stack([voice, reference, reference - voice])).reshape(3, -1, _SEGMENT).sum(2)
        voiced, heard, removed = (segments.sum(1) + _TINY).tolist()
        speaking, present = float(expit(found.activity[row, 1])), images.seen.present
        self._loudness += speaking * (voiced - (1 - _KEEP) * self._loudness)
        self._spoken += speaking * (1 - (1 - _KEEP) * self._spoken)
        self._frames += 1
        self.usual_energy = usual = (self._loudness + 0.1 * heard) / (self._spoken + 0.1)
        error = float(found.error[row])
        own_snr, best_snr, *leads = self._microphones(wiener, images, source, speaking)
        ratios = [heard / usual, voiced / usual, error / removed, error / voiced, voiced / removed]
        ratios += [own_snr, best_snr, best_snr / (own_snr + 1e-6), present.sum() / 24, 1 + (~present).sum()]
        ratios += [1 + min(self._frames, 200), 1 + min(found.learned_frames[row], 300)]
        shares, rivals = _rivals(wiener, images, source)
        features = [
            logs(np.append(segments / heard, ratios)),
            found.activity[row] / 8,
            3 * logs(np.array(leads)),
            rivals,
        ]
        return RiskInputs(np.concatenate(features, dtype="f4"), shares)

    def _microphones(self, wiener: WienerFilter, images: Images, source: int, speaking: float) -> list[float]:
        """The reference's SNR, the best microphone's, and then several estimates of how far the best leads."""
        covariances, seen = wiener.model.bands[0].covariances, images.seen
        reference, present = covariances.references[source], seen.present[images.mics]
        image = images.of_source.get(source, 0 * images.heard)
        own, rest, heard = self._frame_energies(np.stack([image, images.heard - image, images.heard]), images.mics)
        self._spectrum += speaking * (power_of(image[reference]) - (1 - _KEEP) * self._spectrum)
        top_own, top_heard = power_of(np.stack([image, images.heard])[..., _TOP_OF_LOW]).sum(2)
        high = seen.power[images.mics, HIGH] @ (seen.level * JUDGED)[HIGH]
        high *= heard / (power_of(images.heard).sum(1) + _TINY)  # in the units of the frame's energies
        high_own = high * np.minimum(top_own / (top_heard + _TINY), 0.98)
        # If the filter has missed the talker, the levels that the talker usually has still show where it would lead.
        usual = covariances.levels[source] @ (self._spectrum / self._spectrum.sum())
        snrs = np.stack([own / rest, (own + high_own) / (rest + high - high_own), usual / rest, usual / (heard + high)])
        snrs = np.where(present, snrs, 0) + _TINY
        leading = np.flatnonzero(snrs[1] > _CLEAR_LEAD * snrs[1, reference]).tolist()
        self.clearer = {images.mics[row]: float(rest[row] / rest[reference]) for row in leading}
        leads = np.sort(snrs / snrs[:, reference, None]).clip(0.05, 300)
        self._lead += speaking * (1 - _RECENT_KEEP) * (np.log(leads[0, -1]) - self._lead)
        others = [*leads[:, -1], *leads[:2, -2], *np.square(leads[:2]).sum(1) ** 0.5, np.exp(self._lead)]
        return [snrs[0, reference], snrs[0].max(), *others]

    def _frame_energies(self, spectra: Spectra, mics: list[int]) -> Floats:
        """Of (signal, mic, bin), over exactly the frame that this window completes."""
        whole = np.zeros((*spectra.shape[:-1], WINDOW // _DECIMATION // 2 + 1), np.complex64)
        whole[..., FIRST_BIN : FIRST_BIN + LOW_BINS] = spectra
        samples = irfft(whole)[..., FRAME_OFFSET // _DECIMATION :] * SYNTHESIS[::_DECIMATION]
        frame, tails = np.split(samples, [BLOCK // _DECIMATION], -1)
        frame[..., : tails.shape[-1]] += self._tails if mics == self._mics else 0
        self._tails, self._mics = tails, mics
        return np.asarray(np.vecdot(frame, frame) + _TINY)


def _rivals(wiener: WienerFilter, images: Images, source: int) -> tuple[Floats, Floats]:
    """Each source's share of what was removed, and how like this talker those sources are."""
    covariances, sources = wiener.model.bands[0].covariances, len(wiener.references)
    at_mine, at_theirs = np.zeros((2, sources, LOW_BINS), np.float32)
    for each, image in images.of_source.items():
        at_mine[each], at_theirs[each] = power_of(image[covariances.references[[source, each]]])
    is_rival = np.arange(sources) != source
    removed = at_mine.sum(1) * is_rival + _TINY
    shares = removed / removed.sum()
    amplitudes = np.sqrt(at_theirs / (at_theirs.sum(1, keepdims=True) + _TINY))
    spatial = 8 * np.stack([covariances.likeness(source), wiener.path_likeness(source)])  # neighbours have about 0.1
    ratios = [1 + np.minimum(wiener.model.learned_frames, 300), removed / (at_theirs.sum(1) + _TINY)]
    spectral = 3 * amplitudes @ amplitudes[source]
    described = np.vstack([spatial, spectral, logs(np.array(ratios)), wiener.chances[:, 1], np.ones(sources)])
    is_rival[-1] = False  # the noise is nobody's double
    unexplained = power_of(images.heard - sum(images.of_source.values()))[covariances.references[source]].sum()
    closest = (spatial * is_rival)[:, None] * np.stack([np.ones(sources), wiener.chances[:, 1]])
    totals = logs(np.array([unexplained / removed.sum(), shares[is_rival].sum() + 1e-3, sources]))
    return shares, np.concatenate([described @ (shares * is_rival), closest.max(-1).ravel(), totals])
