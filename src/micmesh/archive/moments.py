"""When a talker spoke. Every microphone hears everyone, so to erase a voice is to erase those moments of the room."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable
from itertools import pairwise
from typing import TypeAlias

from msgspec import Struct

from micmesh.events import RATE_HZ, Frame

Moment: TypeAlias = tuple[float, float]  # its start and its stop, in Unix time

_MAY_SPEAK = 0.1  # of a frame's `active`; journal/erasure.md has what this and the margins cost and save
_SPEAKS = 0.5
_BEFORE_S, _AFTER_S = 0.5, 0.5
_JOINED_WITHIN_S = 0.5
_SAVING_LAGS_S = 5.0  # one stream may be saved so far behind another


class Moments:
    """A union of spans of time."""

    def __init__(self, moments: Iterable[Moment], joined_within_s: float = 0) -> None:
        self.spans: list[Moment] = []
        for start, stop in sorted(it for it in moments if it[0] < it[1]):
            if self.spans and start <= self.spans[-1][1] + joined_within_s:
                self.spans[-1] = self.spans[-1][0], max(self.spans[-1][1], stop)
            else:
                self.spans.append((start, stop))

    def overlap(self, start: float, stop: float) -> bool:
        index = bisect_right(self.spans, start, key=lambda span: span[1])
        return index < len(self.spans) and self.spans[index][0] < stop


class Speech(Struct):
    moments: list[Moment]
    own_s: float  # for how long the talker speaks within them
    others_s: float  # and everyone else, added up


class SpeechFinder:
    def __init__(self) -> None:
        self._frames = defaultdict[str, list[tuple[int, float, float, float]]](list)  # seq, start, stop and `active`

    @property
    def streams(self) -> list[str]:
        return list(self._frames)

    def receive(self, frame: Frame) -> None:
        stop = frame.captured_at + frame.samples / RATE_HZ
        self._frames[frame.stream].append((frame.seq, frame.captured_at, stop, frame.active))

    def speech_of(self, streams: Collection[str], start: float, stop: float) -> Speech:
        """The moments in which these streams' talker may have spoken. What is not saved yet counts too."""
        saved_until = max((it[2] for frames in self._frames.values() for it in frames), default=start)
        found = [(saved_until, stop)]
        for frames in (sorted(self._frames[stream]) for stream in streams if stream in self._frames):
            found += [(first - _BEFORE_S, last + _AFTER_S) for _, first, last, active in frames if active >= _MAY_SPEAK]
            found += [(one[2], other[1]) for one, other in pairwise(frames) if other[0] > one[0] + 1]
            found += [(frames[-1][2], stop)] if frames[-1][2] > saved_until - _SAVING_LAGS_S else []
        moments = Moments(((max(first, start), min(last, stop)) for first, last in found), _JOINED_WITHIN_S)
        speech_s = {
            stream: sum(it[2] - it[1] for it in frames if it[3] >= _SPEAKS and moments.overlap(it[1], it[2]))
            for stream, frames in self._frames.items()
        }
        own_s = sum(seconds for stream, seconds in speech_s.items() if stream in streams)
        return Speech(moments.spans, round(own_s, 1), round(sum(speech_s.values()) - own_s, 1))
