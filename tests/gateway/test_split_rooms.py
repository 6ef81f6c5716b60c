"""A split room has a gateway and nodes on each side, and both sides may go on."""

from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from itertools import pairwise
from unittest.mock import patch

import pytest

from micmesh.archive.exchange import Answer
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Frame, SameTalker
from micmesh.gateway.core import Gateway
from micmesh.gateway.failover.rival import Rival
from micmesh.gateway.twin.succession import Succession
from micmesh.lab.emulation.channel import Reception
from micmesh.lab.emulation.equipment import STANDBY_SEAT
from micmesh.lab.fuzz import lasting
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.trial import play
from micmesh.orders.takes import UNORDERED
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.stitching import Stitcher
from tests.gateway.staff import SimulatedStaff
from tests.gateway.test_failover import assert_seamless, links
from tests.gateway.test_owed_sound import heard_s, holes_s

pytestmark = pytest.mark.virtual


def split(room: StubbedRoom, nodes_with_the_leader: int, for_s: float) -> None:
    """It parts the gateways' wire too."""
    room.world.wire.follows_the_radio = True
    room.strike(do="partition", target="any", count=nodes_with_the_leader, with_gateway=True, for_s=for_s)


@contextmanager
def without_a_proxy() -> Iterator[None]:
    """Nobody tells the standby that the room is being served, or answers its pings."""
    with patch.object(Gateway, "hear_of_a_leader"), patch.object(Succession, "note_a_pong"):
        yield


def with_a_proxy_on_each_side() -> AbstractContextManager[object]:
    """Each reaches only its own side's gateway, and says that no other serves the room."""
    hear = Gateway.hear_of_a_leader
    return patch.object(Gateway, "hear_of_a_leader", lambda it, _, now_s, __: hear(it, False, now_s))


def standby_seat(room: StubbedRoom) -> int:
    return GATEWAY_ID + STANDBY_SEAT - room.world.faults.observer.gateway


def cut_off_from_the_archive(room: StubbedRoom, *seats: int) -> AbstractContextManager[object]:
    stack, no_answer = ExitStack(), (1.0, Answer(stored=False, known=None))
    for seat in seats:
        connection = room.world.processes[seat].station._connection
        stack.enter_context(patch.object(connection, "exchange", return_value=no_answer))
    return stack


def both_sides_going_on() -> AbstractContextManager[object]:
    """As they do in a split that has lasted so long that the other side's nodes count no more."""
    (stack := ExitStack()).enter_context(patch.object(Rival, "stands_by", return_value=True))
    stack.enter_context(with_a_proxy_on_each_side())
    return stack


def takeovers(room: StubbedRoom) -> list[SameTalker]:
    return [link for link in links(room) if link.takeover]


def repeated_s(frames: list[Frame]) -> float:
    times = sorted(frame.captured_at for frame in frames)
    return SLOT_S * sum(later - earlier < SLOT_S / 2 for earlier, later in pairwise(times))


def assert_takeovers_repeat_at_most_a_second(room: StubbedRoom) -> None:
    archived = [it for it in room.archived() if isinstance(it, Frame)]
    assert takeovers(room)
    for link in takeovers(room):
        assert repeated_s([it for it in archived if it.stream in (link.stream, link.earlier)]) <= 1


@pytest.mark.slow
def test_a_takeover_repeats_at_most_a_second_though_two_nodes_kept_the_leader_going() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(6)
        room.strike(do="kill", target="archive", count=3, for_s=12)
        room.run(1)
        split(room, nodes_with_the_leader=2, for_s=8)
        room.run(20)
        assert_takeovers_repeat_at_most_a_second(room)


