"""What is unknown is owed: every moment of listening that the nodes still have comes to be in a stream."""

import math
from collections import Counter, defaultdict
from itertools import pairwise
from typing import Any
from unittest.mock import patch

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S
from micmesh.events import Frame, SameTalker, Talkers, plan_id_of
from micmesh.gateway.failover.closed_streams import ClosedStreams
from micmesh.gateway.playout import breaks
from micmesh.gateway.playout.owed import OwedSound
from micmesh.gateway.playout.streams import Streams
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.lab.emulation.equipment import CLOSING_S
from micmesh.lab.fuzz import lasting, stubs
from micmesh.lab.fuzz.schedule import Schedule, draw
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.stubs import LEVEL_A_SECOND, ScriptedTalker, ZigzagMicrophone, level
from micmesh.lab.fuzz.trial import Trial, play
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.sender import spool
from micmesh.node.sender.erasure import Eraser
from micmesh.node.sender.spool import AudioSpool
from micmesh.protocol.messages import Frontier, Listening, ListeningState
from micmesh.protocol.parts import PART_BYTES
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.timesync import timekeeper
from micmesh.protocol.timing import SPOOL_S
from micmesh.stitching import Stitcher
from tests.gateway.staff import SimulatedStaff, erase_in, listening_from_boot, no_orders
from tests.gateway.stories import fault_at, frames_of
from tests.gateway.test_failover import assert_all_is_saved, leader_of, links, streams
from tests.gateway.test_outages import spooled

pytestmark = pytest.mark.virtual


def await_a_leader(room: StubbedRoom) -> None:
    while not room.gateway.leads:
        room.run(0.05)


def heard_s(room: StubbedRoom) -> list[float]:
    """The true time of every frame that has sound."""
    return sorted(frame.captured_at - STARTED_AT for frame, _ in room.frames if not frame.lost)


def taken_over_s(room: StubbedRoom) -> list[float]:
    """Those of the frames that a takeover says its successor repeats."""
    links = (it for it, _ in room.notices if isinstance(it, SameTalker) and it.takeover)
    from_seq = {it.earlier: it.from_seq or 0 for it in links}
    return [it.captured_at - STARTED_AT for it, _ in room.frames if it.seq >= from_seq.get(it.stream, math.inf)]


def times_by_talker(room: StubbedRoom) -> list[list[float]]:
    times_s = defaultdict[int, list[float]](list)
    for frame, _ in room.frames:
        times_s[plan_id_of(frame.stream)].append(frame.captured_at - STARTED_AT)
    return list(times_s.values())


def holes_s(times_s: list[float]) -> list[tuple[float, float]]:
    return [(earlier, later) for earlier, later in pairwise(sorted(times_s)) if later - earlier > 0.1]


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_restart_while_catching_up_forgets_no_sound(seed: int) -> None:
    with patch.object(breaks, "_MOST_FRAMES_BEHIND", 1000), StubbedRoom(nodes=10, talkers=8, seed=seed) as room:
        room.run(4)
        room.strike(do="partition", target="gateway", for_s=35)
        room.run(36)
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(25)
        assert all(it.stop_slot is None for it in leader_of(room)._streams.playouts), "it has caught up"
        assert not any(map(holes_s, times_by_talker(room)))


@pytest.mark.slow
def test_each_of_sixteen_talkers_is_heard_after_a_mute_while_the_archive_is_away() -> None:
    with StubbedRoom(nodes=16, talkers=16) as room:
        staff = listening_from_boot(room)
        room.run(5)
        room.strike(do="kill", target="archive", count=3, for_s=60)
        staff.mute()
        room.run(2)
        unmuted_at = staff.unmute().date
        room.run(5)
        assert len({frame.stream for frame, _ in room.frames if frame.captured_at > unmuted_at}) == 16


@pytest.mark.slow
def test_a_talker_who_began_in_an_outage_is_fetched_whole_though_the_next_gateway_soon_dies_too() -> None:
    with StubbedRoom(talkers=0) as room:
        room.cast.append(ScriptedTalker(8, math.inf, math.inf))
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=40)
        room.run(40.1)
        await_a_leader(room)
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(15)
        assert heard_s(room)[0] < 10


@pytest.mark.slow
def test_a_talker_is_fetched_whole_if_the_nodes_are_back_from_a_power_cut_long_before_the_gateway() -> None:
    with StubbedRoom(talkers=1) as room:
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=45)
        room.strike(do="kill", target="any", count=6, for_s=2)
        room.run(60)
        assert max(later - earlier for earlier, later in pairwise(heard_s(room))) < 8


def has_its_sound(fallback: Frame) -> bool:
    true_s = fallback.captured_at - STARTED_AT + np.arange(BLOCK) / RATE_HZ
    return bool(abs((fallback.waveform - level(fallback.reference, true_s)).mean()) < 0.01 * LEVEL_A_SECOND)


def reboot_in_turn_in_an_outage(room: StubbedRoom, nodes: int, for_s: float, disk: str) -> None:
    """Room time lives on, and the announcement does not. The gateway is away from 10 s, and has been back for 8 s."""
    room.run(10)
    room.strike(do="kill", target="gateway", for_s=for_s, disk=disk)
    room.run(for_s - 20)
    for half in (0, 1):
        for node in range(half, nodes, 2):
            room.strike(do="kill", target=node, for_s=2)
        room.run(8)
    room.run(12)


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_successor_is_dated_truly_though_the_nodes_have_rebooted_in_turn_in_a_long_outage(disk: str) -> None:
    with StubbedRoom(talkers=1, seed=2) as room:
        reboot_in_turn_in_an_outage(room, 6, 200, disk)
        past = (it for it, _ in room.frames if 11 < it.captured_at - STARTED_AT < 200 and not it.lost)
        assert has_its_sound(next(past))


