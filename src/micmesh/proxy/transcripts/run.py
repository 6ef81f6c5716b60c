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


class Run:
    def __init__(self, read: Read, generation: int = 0, skipped: Read | None = None) -> None:
        """It leaves out what earlier runs have `read`, or all that is to be `skipped`, if that is more."""
        run = f"{int(1000 * time.time()):011x}{secrets.token_hex(2)}"
        self._ids = (f"{run}-{number}" for number in count(1))
        self.read, self._generation = skipped or read, generation
        self._read_of: dict[str, Moments] = {}  # by stream
        self._worded_before = {key: Moments(its) for key, its in read.items()}
        self._anybodys = Moments(read.get(ANYBODYS, ()))
        self._skipped: set[tuple[int, float]] = set()  # frames by plan id and place, which stitching does not change
        self._unsettled = defaultdict[str, list[float]](list)  # by stream, in order: the other frames' places
        self._worded: set[tuple[str, float]] = set()  # those of them that a line has
        self._lines: dict[str, Line] = {}  # by their captions' ids

    def note(self, frame: Frame) -> None:
        """Each one as it was published, before the recogniser gets it."""
        if frame.stream not in self._read_of:
            self._read_of[frame.stream] = read_of(frame.stream, self.read)
        is_read = frame.captured_at in self._read_of[frame.stream]
        if is_read or (frame.is_anybodys and frame.captured_at in self._anybodys):  # the latter go into a silence
            self._skipped.add((plan_id_of(frame.stream), frame.captured_at))
        if not is_read:
            insort(self._unsettled[frame.stream], frame.captured_at)

    def is_read(self, frame: Frame) -> bool:
        return (plan_id_of(frame.stream), frame.captured_at) in self._skipped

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
        line = self._lines[caption.id] = self._numbered(caption, sources)
        if len(self._lines) > _RENAMED_AMONG:
            del self._lines[next(iter(self._lines))]
        return line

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
            sources += _sources(stream, [at for at in settled if (stream, at) not in self._worded])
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
