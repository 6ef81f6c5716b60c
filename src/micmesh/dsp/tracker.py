"""Follows the sources of speech in a room: hears the known ones again, finds new ones, and tells them apart.

A new place is only a candidate until fresh sound comes from it too. Then it is either a talker who has moved, or
a new talker.
"""

from collections import deque
from collections.abc import Callable

import numpy as np

from micmesh.dsp.attribution import Attribution
from micmesh.dsp.discovery import discover
from micmesh.dsp.fingerprint import Fingerprint
from micmesh.dsp.health import quantile
from micmesh.dsp.sketch import BINS, BINS_PER_BAND, Sketched
from micmesh.dsp.source import Source
from micmesh.dsp.units import Floats, Spectra

AUDIBLE_DB = 8.0
LEAST_BINS = 15
LEAST_CERTAINTY = 6.0
LEAST_AGREEMENT = 0.6
LEAST_STRENGTH = 0.4
LEAST_RISE_DB = 9.0
SAME_PLACE_M = 0.35
CANDIDATE_SLOTS = 64
SEARCH_REFRESHES = 2


class Tracker:
    def __init__(self, new_id: Callable[[], int]) -> None:
        self.talkers: dict[int, Source] = {}
        self._new_id = new_id
        self._candidates: list[Source] = []
        self._unexplained: deque[tuple[Spectra, Floats]] = deque(maxlen=SEARCH_REFRESHES)

    @property
    def _sources(self) -> list[Source]:
        return [*self.talkers.values(), *self._candidates]

    def widen(self, nodes: int) -> None:
        self._unexplained.clear()
        for source in self._sources:
            source.fingerprint = source.fingerprint.widened(nodes)

    def hear(self, sketched: Sketched, floors_db: Floats, slot: int) -> None:
        """Takes in the sketches of the slots up to `slot`."""
        excess_db = (sketched.levels_db - floors_db)[:, :, 1:-1]
        audible = np.repeat(quantile(excess_db, 0.95, axis=1).T > AUDIBLE_DB, BINS_PER_BAND, axis=0).astype(np.float32)
        explained = self._recognise(sketched, audible, excess_db, slot)
        self._unexplained.append((sketched.phasors, np.maximum(audible - explained, 0)))
        self._settle(slot)
        self._search(slot)

    def _recognise(self, sketched: Sketched, audible: Floats, excess_db: Floats, slot: int) -> Floats:
        sources = self._sources
        first = Attribution(sketched.phasors, audible, [source.fingerprint for source in sources])
        heard: list[Source] = []
        for index, source in enumerate(sources):
            if first.owned[index].sum() < LEAST_BINS:
                continue
            match = source.fingerprint.match(first.evidence(index))
            if match.certainty > LEAST_CERTAINTY and match.agreement > LEAST_AGREEMENT:
                source.fingerprint = source.fingerprint.shifted(match.shifts)
                heard.append(source)
        second = Attribution(sketched.phasors, audible, [source.fingerprint for source in heard])
        for index, source in enumerate(heard):
            source.fingerprint = source.fingerprint.learned(second.evidence(index))
            source.measure(second.owned[index], excess_db)
            source.last_heard_slot = slot
            source.hearings += 1
        explained: Floats = second.owned.sum(axis=0)
        return explained

    def _settle(self, slot: int) -> None:
        for candidate in [each for each in self._candidates if each.hearings]:
            if candidate.fingerprint.strengths.max() < LEAST_STRENGTH or candidate.rise_db < LEAST_RISE_DB:
                continue
            self._candidates.remove(candidate)
            if not self._is_known(candidate.fingerprint):
                self.talkers[self._new_id()] = candidate
        self._candidates = [each for each in self._candidates if slot - each.born_slot < CANDIDATE_SLOTS]
        for later, (younger, source) in reversed(list(enumerate(self.talkers.items()))):
            older = list(self.talkers.values())[:later]
            if source.last_heard_slot == slot and any(
                source.fingerprint.distance_m(each.fingerprint) < SAME_PLACE_M / 2 for each in older
            ):
                del self.talkers[younger]

    def _search(self, slot: int) -> None:
        phasors, weights = (np.concatenate(parts, axis=1) for parts in zip(*self._unexplained, strict=True))
        if weights.sum() < BINS or phasors.shape[2] < 2:
            return
        for fingerprint in discover(phasors, weights):
            if fingerprint.strengths.max() > LEAST_STRENGTH and not self._is_known(fingerprint):
                self._candidates.append(Source(fingerprint, slot, slot))

    def _is_known(self, fingerprint: Fingerprint) -> bool:
        return any(fingerprint.distance_m(source.fingerprint) < SAME_PLACE_M for source in self._sources)
