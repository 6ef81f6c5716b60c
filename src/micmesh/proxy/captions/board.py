"""What a meeting's readers see, and the small messages that update their pages. See docs/reference/live-api.md."""

import hashlib
import math
import secrets
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from itertools import chain, islice
from typing import Any

import msgspec

from micmesh.events import plan_id_of
from micmesh.orders.spans import Moments
from micmesh.orders.takes import label_of, take_of
from micmesh.proxy.meetings.hidden import Hidden
from micmesh.proxy.meetings.view import TEXT, MeetingView
from micmesh.proxy.transcripts.lines import Line

TICK_S = 0.5
_BYTES_A_TICK = 560  # 9 kbps
_OVERHEAD_BYTES = 160  # of a message, with TLS, TCP and IP both ways
_DRAFT_TICKS = (
    100  # a draft whose recogniser has died is then finished as it stands, since no other will go back so far
)
_HISTORY_LINES = 200  # for a new reader
_EDGE_S = 0.1  # by which a frame may reach across a meeting's opening or its close
CAUGHT_UP_S = 60.0  # a recogniser that goes on from an earlier one begins no further back
_KEPT_LINES = 5000  # as many as a page keeps


class Redaction:
    """Which captions must not be shown: those that overlap anything that has been erased, or is about to be.

    A caption has the id of the stream from before any takeover, so streams are compared by their plan ids.
    """

    def __init__(self, hidden: Sequence[Hidden]) -> None:
        spans = defaultdict[int, list[tuple[float, float]]](list)
        for it in hidden:
            spans[it.plan].append((it.start, it.stop))
        self._spans = {(str(plan_id), *span) for plan_id, its in spans.items() for span in its}
        self._moments = {plan_id: Moments(its) for plan_id, its in spans.items()}

    def spans_before(self, at: float) -> list[tuple[str, float, float]]:
        """Each with its plan id, and cut short at that time."""
        return sorted({(plan_id, start, min(stop, at)) for plan_id, start, stop in self._spans if start < at})

    def hides(self, caption: Line) -> bool:
        erased = (self._moments[it] for it in (-1, plan_id_of(caption.stream)) if it in self._moments)
        return any(moments.overlap(caption.start, caption.end) for moments in erased)


