"""Turns a room's events into lines. It does no I/O: its caller has each task heard, and brings back what was heard.

A stream's draft is the words of all its phrases that are not yet final, so a talker's next words never wait for the
final pass. When the recogniser lags, drafts come less often, and then they stand as final. No phrase is skipped.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from micmesh.client.asr.engine import Request
from micmesh.client.asr.passes import Heard, Passes
from micmesh.client.attribution import Claims, ShownWords
from micmesh.client.drafts import Draft
from micmesh.client.lines import Caption, Renaming, Vocabulary, Word
from micmesh.client.phrasing import Phraser, Spoken
from micmesh.client.voices import Voices
from micmesh.common import RATE_HZ
from micmesh.events import End, Event, Frame, SameTalker, Talkers
from micmesh.stitching import Stitcher, published_id

_UPDATE_S = 0.32
_FOREIGN_UPDATE_S = 0.5  # Whisper drafts those, at three times the cost
_LONGEST_WAIT_S = 8.0  # of a drafted phrase for the final pass
_MOST_WAITING_S = 300.0  # of all finished phrases together, as after an outage


@dataclass(eq=False)
class _Line:
    id: str
    spoken: Spoken  # as far as it has been offered
    draft: Draft = field(default_factory=Draft)
    finished_at: float = math.inf  # by the room's newest frame
    is_drafting: bool = False
    is_finishing: bool = False

    @property
    def stream(self) -> str:
        return published_id(self.spoken.stream)


class Task(NamedTuple):
    blank: Caption  # which lacks only its words
    request: Request
    listed: tuple[str, ...]
    line: _Line

    def heard_by(self, passes: Passes) -> Heard:
        return passes.hear(self.request, self.listed, is_whole=self.blank.final)


class Captioner:
    def __init__(
        self,
        is_read: Callable[[Frame], bool] | None = None,
        vocabulary: Callable[[], Vocabulary] = Vocabulary,
        is_worded: Callable[[Frame], bool] | None = None,
    ) -> None:
        """`is_read` says that an earlier captioner is done with a stitched frame, `is_worded` that it gave a line."""
        self.talkers = Talkers()
        self._vocabulary = vocabulary
        self._stitcher = Stitcher()
        self._phraser = Phraser(is_read or (lambda _: False))
        self._claims, self._is_worded = Claims(), is_worded or (lambda _: False)
        self._shown = ShownWords()
        self._voices = Voices(self.talkers)
        self._open: dict[str, _Line] = {}  # by stitched stream
        self._finished: list[_Line] = []  # until their final captions
        self._languages: dict[str, str] = {}  # of each talker's last line
        self._newest_at = -math.inf

    def receive(self, published: Event) -> None:
        for event in self._stitcher.stitch(published):
            self.receive_stitched(event)

    def receive_stitched(self, event: Event) -> None:
        if isinstance(event, Frame):
            self._newest_at = max(self._newest_at, event.captured_at)
            if event.is_anybodys and self._is_worded(event):
                self._claims.extend(event)
            self._finish(event.stream, self._phraser.push(event))
        elif isinstance(event, End):
            self._finish(event.stream, self._phraser.end(event.stream))
        elif isinstance(event, SameTalker):
            self.talkers.add(SameTalker(event.room, published_id(event.stream), published_id(event.earlier)))

    def close(self) -> None:
        for event in self._stitcher.flush():
            self.receive_stitched(event)
        for stream in self._phraser.streams:
            self._finish(stream, self._phraser.end(stream))

    @property
    def settled_until(self) -> float:
        """No caption that is still to come starts before this, among the streams received so far."""
        return min([self._phraser.unfinished_from, *(it.spoken.start for it in self._finished)])

    @property
    def waiting(self) -> int:
        """The finished phrases that have no final caption yet."""
        return len(self._finished)

    def next_task(self, threads: int = 1) -> Task | None:
        """A finished phrase goes first, but a third of the threads are kept for drafts. Bring each task to `done`."""
        is_free = sum(it.is_finishing for it in self._finished) < max(1, threads * 2 // 3)
        return (self.next_final() if is_free else None) or self._next_draft()

    def next_final(self, *, is_returned_in_order: bool = False) -> Task | None:
        """A stream's phrases go one at a time, unless the caller brings tasks to `done` in the order that it got them.

        Anybody's phrases always do, since each may claim the next one's sound.
        """
        is_claiming, passed = any(it.is_finishing and not it.spoken.sure for it in self._finished), set[str]()
        for line in self._finished:
            if not line.is_finishing and line.stream not in passed and (line.spoken.sure or not is_claiming):
                line.is_finishing = True
                is_late = bool(line.draft.words) and self._newest_at - line.finished_at > _LONGEST_WAIT_S
                is_swamped = sum(len(it.spoken.samples) for it in self._finished) > _MOST_WAITING_S * RATE_HZ
                return self._task(line, is_draft=is_late or is_swamped)
            if not (line.is_finishing and is_returned_in_order):
                passed.add(line.stream)
        return None

    def done(self, task: Task, heard: Heard) -> list[Caption | Renaming]:
        blank, line = task.blank, task.line
        words: Sequence[Word] = [
            Word(blank.start + it.start, blank.start + it.end, it.text) for it in heard.reading.words
        ]
        if not blank.sure:  # anybody's words are left out if they were shown already
            words = self._shown.unshown(blank.start, blank.end, recognised := words)
            if blank.final and words:
                self._shown.add(blank.start, blank.end, recognised)
            if blank.final and recognised:  # with no words, another microphone may have heard it better
                self._claims.add(blank.start, task.request.samples)
        if blank.final:
            self._finished.remove(line)
            return [*self._final(task, heard, words), *self._draft_of(line.stream)]
        line.is_drafting = False
        if self._open.get(line.spoken.stream) is not line:  # it was cut meanwhile
            return []
        unsettled = len(heard.reading.words) - line.draft.note(heard.reading)
        has_grown = line.draft.grow(words[: max(0, len(words) - unsettled)], blank.end)
        return [*self._draft_of(line.stream)] if has_grown else []

    def finals(self, passes: Passes) -> Iterator[Caption | Renaming]:
        """Hears the finished phrases here and now, for a caller that needs no drafts."""
        while task := self.next_final():
            yield from self.done(task, task.heard_by(passes))

    def _finish(self, stream: str, phrases: list[Spoken]) -> None:
        if not phrases and stream in self._open and not self._phraser.is_speaking(stream):  # too little was left of it
            phrases = [self._open[stream].spoken._replace(samples=np.empty(0, np.float32))]
        for spoken in phrases:
            line = self._line_of(spoken)
            line.finished_at = self._newest_at
            self._finished.append(self._open.pop(stream))
            if line.draft.words and (spoken is not phrases[-1] or self._phraser.is_speaking(stream)):
                later = line.draft.split(spoken.end)
                end = max([spoken.end, *(it.end for it in later.words)])
                self._line_of(Spoken(stream, spoken.end, end, spoken.samples[:0], spoken.sure)).draft = later

    def _line_of(self, spoken: Spoken) -> _Line:
        line_id = f"{published_id(spoken.stream)}@{round(1000 * spoken.start)}"
        line = self._open.setdefault(spoken.stream, _Line(line_id, spoken))
        line.spoken = spoken
        return line

    def _next_draft(self) -> Task | None:
        update_s = _UPDATE_S if self._vocabulary().codes == ("en",) else _FOREIGN_UPDATE_S
        spoken = self._phraser.grown(update_s, lambda it: not (it in self._open and self._open[it].is_drafting))
        if spoken is None:
            return None
        line = self._line_of(spoken)
        line.is_drafting = True
        return self._task(line, is_draft=True)

    def _task(self, line: _Line, *, is_draft: bool) -> Task:
        (_, start, end, samples, sure), vocabulary = line.spoken, self._vocabulary()
        if not sure:
            start, samples = self._claims.unclaimed(start, samples)
            end = start + len(samples) / RATE_HZ
        talker, prefix = self.talkers.of(line.stream), line.draft.agreed if is_draft and sure else ()
        if line.draft.languages != vocabulary.languages:  # another engine may draft it now
            line.draft, prefix = Draft(line.draft.words, vocabulary.languages), ()
        last_language = self._languages.get(talker, "")
        request = Request(samples, vocabulary.codes, last_language, is_draft, prefix, vocabulary.written)
        blank = Caption(start, end, line.stream, "", line.is_finishing, talker, sure, line.id)
        return Task(blank, request, vocabulary.words, line)

    def _final(self, task: Task, heard: Heard, words: Sequence[Word]) -> list[Caption | Renaming]:
        blank, talker, language = task.blank, self.talkers.of(task.blank.stream), heard.reading.language
        blank = replace(blank, provisional=heard.is_provisional)
        if heard.is_draft:
            task.line.draft.grow(words, blank.end)
            words = task.line.draft.words
        times = np.round([(it.start, it.end) for it in words], 3).clip(blank.start, blank.end).tolist()
        words = tuple(Word(start, end, it.text) for (start, end), it in zip(times, words, strict=True))
        final = replace(blank, text=_text_of(words), talker=talker, language=language, words=words)
        if words:
            self._languages[talker] = language
        if heard.voiceprint is None or not blank.sure:
            return [final]
        renamings = self._voices.add(final, heard.voiceprint)
        voice = next((it.voice for it in renamings if it.id == final.id), "")
        return [replace(final, voice=voice), *(it for it in renamings if it.id != final.id)]

    def _draft_of(self, stream: str) -> Iterator[Caption]:
        """It has the id of the stream's oldest line, whose final caption will replace it."""
        lines = [it for it in (*self._finished, *self._open.values()) if it.stream == stream]
        if worded := [it for it in lines if it.draft.words]:
            text = _text_of([word for it in worded for word in it.draft.words])
            start, end = min(it.spoken.start for it in worded), max(it.spoken.end for it in worded)
            talker, sure = self.talkers.of(stream), all(it.spoken.sure for it in worded)
            yield Caption(start, end, stream, text, False, talker, sure, lines[0].id, worded[-1].draft.language)


def _text_of(words: Sequence[Word]) -> str:
    return "".join(it.text for it in words).strip()
