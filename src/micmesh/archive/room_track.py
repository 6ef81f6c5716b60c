"""Reads the room track's frames as a stream's, with each moment once."""

from collections.abc import Iterable, Iterator

from micmesh.archive.segment import TrackFrame
from micmesh.archive.summary import FRAME_S
from micmesh.events import Frame
from micmesh.orders.spans import Moment, Moments


class TrackReader:
    """Takes the room track's frames in the order of their times, and gives each moment once."""

    def __init__(self) -> None:
        self._spans: list[Moment] = []
        self._count = 0

    @property
    def covered(self) -> Moments:
        """The Unix times of all that it has given."""
        return Moments(self._spans)

    def read(self, stored: TrackFrame) -> Frame | None:
        """Returns it as a stream's frame. Returns None if it repeats a moment, or is no sound."""
        start, stop = stored.captured_at, stored.captured_at + FRAME_S
        if self._spans and start < self._spans[-1][1] - FRAME_S / 2:
            return None
        if not (audio := stored.decoded()):
            return None
        if self._spans and start < self._spans[-1][1] + FRAME_S / 2:
            start = self._spans.pop()[0]
        self._spans.append((start, stop))
        self._count += 1
        return Frame(
            room="",
            stream=stored.stream,
            seq=self._count - 1,
            epoch=0,
            nodes=(stored.node,),
            borrowed=(),
            reference=stored.node,
            degraded=True,
            lost=False,
            samples=len(audio) // 2,
            digest="",
            captured_at=stored.captured_at,
            emitted_at=stored.captured_at,
            audio=audio,
        )


def as_frames(stored: Iterable[TrackFrame]) -> Iterator[Frame]:
    """Yields each moment of those frames once. They must be in the order of their times."""
    return filter(None, map(TrackReader().read, stored))
