"""Finds where a file's true sampling rate is not the one that its header names, by matching its sound with the others'.

A rate may be wrong throughout, or change at any moment, as when recordings are joined under one header. Takes are put
on a timeline one by one. Each stretch of a take that matches nothing is tried at other rates, and so the take is made
to fit the timeline, whether or not that has the right rate itself. A vote then says, for each moment, who has.

A *ratio* is a true rate over the stated one. Positions and times are in samples.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise, product
from typing import NamedTuple

import numpy as np
import soxr

from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.offline.recording import Recording
from micmesh.offline.retiming import Schedule, retimed
from micmesh.offline.takes import HOP, Piece, Take
from micmesh.offline.tape import Allocate, padded
from micmesh.offline.timeline import Timeline

_COMMON_HZ = 8000, 11025, 12000, 16000, 22050, 24000, 32000, 44100, 48000, 88200, 96000, 176400, 192000
_PULLS = 1.001, 1 / 1.001  # recorders for video have a setting that is 0.1% off
_MOST_RATIO = 6.01
_EXCERPT = 12 * RATE_HZ  # of the timeline's time
_LEAST_STRETCH = 4 * RATE_HZ  # likewise
_LIKELIEST = 2  # ratios, by loudness, whose waves are then compared
_JUMP = RATE_HZ // 10
_NEAR = 2 * RATE_HZ  # within which a change is known
_AUDIBLY_WRONG = 1.3  # a ratio by which the speaker net can tell that speech is too quick or too slow
_GLIMPSES, _GLIMPSE = 16, 3 * RATE_HZ // 2


class _Match(NamedTuple):
    """A stretch of a take that matches the timeline at one ratio."""

    first: float
    stop: float
    begins: float  # on the timeline
    ends: float
    ratio: float


class _Fitted(NamedTuple):
    """A take that has been made to fit a timeline."""

    schedule: Schedule
    take: Take  # as it lies there


def true_rates(
    found: Sequence[Sequence[Piece]], stated_hz: Mapping[Take, int], allocate: Allocate
) -> dict[Take, Schedule]:
    """Returns the ratios of each take whose rate is ever wrong. `found` are the timelines at the stated rates."""
    groups = [[*dict.fromkeys(piece.take for piece in pieces)] for pieces in sorted(found, key=_size, reverse=True)]
    schedules: dict[Take, Schedule] = {}
    is_first = True
    while groups:
        waiting = groups.pop(0)
        first = sorted(waiting, key=len)[len(waiting) // 2]  # a wrong rate makes a take the longest or the shortest
        fitter = _Fitter(first, stated_hz, allocate)
        fitter.add_all([take for take in waiting if take is not first])
        # Lone files are not tried against each other, since a folder may hold hundreds that are of something else.
        for group in [*groups] if is_first or len(waiting) > 1 else ():
            if fitter.add(group[0]):
                fitter.add_all(group[1:])
                groups.remove(group)
        schedules |= _voted(fitter.fitted, fitter.timeline.pieces, stated_hz)
        is_first = False
    return {take: schedule for take, schedule in schedules.items() if not schedule.is_plain}


def _size(pieces: Sequence[Piece]) -> tuple[int, int]:
    """Returns its takes, and its samples. One take alone may be long only because its rate is wrong."""
    samples = sum((piece.stop - piece.first) * len(piece.take.tracks) for piece in pieces)
    return len({piece.take for piece in pieces}), samples


class _Fitter:
    def __init__(self, first: Take, stated_hz: Mapping[Take, int], allocate: Allocate) -> None:
        self.timeline = Timeline([Piece.whole(first)])
        self.fitted = {first: _Fitted(Schedule.steady(1), first)}
        self._stated_hz, self._allocate = stated_hz, allocate

    def add_all(self, takes: Sequence[Take]) -> None:
        """One that does not match may do so when the others are there."""
        left = [take for take in takes if not self.add(take)]
        if 0 < len(left) < len(takes):
            self.add_all(left)

    def add(self, take: Take) -> bool:
        """Returns whether it matches the timeline, at any rates."""
        runs = self.timeline.runs(take)
        matches = [_Match(*run.edges, 1) for run in runs]
        ratios = self._ratios(take)
        tried = set[tuple[int, int]]()
        while gap := next((it for it in self._gaps(take, matches) if it[:2] not in tried), None):
            tried.add(gap[:2])
            matches = sorted([*matches, *self._matches_in(take, *gap, ratios)])
        schedule = _schedule(matches)
        if schedule.is_plain and self.timeline.add(take, runs):
            self.fitted[take] = _Fitted(schedule, take)
            return True
        pulls = [Schedule.steady(pull) for pull in _PULLS if schedule.is_plain and self._fits(take, pull)]
        for each in pulls if schedule.is_plain else [schedule]:
            if self.timeline.add(changed := self._retimed(take, each, 0, len(take))):
                self.fitted[take] = _Fitted(each, changed)
                return True
        return False

    def _ratios(self, take: Take) -> list[float]:
        """Returns those at which it may match. The timeline runs at its first take's rate, which may be wrong too."""
        stated = self._stated_hz[take] / self._stated_hz[next(iter(self.fitted))]
        ratios = {round(own / theirs / stated, 9) for own, theirs in product(_COMMON_HZ, repeat=2)}
        return sorted(ratio for ratio in ratios if 1 / _MOST_RATIO < ratio < _MOST_RATIO)

    def _gaps(self, take: Take, matches: Sequence[_Match]) -> Iterator[tuple[int, int, range]]:
        """Yields each stretch that may be at another rate than its neighbours, and the times at which it could lie."""
        span = self.timeline.span
        start = _Match(0, 0, span.start * HOP, span.start * HOP, math.nan)
        end = _Match(len(take), len(take), span.stop * HOP, span.stop * HOP, math.nan)
        for before, after in pairwise([start, *matches, end]):
            length, time = after.first - before.stop, after.begins - before.ends
            is_a_lull = before.ratio == after.ratio and abs(length / before.ratio - time) < _JUMP + time / 2500
            if time >= _LEAST_STRETCH and length * _MOST_RATIO >= _LEAST_STRETCH and not is_a_lull:
                yield round(before.stop), round(after.first), range(round(before.ends), round(after.begins))

    def _matches_in(self, take: Take, first: int, stop: int, times: range, ratios: Sequence[float]) -> list[_Match]:
        """Returns what matches in that stretch, at the first ratio that suits its start, its end or its middle."""
        within = range((times.start - 2 * _NEAR) // HOP, (times.stop + 2 * _NEAR) // HOP)
        timeline = Timeline(self.timeline.pieces, within)
        for place in 0, 1, 0.5, 0.25, 0.75:
            excerpts = {
                ratio: self._excerpt(take, first, stop, place, ratio)
                for ratio in ratios
                if stop - first >= _LEAST_STRETCH * ratio
            }
            for ratio in sorted(excerpts, key=lambda it: -timeline.resemblance(excerpts[it]))[:_LIKELIEST]:
                if ratio != 1 and timeline.runs(excerpts[ratio]):
                    whole = self._retimed(take, Schedule.steady(ratio), first, stop)
                    edges = (run.edges for run in timeline.runs(whole))
                    return [
                        _Match(first + start * ratio, first + end * ratio, begins, ends, ratio)
                        for start, end, begins, ends in edges
                    ]
            if stop - first <= _EXCERPT / 2:
                break
        return []

    def _fits(self, take: Take, ratio: float) -> bool:
        return bool(self.timeline.runs(self._excerpt(take, 0, len(take), 0.5, ratio)))

    def _excerpt(self, take: Take, first: int, stop: int, place: float, ratio: float) -> Take:
        """Returns some seconds of that stretch at that ratio, from its start if `place` is 0, to its end if it is 1."""
        count = min(round(_EXCERPT * ratio), stop - first)
        start, track = first + round(place * (stop - first - count)), take.typical_track
        samples = soxr.resample(track.samples[start : start + count], ratio, 1, "LQ")
        return Take.of({0: Recording("", samples, track.gain, [range(len(samples))], track.offset)})

    def _retimed(self, take: Take, schedule: Schedule, first: int, stop: int) -> Take:
        tracks = {channel: retimed(it, schedule, self._allocate, first, stop) for channel, it in take.tracks.items()}
        return Take.of(tracks, self._allocate)


def _schedule(matches: Sequence[_Match]) -> Schedule:
    """Between two matches, the rate changes where that leaves no time missing, unless the device also paused."""
    starts, ratios = [0], [matches[0].ratio if matches else 1]
    for before, after in pairwise(matches):
        if before.ratio != after.ratio:
            spare = after.begins - before.ends - (after.first - before.stop) / after.ratio
            change = before.stop + spare / (1 / before.ratio - 1 / after.ratio)
            if not before.stop - _NEAR * before.ratio <= change <= after.first + _NEAR * after.ratio:
                change = (before.stop + after.first) / 2
            starts.append(max(round(change), starts[-1] + 1))
            ratios.append(after.ratio)
    return Schedule(starts, ratios)


def _voted(
    fitted: Mapping[Take, _Fitted], pieces: Sequence[Piece], stated_hz: Mapping[Take, int]
) -> dict[Take, Schedule]:
    """Returns each take's true ratios, from those at which it fits the timeline."""
    if all(each.schedule.is_plain for each in fitted.values()):
        return {}
    courses = {take: _Course(each, pieces) for take, each in fitted.items()}
    changes = np.sort([course.time(start) for course in courses.values() for start in course.schedule.starts[1:]])
    together = np.split(changes, np.flatnonzero(np.diff(changes) > _NEAR) + 1)  # several takes may show one change
    moments = [float(np.median(times)) for times in together if len(times)]
    edges = [min(piece.begins for piece in pieces), *moments, max(piece.ends for piece in pieces)]
    factors = [_timelines_ratio(courses, stated_hz, *span) for span in pairwise(edges)]
    schedules = {}
    for take, course in courses.items():
        own = course.schedule.starts
        heard = [moment for moment in moments if course.time(0) + _NEAR < moment < course.time(len(take)) - _NEAR]
        others = [moment for moment in heard if all(abs(course.time(start) - moment) > _NEAR for start in own)]
        starts = sorted([*own, *map(course.position, others)])
        middles = [(first + stop) // 2 for first, stop in pairwise([*starts, len(take)])]
        ratios = [course.schedule.ratio(at) * factors[np.searchsorted(moments, course.time(at))] for at in middles]
        schedules[take] = Schedule(starts, ratios).simplified()
    return schedules


class _Course:
    """Where a take's own samples lie on a timeline."""

    def __init__(self, fitted: _Fitted, pieces: Sequence[Piece]) -> None:
        self.schedule = fitted.schedule
        own = [piece for piece in pieces if piece.take is fitted.take]
        self._times = [time for piece in own for time in (piece.begins, piece.ends)]
        self._positions = [position for piece in own for position in (piece.first, piece.stop)]

    def time(self, position: int) -> float:
        return float(np.interp(self.schedule.retimed(position), self._positions, self._times))

    def position(self, time: float) -> int:
        return self.schedule.original(float(np.interp(time, self._times, self._positions)))


def _timelines_ratio(
    courses: Mapping[Take, _Course], stated_hz: Mapping[Take, int], begins: float, ends: float
) -> float:
    """Returns the ratio of the timeline itself between those times, in which no take's rate changes.

    Sound cannot tell which side has the right rate. The reading that leaves fewest takes with an uncommon rate is
    chosen, and then the one that believes the most microphones. In a tie, the side that sounds more like speech is
    believed, or the quicker one if they are too alike for that.
    """
    ratios, weights = {}, {}
    for take, course in courses.items():
        first, stop = max(begins, course.time(0)), min(ends, course.time(len(take)))
        if stop - first > _NEAR:
            ratios[take] = course.schedule.ratio(course.position((first + stop) / 2))
            weights[take] = len(take.tracks) * (stop - first) / (ends - begins)

    def objections(factor: float) -> tuple[int, int]:
        uncommon = sum(round(stated_hz[take] * ratio * factor) not in _COMMON_HZ for take, ratio in ratios.items())
        believed = sum(weights[take] for take, ratio in ratios.items() if math.isclose(ratio * factor, 1, rel_tol=1e-6))
        return uncommon, -round(believed)

    witnesses = {1 / ratio: take for take, ratio in ratios.items()}  # by the factor that would make each right
    fewest = min(map(objections, witnesses), default=None)
    tied = [factor for factor in witnesses if objections(factor) == fewest] or [1]
    if max(tied) / min(tied) < _AUDIBLY_WRONG:
        return max(tied)
    return max(tied, key=lambda factor: _speech_log_odds(witnesses[factor], courses[witnesses[factor]], begins, ends))


def _speech_log_odds(take: Take, course: _Course, begins: float, ends: float) -> float:
    """Returns how much like speech the take sounds between those times, at its stated rate."""
    starts = np.linspace(course.position(begins), course.position(ends) - _GLIMPSE, _GLIMPSES).astype(int).tolist()
    glimpses = (padded(take.typical_track.samples, start, start + _GLIMPSE) for start in starts)
    return float(np.quantile([trained_net().embed(glimpse).speech_log_odds for glimpse in glimpses], 0.75))
