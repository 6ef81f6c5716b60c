"""Catches a device's slip before the sound after it is published, and measures it to the sample.

After dropping samples a device's packets all seem later. So a prompt packet clears it, and an overdue one holds its
sound back. Between those the sound decides: a CUSUM of each lag's match, against the match of no lag.
"""

import math
from collections.abc import Mapping

import numpy as np

from micmesh.bridge.device import Device
from micmesh.bridge.paths import GLIMPSE, LAGS, Paths
from micmesh.dsp.primitives.resample import REACH
from micmesh.dsp.primitives.units import RATE_HZ, Floats

_LEAST_SLIP_S = 0.006  # another talker may look like a smaller one, which is left to `SlipFinder`
_SLACK_S = 0.002
_MOST_LAG = 3200
_HOP, _FIRST_HOP = 256, 384
_SWAY = 64
_LONGEST_HOLD_S = 3.0
_CHANCE, _SUSPECT, _SURE, _IN_STEP = 2.0, 3.0, 9.0, 5.0  # standard deviations


class SlipWatch:
    def __init__(self, device: Device) -> None:
        self._device = device
        self._sums = np.zeros(2 * _MOST_LAG + 1, np.float32)  # by how many samples are missing, from -`_MOST_LAG` on
        self._cleared = self._judged = 0  # positions up to which
        self._held_at_s = math.inf
        self._was_early = self._has_returned = False

    def expect_a_return(self, now_s: float) -> None:
        """It has been placed roughly. What the filter has learned of it holds only if it is just where it was."""
        self.clear()
        self._has_returned = True
        self._hold(now_s)

    def clear(self, until: int | None = None) -> None:
        if self._judged > self._cleared:
            self._sums[:] = 0
        self._cleared = self._judged = self._device.tape.end if until is None else until
        self._held_at_s, self._device.doubted = math.inf, None
        self._was_early = self._has_returned = False

    def look(self, paths: Paths, devices: Mapping[int, Device], now_s: float) -> None:
        """After each packet."""
        it = self._device
        excess_s = it.delays.latest.least_s - it.delays.usual.least_s
        is_prompt = abs(excess_s) < _LEAST_SLIP_S and not (self._was_early or self._has_returned)
        witnesses = [] if is_prompt else [devices[each] for each in paths.neighbours(it.number)]
        if not witnesses or now_s > self._held_at_s + _LONGEST_HOLD_S:
            self.clear()
            return
        self._was_early |= excess_s <= -_LEAST_SLIP_S
        if self._was_early or it.delays.latest.most_s > it.delays.usual.most_s + _SLACK_S:
            self._hold(now_s)
        most = LAGS // 2 if self._has_returned else round((excess_s + _SLACK_S) * RATE_HZ)
        if LAGS - _MOST_LAG <= most <= _MOST_LAG:
            least = max(most - LAGS, -_MOST_LAG if self._was_early or self._has_returned else -_SWAY)
            self._listen(paths, [each for each in witnesses if each.is_sure], range(least, most), now_s)

    def _listen(self, paths: Paths, witnesses: list[Device], lags: range, now_s: float) -> None:
        """To the newest glimpse that two of the witnesses have heard too."""
        it, ends = self._device, {each: each.heard_until for each in witnesses}
        stop = min([it.heard_until, *(end - lags.stop + _HOP for end in sorted(ends.values())[-2:])])
        if not ends or (position := round(it.position(stop))) < max(self._judged + _HOP, self._cleared + _FIRST_HOP):
            return
        self._judged, first = position, stop - GLIMPSE + lags.start
        others = {
            each.number: each.sound(first, min(end - first, GLIMPSE + LAGS))
            for each, end in ends.items()
            if end > first + _HOP
        }
        self._weigh(paths.match(it.number, it.sound(stop - GLIMPSE, GLIMPSE), others)[: len(lags)], lags.start, now_s)

    def _weigh(self, matches: Floats, least: int, now_s: float) -> None:
        is_small = np.abs(np.arange(least, least + len(matches))) < _LEAST_SLIP_S * RATE_HZ * (not self._has_returned)
        in_step = matches[is_small].max(initial=_CHANCE)
        sums = self._sums[_MOST_LAG + least :]
        sums[: len(matches)] = np.maximum(sums[: len(matches)] + matches - in_step, 0)
        sums[len(matches) :] = 0
        if (evidence := self._sums.max()) > _SURE:
            self._hold(now_s)
            self._convict(int(self._sums.argmax()) - _MOST_LAG)
        elif evidence > _SUSPECT:
            self._hold(now_s)
        elif in_step > _IN_STEP and in_step >= matches.max():
            if not (doubted := self._device.doubted) or self._judged >= doubted.stop + _FIRST_HOP:
                self.clear(self._judged - _FIRST_HOP)

    def _hold(self, now_s: float) -> None:
        if not self._device.doubted:
            self._held_at_s = now_s
            self._device.doubt(self._cleared - _HOP)

    def _convict(self, missing: int) -> None:
        if self._has_returned:
            self._device.move(-missing)
        else:
            self._device.mend(missing)
        self.clear()
