"""Gives each sound to one stream, so that captions show a phrase once and under its likeliest talker.

A stream may carry other people: the guard keeps it open when in doubt, and a degraded frame is a bare microphone.
Frames that the head says are not its talker's are muted. Of phrases that are the same sound, the likeliest is kept.
After an outage no head has judged, and streams catch up one after another. Then the first to give words claims a sound.
Where a second voice has made it another sound, it still claims the words.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from difflib import SequenceMatcher
from itertools import pairwise
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from micmesh.archive.same_sound import SAME_SOUND, WINDOW, is_from_one_place, is_one_talker, magnitudes_of, pattern_of
from micmesh.client.asr.engine import bare
from micmesh.client.lines import Word
from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.events import Frame

_KEPT_FRAMES = 160
_KEPT_CLAIMS = 1024  # phrases: more than fit in 45 minutes, the longest outage that can be fetched
_LEAST_LEFT_S = 0.4  # of a phrase whose other words were shown already
_FEWEST_REPEATED = 3  # words in a row. Two people who speak at once may well say fewer alike
_SAME_MOMENT_S = 2.5  # a word's time is only guessed, from its place in its phrase
_SAME_LEAD = 0.7  # the correlation of only their first windows. At 0.6 a second person's words were sometimes lost
_SHORTEST_LEAD = 8  # windows
_LIKENESS_A_WINDOW = 0.001  # prefers the longer of two leads that are about as alike
_ACTIVE_PER_DB = 0.02  # when the heads are equally sure, the nearer microphone wins

_Claim: TypeAlias = tuple[Floats, NDArray[np.float16]]  # its windows' starts and magnitudes


class Spectrograms:
    """The last ten seconds of each stream."""

    def __init__(self) -> None:
        self._frames: dict[str, deque[tuple[float, float, Floats, bool]]] = {}  # time, `active`, magnitudes, is bare

    def add(self, frame: Frame, samples: Samples) -> None:
        if samples.any():
            frames = self._frames.setdefault(frame.stream, deque(maxlen=_KEPT_FRAMES))
            middle_at = frame.captured_at + frame.samples / RATE_HZ / 2
            frames.append((middle_at, frame.active, magnitudes_of(samples), frame.is_anybodys))

    def remove(self, stream: str) -> None:
        self._frames.pop(stream, None)

    def is_copy(self, stream: str, start: float, end: float) -> bool:
        """Whether another stream has the same sound in that span, and is likelier to be its talker's.

        Two streams that are bare microphones are alike even where each is near another talker.
        """
        times = np.array([at for at, *_ in self._frames.get(stream, ()) if start <= at <= end])
        if len(times) < 2:
            return False
        likelihood, own, is_bare = self._describe(stream, times)
        pattern = pattern_of(own)
        for other in self._frames.keys() - {stream}:
            its_likelihood, its, is_bare_too = self._describe(other, times)
            is_alike = its_likelihood > likelihood and pattern @ pattern_of(its) > SAME_SOUND
            if is_alike and (not (is_bare and is_bare_too) or is_from_one_place(own, its)):
                return True
        return False

    def _describe(self, stream: str, times: Floats) -> tuple[float, Floats, bool]:
        """How likely the sound at those times is the stream's own talker; its magnitudes; and if it is bare."""
        its_times, actives, magnitudes, are_bare = map(np.array, zip(*self._frames[stream], strict=True))
        distances = abs(times[:, None] - its_times)
        rows = distances.argmin(axis=1)
        magnitudes = magnitudes[rows] * (distances.min(axis=1, keepdims=True) < 0.04)
        energies = np.square(magnitudes).sum(axis=1) + 1e-20
        likelihood = np.average(actives[rows], weights=energies) + _ACTIVE_PER_DB * 10 * np.log10(energies.sum())
        return float(likelihood), magnitudes, bool(are_bare[rows].mean() > 0.5)


