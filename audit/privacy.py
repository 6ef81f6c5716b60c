"""What the chair's orders promise: a muted room is not heard, and an erased talker is not kept."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from audit.doubts import ROOM_TRACK, standing_doubts, was_overdue
from audit.record import Breach, Frame, Json, Reading, Record

_STAMP_S = 0.010  # how wrong `captured_at` may be
_FRAME_S = 0.128
_SPEAKS = 0.5  # of a frame's `active`
_MAY_SPEAK = 0.1  # likewise
_MARGIN_S = 0.5  # on each side of such a frame; moments that are this close are joined, too
_WORD_S = 0.3
_SAVING_LAGS_S = 5  # one stream may be saved so far behind another
_FORGETTING_S = 5  # the documents' 2 s, after 3 s in which to reach the archive again

Span = tuple[float, float]


class Mute(NamedTuple):
    ordered_at: float
    answered_at: float
    confirmed_at: float  # infinite if no gateway ever confirmed it
    lifted_at: float
    resumed_at: float  # when the unmute was confirmed


class Orders:
    """The chair's minutes, as spans of time and sets of streams."""

    def __init__(self, record: Record) -> None:
        self._minutes, self._faults = record.minutes, record.faults
        self.given = [line for line in record.minutes if line["type"] != "meeting" and line["status"] != 404]
        self.mutes = [self._mute(order) for order in self.given if order["type"] == "mute"]
        self.erased: dict[str, float] = {}  # stream: when the meeting first showed it as due to go
        self.moments: dict[tuple[float, float], float] = {}  # each that the meeting lists as erased, and since when
        self.doubts = standing_doubts(record.minutes)
        erasures = (order for order in self.given if order["type"] == "erase")
        self.doubted_from: float = min((order["sent_at"] for order in erasures), default=math.inf)
        self._erased_until = -math.inf
        self._erasures_at: list[float] = []
        for order in self.given:
            if order["type"] == "erase":
                self._follow_talker(order)
        # The talker's own frames say when they spoke, whatever moments the meeting lists.
        theirs = (it for reading in record.live for it in reading.frames if self.erased_at(it) < math.inf)
        by_track = defaultdict[str, list[Frame]](list)
        for frame in (it for it in theirs if it.stream in self.erased):
            by_track[_track(frame.stream)].append(frame)
        self._spoken_at = sorted(at for frames in by_track.values() for at in _spoken_at(frames))
        self._tracks = _linked_tracks(record, self.erased.keys())
        self._suspect = _suspect_spans(record, self._tracks, self._erased_until) if self.erased else []

    def erased_at(self, frame: Frame) -> float:
        """From when the frame is due to go, as the erased talker's own or as part of a listed moment."""
        is_theirs = frame.stream in self.erased and frame.captured_at < self._erased_until
        listed = (at for (start, stop), at in self.moments.items() if _touches(frame, start, stop, slack_s=0))
        return min([self.erased[frame.stream] if is_theirs else math.inf, *listed])

    def overhears(self, frame: Frame) -> bool:
        """Whether the erased talker was speaking during the frame, in whichever stream it is."""
        index = bisect_left(self._spoken_at, frame.captured_at)
        return index < len(self._spoken_at) and self._spoken_at[index] < frame.ends_at

    @property
    def any_erasure(self) -> bool:
        return bool(self.erased or self.mutes)

    def may_erase(self, frame: Frame) -> bool:
        """Whether some order lets the archive be without this frame."""
        is_theirs = _track(frame.stream) in self._tracks and frame.captured_at < max(self._erasures_at)
        is_listed = any(_touches(frame, *it) for it in self.moments) and any(
            _touches(frame, *it) for it in self._suspect
        )
        return is_theirs or is_listed or any(_touches(frame, m.ordered_at, m.lifted_at) for m in self.mutes)

    def may_withhold(self, frame: Frame, due_within_s: float = math.inf) -> bool:
        """Returns whether a client may be without this frame.

        A doubt may take only what an erasure could have, and what was not due before that was ordered.
        """
        if self.may_erase(frame):
            return True
        if was_overdue(frame.emitted_at, self.doubted_from, self._faults, due_within_s):
            return False
        return self.is_in_doubt(frame) and any(_touches(frame, *span) for span in self._suspect)

    def is_in_doubt(self, frame: Frame) -> bool:
        """Returns whether a standing doubt about an erased talker's voice has this frame."""
        slack_s = _FRAME_S / 2 if frame.stream == ROOM_TRACK else _STAMP_S  # the audit cuts the track where it likes
        of_voices = (doubt for doubt in self.doubts if doubt.is_of_a_voice)
        return any(doubt.withholds(frame.stream, frame.captured_at, frame.ends_at, slack_s) for doubt in of_voices)

    def doubted_at(self, frame: Frame) -> float:
        """Returns when the meeting first listed a standing doubt of any kind that has this frame, or infinity."""
        span = frame.stream, frame.captured_at, frame.ends_at
        return min((doubt.listed_at for doubt in self.doubts if doubt.withholds(*span, _STAMP_S)), default=math.inf)

    def nodes_may_lack(self, frame: Frame) -> bool:
        """Nodes record nothing while muted. An erasure takes their sound so far, whichever stream it names."""
        return any(_touches(frame, mute.ordered_at, mute.resumed_at) for mute in self.mutes) or any(
            frame.captured_at < at + _FRAME_S and at < frame.emitted_at + 1 for at in self._erasures_at
        )

    def _mute(self, order: Json) -> Mute:
        unmutes = (line for line in self.given if line["type"] == "unmute" and line["sent_at"] > order["sent_at"])
        unmute = next(unmutes, None)
        lifted_at, resumed_at = (unmute["sent_at"], self._confirmed_at(unmute)) if unmute else (math.inf, math.inf)
        return Mute(order["sent_at"], order["received_at"], self._confirmed_at(order), lifted_at, resumed_at)

    def _confirmed_at(self, order: Json) -> float:
        later = (line for line in self._minutes if line["received_at"] >= order["received_at"])
        return next((float(line["received_at"]) for line in later if self._confirms(line)), math.inf)

    def _confirms(self, line: Json) -> bool:
        """A dead node acknowledges nothing, so a mute counts from when all the living ones have."""
        answer, now = line["answer"], line["received_at"]
        kills = (fault for fault in self._faults if fault["do"] == "kill")
        dead = {str(node) for it in kills if it["at"] < now < (it["until"] or math.inf) for node in it["nodes"]}
        waits_only_for_the_dead = answer.get("unmuted_nodes") and dead >= answer["unmuted_nodes"].keys()
        return bool(answer.get("confirmed") or (answer.get("state") == "muted" and waits_only_for_the_dead))

    def _follow_talker(self, order: Json) -> None:
        """A stream that is recognised as theirs only later is erased too, up to the order."""
        self._erased_until = max(self._erased_until, order["sent_at"])
        for line in self._minutes:
            if line["received_at"] >= order["received_at"]:
                for start, stop in line["answer"].get("erased", ()):
                    self.moments.setdefault((start, stop), line["received_at"])
                talkers = line["answer"].get("talkers", {}).values()
                theirs = {
                    s for talker in talkers if {*talker["streams"]} & {*order["streams"]} for s in talker["streams"]
                }
                for stream in theirs - self.erased.keys():
                    self.erased[stream] = line["received_at"]
                    self._erasures_at.append(line["received_at"])


