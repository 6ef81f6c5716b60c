"""Finds the pieces that slip too often for a start and a drift to describe them, and follows each frame by frame.

Each talker gives a pair of microphones a pattern of paths. A slip moves the whole pattern, while a change of talker
gives another one. So frames are matched with the pattern heard so far, at every lag, and Viterbi's algorithm finds the
lags that match best with the fewest jumps. Lags are known modulo a window, and the timeline settles the rest.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np
from scipy import fft

from micmesh.dsp.primitives.units import RATE_HZ, Floats, Spectra
from micmesh.dsp.sync.pairs import Pair, phases
from micmesh.offline.alignment import Alignment, Course, leading_tracks
from micmesh.offline.recording import Recording, stft
from micmesh.offline.takes import Piece
from micmesh.offline.tape import padded
from micmesh.offline.threads import for_each

_WINDOW, _HOP = 4096, 2048
_BINS = 1024  # up to 4 kHz
_LOWEST_BIN = 40
_MINUTE = 60 * RATE_HZ
_PATHS = 40  # of a pattern, the strongest, which count alike. One direct path would match another talker's.
_GLIMPSE = 4  # frames
_CLEAR = 18  # times the mean power of a match; chance gives about 7
_LEAST_JUMP = 8  # samples
_OFTEN = 5  # glimpses of a minute that follow a jump. Up to two follow each.
_JUMP_COST, _CREEP_COST = 10.0, 2.0  # in standard deviations of chance
_WITNESSES, _ROUNDS, _FINE = 3, 3, 16
_SLACK = RATE_HZ // 2  # within which a jump's moment is known


def unsteady(pieces: Sequence[Piece], pairs: Sequence[Pair]) -> set[int]:
    """The fewest pieces without which no pair jumps often. Of two that are alike in that, the one that loses time."""
    tracks, found = leading_tracks(pieces), set[int]()
    jumps = for_each(pairs, lambda pair: max(_jumps(pieces, tracks, *pair), key=len, default=np.zeros(0)))
    while jumps := {pair: its for pair, its in jumps.items() if len(its) >= _OFTEN and not found & {*pair}}:
        blame = Counter[int]()
        for (a, b), its in jumps.items():
            blame.update({a: 2 * len(its) + int(its.sum() > 0), b: 2 * len(its) + int(its.sum() < 0)})
        found.add(blame.most_common(1)[0][0])
    return found


def _jumps(pieces: Sequence[Piece], tracks: Sequence[Recording], a: int, b: int) -> Iterator[Floats]:
    """For each minute, the lags by which a glimpse's pattern has clearly moved since the last but one."""
    shared = max(pieces[a].begins, pieces[b].begins), min(pieces[a].ends, pieces[b].ends)
    for times in _minutes(*shared):
        own, theirs = (_spectra(tracks[it], pieces[it].positions(times), times) for it in (b, a))
        glimpses = np.add.reduceat(own * theirs.conj(), range(0, len(times), _GLIMPSE))
        power = np.abs(fft.ifft(glimpses[2:] * _pattern(glimpses[:-2]).conj())) ** 2
        lags = _wrapped(power.argmax(axis=1) * _WINDOW / _BINS)
        yield lags[(power.max(axis=1) > _CLEAR * power.mean(axis=1)) & (np.abs(lags) > _LEAST_JUMP)]


