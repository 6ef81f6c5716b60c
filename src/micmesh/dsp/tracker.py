"""Follows the sources of speech in a room: hears the known ones again, and looks for new ones in what is left.

A new place is only a candidate until fresh sound comes from it too. Then it is either a talker who has moved, or
a new talker.
"""

from collections.abc import Callable
from itertools import combinations

import numpy as np

from micmesh.dsp.attribution import Attribution
from micmesh.dsp.discovery import discover
from micmesh.dsp.fingerprint import Fingerprint
from micmesh.dsp.health import quantile
from micmesh.dsp.identity import PATIENCE, SAME_M, owner_of_seat, stepper_to, walkers_to
from micmesh.dsp.ranking import UsualLevels
from micmesh.dsp.sketch import BINS_PER_BAND, Sketched
from micmesh.dsp.source import MOST_OVERLAP, Hearing, Source
from micmesh.dsp.units import Floats, Spectra

AUDIBLE_DB = 8.0
LEAST_SHARE = 0.15
LEAD_SHARE = 0.3
LEAST_CERTAINTY = 6.0
LEAST_AGREEMENT = 0.75
LEAST_CLARITY = 0.6
STEP_CLARITY = 0.8
DOUBLE_M = 0.12
CANDIDATE_SLOTS = 64


class Tracker:
    def __init__(self, new_id: Callable[[], int]) -> None:
        self.talkers: dict[int, Source] = {}
        self._new_id = new_id
        self._usual = UsualLevels()
        self._candidates: list[Source] = []

    @property
    def _sources(self) -> list[Source]:
        return [*self.talkers.values(), *self._candidates]

    def widen(self, nodes: int) -> None:
        for source in self._sources:
            source.fingerprint = source.fingerprint.widened(nodes)
            source.prominence = source.prominence.widened(nodes)

    def hear(self, sketched: Sketched, floors_db: Floats, slot: int) -> None:
        """Takes in the sketches of the slots up to `slot`."""
        excess_db = (sketched.levels_db - floors_db)[:, :, 1:-1]
        audible = np.repeat(quantile(excess_db, 0.95, axis=1).T > AUDIBLE_DB, BINS_PER_BAND, axis=0).astype(np.float32)
        prominence_db = self._usual.prominence_db(sketched.levels_db[:, :, 1:-1])
        heard = self._recognise(sketched.phasors, audible)
        known = list(heard)
        fingerprints = [*heard.values(), *self._search(sketched.phasors, audible, list(heard.values()))]
        attribution = Attribution(sketched.phasors, audible, fingerprints)
        shares = attribution.shares
        leads = shares > np.maximum(shares.sum(axis=0) - shares, LEAD_SHARE)
        middles = shares**2 @ np.arange(shares.shape[1]) / (np.sum(shares**2, axis=1) + 1e-9)
        latest: dict[Source, float] = {}
        for index in np.flatnonzero(shares.sum(axis=1) > LEAST_SHARE).tolist():
            fingerprint, owned, overlap = fingerprints[index], attribution.owned[index], attribution.overlap(index)
            if index < len(known):
                source, fingerprint = known[index], known[index].updated(fingerprint, attribution.evidence(index))
            elif stepper := stepper_to(fingerprint.place, slot, self._sources):
                if middles[index] < latest.get(stepper, 0) or fingerprint.place.clarity < STEP_CLARITY:
                    continue
                source = stepper
            elif overlap > MOST_OVERLAP:
                continue
            else:
                self._candidates.append(source := Source(fingerprint, slot))
            latest[source] = middles[index]
            source.hear(
                fingerprint,
                Hearing(
                    slot,
                    sketched,
                    excess_db,
                    prominence_db,
                    owned,
                    leads[index],
                    slot - shares.shape[1] + middles[index],
                    overlap,
                ),
            )
        self._settle(slot)
        self._drop_doubles(slot)

    def _recognise(self, phasors: Spectra, audible: Floats) -> dict[Source, Fingerprint]:
        """The known sources that are sounding, each with its fingerprint moved to where it is now."""
        sources = self._sources
        attribution = Attribution(phasors, audible, [source.fingerprint for source in sources])
        heard = {}
        for index, source in enumerate(sources):
            if attribution.shares[index].sum() > LEAST_SHARE:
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
            if place.clarity > LEAST_CLARITY and all(place.distance_m(each) > SAME_M for each in places):
                sighted.append(fingerprint)
                places.append(place)
        return sighted

    def _settle(self, slot: int) -> None:
        self._candidates = [
            candidate
            for candidate in self._candidates
            if slot - candidate.last_heard_slot < CANDIDATE_SLOTS
            and not (candidate.last_heard_slot == slot and candidate.is_speech and self._identify(candidate))
        ]

    def _identify(self, candidate: Source) -> bool:
        """Makes a talker of a candidate, old or new, unless it is better to hear more of it first."""
        talkers = self.talkers.values()
        owner = owner_of_seat(candidate, talkers)
        suspects = [owner] if owner else walkers_to(candidate, talkers)
        overdue = candidate.hearings > PATIENCE
        if len(suspects) == 1 or (suspects and overdue):
            suspects[0].move_to(candidate)
        elif overdue or (candidate.is_still and not suspects):
            self.talkers[self._new_id()] = candidate
        else:
            return False
        return True

    def _drop_doubles(self, slot: int) -> None:
        """Of two talkers at rest in one place, the one with the later id goes."""
        at_rest = sorted(talker for talker, source in self.talkers.items() if not source.is_walking)
        doubles = {
            later
            for earlier, later in combinations(at_rest, 2)
            if slot in (self.talkers[earlier].last_heard_slot, self.talkers[later].last_heard_slot)
            and self.talkers[earlier].place.distance_m(self.talkers[later].place) < DOUBLE_M
        }
        for double in doubles:
            del self.talkers[double]