def check_privacy(record: Record, orders: Orders) -> Iterator[Breach]:
    room_track = Reading("the room track", record.room_track)
    for reading in (*record.live, record.archive, room_track):
        kept = reading is record.archive or reading is room_track
        for frame in reading.frames:
            if not any(frame.pcm):
                continue
            name = f"{reading.name} has {frame}, of {frame.captured_at - record.started_at:.2f} s"
            for mute in orders.mutes:
                since = mute.answered_at if kept else mute.confirmed_at
                if _touches(frame, since + _STAMP_S, mute.lifted_at - _STAMP_S, slack_s=0):
                    span = f"{since - record.started_at:.2f} to {mute.lifted_at - record.started_at:.2f} s"
                    yield Breach("muted_but_kept" if kept else "muted_but_heard", f"{name}; muted from {span}")
            erased_at = orders.erased_at(frame)
            hidden_at = min(erased_at, orders.doubted_at(frame))
            if kept:
                if erased_at < math.inf or (orders.overhears(frame) and not orders.is_in_doubt(frame)):
                    yield Breach("erased_but_kept", name)
            elif hidden_at < math.inf and frame.received_at > _reachable_at(hidden_at, record) + _FORGETTING_S:
                yield Breach("erased_but_served", f"{name}, at {frame.received_at - record.started_at:.2f} s")
    logged = [line["path"] for line in record.access_log]
    for path in {order["path"] for order in orders.given}:
        if sum(line.endswith(path) for line in logged) < sum(order["path"] == path for order in orders.given):
            yield Breach("access_unlogged", f"the access log lacks a request for {path}")


