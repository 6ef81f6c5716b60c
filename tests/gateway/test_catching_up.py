"""A gateway stores a backlog of any shape, over any link that carries its room."""

import math

import pytest
from msgspec.structs import replace

from micmesh.archive.exchange import Answer
from micmesh.events import Frame, Saved
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.versions import Unsaved
from tests.gateway.staff import no_orders
from tests.node.test_keeper import record

_NOW_S = 1000.0


def with_backlog(streams: int, frames: int, keepers: set[int]) -> ArchiveWriter:
    writer = ArchiveWriter("aspen", 1, None, dict.fromkeys(keepers, math.inf), no_orders())
    for stream in range(streams):
        for seq in range(frames):
            silent = replace(record(seq), stream=f"{stream}-a", coded=b"")
            writer.add(Unsaved(silent, overheard=False, synced_by=set(keepers)))
    return writer


def catch_up(writer: ArchiveWriter, most_frames: int) -> tuple[list[Saved], list[Frame]]:
    """The archive's answer comes too late if a request has more. Returns what is saved, and what is stored early."""
    saved, early = list[Saved](), list[Frame]()
    for _ in range(400):
        request = writer.request(_NOW_S)
        is_stored = sum(isinstance(it, Frame) for _, it in request.records + request.early) <= most_frames
        writer.answered(Answer(is_stored, None), _NOW_S)
        saved += [it for it in writer.settle(_NOW_S, 0) if isinstance(it, Saved)]
        early += [it for _, it in request.early if is_stored and isinstance(it, Frame)]
    return saved, early


@pytest.mark.parametrize(
    ("streams", "frames", "most_frames"),
    [(256, 5, 256), (1100, 3, 256), (3, 1000, 150), (1, 1000, 40), (8, 300, 40), (300, 5, 40)],
)
@pytest.mark.parametrize("keepers", [{1, 2}, set()], ids=["kept", "unkept"])
def test_a_backlog_is_stored_in_order_however_many_its_streams_and_narrow_the_link(
    streams: int, frames: int, most_frames: int, keepers: set[int]
) -> None:
    saved, early = catch_up(with_backlog(streams, frames, keepers), most_frames)
    seqs: dict[str, list[int]] = {f"{stream}-a": [] for stream in range(streams)}
    for it in saved if keepers else early:
        seqs[it.stream].append(it.seq)
    assert all(its == [*range(frames)] for its in seqs.values())
