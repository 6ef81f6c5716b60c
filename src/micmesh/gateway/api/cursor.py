"""One client's position in a room's history. Given events, even overlapping runs of them, it picks the new ones.

`from=` names only frames, but it also says when the client left: the client has seen every other event that was
published before its last frame. Until that frame has been reached, those other events are held undecided.
"""

import math
import re
from collections.abc import Collection, Mapping
from typing import Self

from msgspec.structs import replace

from micmesh.archive.log import Extent
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import End, Event, Frame, Gap, Groups, SameTalker, Saved
from micmesh.gateway.api.recent import Recent, extent_up_to, time_of
from micmesh.web.access import RefusalError

YOUNG_S = 10.0  # a client that joins a stream this soon after its birth is given all of it
_SLACK_S = 1.0
_MOST_UNDECIDED = 20_000  # over a minute's events with no frame of a stream that the client named: it had left by then

_POSITION = re.compile(r"([^:,]{1,64}):([0-9]{1,15})")


class GapError(Exception):
    """The events shown skip a frame that the client lacks, which was published after `since`."""

    def __init__(self, room: str, stream: str, seq: int, resumes: int, since: float) -> None:
        super().__init__(f"{stream}:{seq}")
        self.gap = Gap(room, stream, seq, resumes - 1, "damaged")
        self.since = since - _SLACK_S


