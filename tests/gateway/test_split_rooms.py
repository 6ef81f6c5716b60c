"""A split room has a gateway and nodes on each side, and both sides may go on."""

from itertools import pairwise

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Frame, SameTalker
from micmesh.lab.emulation.equipment import STANDBY_SEAT
from micmesh.lab.fuzz import lasting
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.fuzz.trial import play
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.stitching import Stitcher
from tests.gateway.test_failover import links


def split(room: StubbedRoom, nodes_with_the_leader: int, for_s: float) -> None:
    room.strike(do="partition", target="any", count=nodes_with_the_leader, with_gateway=True, for_s=for_s)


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


def test_a_takeover_repeats_at_most_a_second_though_two_nodes_kept_the_leader_going() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(6)
        room.strike(do="kill", target="archive", count=3, for_s=12)
        room.run(1)
        split(room, nodes_with_the_leader=2, for_s=8)
        room.run(20)
        assert_takeovers_repeat_at_most_a_second(room)


def test_a_standby_that_starts_during_a_split_doubts_the_frontier_too() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(6)
        room.strike(do="kill", target="archive", count=3, for_s=14)
        room.run(1)
        split(room, nodes_with_the_leader=2, for_s=10)
        room.world.restart(GATEWAY_ID + STANDBY_SEAT - room.world.faults.observer.gateway)
        room.run(22)
        assert_takeovers_repeat_at_most_a_second(room)


def test_an_archive_that_is_whole_again_after_a_blackout_does_not_vouch_for_a_frontier() -> None:
    assert not play(lasting.draw(710802)).broken


def test_listeners_do_not_hear_twice_what_a_plain_link_repeats() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(6)
        room.strike(do="kill", target="archive", count=3, for_s=30)
        room.run(1)
        split(room, nodes_with_the_leader=5, for_s=15)
        room.run(20)
        events = [event for event, _ in sorted([*room.notices, *room.frames], key=lambda it: it[1])]
        assert takeovers(room)
        assert repeated_s([it for it in map(Stitcher().push, events) if isinstance(it, Frame)]) <= 1


def test_one_split_makes_a_takeover_as_it_begins_and_at_most_one_more_as_it_heals() -> None:
    with StubbedRoom(nodes=8, talkers=1, standby_gateway=True) as room:
        room.run(7)
        split(room, nodes_with_the_leader=2, for_s=30)
        room.run(36)
        assert 1 <= len(takeovers(room)) <= 2
