"""Nothing is called whole, and no check passes, while time in which the room listened has no sound and no erasure."""

import asyncio
import json
import math
from pathlib import Path

import msgspec
import pytest

from micmesh.archive.copy import write_copy, write_orders
from micmesh.archive.lacks import has_lost_sound
from micmesh.archive.meeting_file import MeetingFile
from micmesh.archive.spans import Span
from micmesh.commands.cli import main
from micmesh.lab.emulation.memory_archive import MemoryServers
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.world import STARTED_AT
from tests.gateway.test_room_track import GATEWAY
from tests.gateway.tracked_room import TrackedRoom

pytestmark = [pytest.mark.slow, pytest.mark.virtual]
Printed = pytest.CaptureFixture[str]


def lose(room: StubbedRoom, start_s: float, stop_s: float, *, only_the_track: bool) -> None:
    """On every server, as a restore from an older disk does."""
    for server in room._room.archive.memory.servers:
        segments = server.rooms["stubbed"].segments
        for handle, segment in [*segments.items()]:
            is_of_that_kind = segment.label.is_of_the_room_track or not only_the_track
            if is_of_that_kind and start_s < segment.label.earliest - STARTED_AT < stop_s:
                del segments[handle]


def hold_a_meeting(room: TrackedRoom) -> None:
    room.run(12)
    room.close_and_save()
    room.strike(**GATEWAY)


def is_transcript_lacking(room: TrackedRoom) -> bool:
    span = Span(STARTED_AT, STARTED_AT + room.world.now_s)
    return asyncio.run(has_lost_sound(MemoryServers(room.memory), "stubbed", room.staff.meeting.id, span))


@pytest.mark.parametrize("lost", ["OT4: some of the track", "OT5: all of the meeting"])
def test_verify_and_scrub_fail_on_a_loss_that_only_the_ledger_shows(lost: str, capsys: Printed) -> None:
    with TrackedRoom(talkers=1) as room:
        hold_a_meeting(room)
        assert [room.command("verify"), room.command("scrub")] == [0, 0] and not is_transcript_lacking(room)
        if lost.startswith("OT4"):
            lose(room, 7, 10, only_the_track=True)
        else:
            lose(room, -math.inf, math.inf, only_the_track=False)
        assert [room.command("verify"), room.command("scrub")] == [1, 1]
        assert f"DAMAGED: no server has the room track of meeting {room.staff.meeting.id}" in capsys.readouterr().out
        assert is_transcript_lacking(room) == lost.startswith("OT5")


def test_a_loss_that_a_person_has_given_up_is_a_gap_and_no_longer_damage(tmp_path: Path, capsys: Printed) -> None:
    with TrackedRoom(talkers=1) as room:
        hold_a_meeting(room)
        lose(room, 7, 10, only_the_track=True)
        assert [room.command("scrub", "--give-up-sound"), room.command("verify")] == [0, 0]
        assert "gap: no sound could be had" in capsys.readouterr().out
        assert not room.export(tmp_path / "out", "--streams-only")["whole"]


def test_what_has_been_deleted_is_no_loss_and_a_room_with_no_sound_left_passes() -> None:
    """OT6."""
    with TrackedRoom(talkers=1) as room:
        hold_a_meeting(room)
        assert [room.command("delete", "--all", "--yes"), room.command("verify"), room.command("scrub")] == [0, 0, 0]


@pytest.mark.parametrize("action", ["verify", "scrub"])
def test_a_silent_server_gives_the_status_1(action: str) -> None:
    """OT6."""
    with TrackedRoom(talkers=1) as room:
        hold_a_meeting(room)
        room.memory.servers[2].answers_from_s = math.inf
        assert room.command(action) == 1


def test_a_restart_before_a_mute_excuses_no_later_listening(tmp_path: Path, capsys: Printed) -> None:
    """RC7. The first gateway never sees the mute, so its take is withheld from then on, with no end."""
    with TrackedRoom(talkers=1) as room:
        room.run(4)
        room.strike(**GATEWAY, for_s=1)
        room.run(10)
        room.staff.tell()
        room.staff.mute()
        room.run(2)
        room.staff.unmute()
        room.run(25)
        room.strike(**GATEWAY)
        room.run(4)
        room.staff.is_connected = False
        room.staff.close()
        room.staff.giver.place()
        room.memory.order("stubbed", *room.staff.meeting.facts)
        assert not room.export(tmp_path / "out", "--streams-only")["whole"]
        assert room.command("verify") == 1 and "NOT YET SAVED: the room track" in capsys.readouterr().out


def test_the_export_of_a_muted_meeting_is_not_whole(tmp_path: Path) -> None:
    """RC6. It may go on."""
    with TrackedRoom(talkers=1) as room:
        room.run(8)
        room.staff.mute()
        room.run(15)
        about = MeetingFile("stubbed", room.staff.meeting.id, STARTED_AT + 3, STARTED_AT + 11, {}, {}, is_saving=False)
        (file := tmp_path / "meeting.json").write_bytes(msgspec.json.encode(about))
        summary = room.export(tmp_path / "muted", "--streams-only", "--meeting", str(file))
        assert [line[:10] for line in summary["missing"]] == ["STILL OPEN"]
        room.close_and_save()
        assert room.export(tmp_path / "closed", "--streams-only", "--meeting", str(file))["whole"]


@pytest.mark.parametrize("has_a_hole", [False, True])
def test_a_runs_copy_is_whole_only_if_its_room_track_is(tmp_path: Path, has_a_hole: bool) -> None:
    """KU11. A run's nodes listen from their boot."""
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(16)
        memory = room._room.archive.memory
        if has_a_hole:
            lose(room, 5, 8, only_the_track=True)
        write_copy(tmp_path / "archive", "stubbed", memory.read_back("stubbed"))
        write_orders(tmp_path / "archive", "stubbed", memory.orders("stubbed"))
    status = main(["archive", "export", str(tmp_path), "stubbed", "--out", str(tmp_path / "out"), "--streams-only"])
    assert status == has_a_hole != json.loads((tmp_path / "out/export.json").read_text())["whole"]
