"""Makes one transcript of all the readings and corrections of a meeting's sound. It does no I/O.

A correction belongs to the sound of its line, and so to every other reading of that sound. Of one talker's moment one
line stands, and each of its fields has the latest correction of any of those readings. Corrected words fit only their
own line, so any other reading is emptied by them.
"""

import math
from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cached_property
from typing import NamedTuple

from micmesh.archive.tiers.texts import LONGEST_S, Text
from micmesh.events import SOMEONE, is_nameless, plan_id_of
from micmesh.orders.spans import Moments
from micmesh.orders.takes import take_of
from micmesh.orders.verdict import FRAME_S
from micmesh.proxy.transcripts.lines import (
    ANYBODYS,
    SHARED_S,
    Correction,
    Field,
    Line,
    Read,
    places_of,
    read_by,
    read_of,
    seconds_of,
    unpacked,
)


class _Edit(NamedTuple):
    version: int
    correction: Correction
    line: Line  # or only its outline, if an erasure has taken it


class Script:
    """Some texts, in any order, as a transcript."""

    def __init__(self, *, is_timed: bool = False) -> None:
        """Unless it `is_timed`, its lines lack their `words`."""
        self._is_timed = is_timed
        self.heard: dict[str, Line] = {}  # by id, as the recognisers gave them
        self._texts: dict[str, Text] = {}
        self._corrections: dict[str, Correction] = {}  # and their markers, by their texts' keys
        self._again: set[str] = set()  # ids of lines
        self.first_at = math.inf  # the place of its oldest line's first frame
        self.date = math.inf  # by which its texts had not expired

    def add(self, texts: Iterable[Text]) -> None:
        for text in texts:
            if (text.key not in self._texts or text > self._texts[text.key]) and (
                it := unpacked(text, is_timed=self._is_timed)
            ):
                self._texts[text.key] = text
                for cached in ("_edits", "_chosen"):
                    vars(self).pop(cached, None)
                if isinstance(it, Line):
                    self.heard[it.id] = it
                    self.first_at = min(self.first_at, *(source.first for source in text.sources))
                elif it.field == "again":
                    self._again.add(it.line)
                else:
                    self._corrections[text.key] = it

    def text_of(self, id: str) -> Text:
        return self._texts[id]

    @property
    def version(self) -> int:
        """That of its latest correction."""
        return max((self._texts[key].version for key in self._corrections), default=0)

    @property
    def generation(self) -> int:
        return max((it.generation for it in self.heard.values()), default=0)

    def is_corrected(self, id: str) -> bool:
        return bool(self._in_force(id))

    def corrected(self, id: str) -> Line:
        """The line that now stands for that one's sound."""
        line = self.heard[id]
        others = (it for it in self._chosen if it.stream and it.repeats(line))
        return self._applied(line if line in self._chosen else max(others, key=line.shared_s, default=line))

    @property
    def lines(self) -> list[Line]:
        """Corrected, in order, and with those that staff have emptied."""
        return sorted((self._applied(it) for it in self._chosen if it.stream), key=lambda it: (it.start, it.id))

    def attributed(self, line: Line, names: Mapping[str, str] | None = None) -> Line:
        """Returns a corrected line, as its stream's if that is a remark which has been named, merged or linked.

        `names` are the meeting's, by stream. With none, the caller calls a remark that has no name Someone itself.
        """
        has_a_talker = names is None or names.get(line.stream, SOMEONE) != SOMEONE
        is_by_its_stream = is_nameless(line.stream) and "voice" not in self._in_force(line.id)
        return replace(line, sure=True) if has_a_talker and is_by_its_stream else line

    @property
    def edited(self) -> list[Line]:
        """Those of `lines` whose sound staff have corrected, even if they have undone that."""
        return [it for it in self.lines if it.id in self._edits]

    @property
    def read(self) -> Read:
        """The sound that no recogniser need read any more."""
        return {
            **read_by(it for it in self._chosen if not it.provisional or self._own(it.id, "text")),
            ANYBODYS: self._anybodys().spans,
        }

    @property
    def shown(self) -> Read:
        """The sound that live captions must skip: what has any line, or has had one that staff corrected."""
        corrected = [it.line for it in self._every_edit() if it.correction.value is not None]
        return {**read_by([*self._chosen, *corrected]), ANYBODYS: self._anybodys().spans}

    @property
    def given_up(self) -> set[str]:
        """The ids of the lines whose sound is to be read again. A run that was under way at that order may add some."""
        counted = [
            (take_of(it.sources[0].stream), it.generation, it) for it in self.heard.values() if it.generation >= 0
        ]
        newest = {take: generation for take, generation, _ in sorted(counted, key=lambda it: it[1])}  # of one meeting
        skipped = Moments(at for it in self._every_edit() if not it.line.sure for at in it.line.moments)
        older = {it.id for take, its, it in counted if its < newest[take] and _is_read_anew(it, skipped)}
        return {id for id in self._again | older if not (self._own(id, "text") or self._own(id, "voice"))}

    @property
    def replaceable(self) -> list[Line]:
        """What transcribing again gives up. A nameless line beside a corrected one stays, since it is not read anew."""
        given_up, skipped = self.given_up, self._anybodys()
        return [it for it in self.heard.values() if it.id not in given_up and _is_read_anew(it, skipped)]

    def _anybodys(self) -> Moments:
        """The moments of corrected lines that no head has judged. Every unjudged stream may have their words."""
        unsure = (it for it in self._chosen if not it.sure and (self._own(it.id, "text") or self._own(it.id, "voice")))
        return Moments(moment for it in unsure for moment in it.moments)

    def _applied(self, line: Line) -> Line:
        for _, correction, _ in self._in_force(line.id).values():
            line = (correction if correction.line == line.id else correction.wordless).applied_to(line)
        return line

    def _own(self, id: str, field: Field) -> bool:
        """Whether the correction that is in force was made on that very line."""
        return (edit := self._in_force(id).get(field)) is not None and edit.line.id == id

    def _in_force(self, id: str) -> dict[Field, _Edit]:
        """The latest correction of each field, unless later ones have been undone on all the sound that it shares."""
        found, undone = dict[Field, _Edit](), defaultdict[Field, Moments](Moments)
        for edit in self._edits.get(id, ()):
            field = edit.correction.field
            if edit.correction.value is None:  # with a margin, since no two readings are cut quite alike
                undone[field] |= ((start - SHARED_S, stop + SHARED_S) for start, stop in edit.line.moments)
            elif (edit.line.moments & self.heard[id].moments) - undone[field]:
                found.setdefault(field, edit)
        return found

    def _every_edit(self) -> Iterator[_Edit]:
        """The latest first, and each before its marker."""
        for key in sorted(self._corrections, key=lambda it: (-self._texts[it].version, it)):
            text, correction = self._texts[key], self._corrections[key]
            start, end = min(it.first for it in text.sources), max(it.last for it in text.sources) + FRAME_S
            outline = Line(start, end, text.sources[0].stream, "", True, "", correction.is_sure, correction.line)
            yield _Edit(text.version, correction, self.heard.get(outline.id) or replace(outline, sources=text.sources))

    @cached_property
    def _edits(self) -> dict[str, list[_Edit]]:
        """By line, those that bear on its sound, the latest first."""
        spoken, edits = sorted((it for it in self.heard.values() if it.stream), key=_start), dict[str, list[_Edit]]()
        for edit in self._every_edit():
            for line in (it for it in _beside(edit.line, spoken) if self._bears_on(edit, it)):
                edits.setdefault(line.id, []).append(edit)
        return edits

    def _bears_on(self, edit: _Edit, line: Line) -> bool:
        (_, correction, corrected), is_lost = edit, edit.line.id not in self.heard
        if line.run == corrected.run:
            return line.id == corrected.id
        if plan_id_of(line.stream) != plan_id_of(corrected.stream):
            # Unjudged sound is on every stream. But it may be another person's, so it is only ever kept out.
            if line.sure or corrected.sure or correction.field != "text" or correction.value is None:
                return False
            line = replace(line, stream=corrected.stream)
        return line.shared_s(corrected) > FRAME_S / 2 if is_lost else line.repeats(corrected)

    @cached_property
    def _chosen(self) -> list[Line]:
        """One reading of each moment, and the silences. What only another reading had is owed.

        A line that is given up stands until its sound has been read again, since that sound may be lost.
        """
        given_up = self.given_up
        standing = self._with_doubles_provisional([it for it in self.heard.values() if it.id not in given_up])
        standing += (replace(it, provisional=True) for it in self.heard.values() if it.id in given_up and it.stream)
        kept, finally_read = list[Line](), read_by(it for it in standing if not it.provisional)

        def rank(it: Line) -> tuple[object, ...]:
            return not self._own(it.id, "text"), it.provisional, not self._own(it.id, "voice"), it.run, it.start

        def is_replaced(line: Line) -> bool:
            left = (Moments([places_of(it)]) - read_of(it.stream, finally_read) for it in line.sources)
            return not self._own(line.id, "text") and sum(map(seconds_of, left)) < FRAME_S

        for line in sorted((it for it in standing if it.stream and not (it.provisional and is_replaced(it))), key=rank):
            if not any(it.repeats(line) for it in _beside(line, kept)):
                insort(kept, line, key=_start)
        return kept + [it for it in standing if not it.stream]

    def _with_doubles_provisional(self, lines: list[Line]) -> list[Line]:
        """Returns those lines, with each that may double another as provisional, so that the two are compared."""
        uncompared = sorted((line for line in lines if line.is_uncompared and not line.provisional), key=_start)
        doubles = {line.id for line in uncompared if any(map(line.may_double, _beside(line, uncompared)))}
        doubles = {id for id in doubles if not (self._own(id, "text") or self._own(id, "voice"))}
        return [replace(line, provisional=True) if line.id in doubles else line for line in lines]


def _is_read_anew(line: Line, skipped: Moments) -> bool:
    return line.sure or not skipped & line.moments


def _beside(line: Line, ordered: Sequence[Line]) -> Iterator[Line]:
    """Those that overlap it in time."""
    first, stop = (bisect_left(ordered, at, key=_start) for at in (line.start - LONGEST_S, line.end + FRAME_S))
    return (it for it in ordered[first:stop] if it.end >= line.start)


def _start(line: Line) -> float:
    return line.start
