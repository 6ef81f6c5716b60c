"""A transcript as plain text, and as WebVTT and SRT of at most two lines of 42 characters, for at most 7 s."""

import heapq
import html
import itertools
import math
import unicodedata
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple, Protocol

import numpy as np
import regex

from micmesh.archive.deliverable import direction
from micmesh.common import timestamp
from micmesh.events import SOMEONE

_WIDTH, _ROWS = 42, 2
_SHARED_EVENLY = range(80, 110)  # between two cues, so that no word is left to flash up alone
_SHORTEST_S, _LONGEST_S = 0.8, 6.99  # so that it is 7 s at most once both ends are rounded
_READ_A_SECOND, _MOST_LAG_S = 25, 2.0
# A row may break after a space or an ideograph. Only a word that is longer than a row is cut, between graphemes.
_PIECE = regex.compile(r"(?:\p{Ps}*(?=\p{ea=W})\X[\p{Po}\p{Pe}]*|(?:[^\s\p{ea=W}]\p{M}*)+) ?")
_NO_TEXT = regex.compile(r"[\s\p{Cc}\p{Cs}\p{Noncharacter_Code_Point}]+")
# SRT has no escapes, and players take these for markup. So it gets characters that look like them.
_FOR_SRT = str.maketrans("<>{}\\", "\u2039\u203a()\u2216")


class _Word(Protocol):
    @property
    def start(self) -> float: ...
    @property
    def text(self) -> str: ...


class Line(_Word, Protocol):
    """Of a transcript. Its times are Unix times, and its `speaker` is a stream."""

    @property
    def end(self) -> float: ...
    @property
    def stream(self) -> str: ...
    @property
    def speaker(self) -> str: ...
    @property
    def sure(self) -> bool: ...
    @property
    def words(self) -> Sequence[_Word]: ...


class Utterance(NamedTuple):
    """Times are in seconds from the start of the sound files."""

    start_s: float
    end_s: float
    speaker: str
    text: str
    words: Sequence[tuple[float, str]] = ()  # with when each begins, if that is known


class Cue(NamedTuple):
    start_s: float
    end_s: float
    speaker: str
    rows: list[str]
    right_to_left: bool = False  # of its whole utterance

    @property
    def marked_rows(self) -> list[str]:
        return [direction.marked(row, right_to_left=self.right_to_left) for row in self.rows]


def utterances_of(lines: Iterable[Line], origin_at: float, name_of: Callable[[str], str]) -> list[Utterance]:
    return [
        Utterance(
            max(it.start - origin_at, 0),
            it.end - origin_at,
            name_of(it.speaker) if it.sure else SOMEONE,
            it.text,
            [(word.start - origin_at, word.text) for word in it.words],
        )
        for it in lines
        if it.text
    ]


def one_line(text: str) -> str:
    return str(_NO_TEXT.sub(" ", unicodedata.normalize("NFC", text))).strip()


def turns(utterances: Sequence[Utterance]) -> Iterator[tuple[str, str, str]]:
    """The time, the speaker and the words of each."""
    for speaker, own in itertools.groupby(utterances, lambda it: it.speaker):
        turn = list(own)
        yield timestamp(turn[0].start_s)[:-4], one_line(speaker), one_line(" ".join(it.text for it in turn))


def as_text(utterances: Sequence[Utterance]) -> str:
    return "\n".join(f"[{at}] {speaker}: {words}\n" for at, speaker, words in turns(utterances))


def as_webvtt(cues: Sequence[Cue]) -> str:
    blocks = (
        f"{timestamp(it.start_s)} --> {timestamp(it.end_s)}\n<v {_escaped(it.speaker)}>"
        + "".join(f"{_escaped(row)}\n" for row in it.marked_rows)
        for it in cues
    )
    return "\n".join(["WEBVTT\n", *blocks])


def as_srt(cues: Sequence[Cue]) -> str:
    blocks = (
        [str(number), f"{timestamp(it.start_s)} --> {timestamp(it.end_s)}".replace(".", ",")]
        + [row.translate(_FOR_SRT) for row in it.marked_rows]
        for number, it in enumerate(cues, 1)
    )
    return "".join("\n".join(block) + "\n\n" for block in blocks)