def course_of(row: int, pieces: Sequence[Piece], alignment: Alignment, steady: Sequence[int]) -> Course | None:
    """Where that piece is, by the steady ones. None if it shares no time with them."""
    tracks, piece = leading_tracks(pieces), pieces[row]
    near = sorted(steady, key=lambda it: (min(it, row), max(it, row)) not in alignment.pairs)
    shared = {it: (max(piece.begins, pieces[it].begins), min(piece.ends, pieces[it].ends)) for it in near}
    spans = {
        it: [alignment.common(it, pieces[it].position(time)) for time in span]
        for it, span in shared.items()
        if span[0] < span[1]
    }
    known: dict[int, Spectra] = {}
    found: list[tuple[Floats, Floats]] = []
    edges = [edge for span in spans.values() for edge in span]
    for times in _minutes(min(edges, default=0), max(edges, default=0)):
        inside = {it: (first <= times) & (times <= stop) for it, (first, stop) in spans.items()}
        witnesses = sorted((it for it in inside if inside[it].any()), key=lambda it: -inside[it].sum())[:_WITNESSES]
        if not witnesses:
            continue
        on_timeline = np.array([pieces[witnesses[0]].time(alignment.position(witnesses[0], it)) for it in times])
        own, crosses = _spectra(tracks[row], rough := piece.positions(on_timeline), times), []
        for it in witnesses:
            sound = alignment.read(tracks, it, times[0] - _HOP, (len(times) + 1) * _HOP)
            crosses.append(own * phases(stft(sound, _WINDOW)[:, :_BINS]).conj())
        lags, paths = _lags(np.stack(crosses, axis=1), np.array([known.get(it, 0 * own[0]) for it in witnesses]))
        known |= dict(zip(witnesses, paths / 2, strict=True))
        found.append((times, rough + _wrapped(times + lags - rough)))
    return _course(tracks[row], *np.hstack(found)) if found else None


def _minutes(first: float, stop: float) -> Iterator[Floats]:
    """The middles of their frames."""
    if len(times := np.arange(round(first) + _HOP, stop - _HOP, _HOP, dtype=float)) >= 3 * _GLIMPSE:
        yield from np.array_split(times, max(round((stop - first) / _MINUTE), 1))


def _spectra(track: Recording, positions: Floats, times: Floats) -> Spectra:
    """(frame, bin), around those positions, and delayed by as much as each is beyond its time."""
    starts = np.rint(positions).astype(int) - _HOP
    sound = padded(track.samples, starts.min(), starts.max() + _WINDOW) * np.float32(track.gain)
    frames = np.lib.stride_tricks.sliding_window_view(sound, _WINDOW)[starts - starts.min()]
    spectra = phases(np.asarray(fft.rfft(frames * np.hanning(_WINDOW).astype(np.float32))[:, :_BINS], np.complex64))
    spectra[:, :_LOWEST_BIN] = 0
    return spectra * _delays(starts + _HOP - times)


def _delays(lags: Floats) -> Spectra:
    angles = np.multiply.outer(lags % _WINDOW, np.arange(_BINS) * (-2 * np.pi / _WINDOW)).astype(np.float32)
    return np.asarray(np.cos(angles) + 1j * np.sin(angles), np.complex64)


def _wrapped(lags: Floats) -> Floats:
    return (lags + _HOP) % _WINDOW - _HOP


def _pattern(cross: Spectra) -> Spectra:
    paths = fft.ifft(cross)
    bar = np.partition(np.abs(paths), -_PATHS)[..., -_PATHS, None]
    return np.asarray(fft.fft(paths / np.maximum(np.abs(paths), bar + 1e-12)), np.complex64)


def _scores(crosses: Spectra, paths: Spectra, steps: int = 1) -> Floats:
    """From (..., witness, bin) to (..., lag), in standard deviations, with so many steps to a sample."""
    scores: Floats = fft.irfft((crosses * _pattern(paths).conj()).sum(axis=-2), steps * _WINDOW)
    return np.asarray(scores / (scores.std(axis=-1, keepdims=True) + 1e-20))