@pytest.mark.slow
def test_a_gateway_with_no_journal_dates_an_outage_in_which_room_time_has_drifted_by_a_slot() -> None:
    with StubbedRoom(nodes=4, talkers=1, seed=763020) as room:
        reboot_in_turn_in_an_outage(room, 4, 500, "empty")
        live_until_s = heard_s(room)[-1]
        room.run(25)
        past = [it for it, _ in room.frames if 11 < it.captured_at - STARTED_AT < 60]
        assert len(past) == pytest.approx(49 / SLOT_S, abs=1) and all(map(has_its_sound, past[:10]))
        assert not holes_s([it for it in heard_s(room) if it < 60])
        assert live_until_s > 517, "the talker is live while the past waits"


@pytest.mark.slow
def test_a_long_outage_is_not_dated_by_a_stream_from_before_the_power_cut_that_began_it() -> None:
    with StubbedRoom(nodes=4, talkers=1, seed=763020) as room:
        room.cast.append(ScriptedTalker(10, 20, math.inf))
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=300)
        room.strike(do="kill", target="any", count=4, for_s=2)
        room.run(335)
        past = [it for it, _ in room.frames if 11 < it.captured_at - STARTED_AT < 12]
        assert len(past) == pytest.approx(2 / SLOT_S, abs=2) and all(map(has_its_sound, past))


_TOO_FAR = pytest.mark.xfail(strict=True, raises=AssertionError, reason="O221: so long a past takes over 25 s to fetch")


@pytest.mark.slow
@pytest.mark.parametrize(("for_s", "closing_s"), [(340, 25), (450, 450), pytest.param(540, 25, marks=_TOO_FAR)])
def test_a_gateway_that_must_exit_just_after_a_long_outage_dates_and_fetches_it(for_s: float, closing_s: float) -> None:
    faults = fault_at(1, "kill", "any", 2, count=4), fault_at(1, "kill", "gateway", for_s)
    schedule = Schedule(1, faults, 4, cast=(ScriptedTalker(-math.inf, math.inf, math.inf),))
    frames_of(Trial(schedule, closing_s=closing_s))


@pytest.mark.slow
def test_a_gateway_that_must_exit_while_it_fetches_a_far_past_ends_its_streams_before_the_run_stops() -> None:
    with StubbedRoom(nodes=4, talkers=3) as room:
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=161)
        room.strike(do="kill", target="any", count=4, for_s=2)
        room.run(167)
        assert any(it.is_undated or it.was_undated for it in leader_of(room)._streams.playouts)
        room.gateway.close(room.now)
        closed_at = room.now
        while not room.gateway.finished:
            assert room.now < max(closed_at, room.frames[-1][1]) + CLOSING_S
            room.run(0.1)
        times_s = times_by_talker(room)
        assert sum(min(it) < 10 and max(it) > 160 for it in times_s) >= 3


@pytest.fixture(params=[False, True], ids=["as soon as it can", "after 25 s"])
def is_slow_to_date(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> bool:
    if request.param:
        monkeypatch.setattr(timekeeper, "_SURE_DATE_S", 0.0)
    return bool(request.param)


@pytest.mark.slow
@pytest.mark.parametrize("fault", [{"target": "gateway"}, {"target": "any", "count": 4}])
def test_a_past_that_waits_to_be_dated_comes_once_though_there_is_a_restart_meanwhile(
    fault: dict[str, Any], is_slow_to_date: bool
) -> None:
    with StubbedRoom(nodes=4, talkers=1, seed=763020) as room:
        reboot_in_turn_in_an_outage(room, 4, 200, "empty")
        assert not is_slow_to_date or any(it.is_undated for it in leader_of(room)._streams.owed.frontiers)
        room.strike(do="kill", for_s=1, **fault)
        room.run(55)
        past_s = [it for it in heard_s(room) if it < 215]
        is_taken_over = fault["target"] == "gateway" and not is_slow_to_date  # since its fetch had begun
        repeats = sum(11 < it < 200 for it in taken_over_s(room)) if is_taken_over else 0
        assert not holes_s(past_s) and repeats <= 1 / SLOT_S
        assert sum(11 < it < 200 for it in past_s) - repeats == pytest.approx(189 / SLOT_S, abs=2)


@pytest.mark.slow
@pytest.mark.usefixtures("is_slow_to_date")
def test_a_past_that_waits_to_be_dated_is_dated_truly_though_its_gateway_restarts_meanwhile() -> None:
    with StubbedRoom(nodes=4, talkers=1, seed=763020) as room:
        reboot_in_turn_in_an_outage(room, 4, 500, "empty")
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(30)
        assert has_its_sound(next(it for it, _ in room.frames if 11 < it.captured_at - STARTED_AT < 60))


def reboot_every_node_in_an_outage(room: StubbedRoom, **fault: Any) -> None:
    """The gateway is away from 4 s to 29 s, and the nodes from 24 s to 26 s."""
    room.run(4)
    room.strike(target="gateway", for_s=25, **fault)
    room.run(20)
    room.strike(do="kill", target="any", count=4, for_s=2)


@pytest.mark.slow
@pytest.mark.parametrize("fault", [{"do": "kill"}, {"do": "kill", "disk": "empty"}, {"do": "partition"}])
def test_speech_on_the_nodes_disks_outlives_a_reboot_of_them_all_in_an_outage(fault: dict[str, Any]) -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        reboot_every_node_in_an_outage(room, **fault)
        room.run(30)
        assert holes_s(heard_s(room))[0][0] > 21.5, "a power cut takes only what was not yet written"
        assert not any(frame.lost for frame, _ in room.frames)
        assert all(has_its_sound(it) for it, _ in room.frames if 5 < it.captured_at - STARTED_AT < 24)
        assert_all_is_saved(room)
        room.run(10)
        assert not spooled(room)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="JD1: the second look takes one page at a time")
