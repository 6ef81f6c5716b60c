"""One run of a recogniser: it names the frames that each caption came from, and those that gave no words."""

import secrets
import time
from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import count

from micmesh.archive.tiers.texts import LONGEST_S, Source
from micmesh.client.lines import Caption, Renaming
from micmesh.events import Frame, plan_id_of
from micmesh.orders.spans import Moments
from micmesh.orders.verdict import FRAME_S, every_stream_of
from micmesh.proxy.transcripts.lines import ANYBODYS, Line, Read, read_of

_RENAMED_AMONG = 5000  # of the last lines
_ABREAST_S = 0.5  # by which one live stream may trail another


class Run:
    def __init__(self, read: Read, generation: int = 0, skipped: Read | None = None) -> None:
        """It leaves out what earlier runs have `read`, or all that is to be `skipped`, if that is more."""
        run = f"{int(1000 * time.time()):011x}{secrets.token_hex(2)}"
        self._ids = (f"{run}-{number}" for number in count(1))
        self.read, self._generation = skipped or read, generation
        self._read_of: dict[str, Moments] = {}  # by stream
        self._worded_before = {key: Moments(its) for key, its in read.items() if key.endswith("-*")}  # by `PLAN-*`
        self._anybodys = Moments(read.get(ANYBODYS, ()))
        self._awaited = dict(self._worded_before)  # the part of that whose frames this run has yet to be given
        self._postponed: set[tuple[int, float]] = set()  # those of the skipped frames that a later run must read
        self._skipped: set[tuple[int, float]] = set()  # frames by plan id and place, which stitching does not change
        self._unsettled = defaultdict[str, list[float]](list)  # by stream, in order: the other frames' places
        self._worded: set[tuple[str, float]] = set()  # those of them that a line has
        self._lines: dict[str, Line] = {}  # by their captions' ids

    def await_nothing(self) -> None:
        """For a run that gets every surviving frame in order of capture, and so has no cause to postpone any."""
        self._awaited = {}

    def note(self, frame: Frame) -> None:
        """Each one as it was published, before the recogniser gets it."""
        self._stop_awaiting(frame)
        if frame.stream not in self._read_of:
            self._read_of[frame.stream] = read_of(frame.stream, self.read)
        is_read = frame.captured_at in self._read_of[frame.stream]
        if is_read or (frame.is_anybodys and frame.captured_at in self._anybodys):  # the latter go into a silence
            self._skipped.add((plan_id_of(frame.stream), frame.captured_at))
        if not is_read:
            insort(self._unsettled[frame.stream], frame.captured_at)

    def _stop_awaiting(self, frame: Frame) -> None:
        talker = every_stream_of(plan_id_of(frame.stream))
        around = frame.captured_at - _ABREAST_S, frame.captured_at + _ABREAST_S
        if talker in self._awaited and self._awaited[talker].overlap(*around):
            self._awaited[talker] -= [around]

    def is_read(self, frame: Frame) -> bool:
        """Returns whether the recogniser must leave a stitched frame out.

        An unjudged frame may have the words of an earlier run's line, and only that line's frames can show it. Until
        they have come it is postponed: it goes into no line and no silence, so that the transcript reads it later.
        """
        place = plan_id_of(frame.stream), frame.captured_at
        may_repeat_a_line = frame.is_anybodys and any(frame.captured_at in spans for spans in self._awaited.values())
        if may_repeat_a_line and place not in self._skipped:
            self._skipped.add(place)
            self._postponed.add(place)
        return place in self._skipped

    def is_worded(self, frame: Frame) -> bool:
        """By an earlier run. A silence does not count, since another microphone may have heard more."""
        return frame.captured_at in self._worded_before.get(every_stream_of(plan_id_of(frame.stream)), ())

    def line_of(self, caption: Caption) -> Line:
        if not (caption.final and (caption.text or caption.provisional)):
            return Line(**vars(caption))
        sources = list[Source]()
        for stream, places in self._unsettled.items():
            if plan_id_of(stream) == plan_id_of(caption.stream):
                its = places[bisect_right(places, caption.start - FRAME_S) : bisect_left(places, caption.end)]
                its = [at for at in its if (plan_id_of(stream), at) not in self._skipped]
                self._worded.update((stream, at) for at in its)
                sources += _sources(stream, its)
        if not caption.text:  # its frames are in no line and no silence, and so are still owed
            return Line(**vars(caption))
        is_uncompared = not (caption.sure or self._knows_a_line_beside(caption))
        line = self._lines[caption.id] = replace(self._numbered(caption, sources), is_uncompared=is_uncompared)
        if len(self._lines) > _RENAMED_AMONG:
            del self._lines[next(iter(self._lines))]
        return line

    def _knows_a_line_beside(self, caption: Caption) -> bool:
        """Returns whether an earlier run's line of another talker, which this run was told of, overlaps that one."""
        own = every_stream_of(plan_id_of(caption.stream))
        others = (spans for talker, spans in self._worded_before.items() if talker != own)
        return any(spans.overlap(caption.start, caption.end) for spans in others)

    def renamed(self, renaming: Renaming) -> list[Line]:
        """That line anew, if this changes it."""
        if (line := self._lines.get(renaming.id)) is None or line.voice == renaming.voice:
            return []
        self._lines[renaming.id] = replace(line, voice=renaming.voice, revision=line.revision + 1)
        return [self._lines[renaming.id]]

    def silences(self, until: float) -> list[Line]:
        """Call it once no caption that starts before then is still to come."""
        sources = list[Source]()
        for stream, places in [*self._unsettled.items()]:
            settled = places[: bisect_right(places, until - FRAME_S)]
            wordless = [at for at in settled if (stream, at) not in self._worded]
            sources += _sources(stream, [at for at in wordless if (plan_id_of(stream), at) not in self._postponed])
            self._worded -= {(stream, at) for at in settled}
            del places[: len(settled)]
            if not places:
                del self._unsettled[stream]
        return [self._numbered(Caption(it.first, it.last, "", "", True, ""), [it]) for it in sources]

    def _numbered(self, caption: Caption, sources: Iterable[Source]) -> Line:
        return replace(Line(**vars(caption)), id=next(self._ids), sources=tuple(sources), generation=self._generation)


def _sources(stream: str, places: Iterable[float]) -> Iterator[Source]:
    source = None
    for at in places:
        if source and (at > source.last + 1.5 * FRAME_S or at > source.first + LONGEST_S / 4):
            yield source
            source = None
        source = Source(stream, source.first if source else at, at)
    yield from filter(None, [source])
