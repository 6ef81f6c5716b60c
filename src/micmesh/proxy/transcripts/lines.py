"""A transcript's lines as texts of the archive, and the corrections of staff. It does no I/O.

Every frame that a recogniser has finished with is among the sources of a line, which is empty if it gave no words. So
sound that no served line names has yet to be read, whatever the reason: a captioner died, an outage was fetched later,
or an erasure took a line that had other frames too. So has the sound of a provisional line.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from difflib import SequenceMatcher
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

ANYBODYS = "*"  # in a `Read`: the frames of any stream that no head has judged
_LONGEST_BYTES = 2**16
_EDGE_S = 0.25  # by which a line or a word may reach out of a span, and still be of it
SHARED_S = 0.3  # two lines that have more of one talker's sound in common are two readings of it


@dataclass(frozen=True)
class Line(Caption):
    """Its id is its run's, a hyphen, and a number. Runs' ids rise with time. A silence has no stream."""

    sources: tuple[Source, ...] = ()  # of a final line
    revision: int = 0
    generation: int = 0  # how often its meeting had been transcribed again when its run began; -1 if not known
    is_uncompared: bool = False  # it is anybody's, and its run knew of no other run's line of that moment

    @property
    def run(self) -> str:
        return self.id.partition("-")[0]

    @property
    def moments(self) -> Moments:
        return Moments(map(places_of, self.sources))

    def packed(self) -> Text:
        return Text(self.id, self.revision, msgspec.msgpack.encode(replace(self, sources=())), self.sources)

    def within(self, start: float, stop: float) -> "Line":
        """With only the words of that span."""
        if start - _EDGE_S <= self.start and self.end <= stop + _EDGE_S:
            return self
        words = self.words or [Word(self.start, self.end, self.text)]
        kept = tuple(it for it in words if start - _EDGE_S <= it.start < stop and start < it.end <= stop + _EDGE_S)
        text = "".join(it.text for it in kept).strip()
        return replace(self, start=max(self.start, start), end=min(self.end, stop), text=text, words=kept)

    def reworded(self, text: str) -> "Line":
        """A word that stays keeps its time. A new one has all the time of those that it replaces, or lies between."""
        new = re.findall(r" ?\S+", text) if self.words else []
        plain = [[re.sub(r"\W", "", it).casefold() for it in its] for its in ((it.text for it in self.words), new)]
        words = list[Word]()
        for kind, first, stop, new_first, new_stop in SequenceMatcher(None, plain[0], plain[1], False).get_opcodes():
            old = self.words[first:stop] or self.words[max(first - 1, 0) : stop + 1]
            for index, word in enumerate(new[new_first:new_stop]):
                begins, ends = (old[index], old[index]) if kind == "equal" else (old[0], old[-1])
                words.append(Word(begins.start, ends.end, word))
        return replace(self, text=text, words=tuple(words))

    def repeats(self, other: "Line") -> bool:
        """As when both sides of a split have captioned the room."""
        if not (shared_s := self.shared_s(other)):
            return False
        shorter_s = min(sum(it.last - it.first + FRAME_S for it in line.sources) for line in (self, other))
        return shared_s > min(SHARED_S, shorter_s / 2)

    def may_double(self, earlier: "Line") -> bool:
        """Returns whether this may have the words that an earlier run was reading from another stream."""
        if not (self.is_uncompared and earlier.is_uncompared and earlier.run < self.run):
            return False
        is_another_stream = plan_id_of(self.stream) != plan_id_of(earlier.stream)
        return is_another_stream and seconds_of(self.moments & earlier.moments) > SHARED_S

    def shared_s(self, other: "Line") -> float:
        """Of one talker's sound, with a line of another run."""
        if self.run == other.run or plan_id_of(self.stream) != plan_id_of(other.stream):
            return 0.0
        return seconds_of(self.moments & other.moments)


class Correction(NamedTuple):
    """It may repeat any of its line's words, so it has the line's sources, and is gone with it."""

    line: str  # the id
    field: Field
    value: str | None  # None gives the recogniser's back. An empty voice is nobody's.
    is_sure: bool = True  # its line, as that was heard

    @property
    def wordless(self) -> "Correction":
        """For another reading of the same frames. That is emptied if staff changed the words."""
        return self._replace(value=self.value and "") if self.field == "text" else self

    def packed(self, version: int, sources: tuple[Source, ...]) -> Text:
        return Text(f"{self.line}/{self.field}", version, msgspec.msgpack.encode(self), sources)

    def marker(self, version: int, sources: tuple[Source, ...]) -> Text:
        """What outlasts it, for any later reading of the same frames."""
        return Text(f"{self.line}/{self.field}/marker", version, msgspec.msgpack.encode(self.wordless), sources, True)

    def applied_to(self, line: Line) -> Line:
        if self.value is None:
            return line
        if self.field == "text":
            return line.reworded(self.value)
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


def seconds_of(moments: Moments) -> float:
    return sum(stop - start for start, stop in moments)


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
