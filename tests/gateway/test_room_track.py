"""The room track has every moment of listening and no other, whatever fails, and an export is whole only then (SP5)."""

import asyncio
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest
import soundfile

from micmesh.archive.spans import stamp
from micmesh.dsp import codec
from micmesh.dsp.primitives.units import RATE_HZ
from micmesh.events import plan_id_of, stream_of
from micmesh.lab.emulation.memory_archive import MemoryServers
from micmesh.lab.fuzz.stubs import level
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.coordinator.hearing_log import HearingLog
from micmesh.orders.facts import Voice
from micmesh.orders.takes import ROOM_TRACK
from tests.gateway.tracked_room import TrackedRoom, spans_of

pytestmark = [pytest.mark.slow, pytest.mark.virtual]

GATEWAY = {"do": "kill", "target": "gateway"}
ARCHIVE = {"do": "kill", "target": "archive", "count": 3}
EVERY_NODE = {"do": "kill", "target": "any", "count": 4}
# Each fault with the seconds until the next.
STORIES = {
    "nothing fails": [],
    "the gateway is away": [(GATEWAY | {"for_s": 12, "disk": "empty"}, 16)],
    "it dies again while it catches up": [(GATEWAY | {"for_s": 15}, 18), (GATEWAY | {"for_s": 1}, 4)],
    "the radio is out": [({"do": "radio", "loss": 1.0, "for_s": 6}, 9)],
    "the radio is jammed": [({"do": "radio", "kbps": 150, "for_s": 10}, 13)],
    "half the nodes die for good": [({"do": "kill", "target": "any", "count": 2}, 5)],
    "it dies with what the archive never took": [(ARCHIVE | {"for_s": 16}, 10), (GATEWAY | {"for_s": 2}, 9)],
}


def assert_each_frame_is_its_nodes_recording(room: TrackedRoom) -> None:
    """The stub sound is a zigzag that tells its node and its time."""
    for frame in room.served():
        true_s = frame.captured_at - STARTED_AT + np.arange(1024) / RATE_HZ
        assert abs(np.mean(codec.decode(frame.coded) - level(frame.node, true_s))) < 3e-4  # which is 30 ms


@pytest.mark.parametrize("story", STORIES)
def test_it_has_all_of_a_meeting_in_which_no_stream_opens(story: str, tmp_path: Path) -> None:
    with TrackedRoom() as room:
        room.run(4)
        for fault, for_s in STORIES[story]:
            room.strike(**fault)
            room.run(for_s)
        closed_s = room.close_and_save()
        ((first_s, last_s),) = spans_of(room.served())
        assert 3 <= first_s < 3.4 and closed_s - 0.3 < last_s <= closed_s
        assert_each_frame_is_its_nodes_recording(room)
        summary = room.export(tmp_path / "out")
    assert summary["whole"] and summary["room_track"] == "room.flac" and not summary["speakers"]


def test_a_standby_goes_on_with_it() -> None:
    with TrackedRoom(talkers=1, standby_gateway=True) as room:
        room.run(6)
        room.strike(**GATEWAY)
        room.run(8)
        closed_s = room.close_and_save()
        ((first_s, last_s),) = spans_of(room.served())
        assert first_s < 3.4 and last_s > closed_s - 0.3 and len({frame.stream for frame in room.served()}) == 2


def test_it_is_no_stream_and_no_talker_and_is_in_no_mix(tmp_path: Path) -> None:
    with TrackedRoom(talkers=1) as room:
        room.run(8)
        room.close_and_save()
        events = [event for event, _ in (*room.frames, *room.notices)] + room.archived()
        named = {stream for event in events if (stream := stream_of(event))}
        named |= {voice.stream for voice in room.staff.meeting.all(Voice)}
        assert named and ROOM_TRACK not in map(plan_id_of, named)
        summary = room.export(tmp_path / "out", "--ungated", "--streams-only", "--room-track")
    sounds = {path.stem: soundfile.read(path, dtype="int16")[0] for path in (tmp_path / "out").glob("*.flac")}
    assert {*summary["speakers"]} <= named and sounds["room"].any() and len(sounds["room"]) == summary["samples"]
    assert np.array_equal(sounds["mixdown"], sum(sounds[stream] for stream in summary["speakers"]))


def test_an_export_of_the_streams_alone_has_nothing_of_it(tmp_path: Path) -> None:
    with TrackedRoom(talkers=1) as room:
        room.run(6)
        room.close_and_save()
        summary = room.export(tmp_path / "out", "--streams-only")
    assert summary["whole"] and summary["speakers"] and summary["room_track"] is None
    assert not [*(tmp_path / "out").glob("room*")]


@pytest.mark.parametrize("without_a_microphone", [0, 2])
def test_nodes_write_nothing_to_their_disks_while_it_keeps_up(without_a_microphone: int) -> None:
    with TrackedRoom(nodes_without_microphone=without_a_microphone) as room:
        room.run(20)
        written = []
        for _ in range(30):
            room.run(0.5)
            written += [name for disk in room.world.disks.values() for name in disk.files if name.startswith("audio")]
        assert not written and spans_of(room.served())[-1][1] > room.world.now_s - 3


