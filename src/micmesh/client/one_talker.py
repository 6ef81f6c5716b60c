"""One talker's frames in order of time, through every stream in which they go on, for a reader with one output."""

import logging
import math
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Iterator
from operator import itemgetter

from micmesh.events import RATE_HZ, End, Event, Frame, Gap, Groups, SameTalker, Talkers, plan_id_of
from micmesh.gate import HANGOVER, LEAST_ACTIVE, LOOK_AHEAD
from micmesh.orders.spans import Moment, Moments
from micmesh.stitching import Stitcher, is_same_plan, middle_of, published_id

_LEAST_WAIT_S = 2.0  # for missing frames, while later ones have come
_MOST_WAIT_S = 75.0  # a gateway gives up on them after a minute
_WAIT_FOR_EACH_MISSING_S = 30.0  # so that a frame or two never silence a talker for long
_LINKED_WITHIN_S = 60.0  # others' frames are kept for so long, since a link by voice comes after a stream's first
_MOVED_FRAMES = 16  # of voice in a linked stream, while the present one has had none
_LEAST_MISSED_S = 0.03  # half a frame; two streams may date one moment a little apart
_KEPT_PAUSE_S = 1.0  # of each pause, while time is being made up

_log = logging.getLogger(__name__)


class OneTalker:
    def __init__(self, stream: str) -> None:
        self.missed_s = 0.0  # of sound that came after later sound had been given
        self.is_cut_short = False  # sound after the first frame was withheld from the client's token
        self.others_have_streams = False  # then this talker may have none only until their next turn
        self._stitcher = Stitcher(kept=[stream])
        self._stream = stream  # the stitched stream that is being given
        self._given_until = -math.inf
        self._voiced_until = -math.inf
        self._given_from = math.inf
        self._given_voice: list[Moment] = []  # with as much on either side as the gate lets through
        self._forgotten_voice = defaultdict[str, list[Moment]](list)  # of others' frames that are gone, by plan id
        self._behind_s = 0.0  # silence that was given for moments whose words came later, in another stream
        self._newest_at = self._stuck_since = -math.inf  # the latest `emitted_at`; and that when one was last given
        self._waiting = defaultdict[str, list[Frame]](list)  # by stitched stream
        self._talkers = Talkers()  # by plan id
        self._others = deque[Frame]()
        self._skipped: list[tuple[float, float]] = []  # the times between the streams that have been given
        self._ended: set[str] = set()
        self._was_planned = self._has_a_plan_with_anyone = False
        self._is_in_doubt = False  # a successor had no frames, so a stream with a plain link may follow

    @property
    def has_paused(self) -> bool:
        """Their streams have all ended, though another may begin."""
        return self._stream in self._ended

    @property
    def has_left(self) -> bool:
        """No stream is planned, so none can be linked to theirs."""
        return self.has_paused and self._was_planned and not (self._has_a_plan_with_anyone or self._is_in_doubt)

    @property
    def newcomers(self) -> list[str]:
        """The streams that began about when theirs ended, or since, and are not known to be theirs."""
        firsts = (it for it in self._others if it.seq == 0 and it.captured_at > self._given_until - _LEAST_WAIT_S)
        return [published_id(it.stream) for it in firsts]

    def push(self, published: Event) -> list[Frame]:
        if isinstance(published, Groups):
            self._has_a_plan_with_anyone = bool(published.groups)
            self.others_have_streams = not all(map(self._is_theirs, published.groups))
            self._was_planned |= any(map(self._is_theirs, published.groups))
        elif isinstance(published, SameTalker):
            self._talkers.add(SameTalker(published.room, _plan(published.stream), _plan(published.earlier)))
            others, self._others = self._others, deque()
            for frame in others:
                self._sort(frame)
            for plan in [*filter(self._is_theirs, self._forgotten_voice)]:
                self._miss(plan, self._unwritten_s(self._forgotten_voice.pop(plan)))
        elif isinstance(published, End) and is_same_plan(published.stream, self._stream):
            self._is_in_doubt = published.seq < 0
        elif isinstance(published, Gap) and self._is_theirs(published.stream):
            self.is_cut_short |= published.withheld and self._given_until > -math.inf
        return self._take(self._stitcher.stitch(published), is_last=False)

    def flush(self) -> list[Frame]:
        return self._take(self._stitcher.flush(), is_last=True)

    def _take(self, events: list[Event], *, is_last: bool) -> list[Frame]:
        for event in events:
            if isinstance(event, Frame):
                self._sort(event)
            elif isinstance(event, End):
                self._ended.add(event.stream)
        frames = self._give()
        while self._waiting and (is_last or self.has_paused or self._has_moved() or self._has_waited_enough()):
            former, self._stream = self._stream, min(self._waiting, key=lambda it: self._waiting[it][0].captured_at)
            if not is_same_plan(former, self._stream):
                self._behind_s += max(self._given_until - self._waiting[self._stream][0].captured_at, 0)
            self._skipped.append((self._given_until, self._waiting[self._stream][0].captured_at))
            frames += self._give()
        return frames

    def _is_theirs(self, stream: str) -> bool:
        return self._talkers.of(_plan(stream)) == self._talkers.of(_plan(self._stream))

    def _sort(self, frame: Frame) -> None:
        if self._is_theirs(frame.stream):
            self._waiting[frame.stream].append(frame)
            self._newest_at = max(self._newest_at, frame.emitted_at)
        else:
            self._others.append(frame)
            while self._others[0].emitted_at < frame.emitted_at - _LINKED_WITHIN_S:
                if _is_voiced(oldest := self._others.popleft()):
                    _extend(self._forgotten_voice[_plan(oldest.stream)], _span_of(oldest))

    def _note_if_missed(self, frame: Frame) -> None:
        """Of a frame whose time has passed. The stitcher drops repeats only within one plan id."""
        at = middle_of(frame)
        was_skipped = any(-math.inf < start < at < stop for start, stop in self._skipped)
        if was_skipped or is_same_plan(frame.stream, self._stream):
            self._miss(frame.stream, frame.samples / RATE_HZ)
        elif _is_voiced(frame):
            self._miss(frame.stream, self._unwritten_s([_span_of(frame)]))

    def _unwritten_s(self, voice: list[Moment]) -> float:
        """Returns how much of that voice, since the first frame was given, no stream has given."""
        since = max(voice[0][0], self._given_from)
        given = self._given_voice[bisect_right(self._given_voice, since, key=itemgetter(1)) :]
        unwritten = (Moments(voice) & [(since, math.inf)]) - given
        return sum(stop - start for start, stop in unwritten if stop - start > _LEAST_MISSED_S)

    def _miss(self, stream: str, seconds: float) -> None:
        if seconds and not self.missed_s:
            _log.warning("sound came too late for its place, and is left out", extra={"stream": stream})
        self.missed_s += seconds

    def _give(self) -> list[Frame]:
        """The waiting frames of the present stream. Other streams' frames are dropped if their time has passed.

        But silence does not stand for words that another plan id has, as when the talker has changed seats.
        """
        frames = self._waiting.pop(self._stream, [])
        if frames:
            self._given_from = min(self._given_from, frames[0].captured_at)
            self._given_until = frames[-1].captured_at + frames[-1].samples / RATE_HZ
            self._stuck_since = self._newest_at
        frames = [*self._making_up_time(frames)]
        for stream, waiting in list(self._waiting.items()):
            surely_given_until = self._given_until - self._stitcher.doubt_s(stream, self._stream)
            while waiting and middle_of(waiting[0]) < surely_given_until and not self._is_unheard(waiting[0]):
                self._note_if_missed(waiting.pop(0))
            if not waiting:
                del self._waiting[stream]
        return frames

    def _making_up_time(self, frames: list[Frame]) -> Iterator[Frame]:
        for frame in frames:
            length_s = frame.samples / RATE_HZ
            if _is_voiced(frame):
                self._voiced_until = frame.captured_at + length_s
                opens_at, shuts_at = frame.captured_at - LOOK_AHEAD * length_s, self._voiced_until + HANGOVER * length_s
                _extend(self._given_voice, (opens_at, shuts_at))
            if self._behind_s > length_s / 2 and frame.captured_at > self._voiced_until + _KEPT_PAUSE_S:
                self._behind_s -= length_s
            else:
                yield frame

    def _is_unheard(self, frame: Frame) -> bool:
        """It has the talker's voice at a moment for which only silence was given."""
        is_elsewhere = not is_same_plan(frame.stream, self._stream)
        return is_elsewhere and _is_voiced(frame) and self._voiced_until < middle_of(frame) < self._given_until

    def _has_moved(self) -> bool:
        return any(
            sum(map(self._is_unheard, it[-4 * _MOVED_FRAMES :])) >= _MOVED_FRAMES for it in self._waiting.values()
        )

    def _has_waited_enough(self) -> bool:
        """By when frames were emitted, since a new gateway sends many seconds of sound at once."""
        first = min((it[0] for it in self._waiting.values()), key=lambda it: it.captured_at)
        waited_s = self._newest_at - max(first.emitted_at, self._stuck_since)
        missing_s = first.captured_at - self._given_until
        return waited_s > min(_LEAST_WAIT_S + _WAIT_FOR_EACH_MISSING_S * missing_s, _MOST_WAIT_S)


def _is_voiced(frame: Frame) -> bool:
    return bool(frame.audio) and frame.active >= LEAST_ACTIVE


def _span_of(frame: Frame) -> Moment:
    return frame.captured_at, frame.captured_at + frame.samples / RATE_HZ


def _extend(spans: list[Moment], span: Moment) -> None:
    """Adds a span to some that are in order and apart. It is seldom before the last."""
    first = bisect_right(spans, span[0] - _LEAST_MISSED_S, key=itemgetter(1))
    spans[first:] = Moments([*spans[first:], span], joined_within_s=_LEAST_MISSED_S)


def _plan(stream: str) -> str:
    return str(plan_id_of(published_id(stream)))
