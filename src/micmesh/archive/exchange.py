"""The one exchange by which a gateway adds to the archive, and learns what is there."""

from dataclasses import dataclass
from typing import NamedTuple

from micmesh.archive.replica import UNANNOUNCED, Announced
from micmesh.archive.segment import Coded, Original, TrackFrame
from micmesh.archive.summary import Record, Summary
from micmesh.events import Frame
from micmesh.orders.spans import Moment
from micmesh.protocol.runs import with_run

__all__ = ["UNANNOUNCED", "Announced", "Answer", "Coded", "Holds", "Known", "Original", "Record", "Request"]


@dataclass(frozen=True, slots=True)
class Request:
    """Any gateway may store any event, at any time and more than once. A `saved` goes with its frame."""

    term: int  # 0 for a standby, which only asks
    records: tuple[Record, ...] = ()  # with none, the request only asks
    early: tuple[Record, ...] = ()  # frames that wait for their keepers, and so have no `saved` yet
    originals: tuple[Original, ...] = ()  # of those
    announced: Announced = UNANNOUNCED
    claims: int = 0  # a candidate's term, which shuts out lower ones as a leader's does
    coded: tuple[Coded, ...] = ()  # of the frames, early ones too
    track: tuple[TrackFrame, ...] = ()
    recalls: Moment | None = None  # Unix times of capture, of which it wants to know what has been published
    read_before: float = 0.0  # the leader whose twin it was had read back all earlier pages, so it need not
    suspects_a_successor: bool = False  # so the servers' terms are read now, and not only when that is due


class Recalled(NamedTuple):
    """All times are Unix times of capture."""

    span: Moment
    sounding: tuple[Frame, ...]  # the frames that have audio, which is left out
    silent: tuple[Frame, ...]
    erased: tuple[tuple[str, float], ...]  # the stream and the time of each frame that has been erased


class Holds:
    """The frames of the archive's last few minutes that are stored with their `saved`, or have been erased."""

    def __init__(self) -> None:
        self._runs: dict[str, list[range]] = {}

    def add(self, stream: str, seqs: range) -> None:
        self._runs[stream] = with_run(self._runs.get(stream, []), seqs)

    def runs(self, stream: str) -> list[range]:
        return self._runs.get(stream, [])

    def has(self, stream: str, seq: int) -> bool:
        runs = self._runs.get(stream)
        return runs is not None and seq < runs[-1].stop and any(seq in run for run in runs)


@dataclass(frozen=True, slots=True)
class Known:
    term: int  # the highest that any gateway has told the archive
    summary: Summary
    holds: Holds | None  # None until the servers have listed their recent pages in this term
    losses: int  # rises whenever `holds` shrinks because the servers have lost something
    is_whole: bool = True  # no server, silent or just back, may have more than the summary says
    announced: Announced = UNANNOUNCED
    is_unread: bool = False  # `holds` rests on labels alone, and a label can outlive its audio
    may_lack_orders: bool = False  # too few servers answer, or they have yet to read their stores

    @property
    def is_surveyed(self) -> bool:
        """Only then may a keeper be told that the archive has a frame."""
        return self.holds is not None and not self.is_unread


@dataclass(frozen=True, slots=True)
class Answer:
    stored: bool  # every record is on two servers
    known: Known | None  # None until two servers have answered once
    unsaved: tuple[Original, ...] = ()  # newly found, of frames that another gateway stored early and never saved
    is_noted: bool = False  # two servers have the request's term and announcement, and for a claim have lost nothing
    recalled: Recalled | None = None  # of a first part of the span that the request `recalls`