def test_that_speech_has_left_the_nodes_disks_25_s_after_the_outage() -> None:
    for seed in range(1, 21):
        with StubbedRoom(nodes=4, talkers=1, seed=seed) as room:
            reboot_every_node_in_an_outage(room, do="kill")
            room.run(30)
            assert not spooled(room)


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_stream_that_no_node_remembers_is_fetched_from_its_talkers_own_microphone(disk: str) -> None:
    with StubbedRoom(nodes=4, talkers=3) as room:
        reboot_every_node_in_an_outage(room, do="kill", disk=disk)
        served = Counter((plan_id_of(it.stream), it.reference) for it, _ in room.frames if not it.degraded)
        references = dict(pair for pair, _ in reversed(served.most_common()))
        room.run(15)
        fetched = [it for it, _ in room.frames if 5 < it.captured_at - STARTED_AT < 21]
        assert any(references.values()) and len(fetched) > 700
        assert sum(it.reference != references[plan_id_of(it.stream)] for it in fetched) < 0.05 * len(fetched)


@pytest.mark.slow
@pytest.mark.parametrize("do", ["kill", "partition"])
def test_talkers_who_began_in_an_outage_have_streams_though_every_node_has_rebooted_since(do: str) -> None:
    with StubbedRoom(nodes=4, talkers=0) as room:
        room.cast.extend([ScriptedTalker(5, 14, math.inf), ScriptedTalker(8, 25, math.inf)])
        reboot_every_node_in_an_outage(room, do=do)
        room.run(20)
        left, stayed = sorted(times_by_talker(room))
        assert left[0] < 7 and left[-1] > 14 and stayed[0] < 10 and stayed[-1] > 21.5
        assert not (holes_s(left) or holes_s(stayed) or any(frame.lost for frame, _ in room.frames))
        assert_all_is_saved(room)


@pytest.mark.slow
def test_speech_on_the_nodes_disks_outlives_a_power_cut_of_an_hour() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=3615)
        room.run(15)
        room.strike(do="kill", target="any", count=4, for_s=3600)
        room.run(3615)
        assert holes_s(heard_s(room))[0][0] > 16.5


@pytest.mark.slow
@pytest.mark.parametrize("days", [29, 31, 3650])
def test_speech_on_the_nodes_disks_outlives_a_power_cut_of_weeks(days: int) -> None:
    """Only the gateway's date can tell how long it was."""
    with StubbedRoom(nodes=4, talkers=1) as room:
        reboot_every_node_in_an_outage(room, do="kill")
        room.world.clocks_ahead_s[GATEWAY_ID] += days * 86_400
        room.run(20)
        assert sum(8 < it < 20 for it in heard_s(room)) * SLOT_S > 11


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_a_meeting_from_before_a_power_cut_of_months_has_its_new_talkers_and_not_its_mute(restarts: bool) -> None:
    """No clock can show where the mute ends that sound. So the rest is fetched, and withheld at the door."""
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.cast.append(ScriptedTalker(5, 14, math.inf))
        staff = listening_from_boot(room)
        staff.at(18, staff.mute)
        reboot_every_node_in_an_outage(room, do="kill")
        room.world.clocks_ahead_s[GATEWAY_ID] += 90 * 86_400
        room.run(5.01)
        for _ in range(250):
            room.run(0.1)
            if restarts and max(heard_s(room)) > 6:
                room.strike(do="kill", target="gateway", for_s=0.05)
                room.run(0.06)
                restarts = False
        assert not any(it.lost for it, _ in room.frames)
        room.frames[:] = [
            it for it in room.frames if not room.gateway.orders.verdicts.of(it[0].stream, it[0].captured_at)
        ]
        assert max(it.captured_at for it in room.archived() if isinstance(it, Frame)) < STARTED_AT + 18
        stayed, left = sorted(times_by_talker(room), key=min)
        assert 16.5 < max(stayed) < 18 and min(left) < 7 and max(left) > 14 and not (holes_s(stayed) or holes_s(left))
        assert_all_is_saved(room)


@pytest.mark.slow
def test_speech_on_the_nodes_disks_outlives_their_reboot_though_the_gateways_clock_has_gone_back() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        reboot_every_node_in_an_outage(room, do="kill")
        room.world.clocks_ahead_s[GATEWAY_ID] -= 40
        room.run(15)
        assert sum(has_its_sound(it) for it, _ in room.frames if 8 < it.captured_at - STARTED_AT < 20) * SLOT_S > 11


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 3])
def test_a_plan_that_was_made_before_its_author_had_room_time_cuts_no_stream_short(seed: int) -> None:
    """The gateway has just come back, and is far behind, when every node reboots for the second time."""
    with StubbedRoom(talkers=1, seed=seed) as room:
        room.run(6)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(2.5)
        room.strike(do="partition", target="gateway", for_s=12)
        room.run(12.1)
        room.strike(do="kill", target="any", count=6, for_s=1)
        room.run(12)
        assert not holes_s([7.9, *(it for it in heard_s(room) if 7.9 < it < 19), 19])


@pytest.mark.slow
def test_an_erasure_takes_its_span_and_no_more_from_the_audio_of_an_earlier_time_base() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        reboot_every_node_in_an_outage(room, do="kill")
        erase_in(room, STARTED_AT + 12, STARTED_AT + 15)
        room.run(4.9)
        await_a_leader(room)
        room.run(1)
        time, at_s = room.node(0)._time, room.world.processes[0].clock.local_s(room.world.now_s)
        slots = {it: int(time.room_s(at_s + it - room.world.now_s) / SLOT_S) for it in (10, 12, 15, 17)}
        date_s = room.gateway._context.time.date_s
        assert [it for it, slot in slots.items() if room.node(0)._spool.get(slot, date_s=date_s)] == [10, 17]
        room.run(15)
        assert not [it for it in heard_s(room) if 12 < it < 15] and [it for it in heard_s(room) if 20 < it < 21]


def erase_in_an_outage(room: StubbedRoom) -> None:
    """From 6 s to 15 s. The gateway is back a second after this returns."""
    room.run(4)
    room.strike(do="kill", target="gateway", for_s=20)
    room.run(19)
    erase_in(room, STARTED_AT + 6, STARTED_AT + 15)


