"""The radio's random draws, each a hash of the seed, the link and the time.

No draw depends on how many came before it. So a change to what one station sends leaves the losses and the jitter of
every other link as they were, and a seeded room stays nearly the same. `_relay.c` makes the same draws.
See journal/keyed-draws.md.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from micmesh.lab.scenario import Radio

STAMP_NOISE_S = 20e-6
ARRIVALS = 1 << 16  # a room has some 20,000 receptions a second, so their jitter and noise are read from a table

_DATAGRAMS, _FADES, _TABLE = range(3)  # what a key is for
_TICK_S = 0.016  # a datagram is known by its sender, its tick, and its place among the sender's in that tick
_BURSTS_IN_A_ROUND = 256  # fades start afresh after the length of so many, so that any moment is soon reached
_MASK = (1 << 64) - 1
_GOLDEN, _FIRST_FACTOR, _SECOND_FACTOR = 0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB


def subkey(key: int, number: int) -> int:
    """Returns that output of SplitMix64 (Steele, Lea and Flood 2014), seeded with `key`."""
    bits = (key + (number + 1) * _GOLDEN) & _MASK
    bits = (bits ^ bits >> 30) * _FIRST_FACTOR & _MASK
    bits = (bits ^ bits >> 27) * _SECOND_FACTOR & _MASK
    return bits ^ bits >> 31


def uniform(key: int, number: int) -> float:
    """Returns that draw of `key`, in [0, 1)."""
    return (subkey(key, number) >> 11) * 2.0**-53


def arrival_tables(seed: int) -> tuple[list[float], list[float]]:
    """Returns exponential jitters with a mean of 1, and the noises of stamps in seconds."""
    bits = np.uint64(subkey(seed, _TABLE)) + np.arange(1, 3 * ARRIVALS + 1, dtype=np.uint64) * np.uint64(_GOLDEN)
    bits = (bits ^ bits >> 30) * np.uint64(_FIRST_FACTOR)
    bits = (bits ^ bits >> 27) * np.uint64(_SECOND_FACTOR)
    for_jitter, for_radius, for_angle = (((bits ^ bits >> 31) >> 11) * 2.0**-53).reshape(ARRIVALS, 3).T
    noises_s = STAMP_NOISE_S * np.sqrt(-2 * np.log(1 - for_radius)) * np.cos(math.tau * for_angle)
    return (-np.log(1 - for_jitter)).tolist(), noises_s.tolist()


class DatagramKeys:
    """Gives each datagram the key of its draws."""

    def __init__(self, seed: int) -> None:
        self._key = subkey(seed, _DATAGRAMS)
        self._last: dict[int, tuple[int, int]] = {}  # by sender: the tick of its last datagram, and that one's key

    def next_of(self, sender: int, at_s: float) -> int:
        tick = math.floor(at_s / _TICK_S)
        last_tick, last_key = self._last.get(sender, (None, 0))
        key = subkey(last_key, -1) if tick == last_tick else subkey(subkey(self._key, sender), tick)
        self._last[sender] = tick, key
        return key


@dataclass(slots=True)
class Spell:
    """A time in which a receiver is deaf throughout, or hears throughout."""

    is_deaf: bool = False
    ends_s: float = -math.inf
    round: int | None = None
    number: int = 0  # within its round
    elapsed_s: float = 0.0  # from the round's start to the spell's end


class Fades:
    """Deaf and hearing spells alternate, each of exponential length (Gilbert's model, in continuous time)."""

    def __init__(self, radio: Radio, seed: int) -> None:
        self._spells = defaultdict[int, Spell](Spell)  # by receiver: the last one that was asked for
        self._key = subkey(seed, _FADES)
        self._loss, self._burst_s = radio.loss, radio.burst_ms / 1000

    def is_deaf(self, receiver: int, at_s: float, datagram_key: int) -> bool:
        """Returns whether the receiver misses a datagram. Times must not go back."""
        spell = self._spells[receiver]
        if at_s < spell.ends_s:
            return spell.is_deaf
        if self._loss in (0, 1):
            spell.is_deaf, spell.ends_s = self._loss == 1, math.inf
        elif self._burst_s:
            self._advance(spell, receiver, at_s)
        else:
            spell.is_deaf = uniform(datagram_key, 1 + receiver) < self._loss
        return spell.is_deaf

    def _advance(self, spell: Spell, receiver: int, at_s: float) -> None:
        round_s = _BURSTS_IN_A_ROUND * self._burst_s
        this_round = math.floor(at_s / round_s)
        starts_s = this_round * round_s
        key = subkey(subkey(self._key, receiver), this_round)
        if spell.round != this_round:
            spell.round, spell.number, spell.elapsed_s = this_round, 0, 0.0
            spell.is_deaf = uniform(key, 0) >= self._loss  # the loop turns it round
        while spell.number == 0 or spell.elapsed_s <= min(at_s - starts_s, round_s):
            spell.is_deaf = not spell.is_deaf
            spell.number += 1
            mean_s = self._burst_s if spell.is_deaf else self._burst_s * (1 - self._loss) / self._loss
            spell.elapsed_s -= mean_s * math.log(1 - uniform(key, spell.number))
        spell.ends_s = starts_s + min(spell.elapsed_s, round_s)
