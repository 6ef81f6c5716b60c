"""What a room and a filter do to a sound: echoes, a microphone's response, other talkers, noise, and a Wiener gain.

Sound is (case, sample), in PyTorch, so that a whole batch is made where it is learned from.
"""

import math

import torch
from torch import Tensor, fft

from micmesh.common import RATE_HZ

_ECHO_SAMPLES = RATE_HZ // 4
_MASK_SAMPLES = 1024
_BLOCK = 1024


def uniform(cases: int, least: float, most: float) -> Tensor:
    return least + (most - least) * torch.rand(cases, 1)


def unit(sound: Tensor) -> Tensor:
    return sound / (sound.std(dim=1, keepdim=True) + 1e-6)


def curves(knots: Tensor, bins: int) -> Tensor:
    """(case, bin), through values at frequencies that lie closer together lower down."""
    at = torch.linspace(0, 1, bins).sqrt() * (knots.shape[1] - 1.001)
    return torch.lerp(knots[:, at.long()], knots[:, at.long() + 1], at % 1)


def resampled(sound: Tensor, speeds: Tensor, samples: int) -> Tensor:
    """The first `samples` of each case at its own speed, by linear interpolation at four times the rate."""
    spectra = fft.rfft(sound)
    fine = 4 * fft.irfft(spectra * (torch.linspace(0, 1, spectra.shape[1]) * speeds < 1), 4 * sound.shape[1])
    at = 4 * torch.arange(samples, dtype=torch.float64) * speeds
    return torch.lerp(fine.gather(1, at.long()), fine.gather(1, at.long() + 1), (at % 1).float())


def excerpts(sounds: Tensor, rows: Tensor, samples: int) -> Tensor:
    starts = torch.randint(sounds.shape[1] - samples + 1, rows.shape)
    return sounds.unfold(1, samples, 1)[rows, starts].float()


class Degrader:
    def __init__(self, voices: Tensor, noises: Tensor) -> None:
        self._voices = voices
        self._noises = noises

    def batch(self, chosen: Tensor, noises: int, samples: int) -> Tensor:
        """An excerpt of each chosen voice, and then so many noises, as a head's filter might give them."""
        cases, drawn = len(chosen) + noises, samples + _ECHO_SAMPLES
        sounds = torch.cat([excerpts(self._voices, chosen, drawn), _any(self._noises, noises, drawn)])
        target = _in_room(sounds, uniform(cases, -8, 15))
        is_speech = torch.arange(cases)[:, None] < len(chosen)
        rest = _hiss(cases, samples) * _gains(cases, 1, -40, -14)
        others = _in_room(_any(self._voices, cases, drawn), uniform(cases, -15, 3))
        leaks = others * _gains(cases, 0.6, -26, -4) + others.roll(1, 0) * _gains(cases, 0.25, -26, -6)
        rest += leaks * torch.where(is_speech, 1, 0.4)
        rest += _in_room(_any(self._noises, cases, drawn), uniform(cases, -10, 10)) * _gains(cases, 0.3, -24, -2)
        sound = torch.where(torch.rand(cases, 1) < 0.6, _masked(target, rest), target + rest)
        # A head leaves out the frames in which its talker pauses.
        gap = (torch.arange(samples) >= uniform(cases, 0, 3 * samples)) * torch.randint(1, 4, (cases, 1)) * _BLOCK
        return sound.gather(1, (torch.arange(samples) + gap) % samples)


def _any(sounds: Tensor, cases: int, samples: int) -> Tensor:
    return excerpts(sounds, torch.randint(len(sounds), (cases,)), samples)


def _gains(cases: int, share: float, least_db: float, most_db: float) -> Tensor:
    """0 but for that share of the cases."""
    return 10 ** (uniform(cases, least_db, most_db) / 20) * (torch.rand(cases, 1) < share)


def _hiss(cases: int, samples: int) -> Tensor:
    slopes = (1 + torch.linspace(0, 60, samples // 2 + 1)) ** -uniform(cases, 0, 1)
    return unit(fft.irfft(fft.rfft(torch.randn(cases, samples)) * slopes, samples))


def _in_room(sound: Tensor, direct_to_reverberant_db: Tensor) -> Tensor:
    """Polack's model of a room's response, with a table's reflection and a ripple. The result is shorter."""
    (cases, samples), taps = sound.shape, torch.arange(_ECHO_SAMPLES)
    length = 4096 * math.ceil(samples / 4096)
    response = torch.randn(cases, _ECHO_SAMPLES) * torch.exp(taps * (-6.9 / RATE_HZ / uniform(cases, 0.25, 1)))
    response *= taps > uniform(cases, 40, 200)
    response *= 10 ** (-direct_to_reverberant_db / 20) / response.norm(dim=1, keepdim=True)
    response += (taps == 0) + (taps == torch.randint(2, 100, (cases, 1))) * uniform(cases, 0, 0.6) * uniform(
        cases, 0, 1
    )
    ripple_db = torch.randn(cases, 14) * uniform(cases, 0, 3.5)
    ripple_db -= uniform(cases, 0, 3.3) ** 2 * torch.linspace(0, 1, 14) ** 2  # a head that is turned away
    ripple_db += 4 * uniform(cases, 1e-2, 1).log() * (2 - torch.arange(14)).clamp(min=0)  # a cheap microphone's bass
    gains = 10 ** (curves(ripple_db, length // 2 + 1) / 20)
    return unit(fft.irfft(fft.rfft(sound, length) * fft.rfft(response, length) * gains)[:, _ECHO_SAMPLES:samples])


def _masked(target: Tensor, rest: Tensor) -> Tensor:
    """The sum of the two, through a Wiener gain whose estimates of their powers are wrong by a few decibels."""
    cases, hop, window = len(target), _MASK_SAMPLES // 2, torch.hann_window(_MASK_SAMPLES).sqrt()
    both = torch.stft(torch.cat([target, rest]), _MASK_SAMPLES, hop, window=window, return_complex=True)
    spectra = both.unflatten(0, (2, cases))
    powers = spectra.abs() ** 2 * torch.exp(uniform(cases, 0.5, 2)[..., None] * torch.randn(spectra.shape))
    gains = (powers[0] / (powers.sum(dim=0) + 1e-9)) ** uniform(cases, 0.3, 1)[..., None]
    frames = fft.irfft(spectra.sum(dim=0) * gains, dim=1).mT * window
    return (frames[:, :-1, hop:] + frames[:, 1:, :hop]).flatten(1)