@pytest.mark.slow
def test_sound_that_was_erased_in_an_outage_reaches_no_client_though_the_nodes_still_have_it() -> None:
    """A node may miss the first orders to erase, and takes none that is over an hour old."""
    with patch.object(Eraser, "receive"), StubbedRoom(nodes=4, talkers=1) as room:
        erase_in_an_outage(room)
        room.run(12)
        assert holes_s(heard_s(room)) == [pytest.approx((5.9, 15), abs=0.15)]
        assert room.recovery_s(STARTED_AT + 24) < 8


@pytest.mark.slow
def test_sound_that_was_erased_in_an_outage_reaches_no_client_though_the_archive_is_away_too() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        erase_in_an_outage(room)
        room.strike(do="kill", target="archive", count=3)
        room.run(12)
        assert not [it for it in heard_s(room) if 6 < it < 15]
        assert room.recovery_s(STARTED_AT + 24) < 10


@pytest.mark.slow
def test_sound_that_may_have_been_erased_in_an_outage_is_fetched_once_the_archive_says_that_it_was_not() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        erase_in_an_outage(room)
        room.strike(do="kill", target="archive", count=3, for_s=15)
        room.run(30)
        assert holes_s(heard_s(room)) == [pytest.approx((5.9, 15), abs=0.15)]
        assert len({Talkers(links(room)).of(stream) for stream in streams(room)}) == 1


@pytest.mark.slow
def test_sound_that_was_erased_just_before_a_gateway_starts_reaches_no_client_while_the_archive_is_away() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=4)
        room.run(3.5)
        erase_in(room, STARTED_AT + 5, STARTED_AT + 7)
        room.strike(do="kill", target="archive", count=3)
        room.run(12)
        assert not [it for it in heard_s(room) if 5 < it < 7]


@pytest.mark.slow
@pytest.mark.parametrize(("leaves_s", "dies_after_s"), [(math.inf, 8), (15, 8), (math.inf, 0)])
def test_a_talker_who_began_in_an_outage_is_not_forgotten_by_a_gateway_that_dies_while_the_archive_is_away(
    leaves_s: float, dies_after_s: float
) -> None:
    """It dies so long after it has put their first words off."""
    with StubbedRoom(nodes=4, talkers=0) as room:
        room.cast.append(ScriptedTalker(6, leaves_s, math.inf))
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=20)
        room.run(19)
        room.strike(do="kill", target="archive", count=3, for_s=20)
        room.run(1.1)
        await_a_leader(room)
        while not any(it.hole and it.stop_slot for it in leader_of(room)._streams.playouts):
            room.run(0.01)
        room.run(dies_after_s + 0.1)
        room.strike(do="kill", target="gateway", for_s=1, disk="empty")
        room.run(50 - room.world.now_s)
        past_s = [it for it in heard_s(room) if it < 24]
        assert past_s and past_s[0] < 8 and past_s[-1] > min(leaves_s, 23) - 0.5 and not holes_s(past_s)
        assert all(later - earlier > SLOT_S / 2 for earlier, later in pairwise(past_s) if later < 19), "each comes once"
        announced = {link.earlier for link in links(room) if link.takeover and link.from_seq == 0}  # just as it died
        assert {link.earlier for link in links(room)} <= streams(room) | announced
        assert len(announced - streams(room)) <= 1
        assert len({Talkers(links(room)).of(stream) for stream in streams(room) | announced}) == 1


def listen_and_lose_the_gateway(room: StubbedRoom, for_s: float, orders: dict[float, str]) -> SimulatedStaff:
    """It goes at 4 s, and is just back when this returns. The `orders` are by their times."""
    staff = listening_from_boot(room)
    for at_s, order in orders.items():
        staff.at(at_s, getattr(staff, order))
    room.run(4)
    room.strike(do="kill", target="gateway", for_s=for_s)
    room.run(for_s + 0.01)
    staff.tell()
    return staff


@pytest.mark.slow
def test_mutes_while_the_gateway_is_away_cost_none_of_the_speech_around_them() -> None:
    with StubbedRoom(talkers=1) as room:
        listen_and_lose_the_gateway(room, 20, {10: "mute", 13: "unmute", 17: "mute", 20: "unmute"})
        room.run(10)
        holes = holes_s(heard_s(room))
        assert holes == [pytest.approx(hole, abs=0.13) for hole in ((9.8, 13.13), (16.8, 20.13))]
        assert not any(frame.lost for frame, _ in room.frames) and room.recovery_s(room.now - 2) < 1
        assert len({Talkers(links(room)).of(stream) for stream in streams(room)}) == 1
        assert not any(has_on_hand(room, at_s) for at_s in (10, 12, 12.9, 17, 19.9)), "nodes erase the mutes"
        assert_all_is_saved(room)


@pytest.mark.slow
@pytest.mark.parametrize("ahead_s", [-40, 40])
def test_nodes_erase_only_the_mute_though_the_gateway_that_tells_of_it_has_a_wrong_clock(ahead_s: float) -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(7)
        room.strike(do="kill", target="gateway", for_s=20)
        room.world.clocks_ahead_s[GATEWAY_ID] += ahead_s
        staff.at(10, staff.mute)
        staff.at(15, staff.unmute)
        room.run(32)
        assert holes_s(heard_s(room)) == [pytest.approx((9.8, 15.1), abs=0.15)]
        assert all(has_its_sound(it) for it, _ in room.frames if 8 < it.captured_at - STARTED_AT < 25)


def restart_the_gateway_in_a_mute(room: StubbedRoom) -> None:
    """The room is muted from 10 s to 15 s. Its streams have ended and been saved when the gateway dies."""
    staff = listening_from_boot(room)
    room.run(10)
    staff.mute()
    room.run(3)
    room.strike(do="kill", target="gateway", for_s=1)
    room.run(2)
    staff.unmute()
    room.run(10)


