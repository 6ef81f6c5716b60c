"""Decides from the streams' voices who is who: change detection within a stream, and linking between streams.

Both are likelihood-ratio tests. A change is tested at each of a stream's recent segments, as in CUSUM (Page 1954): what
follows that point is the same voice, a leak from whoever else was speaking, another stream's voice, or a stranger's.
Thresholds are the prior odds against each finding and the cost of being wrong, as natural logarithms.
"""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from micmesh.dsp.speaker.embedding import SpeakerNet
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.events import Frame
from micmesh.gateway.voices.history import Segment, VoiceHistory
from micmesh.protocol.messages import Verdict

_AGAINST_CHANGE = 7.0  # at the start of a turn
_PER_SEGMENT, _LONG_SEGMENTS = 0.5, 7  # less, the more speech on both sides: one odd second then counts for little
_AGAINST_MID_TURN = 2.0  # more, at any other point
_AGAINST_NAMING = 2.0  # more, for saying whose the new voice is
_AGAINST_MERGING = 4.2
_AGAINST_RETURNING = 2.5  # less: an ended stream's talker is expected back, and a wrong link costs no sound
_NOISE_SEGMENTS = 4  # for each segment of speech, and one more
_LEAST_LINKED_SEGMENTS = 4
_HANDED_BACK_RATIO = 4  # of the old stream's speech to the new one's
_NEW_FRAMES = 150
_SETTLING_S = 0.5  # from a finding until the plan that acts on it
_ENDED_REMEMBERED = 64


class Finding(NamedTuple):
    verdict: Verdict | None  # for the coordinator, with the streams that it concerns
    stream: int
    other: int | None = None
    link: tuple[int, int] | None = None  # for clients: a stream, and the earlier one that it goes on from