class CaptionBoard:
    """Finished lines are always sent. Drafts are sent as edits, and wait whenever they would exceed the budget."""

    def __init__(self, on_news: Callable[[], None] = lambda: None) -> None:
        self.hidden: Sequence[Hidden] = ()  # in the open meeting
        self.withdrawals: object = None  # it changes whenever the room's latest meeting loses any words
        self._last_shown: tuple[object, str] | None = None  # those, and the edition, while that meeting was open
        self.is_unsure = self._was_unsure = False  # the archive has not answered since the proxy started
        self.goes_on = False  # from an earlier recogniser's lines
        self._on_news = on_news
        self._ticks = 0
        self._drafted_at: dict[str, int] = {}  # by stream, in ticks
        self._revised: list[tuple[Line, Line]] = []  # as each was sent, and as it is now
        self._recalled: list[Line] = []
        self._corrected: dict[str, Line] = {}  # by id
        self._changes: list[str] = []  # the meeting's notes of corrections, which may be of older lines than it has
        self._applied: list[str] | None = None  # those notes, as they were when its lines last followed the store
        self._told_edition = ""  # that connected readers have
        self._has_withdrawn = False  # a line that readers have, for a correction of another reading
        self._meeting_id: str | None = None
        self._redaction = Redaction(())
        self._redacted_for: object = None  # until the first tick
        self._lines = deque[Line](maxlen=_KEPT_LINES)
        self._drafts: dict[str, Line] = {}  # these two, and the header, are what readers have been sent
        self._header: dict[str, Any] = {"meeting": None, "names": {}}
        self._finished: list[Line] = []
        self._unsent: dict[str, Line] = {}  # drafts by stream, longest waiting first
        self._credit_bytes = 0
        self._edition = ""  # changes whenever a line is withdrawn
        self._knows_from = math.inf  # readers may have older lines, from before a restart of the proxy

    @property
    def has_news(self) -> bool:
        return bool(self._finished or self._revised or (self._unsent and self._credit_bytes > 0))

    @property
    def awaits_words(self) -> bool:
        """Whether a phrase has begun whose final line has not been sent."""
        return bool(self._finished or self._unsent or self._drafts)

    @property
    def oldest_at(self) -> float:
        return min((it.start for it in self._lines), default=math.inf)

    def add(self, caption: Line) -> None:
        if caption.final:
            self._unsent.pop(caption.stream, None)
            recent = (*islice(reversed(self._lines), _HISTORY_LINES), *self._finished) if caption.sources else ()
            is_shown = _has_a_reading([*(it for it in recent if it.text), *self._corrected.values()], caption)
            is_shown |= caption.id in self._corrected  # the store gave it before a peer did
            self._finished.append(replace(caption, text="" if is_shown else caption.text, words=()))
        else:
            self._unsent[caption.stream] = caption if caption.sure else replace(caption, text="")
            self._drafted_at[caption.stream] = self._ticks
        self._on_news()

    def revise(self, line: Line, *, is_correction: bool = False) -> None:
        """Replaces the finished line that has its id. A correction replaces any reading of its sound, and stands."""
        if line.id in self._corrected and (line == self._corrected[line.id] or not is_correction):
            return
        if is_correction:
            self._corrected = {id: it for id, it in self._corrected.items() if not it.repeats(line)} | {line.id: line}
            self._withdraw_other_readings(line)
            self._recalled = [it for it in self._recalled if it.id != line.id and not it.repeats(line)] + [line]
        self._recalled = [line if it.id == line.id else it for it in self._recalled]
        self._finished = [line if it.id == line.id and it.text else it for it in self._finished]
        for place in [place for place, it in enumerate(self._lines) if it.id == line.id]:
            self._revised.append((self._lines[place], line))
            self._lines[place] = line
        self._on_news()

    def recall(self, lines: Sequence[Line]) -> None:
        """Takes stored lines. If it lacked any, readers get a snapshot."""
        self._recalled = [replace(it, words=()) for it in lines]

    def follow(self, edited: Sequence[Line], meeting: MeetingView) -> None:
        """Takes all the corrected lines that the store had when the meeting was so."""
        for line in edited:
            self.revise(line, is_correction=True)
        self._applied = _changes_of(meeting)

    def snapshot(self) -> bytes:
        lines = [_on_the_wire(it) for it in islice(reversed(self._lines), _HISTORY_LINES) if it.text][::-1]
        drafts = {stream: (0, draft.text) for stream, draft in self._drafts.items()}
        state = {"edition": self._readers_edition(), **self._header, "lines": lines, "drafts": drafts}
        return msgspec.json.encode({"reset": True, **state})

    def _readers_edition(self) -> str:
        """It outlasts the close, so that readers keep their lines until that meeting loses any."""
        if self._last_shown and not self._meeting_id:
            return self._last_shown[1]
        # So that a phone that was away drops the old words, whichever proxy it comes back to.
        corrected = self._changes, sorted((id, _on_the_wire(it)) for id, it in self._corrected.items())
        return _digest((self._edition, corrected))

    def tick(
        self,
        meeting: MeetingView | None,
        has_failed: bool = False,
        is_confirmed: bool = True,
        *,
        is_early: bool = False,
        languages: tuple[str, ...] = ("en",),
    ) -> bytes | None:
        """The next message for every reader, if anything has changed. `is_confirmed`: the room is as ordered.

        Call it every `TICK_S`. A call in between `is_early`, and adds nothing to the budget.
        """
        if not is_early:
            self._count_a_tick()
        self._changes = _changes_of(meeting) if meeting else []
        has_learnt, self._was_unsure = self._was_unsure and not self.is_unsure, self.is_unsure
        if is_reset := self._must_withdraw(meeting) or (has_learnt and len(self._lines) <= _HISTORY_LINES):
            erased = self._meeting_id, self._redaction.spans_before(math.inf)  # so that a restart leaves it the same
            edition = _digest(erased)
            self._edition = secrets.token_hex(8) if self.is_unsure or edition == self._edition else edition

        def belongs(caption: Line) -> bool:
            since = meeting.opened_at if meeting else math.inf
            return caption.start >= since - _EDGE_S and caption.end >= since + _EDGE_S

        finished, self._finished = _sorted_out(filter(belongs, self._finished), meeting)
        self._unsent = {draft.stream: draft for draft in _sorted_out(self._unsent.values(), meeting)[0]}
        finished = [
            replace(it, text="") if self._redaction.hides(it) else it for it in finished
        ]  # which ends its draft
        self._unsent = {it.stream: it for it in self._unsent.values() if belongs(it) and not self._redaction.hides(it)}
        is_reset |= self._take_the_recalled([it for it in self._recalled if belongs(it)], finished)
        message = self._header_changes(meeting, self._names(meeting, finished), has_failed, is_confirmed, languages)
        is_reset, self._has_withdrawn = is_reset or self._has_withdrawn, False
        revised, self._revised = [it for it in self._revised if not self._redaction.hides(it[1])], []
        is_reset |= any(new.text and not old.text for old, new in revised)  # readers have dropped that line
        revised += [(replace(it, voice=""), it) for it in finished if it.voice and it.text]
        if revised:
            message["revised"] = [[*map(_on_the_wire, it)] for it in revised]
        if finished:  # one talker's first line may be older than the last that an earlier proxy sent of another
            self._knows_from = min(self._knows_from, *(it.start + CAUGHT_UP_S * self.goes_on for it in finished))
            message["lines"] = [_on_the_wire(replace(it, voice="")) for it in finished]  # each ends its stream's draft
            self._lines.extend(caption for caption in finished if caption.text)
            for caption in finished:
                self._drafts.pop(caption.stream, None)
        edition = self._readers_edition()
        if is_reset or (meeting and edition != self._told_edition and self._changes == self._applied):
            message["edition_now"] = self._told_edition = edition
        self._credit_bytes -= len(msgspec.json.encode(message))
        if edits := self._edits():
            message["drafts"] = edits
        self._credit_bytes -= _OVERHEAD_BYTES * bool(message)
        if meeting:
            self._last_shown = self.withdrawals, edition
        elif self._last_shown and self._last_shown[0] != self.withdrawals:
            self._last_shown, is_reset = None, True
        return self.snapshot() if is_reset else msgspec.json.encode(message) if message else None

    def _count_a_tick(self) -> None:
        self._ticks, self._credit_bytes = self._ticks + 1, min(self._credit_bytes, 0) + _BYTES_A_TICK
        self._drafted_at = {it: at for it, at in self._drafted_at.items() if self._ticks < at + _DRAFT_TICKS}
        for stream in self._drafts.keys() - self._drafted_at.keys():
            draft = self._drafts[stream]  # after a takeover, its line may have come under another id of the stream
            its_talkers = (it for it in self._lines if it.stream != stream and _is_one_talkers(it, draft))
            has_a_line = any(it.start < draft.end and draft.start < it.end for it in its_talkers)
            self._finished.append(replace(draft, final=True, text="" if has_a_line else draft.text))

    def _withdraw_other_readings(self, line: Line) -> None:
        if not _has_a_reading([*self._lines, *self._finished, *self._recalled], line):
            return
        self._lines = deque((it for it in self._lines if not it.repeats(line)), _KEPT_LINES)
        self._finished = [replace(it, text="") if it.repeats(line) else it for it in self._finished]
        self._has_withdrawn = True

    def _take_the_recalled(self, recalled: list[Line], finished: list[Line]) -> bool:
        held = [*self._lines, *(it for it in finished if it.text)] if recalled else []
        known, self._recalled = {it.id for it in held}, []
        new = [it for it in recalled if it.id not in known and not self._redaction.hides(it)]
        if new := [it for it in new if not _has_a_reading(held, it)]:
            self._lines = deque(sorted([*new, *self._lines], key=lambda it: it.start), _KEPT_LINES)
        return bool(new)

    def _must_withdraw(self, meeting: MeetingView | None) -> bool:
        """Drops what readers may no longer see, and says whether they may have had any."""
        reasons = meeting and meeting.id, self.hidden
        if reasons == self._redacted_for:
            return False
        is_first = self._redacted_for is None
        unknown = self._redaction.spans_before(self._knows_from)
        self._redaction, self._redacted_for = Redaction(self.hidden), reasons
        may_hide_older = unknown != self._redaction.spans_before(self._knows_from)
        is_same, self._meeting_id = self._meeting_id == (meeting and meeting.id), meeting.id if meeting else None
        if not (is_same or is_first):  # it has seen this meeting open
            self._knows_from, self._corrected = -math.inf, {}
        count = len(self._lines) + len(self._drafts)
        self._lines = deque((it for it in self._lines if is_same and not self._redaction.hides(it)), _KEPT_LINES)
        self._drafts = {it.stream: it for it in self._drafts.values() if is_same and not self._redaction.hides(it)}
        return not is_same or may_hide_older or len(self._lines) + len(self._drafts) < count

    def _names(self, meeting: MeetingView | None, finished: Sequence[Line]) -> dict[str, str]:
        """Returns those that readers may have, by stream.

        If the meeting's beginning is hidden from them, as after it was private, so is whoever has no word since.
        """
        if meeting is None:
            return {}
        if not any(hidden.plan == -1 and hidden.start == 0 for hidden in self.hidden):
            return meeting.names
        lines = chain(self._lines, finished, self._drafts.values(), self._unsent.values())
        shown = {stream for line in lines if line.text for stream in (line.stream, line.speaker)}
        return {stream: name for stream, name in meeting.names.items() if stream in shown}

    def _header_changes(
        self,
        meeting: MeetingView | None,
        names: dict[str, str],
        has_failed: bool,
        is_confirmed: bool,
        languages: tuple[str, ...],
    ) -> dict[str, Any]:
        before = self._header
        about = meeting and {"title": meeting.title, "state": meeting.state, "recogniser_failed": has_failed}
        if about and not is_confirmed:
            about["confirmed"] = False
        if about and languages != ("en",):
            about["languages"] = languages
        if meeting and meeting.state == "closed":  # readers learn of that after its last words
            about = before["meeting"]
        self._header = {"meeting": about, "names": names}
        changes: dict[str, Any] = {}
        if self._header["meeting"] != before["meeting"]:
            changes["meeting"] = self._header["meeting"]
        if renamed := dict(names.items() - before["names"].items()):
            changes["names"] = renamed
        return changes

    def _edits(self) -> dict[str, tuple[int, str]]:
        """For each stream: how many characters of its draft to keep, and what follows them."""
        edits = {}
        while self._unsent and self._credit_bytes > 0:
            draft = self._unsent.pop(next(iter(self._unsent)))
            if draft.text != (before := self._drafts[draft.stream].text if draft.stream in self._drafts else ""):
                kept = _common_length(before, draft.text)
                edits[draft.stream], self._drafts[draft.stream] = (kept, draft.text[kept:]), draft
                self._credit_bytes -= len(msgspec.json.encode({draft.stream: edits[draft.stream]}))
        return edits


