"""Devices on a table, two sources of noise that take turns like talkers, and a bridge, on virtual time."""

from functools import cache

import numpy as np
from scipy import signal

from micmesh.bridge.bridge import Bridge
from micmesh.bridge.dated import Playout, packed
from micmesh.dsp.native.polyphase import resampled
from micmesh.dsp.primitives.resample import read_at
from micmesh.dsp.primitives.units import RATE_HZ

BEGINS_S, LONGEST_S, PACKET_S = 1024.0, 32, 0.02


@cache
def heard_at(seat):
    seconds, heard = np.arange(LONGEST_S * RATE_HZ) / RATE_HZ, 0
    for talker in 0, 1:
        voice = np.random.default_rng(talker).normal(size=len(seconds))
        voice *= (seconds % 0.5 < 0.35) * (seconds // 1 % 2 == talker)
        response = 0.04 * np.random.default_rng([seat, talker]).normal(size=600) * np.exp(-np.arange(600) / 200)
        response[0] = 1
        travel = 8 * (seat if talker else 5 - seat)
        heard = heard + signal.oaconvolve(voice, np.pad(response, (travel, 0)))[: len(voice)]
    return (0.02 * heard + 0.0005 * np.random.default_rng(100 + seat).normal(size=len(heard))).astype(np.float32)


class Phone:
    def __init__(self, seat, delay_s=0.01, ppm=0.0, rate_hz=RATE_HZ, jitter_s=0.004, shape=lambda sound: sound):
        self.name, self.seat, self.rate_hz, self.delay_s, self.jitter_s = str(seat), seat, rate_hz, delay_s, jitter_s
        self.true_hz = rate_hz * (1 + 1e-6 * ppm)
        sound = read_at(shape(heard_at(seat)), 0, 1 / (1 + 1e-6 * ppm), LONGEST_S * RATE_HZ)
        self.sound = resampled(sound[None], RATE_HZ, rate_hz)[0]
        self.taken = self.number = 0
        self.is_stalled = self.is_muted = False
        self.counts_while_muted = True
        self.spoil = lambda first, samples: [(first, samples)]
        self.playout, self.got = Playout(), np.full(LONGEST_S * RATE_HZ, np.nan, np.float32)
        self._random, self._jitter_s = np.random.default_rng(seat), 0.0

    def packets(self, elapsed_s):
        size = round(PACKET_S * self.rate_hz)
        while not self.is_stalled and (self.taken + size) / self.true_hz + self.delay_s + self._jitter_s <= elapsed_s:
            if not self.is_muted:
                yield from self.spoil(self.number, self.sound[self.taken : self.taken + size])
            self.taken, self._jitter_s = self.taken + size, self._random.uniform(0, self.jitter_s)
            self.number += size * (self.counts_while_muted or not self.is_muted)

    def between(self, start_s, stop_s):
        """What its node has had."""
        return self.got[round(start_s * RATE_HZ) : round(stop_s * RATE_HZ)]

    def lag(self, start_s, for_s=0.5):
        """By how many samples its node's sound is dated later than it sounded."""
        got = self.between(start_s, start_s + for_s)
        assert not np.isnan(got).any()
        truth = heard_at(self.seat)[round(start_s * RATE_HZ) - 8000 :][: len(got) + 16000]
        return 8000 - int(signal.correlate(truth, got, "valid").argmax())


class Table:
    def __init__(self, *phones):
        self.bridge, self.phones, self.elapsed_s = Bridge(), [], 0.0
        for phone in phones:
            self.join(phone)

    def join(self, phone):
        phone.taken, phone.number = round(self.elapsed_s * phone.true_hz), 0
        self.phones += [phone] * (phone not in self.phones)
        self.bridge.join(phone.name, phone.rate_hz, BEGINS_S + self.elapsed_s)

    def status(self, phone):
        return self.bridge.status(phone.name, BEGINS_S + self.elapsed_s)

    def run_until(self, stop_s):
        while self.elapsed_s < stop_s:
            self.elapsed_s += 0.0023
            now_s = BEGINS_S + self.elapsed_s
            for phone in self.phones:
                for first, samples in phone.packets(self.elapsed_s):
                    while due := phone.playout.take(now_s):
                        if (at := due.first - round(BEGINS_S * RATE_HZ)) >= 0:
                            phone.got[at : at + len(due.samples)] = due.samples
                    for dated in self.bridge.hear(phone.name, first, samples, now_s):
                        phone.playout.feed(b"".join(packed(dated)))
            if job := self.bridge.take_job(now_s):
                self.bridge.finish(job(), now_s)
        return self
