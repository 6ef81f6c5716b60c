"""One set, which the leader joins from its parts' own knowledge, says whether a meeting is saved."""

from unittest.mock import patch

import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Frame, Saved
from micmesh.gateway.api.listening import report_of
from micmesh.gateway.replication.room_track.track import RoomTrack
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.orders.facts import Erase
from micmesh.orders.ledger import Ledger
from micmesh.orders.shortfall import Shortfall, unheard_in
from micmesh.orders.spans import Moments
from micmesh.orders.takes import take_of
from micmesh.web.status import ListeningReport
from tests.gateway.scripted_room import ScriptedRoom
from tests.gateway.staff import ScriptedStaff
from tests.gateway.tracked_room import TrackedRoom


def test_frames_that_were_erased_before_they_were_saved_are_not_waited_for_though_room_time_is_fast() -> None:
    """RC1. Counted back from the last frame in steps of 64 ms, the first of them lies before the erased span."""
    room = ScriptedRoom()
    ScriptedStaff(room).open()
    stream, opened_at, step_s = room.id_for(7), room.now, SLOT_S / 1.0003
    for seq in range(10_000):
        room.now += step_s
        events = [Frame(room.name, stream, seq, 1, (1,), (), 1, False, False, 1024, "", room.now, room.now, b"")]
        if seq < 100:
            events.append(Saved(room.name, stream, seq, "", (1, 2)))
        for event in events:
            room.recent.extend([event], room.now)
    missed_close_at = opened_at + 100.5 * step_s
    take = take_of(stream)
    room.learn(Erase(room.ledger.document_for(take), take, ((missed_close_at, room.now + 1),)))
    room.now += 60
    assert report_of(room.orders, room.recent, room.now).has_saved(room.now - 10, room.now - 20)


def test_two_gaps_in_one_minute_are_named_apart() -> None:
    room = ScriptedRoom()
    staff = ScriptedStaff(room)
    staff.open()
    minute = (room.now // 60 + 1) * 60
    room.now = minute + 100
    room.orders.follow(room.now)
    shortfall = Shortfall(ledger := Ledger(float), 1)
    for gap in (minute + 5, minute + 8), (minute + 8, minute + 10), (minute + 40, minute + 42):
        shortfall.note_unheard(gap, room.orders.spans)
    assert unheard_in([ledger.meeting(staff.meeting.id)]) == [(minute + 5, minute + 10), (minute + 40, minute + 42)]


@pytest.mark.slow
@pytest.mark.virtual
def test_a_meeting_that_waits_for_its_microphones_does_not_hold_the_next_one_up() -> None:
    def has_saved(since_s: float, until_s: float) -> bool:
        gateway = room.gateway
        report = ListeningReport(
            room.now, 1, "", True, 6, {}, gateway.term, owed_from=gateway.owed_from, unsaved=gateway.unsaved
        )
        return report.has_saved(STARTED_AT + until_s, STARTED_AT + since_s)

    with TrackedRoom(nodes=8) as room:
        room.run(5)
        room.strike(do="partition", target="gateway", for_s=20)
        room.run(20)
        room.staff.close()
        room.run(1.5)
        for node in range(3, 8):  # their microphones are off by now, and the room track has yet to be fetched
            room.strike(do="kill", target=node)
        room.run(70.5)
        room.staff.open()
        room.run(8)
        room.staff.close()
        room.run(10)
        assert not has_saved(3, 28) and has_saved(100, 108)


@pytest.mark.slow
@pytest.mark.virtual
def test_each_published_frame_is_in_the_set_until_it_is_saved() -> None:
    """The room track is left out, since it would cover the same time."""
    with patch.object(RoomTrack, "unsaved", Moments()), TrackedRoom(talkers=2) as room:
        room.run(5)
        room.strike(do="kill", target="archive", count=3, for_s=12)
        most_unsaved = 0
        for _ in range(100):
            room.run(0.25)
            saved = {(event.stream, event.seq) for event, _ in room.notices if isinstance(event, Saved)}
            old = (frame for frame, _ in room.frames if STARTED_AT + 4 < frame.captured_at < room.now - 1)
            times = [frame.captured_at + 0.01 for frame in old if (frame.stream, frame.seq) not in saved]
            assert all(at in Moments(room.gateway.unsaved) and at > room.gateway.owed_from for at in times)
            most_unsaved = max(most_unsaved, len(times))
        assert most_unsaved > 300 and room.gateway.owed_from > room.now - 5
