"""The streams that have ended or been taken over, until the archive has all of them.

Each goes into the gateway's announcements, so that a successor can finish the job. Its `end` or `same_talker` is
published once the keepers have heard that, since no successor could then treat the stream as open.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from micmesh.events import End, Event, plan_id_of
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.versions import link_event
from micmesh.protocol.messages import Frontier
from micmesh.protocol.timing import LEASE_FRAMES

_GONE_AFTER_S = 5.0  # in which no station has offered a frame that the archive lacks
_MOST_TALKERS = 64


@dataclass(slots=True)
class _Closed:
    frontier: Frontier
    notice: Event
    announced_in: float = math.inf  # the number of the first announcement that had it
    is_published: bool = False
    awaited_since_s: float = math.inf


class ClosedStreams:
    def __init__(
        self,
        room: str,
        writer: ArchiveWriter,
        save_end: Callable[[Frontier, Frontier | None, float], None],
        refetch: Callable[[Frontier, range, float], None],
    ) -> None:
        """`refetch` gets the frames of which no copy turns up."""
        self._room = room
        self._writer = writer
        self._save_end = save_end
        self._refetch = refetch
        self._closed: dict[str, _Closed] = {}
        self._last_saved: dict[int, Frontier] = {}  # by plan id, of the streams that have ended

    @property
    def idle(self) -> bool:
        return not self._closed

    @property
    def has_news(self) -> bool:
        return not all(it.is_published for it in self._closed.values())

    @property
    def untold(self) -> list[Frontier]:
        """Those whose notice waits for the keepers to hear of it, the newest first."""
        return [it.frontier for it in reversed(self._closed.values()) if not it.is_published]

    @property
    def told(self) -> list[Frontier]:
        """The others, likewise."""
        return [it.frontier for it in reversed(self._closed.values()) if it.is_published]

    def resting(self, plan_ids: Iterable[int]) -> list[Frontier]:
        """The saved ends of talkers who have no stream, as in a mute. A successor must not begin those afresh."""
        return [self._last_saved[it] for it in plan_ids if it in self._last_saved]

    def add(self, frontier: Frontier) -> None:
        notice: Event = End(self._room, frontier.stream, frontier.seq - 1)
        if frontier.successor:
            notice = link_event(self._room, frontier.successor, frontier.stream, frontier.seq)
        self._closed[frontier.stream] = _Closed(frontier, notice)

    def tell_link(self, stream: str, earlier: str, now_s: float) -> None:
        self._writer.store(link_event(self._room, stream, earlier, None), now_s, then_publish=True)

    def announced(self, number: int) -> None:
        for closed in self._closed.values():
            closed.announced_in = min(closed.announced_in, number)

    def publish(self, confirmed: int, now_s: float) -> list[Event]:
        due = [it for it in self._closed.values() if not it.is_published and it.announced_in <= confirmed]
        due.sort(key=lambda it: it.frontier.has_ended)  # a successor with no frames has its link before its end
        for closed in due:
            closed.is_published = True
            if closed.frontier.has_ended:
                self._save_end(closed.frontier, self._taken_over_by(closed.frontier), now_s)
            else:
                self._writer.store(closed.notice, max(now_s, closed.frontier.captured_at))
        return [closed.notice for closed in due]

    def review(self, is_rescuing: bool, now_s: float) -> None:
        """`is_rescuing` is false only while every frame that can be reached is being saved."""
        for stream, closed in list(self._closed.items()):
            self._await_frames(closed, is_rescuing, now_s)
            is_storing = self._writer.is_storing(closed.notice) or self._writer.is_saving(stream, closed.frontier.seq)
            if closed.is_published and closed.frontier.archived >= closed.frontier.seq and not is_storing:
                del self._closed[stream]
                self._note_saved(closed.frontier)

    def _taken_over_by(self, end: Frontier) -> Frontier | None:
        """If that stream has no first frame to keep its link."""
        earlier = (it.frontier for it in self._closed.values() if it.frontier.successor == end.stream)
        return None if end.seq else next(earlier, None)

    def _note_saved(self, frontier: Frontier) -> None:
        if frontier.has_ended and frontier.seq:
            last = self._last_saved.pop(plan_id := plan_id_of(frontier.stream), frontier)
            self._last_saved[plan_id] = max(frontier, last, key=lambda it: it.captured_at)
            if len(self._last_saved) > _MOST_TALKERS:
                del self._last_saved[next(iter(self._last_saved))]

    def _await_frames(self, closed: _Closed, is_rescuing: bool, now_s: float) -> None:
        frontier = closed.frontier
        unsaved = self._writer.unsaved_in(frontier.stream, range(frontier.archived, frontier.seq))
        archived = unsaved[0].start if unsaved else frontier.seq
        if not unsaved or is_rescuing or self._writer.is_saving(frontier.stream, archived):
            closed.awaited_since_s = now_s
        closed.awaited_since_s = min(closed.awaited_since_s, now_s)
        if now_s - closed.awaited_since_s > _GONE_AFTER_S:
            lacking = self._writer.lacks(frontier.stream, range(archived, frontier.seq))
            for run in _bridged(lacking):
                self._give_up(frontier, run, now_s)
            archived = frontier.seq
        closed.frontier = replace(frontier, archived=archived)

    def _give_up(self, frontier: Frontier, gone: range, now_s: float) -> None:
        for seqs in self._writer.unerased(frontier, gone):
            self._refetch(frontier, seqs, now_s)


def _bridged(holes: list[range]) -> list[range]:
    """Holes share a stream for as long as it repeats no more of the frames between them than a takeover may."""
    runs, repeated = holes[:1], 0
    for hole in holes[1:]:
        repeated += hole.start - runs[-1].stop
        if repeated <= LEASE_FRAMES:
            runs[-1] = range(runs[-1].start, hole.stop)
        else:
            runs, repeated = [*runs, hole], 0
    return runs
