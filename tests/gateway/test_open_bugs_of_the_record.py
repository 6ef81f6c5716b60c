"""Open bugs of what a gateway fetches, names and withholds, on virtual time. Each has a page in journal/bugs."""

import math
from unittest.mock import Mock

import pytest

from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.gateway.listening import _placed
from micmesh.gateway.record.remarks import Remark, add_the_uncarried
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import ScriptedTalker
from micmesh.orders.recorder import Span
from micmesh.orders.spans import Moments
from micmesh.protocol.messages import Hearing, ListeningState
from tests.gateway.staff import SimulatedStaff
from tests.open_bugs import BugError, demand
from tests.orders.holders import World
from tests.phones.test_unproved import CARD, PHONE, doubt, room_of

__all__ = ["room_of"]

pytestmark = pytest.mark.virtual


@pytest.mark.xfail(strict=True, raises=BugError, reason="LT7: the first streams of a list take all the air")
@pytest.mark.slow
def test_after_an_outage_no_stream_stands_still_while_much_younger_sound_is_fetched() -> None:
    """The oldest sound is the first that the nodes let go."""
    with StubbedRoom(nodes=8, talkers=0, loss=0) as room:
        room.run(3)
        room.strike(do="kill", target="gateway", for_s=22)
        room.cast += [ScriptedTalker(room.world.now_s + 1, room.world.now_s + 20, math.inf)] * 8
        room.run(22)
        room.strike(do="radio", kbps=1500, for_s=60)
        room.run(16)
    newest_at, most_overtaken_s = 0.0, 0.0
    for frame, _ in room.frames:
        newest_at = max(newest_at, frame.captured_at)
        most_overtaken_s = max(most_overtaken_s, newest_at - frame.captured_at)
    assert len({frame.stream for frame, _ in room.frames}) > 4
    demand(most_overtaken_s < 8, most_overtaken_s)


_FORGOTTEN = pytest.mark.xfail(strict=True, raises=BugError, reason="KU12: only that gateway knew their nodes")


@pytest.mark.parametrize("fails", [False, pytest.param(True, marks=_FORGOTTEN)])
@pytest.mark.slow
def test_a_stray_phones_frames_are_withheld_though_their_gateway_has_failed(room_of, fails: bool) -> None:
    with room_of(*[PHONE] * 6) as room:
        room.run(8)
        phone = room.frames[-1][0].reference
        if fails:
            room.strike(do="kill", target="gateway", for_s=0.5)
        room.run(3)
        start, stop = doubt(room, phone, -5, -3.5)
        room.run(6)
        frames = [frame for frame, _ in room.frames if frame.audio and start < frame.captured_at < stop - 0.1]
        its = [frame for frame in frames if phone in frame.nodes]
        assert its
        demand(all(room.gateway.orders.verdicts.of(frame.stream, frame.captured_at) for frame in its))


_BLIND = pytest.mark.xfail(strict=True, raises=BugError, reason="US2: the time between meetings counts as blind")


@pytest.mark.parametrize("between_s", [pytest.param(3, marks=_BLIND), 15])
@pytest.mark.slow
def test_the_next_meetings_first_speaker_gets_no_frames_from_long_before_their_turn(between_s: float) -> None:
    with StubbedRoom(talkers=0, loss=0) as room:
        staff = SimulatedStaff(room.world)
        staff.open()
        room.cast.append(ScriptedTalker(2, 6, math.inf))
        room.run(5)
        staff.close()
        room.run(between_s)
        staff.open()
        opened_at = room.now
        room.run(5)
        speaks_at = room.now
        room.cast.append(ScriptedTalker(room.world.now_s, math.inf, math.inf))
        room.run(4)
    first_at = min(frame.captured_at for frame, _ in room.frames if frame.captured_at > opened_at - 1)
    demand(first_at > speaks_at - 2, speaks_at - first_at)


@pytest.mark.xfail(strict=True, raises=BugError, reason="WD9: the flag stands in for a default")
@pytest.mark.slow
def test_a_plain_rooms_frames_are_not_all_flagged_as_of_an_unproved_date(room_of) -> None:
    with room_of(*[CARD] * 4) as room:
        room.run(4)
    assert room.frames
    demand(not all(frame.date_unproved for frame, _ in room.frames))


@pytest.mark.xfail(strict=True, raises=BugError, reason="US1: the threshold for noises applies to first words too")
def test_a_faint_detection_that_leads_into_a_new_stream_at_its_node_is_fetched() -> None:
    """As it was logged: three slots with log odds of 0.8, which end one slot before the stream begins."""
    first_word = Hearing(100, 0b111 << WINDOW_SLOTS - 3, 69, (1,), stream=0)
    stream, remarks = Mock(plan_id=7, reference=1, is_bare=True), list[Remark]()
    add_the_uncarried(
        remarks, [first_word], Moments([(0, 200)]), lambda slot, _: [stream] if slot > 100 else [], Mock()
    )
    (remark,) = remarks
    demand(remark.is_worth_a_stream(math.inf))


@pytest.mark.xfail(strict=True, raises=BugError, reason="KU28: the order's age is read later than the time")
def test_a_stall_within_a_step_does_not_move_a_meetings_opening_back() -> None:
    world = World()
    proxy, gateway = world.holder(), world.gateway(11)
    gateway.ledger.present = gateway.date
    proxy.giver.open(None, None)
    opened_at = gateway.date()
    world.now += 10
    proxy.giver.stop(proxy.meeting, closes=False)
    unmute = proxy.giver.unmute(proxy.meeting)
    proxy.meet(gateway)
    spans, step_began_at = [Span(unmute, gateway.date(), math.inf)], gateway.date()
    assert _placed(ListeningState(), spans, gateway.ledger, step_began_at).opened_at == pytest.approx(
        opened_at, abs=0.1
    )
    world.now += 5
    demand(_placed(ListeningState(), spans, gateway.ledger, step_began_at).opened_at > opened_at - 0.1)
