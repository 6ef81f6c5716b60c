"""Turns the records of a page, which come in any order and any number of times, into one orderly history."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from operator import itemgetter
from typing import Any, TypeAlias, TypeVar

from micmesh.archive.segment import page_of
from micmesh.archive.summary import FRAME_S, Extent, Record, Summary
from micmesh.events import End, Frame, Gap, Groups, SameTalker, Saved
from micmesh.orders.facts import Why

K = TypeVar("K")
V = TypeVar("V")

Holes: TypeAlias = Callable[[str], Sequence[tuple[float, float, Why]]]  # see `Union.holes`
EndsBy: TypeAlias = Callable[[str, int], float]  # see `Union.ends_by`

_REMEMBERED = 4096  # streams, and notices; far more than any summary names
_SLACK_S = 0.5


@dataclass(frozen=True, slots=True)
class Collator:
    """How far a reading has come."""

    room: str
    since: float
    repeats_plans: bool = False  # one that was stored twice was published only the second time, which a resume needs
    ends_by: EndsBy = lambda stream, frames: math.inf
    next_seqs: dict[str, int] = field(default_factory=dict)
    told: dict[End | SameTalker, None] = field(default_factory=dict)  # an ordered set
    epoch: int = -1
    vanished: dict[str, None] = field(default_factory=dict)  # streams that were told as gaps, before any frame

    def collate(
        self, records: Sequence[Record], summary: Summary, page: int, holes: Holes
    ) -> "tuple[list[Record], Collator]":
        """The page in order, and the collator for the next. A hole's time is when its first frame was captured."""
        next_seqs, told, epoch, planned_at = dict(self.next_seqs), dict(self.told), self.epoch, -math.inf
        extents = {stream: it.whole for stream, it in summary.streams.items() if page_of(it.whole.reached_at) <= page}
        (places, notices), vanished = _sorted_out(records), dict(self.vanished)
        if self.since == -math.inf:  # a later reading cannot tell such a stream from one that lies before it
            shown = _vanished(notices, summary, self.ends_by)
            unlisted = {stream: extent for stream, extent in shown if stream not in summary.streams}
            vanished |= dict.fromkeys(it for it in unlisted if it not in next_seqs)
            extents = unlisted | extents
        for stream in [it for it in vanished if places.get(it)]:  # a clock that was behind has dated its end
            del vanished[stream]
            next_seqs.pop(stream, None)
        keyed, plans_and_links, last_at = list[tuple[float, Record]](), list[tuple[float, Record]](), dict[str, float]()
        for stream in sorted(places.keys() | extents.keys()):
            at = -math.inf
            for record in self._stream(stream, places[stream], extents.get(stream), next_seqs, holes):
                if record[0] > at:
                    last_at[stream] = at = record[0]
                keyed.append((at, record))
        ends = [(it.reached_at, End(self.room, s, it.frames - 1)) for s, it in extents.items() if it.ended]
        # The summary's ends stand in for those whose own segments are lost.
        for at, event in [*sorted(notices, key=itemgetter(0)), *(it for it in ends if it[1].stream in next_seqs)]:
            if isinstance(event, Groups) and event.epoch + self.repeats_plans > epoch:
                if (event.epoch, at) != (epoch, planned_at):  # or it is a copy that a gateway has restored
                    plans_and_links.append((at, (at, event)))
                epoch, planned_at = event.epoch, at
            elif isinstance(event, End | SameTalker) and event not in told:
                told[event] = None
                if isinstance(event, End):
                    keyed.append((max(at, last_at.get(event.stream, at)), (at, event)))
                else:
                    plans_and_links.append((at, (at, event)))
        # A plan or a link goes before the frames that were published with it.
        keyed = sorted([*plans_and_links, *keyed], key=itemgetter(0))
        following = replace(self, next_seqs=_last(next_seqs), told=_last(told), epoch=epoch, vanished=_last(vanished))
        return [record for _, record in keyed], following

    def _stream(
        self,
        stream: str,
        places: dict[int, list[Record]],
        extent: Extent | None,
        next_seqs: dict[str, int],
        holes: Holes,
    ) -> Iterator[Record]:
        """One stream's frames and gaps. It moves the stream on in `next_seqs`."""
        next_seq = next_seqs.pop(stream, None)
        for seq, records in sorted(places.items()):
            if next_seq is None or seq > next_seq:
                at, event = records[0]
                after = Extent.up_to(seq, event.captured_at if isinstance(event, Frame) else at)
                next_seq = self._first_seq(after) if next_seq is None else next_seq
                yield from self._gaps(stream, range(next_seq, seq), after, holes)
            if seq >= next_seq:
                next_seq = seq + 1
                yield from records
        if extent and (next_seq is not None or extent.reached_at > self.since + _SLACK_S):
            next_seq = self._first_seq(extent) if next_seq is None else next_seq
            yield from self._gaps(stream, range(next_seq, extent.frames), extent, holes)
            next_seq = max(next_seq, extent.frames)
        if next_seq is not None:
            next_seqs[stream] = next_seq

    def _first_seq(self, extent: Extent) -> int:
        """The first frame that this reading must surely have met, of a stream that it has not met yet."""
        seq = math.ceil(max((self.since - extent.time_of(0)) / FRAME_S, 0))
        sure_seq = (self.since + extent.doubt_s(seq) + _SLACK_S - extent.time_of(0)) / FRAME_S
        return min(math.ceil(max(sure_seq, 0)), extent.frames - 1)

    def _gaps(self, stream: str, hole: range, extent: Extent, holes: Holes) -> Iterator[Record]:
        """Whatever no order accounts for is damage."""
        seq = hole.start
        for start, stop, why in holes(stream) if hole else ():
            if start < stop and (covered := _covered(start, stop, extent, range(seq, hole.stop))):
                if covered.start > seq:
                    yield extent.time_of(seq), Gap(self.room, stream, seq, covered.start - 1, "damaged")
                yield extent.time_of(covered.start), Gap(self.room, stream, covered.start, covered[-1], why)
                seq = covered.stop
        if seq < hole.stop:
            yield extent.time_of(seq), Gap(self.room, stream, seq, hole[-1], "damaged")