@pytest.mark.slow
def test_a_standby_that_starts_during_a_split_doubts_the_frontier_too() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(6)
        room.strike(do="kill", target="archive", count=3, for_s=14)
        room.run(1)
        split(room, nodes_with_the_leader=2, for_s=10)
        room.world.restart(standby_seat(room))
        room.run(22)
        assert_takeovers_repeat_at_most_a_second(room)


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_takeover_with_no_frames_outlives_its_gateway_and_its_announcements_while_the_archive_is_away(
    disk: str,
) -> None:
    """Streams that end later push it out of the announcement."""
    with (
        StubbedRoom(nodes=8, talkers=1) as room,
        patch("micmesh.gateway.announcing.progress._filling", return_value=[]),
    ):
        room.run(4)
        room.strike(do="kill", target="archive", count=3, for_s=16)
        room.run(1)
        room.strike(do="kill", target="any", count=5, for_s=1)
        room.strike(do="kill", target="gateway", for_s=2, disk="empty")
        room.run(10)
        (first,) = takeovers(room)
        assert first.stream not in {frame.stream for frame, _ in room.frames}
        room.strike(do="kill", target="gateway", for_s=1, disk=disk)
        room.run(15)
        assert [it for it in takeovers(room) if it.earlier == first.earlier] == [first] and first in room.archived()


@pytest.mark.slow
def test_an_archive_that_is_whole_again_after_a_blackout_does_not_vouch_for_a_frontier() -> None:
    assert not play(lasting.draw(710802)).broken


@pytest.mark.slow
def test_listeners_do_not_hear_twice_what_a_plain_link_repeats() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room, both_sides_going_on():
        room.run(6)
        room.strike(do="kill", target="archive", count=3, for_s=30)
        room.run(1)
        split(room, nodes_with_the_leader=5, for_s=15)
        room.run(20)
        events = [event for event, _ in sorted([*room.notices, *room.frames], key=lambda it: it[1])]
        assert takeovers(room)
        assert repeated_s([it for it in map(Stitcher().push, events) if isinstance(it, Frame)]) <= 1


def split_with_no_archive(standby_ahead_s: float) -> tuple[list[Frame], SameTalker]:
    """Both gateways go on, and the standby has kept its own clock. Returns all their frames, and the takeover."""
    untrimmed = patch("micmesh.gateway.election.trim_s", return_value=0.0)
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room, both_sides_going_on(), untrimmed:
        room.run(3)
        room.world.clocks_ahead_s[standby_seat(room)] = standby_ahead_s
        room.world.restart(standby_seat(room))
        room.run(4)
        room.strike(do="kill", target="archive", count=3, for_s=30)
        room.run(1)
        split(room, nodes_with_the_leader=5, for_s=18)
        room.run(22)
        (takeover,) = takeovers(room)
        return [frame for frame, _ in room.frames], takeover


@pytest.mark.slow
def test_listeners_lose_no_sound_at_a_plain_link_between_gateways_whose_clocks_differ() -> None:
    frames, takeover = split_with_no_archive(standby_ahead_s=-0.18)
    given = [it for it in map(Stitcher().push, frames) if it]
    assert len(given) >= (takeover.from_seq or 0) + sum(it.stream != takeover.earlier for it in frames)


@pytest.mark.slow
@pytest.mark.parametrize("ahead_s", [-0.18, 0.1, 0.02])
def test_a_standby_comes_to_date_sound_within_half_a_frame_of_its_leader(ahead_s: float) -> None:
    with StubbedRoom(nodes=4, talkers=1, standby_gateway=True) as room:
        room.run(3)
        room.world.clocks_ahead_s[seat := standby_seat(room)] = ahead_s
        room.world.restart(seat)
        room.run(8)
        assert room.world.clocks_ahead_s[seat] == pytest.approx(0.02 * (ahead_s == 0.02), abs=0.005)
        assert not takeovers(room)