class BoardWithPoster(CaptionBoard):
    """It gives all its lines to a second board too, since the poster's readers may see less than the others."""

    def __init__(self, on_news: Callable[[], None] = lambda: None) -> None:
        super().__init__(on_news)
        self.poster = CaptionBoard()

    def add(self, caption: Line) -> None:
        super().add(caption)
        self.poster.add(caption)

    def revise(self, line: Line, *, is_correction: bool = False) -> None:
        super().revise(line, is_correction=is_correction)
        self.poster.revise(line, is_correction=is_correction)

    def recall(self, lines: Sequence[Line]) -> None:
        super().recall(lines)
        self.poster.recall(lines)

    def follow(self, edited: Sequence[Line], meeting: MeetingView) -> None:
        super().follow(edited, meeting)
        self.poster.follow((), meeting)  # `revise` has given it the lines


def _sorted_out(lines: Iterable[Line], meeting: MeetingView | None) -> tuple[list[Line], list[Line]]:
    """Returns the lines whose sound was recorded under one of the meeting's orders to listen, and the others.

    A recogniser that reads another proxy may be ahead of this one: after an unmute, or in the next meeting.
    """
    labels = {"", *(listen.label for listen in meeting.facts.listens)} if meeting else set()
    own, others = list[Line](), list[Line]()
    for line in lines:
        streams = line.stream, *(source.stream for source in line.sources)
        is_own = all(label_of(take_of(stream)) in labels for stream in streams)
        (own if is_own else others).append(line)
    return own, others


def _changes_of(meeting: MeetingView) -> list[str]:
    return sorted(text for key, text in meeting.notes.items() if key.startswith(TEXT))


def _has_a_reading(lines: Iterable[Line], line: Line) -> bool:
    """Whether one of them is another run's reading of its sound."""
    return any(it.end > line.start and it.start < line.end and it.repeats(line) for it in lines)


def _is_one_talkers(one: Line, other: Line) -> bool:
    return plan_id_of(one.stream) == plan_id_of(other.stream)


def _digest(it: object) -> str:
    return hashlib.sha256(msgspec.json.encode(it)).hexdigest()[:16]


def _on_the_wire(caption: Line) -> tuple[object, ...]:
    return caption.speaker, round(caption.start), caption.text, *[True] * (not caption.sure)


def _common_length(one: str, other: str) -> int:
    differences = (at for at, pair in enumerate(zip(one, other, strict=False)) if pair[0] != pair[1])
    return next(differences, min(len(one), len(other)))
