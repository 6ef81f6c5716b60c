"""A segment is a few events, named by their hash and filed in the page of the time at which their sound was captured.

The filing is the archive's whole index. A frame has one page, whoever stores it and however late, so reading, erasing
and repairing a span of time touch only that span's pages.

A frame that waits for its keepers is stored early, with its original in place of a `saved`, and again once it has one.
The room track is no stream and makes no events, so its frames lie beside the records, in segments of their own.
Audio is stored as the nodes coded it. A frame without those bytes, such as any of format 2 or 3, is stored as PCM.
"""

import hashlib
import math
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple, Protocol, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import astuple, replace

from micmesh.archive.summary import FRAME_S, Record, Summary
from micmesh.common import MALFORMED
from micmesh.dsp.codec.pcm import pcm_of
from micmesh.events import Frame, Gap, SameTalker, Saved, digest
from micmesh.orders.takes import is_room_track
from micmesh.orders.verdict import Verdict

PAGE_S = 15
PAGES_A_DAY = 86_400 // PAGE_S
LAST_PAGE = 2**40
_CRC_BYTES = 4
_CHECKED_FIELDS = 8  # of a label


class Judge(Protocol):
    """What erasing needs of `Verdicts`."""

    def of(self, stream: str, captured_at: float, /) -> Verdict | None: ...

    def gone(self, stream: str, first: float, last: float, /) -> Sequence[object]: ...


class Run(NamedTuple):
    """Consecutive frames of one stream."""

    stream: str
    first: int
    last: int
    reached_at: float  # `captured_at` of the last

    @property
    def seqs(self) -> range:
        return range(self.first, self.last + 1)


class Label(Struct, array_like=True, frozen=True):
    """What a server can tell of a segment without sending its audio."""

    name: bytes  # a hash of the segment as it was first stored, which erasing does not change
    earliest: float  # of the times by which its events are filed
    latest: float
    frames: int  # of two segments with one name, the one with fewer has been erased further
    audible: tuple[str, ...]  # the streams of those frames
    settled: tuple[Run, ...]  # the frames that have their `saved` here, or have been erased
    has_summary: bool
    has_notices: bool  # a plan, an end or a link
    stored_at: float = 0.0  # by the servers, if long after its own date
    count_s: float = 0.0  # only format 2 wrote it: how long its gateways had run when it was stored
    unsaved: tuple[Run, ...] = ()  # the frames that have their originals here
    # The room tracks of which every frame here has been erased. Those leave no gaps, so nothing else names their take.
    emptied: tuple[str, ...] = ()

    @property
    def page(self) -> int:
        return page_of(self.earliest)

    @property
    def dated_at(self) -> float:
        """No clock says that it is any newer."""
        return max(self.latest + FRAME_S, self.stored_at)

    @property
    def unstamped(self) -> tuple[object, ...]:
        """Without when it was stored, in which two copies may differ. So every version finds it intact."""
        return astuple(self)[:_CHECKED_FIELDS]

    @property
    def is_of_the_room_track(self) -> bool:
        return any(map(is_room_track, self.audible))

    def has_any_of(self, streams: Set[str]) -> bool:
        return not streams.isdisjoint([*self.audible, *(run.stream for run in self.settled)])

    def may_have_gone_frames(self, verdicts: Judge) -> bool:
        return any(verdicts.gone(stream, self.earliest, self.latest) for stream in self.audible)


class Original(NamedTuple):
    """A frame as keepers take it, from which any gateway can go on to save it. It is erased with the frame."""

    stream: str
    seq: int
    packed: bytes


class Coded(NamedTuple):
    """A frame's sound as it crossed the radio. It is erased with the frame."""

    stream: str
    seq: int
    audio: bytes
    clear: bytes | None = None  # no bytes is silence, and None means that the frame's own audio stands in


class TrackFrame(NamedTuple):
    """A frame of the room track: what one node's first microphone recorded. Orders reach it as a stream's frame."""

    stream: str  # see `room_track_of`
    captured_at: float
    node: int
    coded: bytes

    def decoded(self) -> bytes:
        """Returns its 16-bit samples, or no bytes if a gateway has stored something that is no frame."""
        try:
            return pcm_of(self.coded)
        except ValueError:
            return b""


class Contents(Struct, array_like=True, frozen=True):
    records: tuple[Record, ...]  # a gap's time is when its frame was captured
    summary: Summary | None = None
    originals: tuple[Original, ...] = ()
    coded: tuple[Coded, ...] = ()
    track: tuple[TrackFrame, ...] = ()

    def with_audio(self, audio_of: Callable[[bytes], bytes]) -> "Contents":
        """Replaces the audio of each frame that is coded."""
        audio = {(it.stream, it.seq): audio_of(it.audio) for it in self.coded if it.audio}
        records = (
            (at, replace(it, audio=audio[key]) if type(it) is Frame and (key := (it.stream, it.seq)) in audio else it)
            for at, it in self.records
        )
        return replace(self, records=tuple(records)) if audio else self


