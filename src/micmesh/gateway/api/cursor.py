"""One client's position in a room's history. Given events, even overlapping runs of them, it picks the new ones.

`from=` names only frames, but it also says when the client left: the client has seen every other event that was
published before its last frame. Until that frame has been reached, those other events are held undecided.
"""

import math
import re
from collections.abc import Iterator, Mapping, Set
from typing import Self

from msgspec.structs import replace

from micmesh.archive.exchange import Holds
from micmesh.archive.segment import PAGE_S, page_of
from micmesh.archive.spans import Span
from micmesh.archive.summary import FRAME_S, REMEMBERED, Extent, Summary
from micmesh.events import End, Event, Frame, Gap, Groups, SameTalker, Saved
from micmesh.gateway.api.handovers import Handovers
from micmesh.gateway.api.recent import KEPT_S, Recent
from micmesh.web.access import RefusalError

YOUNG_S = 10.0  # a client that joins a stream this soon after its birth is given all of it
_SLACK_S = 1.0
_KEPT_UP_FRAMES = 16  # a client that lacks no more of a stream was there when its gateway died
_BACKFILL_S = 5.0  # a stream that opened after a client left may begin this long before
_RECOVERY_S = 300.0  # a dead gateway's last frames may be saved this long after it, and in any order
_MOST_UNDECIDED = 20_000  # over a minute's events with no frame of a stream that the client named: it had left by then

_POSITION = re.compile(r"([^:,]{1,64}):([0-9]{1,15})")