class Cursor:
    def __init__(self, next_seq: dict[str, int], next_saved: dict[str, int] | None, epoch: int | None) -> None:
        self.named = frozenset(next_seq)
        self.ready: list[Event] = []  # what to send next; the caller empties it
        self._next_seq = next_seq
        self._next_saved = next_saved or {}
        self._told_saved = next_saved is not None
        self._told_epoch = epoch is not None
        self._epoch = -1 if epoch is None else epoch
        self._ended: set[str] = set()
        self._links: set[SameTalker] = set()
        self._left_at = -math.inf
        self._whole_if_born_after = math.inf
        self._undecided: list[tuple[Event, float]] | None = []
        # Until a frame that it lacks, it may have seen any `groups`: only the last cannot take it back an epoch.
        self._holds_groups = epoch is None
        self._held_groups: list[Event] = []
        self._held_gaps: dict[str, Gap] = {}  # by stream: a long gap comes in many pieces, and goes out as one
        self._is_at_present = False

    @classmethod
    def resuming(cls, query: Mapping[str, str]) -> Self:
        if not re.fullmatch(r"[0-9]{1,18}", query.get("epoch", "0")):
            raise RefusalError(400, "epoch= must be a whole number")
        next_saved = _positions(query, "saved") if "saved" in query else None
        return cls(_positions(query, "from"), next_saved, int(query["epoch"]) if "epoch" in query else None)

    @classmethod
    def joining(
        cls, extents: Mapping[str, Extent], groups: Groups | None, links: Collection[SameTalker], now: float
    ) -> Self:
        """A fresh client, which must be shown the last `YOUNG_S` of history."""
        old = {
            stream: extent.frames
            for stream, extent in extents.items()
            if extent.ended or extent.began_at < now - YOUNG_S
        }
        cursor = cls(old, dict(old), groups.epoch if groups else None)
        cursor.ready = [groups, *links] if groups else [*links]
        cursor._links = set(links)
        cursor._ended = {stream for stream, extent in extents.items() if extent.ended}
        cursor._undecided, cursor._holds_groups = None, False
        return cursor

    def look_back(self, recent: Recent) -> float:
        """The time from which a resuming client must be shown the room's history."""
        known = {stream: recent.extents[stream] for stream in self.named if stream in recent.extents}
        if not known:
            self._whole_if_born_after = -math.inf
            if self.named and recent.groups and not self._told_epoch:  # it has been here, and may have had any plan
                self._epoch = recent.groups.epoch - 1
            if self.named and recent.whole_at is None and recent.opened_at is not None:
                return recent.opened_at  # its streams are newer than the archive, and may yet be recovered
            self.named = frozenset()  # it has nothing that this room ever saved
            return -math.inf
        left_at = max(time_of(min(self._next_seq[stream], e.frames), e) for stream, e in known.items())
        since = self._whole_if_born_after = left_at - _SLACK_S
        for stream, extent in known.items():
            if (next_seq := self._next_seq[stream]) < extent.frames:
                since = min(since, time_of(next_seq, extent) - _SLACK_S)
            if (unsaved := self._next_saved.get(stream, next_seq)) < min(next_seq, extent.frames):
                # While the archive is away, a frame's `saved` may come minutes after it.
                earliest = recent.trimmed_until if recent.holds_saved(stream, unsaved) else -math.inf
                since = min(since, max(time_of(unsaved, extent) - _SLACK_S, earliest))
        return since

    def show(self, event: Event, published_at: float) -> None:
        """Raises GapError."""
        if self._undecided is None:
            if isinstance(event, Gap):
                self._show_gap(event, published_at)
            elif self._lacks(event, published_at):
                self._send(event)
            return
        named_frame = event if isinstance(event, Frame) and event.stream in self.named else None
        if named_frame and named_frame.seq < self._next_seq[named_frame.stream]:
            self._left_at = max(self._left_at, named_frame.emitted_at)
            return
        self._undecided.append((event, published_at))
        if named_frame or (isinstance(event, Frame) and not self.named) or len(self._undecided) > _MOST_UNDECIDED:
            self._settle()

    def forgo_groups_before(self, epoch: int) -> None:
        """Before older history is shown to a client that is already live. Unless it said, it may have had any plan."""
        if not self._told_epoch and not self._holds_groups:
            self._epoch = max(self._epoch, epoch - 1)

    def reach_present(self) -> None:
        """Says that all that has happened so far has been shown. Raises GapError."""
        self._settle()
        self._release_groups()
        self.ready += self._held_gaps.values()
        self._held_gaps, self._is_at_present = {}, True

    def skip(self, gap: Gap) -> None:
        """Gives the client a gap that begins at the frame which it lacks."""
        self._next_seq[gap.stream] = gap.last + 1
        held = self._held_gaps.pop(gap.stream, None)
        *whole, growing = held.followed_by(gap) if held else [gap]
        self.ready += whole
        if self._is_at_present:
            self.ready.append(growing)
        else:
            self._held_gaps[gap.stream] = growing

    def _show_gap(self, gap: Gap, published_at: float) -> None:
        born_at = published_at - gap.last * SLOT_S
        next_seq = self._next_of(gap.stream, gap.first, born_at)
        if next_seq is not None and gap.first > next_seq:
            raise GapError(gap.room, gap.stream, next_seq, gap.first, born_at + next_seq * SLOT_S)
        if next_seq is not None and gap.last >= next_seq:
            self.skip(replace(gap, first=next_seq))

    def _send(self, event: Event) -> None:
        if isinstance(event, Frame | End) and event.stream in self._held_gaps:
            self.ready.append(self._held_gaps.pop(event.stream))
        if isinstance(event, Groups) and self._holds_groups:
            self._held_groups = [event]
            return
        if isinstance(event, Frame):
            self._release_groups()
        self.ready.append(event)

    def _release_groups(self) -> None:
        self.ready += self._held_groups
        self._holds_groups, self._held_groups = False, []

    def _settle(self) -> None:
        """The client's last frame has been shown by now, if it ever will be."""
        undecided, self._undecided = self._undecided or [], None
        # A stream that the client must have met, that has ended, and that it does not name, is one it is done with.
        met = {e.stream for e, _ in undecided if isinstance(e, Frame) and e.emitted_at < self._left_at}
        self._ended |= {e.stream for e, _ in undecided if isinstance(e, End) and e.stream in met - self.named}
        for event, published_at in undecided:
            self.show(event, published_at)

    def _lacks(self, event: Frame | Saved | Groups | End | SameTalker, published_at: float) -> bool:
        if isinstance(event, Groups):
            is_news = event.epoch > self._epoch and (self._told_epoch or published_at >= self._left_at)
            self._epoch = max(self._epoch, event.epoch)
            return is_news
        if isinstance(event, Frame):
            return self._lacks_frame(event)
        if isinstance(event, SameTalker):
            is_news = event not in self._links and (self._told_saved or published_at >= self._left_at)
            self._links.add(event)
            return is_news
        next_seq = self._next_seq.get(event.stream)
        if next_seq is None:
            return False
        if event.seq >= next_seq:
            raise GapError(
                event.room, event.stream, next_seq, event.seq + 1, published_at - (event.seq - next_seq) * SLOT_S
            )
        maybe_unseen = self._told_saved or published_at >= self._left_at
        if isinstance(event, Saved):
            is_news = maybe_unseen and event.seq >= self._next_saved.get(event.stream, 0)
            if is_news:
                self._next_saved[event.stream] = event.seq + 1
            return is_news
        is_news = maybe_unseen and event.stream not in self._ended
        self._ended.add(event.stream)
        return is_news

    def _next_of(self, stream: str, met_at_seq: int, born_at: float) -> int | None:
        """The next frame that the client lacks. A stream that is new to it is given whole, or from where it is met."""
        if stream not in self._next_seq and stream not in self._ended:
            whole = born_at >= self._whole_if_born_after
            self._next_seq[stream] = self._next_saved[stream] = 0 if whole else met_at_seq
        return self._next_seq.get(stream)

    def _lacks_frame(self, frame: Frame) -> bool:
        extent = extent_up_to(frame)
        if (next_seq := self._next_of(frame.stream, frame.seq, extent.began_at)) is None:
            return False
        if frame.seq > next_seq:
            raise GapError(frame.room, frame.stream, next_seq, frame.seq, time_of(next_seq, extent))
        if frame.seq == next_seq:
            self._next_seq[frame.stream] += 1
        return frame.seq == next_seq


def _positions(query: Mapping[str, str], name: str) -> dict[str, int]:
    positions: dict[str, int] = {}
    for item in query[name].split(",") if query[name] else ():
        if not (match := _POSITION.fullmatch(item)) or match[1] in positions:
            raise RefusalError(400, f"{name}= must be STREAM:SEQ,... with each stream once, not {item[:80]!r}")
        positions[match[1]] = int(match[2])
    return positions
