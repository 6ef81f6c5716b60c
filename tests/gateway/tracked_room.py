"""A stubbed room with staff, and what its archive and its exports have of the room track."""

import argparse
import asyncio
import json
from pathlib import Path

from micmesh.archive.segment import TrackFrame
from micmesh.commands import archive
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.lab.emulation.memory_archive import MemoryServers
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.spans import Moments
from tests.gateway.staff import SimulatedStaff, call_it_saved


class TrackedRoom(StubbedRoom):
    """Its nodes record from their boot, so the first meeting opens at 3 s on sound that must not be in it."""

    def __init__(self, talkers: int = 0, nodes: int = 4, **keys) -> None:
        super().__init__(nodes=nodes, talkers=talkers, **keys)
        self.memory = self._room.archive.memory
        self.run(3)
        self.staff = SimulatedStaff(self.world)
        self.staff.open()

    def close_and_save(self, within_s: float = 40) -> float:
        """Closes the meeting, and waits for the gateway's word as a proxy does. Returns when it closed."""
        closed_s = self.world.now_s
        self.staff.close()
        while self.gateway.owed_from < STARTED_AT + closed_s:
            assert self.world.now_s < closed_s + within_s, "the meeting was never saved"
            self.run(0.1)
        call_it_saved(self.staff)
        self.run(2.5)
        return closed_s

    def served(self) -> list[TrackFrame]:
        """Returns the frames that a reader gets, of any meeting."""
        return [frame for page in self.memory.read_back("stubbed") for frame in page.track if _is_ordered(frame)]

    def on_disk(self) -> list[TrackFrame]:
        """Returns the frames that any server has, of any meeting."""
        segments = (segment for server in self.memory.servers for segment in server.segments("stubbed"))
        return [frame for segment in segments for frame in segment.contents().track if _is_ordered(frame)]

    def command(self, action: str, *options: str) -> int:
        """Runs `micmesh archive` on the servers in memory. Returns its exit status."""
        archive.add_arguments(parser := argparse.ArgumentParser())
        arguments = parser.parse_args([action, "memory://", "stubbed", *options])
        return asyncio.run(arguments.action(MemoryServers(self.memory), arguments))

    def export(self, out: Path, *options: str) -> dict:
        status = self.command("export", "--out", str(out), *options)
        summary = json.loads((out / "export.json").read_text())
        assert status == (not summary["whole"])
        return summary


def spans_of(frames: list[TrackFrame]) -> list[tuple[float, float]]:
    """Returns the run's seconds that those frames cover. A frame's worth between two time bases is no gap."""
    starts_s = (frame.captured_at - STARTED_AT for frame in frames)
    return Moments(((start_s, start_s + SLOT_S) for start_s in starts_s), joined_within_s=1.1 * SLOT_S).spans


def _is_ordered(frame: TrackFrame) -> bool:
    return not frame.stream.endswith("-x")