@pytest.mark.slow
@pytest.mark.parametrize("ahead_s", [-0.18, 0.1, 0.02])
def test_a_successor_that_never_stood_by_dates_sound_within_half_a_frame_of_its_predecessor(ahead_s: float) -> None:
    with StubbedRoom(nodes=4, talkers=1) as room:
        room.run(3)
        room.strike(do="kill", target="gateway", for_s=1)
        room.world.clocks_ahead_s[GATEWAY_ID] = ahead_s
        room.run(8)
        assert room.world.clocks_ahead_s[GATEWAY_ID] == pytest.approx(0.02 * (ahead_s == 0.02), abs=0.005)
        assert len(takeovers(room)) == 1 and room.recovery_s(room.now - 7) < 4 and not holes_s(heard_s(room))


@pytest.mark.slow
@pytest.mark.parametrize("nodes_with_the_leader", [3, 5])
def test_the_smaller_side_of_a_split_waits_while_it_has_no_witness(nodes_with_the_leader: int) -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room, without_a_proxy():
        room.run(5)
        room.strike(do="kill", target="archive", count=3, for_s=30)
        room.run(1)
        split(room, nodes_with_the_leader, for_s=15)
        room.run(19)
        frames = [frame for frame, _ in room.frames]
        assert len(takeovers(room)) == (nodes_with_the_leader == 3) and not holes_s(heard_s(room))
        assert all(sum(it.stream == link.earlier for it in frames) <= link.from_seq + 16 for link in takeovers(room))


@pytest.mark.slow
@pytest.mark.parametrize("has_the_archive", ["neither", "leader", "standby"])
@pytest.mark.parametrize("nodes_with_the_leader", [3, 4, 5])
def test_a_stream_that_is_taken_over_in_a_split_gets_no_more_frames(
    nodes_with_the_leader: int, has_the_archive: str
) -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room, with_a_proxy_on_each_side():
        room.run(3)
        seats = {"leader": room.world.faults.observer.gateway, "standby": standby_seat(room)}
        with cut_off_from_the_archive(room, *(seat for who, seat in seats.items() if who != has_the_archive)):
            split(room, nodes_with_the_leader, for_s=14)
            room.run(14)
        room.run(5)
        frames = [it for it in room.archived() if isinstance(it, Frame)]
        assert len(takeovers(room)) == (nodes_with_the_leader == 3) and not holes_s(heard_s(room))
        assert all(sum(it.stream == link.earlier for it in frames) <= link.from_seq + 16 for link in takeovers(room))
        assert repeated_s(frames) <= 1 and max(at - frame.captured_at for frame, at in room.frames) < 6


@pytest.mark.slow
def test_a_leader_in_a_minority_does_not_go_on_behind_a_successor_that_has_died() -> None:
    """So a proxy that has lost its file, and follows it, gives no client a frame with a lower epoch."""
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(3)
        old = room.gateway
        room.strike(do="kill", target="archive", count=3)
        split(room, 3, for_s=20)
        room.run(6)
        assert room.gateway is not old and old.leads
        room.strike(do="kill", target="gateway")
        room._room._client.term, before = 0, len(room.frames)
        room.run(9)
        epochs = [frame.epoch for frame, _ in room.frames]
        assert min(epochs[before:]) > max(epochs[:before])


@pytest.mark.slow
@pytest.mark.parametrize("standby", ["is heard", "is down"])
def test_a_leader_that_has_lost_most_nodes_goes_on_if_its_standby_cannot_be_leading(standby: str) -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(3)
        room.strike(do="kill", target="archive", count=3)
        if standby == "is down":
            room.world.kill(standby_seat(room), "kept")
        else:
            room.enter_context(without_a_proxy())
        room.strike(do="kill", target="any", count=5)
        room.run(10)
        assert room.frames[-1][0].captured_at > room.now - 0.5 and not takeovers(room)