class Identities:
    """Voiceprints are only ever here, in memory."""

    def __init__(self, net: SpeakerNet) -> None:
        self._net = net
        self._live: dict[int, VoiceHistory] = {}
        self._ended: dict[int, VoiceHistory] = {}
        self._linked: set[int] = set()

    def hear(self, frame: Frame) -> bool:
        """Returns whether the frame completed a segment, so that its stream is to be judged again."""
        if (stream := int(frame.stream)) not in self._live:
            self._live[stream] = VoiceHistory(is_new=frame.seq < _NEW_FRAMES)
        return self._live[stream].add(frame, self._net)

    def judge(self, stream: int, now_s: float) -> Finding | None:
        finding = self._find_noise(stream) or self._find_change(stream) or self._find_link(stream)
        finding = finding or self._find_echo(stream)
        if finding and finding.verdict:
            for each in (stream, finding.other):
                if each in self._live:
                    self._live[each].deaf_until = now_s + _SETTLING_S
        return finding

    def end(self, stream: int) -> None:
        if (history := self._live.pop(stream, None)) and history.voiceprint.segments:
            self._ended[stream] = history
        if len(self._ended) > _ENDED_REMEMBERED:
            del self._ended[next(iter(self._ended))]
        self._linked &= {*self._live}

    def _find_noise(self, stream: int) -> Finding | None:
        history = self._live[stream]
        is_noise = history.noise_segments >= _NOISE_SEGMENTS * (history.voiceprint.segments + 1)
        return Finding(Verdict.NOBODY, stream) if is_noise else None

    def _find_change(self, stream: int) -> Finding | None:
        log_odds, segments, other = max(self.changes(stream), key=lambda change: change[0], default=(0, 0, None))
        has_lasted = segments > 1 if other in self._live else self._live[stream].stays_strange(segments)
        if log_odds <= 0 or not has_lasted:
            return None
        self._live[stream].disown(segments)
        if other is None or other not in self._live:
            return Finding(Verdict.STRANGER, stream)
        rival = self._live[other]
        if (own := max(rival.splits(), key=lambda split: -split[1], default=None)) and own[1] < 0:
            rival.disown(own[0])
        return Finding(Verdict.SWAPPED, stream, other)

    def changes(self, stream: int) -> Iterator[tuple[float, int, int | None]]:
        """The log odds that so many of the last segments are another stream's voice, or (None) a stranger's."""
        history = self._live[stream]
        others = {each: it for each, it in (self._ended | self._live).items() if each != stream}
        for segments, own in history.splits():
            since, tail = [*history.recent][-segments:], history.last(segments)
            meanwhile = {each: _meanwhile(other, since) for each, other in others.items()}
            leaks = [it.log_likelihood_ratio(tail) for it in meanwhile.values() if 2 * it.segments >= segments]
            log_odds = -max([own, *(leak for leak in leaks if leak > 0)]) - _AGAINST_CHANGE
            log_odds += _PER_SEGMENT * (min(segments, history.voiceprint.segments - segments, _LONG_SEGMENTS) - 1)
            log_odds -= 0 if since[0].starts_turn else _AGAINST_MID_TURN
            yield log_odds, segments, None
            for each, other in others.items():
                before = other.voiceprint - meanwhile[each]
                alibi = max(before.log_likelihood_ratio(meanwhile[each]), 0)
                yield log_odds + before.log_likelihood_ratio(tail) - alibi - _AGAINST_NAMING, segments, each

    def _find_link(self, stream: int) -> Finding | None:
        log_odds, other = max(self.links(stream), default=(0, 0))
        if log_odds <= 0 or stream in self._linked:
            return None
        self._linked.add(stream)
        if other not in self._live:
            return Finding(None, stream, link=(stream, other))
        # Going back is one more change of stream and restarts the filter, which only a long-standing stream is worth.
        if self._live[other].voiceprint.segments >= _HANDED_BACK_RATIO * self._live[stream].voiceprint.segments:
            return Finding(Verdict.DUPLICATE, stream, other, (stream, other))
        return Finding(Verdict.NOBODY, other, link=(stream, other))

    def _find_echo(self, stream: int) -> Finding | None:
        """A stream that has only ever said what an older one was saying follows a loudspeaker or a reflection."""
        history = self._live[stream]
        turns = sum(segment.starts_turn for segment in history.recent)
        if turns < 2 or history.voiceprint.segments > len(history.recent):  # two people may well share one turn
            return None
        for each, other in self._live.items():
            shared = _meanwhile(history, other.recent)
            # The other stream may not have completed its last segment yet.
            is_in_step = each < stream and shared.segments >= history.voiceprint.segments - 1
            if is_in_step and _likeness(_meanwhile(other, history.recent), shared) > _AGAINST_MERGING:
                history.disown(len(history.recent))  # nor is it linked: it may be a quiet person's, full of leaks
                return Finding(Verdict.NOBODY, stream)
        return None

    def links(self, stream: int) -> Iterator[tuple[float, int]]:
        """The log odds that a stream goes on from each of those that have not spoken since it did."""
        history = self._live[stream]
        for streams, against in (self._live, _AGAINST_MERGING), (self._ended, _AGAINST_RETURNING):
            for each, other in streams.items():
                is_earlier = each < stream and other.last_segment_at < history.first_segment_at
                # Ending a live stream takes more speech than naming an ended one.
                is_known = each in self._ended or other.voiceprint.segments >= 2 * _LEAST_LINKED_SEGMENTS
                if is_earlier and is_known and history.is_new:
                    yield _likeness(other.voiceprint, history.voiceprint) - against, each


def _likeness(one: Voiceprint, other: Voiceprint) -> float:
    """The log-likelihood ratio, where there is enough to link two streams by."""
    is_sound = min(one.segments, other.segments) >= _LEAST_LINKED_SEGMENTS and one.coincides_with(other)
    return one.log_likelihood_ratio(other) if is_sound else -math.inf


def _meanwhile(other: VoiceHistory, segments: Iterable[Segment]) -> Voiceprint:
    """The other stream's segments that were mostly spoken during these."""
    times = frozenset().union(*(segment.times for segment in segments))
    return Voiceprint.of([it.vector for it in other.recent if 3 * len(it.times & times) > len(it.times)])
