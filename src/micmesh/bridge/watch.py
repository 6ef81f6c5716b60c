"""Catches a device's slip before the sound after it is published, and measures it to the sample.

It keeps the odds of a slip of each size against none (Shiryaev 1963, "On optimum methods in quickest detection
problems"). Each packet's time of arrival weighs on those, since after a drop all packets seem later. While that leaves
any suspicion, so does the match of the newest sound with the neighbours'.
"""

import math
from collections.abc import Mapping

import numpy as np

from micmesh.bridge.delays import SHIFTS
from micmesh.bridge.device import Device
from micmesh.bridge.paths import GLIMPSE, LAGS, Paths
from micmesh.dsp.primitives.units import RATE_HZ, Floats

_LEAST_SLIP = 96  # another talker may look like a smaller one, which is left to `SlipFinder`
_SLIP_EVERY = 100 * RATE_HZ
_LISTEN, _HOLD, _SURE, _MOST = 2e-4, 0.003, 1e3, 1e5  # odds
_HEARD = 12.0  # the log likelihood that the sound alone must give, since a network too can grow slower
_LONGEST_HOLD_S = 4.0
_HOP = 256
_SWAY = 64  # samples by which a talker who is new may move a match
_HEIGHTS = np.array([[0.0], [2], [3.5], [5]])  # of a true match, in standard deviations
_CLEAR, _SURE_SHARE = 6.0, 0.99
_FRESH_SHARE = 0.75  # of a glimpse's evidence, since they overlap


def _sizes() -> Floats:
    """The chance that a slip is of each of `SHIFTS`. Most are small drops, of whole buffers of 10 ms."""
    chances = (np.abs(SHIFTS) >= _LEAST_SLIP) / (1 + (SHIFTS / 400) ** 2) * np.where(SHIFTS % 160, 1, 400)
    chances *= np.where(SHIFTS > 0, 1, 0.01)
    return np.asarray(chances / chances.sum())


def _sways() -> Floats:
    """The chance that a match lies each number of samples from where it should."""
    chances = 0.35 ** np.abs(np.arange(-_SWAY, _SWAY + 1)) + 0.002
    return np.asarray(chances / chances.sum())


_SIZES, _SWAYS = _sizes(), _sways()


class SlipWatch:
    def __init__(self, device: Device) -> None:
        self._device = device
        self.start_again()

    def start_again(self) -> None:
        self._odds, self._heard = np.zeros((2, len(SHIFTS)))  # the second is a CUSUM of the sound's log likelihood
        self._cleared = self._judged = self._seen = self._device.tape.end  # positions up to which
        self._held_at_s, self._device.doubted = math.inf, None
        self._has_returned = False

    def expect_a_return(self, now_s: float) -> None:
        """It has been placed roughly. What the filter has learned of it holds only if it is just where it was."""
        self.start_again()
        self._odds[np.abs(SHIFTS) < LAGS // 2 - _SWAY] = 1
        self._has_returned, self._held_at_s = True, now_s
        self._device.doubt(self._cleared - _HOP)

    def look(self, paths: Paths, devices: Mapping[int, Device], now_s: float) -> None:
        """After each packet."""
        it = self._device
        if not self._has_returned:
            self._odds += min((it.tape.end - self._seen) / _SLIP_EVERY, _HOLD / 4) * _SIZES
            self._odds *= it.delays.likelihoods()
        self._seen = it.tape.end
        if (odds := self._odds.sum()) < _LISTEN:
            self._cleared = it.tape.end if odds < _LISTEN / 8 else self._cleared
            self._held_at_s, it.doubted = math.inf, None
            self._heard[:] = 0
        elif now_s > self._held_at_s + _LONGEST_HOLD_S or not (neighbours := paths.neighbours(it.number)):
            if it.doubted:
                it.delays.start_again()
                it.delays.judge()
            self.start_again()
        else:
            placed = [devices[each] for each in neighbours if devices[each].is_placed]
            self._listen(paths, [each for each in placed if each.is_sure or not self._has_returned])
            self._judge(now_s)

    def _listen(self, paths: Paths, witnesses: list[Device]) -> None:
        """To the newest glimpse that two of the witnesses have heard too."""
        it, ends = self._device, {each: each.heard_until for each in witnesses}
        likeliest = 0 if self._has_returned else int(SHIFTS[self._odds.argmax()])
        stop = min([it.heard_until, *(end - likeliest + _SWAY for end in sorted(ends.values())[-2:])])
        if not ends or (position := round(it.position(stop))) < max(self._judged, self._cleared) + _HOP:
            return
        least = min(max(likeliest - LAGS // 2, SHIFTS[0]), SHIFTS[-1] - LAGS)
        self._judged, first = position, stop - GLIMPSE + least
        others = {
            each.number: each.sound(first, min(end - first, GLIMPSE + LAGS))
            for each, end in ends.items()
            if end > first + GLIMPSE
        }
        if others:
            self._weigh(paths.match(it.number, it.sound(stop - GLIMPSE, GLIMPSE), others, self._has_returned), least)

    def _weigh(self, matches: Floats, least: int) -> None:
        likelihoods = np.ones(len(SHIFTS))
        tempered = np.minimum(matches, _CLEAR + (matches - _CLEAR) / 8)  # the last talker's paths make clear peaks too
        peaks = np.exp(_FRESH_SHARE * _HEIGHTS * (tempered - _HEIGHTS / 2)).mean(axis=0)
        likelihoods[least - SHIFTS[0] :][:LAGS] = np.convolve(peaks, _SWAYS, "same")
        if not self._has_returned:
            likelihoods /= likelihoods[-SHIFTS[0]]
        self._odds *= likelihoods
        self._heard = np.maximum(self._heard + np.log(likelihoods), 0)

    def _judge(self, now_s: float) -> None:
        it, odds, best = self._device, self._odds.sum(), self._odds.argmax()
        if odds < _HOLD:
            self._cleared = max(self._judged - _HOP, self._cleared) if odds < _LISTEN / 8 else self._cleared
            self._held_at_s, it.doubted = math.inf, None
            return
        if not it.doubted:
            self._held_at_s = now_s
            it.doubt(self._cleared - _HOP)
        if self._odds[max(best - 2, 0) : best + 3].sum() < max(_SURE, _SURE_SHARE * odds) or self._heard[best] < _HEARD:
            self._odds *= min(_MOST / odds, 1)
            return
        if self._has_returned:
            it.move(-int(SHIFTS[best]))
        else:
            it.mend(int(SHIFTS[best]))
        self.start_again()
