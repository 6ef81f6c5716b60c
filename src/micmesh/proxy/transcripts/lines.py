"""A transcript's lines as texts of the archive, and what a reader makes of those. It does no I/O.

Every frame that a recogniser has finished with is among the sources of a line, which is empty if it gave no words. So
sound that no served line names has yet to be read, whatever the reason: a captioner died, an outage was fetched later,
or an erasure took a line that had other frames too.
"""

import math
import re
from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Literal, NamedTuple, TypeAlias

import msgspec

from micmesh.archive.tiers.texts import LONGEST_S, Source, Text
from micmesh.client.lines import Caption, Word
from micmesh.common import MALFORMED
from micmesh.events import plan_id_of
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.verdict import FRAME_S, Verdicts, every_stream_of

Field: TypeAlias = Literal["text", "voice", "again"]  # the last has its sound read again, unless it is corrected
Read: TypeAlias = Mapping[str, Sequence[Moment]]  # the places of the frames that are done, by stream or by `PLAN-*`

_LONGEST_BYTES = 2**16
_EDGE_S = 0.25  # by which a line or a word may reach out of a span, and still be of it
_SHARED_S = 0.3  # two lines that have more of one talker's sound in common are two readings of it


@dataclass(frozen=True)
class Line(Caption):
    """Its id is its run's, a hyphen, and a number. Runs' ids rise with time. A silence has no stream."""

    sources: tuple[Source, ...] = ()  # of a final line
    revision: int = 0

    @property
    def run(self) -> str:
        return self.id.partition("-")[0]

    def packed(self) -> Text:
        return Text(self.id, self.revision, msgspec.msgpack.encode(replace(self, sources=())), self.sources)

    def within(self, start: float, stop: float) -> "Line":
        """With only the words of that span. Those of a corrected line have no times, and share out the line's."""
        if start - _EDGE_S <= self.start and self.end <= stop + _EDGE_S:
            return self
        pace_s = (self.end - self.start) / max(len(self.text), 1)
        words = self.words or [
            Word(self.start + pace_s * it.start(), self.start + pace_s * it.end(), it[0])
            for it in re.finditer(r" ?\S+", self.text)
        ]
        kept = tuple(it for it in words if start - _EDGE_S <= it.start < stop and start < it.end <= stop + _EDGE_S)
        text = "".join(it.text for it in kept).strip()
        return replace(self, start=max(self.start, start), end=min(self.end, stop), text=text, words=kept)

    def repeats(self, other: "Line") -> bool:
        """As when both sides of a split have captioned the room."""
        if not (shared_s := self.shared_s(other)):
            return False
        shorter_s = min(sum(it.last - it.first + FRAME_S for it in line.sources) for line in (self, other))
        return shared_s > min(_SHARED_S, shorter_s / 2)

    def shared_s(self, other: "Line") -> float:
        """Of one talker's sound, with a line of another run."""
        if self.run == other.run or plan_id_of(self.stream) != plan_id_of(other.stream):
            return 0.0
        shared = Moments(map(places_of, self.sources)) & map(places_of, other.sources)
        return sum(stop - start for start, stop in shared)


class Correction(NamedTuple):
    """It may repeat any of its line's words, so it has the line's sources, and is gone with it."""

    line: str  # the id
    field: Field
    value: str | None  # None gives the recogniser's back. An empty voice is nobody's.

    def packed(self, version: int, sources: tuple[Source, ...]) -> Text:
        return Text(f"{self.line}/{self.field}", version, msgspec.msgpack.encode(self), sources)

    def marker(self, version: int, sources: tuple[Source, ...]) -> Text:
        """What outlasts it, for any later reading of the same frames. That is emptied if staff changed the words."""
        wordless = self._replace(value=self.value and "") if self.field == "text" else self
        return Text(f"{self.line}/{self.field}/marker", version, msgspec.msgpack.encode(wordless), sources, True)

    def applied_to(self, line: Line) -> Line:
        if self.value is None:
            return line
        if self.field == "text":
            return replace(line, text=self.value, words=())
        return replace(line, voice=self.value, sure=bool(self.value))


def unpacked(text: Text, *, is_timed: bool = False) -> Line | Correction | None:
    """None if it is neither. A stolen gateway can write anything to its own room."""
    if len(text.body) > _LONGEST_BYTES:
        return None
    try:
        if "/" in text.key or text.is_wordless:
            return _decode_correction(text.body)
        fields = _decode_fields(text.body) | {"id": text.key, "sources": text.sources}
        if not is_timed:  # the words' times are most of the work, and only subtitles need them
            fields.pop("words", None)
        line = _decode_line(msgspec.msgpack.encode(fields))
    except MALFORMED:
        return None
    is_near = all(abs(it - text.sources[0].first) <= LONGEST_S for it in (line.start, line.end))
    return line if is_near else None


_decode_line, _decode_correction = msgspec.msgpack.Decoder(Line).decode, msgspec.msgpack.Decoder(Correction).decode
_decode_fields = msgspec.msgpack.Decoder(dict[str, msgspec.Raw]).decode


def places_of(source: Source) -> Moment:
    """Those of neighbouring sources join."""
    return source.first - 0.6 * FRAME_S, source.last + 0.6 * FRAME_S


def read_by(lines: Iterable[Line]) -> Read:
    """Words count for all of their talker's streams, since a gateway that takes over repeats some sound."""
    spans = defaultdict[str, list[Moment]](list)
    for line in lines:
        for it in line.sources:
            spans[every_stream_of(plan_id_of(it.stream)) if line.stream else it.stream].append(places_of(it))
    return {key: Moments(its).spans for key, its in spans.items()}