def _spoken_at(frames: list[Frame]) -> list[float]:
    """A frame that no head has judged says 0.5. It counts, unless it repeats a silent one of its own track, or is of a
    run that is shorter than a word and follows a silent frame, as when the radio drops one."""
    silent = _joined((it.captured_at, it.ends_at) for it in frames if it.active < _MAY_SPEAK)
    ends = [it.ends_at for it in frames if it.active < _SPEAKS]
    runs = _joined((it.captured_at, it.ends_at) for it in frames if it.active == _SPEAKS)
    drops = [(a, b) for a, b in runs if b - a < _WORD_S and any(abs(a - it) < _STAMP_S for it in ends)]
    unjudged = (it for it in frames if it.active == _SPEAKS and not any(a <= it.captured_at < b for a, b in drops))
    doubtful = (
        it for it in unjudged if not any(a - _STAMP_S < it.captured_at and it.ends_at < b + _STAMP_S for a, b in silent)
    )
    return sorted({it.captured_at for it in (*doubtful, *(it for it in frames if it.active > _SPEAKS))})


def _track(stream: str) -> str:
    return stream.partition("-")[0]


def _linked_tracks(record: Record, streams: Iterable[str]) -> set[str]:
    """The archive may link more streams to an erased talker than the meeting lists."""
    tracks, links = {*map(_track, streams)}, {(_track(a), _track(b)) for it in record.live for a, b, _ in it.links}
    for _ in links:
        tracks |= {track for link in links if not tracks.isdisjoint(link) for track in link}
    return tracks


def _suspect_spans(record: Record, erased: set[str], ordered_at: float) -> list[Span]:
    """When an erased talker spoke, or may have for all that was saved at the order. No other moment may be erased."""
    notices = (it for reading in record.live for it in reading.of("saved") if it["received_at"] < ordered_at)
    saved = {f"{it['stream']}:{it['seq']}" for it in notices}
    frames = {str(it): it for reading in record.live for it in reading.frames}
    heard = _joined((it.captured_at, it.ends_at) for name, it in frames.items() if name in saved)
    unsaved = _between([(-math.inf, -math.inf), *heard, (ordered_at + _FRAME_S, math.inf)])
    spans, tracks = [*unsaved], defaultdict[str, list[Span]](list)
    for name, it in frames.items():
        if _track(it.stream) in erased and it.captured_at < ordered_at + _FRAME_S:
            tracks[_track(it.stream)] += [(it.captured_at, it.ends_at)] * (name in saved)
            if it.active >= _MAY_SPEAK or name not in saved:
                spans.append((it.captured_at - _MARGIN_S, it.ends_at + _MARGIN_S))
    for track in filter(None, map(_joined, tracks.values())):
        last = track[-1][1]
        spans += [*_between(track), *((last, start) for start, _ in unsaved if last < start < last + _SAVING_LAGS_S)]
    return _joined(spans, _MARGIN_S + _FRAME_S)


def _joined(spans: Iterable[Span], within_s: float = _STAMP_S) -> list[Span]:
    joined: list[Span] = []
    for start, stop in sorted(spans):
        if joined and start <= joined[-1][1] + within_s:
            joined[-1] = joined[-1][0], max(joined[-1][1], stop)
        else:
            joined.append((start, stop))
    return joined


def _between(spans: list[Span]) -> list[Span]:
    return [(one[1], other[0]) for one, other in pairwise(spans)]


def _touches(frame: Frame, start: float, stop: float, slack_s: float = _FRAME_S) -> bool:
    return start < stop and frame.captured_at < stop + slack_s and frame.ends_at > start - slack_s


def _reachable_at(at: float, record: Record) -> float:
    """From `at` on, the start of the first spell in which no fault of the gateway or the archive delays an erasure."""
    for fault in sorted(record.faults, key=lambda fault: fault["at"]):
        if fault["target"] in ("gateway", "archive") and fault["at"] < at + _FORGETTING_S:
            at = max(at, fault["until"] or fault["at"])
    return at