class Claims:
    """The spectrograms of phrases that were shown under no name."""

    def __init__(self) -> None:
        self._claims = deque[_Claim](maxlen=_KEPT_CLAIMS)
        self._growing: dict[str, _Claim] = {}  # by stream

    def add(self, start: float, samples: Samples) -> None:
        if claim := _claim_of(start, samples):
            self._claims.append(claim)

    def extend(self, frame: Frame) -> None:
        """For a phrase that is not cut here, since an earlier captioner has shown it. Give its frames in order."""
        if claim := _claim_of(frame.captured_at, frame.waveform):
            last = self._growing.get(frame.stream)
            if last and len(last[0]) < _KEPT_FRAMES and 0 < frame.captured_at - last[0][-1] < _LEAST_LEFT_S:
                claim = np.concatenate([last[0], claim[0]]), np.concatenate([last[1], claim[1]])
            elif last:
                self._claims.append(last)
            self._growing[frame.stream] = claim

    def unclaimed(self, start: float, samples: Samples) -> tuple[float, Samples]:
        """Mutes what is claimed of a phrase, and the scraps that this leaves. Gives the rest, with its start."""
        if not (claimed := sorted(self._claimed(start, samples))):
            return start, samples
        between = (slice(last + WINDOW, first) for last, first in pairwise([-WINDOW, *claimed, len(samples)]))
        kept, left = [it for it in between if it.stop - it.start >= _LEAST_LEFT_S * RATE_HZ], np.zeros_like(samples)
        for piece in kept:
            left[piece] = samples[piece]
        return (start + kept[0].start / RATE_HZ, left[kept[0].start : kept[-1].stop]) if kept else (start, samples[:0])

    def _claimed(self, start: float, samples: Samples) -> Iterator[int]:
        """The first sample of each window in which the phrase is the same sound as a claim."""
        for starts, magnitudes in (*self._claims, *self._growing.values()):
            if starts[-1] >= start and starts[0] <= start + len(samples) / RATE_HZ:
                firsts = np.round((starts - start) * RATE_HZ).astype(int)
                if (is_shared := (firsts >= 0) & (firsts <= len(samples) - WINDOW)).sum() > 1:
                    own = magnitudes_of(samples[firsts[is_shared, None] + np.arange(WINDOW)])
                    yield from firsts[is_shared][: _alike_windows(own, magnitudes[is_shared].astype(float))].tolist()


class ShownWords:
    """The words of phrases that were shown under no name."""

    def __init__(self) -> None:
        self._phrases = deque[tuple[float, float, list[str]]](maxlen=_KEPT_CLAIMS)  # start, end, words

    def add(self, start: float, end: float, words: Sequence[Word]) -> None:
        self._phrases.append((start, end, [bare(it.text) for it in words]))

    def unshown(self, start: float, end: float, heard: Sequence[Word]) -> list[Word]:
        """The words, less each run that another phrase has at the same moment."""
        words, repeated = [bare(it.text) for it in heard], set[int]()
        for its_start, its_end, its_words in self._phrases:
            if min(end, its_end) <= max(start, its_start):
                continue
            for first, its_first, count in SequenceMatcher(None, words, its_words, False).get_matching_blocks():
                if count >= _FEWEST_REPEATED:
                    at = start + (end - start) * (first + count / 2) / len(words)
                    its_at = its_start + (its_end - its_start) * (its_first + count / 2) / len(its_words)
                    if abs(at - its_at) < _SAME_MOMENT_S and start < its_at < end and its_start < at < its_end:
                        repeated.update(range(first, first + count))
        return [word for index, word in enumerate(heard) if index not in repeated]


def _claim_of(start: float, samples: Samples) -> _Claim | None:
    windows = samples[: len(samples) // WINDOW * WINDOW].reshape(-1, WINDOW)
    rows = np.flatnonzero(windows.any(axis=1))
    return (start + rows * WINDOW / RATE_HZ, magnitudes_of(windows[rows]).astype(np.float16)) if len(rows) else None


def _alike_windows(one: Floats, other: Floats) -> int:
    """How many are the same sound: all, or those before a second person joined in, or none."""
    if is_one_talker(one, other):
        return len(one)
    likeness = {count: pattern_of(one[:count]) @ pattern_of(other[:count]) for count in range(_SHORTEST_LEAD, len(one))}
    lead = max(likeness, key=lambda count: likeness[count] + _LIKENESS_A_WINDOW * count, default=0)
    is_alike = lead and likeness[lead] > _SAME_LEAD
    return lead if is_alike and is_from_one_place(one[:lead], other[:lead]) else 0