class Cursor:
    def __init__(self, asked: dict[str, int], asked_saved: dict[str, int] | None, epoch: int | None) -> None:
        self.hole_at = math.inf  # history must be shown again from here, since something of it was missing
        self.hole_until = -math.inf
        self.left_at = -math.inf
        self.names_saves = asked_saved is not None
        self._asked = asked
        self._streams: Mapping[str, Extent] = {}
        self._recent: Recent | None = None  # once it has been placed
        self._heard_until = -math.inf  # it has had the plans, links and ends from before then
        self._next_seq = dict(asked)
        self._handovers = Handovers(self._next_seq)
        self._first_saved = asked_saved or {}
        self._next_saved = dict(self._first_saved)
        self._told_saves = Holds()
        self.names_epoch = epoch is not None
        self.epoch = -1 if epoch is None else epoch
        self._ended: set[str] = set()
        self._met: set[str] = set()  # streams that it does not name, but that had a frame before it left
        self._links: set[SameTalker] = set()
        self._is_fresh = False
        self._undecided: list[tuple[Event, float, bool]] | None = None
        self._lacked_at = math.inf  # when the first frame that it lacks was published
        self._held_gaps: dict[str, Gap] = {}  # by stream: a long gap comes in many pieces, and goes out as one
        self._is_at_present = False

    @classmethod
    def resuming(cls, query: Mapping[str, str]) -> Self:
        if not re.fullmatch(r"[0-9]{1,19}", query.get("epoch", "0")):
            raise RefusalError(400, "epoch= must be a whole number")
        next_saved = _positions(query, "saved") if "saved" in query else None
        return cls(_positions(query, "from"), next_saved, int(query["epoch"]) if "epoch" in query else None)

    @classmethod
    def joining(cls, room: Summary, now: float) -> Self:
        """A fresh client, which must be shown the last `YOUNG_S` of history."""
        old = {stream: it.frames for stream, it in room.streams.items() if not it.ended and it.began_at < now - YOUNG_S}
        cursor = cls(old, dict(old), room.epoch)
        cursor.left_at, cursor._is_fresh, cursor._streams = now - YOUNG_S, True, room.streams
        cursor._handovers.ready = [room.groups, *room.links] if room.groups else [*room.links]
        cursor._links = set(room.links)
        cursor._ended = {stream for stream, extent in room.streams.items() if extent.ended}
        return cursor

    @property
    def named(self) -> Set[str]:
        return self._asked.keys()

    def may_go_on_past(self, event: Event, published_at: float) -> bool:
        """Whether a client that has not been shown the archive could still ask for all that it lacks, if it left again.

        One that does not name its epoch can ask only for the plans that came after its last frame.
        """
        if isinstance(event, SameTalker):
            lacked = (event.from_seq or 0) - self._next_seq.get(event.earlier, 0)
            return lacked <= (_KEPT_UP_FRAMES if self.names_epoch and event.earlier in self._next_seq else 0)
        return self.names_epoch or not isinstance(event, Groups) or published_at < self._heard_until

    def look_back(self, recent: Recent) -> list[Span]:
        """The spans of history that a resuming client must be shown: first the one that runs on from where it left."""
        streams = self._streams = recent.extents
        self._recent = recent
        known = {stream: streams[stream] for stream in self._asked if stream in streams}
        for stream in _passed_over(self._asked.keys(), recent):
            self._next_seq.setdefault(stream, 0)
            self._next_saved.setdefault(stream, 0)
        owed = ((streams[stream], seq) for stream, seq in self._next_seq.items() if stream in streams)
        lacked = [_rest_of(extent, seq) for extent, seq in owed if seq < extent.frames]
        if known:
            times = (_before(min(self._asked[stream], it.frames) - 1, it) for stream, it in known.items())
            self.left_at = self._heard_until = max(times)
            return [Span(self.left_at - _SLACK_S, math.inf), *lacked]
        may_be_forgotten = len(streams) >= REMEMBERED and max([*streams, *self._asked], key=_age) in streams
        is_unsaved = any(self._asked.values()) and not may_be_forgotten  # its streams may yet be recovered
        self.left_at = self._heard_until = recent.predecessors_reach if is_unsaved else -math.inf
        return [Span(self.left_at - _BACKFILL_S, math.inf)]

    def assume_saved(self, saved: Mapping[str, Extent]) -> None:
        """For a client that does not say which `saved` it has: how far it must have had those of each stream."""
        for stream, asked in self._asked.items():
            self._first_saved[stream] = first = min(saved[stream].frames, asked) if stream in saved else 0
            self._next_saved[stream] = max(self._next_saved.get(stream, 0), first)

    def unsaved(self) -> dict[tuple[str, int], Span]:
        """Of each stream, the first frame whose `saved` the client may lack, with the span from there on."""
        unsaved = {}
        for stream, asked in self._asked.items():
            first = self._first_saved.get(stream, asked)
            if (extent := self._streams.get(stream)) and first < min(asked, extent.frames):
                unsaved[stream, first] = _rest_of(extent, first)
        return unsaved

    def left_while_unsaved(self, own_streams: Set[str]) -> dict[str, float]:
        """Streams of earlier gateways whose last `saved` may not have come when it left, with when each one stopped."""
        earlier = {it: self._streams[it].reached_at for it in self._asked.keys() & self._streams.keys() - own_streams}
        return {stream: at for stream, at in earlier.items() if self.left_at - _RECOVERY_S < at < self.left_at}

    def take(self, *, is_last: bool = False) -> list[Event]:
        """What to send next."""
        return self._handovers.take(is_last)

    def begin(self) -> None:
        """Before the client is shown the moment at which it left."""
        self._undecided = []

    def rewind(self) -> None:
        """Before the client is shown history again."""
        self.hole_at, self.hole_until, self._is_at_present = math.inf, -math.inf, False

    def doubt(self, gap: Gap, at: float) -> None:
        """In place of showing a gap that may yet be filled."""
        next_seq = self._next_seq.get(gap.stream)
        if next_seq is not None and next_seq <= gap.last:
            self._note_hole(gap.stream, next_seq, Extent.up_to(gap.first, at))

    def give_up(self, end: End, at: float) -> None:
        """The archive has been searched, and has neither the last frames of that stream nor a gap for them."""
        if end.stream in self._next_seq:
            self._show_gap(Gap(end.room, end.stream, 0, end.seq, "damaged"), at)

    def show(self, event: Event, published_at: float, *, in_turn: bool = False) -> None:
        """With `in_turn`, a `saved` that would pass over others is a hole, since those others may yet be found."""
        if isinstance(event, Frame) and event.seq < self._asked.get(event.stream, 0):
            if event.emitted_at > self.left_at and not self._is_fresh:
                # In the archive a frame comes before all that is filed in later pages, whenever that was published.
                page_end = (page_of(event.captured_at) + 1) * PAGE_S
                self.left_at, self._heard_until = event.emitted_at, min(event.emitted_at, page_end)
        elif self._undecided is None or (published_at < self.left_at and not self._undecided):
            self._decide(event, published_at, in_turn)
        else:
            self._undecided.append((event, published_at, in_turn))
            if isinstance(event, Frame) and event.stream in self._asked and event.emitted_at >= self.left_at:
                self._lacked_at = min(self._lacked_at, event.emitted_at)
            has_passed = isinstance(event, Frame) and (event.captured_at > self._lacked_at or not self._asked)
            if has_passed or len(self._undecided) > _MOST_UNDECIDED:
                self.settle()

    def settle(self) -> None:
        """The client's last frame has been shown by now, if it ever will be."""
        undecided, self._undecided = self._undecided or [], None
        frames = [event for event, _, _ in undecided if isinstance(event, Frame)]
        # A stream that the client must have met, that has ended, and that it does not name, is one it is done with.
        self._met |= {it.stream for it in frames if it.emitted_at < self.left_at} - self._asked.keys()
        self._ended |= {it.stream for it, _, _ in undecided if isinstance(it, End) and it.stream in self._met}
        if not self.names_epoch:
            # It may have had any plan from before the first frame that it lacks. Only the last cannot take it back.
            lacked = (it for it in frames if it.emitted_at > self.left_at or it.stream in self._asked)
            lacked_at = min((it.emitted_at for it in lacked if it.emitted_at >= self.left_at), default=math.inf)
            lacked_at = min(lacked_at, self._next_frame_at())
            doubtful = [it.epoch for it, at, _ in undecided if isinstance(it, Groups) and at <= lacked_at]
            self.epoch = max([self.epoch, *(epoch - 1 for epoch in doubtful)])
        for shown in undecided:
            self._decide(*shown)

    def _next_frame_at(self) -> float:
        """When the frame after the client's last was published, if there surely was one. It may not be saved yet.

        Frames can be published long after their capture, so this is known only if the client's last has been shown.
        """
        recent, asked = self._recent, self._asked
        if recent is None or not self._has_seen_last(recent):
            return math.inf
        lengths = [(stream, extent.frames) for stream, extent in self._streams.items()]
        lengths += [(link.earlier, link.from_seq or 0) for link in recent.links]
        has_next = any(frames > asked.get(stream, math.inf) for stream, frames in lengths)
        return self.left_at + FRAME_S if has_next else math.inf

    def _has_seen_last(self, recent: Recent) -> bool:
        """Whether history has the client's last frame of each stream that reaches the moment at which it left."""
        extents = ((recent.extents.get(stream), asked) for stream, asked in self._asked.items())
        return all(it and (asked <= it.frames or it.time_of(asked) < self.left_at - _SLACK_S) for it, asked in extents)

    def reach_present(self) -> None:
        """Says that all that has happened so far has been shown."""
        self.settle()
        for gap in self._held_gaps.values():
            self._handovers.send(gap)
        self._held_gaps, self._is_at_present = {}, True

    def _decide(self, event: Event, published_at: float, in_turn: bool) -> None:
        match event:
            case Gap():
                self._show_gap(event, published_at)
                return
            case Frame():
                is_news = self._lacks_frame(event)
            case Groups():
                is_news = event.epoch > self.epoch and (self.names_epoch or published_at >= self._heard_until)
                self.epoch = max(self.epoch, event.epoch)
            case SameTalker():
                opens_a_stream = (
                    event.takeover and not self._asked.get(event.stream) and event.earlier in self._next_seq
                )
                may_lack = self.names_saves or opens_a_stream or published_at >= self._heard_until
                is_news = may_lack and event not in self._links
                self._links.add(event)
            case Saved():
                is_news = self._has_frame(event, published_at) and self._lacks_saved(event, published_at, in_turn)
            case End():
                has_frames = event.seq < 0 or self._has_frame(event, published_at)
                is_news = has_frames and self._lacks_end(event, published_at)
        if is_news:
            if isinstance(event, Frame | End) and event.stream in self._held_gaps:
                self._handovers.send(self._held_gaps.pop(event.stream))
            if isinstance(event, SameTalker) and event.takeover and event.earlier in self._held_gaps:
                self._handovers.send(self._held_gaps.pop(event.earlier))
            self._handovers.send(event, published_at)

    def _lacks_frame(self, frame: Frame) -> bool:
        extent = Extent.up_to(frame.seq, frame.captured_at)
        if self._handovers.is_superseded(frame.stream, frame.seq):
            return False
        if self._next_of(frame.stream, frame.seq, extent, frame.emitted_at) != frame.seq:
            return False
        self._next_seq[frame.stream] += 1
        return True

    def _show_gap(self, gap: Gap, at: float) -> None:
        extent = Extent.up_to(gap.first, at)
        next_seq = self._next_of(gap.stream, gap.first, extent, extent.time_of(gap.last))
        if next_seq is None or gap.first > next_seq:
            return
        if gap.first <= self._next_saved.get(gap.stream, -1) <= gap.last:
            self._next_saved[gap.stream] = gap.last + 1
        if gap.last >= next_seq and not self._handovers.is_superseded(gap.stream, next_seq):
            self._next_seq[gap.stream], gap = gap.last + 1, replace(gap, first=next_seq)
            held = self._held_gaps.pop(gap.stream, None)
            *whole, growing = held.followed_by(gap) if held else [gap]
            for each in [*whole, growing] if self._is_at_present else whole:
                self._handovers.send(each)
            if not self._is_at_present:
                self._held_gaps[gap.stream] = growing

    def _next_of(self, stream: str, seq: int, extent: Extent, published_at: float) -> int | None:
        """The next frame that the client lacks. A stream that is new to it is given whole, or from where it left."""
        if stream not in self._next_seq and stream not in self._ended:
            if published_at < self.left_at or (published_at == self.left_at and stream in self._met):
                self._met.add(stream)
            elif seq == 0 or extent.began_at >= self.left_at - self._unseen_s(stream):
                self._next_seq[stream] = self._next_saved[stream] = 0
            elif not self._is_fresh:
                self._next_seq[stream] = self._next_saved[stream] = self._first_saved[stream] = seq
        if (next_seq := self._next_seq.get(stream)) is not None and seq > next_seq:
            self._note_hole(stream, next_seq, extent)
        return next_seq

    def _unseen_s(self, stream: str) -> float:
        """For how long a stream may have run unseen by a client, which may have left while catching up on others."""
        is_live = stream in self._streams and not self._streams[stream].ended
        return KEPT_S if is_live and not self._is_fresh else _BACKFILL_S

    def _has_frame(self, event: Saved | End, published_at: float) -> bool:
        if (next_seq := self._next_seq.get(event.stream)) is not None and event.seq >= next_seq:
            self._note_hole(event.stream, next_seq, Extent.up_to(event.seq, published_at))
        return next_seq is not None and event.seq < next_seq

    def _lacks_saved(self, saved: Saved, published_at: float, in_turn: bool) -> bool:
        stream, seq = saved.stream, saved.seq
        if seq < self._first_saved.get(stream, 0) or self._told_saves.has(stream, seq):
            return False
        if (due := self._next_saved.get(stream, seq)) < seq and in_turn:
            self._note_hole(stream, due, Extent.up_to(seq, published_at))
            return False
        self._told_saves.add(stream, range(seq, seq + 1))
        self._next_saved[stream] = max(due, seq + 1)
        return True

    def _lacks_end(self, end: End, published_at: float) -> bool:
        is_news = end.stream not in self._ended
        self._ended.add(end.stream)
        had_every_frame = end.seq < self._asked.get(end.stream, 0)
        return is_news and (self.names_saves or published_at >= self._heard_until or not had_every_frame)

    def _note_hole(self, stream: str, seq: int, estimate: Extent) -> None:
        """A frame that another stream carries is not owed, but the `saved` of one that the client has is."""
        if seq < self._next_seq[stream] or not self._handovers.is_superseded(stream, seq):
            span = _rest_of(self._streams.get(stream, estimate), seq)
            self.hole_at, self.hole_until = min(self.hole_at, span.start), max(self.hole_until, span.stop)