@pytest.mark.slow
def test_a_gateway_that_restarts_in_a_mute_does_not_publish_the_sound_from_before_it_again() -> None:
    with StubbedRoom(talkers=1) as room:
        restart_the_gateway_in_a_mute(room)
        assert sum(5 < it < 8 for it in heard_s(room)) * SLOT_S == pytest.approx(3, abs=0.1)


@pytest.mark.slow
def test_a_gateway_that_restarts_in_a_mute_links_a_talkers_next_stream_to_their_last() -> None:
    with StubbedRoom(talkers=1) as room:
        restart_the_gateway_in_a_mute(room)
        assert len({Talkers(links(room)).of(stream) for stream in streams(room)}) == 1


@pytest.mark.slow
def test_a_gateway_that_dies_in_a_mute_and_misses_the_unmute_has_each_moment_around_it_once() -> None:
    with StubbedRoom(talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(10)
        staff.mute()
        room.run(3)
        staff.unmute()
        room.run(0.1)
        room.strike(do="kill", target="gateway", for_s=10)
        room.run(10.01)
        room.run(20)
        for first, last in (5, 8), (15, 25):
            assert sum(first < it < last for it in heard_s(room)) * SLOT_S == pytest.approx(last - first, abs=0.1)
        assert not any(10.1 < it < 12.9 for it in heard_s(room))


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["kept", "empty"])
@pytest.mark.parametrize("gone_s", [1, 10], ids=["is back for the unmute", "misses it"])
def test_a_gateway_that_restarts_in_a_mute_with_the_archive_away_has_each_moment_once(disk: str, gone_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(10)
        staff.mute()
        room.run(3)
        room.strike(do="kill", target="archive", count=3)
        if gone_s > 2:
            staff.unmute()
            room.run(0.01)
        else:
            staff.at(15, staff.unmute)
        room.strike(do="kill", target="gateway", for_s=gone_s, disk=disk)
        room.run(gone_s + 16)
        for first, last in (5, 8), (16, 25):
            assert sum(first < it < last for it in heard_s(room)) * SLOT_S == pytest.approx(last - first, abs=0.1)
        assert len({Talkers(links(room)).of(stream) for stream in streams(room)}) == 1


@pytest.mark.slow
def test_a_gateway_that_restarts_in_a_mute_links_nobody_into_the_next_meeting() -> None:
    with StubbedRoom(talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(10)
        staff.mute()
        room.run(3)
        room.strike(do="kill", target="gateway", for_s=1)
        room.run(1.01)
        room.run(3)
        staff.close()
        room.run(1)
        staff.open()
        room.run(8)
        assert len(streams(room)) > 1
        assert not links(room)


def has_on_hand(room: StubbedRoom, true_s: float) -> bool:
    node, clock = room.node(0), room.world.processes[0].clock
    return node._member._has_recorded(int(node._time.room_s(clock.local_s(true_s)) / SLOT_S))


@pytest.mark.slow
def test_a_gateway_that_comes_back_to_a_muted_room_fetches_all_that_was_said_however_long_that_takes() -> None:
    with patch.object(breaks, "STALLED_S", 1.0), StubbedRoom(talkers=1) as room:
        room.cast.append(ScriptedTalker(8, math.inf, math.inf))
        listen_and_lose_the_gateway(room, 45, {45: "mute"})
        published_when_idle = set()
        for _ in range(15):
            room.run(1)
            published_when_idle |= {len(room.frames)} if leader_of(room).idle else set()
        times_s = times_by_talker(room)
        assert len(times_s) == 2 and not any(map(holes_s, times_s))
        assert all(min(it) < 10 and 44.7 < max(it) < 45 for it in times_s)
        assert not leader_of(room)._streams.playouts and leader_of(room).writer.idle
        room.run(1)  # the coordinator's blind spell ends at about 15 s, and the gateway then reads the logs once more
        assert leader_of(room).idle and published_when_idle == {len(room.frames)}


@pytest.mark.slow
@pytest.mark.parametrize("for_s", [9, 30])
def test_a_gateway_that_is_unheard_while_it_fetches_a_muted_rooms_sound_gets_the_rest_later(for_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        room.cast.append(ScriptedTalker(8, math.inf, math.inf))
        listen_and_lose_the_gateway(room, 45, {45: "mute"})
        while max(heard_s(room)) < 8:
            room.run(0.05)
        room.strike(do="partition", target="gateway", one_way=True, for_s=for_s)
        room.run(for_s + 25)
        times_s = times_by_talker(room)
        assert len(times_s) == 2 and not any(map(holes_s, times_s))
        assert all(min(it) < 10 and 44.7 < max(it) < 45 for it in times_s)
        assert all(later - earlier > 0.03 for earlier, later in pairwise(sorted(times_s[1]))) and leader_of(room).idle


@pytest.mark.slow
def test_every_stream_that_came_and_went_in_an_outage_is_fetched_though_one_datagram_cannot_name_them() -> None:
    few = patch.object(spool, "_PAGE_BYTES", 100), patch("micmesh.gateway.playout.owed._ENDED_AT_ONCE", 2)
    with few[0], few[1], StubbedRoom(nodes=4, talkers=0) as room:
        room.cast.extend(ScriptedTalker(7 + 3 * turn, 11 + 3 * turn, math.inf) for turn in range(8))
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=36)
        room.run(50)
        assert len(times_s := times_by_talker(room)) == 8 and not any(map(holes_s, times_s))
        assert all(max(it) - min(it) > 3 and len(it) == len(set(it)) for it in times_s)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("begun", "disk", "no_archive_s"),
    [(1, "kept", 0), (4, "kept", 0), (4, "empty", 0), (4, "kept", 8), (4, "empty", 8)],
)
def test_a_restart_while_ended_streams_wait_their_turn_loses_none_and_repeats_none(
    begun: int, disk: str, no_archive_s: float
) -> None:
    with patch("micmesh.gateway.playout.owed._ENDED_AT_ONCE", 1), StubbedRoom(nodes=4, talkers=0) as room:
        room.cast.extend(ScriptedTalker(7 + 3 * turn, 11 + 3 * turn, math.inf) for turn in range(8))
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=36)
        while len(times_by_talker(room)) < begun and room.now < STARTED_AT + 60:
            room.run(0.05)
        if no_archive_s:
            room.strike(do="kill", target="archive", count=3, for_s=no_archive_s)
        room.strike(do="kill", target="gateway", for_s=1, disk=disk)
        room.run(20)
        assert len(times_s := times_by_talker(room)) == 8 and not any(map(holes_s, times_s))
        assert all(3 < max(it) - min(it) > len(it) * SLOT_S - 1.1 for it in times_s)  # a takeover may repeat 1 s


