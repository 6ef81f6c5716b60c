"""A room in brief: its latest streams, links and plan. Summaries merge in any order, so anyone may write one."""

from collections.abc import Iterable, Mapping
from typing import TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from micmesh.events import RATE_HZ, End, Event, Frame, Groups, SameTalker, Saved
from micmesh.orders.spans import Moment, Moments

FRAME_S = 1024 / RATE_HZ
REMEMBERED = 256  # streams, and links
_MOST_TRACKED, _TRACKED_S = 64, 3600.0  # spans, and how far back. Nodes have no older sound.
_MOST_DRIFT = 200e-6  # of room time against Unix time

Record: TypeAlias = tuple[float, Event]  # with the Unix time of its publication


class Extent(Struct, array_like=True, frozen=True):
    """How far a stream has come."""

    began_at: float  # `captured_at` of its first frame
    reached_at: float  # `captured_at` of its last frame
    frames: int
    ended: bool = False
    published: int = 0  # frames, as its `end` or a takeover says; the last of them may not be stored
    emitted_from: float = 0.0  # the earliest `emitted_at` that is known of it, or 0
    rescued_at: float = 0.0  # when a gateway other than its own saved its first frame, or 0

    @staticmethod
    def up_to(seq: int, captured_at: float, emitted_from: float = 0.0) -> "Extent":
        return Extent(captured_at - seq * FRAME_S, captured_at, seq + 1, emitted_from=emitted_from)

    @property
    def whole(self) -> "Extent":
        """With the frames that were published and are not stored."""
        if self.published <= self.frames:
            return self
        return replace(self, reached_at=self.time_of(self.published - 1), frames=self.published)

    def time_of(self, seq: int) -> float:
        """Counts back from the last frame, so that recent times stay right however room time drifts."""
        return self.reached_at - (self.frames - 1 - seq) * FRAME_S

    def doubt_s(self, seq: int) -> float:
        """By how much `time_of` may be wrong."""
        return FRAME_S / 2 + abs(self.frames - 1 - seq) * FRAME_S * _MOST_DRIFT

    def merged(self, other: "Extent") -> "Extent":
        shorter, longer = (self, other) if self.frames <= other.frames else (other, self)
        ended, published = self.ended or other.ended, max(self.published, other.published)
        emitted_from = min(filter(None, (self.emitted_from, other.emitted_from)), default=0.0)
        rescued_at = max(self.rescued_at, other.rescued_at)
        return Extent(shorter.began_at, longer.reached_at, longer.frames, ended, published, emitted_from, rescued_at)


class Summary(Struct, frozen=True):
    streams: dict[str, Extent] = {}
    links: tuple[SameTalker, ...] = ()
    groups: Groups | None = None  # the one with the highest epoch
    frameless: tuple[str, ...] = ()  # successors that ended before their first frame
    tracked: tuple[Moment, ...] = ()  # the latest spans of which the room track has been stored

    @property
    def epoch(self) -> int:
        return self.groups.epoch if self.groups else -1

    def heard_until(self, now: float) -> float:
        """The end of the latest sound. A stream that is dated ahead of the present must not hide the others."""
        return max((it.reached_at + FRAME_S for it in self.streams.values() if it.reached_at < now), default=0.0)

    def merged(self, other: "Summary") -> "Summary":
        links = tuple(dict.fromkeys(self.links + other.links)) if other.links else self.links
        groups = other.groups if other.epoch > self.epoch else self.groups
        frameless = tuple(dict.fromkeys(self.frameless + other.frameless))
        streams, tracked = _latest(self.streams, other.streams), _latest_spans(self.tracked, other.tracked)
        return Summary(streams, links[-REMEMBERED:], groups, frameless[-REMEMBERED:], tracked)

    def with_track(self, captured_at: Iterable[float]) -> "Summary":
        """Returns the summary once the room track's frames of those times have been stored."""
        stored = tuple((at, at + FRAME_S) for at in captured_at)
        oldest = min(stored, default=(0.0, 0.0))[0] - _TRACKED_S  # not by the latest, whose date may have been ahead
        return replace(self, tracked=_latest_spans(tuple(span for span in self.tracked if span[1] > oldest), stored))

    def with_rescued(self, streams: Iterable[str], at: float) -> "Summary":
        """The first frames of those streams were saved then."""
        rescued = {it: replace(self.streams[it], rescued_at=at) for it in streams if it in self.streams}
        return replace(self, streams=self.streams | rescued)

    def after(self, events: Iterable[Event]) -> "Summary":
        lasts, emitted_from = dict[str, Frame](), dict[str, float]()
        links, groups, ends = list[SameTalker](), self.groups, list[tuple[str, int, bool]]()
        for event in [it for it in events if type(it) is not Saved]:
            match event:
                case Frame():
                    if event.stream not in lasts:
                        emitted_from[event.stream], lasts[event.stream] = event.emitted_at, event
                    elif event.seq > lasts[event.stream].seq:
                        lasts[event.stream] = event
                case End():
                    ends.append((event.stream, event.seq + 1, True))
                case SameTalker():
                    links.append(event)
                    ends.append((event.earlier, event.from_seq or 0, False))
                case Groups() if groups is None or event.epoch > groups.epoch:
                    groups = event
        streams = {name: Extent.up_to(it.seq, it.captured_at, emitted_from[name]) for name, it in lasts.items()}
        for stream, published, ended in ends:
            if extent := streams.get(stream) or self.streams.get(stream):
                streams[stream] = extent.merged(replace(extent, ended=ended, published=published))
        frameless = tuple(stream for stream, published, ended in ends if ended and not published)
        return self.merged(Summary(streams, tuple(links), groups, frameless))


def _latest_spans(some: tuple[Moment, ...], others: tuple[Moment, ...]) -> tuple[Moment, ...]:
    if not others:
        return some
    return tuple(Moments([*some, *others], joined_within_s=FRAME_S / 2).spans[-_MOST_TRACKED:])


def _latest(some: Mapping[str, Extent], others: Mapping[str, Extent]) -> dict[str, Extent]:
    streams = {**some, **{stream: it.merged(some.get(stream, it)) for stream, it in others.items()}}
    if len(streams) > REMEMBERED:
        return dict(sorted(streams.items(), key=lambda item: item[1].reached_at)[-REMEMBERED:])
    return streams
