"""Recovers what a hall's loudspeakers play from every sender's signal, with no cable and no net.

The echoes are taken from all channels. What is left is summed along its principal eigenvector, and gets a Wiener gain
whose noise is what that beam does not explain. A lost block is filled in from the same model.
Spectra are (bin, frame, channel), and a channel holds one node at a time.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy.ndimage import uniform_filter1d

from micmesh.dsp.clear import loudspeaker_echoes
from micmesh.dsp.clear.loudspeaker_echoes import DELAY_FRAMES, FRAMES, LoudspeakerEchoes
from micmesh.dsp.primitives.fft import irfft, rfft
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Floats, Samples, Spectra
from micmesh.dsp.tracking.tdoa import power

_SPEECH_BINS = slice(10, 288)
_HOP, _BINS = BLOCK // FRAMES, 456
_WINDOW = np.hanning(BLOCK + 1)[:-1].astype(np.float32)
# A window adds nothing to its first hop, so a slot's last one completes the frame that ends half a block before it.
_SYNTHESIS = np.pad(np.hanning(BLOCK - _HOP + 1)[:-1], (_HOP, 0)).astype(np.float32)
_SYNTHESIS /= np.tile((_WINDOW * _SYNTHESIS).reshape(FRAMES, _HOP).sum(axis=0), FRAMES)
_NEWER_SHARES = np.cumsum(_WINDOW[::-1] ** 2)[_HOP - 1 :: _HOP] / np.square(_WINDOW).sum()  # of each window
_HIGH_PASS = np.clip(np.arange(_BINS, dtype=np.float32)[:, None] / 2 - 1.5, 0, 1)
_GONE_SLOTS = 8  # a node that is unheard for so long gives its channel to any other
_CARRIED_SLOTS = 100  # that the past counts for once a node is replaced. It would drown what the new one hears.
_LEAST_HEARD = 0.6  # of the channels in use, or the slot teaches nothing
_USUAL_SLOTS, _NOISE_FRAMES, _STEERING_S = 500, 4000, 60.0  # how long each is remembered
_HEARD_SHARE, _FLOOR = 0.1, 0.03  # of a bin's expected power: the microphones' own, and the least


class Recovered(NamedTuple):
    samples: Samples
    presence: float  # the mean square of the share of each bin that the loudspeakers' direct sound has
    is_whole: bool  # enough senders were heard


class LoudspeakerVoice:
    def __init__(self, channels: int) -> None:
        self.amplified_slots = 0  # that it has learned from
        self.steady_slots = 0  # that it has learned from since a node was last replaced
        self._past_slots = 0.0  # that the sums count for
        self._echoes = LoudspeakerEchoes(channels)
        self._nodes: list[int | None] = [None] * channels
        self._blocks = np.zeros((channels, 2, BLOCK), np.float32)
        self._unheard_slots, self._learned_frames = np.full(channels, _GONE_SLOTS), np.zeros(channels, np.float32)
        self._covariance = np.zeros((_BINS, channels, channels), np.complex64)  # with the echoes gone
        self._noise = np.full((_BINS, channels), 1e-12, np.float32)
        self._steering = np.zeros((_BINS, channels), np.complex64)
        self._anchor = 0  # the channel whose phases the voice has
        self._usual = np.full((2, _BINS, 1), 1e-12, np.float32)  # the power of the voice, and of a microphone
        self._tail = np.zeros(BLOCK // 2, np.float32)
        self._lesson: tuple[Spectra, Spectra, Spectra, Spectra, float]  # what the last `push` left for `learn`

    def interrupt(self) -> None:
        """The next slot does not follow the last. What was learned stays."""
        self._echoes.interrupt()
        self._blocks[:] = self._tail[:] = 0
        self._unheard_slots = self._unheard_slots.clip(1)

    def push(self, blocks: Mapping[int, Samples]) -> Recovered:
        """Takes slot n + 1 by node, and returns frame n."""
        was_here = self._unheard_slots == 0
        self._seat(blocks)
        here = np.outer(_NEWER_SHARES, self._unheard_slots == 0) + np.outer(1 - _NEWER_SHARES, was_here)
        windows = sliding_window_view(self._blocks.reshape(-1, 2 * BLOCK), BLOCK, 1)[:, _HOP::_HOP]
        heard = np.ascontiguousarray(rfft(windows * _WINDOW)[..., :_BINS].T)
        steps = (slice(at, at + DELAY_FRAMES) for at in range(0, FRAMES, DELAY_FRAMES))
        parts = [self._beam(heard[:, it], here[it]) for it in steps]
        voice, direct, regressors = (np.concatenate(each, 1) for each in zip(*parts, strict=True))
        beam = power(voice) * ((power(self._steering) / self._noise) @ here.T)
        rest = (power(direct - self._steering[:, None] * voice[..., None]) / self._noise[:, None]).sum(axis=2)
        presence = float(np.square((beam / (beam + rest + 1e-20))[_SPEECH_BINS, :3].mean(axis=1)).mean())
        beam = uniform_filter1d(beam, 3, 0).clip(0)
        gains = _HIGH_PASS * beam / (beam + rest / np.maximum(here.sum(axis=1) - 1, 1) + 1e-20)
        is_whole = bool(here.sum(axis=1).min() > _LEAST_HEARD * max((self._unheard_slots < _GONE_SLOTS).sum(), 4))
        self._lesson = heard, voice, direct, regressors, presence
        return Recovered(self._synthesise(voice * gains), presence, is_whole)

    def learn(self, is_amplified: bool) -> None:
        """From the last slot. It is most of the work, and can wait until the frame is sent."""
        heard, voice, direct, regressors, presence = self._lesson
        self._learned_frames += FRAMES * (self._unheard_slots == 0)
        self._past_slots += 1 - self._past_slots * SLOT_S / loudspeaker_echoes.MEMORY_S
        self.steady_slots += 1
        powers, direct_power = np.stack([power(voice), power(heard).mean(axis=2)]), power(direct)
        if is_amplified:
            self.amplified_slots += 1
            most = 10 * self._usual if self.amplified_slots > 30 else np.inf  # a knock must not set the usual level
            latest = np.minimum(powers.mean(axis=2, keepdims=True), most)
            self._usual += (latest - self._usual) / min(self.amplified_slots, _USUAL_SLOTS)
        own, loud = powers / (self._usual + 1e-20)
        expected = 0.7 * own + 0.3 * uniform_filter1d(own, 17, 0).clip(0) + _HEARD_SHARE * loud + _FLOOR
        noise = (direct_power / expected[..., None]).mean(axis=1) + 1e-12
        self._noise += FRAMES / self._learned_frames.clip(2 * FRAMES, _NOISE_FRAMES) * (noise - self._noise)
        if is_amplified:
            weight = 0.01 + presence  # so applause cannot capture the beam
            weights = weight / (0.5 + (direct_power / self._noise[:, None]).mean(axis=2))
            self._steer(direct * np.sqrt(weights)[..., None])
        self._echoes.learn(regressors, heard, expected, self._learned_frames)

    def _seat(self, blocks: Mapping[int, Samples]) -> None:
        self._unheard_slots = np.where([node in blocks for node in self._nodes], 0, self._unheard_slots + 1)
        vacant = np.argsort(-self._unheard_slots, stable=True)[: (self._unheard_slots >= _GONE_SLOTS).sum()].tolist()
        for channel, node in zip(vacant, [it for it in blocks if it not in self._nodes], strict=False):
            self._nodes[channel], self._learned_frames[channel], self._unheard_slots[channel] = node, 0, 0
            self._covariance[:, channel] = self._covariance[..., channel] = self._steering[:, channel] = 0
            self._echoes.forget(channel)
            share, self.steady_slots = _CARRIED_SLOTS / max(self._past_slots, _CARRIED_SLOTS), 0
            self._past_slots *= share
            self._covariance *= share
            self._echoes.discount(share)
        self._blocks[:, 0] = self._blocks[:, 1]
        for channel, seated in enumerate(self._nodes):
            self._blocks[channel, 1] = 0 if seated is None else blocks.get(seated, 0)

    def _beam(self, heard: Spectra, here: Floats) -> tuple[Spectra, Spectra, Spectra]:
        """The voice, the direct sound and the regressors. It fills in `heard` as far as that was not `here`."""
        regressors, echoes = self._echoes.regressors(), np.zeros_like(heard)
        echoes[: loudspeaker_echoes.BINS] = self._echoes.predict(regressors)
        direct, weights = heard - here * echoes, self._steering.conj() / self._noise
        response = (weights * self._steering).real @ np.maximum(here.T, 0.1)
        voice = (direct @ weights[..., None])[..., 0] / (response + 1e-20)
        direct += (1 - here) * self._steering[:, None] * voice[..., None]
        is_in_use = self._unheard_slots < _GONE_SLOTS  # a model that fed on itself for long could run away
        heard[:] = (echoes + direct) * is_in_use
        self._echoes.hear(heard)
        return voice, direct, regressors

    def _steer(self, direct: Spectra) -> None:
        """One step of the power method. The level is that of the mean channel."""
        self._covariance *= np.float32(1 - SLOT_S / _STEERING_S)
        self._covariance += direct.mT @ direct.conj()
        if not self._steering[:, self._anchor].any():
            self._steering[:, self._anchor] = 1
        steering = (self._covariance @ (self._steering / self._noise)[..., None])[..., 0]
        steering /= abs(steering).max(axis=1, keepdims=True) + 1e-30
        shares = power(steering[16:200]) / self._noise[16:200]
        shares = np.sqrt(shares / (shares.sum(axis=1, keepdims=True) + 1e-30)).mean(axis=0)
        if shares.max() > 1.3 * shares[self._anchor]:
            self._anchor = int(shares.argmax())
        anchor, level = steering[:, [self._anchor]], np.sqrt(power(steering).mean(axis=1, keepdims=True))
        self._steering = steering * anchor.conj() / (abs(anchor) * level + 1e-20)

    def _synthesise(self, voice: Spectra) -> Samples:
        samples = np.pad(self._tail, (0, BLOCK))
        for index, window in enumerate(irfft(np.pad(voice.T, ((0, 0), (0, BLOCK // 2 + 1 - _BINS)))) * _SYNTHESIS):
            samples[index * _HOP :][: BLOCK - _HOP] += window[_HOP:]
        self._tail = samples[BLOCK:]
        return samples[:BLOCK]