@pytest.mark.slow
def test_a_meeting_that_ends_while_the_gateway_is_away_is_whole_though_the_next_has_begun() -> None:
    with StubbedRoom(talkers=1) as room:
        listen_and_lose_the_gateway(room, 12, {10: "close", 13: "open"})
        room.run(16)
        assert any(8 < it.captured_at - STARTED_AT < 9 for it in room.archived() if isinstance(it, Frame))


@pytest.mark.slow
@pytest.mark.parametrize("do", ["kill", "partition"])
@pytest.mark.parametrize("for_s", [12, 45])
def test_each_of_two_meetings_in_an_outage_has_its_own_speech_in_streams_of_its_own(do: str, for_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        room.cast.append(ScriptedTalker(6, math.inf, math.inf))
        staff = listening_from_boot(room)
        room.run(4)
        room.strike(do=do, target="gateway", for_s=for_s)
        staff.is_connected = False
        staff.at(10, staff.close)
        staff.at(13, staff.open)
        room.run(for_s + 0.01)
        staff.is_connected = True
        staff.tell()
        room.run(16)
        talkers = sorted(times_by_talker(room), key=min)
        assert not any(map(holes_s, talkers)) and not links_across(room, STARTED_AT + 11)
        assert [max(it) for it in talkers[:2]] == [pytest.approx(9.8, abs=0.15)] * 2
        assert [min(it) for it in talkers[2:]] == [pytest.approx(13.2, abs=0.2)] * 2


@pytest.mark.slow
@pytest.mark.parametrize("after_s", [0.3, 2])
def test_a_meeting_that_opens_just_after_the_last_has_its_first_words(after_s: float) -> None:
    with StubbedRoom(talkers=1) as room:
        staff = listening_from_boot(room)
        room.run(6)
        staff.close()
        room.run(after_s)
        at = staff.open().date
        room.run(12)
        later = [it for it in heard_s(room) if it > 6]
        assert later[0] == pytest.approx(6.2 + after_s, abs=0.2) and not holes_s(later)
        assert len(later) * SLOT_S < 12 and not links_across(room, at)


def links_across(room: StubbedRoom, at: float) -> set[str]:
    talkers = Talkers(links(room))
    earlier = {talkers.of(it.stream) for it, _ in room.frames if it.captured_at < at}
    return earlier & {talkers.of(it.stream) for it, _ in room.frames if it.captured_at > at}


@pytest.mark.slow
def test_a_gateway_that_missed_twenty_mutes_fetches_every_span_and_nothing_of_a_mute() -> None:
    with StubbedRoom(talkers=1) as room:
        miss_twenty_mutes(room)
        assert all(any(start < it < start + 1 for it in heard_s(room)) for start in range(13, 46, 2))
        assert not any(stop - 0.1 < it < stop + 1 for it in heard_s(room) for stop in range(6, 45, 2))


@pytest.mark.slow
def test_a_gateway_that_missed_twenty_mutes_fetches_the_speech_between_the_first_of_them() -> None:
    with StubbedRoom(talkers=1) as room:
        miss_twenty_mutes(room)
        assert any(7 < it < 8 for it in heard_s(room))
        assert all(sum(start < it < start + 1 for it in heard_s(room)) > 8 for start in range(7, 46, 2))


@pytest.mark.slow
def test_only_a_few_of_a_talkers_spans_between_mutes_are_fetched_at_once() -> None:
    with StubbedRoom(talkers=1) as room:
        listen_and_lose_the_gateway(room, 24, {it: "mute" if it % 2 else "unmute" for it in range(1, 27)})
        for _ in range(40):
            room.run(0.1)
            assert not room.gateway.leads or len(leader_of(room)._streams.playouts) < 6


def muted_often(times: int, every_s: float) -> ListeningState:
    """The last half of each turn is muted."""
    spans = [(STARTED_AT + turn * every_s, STARTED_AT + (turn + 0.5) * every_s) for turn in range(times)]
    return ListeningState(2**20, "l1234567", "8 digits", STARTED_AT + times * every_s, opened_at=STARTED_AT).after(
        spans
    )


@pytest.mark.parametrize("every_s", [0.3, 1.7, 15.3, 33.1, 70.3])
def test_the_older_spans_take_in_nothing_of_a_mute_and_fit_one_datagram(every_s: float) -> None:
    state = muted_often(min(200, int(SPOOL_S / every_s)), every_s)
    for start, stop in state.past_spans:
        began = STARTED_AT + round((start - STARTED_AT) / every_s) * every_s
        assert began - 1e-6 < start < began + 0.13 and -0.13 < stop - began - every_s / 2 < 1e-6
    mute = Listening(replace(state, stop=state.start), state.start, bytes(4), tuple(range(250)), 2**55)
    assert len(msgspec.msgpack.encode(mute)) <= PART_BYTES


def miss_twenty_mutes(room: StubbedRoom) -> None:
    """Every other second from 6 s to 45 s is muted."""
    listen_and_lose_the_gateway(room, 44, {it: "unmute" if it % 2 else "mute" for it in range(6, 46)})
    room.run(20)


def test_a_talker_whom_the_plans_lose_for_a_while_goes_on_with_no_gap() -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(3)
        with patch.object(Streams, "_open"):  # as if the coordinator that names them were out of range
            leader_of(room)._streams.playouts[0].end_now()
            room.run(4)
        room.run(3)
        assert len(streams(room)) > 1 and not holes_s(heard_s(room))


@pytest.mark.slow
def test_a_talker_who_began_among_nodes_that_were_cut_off_for_long_is_fetched_whole() -> None:
    with StubbedRoom(nodes=4, talkers=0) as room:
        room.run(2)
        room.strike(do="partition", target="any", count=1, with_gateway=True, for_s=40)
        with patch.object(Streams, "_open"):  # the gateway's side does not hear that talker
            room.cast.append(ScriptedTalker(5, math.inf, math.inf))
            room.run(41)
        room.run(10)
        assert heard_s(room)[0] < 7 and not holes_s(heard_s(room))


def test_the_sound_of_a_few_scattered_frames_is_fetched_again_without_all_that_lies_between_them() -> None:
    writer, refetched = ArchiveWriter("room", 1, None, {}, no_orders()), list[range]()
    writer._stored["1-a"] = [range(10), range(11, 14), range(15, 80), range(81, 100)]
    closed = ClosedStreams("room", writer, lambda *_: None, lambda _, seqs, __: refetched.append(seqs))
    closed.add(Frontier("1-a", 100, 100, STARTED_AT, 0, successor="1-b"))
    for now_s in (0, 6):
        closed.review(is_rescuing=False, now_s=now_s)
    assert refetched == [range(10, 15), range(80, 81)]


@pytest.mark.slow
def test_a_successor_learns_of_every_stream_though_they_fill_several_datagrams() -> None:
    with StubbedRoom(nodes=6, talkers=1) as room:
        room.run(3)
        room.strike(do="kill", target="archive", count=3)
        room.strike(do="kill", target=5)
        for node in range(5):
            room.strike(do="pause", target=node, for_s=3)
        room.run(9)
        (hole,) = leader_of(room)._streams.owed.frontiers
        for plan_id in range(1, 60):
            leader_of(room)._streams.owed.owe(replace(hole, stream=f"{plan_id}-0123456789"), room.now)
        room.run(1)
        room.strike(do="kill", target="gateway", for_s=0.1, disk="empty")
        room.run(3)
        assert {plan_id_of(it.stream) for it in leader_of(room)._streams.owed.frontiers} > set(range(1, 60))


@pytest.mark.slow
def test_an_announcement_of_two_datagrams_gets_through_a_jam() -> None:
    owed = [Frontier(f"{4 * 10**9 + it}-0123456789", 0, 50000, STARTED_AT, 0, 0, 50010) for it in range(30)]
    with (
        patch.object(OwedSound, "frontiers", owed),
        patch.object(OwedSound, "owe"),
        StubbedRoom(standby_gateway=True) as room,
    ):
        room.run(3)
        struck_at = room.now
        room.strike(do="radio", kbps=500, for_s=6)
        room.run(10)
        assert not links(room)
        assert max(at - frame.captured_at for frame, at in room.frames if frame.captured_at > struck_at) < 4.5


@pytest.mark.slow
def test_a_talker_who_came_and_went_in_an_outage_has_a_stream_though_its_birth_is_dated_to_just_before() -> None:
    assert not play(draw(802047)).broken


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O311: a talker with an empty group has no stream")
def test_each_talker_has_a_stream_though_there_are_more_talkers_than_nodes() -> None:
    assert not play(lasting.draw(810041)).broken


@pytest.mark.slow
def test_a_talker_whose_stream_outlives_a_brief_new_time_base_leaves_no_gap() -> None:
    assert not play(draw(730403)).broken


@pytest.mark.slow
@pytest.mark.parametrize("silent_nodes", [0, 1])
@pytest.mark.parametrize("held_s", [0.5, 0.9])
def test_sound_that_is_held_up_on_its_way_into_every_node_is_not_given_up(held_s: float, silent_nodes: int) -> None:
    with StubbedRoom(nodes=6, talkers=1) as room:
        room.run(4)
        if silent_nodes:
            room.strike(do="kill", target="any", count=silent_nodes, for_s=60)
        room.run(4)
        with patch.object(ZigzagMicrophone, "read", return_value=None):
            room.run(held_s)
        room.run(10)
        assert not holes_s(heard_s(room)) and heard_s(room)[-1] > 18
        assert all(has_its_sound(it) for it, _ in room.frames if it.degraded and it.captured_at > STARTED_AT + 8)


@pytest.mark.slow
def test_a_stitched_stream_neither_skips_nor_repeats_where_every_node_has_rebooted_in_an_outage() -> None:
    def seams_s(seed: int) -> list[float]:
        with StubbedRoom(nodes=4, talkers=1, seed=seed) as room:
            reboot_every_node_in_an_outage(room, do="kill")
            room.run(8)
        events = (event for event, _ in sorted([*room.notices, *room.frames], key=lambda it: it[1]))
        frames = [it for it in map(Stitcher().push, events) if isinstance(it, Frame)]
        times = [it.captured_at for it in frames if it.stream == frames[0].stream]
        return [abs(later - earlier - SLOT_S) for earlier, later in pairwise(times)]

    assert all(max(seams_s(seed)) < 0.005 for seed in range(1, 7))


@pytest.mark.slow
def test_the_sound_before_a_power_cut_is_dated_truly_though_the_gateway_is_back_long_after_the_nodes() -> None:
    with StubbedRoom(nodes=4, talkers=1, seed=2) as room:
        room.cast.append(ScriptedTalker(12, math.inf, math.inf))
        room.run(4)
        room.strike(do="kill", target="gateway", for_s=322)
        room.run(20)
        room.strike(do="kill", target="any", count=4, for_s=2)
        room.run(342)
        fetched = [it for it, _ in room.frames if 5 < it.captured_at - STARTED_AT < 21]
        since = [it for it, _ in room.frames if 28 < it.captured_at - STARTED_AT < 40]
        assert len(fetched) * SLOT_S > 24 and since and all(map(has_its_sound, fetched + since))


@pytest.mark.slow
def test_the_sound_before_a_power_cut_is_dated_truly_though_its_fetching_is_broken_off_for_minutes() -> None:
    with StubbedRoom(nodes=4, talkers=1, seed=2) as room:
        reboot_every_node_in_an_outage(room, do="kill")
        while max((it for it in heard_s(room) if it < 24), default=0) < 10:
            room.run(0.02)
        room.strike(do="kill", target="gateway", for_s=400)
        room.run(415)
        assert all(has_its_sound(it) for it, _ in room.frames if 5 < it.captured_at - STARTED_AT < 21)
        assert not holes_s([it for it in heard_s(room) if it < 24]) and any(21 < it < 24 for it in heard_s(room))


@pytest.mark.slow
def test_the_sound_before_a_power_cut_is_dated_truly_though_nodes_miss_a_successors_first_announcements() -> None:
    with StubbedRoom(nodes=4, talkers=1, seed=2) as room:
        reboot_every_node_in_an_outage(room, do="kill")
        while max((it for it in heard_s(room) if it < 24), default=0) < 10:
            room.run(0.02)
        room.strike(do="kill", target="gateway", for_s=400)
        room.run(399)
        with patch.object(AudioSpool, "receive"):
            room.run(4)
        room.run(12)
        assert all(has_its_sound(it) for it, _ in room.frames if 5 < it.captured_at - STARTED_AT < 21)


@pytest.mark.slow
@pytest.mark.parametrize("fault", [{"do": "kill"}, {"do": "kill", "disk": "empty"}, {"do": "partition"}])
def test_the_sound_before_a_power_cut_keeps_its_grid_through_links_and_a_restart(fault: dict[str, Any]) -> None:
    with StubbedRoom(nodes=4, talkers=1, seed=2) as room:
        reboot_every_node_in_an_outage(room, **fault)
        while max((it for it in heard_s(room) if it < 24), default=0) < 10:
            room.run(0.02)
        room.strike(do="kill", target="gateway", for_s=0.5)
        room.run(12)
        steps = np.diff([it for it in heard_s(room) if it < 21.5]) / SLOT_S
        assert steps.sum() * SLOT_S > 23 and steps.max() < 1.05 and max(abs(steps - steps.round())) < 0.05
        assert all(it.lost or has_its_sound(it) for it, _ in room.frames if 5 < it.captured_at - STARTED_AT < 24)


@pytest.mark.slow
def test_nobody_is_linked_into_the_next_meeting_by_a_gateway_that_was_away_at_the_close() -> None:
    with StubbedRoom(talkers=1) as room:
        staff = listen_and_lose_the_gateway(room, 1, {4.7: "close"})
        room.run(2)
        opened_at = staff.open().date
        room.run(8)
        talkers = Talkers(links(room))
        earlier = {talkers.of(it.stream) for it, _ in room.frames if it.captured_at < opened_at}
        assert not earlier & {talkers.of(it.stream) for it, _ in room.frames if it.captured_at > opened_at}


@pytest.mark.slow
def test_speech_is_not_lost_while_no_talker_can_be_found_after_every_node_has_rebooted() -> None:
    """The tracker is made to hear nothing for 12 s, as in a jam."""
    with StubbedRoom(talkers=1) as room:
        room.run(6)
        room.strike(do="kill", target="any", count=6, for_s=1)
        with patch.object(stubs._ScriptedFinder, "refresh"):
            room.run(13)
        room.run(20)
        assert sum(10 < it < 18 for it in heard_s(room)) * SLOT_S == pytest.approx(8, abs=0.1)


@pytest.mark.slow
def test_a_talker_who_came_and_went_has_a_stream_though_the_gateway_first_followed_a_lone_nodes_time_base() -> None:
    with StubbedRoom(nodes=5, talkers=1) as room:
        room.cast.append(ScriptedTalker(5, 11, math.inf))
        room.run(3)
        room.strike(do="kill", target="gateway", for_s=3, disk="empty")
        room.strike(do="partition", target=4, with_gateway=True, for_s=11)
        room.strike(do="kill", target=4, for_s=2)
        room.run(25)
        assert any(4 < min(it) < 7 and 10.5 < max(it) < 12.5 and not holes_s(it) for it in times_by_talker(room))


@pytest.mark.slow
@pytest.mark.parametrize(
    "doubt", ["none", "the gateway was cut off", "the gateway lost its disk", "a node was cut off", "a node is off"]
)
def test_a_mute_that_the_proxy_has_forgotten_brings_no_lost_frames(doubt: str) -> None:
    with StubbedRoom(talkers=2) as room:
        staff = listening_from_boot(room)
        room.run(5)
        backup = [staff.ledger.export(it) for it in staff.ledger.changed]
        muted_at = staff.mute().date
        staff.is_connected = False
        room.strike(do="kill", target="archive", count=3)
        room.run(1)
        if doubt.endswith("cut off"):
            room.strike(do="partition", target="gateway" if "gateway" in doubt else 3, for_s=5)
        elif doubt == "a node is off":
            room.strike(do="kill", target=3, for_s=60)
        elif doubt.endswith("disk"):
            room.strike(do="kill", target="gateway", for_s=1, disk="empty")
        room.run(9)
        restored = SimulatedStaff(room.world, "restored")
        for document in backup:
            restored.ledger.merge(document)
        room.run(3)
        assert restored.meeting.state == "muted"
        unmuted_at = restored.unmute().date
        room.run(20)
        assert not any(frame.lost for frame, _ in room.frames)
        hole = pytest.approx((muted_at - STARTED_AT, unmuted_at - STARTED_AT), abs=0.5)
        assert [holes_s(it) for it in times_by_talker(room)] == [[hole], [hole]]
