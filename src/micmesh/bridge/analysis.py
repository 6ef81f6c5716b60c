"""The bridge's slow work, once a second: offsets, rates, slips and levels. It may run on a thread of its own."""

from collections import Counter
from collections.abc import Mapping
from copy import copy
from dataclasses import dataclass, field

import numpy as np

from micmesh.bridge.levels import LevelFollower
from micmesh.bridge.lone_sound import may_be_other_speech
from micmesh.bridge.offsets import OffsetFinder
from micmesh.bridge.rates import SEGMENT, RateFollower, echoes_of
from micmesh.bridge.whereabouts import Whereabouts
from micmesh.dsp.primitives.units import Floats, Samples
from micmesh.dsp.sync.pairs import Pair
from micmesh.dsp.sync.slips import SlipFinder, whitened

_TAPER = np.hanning(SEGMENT).astype(np.float32) ** 0.25
_FADE = np.hanning(129).astype(np.float32) / 64
_GROSS = 256  # samples. A step upsets the filter and the tracker more than a smaller error of offset does.
_PATIENCE = 4  # segments, after which devices that share no sound with the rest are dated by their arrivals


@dataclass(frozen=True)
class Heard:
    """One device's segment, as it is dated so far."""

    sound: Samples
    shift: float  # see `RateFollower.push`
    breaks: int  # it rises whenever the device's earlier sound may no longer fit its later
    is_placed: bool
    is_used: bool


@dataclass
class Findings:
    heard: dict[int, Heard]
    pairs: list[Pair] = field(default_factory=list)  # of neighbours
    late: dict[int, float] = field(default_factory=dict)  # samples, by which devices are to be placed or moved
    slipped: dict[int, int] = field(default_factory=dict)  # likewise
    ppm: dict[int, float] = field(default_factory=dict)
    gains_db: dict[int, Floats] = field(default_factory=dict)
    suppressions_db: dict[int, float] = field(default_factory=dict)
    are_elsewhere: dict[int, bool] = field(default_factory=dict)  # of the devices for which this segment shows it
    are_apart: set[int] = field(default_factory=set)  # in use, and may have heard talk in another room
    are_together: bool = False  # all the devices in use have heard one talk
    whereabouts: Whereabouts | None = None  # a copy


def _faded(sound: Samples) -> Samples:
    """Two devices that are cut off at once would seem to have heard the same click."""
    if not (missing := np.isnan(sound)).any():
        return sound
    return np.asarray(np.nan_to_num(sound) * (1 - 2 * np.convolve(missing, _FADE, "same")).clip(0) ** 2, np.float32)


def clarities_of(sounds: Mapping[int, Samples]) -> dict[Pair, float]:
    """For a segment from which nothing else is learned."""
    spectra = whitened(np.array([*map(_faded, sounds.values())]) * _TAPER)
    return OffsetFinder().push(dict(zip(sounds, spectra, strict=True)))


class Analyst:
    def __init__(self) -> None:
        self._offsets, self._rates = OffsetFinder(), RateFollower()
        self._slips, self._levels = SlipFinder(by_echoes=True), LevelFollower()
        self._whereabouts = Whereabouts()
        self._breaks: dict[int, int] = {}
        self._waited = Counter[int]()  # segments that each device has been heard for since it broke

    def analyse(self, number: int, heard: dict[int, Heard], present: set[int]) -> Findings:
        self._note_changes(heard, present)
        findings = Findings(heard, ppm=dict(self._rates.ppm))
        sounds = {it: _faded(its.sound) for it, its in heard.items()}
        if not (sounds := {it: sound for it, sound in sounds.items() if np.count_nonzero(sound) > SEGMENT / 8}):
            return findings
        self._waited.update(sounds.keys())
        spectra = dict(zip(sounds, whitened(np.array([*sounds.values()]) * _TAPER), strict=True))
        placed = {it for it in sounds if heard[it].is_placed}
        clarities = self._offsets.push(spectra)
        whole = {it: sounds[it] for it in placed if not np.isnan(heard[it].sound).any()}
        found = self._whereabouts.judge(sounds, clarities)
        findings.are_elsewhere = {
            it: is_out for it, is_out in found.items() if not is_out or (it in whole and len(whole) > 2)
        }
        if len(whole) > 1:
            apart = (device for device in whole if found.get(device) and heard[device].is_used)
            left = self._whereabouts.left
            findings.are_apart = {device for device in apart if device in left or may_be_other_speech(device, whole)}
        findings.whereabouts = copy(self._whereabouts)
        if pairs := self._offsets.pairs(sounds):
            self._rates.push(number, echoes := echoes_of(sounds, pairs), {it: heard[it].shift for it in sounds})
            used = {it for it in self._breaks if it not in heard or heard[it].is_used}
            if used <= whole.keys():  # or those that are heard may be the ones that have left
                findings.are_together = self._whereabouts.learn({it: whole[it] for it in used}, clarities, echoes)
            lags = self._slips.push({it: spectra[it] for it in placed}, pairs, number)
            findings.pairs = pairs
            findings.slipped = {it: lag.late for it, lag in lags.items()}
        findings.late = self._place(sounds.keys() - findings.slipped.keys(), placed)
        for device, late in findings.late.items():
            self._offsets.moved(device, late)
        # Or its templates would undo the step. And if a new talker was taken for a slip, each turn would be another.
        for device in placed & (findings.late.keys() | findings.slipped.keys()):
            self._slips.forget(device)
        trusted = {it for it in sounds if heard[it].is_used} or sounds.keys()
        self._levels.push({it: heard[it].sound for it in sounds}, trusted)
        findings.ppm, findings.gains_db = dict(self._rates.ppm), dict(self._levels.gains_db)
        findings.suppressions_db = dict(self._levels.suppressions_db)
        return findings

    def _note_changes(self, heard: dict[int, Heard], present: set[int]) -> None:
        for gone in self._breaks.keys() - present:
            self._whereabouts.keep_only(present)
            del self._breaks[gone], self._waited[gone]
            for estimator in self._offsets, self._rates, self._slips, self._levels:
                estimator.forget(gone)
        for device, its in heard.items():
            if self._breaks.get(device) != its.breaks:
                self._breaks[device], self._waited[device] = its.breaks, 0
                self._offsets.start_again(device)
                self._rates.start_again(device)

    def _place(self, devices: set[int], placed: set[int]) -> dict[int, float]:
        steps: dict[int, float] = {}
        for group in self._offsets.groups(devices):
            is_first, has_waited = not (placed or steps), min(self._waited[it] for it in group) >= _PATIENCE
            is_most = len(group) > max(len(devices) / 2, 1)
            may_begin = (is_first or len(group) > 1) if has_waited else (is_first and is_most)
            if (settled := placed & group.keys()) or may_begin:
                usual = float(np.median([group[it] for it in settled or group]))
                steps |= {it: at - usual for it, at in group.items() if it not in placed or abs(at - usual) > _GROSS}
        return steps
