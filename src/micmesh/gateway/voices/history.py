"""What one stream has said: its speech cut into segments of a second, each with a speaker embedding."""

import math
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import Samples
from micmesh.dsp.speaker.embedding import SpeakerNet
from micmesh.dsp.speaker.scoring import SEGMENT_FRAMES, Voiceprint
from micmesh.events import Frame

RECENT_SEGMENTS = 12  # how far back a change of voice is looked for
_LEAST_ACTIVE = 0.7
_LEAST_ENROLLED = 3  # segments: a stream's first, made before its filter has adapted, may hold anyone
_STRANGE_SEGMENTS = 4  # an exchange of streams can be undone but an end cannot, so a leak must not cause one
_PAUSE_S = 1.5


class Segment(NamedTuple):
    vector: Samples
    times: frozenset[int]  # of its frames, in tenths of a second
    starts_turn: bool


class VoiceHistory:
    def __init__(self, is_new: bool) -> None:
        self.is_new = is_new  # heard from its beginning, and not only since this gateway took over
        self.first_segment_at = math.inf  # the middle of the first segment of speech
        self.voiceprint = Voiceprint.of([])
        self.recent = deque[Segment](maxlen=RECENT_SEGMENTS)
        self.noise_segments = 0
        self.deaf_until = 0.0
        self._frames: list[Frame] = []
        self._spoke_at = 0.0
        self._starts_turn = True

    def add(self, frame: Frame, net: SpeakerNet) -> bool:
        """Returns whether the frame completed a segment, of speech or not."""
        if not frame.audio or frame.active < _LEAST_ACTIVE or frame.captured_at < self.deaf_until:
            return False
        if frame.captured_at - self._spoke_at > _PAUSE_S:
            self._frames, self._starts_turn = [], True
        self._frames.append(frame)
        self._spoke_at = frame.captured_at
        if len(self._frames) < SEGMENT_FRAMES:
            return False
        frames, self._frames = self._frames, []
        vector, speech_log_odds = net.embed(np.concatenate([each.waveform for each in frames]))
        if speech_log_odds < 0:
            self.noise_segments += 1
        else:
            times = frozenset(round(10 * each.captured_at) for each in frames)
            self.recent.append(Segment(vector, times, self._starts_turn))
            self.voiceprint += Voiceprint.of([vector])
            self.first_segment_at = min(self.first_segment_at, frames[SEGMENT_FRAMES // 2].captured_at)
            self._starts_turn = False
        return True

    @property
    def last_segment_at(self) -> float:
        """When the last segment of speech ended."""
        return max(self.recent[-1].times) / 10 if self.recent else -math.inf

    def splits(self) -> Iterator[tuple[int, float]]:
        """Each number of last segments, and the log-likelihood ratio that they are the voice of those before."""
        for segments in range(1, min(len(self.recent), self.voiceprint.segments - _LEAST_ENROLLED) + 1):
            tail = self.last(segments)
            yield segments, (self.voiceprint - tail).log_likelihood_ratio(tail)

    def stays_strange(self, segments: int) -> bool:
        """Whether a change of voice that many segments ago has lasted, with no sign of the old voice lately."""
        before = self.voiceprint - self.last(segments)
        latest = [Voiceprint.of([segment.vector]) for segment in self.recent][-_STRANGE_SEGMENTS:]
        return segments >= _STRANGE_SEGMENTS and all(before.log_likelihood_ratio(each) < 0 for each in latest)

    def last(self, segments: int) -> Voiceprint:
        return Voiceprint.of([segment.vector for segment in self.recent][-segments:])

    def disown(self, segments: int) -> None:
        for _ in range(segments):
            self.voiceprint -= Voiceprint.of([self.recent.pop().vector])
        self._frames = []
