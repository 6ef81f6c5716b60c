"""One stream's frames for `/streams/STREAM/pcm`, from an exact place and on through takeovers.

Only a proxy asks for that, when it moves a listener here from the gateway that led before.
"""

from collections.abc import AsyncGenerator, Iterator

from aiohttp import WSCloseCode

from micmesh.events import End, Event, Frame, Gap
from micmesh.gateway.api.door import Door
from micmesh.gateway.api.recent import Recent
from micmesh.web.access import DropError, RefusalError

_LOOKS_BACK_S = 10.0  # a listener who is further behind is not live


class ResumedStream:
    def __init__(self, recent: Recent, place: str) -> None:
        """`place` is STREAM:SEQ, of the next frame that is wanted. Raises RefusalError."""
        stream, _, seq = place.rpartition(":")
        if not (seq.isascii() and seq.isdecimal() and len(seq) < 16):
            raise RefusalError(400, "a place in a stream is STREAM:SEQ")
        self._recent, self._stream, self._next_seq = recent, stream, int(seq)
        self._successors: set[str] = set()  # of its stream, until it has reached them
        self._has_ended = False
        self._follow_the_takeovers()
        if not (self._successors or self._stream != stream or recent.holds(stream, self._next_seq)):
            raise RefusalError(503, "this gateway has yet to take that stream over; try again")

    async def runs(self, door: Door, now: float) -> AsyncGenerator[Iterator[Event], None]:
        """Raises DropError rather than leave a frame out."""
        async for run in self._recent.follow(self._recent.position_at(now - _LOOKS_BACK_S)):
            self._follow_the_takeovers()
            frames = [event for _, event in door.screened(run) if self._takes(event)]
            yield (event for event in door.leaving(frames) if isinstance(event, Frame))
            if self._has_ended:
                return

    def _takes(self, event: Event) -> bool:
        """Returns whether that is the next frame, and moves past it."""
        if isinstance(event, End) and event.stream == self._stream:
            self._has_ended = True
        if not isinstance(event, Frame | Gap) or not (event.stream == self._stream or event.stream in self._successors):
            return False
        first, last = (event.first, event.last) if isinstance(event, Gap) else (event.seq, event.seq)
        if event.stream != self._stream or first > self._next_seq:
            raise DropError(WSCloseCode.TRY_AGAIN_LATER, "some frames went with the last gateway; ask again")
        if last < self._next_seq:
            return False
        self._next_seq = last + 1
        if self._successors:
            self._follow_the_takeovers()
        return isinstance(event, Frame)

    def _follow_the_takeovers(self) -> None:
        takeovers = {link.earlier: link for link in self._recent.links if link.takeover}
        self._successors = set()
        stream = self._stream
        while link := takeovers.pop(stream, None):
            stream = link.stream
            if link.earlier == self._stream and self._next_seq >= (link.from_seq or 0):
                self._stream, self._next_seq = stream, self._next_seq - (link.from_seq or 0)
            else:
                self._successors.add(stream)