def _lags(crosses: Spectra, known: Spectra) -> tuple[Floats, Spectra]:
    """From (frame, witness, bin) and the paths of before: each frame's lag, and the paths with these added."""
    match = fft.irfft((crosses[_GLIMPSE:] * crosses[:-_GLIMPSE].conj()).sum(axis=(0, 1)), 4 * _FINE * _WINDOW)
    near = np.arange(-4 * _FINE * _LEAST_JUMP, 4 * _FINE * _LEAST_JUMP + 1)
    drift = near[match[near].argmax()] / (4 * _FINE * _GLIMPSE) * np.arange(len(crosses))
    crosses = crosses * _delays(-drift)[:, None]
    lags = _first_guess(crosses, known)
    for _ in range(_ROUNDS):
        seconds = [*pairwise([*range(0, len(lags), 2 * _GLIMPSE), len(lags)])]
        lags = _likeliest(np.concatenate([_scores(its, rest) for its, rest in _parts(crosses, lags, known, seconds)]))
        jumps = np.flatnonzero(np.abs(_wrapped(np.diff(lags))) > 1) + 1
        runs = [*pairwise(sorted({*range(0, len(lags), 8 * _GLIMPSE), *jumps.tolist(), len(lags)}))]
        for (first, stop), (its, rest) in zip(runs, [*_parts(crosses, lags, known, runs)], strict=True):
            near = round(_FINE * lags[(first + stop) // 2]) + np.arange(-_FINE, _FINE + 1)
            lags[first:stop] = near[_scores(its.sum(axis=0), rest, _FINE).take(near, mode="wrap").argmax()] / _FINE
    return lags + drift, known + (crosses * _delays(-lags)[:, None]).sum(axis=0)


def _parts(
    crosses: Spectra, lags: Floats, known: Spectra, spans: Sequence[tuple[int, int]]
) -> Iterator[tuple[Spectra, Spectra]]:
    """The frames of each span, and the paths that all the others show. A frame would always match itself."""
    in_step = crosses * _delays(-lags)[:, None]
    paths = known + in_step.sum(axis=0)
    return ((crosses[first:stop], paths - in_step[max(first - 1, 0) : stop + 1].sum(axis=0)) for first, stop in spans)


def _first_guess(crosses: Spectra, paths: Spectra) -> Floats:
    """Learns the paths as it goes."""
    totals, lags = np.zeros(_WINDOW), np.zeros(len(crosses))
    if not paths.any():
        # The pair's strongest path of the first seconds is put at no lag, to within the time that sound travels.
        totals[np.abs(fft.irfft(crosses[: 2 * _GLIMPSE, 0].sum(axis=0), _WINDOW)).argmax()] = _JUMP_COST
    for frame, cross in enumerate(crosses):
        totals = _reachable(totals) + _scores(cross, paths)
        lags[frame] = totals.argmax()
        if frame:
            paths = paths + crosses[frame - 1] * _delays(-lags[frame : frame + 1])
    return lags


def _reachable(totals: Floats) -> Floats:
    crept = np.maximum(np.roll(totals, 1), np.roll(totals, -1)) - _CREEP_COST
    return np.asarray(np.maximum(np.maximum(totals, crept), totals.max() - _JUMP_COST))


def _likeliest(totals: Floats) -> Floats:
    """From scores, (frame, lag), which it overwrites."""
    for frame in range(1, len(totals)):
        totals[frame] += _reachable(totals[frame - 1])
    costs = np.full(_WINDOW, _JUMP_COST)
    costs[[-1, 0, 1]] = _CREEP_COST, 0, _CREEP_COST
    lags = [int(totals[-1].argmax())]
    for row in totals[-2::-1]:
        lags.append(int((row - np.roll(costs, lags[-1])).argmax()))
    return np.array(lags[::-1], float)


def _course(track: Recording, times: Floats, positions: Floats) -> Course:
    """A knot for each frame, and two at each jump. Samples that were made up are the quietest that are near."""
    knots, lags = [(times[0], positions[0])], positions - times
    for frame, jump in enumerate(np.diff(lags).tolist(), 1):
        time, lag = times[frame] - _HOP / 2, lags[frame - 1]
        if jump > _LEAST_JUMP:
            first = round(time + lag) - _SLACK
            sums = np.cumsum(np.square(padded(track.samples, first, first + 2 * _SLACK + round(jump)), dtype=float))
            time = first + 1 + int((sums[round(jump) :] - sums[: -round(jump)]).argmin()) - lag
        if abs(jump) > _LEAST_JUMP:
            while knots and (knots[-1][0] >= time or knots[-1][1] >= time + lag):
                knots.pop()
            knots += (time, time + lag), (time + max(-jump, 0) + 0.01, time + lag + max(jump, 0) + 0.01)
        if times[frame] > knots[-1][0] + _HOP / 4 and positions[frame] > knots[-1][1]:
            knots.append((times[frame], positions[frame]))
    ends = np.add([knots[0], knots[-1]], [[-RATE_HZ], [RATE_HZ]])
    return Course(*np.array([ends[0], *knots, ends[1]]).T)