def cues_of(utterances: Sequence[Utterance], *, with_names: bool = False) -> list[Cue]:
    """At the times of their words, so those of people who talk at once overlap."""
    cues = list[Cue]()
    waiting = [(it.start_s, order, it, pieces) for order, it in enumerate(utterances) if (pieces := _timed(it))]
    heapq.heapify(waiting)
    while waiting:
        start_s, order, utterance, pieces = heapq.heappop(waiting)
        speaker, rows, width = one_line(utterance.speaker), [""], _room_in_a_row(utterance)
        if with_names and not (cues and cues[-1].speaker == speaker):
            rows = [f"{next(_cut(speaker, width - 1), '')}: "]
        left = len(rows[0]) + sum(_width(text) for _, text in itertools.islice(pieces, 3 * _WIDTH))
        enough = left / 2 if left in _SHARED_EVENLY else math.inf
        while pieces and pieces[0][0] < start_s + _LONGEST_S - _SHORTEST_S:
            if _width((rows[-1] + pieces[0][1]).rstrip()) > width:
                if len(rows) == _ROWS:
                    break
                rows.append("")
            rows[-1] += pieces.popleft()[1]
            if sum(map(_width, rows)) >= enough:
                break
        if pieces:
            heapq.heappush(waiting, (pieces[0][0], order, utterance, pieces))
        end_s = min(max(pieces[0][0] if pieces else utterance.end_s, start_s + 0.01), start_s + _LONGEST_S)
        rows = [row.strip() for row in rows if row.strip()]
        cues.append(Cue(start_s, end_s, speaker, rows, direction.is_right_to_left(utterance.text)))
    return cues


def cues_for_video(utterances: Sequence[Utterance]) -> list[Cue]:
    """With a name at each change, and one at a time. Only when they come faster than anyone reads do they overlap."""
    shown, free_s = list[tuple[Cue, float]](), 0.0
    for cue in cues_of(utterances, with_names=True):
        start_s = min(max(cue.start_s, free_s), cue.start_s + _MOST_LAG_S)
        free_s = start_s + max(sum(map(len, cue.rows)) / _READ_A_SECOND, _SHORTEST_S)
        shown.append((cue._replace(start_s=start_s), free_s))
    next_starts_s = [*(it.start_s for it, _ in shown), math.inf][1:]
    return [
        cue._replace(end_s=max(min(cue.end_s, next_s), read_s))
        for (cue, read_s), next_s in zip(shown, next_starts_s, strict=True)
    ]


def _room_in_a_row(utterance: Utterance) -> int:
    needs_marks = direction.needs_marks(utterance.speaker + utterance.text)
    return _WIDTH - direction.MARKS_A_ROW if needs_marks else _WIDTH


def _timed(utterance: Utterance) -> deque[tuple[float, str]]:
    """The pieces between which a row may break, with when each begins."""
    start_s, end_s, _, text, words = utterance
    width = _room_in_a_row(utterance)
    pieces = [part for it in _PIECE.findall(one_line(text)) for part in _cut(it, width)]
    known = [it for it in words if it[1]] or [(start_s, text)]
    known_s = np.maximum.accumulate([start_s, *(at_s for at_s, _ in known[1:]), end_s])
    times_s = np.interp(_shares(pieces), _shares([word for _, word in known]), known_s)
    return deque(zip(times_s[:-1].tolist(), pieces, strict=True))


def _shares(parts: Sequence[str]) -> list[float]:
    """How much of the whole text comes before each part, and then 1."""
    before = [0, *itertools.accumulate(len(it.strip()) for it in parts)]
    return [it / max(before[-1], 1) for it in before]


def _cut(text: str, width: int) -> Iterator[str]:
    part = ""
    for grapheme in [text] if _width(text.rstrip()) <= width else regex.findall(r"\X", text):
        for unit in [grapheme] if _width(grapheme.rstrip()) <= width else grapheme:
            if _width((part + unit).rstrip()) > width:
                yield part
                part = ""
            part += unit
    if part:
        yield part


def _width(text: str) -> int:
    """An ideograph takes two places, and an escape its own length, so a row fits however it is counted."""
    return len(_escaped(text)) + (not text.isascii() and sum(unicodedata.east_asian_width(it) in "WF" for it in text))


def _escaped(text: str) -> str:
    return html.escape(text, quote=False)
