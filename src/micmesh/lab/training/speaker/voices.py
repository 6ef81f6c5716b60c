"""Many voices from few readers, each with the teacher's embedding of it.

A reader who is resampled, and whose spectral envelope is then warped, has another pitch and another vocal tract. The
teacher says who that sounds like, so the student meets far more of the space of voices than the readers cover. Half of
the voices are given one long-term spectrum, so that the student cannot lean on each reader's own microphone.
"""

import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import torch
from torch import Tensor, fft, nn

from micmesh.common import RATE_HZ, Samples
from micmesh.lab.training.speaker.config import Config
from micmesh.lab.training.speaker.degrading import curves, resampled, uniform, unit
from micmesh.lab.training.speaker.teacher import Teacher

_SAMPLES = 8 * RATE_HZ
_DRAWN_SAMPLES = 12 * RATE_HZ  # enough for the fastest
_AT_ONCE = 128
_WINDOW, _HOP = 512, 128
_ENVELOPE_QUEFRENCIES = 28  # under the period of a 500 Hz voice


class Voices(NamedTuple):
    sounds: Tensor  # (voice, sample), with an rms of 1
    embeddings: Tensor  # (voice, dimension): unit vectors, centred on their mean
    readers: Tensor  # (voice): which reader each was made from


def make_voices(speech: Mapping[str, Samples], teacher: Teacher, config: Config) -> Voices:
    weights = [config.favoured_weight if re.fullmatch(config.favoured_readers, name) else 1.0 for name in speech]
    readers, loops = (
        torch.multinomial(torch.tensor(weights), config.voices, replacement=True),
        _Loops([*speech.values()]),
    )
    sounds, embeddings = torch.empty(config.voices, _SAMPLES, dtype=torch.float16), []
    for rows in torch.arange(config.voices).split(_AT_ONCE):
        pitches = torch.exp(uniform(len(rows), -0.22, 0.22))
        formants = pitches**0.4 * torch.exp(0.06 * torch.randn(len(rows), 1))
        sound = _reshaped(resampled(loops.draw(readers[rows]), pitches, _SAMPLES), formants / pitches)
        sounds[rows] = sound.half()
        embeddings.append(teacher.embed(sound))
    centred = torch.cat(embeddings) - torch.cat(embeddings).mean(dim=0)
    return Voices(sounds, nn.functional.normalize(centred), readers)


def make_noises(kinds: Sequence[Samples], count: int) -> Tensor:
    """(noise, sample): recordings at other speeds, and now and then bursts of noise such as a simulator makes."""
    loops, noises = _Loops(kinds), []
    for _ in range(0, count, _AT_ONCE):
        sound = loops.draw(torch.randint(len(kinds), (_AT_ONCE,)))
        recorded = resampled(sound, torch.exp(uniform(_AT_ONCE, -0.3, 0.3)), _SAMPLES)
        impulses = torch.rand(_AT_ONCE, _SAMPLES) < torch.exp(uniform(_AT_ONCE, 1, 5)) / RATE_HZ
        burst = torch.randn(_AT_ONCE, 2048) * torch.exp(-torch.arange(2048) / uniform(_AT_ONCE, 20, 600))
        slopes = (1 + torch.linspace(0, 60, _SAMPLES // 2 + 1)) ** -uniform(_AT_ONCE, 0, 1)
        bursts = fft.irfft(fft.rfft(impulses.float()) * fft.rfft(burst, _SAMPLES) * slopes)
        noises.append(unit(torch.where(torch.rand(_AT_ONCE, 1) < 0.15, bursts, recorded)).half())
    return torch.cat(noises)


class _Loops:
    """Sounds of unequal lengths, each of which starts again at its end."""

    def __init__(self, sounds: Sequence[Samples]) -> None:
        self._samples = torch.cat([torch.tensor(sound) for sound in sounds])
        self._lengths = torch.tensor([len(sound) for sound in sounds])

    def draw(self, rows: Tensor) -> Tensor:
        starts, lengths = (self._lengths.cumsum(0) - self._lengths)[rows, None], self._lengths[rows, None]
        return self._samples[starts + (torch.randint(2**30, lengths.shape) + torch.arange(_DRAWN_SAMPLES)) % lengths]


def _reshaped(speech: Tensor, ratios: Tensor) -> Tensor:
    """Moves the formants by about `ratios`, each a little differently, and equalises some. The pitch stays."""
    window, bins = torch.hann_window(_WINDOW), _WINDOW // 2 + 1
    spectra = torch.stft(speech, _WINDOW, _HOP, window=window, return_complex=True)
    envelope = _smoothed(torch.log(spectra.abs() + 1e-3))
    sources = torch.arange(bins) / ratios * torch.exp(curves(0.03 * torch.randn(len(speech), 7), bins))
    sources = sources.clamp(max=bins - 1.01)[..., None].expand(envelope.shape)
    warped = torch.lerp(envelope.gather(1, sources.long()), envelope.gather(1, sources.long() + 1), sources % 1)
    spectra = spectra * torch.exp((warped - envelope).clamp(-2.5, 2.5))
    colours = _smoothed(spectra.abs().square().mean(dim=2, keepdim=True).log() / 2)
    is_equalised = torch.rand(len(speech), 1, 1) < 0.5
    spectra = spectra * torch.exp((colours.mean(dim=0) - colours).clamp(-2.3, 2.3) * is_equalised)
    return unit(torch.istft(spectra, _WINDOW, _HOP, window=window, length=speech.shape[1]))


def _smoothed(log_spectra: Tensor) -> Tensor:
    """Along axis 1, by liftering."""
    quefrencies = torch.arange(_WINDOW)[:, None]
    kept = torch.minimum(quefrencies, _WINDOW - quefrencies) < _ENVELOPE_QUEFRENCIES
    smooth: Tensor = fft.rfft(fft.irfft(log_spectra, dim=1) * kept, dim=1).real
    return smooth
