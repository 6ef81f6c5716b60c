"""What the archive held of one room after the run."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec
import numpy as np
from numpy.typing import NDArray

from micmesh.archive.copy import read_copied_track, read_copy
from micmesh.common import RATE_HZ, Floats
from micmesh.events import Frame, SameTalker, digest
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.history import Table
from micmesh.lab.check.run import Run
from micmesh.lab.check.sound import Sound


def _frame_table() -> Table:
    return Table(seq="q", digest="q", lost="?", claimed_s="d", samples="i")


@dataclass
class Archived:
    """Each frame's digest is worked out afresh from what was stored, and held as its `hash`."""

    streams: dict[str, NDArray[np.void]] = field(default_factory=dict)
    links: list[tuple[str, str]] = field(default_factory=list)  # a stream, and the earlier one that it goes on from
    takeovers: list[tuple[str, str]] = field(default_factory=list)  # those of the links that are takeovers

    def frames(self, stream: str) -> NDArray[np.void]:
        return self.streams.get(stream, _frame_table().array())

    def spans_s(self, stream: str, live: Sound | None) -> Floats:
        """(frame, 2): true starts and stops. A frame that no client got is placed by the nearest that one did."""
        frames = self.frames(stream)
        starts_s = frames["claimed_s"]
        if live is not None:
            heard = live.stream.frames
            starts_s = starts_s + np.interp(frames["seq"], heard["seq"], live.timing.starts_s - heard["claimed_s"])
        return np.stack([starts_s, starts_s + frames["samples"] / RATE_HZ], axis=1)


def read_archive(run: Run, room: str, findings: Findings) -> Archived:
    archived, tables = Archived(), defaultdict[str, Table](_frame_table)
    try:
        for event in read_copy(run.folder / "archive", room):
            if isinstance(event, Frame):
                labels = event.stream, event.seq, event.epoch, event.nodes, event.reference, event.degraded
                found, claimed_s = hash(digest(*labels, event.pcm)), event.captured_at - run.started_at
                tables[event.stream].add(event.seq, found, event.lost, claimed_s, event.samples)
            elif isinstance(event, SameTalker):
                archived.links.append((event.stream, event.earlier))
                archived.takeovers += archived.links[-1:] if msgspec.to_builtins(event).get("takeover") else []
    except ValueError as error:
        findings.add("saved_not_archived", why=str(error))
    archived.streams = {stream: table.array() for stream, table in tables.items()}
    return archived


def read_room_track(run: Run, room: str) -> Iterator[Frame]:
    """Yields the room track's frames, up to any damage, which `read_archive` reports."""
    with suppress(ValueError):
        yield from read_copied_track(run.folder / "archive", room)