@pytest.mark.parametrize("gateway_is_away", [False, True])
def test_no_server_has_any_of_it_from_a_mute(gateway_is_away: bool, tmp_path: Path) -> None:
    with TrackedRoom() as room:
        room.run(5)
        if gateway_is_away:  # so the nodes record on
            room.strike(**GATEWAY, for_s=5)
        room.run(2)
        room.staff.mute()
        room.run(8)
        room.staff.unmute()
        room.run(4)
        closed_s = room.close_and_save()
        (first_s, muted_s), (unmuted_s, last_s) = spans_of(room.on_disk())
        assert 3 <= first_s < 3.4 and 9.7 < muted_s <= 10 and 18 <= unmuted_s < 18.4 and last_s <= closed_s
        assert room.export(tmp_path / "out")["whole"]


@pytest.mark.parametrize("seed", range(1, 5))
def test_what_nodes_wrote_before_they_all_rebooted_is_fetched_and_the_rest_is_a_gap(tmp_path: Path, seed: int) -> None:
    with TrackedRoom(seed=seed) as room:
        room.run(4)
        room.strike(**GATEWAY, for_s=16)
        room.run(10)
        room.strike(**EVERY_NODE, for_s=4)
        room.run(18)
        room.close_and_save()
        (first_s, cut_s), (back_s, _) = spans_of(room.served())
        assert first_s < 3.4 and 15 < cut_s <= 17 and 21 <= back_s < 28
        summary = room.export(tmp_path / "out")
    assert not summary["whole"] and summary["missing"][0].startswith("GAP")


def test_it_is_soon_at_the_present_again_after_a_long_power_cut() -> None:
    with TrackedRoom() as room:
        room.run(4)
        room.strike(**GATEWAY, for_s=900)
        room.strike(**EVERY_NODE, for_s=900)
        room.run(900 + 50)
        assert spans_of(room.served())[-1][1] > room.world.now_s - 4


def test_sound_that_only_a_silent_node_has_is_fetched_when_that_is_back() -> None:
    with TrackedRoom() as room:
        room.run(4)
        room.strike(do="partition", target=0, for_s=25)
        for node in (1, 2, 3):
            room.strike(do="kill", target=node, for_s=6, disk="empty")
        room.run(24)
        assert len(spans_of(room.served())) == 2
        room.run(16)
        room.close_and_save()
        assert len(spans_of(room.served())) == 1


def test_an_export_is_not_whole_if_the_archive_has_lost_some_of_it(tmp_path: Path) -> None:
    with TrackedRoom(talkers=1) as room:
        room.run(12)
        room.close_and_save()
        room.strike(**GATEWAY)
        assert room.export(tmp_path / "before", "--streams-only")["whole"]
        for server in room.memory.servers:
            for handle, segment in [*server.rooms["stubbed"].segments.items()]:
                if segment.label.is_of_the_room_track and 7 < segment.label.earliest - STARTED_AT < 10:
                    del server.rooms["stubbed"].segments[handle]
        summary = room.export(tmp_path / "after", "--streams-only")
    assert not summary["whole"] and [line[:4] for line in summary["missing"]] == ["GAP:"]


def test_nor_while_no_tracker_has_looked_at_some_of_it_though_no_proxy_is_there_to_say_so(tmp_path: Path) -> None:
    with TrackedRoom() as room:
        room.run(4)
        with patch.object(HearingLog, "receive", lambda *_: None):  # the coordinator tells nobody what it has seen
            room.run(10)
            room.staff.close()
            room.run(8)
            assert spans_of(room.served())[0][1] > 16.7
            assert room.export(tmp_path / "early")["missing"][0].startswith("NOT YET SAVED")
        room.run(15)
        assert room.export(tmp_path / "later")["whole"]


def test_a_deleted_span_and_a_deleted_meeting_take_it_from_every_disk(tmp_path: Path) -> None:
    with TrackedRoom() as room:
        room.run(12)
        room.close_and_save()
        assert room.command("delete", "--start", stamp(STARTED_AT + 6), "--stop", stamp(STARTED_AT + 9), "--yes") == 0
        (_, until_s), (from_s, _) = spans_of(room.on_disk())
        assert 5.9 < until_s <= 6 and 9 <= from_s < 9.1 and room.export(tmp_path / "out")["whole"]
        room.staff.delete()
        room.run(3)
        asyncio.run(MemoryServers(room.memory).sweep("stubbed"))
        assert not room.on_disk()


def test_a_deleted_stream_takes_its_span_of_it() -> None:
    with TrackedRoom(talkers=1) as room:
        room.run(10)
        room.close_and_save()
        stream = room.staff.meeting.all(Voice)[0].stream
        times = [frame.captured_at for frame, _ in room.frames if frame.stream == stream]
        assert any(min(times) < frame.captured_at < max(times) for frame in room.on_disk())
        room.command("delete", "--stream", stream, "--yes")
        assert not any(min(times) < frame.captured_at < max(times) for frame in room.on_disk())


def test_it_expires_with_the_rooms_retention() -> None:
    with TrackedRoom() as room:
        room.run(30)
        room.command("retain", "--days", str(10 / 86_400), "--yes")
        assert spans_of(room.on_disk())[0][0] > 21