_OfAFrame = TypeVar("_OfAFrame", Original, Coded)
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Contents).decode


@dataclass(frozen=True, slots=True)
class Segment:
    label: Label
    body: bytes  # a checksum of the label and the contents, and then the contents

    @staticmethod
    def of(contents: Contents, times: Sequence[float], name: bytes | None = None) -> "Segment":
        packed = zlib.compress(_encode(contents.with_audio(lambda _: b"")), 1)
        frames = [event for _, event in contents.records if isinstance(event, Frame)]
        originals = {(it.stream, it.seq) for it in contents.originals}
        label = Label(
            name=name or hashlib.blake2b(_encode(max(times)) + packed, digest_size=12).digest(),
            earliest=float(min(times)),
            latest=float(max(times)),
            frames=len(frames) + len(contents.track),
            audible=tuple(sorted({frame.stream for frame in frames} | {frame.stream for frame in contents.track})),
            settled=_settled(contents.records),
            has_summary=contents.summary is not None,
            has_notices=any(not isinstance(event, Frame | Saved | Gap) for _, event in contents.records),
            unsaved=_runs((it.stream, it.seq, it.captured_at) for it in frames if (it.stream, it.seq) in originals),
        )
        return Segment(label, _checksum(label, packed) + packed)

    @property
    def is_intact(self) -> bool:
        return self.body[:_CRC_BYTES] == _checksum(self.label, self.body[_CRC_BYTES:])

    def contents(self) -> Contents:
        """A stolen gateway can store anything with a right checksum. What is malformed has nothing for a reader."""
        try:
            return self._unpacked().with_audio(pcm_of)
        except (zlib.error, *MALFORMED):
            return Contents(())

    def without_sound(self) -> Contents:
        """Returns the contents with coded frames left as they are, which is far quicker."""
        try:
            return self._unpacked()
        except (zlib.error, *MALFORMED):
            return Contents(())

    def checked(self) -> Contents | None:
        """With no stream's sound or `saved`, if each frame is as its `saved` says. That is far less to hold."""
        with suppress(zlib.error, *MALFORMED):
            contents = self._unpacked()
            coded = {it[:2]: it.audio for it in contents.coded}
            saves = {(it.stream, it.seq): it.digest for _, it in contents.records if type(it) is Saved}
            records = [it for it in contents.records if type(it[1]) is not Saved]
            for it in frames_in(records):
                pcm = pcm_of(coded.get(key := (it.stream, it.seq), b"")) or it.pcm
                if not saves.get(key) == it.digest == digest(*key, it.epoch, it.nodes, it.reference, it.degraded, pcm):
                    return None
            return Contents(tuple(records), contents.summary, track=contents.track)
        return None

    def _unpacked(self) -> Contents:
        """Coded frames are still without their samples."""
        return _decode(zlib.decompress(self.body[_CRC_BYTES:]))

    def erased(self, verdicts: Judge) -> "Segment":
        """Without the frames that are gone."""
        if not self.label.may_have_gone_frames(verdicts):
            return self
        contents = self._unpacked()  # or an erasure would pass over what it cannot read
        records = redacted(contents.records, lambda *frame: it if (it := verdicts.of(*frame)) and it.is_gone else None)
        track = tuple(frame for frame in contents.track if not _is_gone(frame, verdicts))
        if (records, track) == (contents.records, contents.track):
            return self
        label, rest = self.label, _contents(records, contents.summary, contents.originals, contents.coded)
        rest = replace(rest, track=track)
        erased = Segment.of(rest, (label.earliest, label.latest), label.name).stored(label.stored_at)
        emptied = {frame.stream for frame in contents.track} - {frame.stream for frame in track}
        return Segment(replace(erased.label, emptied=tuple(sorted({*label.emptied, *emptied}))), erased.body)

    def stored(self, at: float, late_s: float = 0.0) -> "Segment":
        """Sound that comes long after its date may be new, and dated by a wrong clock."""
        return Segment(replace(self.label, stored_at=at if at > self.label.latest + late_s else 0.0), self.body)


def page_of(unix_s: float) -> int:
    return math.floor(min(max(unix_s / PAGE_S, 0), LAST_PAGE))


def cut(
    records: Sequence[Record],
    summary: Summary | None,
    now: float,
    originals: Sequence[Original] = (),
    coded: Sequence[Coded] = (),
) -> list[Segment]:
    """One segment for each page, in order. A summary is filed by the time at which it is stored."""
    pages, times = defaultdict[int, list[Record]](list), defaultdict[int, list[float]](list)
    for filed_at, record in (*_early_takeovers(records), *filed(records)):
        pages[page_of(filed_at)].append(record)
        times[page_of(filed_at)].append(filed_at)
    if summary is not None:
        times[page_of(now)].append(now)
    coded = _faithful(coded, records)
    contents = {
        page: _contents(pages[page], summary if page == page_of(now) else None, originals, coded)
        for page in sorted(times)
    }
    return [Segment.of(it, times[page]) for page, it in contents.items()]


