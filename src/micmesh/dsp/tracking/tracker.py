"""Follows the sources of speech in a room: hears the known ones again, and looks for new ones in what is left.

A new place is only a candidate until fresh sound comes from it too. Then it is either a talker who has moved, or
a new talker. While that is in doubt, the streams of those who it may be must not be muted.
"""

from collections.abc import Callable
from itertools import combinations
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import Floats, Spectra
from micmesh.dsp.tracking.association import chances, could_be, debut_at
from micmesh.dsp.tracking.gcc_phat import discover
from micmesh.dsp.tracking.health import quantile
from micmesh.dsp.tracking.identity import identify, is_being_passed, is_shadow, left_behind, stepper_to
from micmesh.dsp.tracking.masks import Attribution, Part
from micmesh.dsp.tracking.ranking import UsualLevels
from micmesh.dsp.tracking.rtf import RtfTemplate
from micmesh.dsp.tracking.sketch import BINS_PER_BAND, Sketched
from micmesh.dsp.tracking.source import RESET_CLOCKS_M, Sound, Source
from micmesh.dsp.tracking.tdoa import SAME_M

_AUDIBLE_DB = 8.0  # above the floor, at a few nodes
_SIGHTING_CLARITY, _STEP_CLARITY = 0.5, 0.8
_FEW_NODES = 8
_DOUBLE_M = 0.12
_SIGHTING_S, _CANDIDATE_S = 4.0, 30.0  # how long one is kept unheard: at first, and if it is speech at rest
_POSSIBLE = 0.015  # the least chance that a voice is a silent talker's, for that to be a doubt
_PROOF_TO_DOUBT = 0.5  # of a candidate, before it raises a doubt
_SHADOW_HEARINGS = 4  # after which a candidate that still seems another's shadow is given up


class Doubt(NamedTuple):
    """A silent talker may be speaking from somewhere else."""

    stream: int
    alias: int | None  # the stream that has that voice; None if it is speaking now


