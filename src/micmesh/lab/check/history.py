"""What the recording client got from one room, held as columns so that a day's run fits in memory."""

import math
import struct
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
import soundfile
from numpy.typing import NDArray

from micmesh.common import Samples
from micmesh.events import RATE_HZ
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.run import Run
from micmesh.lab.check.signals import Indices, Mask
from micmesh.lab.scenario import Room

_LONGEST_FRAME = round(0.128 * RATE_HZ)
_Whole = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class _Event(msgspec.Struct, tag_field="type"):
    room: str
    received_at: float


class _Frame(_Event, tag="frame"):
    stream: str
    seq: _Whole
    epoch: _Whole
    nodes: tuple[int, ...]
    reference: int
    degraded: bool
    samples: Annotated[int, msgspec.Meta(ge=1, le=_LONGEST_FRAME)]
    digest: str
    captured_at: float
    emitted_at: float
    borrowed: tuple[int, ...] = ()
    lost: bool = False
    late: bool = False
    active: float | None = None


class _Saved(_Event, tag="saved"):
    stream: str
    seq: _Whole
    digest: str
    on: tuple[int, int]


class _Groups(_Event, tag="groups"):
    epoch: int
    groups: dict[str, tuple[int, ...]]


class _End(_Event, tag="end"):
    stream: str
    seq: int


class _SameTalker(_Event, tag="same_talker"):
    stream: str
    earlier: str = msgspec.field(name="as")
    takeover: bool = False


class Gap(_Event, tag="gap"):
    stream: str
    first: int
    last: int
    why: str


class _AnyEvent(msgspec.Struct):
    type: str


_KINDS = (_Frame, _Saved, _Groups, _End, _SameTalker, Gap)


class Table:
    """Packed rows that become a numpy record array. Types are the letters that `struct` and numpy share."""

    def __init__(self, **types: str) -> None:
        self._dtype = np.dtype(list(types.items()))
        self._pack = struct.Struct("=" + "".join(types.values())).pack
        self._rows = bytearray()

    def add(self, *row: float) -> None:
        self._rows += self._pack(*row)

    def array(self) -> NDArray[np.void]:
        return np.frombuffer(self._rows, self._dtype)


class Label(NamedTuple):
    nodes: tuple[int, ...]
    borrowed: tuple[int, ...]

    @property
    def named(self) -> frozenset[int]:
        return frozenset(self.nodes + self.borrowed)


class Grouping(NamedTuple):
    received_s: float
    epoch: int
    groups: dict[str, tuple[int, ...]]


class Ending(NamedTuple):
    received_s: float
    last_seq: int


class Takeover(NamedTuple):
    received_s: float
    stream: str
    earlier: str


@dataclass
class Stream:
    """One stream's frames in order of receipt. Digests are held as their `hash`."""

    id: str
    path: Path
    frames: NDArray[np.void]
    labels: list[Label]  # frames["label"] points into this
    first_sample: int = 0
    takes_over: bool = False

    def __len__(self) -> int:
        return len(self.frames)

    @cached_property
    def edges(self) -> Indices:
        """Where each frame starts in the stream's audio, and then where the last one stops."""
        return np.cumsum(np.append(self.first_sample, self.frames["samples"]), dtype=np.int64)

    @cached_property
    def named_counts(self) -> Indices:
        return np.asarray(np.take([len(label.named) for label in self.labels], self.frames["label"]))

    @cached_property
    def single(self) -> Mask:
        """The frames that name exactly one node."""
        return np.asarray(self.named_counts == 1)

    def part(self, rows: slice) -> "Stream":
        return Stream(self.id, self.path, self.frames[rows], self.labels, int(self.edges[rows.start]), self.takes_over)

    def label(self, index: int) -> Label:
        return self.labels[int(self.frames["label"][index])]

    def pcm(self, start: int, stop: int) -> NDArray[np.int16]:
        """Samples [start, stop) of the stream, with zeros for whatever its file does not hold."""
        samples = np.zeros(stop - start, np.int16)
        try:
            with soundfile.SoundFile(self.path) as file:
                first, last = max(start, 0), min(stop, file.frames)
                if first < last:
                    file.seek(first)
                    file.read(out=samples[first - start : last - start])
        except soundfile.LibsndfileError:
            pass  # the digests will show what is missing
        return samples

    def audio(self, start: int, stop: int) -> Samples:
        return np.divide(self.pcm(start, stop), 32768, dtype=np.float32)