def cut_track(frames: Iterable[TrackFrame]) -> list[Segment]:
    """Returns one segment for each page and take of those frames."""
    parts = defaultdict[tuple[int, str], list[TrackFrame]](list)
    for frame in frames:
        parts[page_of(frame.captured_at), frame.stream].append(frame)
    return [
        Segment.of(Contents((), track=tuple(part)), [frame.captured_at for frame in part]) for part in parts.values()
    ]


def _is_gone(frame: TrackFrame, verdicts: Judge) -> bool:
    verdict = verdicts.of(frame.stream, frame.captured_at)
    return verdict is not None and verdict.is_gone


def _early_takeovers(records: Sequence[Record]) -> Iterator[tuple[float, Record]]:
    """A takeover is also filed with its successor's first frame, since a writer may die between two pages."""
    begins_at = {it.stream: it.captured_at for _, it in records if isinstance(it, Frame) and it.seq == 0}
    for at, event in records if begins_at else ():
        if isinstance(event, SameTalker) and event.takeover and page_of(begins_at.get(event.stream, at)) < page_of(at):
            yield begins_at[event.stream], (at, event)


def frames_in(records: Iterable[Record]) -> list[Frame]:
    """Nearly all else is a `saved`, for which `isinstance` takes three times as long to say no."""
    return [it for _, it in records if type(it) is not Saved and isinstance(it, Frame)]


def filed(records: Sequence[Record]) -> Iterator[tuple[float, Record]]:
    """Each record with the time by which it is filed. A `saved` is filed with its frame."""
    captured_at = {(it.stream, it.seq): it.captured_at for _, it in records if isinstance(it, Frame)}
    for at, event in records:
        yield captured_at.get((event.stream, event.seq), at) if isinstance(event, Frame | Saved) else at, (at, event)


def gap_for(event: Frame | Saved, verdict: Verdict) -> Gap:
    """Clients know no word but `deleted` for what a search or a person may yet spare, so that is marked `unsure`."""
    is_unsure = verdict.why == "deleted" and not verdict.is_gone
    return Gap(event.room, event.stream, event.seq, event.seq, verdict.why, unsure=is_unsure)


def redacted(records: Sequence[Record], judge: Callable[[str, float], Verdict | None]) -> tuple[Record, ...]:
    """The records with a gap in place of each frame that has a verdict, and without its `saved`."""
    gaps, kept = dict[tuple[str, int], Gap](), list[Record]()
    for frame in frames_in(records):
        if verdict := judge(frame.stream, frame.captured_at):
            gaps[frame.stream, frame.seq] = gap_for(frame, verdict)
    if not gaps:
        return tuple(records)
    for at, event in records:
        if not (isinstance(event, Frame | Saved) and (event.stream, event.seq) in gaps):
            kept.append((at, event))
        elif isinstance(event, Frame):
            kept.append((event.captured_at, gaps[event.stream, event.seq]))
    return tuple(kept)


def of_frames(parts: Sequence[_OfAFrame], records: Sequence[Record]) -> tuple[_OfAFrame, ...]:
    """Those whose frames are among the records."""
    frames = {(it.stream, it.seq) for it in frames_in(records)} if parts else ()
    return tuple([it for it in parts if it[:2] in frames])


def _contents(
    records: Sequence[Record], summary: Summary | None, originals: Sequence[Original], coded: Sequence[Coded]
) -> Contents:
    return Contents(tuple(records), summary, of_frames(originals, records), of_frames(coded, records))


def _faithful(coded: Sequence[Coded], records: Sequence[Record]) -> list[Coded]:
    """Coded bytes replace a frame's samples only if they give exactly those. An older release may have decoded it."""
    audio = {(it.stream, it.seq): it.audio for _, it in records if isinstance(it, Frame)}
    wanted = (it for it in coded if (it.audio or it.clear is not None) and (it.stream, it.seq) in audio)
    return [it if pcm_of(it.audio) == audio[it.stream, it.seq] else it._replace(audio=b"") for it in wanted]


def _settled(records: Sequence[Record]) -> tuple[Run, ...]:
    return _runs(
        (event.stream, event.seq if isinstance(event, Saved) else event.first, at)
        for at, (_, event) in filed(records)
        if isinstance(event, Saved | Gap)
    )


def _runs(places: Iterable[tuple[str, int, float]]) -> tuple[Run, ...]:
    runs: list[Run] = []
    for stream, seq, at in sorted(set(places)):
        follows = runs and (runs[-1].stream, runs[-1].last) == (stream, seq - 1)
        runs.append(Run(stream, runs.pop().first if follows else seq, seq, float(at)))
    return tuple(runs)


def _checksum(label: Label, packed: bytes) -> bytes:
    return zlib.crc32(packed, zlib.crc32(_encode(label.unstamped))).to_bytes(_CRC_BYTES)