class Tracker:
    def __init__(self, new_id: Callable[[], int]) -> None:
        self.talkers: dict[int, Source] = {}
        self.moved: set[int] = set()  # at the last refresh
        self._new_id = new_id
        self._chances: dict[Source, dict[Source, float]] = {}  # of who each source is, as of its last hearing
        self._slot = 0
        self._usual = UsualLevels()
        self._candidates: list[Source] = []
        self._heard_from = np.zeros(0, bool)  # by node, at the last refresh

    @property
    def _sources(self) -> list[Source]:
        return [*self.talkers.values(), *self._candidates]

    @property
    def doubts(self) -> list[Doubt]:
        streams = {source: stream for stream, source in self.talkers.items()}
        doubts = []
        for source, who in self._chances.items():
            speaks_now = source.last_heard_slot == self._slot
            if source in streams or (speaks_now and source.proof > _PROOF_TO_DOUBT):
                doubts += [
                    Doubt(streams[talker], None if speaks_now else streams[source])
                    for talker, chance in who.items()
                    if chance > _POSSIBLE and talker in streams and could_be(talker, source)
                ]
        return doubts

    def widen(self, nodes: int) -> None:
        self._heard_from = np.pad(self._heard_from, (0, nodes - len(self._heard_from)))
        for source in self._sources:
            source.widen(nodes)

    def hear(self, sketched: Sketched, floors_db: Floats, slot: int) -> None:
        """Takes in the sketches of the slots up to `slot`."""
        heard_from = np.asarray(np.isfinite(sketched.peaks_db).any(axis=0))
        bands_db = sketched.levels_db[:, :, 1:-1]
        sound = Sound(slot, sketched, bands_db - floors_db[:, 1:-1], self._usual.prominence_db(bands_db))
        loud_bands = quantile(sound.excess_db, 0.95, axis=1) > _AUDIBLE_DB
        audible = np.repeat(loud_bands.T, BINS_PER_BAND, axis=0).astype(np.float32)
        heard = self._recognise(sketched.phasors, audible, slot)
        sighted = [] if _is_cut_off(heard_from) else _search(sketched.phasors, audible, list(heard.values()))
        self._credit(sound, Attribution(sketched.phasors, audible, [*heard.values(), *sighted]), list(heard))
        self._slot, self.moved = slot, set()
        self._update_chances(slot)
        self._candidates = [candidate for candidate in self._candidates if not self._settle(candidate, slot)]
        self.talkers = {each: source for each, source in self.talkers.items() if not source.is_ghost}
        self._drop_doubles(slot)
        self._drop_left_behind()
        self._chances = {source: self._chances[source] for source in self._sources if source in self._chances}
        if len(returned := np.flatnonzero(heard_from & ~self._heard_from)) > 1:
            for talker in self.talkers.values():
                talker.note_restarts(returned.tolist())
        self._heard_from = heard_from

    def _recognise(self, phasors: Spectra, audible: Floats, slot: int) -> dict[Source, RtfTemplate]:
        """The known sources that are sounding, each with its fingerprint moved to where it is now."""
        sources = [source for source in self._sources if not is_being_passed(source, slot, self._sources)]
        attribution = Attribution(phasors, audible, [source.fingerprint for source in sources])
        return {
            sources[index]: followed
            for index in attribution.sounding()
            if (followed := sources[index].fingerprint.followed(attribution.evidence(index)))
        }

    def _credit(self, sound: Sound, attribution: Attribution, known: list[Source]) -> None:
        """Gives each part of the sound to its source. Fingerprints after the known sources' are of new places."""
        latest: dict[Source, tuple[RtfTemplate, Part]] = {}
        for index in attribution.sounding():
            fingerprint, part = attribution.fingerprints[index], attribution.part(index)
            if index < len(known):
                if part.is_echo and known[index].clocks_changed:
                    continue  # only the nodes that kept their clocks still fit, and the rest have found it anew
                latest[known[index]] = fingerprint.learned(attribution.evidence(index)), part
            elif source := stepper_to(fingerprint.place, sound.slot, self._sources):
                is_later = source not in latest or (not source.is_seated and part.middle > latest[source][1].middle)
                if is_later and fingerprint.place.clarity > _STEP_CLARITY:
                    latest[source] = fingerprint, part
            elif not part.is_echo:
                debut = debut_at(fingerprint.place, self.talkers.values(), sound.slot)
                self._candidates.append(Source(fingerprint, sound.slot, debut))
                latest[self._candidates[-1]] = fingerprint, part
        for source, (fingerprint, part) in latest.items():
            source.hear(fingerprint, sound, part)

    def _update_chances(self, slot: int) -> None:
        """Of those just heard. A talker is beyond doubt once all who it might have been have spoken."""
        for source in self._sources:
            if source.last_heard_slot == slot and source.debut:
                self._chances[source] = who = chances(source, self.talkers.values())
                if source not in self._candidates and len(who) == 1:
                    source.debut = None
                    del self._chances[source]

    def _settle(self, candidate: Source, slot: int) -> bool:
        """Makes a talker of a candidate, old or new, or gives it up. False if it is better to hear more first."""
        if candidate.last_heard_slot < slot or not candidate.is_speech:
            kept_s = _CANDIDATE_S if candidate.is_speech and candidate.trail.is_still else _SIGHTING_S
            return candidate.is_ghost or candidate.silence_s(slot) > kept_s
        if is_shadow(candidate, self._sources):
            return candidate.hearings > _SHADOW_HEARINGS
        talker = identify(candidate, self.talkers.values(), chances(candidate, self.talkers.values()))
        if talker is candidate:
            self.talkers[self._new_id()] = candidate
            if not candidate.seat and not candidate.trail.is_stirring:
                candidate.seat = candidate.place  # or a neighbour's first words would seem to be its next step
        elif talker:
            if talker.place.distance_m(candidate.place) > RESET_CLOCKS_M:
                self.moved |= {stream for stream, source in self.talkers.items() if source is talker}
            talker.move_to(candidate)
        return talker is not None

    def _drop_doubles(self, slot: int) -> None:
        """Of two talkers at rest in one place, the one with the later id goes."""
        at_rest = sorted((each, source) for each, source in self.talkers.items() if not source.trail.is_walking)
        for (_, earlier), (double, later) in combinations(at_rest, 2):
            heard = slot in (earlier.last_heard_slot, later.last_heard_slot)
            if heard and earlier.place.distance_m(later.place) < _DOUBLE_M:
                self.talkers.pop(double, None)

    def _drop_left_behind(self) -> None:
        """Ends the stream of a talker who turns out to have been given another."""
        for new in list(self.talkers.values()):
            if old := left_behind(new, self._chances.get(new, {})):
                self.talkers = {each: source for each, source in self.talkers.items() if source is not old}
                new.debut = None  # or the next likeliest would go too
                del self._chances[new]


def _is_cut_off(heard_from: NDArray[np.bool_]) -> bool:
    """A few nodes that have lost the rest of the room would only find the known talkers again, under new ids."""
    return bool(heard_from.sum() < min(_FEW_NODES, heard_from.size / 2))


def _search(phasors: Spectra, audible: Floats, heard: list[RtfTemplate]) -> list[RtfTemplate]:
    """Fingerprints of any other places that are sounding."""
    places = [fingerprint.place for fingerprint in heard]
    sighted = []
    for fingerprint in discover(phasors, Attribution(phasors, audible, heard).unexplained(), places):
        place = fingerprint.place
        if place.clarity > _SIGHTING_CLARITY and all(place.distance_m(each) > SAME_M for each in places):
            sighted.append(fingerprint)
            places.append(place)
    return sighted
