"""What a meeting's readers see, and the small messages that keep their pages up to date. docs/api.md has the format."""

import hashlib
import math
import secrets
from collections import defaultdict, deque
from collections.abc import Sequence
from itertools import islice
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from micmesh.events import plan_id_of
from micmesh.orders.spans import Moments
from micmesh.proxy.meetings.hidden import Hidden
from micmesh.proxy.meetings.view import MeetingView

TICK_S = 0.5
_BYTES_A_TICK = 400  # 6.4 kbps, which leaves a reader under 10 with TLS, TCP and IP both ways
_HISTORY_LINES = 200  # for a new reader
_EDGE_S = 0.1  # by which a frame may reach across a meeting's opening or its close
CAUGHT_UP_S = 60.0  # a recogniser that goes on from an earlier one begins no further back
_KEPT_LINES = 5000  # as many as a page keeps


class Caption(Struct, frozen=True):
    """A line of `micmesh captions --json`."""

    start: float
    end: float
    stream: str
    text: str
    final: bool
    sure: bool = True

    @property
    def doubt(self) -> tuple[bool, ...]:
        """What a line has after its text, if its words may be anybody's."""
        return () if self.sure else (True,)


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

    def hides(self, caption: Caption) -> bool:
        erased = (self._moments[it] for it in (-1, plan_id_of(caption.stream)) if it in self._moments)
        return any(moments.overlap(caption.start, caption.end) for moments in erased)


class CaptionBoard:
    """Finished lines are always sent. Drafts are sent as edits, and wait whenever they would exceed the budget."""

    def __init__(self) -> None:
        self.hidden: Sequence[Hidden] = ()  # in the open meeting
        self.is_unsure = self._was_unsure = False  # the archive has not answered since the proxy started
        self.goes_on = False  # from an earlier recogniser's lines
        self.just_sent: Sequence[Caption] = ()  # the finished lines of the last tick
        self._meeting_id: str | None = None
        self._redaction = Redaction(())
        self._redacted_for: object = None  # until the first tick
        self._lines = deque[Caption](maxlen=_KEPT_LINES)
        self._drafts: dict[str, Caption] = {}  # these two, and the header, are what readers have been sent
        self._header: dict[str, Any] = {"meeting": None, "names": {}}
        self._finished: list[Caption] = []
        self._unsent: dict[str, Caption] = {}  # drafts by stream, longest waiting first
        self._credit_bytes = 0
        self._edition = ""  # changes whenever a line is withdrawn
        self._knows_from = math.inf  # readers may have older lines, from before a restart of the proxy

    def add(self, caption: Caption) -> None:
        if caption.final:
            self._unsent.pop(caption.stream, None)
            self._finished.append(caption)
        else:
            self._unsent[caption.stream] = caption if caption.sure else replace(caption, text="")

    def end_drafts(self) -> None:
        """Finishes every draft as it stands. Call it when their recogniser has gone, since no other will."""
        finished = {it.stream for it in self._finished}
        unfinished = {stream: it for stream, it in self._drafts.items() if stream not in finished} | self._unsent
        for draft in unfinished.values():
            self.add(replace(draft, final=True))

    def snapshot(self) -> bytes:
        lines = [_on_the_wire(it) for it in islice(reversed(self._lines), _HISTORY_LINES)][::-1]
        drafts = {stream: (0, draft.text) for stream, draft in self._drafts.items()}
        state = {"edition": self._edition, **self._header, "lines": lines, "drafts": drafts}
        return msgspec.json.encode({"reset": True, **state})

    def tick(self, meeting: MeetingView | None, has_failed: bool = False, is_confirmed: bool = True) -> bytes | None:
        """The next message for every reader, if anything has changed. `is_confirmed`: the room is as ordered."""
        has_learnt, self._was_unsure = self._was_unsure and not self.is_unsure, self.is_unsure
        if is_reset := self._must_withdraw(meeting) or (has_learnt and len(self._lines) <= _HISTORY_LINES):
            erased = self._meeting_id, self._redaction.spans_before(math.inf)  # so that a restart leaves it the same
            edition = hashlib.sha256(msgspec.json.encode(erased)).hexdigest()[:16]
            self._edition = secrets.token_hex(8) if self.is_unsure or edition == self._edition else edition

        def belongs(caption: Caption) -> bool:
            since = meeting.opened_at if meeting else math.inf
            return caption.start >= since - _EDGE_S and caption.end >= since + _EDGE_S

        finished, self._finished = list(filter(belongs, self._finished)), []
        finished = [
            replace(it, text="") if self._redaction.hides(it) else it for it in finished
        ]  # which ends its draft
        self._unsent = {it.stream: it for it in self._unsent.values() if belongs(it) and not self._redaction.hides(it)}
        message = self._header_changes(meeting, has_failed, is_confirmed)
        self.just_sent = finished
        if finished:  # one talker's first line may be older than the last that an earlier proxy sent of another
            self._knows_from = min(self._knows_from, *(it.start + CAUGHT_UP_S * self.goes_on for it in finished))
            message["lines"] = list(map(_on_the_wire, finished))
            self._lines.extend(caption for caption in finished if caption.text)
            for caption in finished:
                self._drafts.pop(caption.stream, None)
        self._credit_bytes = min(self._credit_bytes, 0) + _BYTES_A_TICK - len(msgspec.json.encode(message))
        if edits := self._edits():
            message["drafts"] = edits
        return self.snapshot() if is_reset else msgspec.json.encode(message) if message else None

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
            self._knows_from = -math.inf
        count = len(self._lines) + len(self._drafts)
        self._lines = deque((it for it in self._lines if is_same and not self._redaction.hides(it)), _KEPT_LINES)
        self._drafts = {it.stream: it for it in self._drafts.values() if is_same and not self._redaction.hides(it)}
        return not is_same or may_hide_older or len(self._lines) + len(self._drafts) < count

    def _header_changes(self, meeting: MeetingView | None, has_failed: bool, is_confirmed: bool) -> dict[str, Any]:
        before, names = self._header, meeting.names if meeting else {}
        about = meeting and {"title": meeting.title, "state": meeting.state, "recogniser_failed": has_failed}
        if about and not is_confirmed:
            about["confirmed"] = False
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


def _on_the_wire(caption: Caption) -> tuple[object, ...]:
    return caption.stream, round(caption.start), caption.text, *caption.doubt


def _common_length(one: str, other: str) -> int:
    differences = (at for at, pair in enumerate(zip(one, other, strict=False)) if pair[0] != pair[1])
    return next(differences, min(len(one), len(other)))