@pytest.mark.slow
@pytest.mark.parametrize("who", ["leader", "standby"])
def test_the_wait_ends_when_the_other_gateways_machine_and_most_nodes_stay_silent(who: str) -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room, with_a_proxy_on_each_side():
        for module in ("election", "announcing.progress"):
            room.enter_context(patch(f"micmesh.gateway.{module}.NODES_COUNT_S", 8))
        room.run(3)
        room.world.kill(standby_seat(room) if who == "leader" else room.world.faults.observer.gateway, "kept")
        room.strike(do="kill", target="any", count=5)
        room.run(7 if who == "leader" else 17)
        assert room.frames[-1][1] < room.now - 5
        room.run(12)
        assert max(frame.captured_at for frame, _ in room.frames) > room.now - 0.5 and not holes_s(heard_s(room))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T11: after ten minutes, silent nodes count no more")
def test_only_one_side_goes_on_however_long_a_split_lasts() -> None:
    with (
        StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room,
        patch("micmesh.gateway.announcing.progress.NODES_COUNT_S", 5),
    ):
        room.strike(do="kill", target="archive", count=3)
        room.run(3)
        old = room.gateway
        split(room, 3, for_s=20)
        room.run(4)
        published = old.unsaved_of(stream := room.frames[0][0].stream)
        room.run(5)
        assert old.unsaved_of(stream) == published


@pytest.mark.slow
@pytest.mark.parametrize("nodes_with_the_leader", [2, 3])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_leader_that_reaches_the_archive_stops_within_a_second_of_its_takeover(
    nodes_with_the_leader: int, seed: int
) -> None:
    with StubbedRoom(nodes=8, talkers=1, seed=seed, standby_gateway=True) as room:
        room.run(4)
        split(room, nodes_with_the_leader, for_s=6)
        room.run(10)
        (takeover,) = takeovers(room)
        archived = [it for it in room.archived() if isinstance(it, Frame)]
        assert sum(it.stream == takeover.earlier for it in archived) <= (takeover.from_seq or 0) + 16
        assert repeated_s(archived) <= 1


@pytest.mark.slow
def test_one_split_makes_one_takeover_however_long_it_lasts() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(7)
        split(room, nodes_with_the_leader=2, for_s=30)
        room.run(36)
        assert len(takeovers(room)) == 1


@pytest.mark.slow
def test_a_standby_that_was_cut_off_with_a_few_nodes_leaves_the_leader_alone_as_the_split_heals() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(4)
        split(room, nodes_with_the_leader=6, for_s=4)
        room.run(7)
        assert not takeovers(room)


@pytest.mark.slow
def test_a_standby_takes_over_from_a_leader_that_is_heard_and_hears_nothing() -> None:
    with StubbedRoom(talkers=1, standby_gateway=True) as room:
        room.run(4)
        struck_at, leader = room.now, room.world.faults.observer.gateway
        with patch.object(room.gateway.link, "open", return_value=None):
            room.run(6)
        assert room.world.faults.observer.gateway != leader and room.recovery_s(struck_at) < 4
        assert_seamless(room, talkers=1)


def unheard_by_the_nodes(room: StubbedRoom, *seats: int) -> AbstractContextManager[object]:
    transmit = room.world.channel.transmit

    def lossy(sender: int, topic: int, size: int, at_s: float) -> list[Reception]:
        return [it for it in transmit(sender, topic, size, at_s) if sender not in seats or it[0] >= GATEWAY_ID]

    return patch.object(room.world.channel, "transmit", lossy)


def test_a_standby_takes_over_from_a_leader_that_it_hears_and_no_node_does() -> None:
    with StubbedRoom(talkers=1, standby_gateway=True) as room:
        room.run(4)
        struck_at = room.now
        with unheard_by_the_nodes(room, room.world.faults.observer.gateway):
            room.run(10)
        assert len(takeovers(room)) == 1 and room.recovery_s(struck_at) < 8
        assert_seamless(room, talkers=1)