@dataclass
class History:
    streams: list[Stream] = field(default_factory=list)
    saved: dict[str, NDArray[np.void]] = field(default_factory=dict)
    groupings: list[Grouping] = field(default_factory=list)
    endings: dict[str, Ending] = field(default_factory=dict)
    continues: dict[str, str] = field(default_factory=dict)  # by stream: the earlier one that `same_talker` last named
    takeovers: list[Takeover] = field(default_factory=list)
    gaps: list[Gap] = field(default_factory=list)

    def add_link(self, link: _SameTalker, received_s: float) -> None:
        if not link.takeover:
            self.continues[link.stream] = link.earlier
        elif all((known.stream, known.earlier) != (link.stream, link.earlier) for known in self.takeovers):
            self.takeovers.append(Takeover(received_s, link.stream, link.earlier))

    @property
    def links(self) -> list[tuple[str, str]]:
        """Each stream that goes on from an earlier one, with that one."""
        return [*self.continues.items(), *((takeover.stream, takeover.earlier) for takeover in self.takeovers)]

    def identity(self, stream: str) -> str:
        """One name for all the streams that `same_talker` events join."""
        return min(self._joined.get(stream, [stream]))

    @cached_property
    def _joined(self) -> dict[str, frozenset[str]]:
        return joined(self.links)


def joined(links: Iterable[tuple[str, str]]) -> dict[str, frozenset[str]]:
    """For each stream that some link names, all the streams that the links join it to, itself included."""
    chains: dict[str, frozenset[str]] = {}
    for link in links:
        chain = frozenset(link).union(*(chains.get(stream, ()) for stream in link))
        chains |= dict.fromkeys(chain, chain)
    return chains


def _frame_table() -> Table:
    return Table(
        seq="q",
        epoch="q",
        label="i",
        reference="i",
        degraded="?",
        lost="?",
        late="?",
        active="d",  # NaN if the frame does not say
        samples="i",
        digest="q",
        claimed_s="d",
        emitted_s="d",
        received_s="d",
    )


def _vetted(frame: _Frame, known: frozenset[int], findings: Findings) -> _Frame:
    """The frame has to keep its place in the stream's audio, whatever is wrong with its labels."""
    if frame.active is not None and not 0 <= frame.active <= 1:
        findings.add("labels_missing", why="active is not from 0 to 1", stream=frame.stream, seq=frame.seq)
    if known.issuperset((frame.reference, *frame.nodes, *frame.borrowed)):
        return frame
    findings.add("labels_missing", why="no such node", stream=frame.stream, seq=frame.seq)
    nodes, borrowed = (tuple(node for node in named if node in known) for named in (frame.nodes, frame.borrowed))
    reference = frame.reference if frame.reference in known else 0
    return msgspec.structs.replace(frame, nodes=nodes, borrowed=borrowed, reference=reference)


def _is_of_another_kind(line: bytes) -> bool:
    """The live API may add kinds of event, of which no promise speaks."""
    try:
        kind = msgspec.json.decode(line, type=_AnyEvent).type
    except msgspec.DecodeError:
        return False
    return kind not in {known.__struct_config__.tag for known in _KINDS}


def read_history(run: Run, room: Room, findings: Findings) -> History:
    frames: defaultdict[str, Table] = defaultdict(_frame_table)
    labels: defaultdict[str, dict[Label, int]] = defaultdict(dict)
    saved = defaultdict[str, Table](lambda: Table(seq="q", digest="q", first="q", second="q", received_s="d"))
    history = History()
    decode = msgspec.json.Decoder(_Frame | _Saved | _Groups | _End | _SameTalker | Gap).decode
    known = frozenset(range(room.nodes))
    for line in run.lines("events.jsonl", f'"{room.name}"'):
        try:
            event = decode(line)
        except msgspec.DecodeError as error:
            if not _is_of_another_kind(line):
                findings.add("labels_missing", why=str(error), event=line.decode(errors="replace").strip())
            continue
        if event.room != room.name:
            continue
        received_s = event.received_at - run.started_at
        match event:
            case _Frame():
                event = _vetted(event, known, findings)
                seen = labels[event.stream]
                label = seen.setdefault(Label(event.nodes, event.borrowed), len(seen))
                frames[event.stream].add(
                    *(event.seq, event.epoch, label, event.reference, event.degraded, event.lost, event.late),
                    *(math.nan if event.active is None else event.active, event.samples),
                    *(hash(event.digest), event.captured_at - run.started_at, event.emitted_at - run.started_at),
                    received_s,
                )
            case _Saved():
                saved[event.stream].add(event.seq, hash(event.digest), *event.on, received_s)
            case _Groups():
                history.groupings.append(Grouping(received_s, event.epoch, event.groups))
            case _End():
                history.endings.setdefault(event.stream, Ending(received_s, event.seq))
            case _SameTalker():
                history.add_link(event, received_s)
            case Gap():
                history.gaps.append(event)
    folder = run.folder / "streams" / room.name
    successors = {takeover.stream for takeover in history.takeovers}
    history.streams = [
        Stream(name, folder / f"{name}.flac", table.array(), list(labels[name]), takes_over=name in successors)
        for name, table in frames.items()
    ]
    history.saved = {name: table.array() for name, table in saved.items()}
    return history
