"""`archive delete --stream` takes the room track of that time, whichever gateway has stored it, and says so first."""

import argparse
import asyncio
from pathlib import Path

import pytest

from micmesh.archive.exchange import Request
from micmesh.archive.segment import TrackFrame
from micmesh.commands import archive
from micmesh.events import Frame
from micmesh.lab.emulation.memory_archive import at_once
from micmesh.orders.takes import ROOM_TRACK
from micmesh.orders.verdict import FRAME_S
from tests.proxy.test_erasing_remarks import ADA
from tests.proxy.test_erasing_the_room_track import TrackedHall
from tests.proxy.virtual_venue import ROOM, VirtualVenue


async def command(venue: VirtualVenue, action: str, *words: str) -> int:
    """Returns the exit status of `micmesh archive`."""
    parser = argparse.ArgumentParser()
    archive.add_arguments(parser)
    arguments = parser.parse_args([action, "nats://nowhere", ROOM, *words])
    return await arguments.action(venue._servers(), arguments)


def store_the_track(venue: VirtualVenue, times: list[float]) -> None:
    """As the present gateway would."""
    track = tuple(TrackFrame(venue.room.id_for(ROOM_TRACK), at, 1, b"sound") for at in times)
    assert at_once(venue.room._writer.exchange(Request(venue.room._term, track=track))).stored


@pytest.mark.parametrize("is_by_a_successor", [False, True], ids=["WD3", "RC3 and OT1"])
def test_the_track_of_its_time_goes_as_the_dry_run_has_said(
    tmp_path: Path, capsys: pytest.CaptureFixture[str], is_by_a_successor: bool
) -> None:
    hall = TrackedHall(tmp_path)

    async def story() -> None:
        await hall.begin()
        times = [event.captured_at for event in hall.room.history if isinstance(event, Frame)]
        later = [times[-1] + 1 + seq * FRAME_S for seq in range(8)]
        store_the_track(hall, times[:4])
        if is_by_a_successor:
            hall.replace_the_gateway(forgets=False)
            await asyncio.sleep(3)
        store_the_track(hall, times[4:] + later)
        await hall.switch("close")
        await asyncio.sleep(3)
        hall.room.store()

        assert await command(hall, "delete", "--stream", hall.id_of(ADA)) == 0
        said = capsys.readouterr().out
        assert hall.track_on_disk == {*times, *later}
        assert await command(hall, "delete", "--stream", hall.id_of(ADA), "--yes") == 0
        assert not hall.on_disk and hall.track_on_disk == {*later}
        assert "16 frames" in said and "1.0 s of the room track" in said

    hall.play(story)
