"""What a meeting's readers see, and the small messages that keep their pages up to date. docs/api.md has the format."""

import secrets
from collections import deque
from typing import Any

import msgspec
from msgspec import Struct

from micmesh.proxy.meetings import Meeting

TICK_S = 0.5
_BYTES_A_TICK = 400  # 6.4 kbps, which leaves a reader under 10 with TLS, TCP and IP both ways
_HISTORY_LINES = 200


class Caption(Struct, frozen=True):
    """A line of `micmesh captions --json`."""

    start: float
    stream: str
    text: str
    final: bool


class CaptionBoard:
    """Finished lines are always sent. Drafts are sent as edits, and wait whenever they would exceed the budget."""

    def __init__(self) -> None:
        self._meeting_id: str | None = None
        self._lines = deque[tuple[str, int, str]](maxlen=_HISTORY_LINES)  # stream, start and text
        self._drafts: dict[str, str] = {}  # these two, and the header, are what readers have been sent
        self._header: dict[str, Any] = {"meeting": None, "names": {}}
        self._finished: list[Caption] = []
        self._unsent: dict[str, Caption] = {}  # drafts by stream, longest waiting first
        self._credit_bytes = 0
        self._edition = ""  # changes whenever a line is withdrawn

    def add(self, caption: Caption) -> None:
        if caption.final:
            self._unsent.pop(caption.stream, None)
            self._finished.append(caption)
        else:
            self._unsent[caption.stream] = caption

    def snapshot(self) -> bytes:
        drafts = {stream: (0, text) for stream, text in self._drafts.items()}
        return msgspec.json.encode(
            {"reset": True, "edition": self._edition, **self._header, "lines": list(self._lines), "drafts": drafts}
        )

    def tick(self, meeting: Meeting | None, has_failed: bool = False) -> bytes | None:
        """The next message for every reader, if anything has changed."""
        shown = {name for it in meeting.talkers.values() if not it.erased for name in it.streams} if meeting else set()
        known = meeting.names if meeting else {}
        is_reset = self._meeting_id != (meeting and meeting.id) or any(line[0] not in shown for line in self._lines)
        self._meeting_id = meeting.id if meeting else None
        if is_reset:
            self._lines = deque((line for line in self._lines if line[0] in shown), _HISTORY_LINES)
            self._drafts, self._edition = {}, secrets.token_hex(4)

        def belongs(caption: Caption) -> bool:
            if meeting is None or caption.start < meeting.opened_at - 1:
                return False
            if caption.stream not in known:
                meeting.talker_of(caption.stream)
                return True
            return caption.stream in shown

        finished, self._finished = list(filter(belongs, self._finished)), []
        self._unsent = {stream: draft for stream, draft in self._unsent.items() if belongs(draft)}
        message = self._header_changes(meeting, has_failed)
        if finished:
            message["lines"] = [(caption.stream, round(caption.start), caption.text) for caption in finished]
            self._lines.extend(line for line in message["lines"] if line[2])
            for caption in finished:
                self._drafts.pop(caption.stream, None)
        self._credit_bytes = min(self._credit_bytes, 0) + _BYTES_A_TICK - len(msgspec.json.encode(message))
        if edits := self._edits():
            message["drafts"] = edits
        return self.snapshot() if is_reset else msgspec.json.encode(message) if message else None

    def _header_changes(self, meeting: Meeting | None, has_failed: bool) -> dict[str, Any]:
        before, names = self._header, meeting.names if meeting else {}
        about = meeting and {"title": meeting.title, "state": meeting.state, "recogniser_failed": has_failed}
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
            if draft.text != (before := self._drafts.get(draft.stream, "")):
                kept = _common_length(before, draft.text)
                edits[draft.stream], self._drafts[draft.stream] = (kept, draft.text[kept:]), draft.text
                self._credit_bytes -= len(msgspec.json.encode({draft.stream: edits[draft.stream]}))
        return edits


def _common_length(one: str, other: str) -> int:
    differences = (at for at, pair in enumerate(zip(one, other, strict=False)) if pair[0] != pair[1])
    return next(differences, min(len(one), len(other)))
