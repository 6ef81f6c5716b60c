"""Makes one numbering of a device's packets into a tape: in order, at 16 kHz, and without zeros that were made up."""

import math

import numpy as np

from micmesh.bridge.outages import KEPT_S
from micmesh.bridge.tape import Tape
from micmesh.dsp.native.polyphase import Resampler
from micmesh.dsp.primitives.units import RATE_HZ, Samples

RESEND_S, _MOST_WAITING = 0.5, 256  # for which later packets wait behind a missing one
_AHEAD_S = 0.5  # a packet that is numbered so much later than the time allows is a stray
_ASTRAY_S = 0.5  # after so long with only strays and repeats, the numbering has changed
_BURST_S, _MOST_SPEED, _LEAST_PACKET_S = 6.0, 1.5, 0.002  # a token bucket, in seconds of sound
_HALF_FILTER, _CUTOFF = 24, 0.95  # 1.5 ms of delay
_SHORTEST_ZEROS_S, _LONGEST_ZEROS_S, _USUAL_BUFFER_S = 0.0025, 0.1, 0.01
_EDGE, _LEAST_EDGE = 32, 1.5 / 32768  # a sound that is fainter just before zeros may have faded into them


class Intake:
    def __init__(self, rate_hz: int) -> None:
        self.rate_hz = rate_hz
        self.tape = Tape()
        self.is_astray = False
        self._origin = self._next = 0  # in the device's numbers: the first that came, and the first that is missing
        self._origin_s = math.inf  # the first was taken by then, on the host's clock
        self.reported_s = -math.inf  # when the tape's last sample would have come, had its device not held it
        self._waiting: dict[int, tuple[Samples, float, float]] = {}  # by first number, with its arrival and that time
        self._astray_since_s = math.inf
        self._spent_until_s = self._heard_s = -math.inf
        self._resampler = Resampler(rate_hz, RATE_HZ, _HALF_FILTER, _CUTOFF)
        self._zeros, self._edge = 0, np.zeros(_EDGE, np.float32)  # that wait to be judged, and what came before

    def take(self, first: int, samples: Samples, now_s: float, held_s: float = 0, awaited_from: int = 0) -> None:
        """See `Bridge.hear`."""
        if not (0 < len(samples) <= self.rate_hz and self._can_afford(len(samples), now_s, held_s)):
            return
        if self._origin_s == math.inf:
            self._origin = self._next = first
        else:  # no crystal is 0.1% slow
            self._origin_s += 1e-3 * min(now_s - self._heard_s, 1)
        self._heard_s, stop = now_s, first + len(samples)
        origin_s = now_s - held_s - min(max(stop - self._origin, 0), 2**62) / self.rate_hz
        if stop <= self._next or origin_s + _AHEAD_S < self._origin_s < math.inf:
            self._astray_since_s = min(self._astray_since_s, now_s)
            self.is_astray = now_s > self._astray_since_s + _ASTRAY_S
            return
        self._origin_s, self._astray_since_s = min(self._origin_s, origin_s), math.inf
        if np.abs(samples).max() <= 2:  # which a NaN is not
            self._waiting.setdefault(first, (samples, now_s, now_s - held_s))
        while self._waiting:
            if (first := min(self._waiting)) > self._next:
                if first > awaited_from and self._may_come(first, now_s):
                    return
                self._skip_to(first)
            samples, _, self.reported_s = self._waiting.pop(first)
            if len(fresh := samples[self._next - first :]):
                self._next += len(fresh)
                self._record(self._without_made_up_zeros(fresh))

    def _may_come(self, stop: int, now_s: float) -> bool:
        """Of a gap. Time in which nothing came does not count, since the request or its answer would not have."""
        is_young = now_s < self._waiting[stop][1] + RESEND_S or max(self._waiting) < stop + RESEND_S * self.rate_hz
        return is_young and len(self._waiting) < _MOST_WAITING and stop < self._next + self.rate_hz

    def _can_afford(self, count: int, now_s: float, held_s: float) -> bool:
        if self._spent_until_s == -math.inf:
            self._spent_until_s = now_s - held_s - _BURST_S
        if self._spent_until_s > now_s:
            return False
        cost_s = max(count / self.rate_hz, _LEAST_PACKET_S) / _MOST_SPEED
        self._spent_until_s = max(self._spent_until_s, now_s - KEPT_S) + cost_s
        return True

    def _skip_to(self, first: int) -> None:
        """The resampler keeps its phase, since it is given all of the gap but whole seconds."""
        seconds, rest = divmod(first - self._next + self._zeros, self.rate_hz)
        self._record(np.full(rest + self.rate_hz * (seconds > 0), np.nan, np.float32))
        self.tape.skip(max(seconds - 1, 0) * RATE_HZ)
        self._next, self._zeros, self._edge = first, 0, 0 * self._edge

    def _record(self, samples: Samples) -> None:
        self.tape.append(samples if self.rate_hz == RATE_HZ else self._resampler.push(samples[None])[0])

    def _without_made_up_zeros(self, samples: Samples) -> Samples:
        """A browser fills an underrun with zeros, and all later sound is then late by that much."""
        if not self._zeros and len(samples) >= _EDGE and samples[-1] and np.count_nonzero(samples) > len(samples) - 16:
            self._edge = samples[-_EDGE:]
            return samples
        sound = np.concatenate([self._edge, np.zeros(self._zeros, np.float32), samples])
        kept, self._zeros = np.ones(len(sound), bool), 0
        runs = np.flatnonzero(np.diff(sound == 0, prepend=False, append=False)).reshape(-1, 2)
        runs = runs[(runs[:, 1] - runs[:, 0] >= _SHORTEST_ZEROS_S * self.rate_hz) | (runs[:, 1] == len(sound))]
        for start, stop in runs.tolist():
            is_abrupt = start >= _EDGE and np.abs(sound[start - _EDGE : start]).max() > _LEAST_EDGE
            if not is_abrupt or (count := stop - start) > _LONGEST_ZEROS_S * self.rate_hz:
                continue
            if stop == len(sound):
                self._zeros = count
            elif (excess := count % round(_USUAL_BUFFER_S * self.rate_hz)) < 8:  # the sound has zeros of its own
                count -= excess
            kept[start : start + count] = False
        sound = sound[kept]
        self._edge = sound[-_EDGE:]
        return sound[_EDGE:]
