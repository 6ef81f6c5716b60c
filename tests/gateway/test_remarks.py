"""Speech that no talker's stream has carried is fetched into a nameless one (SP1 to SP4, X21, WK32)."""

import math
from collections.abc import Iterator
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.dsp.tracking.places import Speech
from micmesh.events import called, is_nameless
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.scene import Scene
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.coordinator.hearing_log import HearingLog
from micmesh.orders.talkers import talkers_of
from micmesh.protocol.plan import GATEWAY_ID, nameless_id, next_serial
from micmesh.web.alarms import Alarm
from tests.gateway.spoken_meeting import Script, by_stream, fates, play
from tests.gateway.staff import call_it_saved, listening_from_boot

pytestmark = pytest.mark.virtual

CHAIR, MEMBER, EMPTY_SEAT = range(3)
_UNWRITTEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN18: a power cut takes the last write")


@pytest.mark.slow
def test_every_remark_of_a_meeting_is_in_the_export_and_nothing_private_is_kept(tmp_path) -> None:
    script = Script(3)
    script.say("private", CHAIR, 1, 0.1)
    script.order("open")
    script.say("the meeting's first words", 3, 0.7)
    script.say("turn", CHAIR, 5)
    script.say("turn", MEMBER, 4)
    script.say("a newcomer's vote", 4, 0.4)
    script.say("a newcomer's vote", 5, 0.8)
    script.strike(do="radio", loss=1.0, for_s=1)
    script.say("a vote in a dropout", MEMBER, 0.7, 3)
    script.strike(do="kill", target="coordinator", for_s=1)
    script.say("a newcomer's vote with no coordinator", 6, 0.6, 3)
    script.strike(do="kill", target="gateway", for_s=4)
    script.now_s += 2
    script.say("a newcomer's vote with no gateway", 7, 0.7, 2)
    script.changes.append({"talker": MEMBER, "at_s": script.now_s, "do": "swap", "seat_of": EMPTY_SEAT})
    script.say("turn", CHAIR, 4)
    script.say("a vote from another seat", MEMBER, 0.7)
    script.say("the last words before a mute", 8, 0.5, 0.2)
    script.order("mute", 0.1)
    script.say("private", CHAIR, 1, 0.1)
    script.order("unmute")
    script.say("the meeting's last words", 9, 0.4, 0.2)
    script.order("close", 0.1)
    script.say("private", MEMBER, 1, 2)
    found = fates(script, *play(script, tmp_path, nodes=12, size_m=[9, 6, 3], rt60_s=0.35, layout="boardroom"))
    assert not [it for it in found if it.kind != "private" and it.in_export < 0.75]
    assert not [it for it in found if it.kind == "private" and it.in_history]
    assert not [it for it in found if it.kind == "turn" and it.twice > 0.15]


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SP5: the tracker does not hear it, so nothing is owed")
def test_a_remark_under_a_louder_noise_is_in_the_export(tmp_path) -> None:
    def with_a_hiss(scene: Scene, node: int, start: int, stop: int):
        samples = np.arange(start, stop)
        return recorded(scene, node, start, stop) + hiss[(samples - 7 * node) % len(hiss)] * (
            abs(samples - 99_200) < 8000
        )

    script, recorded = Script(3), Scene.recorded
    hiss = np.random.default_rng(0).normal(0, 0.04, 16_000).astype(np.float32)
    script.order("open", 3)
    script.say("a vote", 0, 0.4, 5)
    with patch.object(Scene, "recorded", with_a_hiss):
        played = play(script, tmp_path, nodes=8, talkers=2, size_m=[6, 5, 3], rt60_s=0.35, layout="boardroom")
    assert fates(script, *played)[0].in_export > 0.5


@pytest.mark.slow
@pytest.mark.parametrize("dies_at_s", [5.5, 6.5])
def test_speech_is_in_the_export_though_its_nearest_microphone_dies_under_a_young_head(tmp_path, dies_at_s) -> None:
    def until_it_dies(scene: Scene, node: int, start: int, stop: int):
        is_dead = (np.arange(start, stop) > 16_000 * dies_at_s) & (node == 5)
        return np.where(is_dead, hiss[np.arange(start, stop) % len(hiss)], recorded(scene, node, start, stop))

    script, recorded = Script(2), Scene.recorded
    hiss = np.random.default_rng(0).normal(0, 5e-5, 16_000).astype(np.float32)
    script.order("open", 2)
    script.say("turn", 0, 8, 3)
    with patch.object(Scene, "recorded", until_it_dies):
        played = play(script, tmp_path, nodes=8, talkers=2, size_m=[6, 5, 3], rt60_s=0.35, layout="boardroom")
    print(fates(script, *played))
    assert fates(script, *played)[0].in_export > 0.95


