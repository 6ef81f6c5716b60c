"""Cuts each stream of a room into phrases, and leaves out the sound that is not its talker's."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from micmesh.client.asr import Phrase, PhraseCutter
from micmesh.client.attribution import Spectrograms
from micmesh.common import RATE_HZ, Samples
from micmesh.events import Frame
from micmesh.gate import Gate

_LONGEST_PHRASE_S = 10.0  # a cut costs words; but the final text waits for it
_KEPT_FRAMES = 256  # more than the longest phrase has
_PAUSE_S = 0.9  # ends a phrase
_MOST_UNSURE_S = 1.5  # of a phrase, or half of a short one, may be anybody's before it loses its name


class Spoken(NamedTuple):
    stream: str
    start: float  # Unix time
    end: float
    samples: Samples  # none, if it is a copy of another stream's phrase
    sure: bool  # or else it may be anybody's


def phrase_cutter() -> PhraseCutter:
    return PhraseCutter(_LONGEST_PHRASE_S, _PAUSE_S, is_gated=True)


@dataclass
class _Stream:
    origin_at: float  # of sample 0, by the newest frame, so that clock drift does not pile up
    cutter: PhraseCutter = field(default_factory=phrase_cutter)
    gate: Gate = field(default_factory=Gate)
    unsure: deque[range] = field(default_factory=lambda: deque(maxlen=_KEPT_FRAMES))  # samples that may be anybody's
    received: int = 0
    offered: int = 0  # as an unfinished phrase

    def time_of(self, sample: int) -> float:
        return self.origin_at + sample / RATE_HZ

    def is_sure_of(self, phrase: Phrase) -> bool:
        unsure = sum(len(it) for it in self.unsure if 0 <= it.start - phrase.start < len(phrase.samples))
        return unsure < min(_MOST_UNSURE_S * RATE_HZ, len(phrase.samples) / 2)


class Phraser:
    """Takes what a `Stitcher` gives. `push` and `end` return the phrases that they finish."""

    def __init__(self, is_read: Callable[[Frame], bool]) -> None:
        self._is_read = is_read
        self._streams: dict[str, _Stream] = {}
        self._spectrograms = Spectrograms()

    @property
    def streams(self) -> list[str]:
        return list(self._streams)

    @property
    def unfinished_from(self) -> float:
        """No phrase that is still to come starts before this, among the streams received so far."""
        return min((it.time_of(it.cutter.unfinished_from) for it in self._streams.values()), default=math.inf)

    def push(self, frame: Frame) -> list[Spoken]:
        if frame.stream not in self._streams:
            self._streams[frame.stream] = _Stream(frame.captured_at)
        return [it for gated in self._streams[frame.stream].gate.push(frame) for it in self._cut(gated)]

    def end(self, stream: str) -> list[Spoken]:
        if stream not in self._streams:
            return []
        finished = [it for gated in self._streams[stream].gate.flush() for it in self._cut(gated)]
        if phrase := self._streams[stream].cutter.unfinished():
            finished.append(self._spoken(stream, phrase))
        del self._streams[stream]
        self._spectrograms.remove(stream)
        return finished

    def grown(self, by_s: float, is_wanted: Callable[[str], bool]) -> Spoken | None:
        """The unfinished phrase that has grown most since it was last given, if by that much."""
        news = {name: it.received - max(it.offered, it.cutter.unfinished_from) for name, it in self._streams.items()}
        for stream in sorted(news, key=news.__getitem__, reverse=True):
            voice = self._streams[stream]
            if news[stream] >= by_s * RATE_HZ and is_wanted(stream) and (phrase := voice.cutter.unfinished()):
                voice.offered = voice.received
                return self._spoken(stream, phrase)
        return None

    def is_speaking(self, stream: str) -> bool:
        return stream in self._streams and self._streams[stream].cutter.unfinished() is not None

    def _cut(self, frame: Frame) -> list[Spoken]:
        voice, samples = self._streams[frame.stream], frame.waveform
        voice.origin_at = frame.captured_at - voice.received / RATE_HZ
        if frame.is_anybodys and frame.audio:
            voice.unsure.append(range(voice.received, voice.received + frame.samples))
        voice.received += frame.samples
        self._spectrograms.add(frame, samples)
        if self._is_read(frame):  # the spectrograms still have it, so that no other stream gets those words
            samples = np.zeros_like(samples)
        if phrases := voice.cutter.push(samples):
            voice.offered = 0
        return [self._spoken(frame.stream, it) for it in phrases]

    def _spoken(self, stream: str, phrase: Phrase) -> Spoken:
        start = self._streams[stream].time_of(phrase.start)
        end = start + len(phrase.samples) / RATE_HZ
        samples = phrase.samples[:0] if self._spectrograms.is_copy(stream, start, end) else phrase.samples
        return Spoken(stream, start, end, samples, self._streams[stream].is_sure_of(phrase))
