"""Tells from a segment of their sound which devices are not in the room.

Devices that have heard the same sound are a *party*. One that has lively sound and no party is elsewhere. Of several
parties, the sound does not say which has left, but their echoes do: those of a pair stay the same only while it lies
where it lay.
"""

from collections.abc import Collection, Mapping

import numpy as np
from scipy.cluster.hierarchy import DisjointSet

from micmesh.bridge.offsets import CLEAR
from micmesh.bridge.rates import echoes_of, likeness
from micmesh.dsp.primitives.units import Samples, Spectra
from micmesh.dsp.sync.pairs import Pair

_CHANCE = 18  # the clearest match of two rooms' sounds was 15, and the least clear within one room 28
_LIVELY_DB = 6.0  # from a segment's quiet moments to its loud ones. A steady noise has less, and speech more
_MOMENT = 512  # samples
_KEPT_SEGMENTS, _UNSURE_SEGMENTS = 30, 2  # the last ones may be partly from the other room
_SWAY = 32  # samples, by which crystals may have parted
_SAME_ECHOES = 6.0  # two rooms gave at most 5.4, and one room more than this in 7 segments of 10
_OF_THE_BEST = 1 / 3  # since a room of the same shape has somewhat like echoes


def _is_lively(sound: Samples) -> bool:
    powers = np.square(sound).reshape(-1, _MOMENT).mean(axis=1)
    if not len(powers := powers[~np.isnan(powers)]):
        return False
    quiet, loud = np.quantile(powers, [0.05, 0.8])
    return bool(loud > quiet * 10 ** (_LIVELY_DB / 10))


def _parties(devices: Collection[int], clarities: Mapping[Pair, float], least: float) -> list[set[int]]:
    parties = DisjointSet(sorted(devices))
    for (a, b), clarity in clarities.items():
        if clarity > least and a in devices and b in devices:
            parties.merge(a, b)
    return [*parties.subsets()]


def talking_parties(sounds: Mapping[int, Samples], clarities: Mapping[Pair, float]) -> list[set[int]]:
    """Returns each party that has heard lively sound, also if it is one device."""
    return [party for party in _parties(sounds, clarities, _CHANCE) if any(_is_lively(sounds[it]) for it in party)]


class Whereabouts:
    def __init__(self) -> None:
        self.left = frozenset[int]()  # in a party, which does not bring them back
        self._stayed = frozenset[int]()  # as their echoes have shown since the devices parted
        self._echoes: Mapping[Pair, tuple[Spectra, ...]] = {}  # nothing is changed in place, so a copy is cheap

    def judge(self, sounds: Mapping[int, Samples], clarities: Mapping[Pair, float]) -> dict[int, bool]:
        """Whether each is elsewhere, of the devices for which this segment shows it."""
        parties = talking_parties(sounds, clarities)
        talking = [party for party in parties if len(party) > 1]
        for party in talking:
            if (len(talking) > 1 or party <= self.left) and self.echo_as_before({it: sounds[it] for it in party}):
                self._stayed |= party
        if any(party & self._stayed for party in talking):
            self.left = self.left.union(*(party for party in talking if not party & self._stayed))
        found = {it: True for it in sounds if it in self.left or {it} in parties}
        for party in _parties(sounds, clarities, CLEAR):
            if len(party) > 1 and (party - self.left or party & self._stayed):
                self.left -= party
                found |= dict.fromkeys(party, False)
        return found

    def echo_as_before(self, sounds: Mapping[int, Samples]) -> bool:
        """Returns whether a party's echoes show it to lie where it lay."""
        known = {pair: its[:-_UNSURE_SEGMENTS] for pair, its in self._echoes.items() if {*pair} <= sounds.keys()}
        if not (pairs := [it for it in known if known[it]][: len(sounds)]):
            return False
        now = echoes_of({it: np.nan_to_num(sound) for it, sound in sounds.items()}, pairs)
        return likeness([now[it] * then.conj() for it in pairs for then in known[it]], _SWAY) > _SAME_ECHOES

    def learn(
        self, sounds: Mapping[int, Samples], clarities: Mapping[Pair, float], echoes: Mapping[Pair, Spectra]
    ) -> bool:
        """Takes the devices in use. Returns whether they have all heard one talk, since only that is learnt from."""
        if are_together := talking_parties(sounds, clarities) == [set(sounds)]:
            known, self._stayed = self._echoes, frozenset()
            pairs = (pair for pair in echoes if {*pair} <= sounds.keys())
            self._echoes = {**known, **{it: (*known.get(it, ()), echoes[it])[-_KEPT_SEGMENTS:] for it in pairs}}
        return are_together

    def keep_only(self, devices: set[int]) -> None:
        self._echoes = {pair: it for pair, it in self._echoes.items() if {*pair} <= devices}
        self.left = self.left & devices if devices - self.left else frozenset()