@pytest.fixture
def room() -> Iterator[StubbedRoom]:
    """Its tracker hears somebody beside node 5 from 9.2 s to 10.2 s, and gives them no track."""
    refresh = stubs._ScriptedFinder.refresh

    def hear(finder: stubs._ScriptedFinder, until_slot: int, *from_identity: object) -> None:
        refresh(finder, until_slot, *from_identity)
        finder.news = finder.news._replace(speech=[Speech(0xFF, 0.99, (5,), None)] * (10 < room.world.now_s < 10.5))

    with StubbedRoom(talkers=1) as room, patch.object(stubs._ScriptedFinder, "refresh", hear):
        yield room


def assert_it_is_saved_once(room: StubbedRoom) -> None:
    (frames,) = (frames for stream, frames in by_stream(room.archived()).items() if is_nameless(stream))
    assert frames[0].captured_at - STARTED_AT < 9.4 and frames[-1].captured_at - STARTED_AT > 10
    assert {(it.reference, it.active) for it in frames} == {(5, 0.5)}


@pytest.mark.slow
@pytest.mark.parametrize(("at_s", "for_s"), [(8, 4), (11, 1), (12.5, 1), (14, 1), (16, 1), (8, 130)])
def test_a_remark_is_saved_once_whenever_the_gateway_dies(room: StubbedRoom, at_s: float, for_s: float) -> None:
    room.run(at_s)
    room.strike(do="kill", target="gateway", for_s=for_s)
    room.run(for_s + 25)
    assert_it_is_saved_once(room)


def test_a_meeting_is_not_called_saved_until_the_tracker_has_told_of_its_last_remark(room: StubbedRoom) -> None:
    staff = listening_from_boot(room)
    room.run(8)
    with patch.object(HearingLog, "_tell"):
        room.run(3)
        staff.close()
        room.run(8)
        assert room.gateway.owed_from < STARTED_AT + 9
    for _ in range(100):
        room.run(0.05)
        if room.gateway.owed_from > STARTED_AT + 11:
            return assert_it_is_saved_once(room)
    pytest.fail("it is never called saved")


def test_a_remark_at_a_time_with_no_stream_is_owed_so_that_an_erasure_waits_for_it(room: StubbedRoom) -> None:
    room.cast[0] = stubs.ScriptedTalker(-math.inf, 2, math.inf)
    room.run(12)
    assert room.gateway.owed_from < STARTED_AT + 9.4
    room.run(6)
    assert room.gateway.owed_from > STARTED_AT + 12


@pytest.mark.slow
@pytest.mark.parametrize(("nodes", "is_owed"), [((5, 0), True), ((0, 5), False)])
def test_anothers_filter_carries_a_remark_only_if_its_reference_hears_that_best(nodes, is_owed: bool) -> None:
    def hear(finder: stubs._ScriptedFinder, until_slot: int, *from_identity: object) -> None:
        refresh(finder, until_slot, *from_identity)
        finder.news = finder.news._replace(speech=[Speech(0xFF, 0.99, nodes, None)] * (6 < room.world.now_s < 6.5))

    refresh = stubs._ScriptedFinder.refresh
    with (
        StubbedRoom(talkers=1) as room,
        patch.object(stubs._ScriptedFinder, "refresh", hear),
        patch.object(stubs._ScriptedHead, "_audio", lambda *_: stubs._constant(0)),
    ):
        room.run(14)
        assert room.frames[-1][0].reference == 0 and any(is_nameless(it.stream) for it, _ in room.frames) == is_owed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN31: it is fetched only once no talker has taken it")
def test_a_remark_comes_within_the_time_for_first_words(room: StubbedRoom) -> None:
    room.run(17)
    assert max(at - it.captured_at for it, at in room.frames if is_nameless(it.stream)) < 3


def test_a_remark_that_a_close_cuts_short_is_fetched_on_less_evidence() -> None:
    def hear(finder: stubs._ScriptedFinder, until_slot: int, *from_identity: object) -> None:
        refresh(finder, until_slot, *from_identity)
        finder.news = finder.news._replace(speech=[Speech(0xC0, 0.15, (5,), None)] * (5.7 < room.world.now_s < 6))

    refresh = stubs._ScriptedFinder.refresh
    with StubbedRoom(talkers=1) as room, patch.object(stubs._ScriptedFinder, "refresh", hear):
        staff = listening_from_boot(room)
        room.run(6)
        staff.close()
        room.run(8)
        assert any(is_nameless(it.stream) for it, _ in room.frames)