def _passed_over(named: Set[str], recent: Recent) -> Iterator[str]:
    """Streams that took over from one that the client names, and that it would name too if it had had a frame of them.

    A client may leave out a stream that has had its `end`, so only those that are live or were taken over count.
    """
    successors = {link.earlier: link.stream for link in recent.links if link.takeover}
    open_streams = {stream for stream, extent in recent.extents.items() if not extent.ended} | successors.keys()
    for stream in named:
        while (later := successors.pop(stream, None)) in open_streams and later not in named:
            yield (stream := later)


def _before(seq: int, extent: Extent) -> float:
    """A time at which that frame had surely not been captured yet."""
    return extent.time_of(seq) - extent.doubt_s(seq) - FRAME_S


def _rest_of(extent: Extent, seq: int) -> Span:
    """With room for the summary that shows whether the stream's last frames are missing."""
    return Span(_before(seq, extent) - _SLACK_S, extent.reached_at + PAGE_S if extent.ended else math.inf)


def _age(stream: str) -> tuple[int, str]:
    """Orders streams by the terms in their ids."""
    term = [*stream.split("-"), ""][1]
    return len(term), term


def _positions(query: Mapping[str, str], name: str) -> dict[str, int]:
    positions: dict[str, int] = {}
    for item in query[name].split(",") if query[name] else ():
        if not (match := _POSITION.fullmatch(item)) or match[1] in positions:
            raise RefusalError(400, f"{name}= must be STREAM:SEQ,... with each stream once, not {item[:80]!r}")
        positions[match[1]] = int(match[2])
    return positions