def _vanished(records: Sequence[Record], summary: Summary, ends_by: EndsBy) -> Iterator[tuple[str, Extent]]:
    """An `end` or a takeover shows how many frames a stream had, even if not one of them is left.

    Either is later than the last frame by any outage. The orders, or the successor's first frame, tell by how much.
    """
    for at, event in records:
        if isinstance(event, End) and event.seq >= 0:
            yield event.stream, Extent.up_to(event.seq, min(at, ends_by(event.stream, event.seq + 1)))
        elif isinstance(event, SameTalker) and event.from_seq:
            last_at = min(at, ends_by(event.earlier, event.from_seq))
            if successor := summary.streams.get(event.stream):
                last_at = min(last_at, successor.began_at - FRAME_S)
            yield event.earlier, Extent.up_to(event.from_seq - 1, last_at)


def _sorted_out(records: Sequence[Record]) -> tuple[defaultdict[str, dict[int, list[Record]]], list[Record]]:
    """By stream and seq: a gap, or a frame with its `saved` if it has one. And then all other records."""
    places, notices, saves = defaultdict[str, dict[int, list[Record]]](dict), list[Record](), list[Any]()
    for record in records:
        if type(event := record[1]) is Saved:
            saves.append(record)
        elif isinstance(event, Frame):
            first = places[event.stream].setdefault(event.seq, [record])[0][1]
            if first is not event and isinstance(first, Frame) and first.audio != event.audio and not first.is_intact():
                places[event.stream][event.seq] = [record]  # the first was decoded again, with other rounding
        elif isinstance(event, Gap):
            places[event.stream][event.first] = [record]
        else:
            notices.append(record)
    for record in saves:
        place = places[record[1].stream][record[1].seq]
        if isinstance(place[-1][1], Frame):
            place.append(record)
    return places, notices


def _covered(start_s: float, stop_s: float, extent: Extent, hole: range) -> range:
    """The part of a hole that may lie in that span. The times of frames that are gone can only be estimated."""
    doubt_s = extent.doubt_s(hole.start)
    first, stop = ((at - extent.time_of(0)) / FRAME_S for at in (start_s - doubt_s, stop_s + doubt_s))
    return range(*(math.ceil(min(max(seq, hole.start), hole.stop)) for seq in (first, stop)))


def _last(items: dict[K, V]) -> dict[K, V]:
    return items if len(items) <= _REMEMBERED else dict(list(items.items())[-_REMEMBERED:])