@pytest.mark.slow
@pytest.mark.parametrize("is_saved", [True, False])
def test_a_standby_does_not_repeat_the_last_words_of_a_meeting_that_has_just_closed(is_saved: bool) -> None:
    def hear(finder: stubs._ScriptedFinder, until_slot: int, *from_identity: object) -> None:
        refresh(finder, until_slot, *from_identity)
        finder.news = finder.news._replace(speech=[Speech(0xFF, 0.99, (0,), None)] * (8 < room.world.now_s < 9))

    refresh = stubs._ScriptedFinder.refresh
    with (
        StubbedRoom(talkers=1, standby_gateway=True) as room,
        patch.object(stubs._ScriptedFinder, "refresh", hear),
        patch.object(stubs._ScriptedHead, "_audio", lambda *_: stubs._constant(0)),
    ):
        staff = listening_from_boot(room)
        room.run(10)
        staff.close()
        room.cast.clear()
        room.run(4)
        assert room.gateway.owed_from > STARTED_AT + 10
        if is_saved:
            call_it_saved(staff)
        term = room.gateway.term
        room.strike(do="kill", target="gateway", for_s=60)
        room.run(15)
        assert room.gateway.term > term and not any(is_nameless(it.stream) for it, _ in room.frames)


def test_the_last_look_at_a_meeting_is_prompt(room: StubbedRoom) -> None:
    staff = listening_from_boot(room)
    room.run(4)
    staff.close()
    room.run(4.5)
    assert room.gateway.owed_from > STARTED_AT + 4


def test_a_remark_takes_no_talkers_number(room: StubbedRoom) -> None:
    staff = listening_from_boot(room)
    room.cast.append(stubs.ScriptedTalker(16, math.inf, math.inf))
    room.run(20)
    assert [called(it, "") for it in talkers_of(staff.meeting, {})] == ["Talker 1", "Talker 2", "Someone"]


@pytest.mark.slow
def test_a_successor_goes_back_for_all_that_its_predecessor_had_yet_to_hear_of(room: StubbedRoom) -> None:
    room.run(8)
    with patch.object(HearingLog, "_tell"):
        room.run(15)
        room.strike(do="kill", target="gateway", for_s=1)
    room.run(12)
    assert_it_is_saved_once(room)


@pytest.mark.slow
def test_a_time_that_no_tracker_could_look_at_raises_an_alarm(room: StubbedRoom) -> None:
    room.run(12)
    with patch.object(HearingLog, "look_again"):
        room.strike(do="radio", loss=1.0, for_s=2)
        room.run(95)
        assert Alarm.SAVING_BEHIND not in room.gateway.alarms.current(room.now)
        room.run(15)
        assert Alarm.SAVING_BEHIND in room.gateway.alarms.current(room.now)


@pytest.mark.slow
@pytest.mark.parametrize("at_s", [8.5, pytest.param(11.8, marks=_UNWRITTEN)])
def test_a_short_outage_of_the_gateway_is_fetched_though_every_node_reboots_in_it(at_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(8)
        room.strike(do="kill", target="gateway", for_s=6)
        room.run(4)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(20)
        assert any(at_s < it.captured_at - STARTED_AT < at_s + 0.4 and not it.lost for it, _ in room.frames)


@pytest.mark.slow
@pytest.mark.parametrize("after_s", [4, 5])
def test_a_power_cut_in_an_outage_takes_under_one_and_a_half_seconds(after_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(8)
        room.strike(do="kill", target="gateway", for_s=8)
        room.run(after_s)
        room.strike(do="kill", target="any", count=6, for_s=1)
        cut_at = room.now
        room.run(20)
        assert any(cut_at - 1.5 < it.captured_at < cut_at and not it.lost for it, _ in room.frames)


@pytest.mark.slow
@pytest.mark.parametrize("after_s", [1, 5])
def test_the_last_words_before_a_close_in_a_jam_outlast_a_power_cut(after_s: float) -> None:
    """The gateway runs, so the nodes write only because it is behind."""
    with StubbedRoom(talkers=2) as room:
        staff = listening_from_boot(room)
        room.run(9)
        room.strike(do="radio", kbps=150, for_s=3 + after_s)
        room.run(3)
        staff.close()
        closed_at = room.now
        room.run(after_s)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.strike(do="kill", target="gateway", for_s=3)
        room.run(40)
        assert any(closed_at - 0.5 < it.captured_at < closed_at and not it.lost for it, _ in room.frames)


def test_clients_know_a_nameless_stream_by_its_id() -> None:
    assert all(is_nameless(f"{nameless_id(slot, node)}-a-x") for slot in (0, 2**24, 2**39) for node in (0, 1022))
    assert not any(map(is_nameless, (f"{next_serial(0, GATEWAY_ID - 1, -1)}-a-x", "7", "no id")))


@pytest.mark.slow
@pytest.mark.parametrize("after_s", [0.7, 1.5])
def test_a_standby_does_not_publish_a_closed_meetings_talkers_again(after_s: float) -> None:
    """The plan that it finds still names them (XK7)."""
    with StubbedRoom(talkers=2, standby_gateway=True) as room:
        staff = listening_from_boot(room)
        room.run(9)
        staff.close()
        room.run(after_s)
        term = room.gateway.term
        room.strike(do="kill", target="gateway", for_s=60)
        room.run(15)
        in_the_middle = [it for it, _ in room.frames if 4 < it.captured_at - STARTED_AT < 5]
        assert room.gateway.term > term and len(by_stream(in_the_middle)) == 2
