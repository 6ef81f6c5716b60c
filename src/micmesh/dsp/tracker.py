"""Follows the sources of speech in a room: hears the known ones again, finds new ones, and tells them apart.

A new place is only a candidate until fresh sound comes from it too. Then it is either a talker who has moved, or
a new talker.
"""

from collections.abc import Callable

import numpy as np

from micmesh.dsp.attribution import Attribution
from micmesh.dsp.discovery import discover
from micmesh.dsp.fingerprint import Fingerprint, Place
from micmesh.dsp.health import quantile
from micmesh.dsp.sketch import BINS_PER_BAND, Sketched
from micmesh.dsp.source import STEP_M, Hearing, Source
from micmesh.dsp.units import Floats, Spectra

AUDIBLE_DB = 8.0
LEAST_BINS = 15
LEAST_CERTAINTY = 6.0
LEAST_AGREEMENT = 0.6
LEAST_CLARITY = 0.6
LEAST_LEAD = 0.15
LEAST_PROOF = 1.8
LEAST_RISE_DB = 9.0
SAME_PLACE_M = 0.25
STEP_CLARITY = 0.85
LEAD_SHARE = 0.3
STILL_M = 0.12
CANDIDATE_SLOTS = 64


class Tracker:
    def __init__(self, new_id: Callable[[], int]) -> None:
        self.talkers: dict[int, Source] = {}
        self._new_id = new_id
        self._candidates: list[Source] = []

    @property
    def _sources(self) -> list[Source]:
        return [*self.talkers.values(), *self._candidates]

    def widen(self, nodes: int) -> None:
        for source in self._sources:
            source.fingerprint = source.fingerprint.widened(nodes)
            source.trail.clear()

    def hear(self, sketched: Sketched, floors_db: Floats, slot: int) -> None:
        """Takes in the sketches of the slots up to `slot`."""
        excess_db = (sketched.levels_db - floors_db)[:, :, 1:-1]
        audible = np.repeat(quantile(excess_db, 0.95, axis=1).T > AUDIBLE_DB, BINS_PER_BAND, axis=0).astype(np.float32)
        heard = self._recognise(sketched.phasors, audible)
        fingerprints = [*heard.values(), *self._search(sketched.phasors, audible, list(heard.values()))]
        attribution = Attribution(sketched.phasors, audible, fingerprints)
        shares = attribution.shares
        leads = shares > np.maximum(shares.sum(axis=0) - shares, LEAD_SHARE)
        middles = shares**2 @ np.arange(shares.shape[1]) / (np.sum(shares**2, axis=1) + 1e-9)
        known = list(heard)
        when = dict(zip(known, middles, strict=False))
        for index, fingerprint in enumerate(fingerprints):
            if shares[index].sum() < LEAST_LEAD:
                continue
            hearing = Hearing(
                slot, sketched, excess_db, attribution.owned[index], leads[index], attribution.overlap(index)
            )
            if index < len(known):
                known[index].hear(fingerprint.learned(attribution.evidence(index)), hearing)
            elif source := self._stepper_to(fingerprint.place):
                if middles[index] > when.get(source, -1) and fingerprint.place.clarity > STEP_CLARITY:
                    source.stepped_from, when[source] = source.fingerprint.place, middles[index]
                    source.hear(fingerprint, hearing)
            else:
                self._candidates.append(source := Source(fingerprint, slot))
                source.hear(fingerprint, hearing)
                when[source] = middles[index]
        self._settle(slot)
        self._drop_doubles(slot)

    def _recognise(self, phasors: Spectra, audible: Floats) -> dict[Source, Fingerprint]:
        """The known sources that are sounding, each with its fingerprint moved to where it is now."""
        sources = self._sources
        attribution = Attribution(phasors, audible, [source.fingerprint for source in sources])
        heard = {}
        for index, source in enumerate(sources):
            if attribution.owned[index].sum() > LEAST_BINS:
                match = source.fingerprint.match(attribution.evidence(index))
                if match.certainty > LEAST_CERTAINTY and match.agreement > LEAST_AGREEMENT:
                    heard[source] = source.fingerprint.shifted(match.shifts)
        return heard

    def _search(self, phasors: Spectra, audible: Floats, heard: list[Fingerprint]) -> list[Fingerprint]:
        unexplained = audible - Attribution(phasors, audible, heard).owned.sum(axis=0)
        places = [fingerprint.place for fingerprint in heard]
        sighted = []
        for fingerprint in discover(phasors, np.maximum(unexplained, 0), places):
            place = fingerprint.place
            if place.clarity > LEAST_CLARITY and all(place.distance_m(each) > SAME_PLACE_M for each in places):
                sighted.append(fingerprint)
                places.append(place)
        return sighted

    def _stepper_to(self, place: Place) -> Source | None:
        near = [source for source in self._sources if source.could_step_to(place)]
        return min(near, key=lambda each: (not each.is_walking, each.fingerprint.place.distance_m(place)), default=None)

    def _settle(self, slot: int) -> None:
        for candidate in [each for each in self._candidates if each.last_heard_slot == slot and _is_speech(each)]:
            if walker := self._walker_at(candidate):
                walker.move_to(candidate)
            elif candidate.is_still or candidate.hearings > 4:
                self.talkers[self._new_id()] = candidate
            else:
                continue
            self._candidates.remove(candidate)
        self._candidates = [each for each in self._candidates if slot - each.last_heard_slot < CANDIDATE_SLOTS]

    def _walker_at(self, candidate: Source) -> Source | None:
        """The talker who has most likely walked here, if either was seen walking."""
        suspects = []
        for talker in self.talkers.values():
            if talker.last_heard_slot <= candidate.born_slot and (talker.is_walking or candidate.is_walking):
                distance_m = talker.fingerprint.place.distance_m(candidate.trail[0])
                if distance_m < STEP_M + 2 * talker.could_walk_m(candidate.born_slot):
                    doubt = talker.voice.unlikeness(candidate.voice) + min(distance_m, 6) / 4 - talker.is_walking
                    suspects.append((doubt, talker))
        return min(suspects, key=lambda suspect: suspect[0])[1] if suspects else None

    def _drop_doubles(self, slot: int) -> None:
        ids = sorted(self.talkers)
        for later, younger in reversed(list(enumerate(ids))):
            source = self.talkers[younger]
            for older in (self.talkers[each] for each in ids[:later]):
                if (
                    slot in (source.last_heard_slot, older.last_heard_slot)
                    and not (source.is_walking or older.is_walking)
                    and source.fingerprint.place.distance_m(older.fingerprint.place) < STILL_M
                ):
                    del self.talkers[younger]
                    break


def _is_speech(candidate: Source) -> bool:
    return candidate.proof > LEAST_PROOF and candidate.rise_db > LEAST_RISE_DB
