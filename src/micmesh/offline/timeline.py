"""Puts takes on one timeline by their sound, however late they start and wherever they were paused.

The longest take starts the timeline, and each of the others is matched against all that is on it so far. As in the
alignment of gene sequences, a seed is looked for everywhere, by its loudness, and then extended each way for as long
as the waves are coherent. GCC-PHAT (Knapp and Carter 1976) follows their lag. Between two such runs time is missing,
and it is missing from whichever side has less of it, unless the other side made time up.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import islice, pairwise
from typing import NamedTuple

import numpy as np
from scipy import fft, signal

from micmesh.dsp.primitives.units import RATE_HZ, Floats, Samples
from micmesh.dsp.sync.pairs import phases
from micmesh.offline.coherence import coherence_score
from micmesh.offline.made_up_time import without_made_up_time
from micmesh.offline.takes import BANDS, HOP, Piece, Take
from micmesh.offline.tape import padded

_SECOND = RATE_HZ // HOP  # all times here are in frames of loudness
_STEP = 2 * _SECOND
_SEEDS = 48 * _SECOND, 6 * _SECOND  # a long one finds a faint likeness, and a short one a short piece
_MOST_SEEDS = 200  # of each length in a take, so that the work grows no faster than the sound
_SEARCH = 300 * _SECOND  # of the timeline at a time
_WITNESSES = 3  # pieces whose mean stands for the timeline
_RIVALS, _NEARLY = 6, 0.8  # places that match a seed nearly as well as the best does, as with music on a loop
_JUMP, _MOST_DRIFT = 0.1 * _SECOND, 400e-6  # less is left to the search for slips
_CHANCE = 0.14  # a likeness of loudness
_PATIENCE = 10 * _STEP  # without a match, after which a run ends
_SURE = 2  # steps
_MOST_ASKED = 8  # pieces, whether they match a step
_GLIMPSE, _BINS = 2**14, slice(160, 3000)  # samples: a second, and some zeros. A bin is about 1 Hz.
_TAPER = signal.windows.tukey(RATE_HZ, 0.2).astype(np.float32)
_LAGS = np.arange(-240, 241)  # 60 ms either way
_CLEAR = 12  # times the mean power; chance gives about 5
_COHERENT = 6  # standard deviations of chance
_LEAST_UNPLACED = 2 * _SECOND


class _Step(NamedTuple):
    frame: int  # where it starts in the take
    offset: int


@dataclass
class Run:
    steps: list[_Step]

    @property
    def first(self) -> int:
        return self.steps[0].frame

    @property
    def stop(self) -> int:
        return self.steps[-1].frame + _STEP

    @property
    def edges(self) -> tuple[int, int, int, int]:
        """In samples: where it starts and stops in the take, and then on the timeline."""
        begins, ends = self.first + self.steps[0].offset, self.stop + self.steps[-1].offset
        return self.first * HOP, self.stop * HOP, begins * HOP, ends * HOP

    def precedes(self, other: "Run") -> bool:
        """Both in the take and on the timeline."""
        ends, begins = self.stop + self.steps[-1].offset, other.first + other.steps[0].offset
        return self.stop <= other.first and ends - 2 * _STEP <= begins


def timelines(takes: Sequence[Take]) -> list[list[Piece]]:
    """One for each set of takes that are joined by sound that they share. Each starts at 0."""
    waiting, found = sorted(takes, key=len, reverse=True), []
    while waiting:
        timeline, tried = Timeline([Piece.whole(waiting.pop(0))]), dict[Take, int]()
        while take := next((it for it in waiting if timeline.growth > tried.get(it, -1)), None):
            tried[take] = timeline.growth
            if timeline.add(take):
                waiting.remove(take)
        pieces = without_made_up_time(timeline.pieces)
        begins = min(piece.begins for piece in pieces)
        found.append([piece.later(-begins) for piece in pieces])
    return found


def unbroken(take: Take, found: Sequence[Sequence[Piece]]) -> list[range]:
    """The samples of each stretch that matches the rest of its timeline with no time missing.

    Two devices may have paused for equally long, so a stretch ends wherever any one take shows a pause.
    """
    rest = [it for its in found if any(it.take is take for it in its) for it in its if it.take is not take]
    spans = [(run.first, run.stop) for run in Timeline(rest).runs(take)] if rest else []
    for witness in sorted(dict.fromkeys(it.take for it in rest), key=len)[-_MOST_ASKED:]:
        for before, after in pairwise(Timeline([Piece.whole(witness)]).runs(take)):
            if after.steps[0].offset != before.steps[-1].offset:
                spans = [it for a, b in spans for it in ((a, min(b, before.stop)), (max(a, after.first), b))]
                spans = [(a, b) for a, b in spans if a < b]
    return [range(first * HOP, stop * HOP) for first, stop in spans]


class Timeline:
    def __init__(self, pieces: list[Piece], within: range | None = None) -> None:
        """If `within` is given, a take is looked for only in those frames."""
        self.pieces, self._within = pieces, within
        self.growth = 0  # takes that have been added, after each of which one that did not match may do so

    def add(self, take: Take, runs: Sequence[Run] | None = None) -> bool:
        """Returns whether any of it matches. Give its `runs` if they are at hand."""
        runs = self.runs(take) if runs is None else runs
        if not (runs and self._is_enough(take, runs)):
            return False
        pieces, first, steps, inserted = [], 0, runs[0].steps, 0
        for before, after in pairwise(runs):
            last, following = steps[-1], [it._replace(offset=it.offset + inserted) for it in after.steps]
            jump = following[0].offset - last.offset
            if abs(jump) <= _JUMP + _MOST_DRIFT * (after.first - before.stop):
                steps = steps + following
                continue
            stop, resumed = self._edges(take, last, following[0])
            if jump > 0:
                pieces.append(_piece(take, first * HOP, stop * HOP, steps))
                first, steps = resumed, following
            else:
                self._insert((stop + last.offset) * HOP, -jump * HOP)
                steps, inserted = steps + [it._replace(offset=it.offset - jump) for it in following], inserted - jump
        pieces.append(_piece(take, first * HOP, len(take), steps))
        self.pieces += [piece for piece in pieces if piece.first < piece.stop]
        self.growth += 1
        return True

    def _is_enough(self, take: Take, runs: Sequence[Run]) -> bool:
        """Two meetings may share a jingle. So the longer the take would overlap the timeline, the more must match."""
        begins, ends = runs[0].steps[0].offset, runs[-1].steps[-1].offset + len(take) // HOP
        steps = (min(ends, self.span.stop) - max(begins, self.span.start)) / _STEP
        return sum(len(run.steps) for run in runs) >= min(steps / 3, 5 + steps / 100)

    @property
    def span(self) -> range:
        if self._within:
            return self._within
        return range(int(min(it.begins for it in self.pieces)) // HOP, int(max(it.ends for it in self.pieces)) // HOP)

    def _onsets(self, first: int, stop: int) -> Floats:
        total, witnesses = np.zeros((stop - first, BANDS), np.float32), np.zeros(stop - first)
        for piece in self.pieces:
            covered = witnesses[max(int(piece.begins) // HOP - first, 0) : max(int(piece.ends) // HOP - first, 0)]
            if (covered < _WITNESSES).any():
                total += piece.onsets(first, stop)
                covered += 1
        return total / np.maximum(witnesses, 1).astype(np.float32)[:, None]

    def _likeness(self, seed: Floats, first: int, count: int) -> Floats:
        """The seed's correlation with the timeline, if it starts at each of so many frames."""
        onsets = self._onsets(first, first + count + len(seed) - 1)
        products = signal.fftconvolve(onsets, seed[::-1], "valid", axes=0).sum(axis=1)
        energies = np.append(0, np.cumsum(np.square(onsets).sum(axis=1), dtype=float))
        energy = float(np.square(seed).sum())
        # Where they hardly overlap, a few frames could match by chance.
        theirs = np.maximum(energies[len(seed) :] - energies[: -len(seed)], energy / 4)
        return np.asarray(products / (np.sqrt(theirs * energy) + 1e-9))

    def resemblance(self, take: Take) -> float:
        """Returns how like the timeline a short take's loudness is where it fits best, on one scale for any length."""
        seed, span = take.onsets(0, len(take) // HOP), self.span
        starts = range(span.start - len(seed) // 2, span.stop - len(seed) // 2, _SEARCH)
        best = max(self._likeness(seed, start, min(_SEARCH, starts.stop - start)).max() for start in starts)
        return float(best * np.sqrt(len(seed)))

    def runs(self, take: Take) -> list[Run]:
        """In order, and in no conflict with each other."""
        frames, runs = len(take) // HOP, list[Run]()
        for length in _SEEDS:
            stride = max(length // 2, frames // _MOST_SEEDS) // _STEP * _STEP
            for first in range(0, max(frames - length // 2, 1), stride):
                stop = min(first + length, frames)
                if 2 * sum(max(min(it.stop, stop) - max(it.first, first), 0) for it in runs) <= stop - first:
                    rivals = [self._extend(take, first, stop, offset) for offset in self._places(take, first, stop)]
                    runs = _consistent([*runs, *sorted(rivals, key=lambda run: len(run.steps))[-1:]])
        return runs

    def _places(self, take: Take, first: int, stop: int) -> list[int]:
        """The offsets at which these frames match best. Of rivals, those by which the whole take overlaps most."""
        seed, peaks = take.onsets(first, stop), dict[int, float]()
        begins, ends = self.span.start, self.span.stop
        for start in range(begins - len(seed), ends, _SEARCH):
            likeness = self._likeness(seed, start, min(_SEARCH, ends - start))
            at, _ = signal.find_peaks(likeness, max(_NEARLY * likeness.max(), _CHANCE / 2), distance=_SECOND // 4)
            peaks |= {start + peak - first: float(likeness[peak]) for peak in at.tolist()}
        best = sorted(peaks, key=peaks.__getitem__, reverse=True)
        rivals = [offset for offset in best if peaks[offset] >= _NEARLY * peaks[best[0]]]
        rivals.sort(key=lambda offset: max(offset, begins) - min(offset + len(take) // HOP, ends))
        return [*dict.fromkeys([*best[:1], *rivals[:_RIVALS]])]

    def _extend(self, take: Take, first: int, stop: int, offset: int) -> Run:
        inside = (self._step(take, frame, offset) for frame in range(first, stop, _STEP))
        if not (start := next(filter(None, inside), None)):
            return Run([])
        return Run([*self._follow(take, start, -_STEP)[::-1], start, *self._follow(take, start, _STEP)])

    def _follow(self, take: Take, start: _Step, direction: int) -> list[_Step]:
        steps = [start]
        for frame in range(start.frame + direction, -1 if direction < 0 else len(take) // HOP, direction):
            if step := self._step(take, frame, steps[-1].offset):
                steps.append(step)
            elif abs(frame - steps[-1].frame) > _PATIENCE:
                break
        return steps[1:]

    def _step(self, take: Take, frame: int, offset: int) -> _Step | None:
        """If some piece heard the same sound as the take near that offset. Loudness alone can match by chance."""
        time, own = (frame + offset) * HOP, _sound(take, frame * HOP)
        there = (piece for piece in self.pieces if piece.begins < time + RATE_HZ < piece.ends)
        for piece in islice(there, _MOST_ASKED):
            theirs = _sound(piece.take, round(piece.position(time)))
            if coherence_score(own, theirs) > _COHERENT and (lag := _lag(own, theirs)) is not None:
                return _Step(frame, offset + round(lag / HOP))
        return None

    def _edges(self, take: Take, last: _Step, following: _Step) -> tuple[int, int]:
        """The frames of the take at which one run stops and the next begins."""
        first, stop = max(last.frame - _STEP, 0), following.frame + 2 * _STEP
        skipped = min(max(last.offset - following.offset, 0), stop - first)
        onsets, sums = take.onsets(first, stop), []
        for offset in last.offset, following.offset:
            theirs = self._onsets(first + offset, stop + offset)
            sizes = np.linalg.norm(onsets, axis=1) * np.linalg.norm(theirs, axis=1)
            sums.append(np.append(0, np.cumsum((onsets * theirs).sum(axis=1) - _CHANCE * sizes)))
        ends, begins = int(sums[0].argmax()), int(sums[1].argmin())
        if skipped or begins - ends < _LEAST_UNPLACED:
            ends = begins = int((sums[0][: len(sums[0]) - skipped] - sums[1][skipped:]).argmax())
        return first + ends, first + begins

    def _insert(self, time: float, samples: int) -> None:
        """Every piece that is there was paused at that time."""
        self.pieces = [*(part for piece in self.pieces for part in _parted(piece, time, samples))]


def _sound(take: Take, position: int) -> Samples:
    """A step of it, from there."""
    track = take.typical_track
    return padded(track.samples, position, position + _STEP * HOP) * np.float32(track.gain)


def _lag(own: Samples, theirs: Samples) -> int | None:
    """In samples: 0 if no lag stands out, and None if the likeliest is too long, as that of an echo may be."""
    glimpses = np.reshape([own, theirs], (2, -1, RATE_HZ)) * _TAPER
    spectra = phases(np.asarray(fft.rfft(glimpses, _GLIMPSE)[..., _BINS], np.complex64))
    cross = np.zeros((spectra.shape[1], _GLIMPSE // 4), np.complex64)
    cross[:, _BINS] = spectra[1] * spectra[0].conj()
    power = (np.abs(fft.ifft(cross)) ** 2).sum(axis=0)  # at every fourth lag
    near = power[_LAGS]
    if near.max() > _CLEAR * near.mean():
        return 4 * int(_LAGS[near.argmax()])
    return 0 if near.max() == power.max() else None


def _parted(piece: Piece, time: float, samples: int) -> Iterator[Piece]:
    position = round(piece.position(time))
    if position > piece.first:
        yield replace(piece, stop=min(position, piece.stop))
    if position < piece.stop:
        yield replace(piece, first=max(position, piece.first)).later(samples)


def _piece(take: Take, first: int, stop: int, steps: Sequence[_Step]) -> Piece:
    frames, offsets = np.array(steps).T * HOP
    return Piece(take, first, stop, frames + _STEP * HOP / 2, offsets)


def _consistent(runs: Sequence[Run]) -> list[Run]:
    """The surest first. Each of the others keeps what those have not claimed, if it is then in order with them."""
    kept: list[Run] = []
    for run in sorted(runs, key=lambda run: -len(run.steps)):
        rest = Run([step for step in run.steps if not any(it.first <= step.frame < it.stop for it in kept)])
        if len(rest.steps) >= _SURE and all(rest.precedes(it) or it.precedes(rest) for it in kept):
            kept.append(rest)
    return sorted(kept, key=lambda run: run.first)