def read_of(stream: str, read: Read) -> Moments:
    return Moments([*read.get(stream, ()), *read.get(every_stream_of(plan_id_of(stream)), ())])


def is_served(text: Text, verdicts: Verdicts, date: float, meeting: str | None = None) -> bool:
    """If all of its sound is, and is that meeting's."""
    if text.is_wordless:
        return True
    is_its = meeting is None or all(verdicts.meeting_of(it[0], at) == meeting for it in text.sources for at in it[1:])
    return is_its and not any(verdicts.unserved(*it, date) for it in text.sources)


class Script:
    """Some texts, in any order, as a transcript."""

    def __init__(self, *, is_timed: bool = False) -> None:
        """Unless it `is_timed`, its lines lack their `words`."""
        self._is_timed = is_timed
        self._choice: list[Line] | None = None
        self.heard: dict[str, Line] = {}  # by id, as the recognisers gave them
        self._texts: dict[str, Text] = {}
        self._corrections = defaultdict[str, dict[Field, Correction]](dict)  # by line
        self._markers: dict[str, Correction] = {}  # by their texts' keys
        self._inheritance: dict[str, dict[Field, Correction]] | None = None
        self.first_at = math.inf  # the place of its oldest line's first frame

    def add(self, texts: Iterable[Text]) -> None:
        for text in texts:
            if (text.key not in self._texts or text > self._texts[text.key]) and (
                it := unpacked(text, is_timed=self._is_timed)
            ):
                self._texts[text.key], self._choice, self._inheritance = text, None, None
                if isinstance(it, Line):
                    self.heard[it.id] = it
                    self.first_at = min(self.first_at, *(source.first for source in text.sources))
                elif text.is_wordless:
                    self._markers[text.key] = it
                else:
                    self._corrections[it.line][it.field] = it

    def text_of(self, id: str) -> Text:
        return self._texts[id]

    def version_of(self, key: str) -> int:
        return self._texts[key].version if key in self._texts else 0

    def is_corrected(self, id: str) -> bool:
        return _has_any(self._corrections_of(id))

    def corrected(self, id: str) -> Line:
        line = self.heard[id]
        for correction in self._corrections_of(id).values():
            line = correction.applied_to(line)
        return line

    @property
    def lines(self) -> list[Line]:
        """Corrected, in order, and with those that staff have emptied."""
        return sorted((self.corrected(it.id) for it in self._chosen() if it.stream), key=lambda it: (it.start, it.id))

    @property
    def read(self) -> Read:
        return read_by(self._chosen())

    @property
    def marked(self) -> Read:
        """The frames of the lines that staff have corrected, even if an erasure has since taken the line."""
        return read_by(self._outline(key) for key, it in self._markers.items() if it.value is not None)

    @property
    def edited(self) -> list[Line]:
        """As they stand now, those that staff have corrected, even if they have undone that."""
        ids = (id for id, its in self._corrections.items() if its.keys() - {"again"})
        return [self.corrected(id) for id in dict.fromkeys([*ids, *self._inherited()]) if id in self.heard]

    @property
    def given_up(self) -> set[str]:
        """The ids of the lines whose sound is to be read again."""
        return {id for id, its in self._corrections.items() if "again" in its and not self.is_corrected(id)}

    @property
    def standing(self) -> list[Line]:
        """The others, as they were heard."""
        given_up = self.given_up
        return [it for it in self.heard.values() if it.id not in given_up]

    def _corrections_of(self, id: str) -> dict[Field, Correction]:
        return self._inherited().get(id, {}) | self._corrections.get(id, {})

    def _inherited(self) -> dict[str, dict[Field, Correction]]:
        """By line, from the markers of lost lines with which it shares a frame."""
        if self._inheritance is None:
            self._inheritance = {}
            lost = (key for key, it in self._markers.items() if it.line not in self.heard and it.value is not None)
            for key in sorted(lost, key=lambda it: (self.version_of(it), it)):
                outline, marker = self._outline(key), self._markers[key]
                near = (it for it in self.heard.values() if abs(it.start - outline.start) < 2 * LONGEST_S)
                for line in (it for it in near if it.stream and it.shared_s(outline) > FRAME_S / 2):
                    self._inheritance.setdefault(line.id, {})[marker.field] = marker
        return self._inheritance

    def _outline(self, key: str) -> Line:
        """What that marker tells of its line."""
        stream, at, _ = (sources := self._texts[key].sources)[0]
        return Line(at, at, stream, "", True, stream, id=self._markers[key].line, sources=sources)

    def _chosen(self) -> list[Line]:
        """Of two readings the earlier stands, unless staff have worked on the other. What only that one had is owed."""
        if self._choice is not None:
            return self._choice
        kept, silences = list[Line](), [it for it in self.standing if not it.stream]
        spoken = [it for it in self.standing if it.stream]
        worked_on = {id for id, its in self._corrections.items() if _has_any(its)}
        for line in sorted(spoken, key=lambda it: (it.id not in worked_on, it.run, it.start)):
            first, stop = (bisect_left(kept, at, key=_start) for at in (line.start - LONGEST_S, line.end))
            if line.id in worked_on or not any(it.end > line.start and it.repeats(line) for it in kept[first:stop]):
                insort(kept, line, key=_start)
        self._choice = kept + silences
        return self._choice


def _has_any(corrections: Mapping[Field, Correction]) -> bool:
    return any(it.value is not None for it in corrections.values())


def _start(line: Line) -> float:
    return line.start