@pytest.mark.slow
@pytest.mark.parametrize("first", ["leader", "standby"])
def test_of_two_gateways_that_no_node_hears_whichever_is_heard_again_leads(first: str) -> None:
    with StubbedRoom(talkers=1, standby_gateway=True) as room:
        room.run(4)
        seats = {"leader": room.world.faults.observer.gateway, "standby": standby_seat(room)}
        with unheard_by_the_nodes(room, *seats.values()):
            room.run(8)
        del seats[first]
        with unheard_by_the_nodes(room, *seats.values()):
            room.run(20)
        assert room.recovery_s(room.now - 20) < 17 and not holes_s(heard_s(room))
        if first == "leader":
            assert not takeovers(room) and not repeated_s([frame for frame, _ in room.frames])
        else:
            assert_takeovers_repeat_at_most_a_second(room)


@pytest.mark.slow
def test_two_gateways_do_not_take_turns_over_the_one_node_that_is_left() -> None:
    with StubbedRoom(talkers=1, standby_gateway=True) as room:
        room.run(4)
        term = room.gateway.term
        room.strike(do="kill", target="any", count=5)
        room.run(25)
        assert room.gateway.term == term


@pytest.mark.slow
@pytest.mark.parametrize(("nodes_with_the_leader", "has_a_proxy"), [(1, False), (2, True), (2, False)])
def test_one_split_makes_one_takeover_though_the_archive_goes_away_meanwhile(
    nodes_with_the_leader: int, has_a_proxy: bool
) -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        if not has_a_proxy:
            room.enter_context(without_a_proxy())
        room.run(4)
        split(room, nodes_with_the_leader, for_s=20)
        room.run(4)
        room.strike(do="partition", target="archive", count=3, for_s=18)
        term = room.gateway.term
        room.run(24)
        assert room.gateway.term == term


@pytest.mark.slow
def test_a_standby_in_a_minority_takes_over_with_no_archive_once_the_other_side_serves_nobody() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(4)
        split(room, 2, for_s=40)
        room.run(4)
        room.strike(do="partition", target="archive", count=3, for_s=40)
        room.run(6)
        room.strike(do="kill", target="gateway")
        room.run(9)
        assert max(frame.captured_at for frame, _ in room.frames) > room.now - 1


@pytest.mark.slow
@pytest.mark.parametrize("reaches_the_standby", [True, False])
def test_a_leader_that_has_lost_the_proxy_and_the_archive_gives_way_to_a_standby_that_the_proxy_reaches(
    reaches_the_standby: bool,
) -> None:
    with StubbedRoom(talkers=1, standby_gateway=True) as room:
        room.run(4)
        staff, seat = SimulatedStaff(room.world), standby_seat(room)
        staff.reaches = lambda it: reaches_the_standby and it == seat
        staff.open(UNORDERED)
        room.strike(do="partition", target="archive", count=3)
        room.run(7)
        assert len(takeovers(room)) == reaches_the_standby
        assert_seamless(room, talkers=1)


@pytest.mark.slow
def test_a_room_with_most_nodes_off_and_its_standby_down_goes_on_after_a_pause_of_its_leader() -> None:
    with StubbedRoom(nodes=7, talkers=1, standby_gateway=True) as room:
        room.run(3)
        room.world.kill(standby_seat(room), "kept")
        room.strike(do="kill", target="any", count=4)
        room.run(3)
        room.strike(do="pause", target="gateway", for_s=2)
        room.run(16)
        assert max(frame.captured_at for frame, _ in room.frames) > room.now - 0.5 and not holes_s(heard_s(room))


@pytest.mark.slow
def test_a_standby_takes_over_from_an_unplugged_leader_that_it_hears_though_most_nodes_are_off() -> None:
    with StubbedRoom(nodes=7, talkers=1, standby_gateway=True) as room, with_a_proxy_on_each_side():
        room.run(3)
        room.strike(do="kill", target="any", count=4)
        staff, seat = SimulatedStaff(room.world), standby_seat(room)
        staff.reaches = lambda it: it == seat
        staff.open(UNORDERED)
        room.strike(do="partition", target="archive", count=3)
        room.run(24)
        assert max(frame.captured_at for frame, _ in room.frames) > room.now - 0.5 and len(takeovers(room)) == 1
