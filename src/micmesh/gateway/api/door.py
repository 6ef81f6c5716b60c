"""Judges each frame as it leaves for one client. A gap stands for whatever is not served, and for its `saved`."""

import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from aiohttp import WSCloseCode

from micmesh.archive.exchange import Holds
from micmesh.archive.segment import gap_for
from micmesh.archive.summary import Record
from micmesh.events import Event, Frame, Gap, Groups, Saved
from micmesh.gateway.api.bookmark import YOUNG_S
from micmesh.gateway.api.recent import Recent
from micmesh.orders.verdict import Verdict
from micmesh.web.access import DropError

_JUST_NOW_S = YOUNG_S + 1  # a client that lacks no older frame has joined a young stream, or met a takeover
_FETCHED_S = 1.0
_MOMENT_S = 0.001
_MOST_UNSENT = 4096  # frames: more than a socket's buffers hold


@dataclass(frozen=True, slots=True)
class HistoryLimit:
    """What a client's token allows."""

    since: float = -math.inf  # the time of the oldest frame
    meeting: str | None = None  # of sound from before the client came, it gets only this one's


class Door:
    def __init__(self, recent: Recent, unix_s: Callable[[], float], limit: HistoryLimit | None = None) -> None:
        self._recent, self._verdicts = recent, recent.verdicts
        self._date: Callable[[], float] = lambda: recent.date(unix_s())
        self._limit = limit or HistoryLimit()
        self._came_at = unix_s()
        self._passed_over = Holds()
        self._never_served: dict[tuple[str, int], float] = {}  # with when each was captured
        self._news_from: dict[str, int] = {}  # by own stream, the first frame that was published since it came
        self._written = deque[tuple[str, float]](maxlen=_MOST_UNSENT)

    def note(self, frame: Frame) -> None:
        """A client that is past a frame which was withheld from the first has had a gap, and is owed no `saved`."""
        captured_at, just_before_it_left = frame.captured_at, frame.emitted_at - _MOMENT_S
        if self._verdict(frame.stream, captured_at) and not self._verdict(frame.stream, just_before_it_left):
            self._never_served[frame.stream, frame.seq] = captured_at

    def screened(self, entries: Iterable[Record]) -> list[Record]:
        """Entries of memory, as the client's cursor is to see them. Only `leaving` knows what a search means."""
        recent, date, screened = self._recent, self._date(), list(entries)
        for place, (at, event) in enumerate(screened):
            if type(event) is Frame:
                if at >= self._came_at and event.stream in recent.own_streams:
                    self._news_from.setdefault(event.stream, event.seq)
            elif not isinstance(event, Saved):
                continue
            if (captured_at := recent.captured_at(event)) is not None:
                verdict = self._verdicts.of(event.stream, captured_at, date, at)
                if verdict and verdict.kind != "searched":
                    screened[place] = at, gap_for(event, verdict)
                elif verdict and type(event) is Frame:
                    self.note(event)
        return screened

    def leaving(self, run: Iterable[Event], wants_history: Callable[[str], bool] = lambda _: False) -> Iterator[Event]:
        """A slow client takes seconds over one run, and an order may come meanwhile. Raises DropError."""
        rest, version = deque(run), -1
        while rest:
            if version != self._verdicts.ledger.version:
                version, rest = self._verdicts.ledger.version, deque(self._judged(rest, wants_history))
            if rest:
                yield rest.popleft()

    def awaits_a_search(self, run: Iterable[Event]) -> bool:
        """Whether some frame that was fetched late has yet to be searched. A live client would never get it back."""
        late = (it for it in run if type(it) is Frame and it.emitted_at > it.captured_at + _FETCHED_S)
        return any(self._is_unsearched(it) for it in late if it.emitted_at > self._came_at - _JUST_NOW_S)

    def write(self, frame: Frame) -> Frame:
        """Call it with no wait between this and the socket. Raises DropError if an order has overtaken the frame."""
        if self._verdict(frame.stream, frame.captured_at):
            raise _overtaken()
        self._written.append((frame.stream, frame.captured_at))
        return frame

    def must_take_back(self) -> bool:
        """Whether any frame that was written since the last `forget` is served no more."""
        return any(self._verdict(*it) for it in self._written)

    def forget(self) -> None:
        self._written.clear()

    def _verdict(self, stream: str, captured_at: float) -> Verdict | None:
        """Memory and the archive have held it against the room's retention, since they know when they got it."""
        return self._verdicts.of(stream, captured_at, self._date(), math.inf)

    def _judged(self, run: Iterable[Event], wants_history: Callable[[str], bool]) -> list[Event]:
        """No gap grows past a plan, since that would move a position."""
        events, places = list[Event](), dict[str, tuple[int, Gap]]()  # by stream, the gap that may yet grow
        for event in run:
            if type(event) is Frame and (gap := self._gap_for(event)):
                if self._is_unsearched(event) and self._is_history(gap, event.emitted_at, wants_history):
                    raise _overtaken()
                self._passed_over.add(event.stream, range(event.seq, event.seq + 1))
                place = len(events)
                if (last := places.get(event.stream)) and len(joined := last[1].followed_by(gap)) == 1:
                    place, gap = last[0], joined[0]
                events[place : place + 1], places[event.stream] = [gap], (place, gap)
            elif not (type(event) is Saved and self._has_had_a_gap_for(event)):
                events.append(event)
                if type(event) is Groups:
                    places.clear()
        return events

    def _is_unsearched(self, frame: Frame) -> bool:
        gap, verdict = self._gap_for(frame), self._verdict(frame.stream, frame.captured_at)
        return bool(gap and gap.unsure and verdict and verdict.kind == "searched")

    def _has_had_a_gap_for(self, saved: Saved) -> bool:
        captured_at = self._never_served.get((saved.stream, saved.seq))
        is_withheld = captured_at is not None and self._verdict(saved.stream, captured_at) is not None
        return is_withheld or self._passed_over.has(saved.stream, saved.seq)

    def _is_history(self, gap: Gap, emitted_at: float, wants_history: Callable[[str], bool]) -> bool:
        """A frame may be published long after its `emitted_at`, if it had to be stored first."""
        if gap.first >= self._news_from.get(gap.stream, math.inf):
            return False
        return emitted_at < self._came_at - _JUST_NOW_S * (not wants_history(gap.stream))

    def _gap_for(self, frame: Frame) -> Gap | None:
        place, limit = (frame.room, frame.stream, frame.seq, frame.seq), self._limit
        is_limited = limit.meeting is not None and frame.captured_at < self._came_at
        is_anothers = is_limited and self._verdicts.meeting_of(frame.stream, frame.captured_at) != limit.meeting
        if is_anothers or frame.captured_at < limit.since:
            return Gap(*place, "expired", withheld=True)
        verdict = self._verdict(frame.stream, frame.captured_at)
        return verdict and gap_for(frame, verdict)


def _overtaken() -> DropError:
    return DropError(WSCloseCode.TRY_AGAIN_LATER, "an erasure has overtaken this history; resume with from=")
