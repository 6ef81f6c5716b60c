"""A room that is short of processors gives up heads, then senders, and takes them back when it can."""

from collections import Counter

import pytest
from msgspec.structs import replace

from micmesh.node.coordinator.head_choice import HeadChoice
from micmesh.node.coordinator.lateness import Lateness
from micmesh.node.coordinator.load_shedding import LoadShedder
from micmesh.protocol.grouping import Limits, Situation, improve
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Overloaded, OverloadLevel
from micmesh.protocol.pairing import serving
from micmesh.protocol.plan import Group, Plan

NODES = range(40)
SCORES_DB = {stream: {node: -2.0 * abs(node - 5 * stream) for node in NODES} for stream in range(8)}


class Room:
    """Eight talkers along a table. A standby head is ready a second after it is named."""

    def __init__(self, heads="each") -> None:
        self.now_s = 0.0
        self.alive = set(NODES)
        self.staffing = LoadShedder(HeadChoice(heads, None, 0), 0)
        self.plan = Plan(1, 0, 0, tuple(Group(stream, 0, (), None) for stream in SCORES_DB))
        self.play(1)

    def play(self, seconds: int, most_heads: int = 8, level: OverloadLevel = OverloadLevel.RESTING) -> int:
        """Its heads are starved while it has more than so many. Returns for how many seconds they were."""
        starved_s = 0
        for _ in range(seconds):
            self.now_s += 1
            if len(self.plan.filterers) > most_heads:
                starved_s += 1
                self.staffing.note(Heard(0, Overloaded(level), self.now_s))
            self.staffing.update(self.plan, self.now_s)
            ready = {(group.stream, group.standby) for group in self.plan.groups if group.standby is not None}
            situation = Situation(
                SCORES_DB, self.alive, ready, limits=self.staffing.limits, relieved=self.staffing.relieved
            )
            groups = improve(self.plan.groups, situation)
            self.plan = Plan(1, 0, 0, groups, pair=tuple(serving(groups)) if situation.limits.heads else ())
        return starved_s

    @property
    def loads(self) -> list[int]:
        return sorted(Counter(group.head for group in self.plan.groups).values())


def test_heads_are_cut_to_two_that_already_know_the_room_and_share_it_evenly() -> None:
    room = Room()
    heads = room.plan.filterers
    room.play(6, most_heads=0, level=OverloadLevel.SLOW)
    assert room.loads == [4, 4]
    assert room.plan.filterers < heads
    assert len(room.plan.senders) == 24


def test_senders_go_only_when_frames_are_lost_and_every_talker_keeps_a_reference() -> None:
    room = Room()
    references = [group.reference for group in room.plan.groups]
    room.play(6, most_heads=0, level=OverloadLevel.LOSING_FRAMES)
    assert len(room.plan.senders) == 16
    room.play(2, most_heads=0)
    assert room.plan.senders == {*references}
    assert [group.reference for group in room.plan.groups] == references


def test_a_dead_head_is_replaced_by_one_node_and_not_by_one_for_each_of_its_streams() -> None:
    room = Room()
    room.play(6, most_heads=2)
    room.alive.remove(dead := min(room.plan.filterers))
    (survivor,) = room.plan.filterers - {dead}
    room.play(1)
    assert {group.head for group in room.plan.groups} == {survivor}  # until its new partner has learned the talkers
    room.play(1)
    assert room.loads == [4, 4]
    assert dead not in room.plan.filterers


@pytest.mark.slow
def test_a_room_settles_at_what_fits_and_tries_for_more_ever_less_often() -> None:
    room = Room()
    room.play(600, most_heads=5)
    assert len(room.plan.filterers) == 2
    assert 0 < room.play(2000, most_heads=5) <= 2


def test_when_the_shortage_is_over_every_group_filters_for_itself_again() -> None:
    room = Room()
    room.play(12, most_heads=0)
    room.play(220)
    assert room.staffing.limits == Limits()
    assert all(group.head == group.reference for group in room.plan.groups)
    assert len(room.plan.senders) == 24


def test_heads_that_are_merely_slow_get_some_senders_back_but_not_all() -> None:
    room = Room()
    room.play(12, most_heads=0)
    room.play(60, most_heads=0, level=OverloadLevel.SLOW)
    assert room.staffing.limits == Limits(heads=1, senders=16)


def test_a_new_coordinator_does_not_put_every_head_back_to_work() -> None:
    room = Room()
    assert LoadShedder(HeadChoice("each", room.plan, room.now_s), room.now_s).limits == Limits()
    room.play(6, most_heads=2)
    assert LoadShedder(HeadChoice("each", room.plan, room.now_s), room.now_s).limits.heads == 2


def test_a_head_that_gives_up_goes_on_sending_and_others_filter_its_stream_for_a_while() -> None:
    room = Room()
    before, slow = room.plan, min(room.plan.filterers)
    room.staffing.note(Heard(slow, Overloaded(None, gives_up=True), room.now_s))
    for _ in range(100):
        room.play(1)
        assert room.plan.filterers == before.filterers - {slow}
        assert [group.nodes for group in room.plan.groups] == [group.nodes for group in before.groups]
    room.play(30)
    assert room.plan == before


@pytest.mark.parametrize(("relieved", "head"), [((), 0), ((0,), 1), ((0, 1), 2), ((0, 1, 2), 0)])
def test_a_lone_groups_head_is_its_best_node_that_has_not_given_up(relieved: tuple[int, ...], head: int) -> None:
    group = Group(0, 0, (0, 1, 2), 0)
    for _ in range(3):
        (group,) = improve([group], Situation(SCORES_DB, {0, 1, 2}, relieved=relieved))
        assert (group.reference, len(group.nodes), group.head, group.standby) == (0, 3, head, None)


def test_no_head_is_relieved_of_a_shortage_that_all_share() -> None:
    room = Room()
    first, second, *_ = room.plan.filterers
    room.staffing.note(Heard(first, Overloaded(OverloadLevel.SLOW), room.now_s))
    room.staffing.note(Heard(second, Overloaded(OverloadLevel.RESTING, gives_up=True), room.now_s))
    room.play(1)
    assert not room.staffing.relieved


@pytest.mark.parametrize(("talkers", "crowded", "within_s"), [(8, 12, 30), (8, 22, 60), (2, 10, 60)])
def test_streams_leave_a_crowded_machine_for_nodes_that_have_time(talkers: int, crowded: int, within_s: int) -> None:
    """Every head among the first so many nodes rests, and gives up after five seconds."""
    room, served_s = Room(), Counter[int]()
    room.plan = Plan(1, 0, 0, room.plan.groups[:talkers])
    for _ in range(within_s):
        served_s.update(starved := room.plan.filterers & {*range(crowded)})
        for head in starved:
            room.staffing.note(Heard(head, Overloaded(OverloadLevel.RESTING, served_s[head] > 5), room.now_s))
        room.play(1)
    assert min(room.plan.filterers) >= crowded


def test_by_default_a_room_begins_with_a_pair_and_leaves_it_in_seconds_if_it_has_time_to_spare() -> None:
    room = Room("auto")
    room.play(8)
    assert room.loads == [4, 4]
    room.play(5)
    assert room.loads == [1] * 8 and not room.plan.pair


def test_a_room_that_was_told_to_have_two_heads_keeps_them() -> None:
    room = Room("2")
    room.play(20)
    before = room.plan
    room.play(700)
    assert room.plan == before and len(before.pair) == 2


@pytest.mark.parametrize("sign", ["a busy machine", "a head is slow"])
def test_a_room_with_little_time_to_spare_keeps_its_pair_through_a_later_lull(sign: str) -> None:
    room = Room("auto")
    for second in range(90):
        room.staffing.load = 0.5 * (sign == "a busy machine" and second < 20)
        if sign == "a head is slow" and second < 20:
            room.staffing.note(Heard(0, Overloaded(None), room.now_s))
        room.play(1)
        assert room.loads == [4, 4] and len(room.plan.senders) == 24


@pytest.mark.slow
def test_a_machine_that_only_the_pair_leaves_calm_is_seldom_tried_again() -> None:
    room, tried_at_s = Room("auto"), []
    for _ in range(3000):
        room.staffing.load = 0.2 if room.plan.pair else 0.95
        room.play(1)
        tried_at_s += [] if room.plan.pair else [room.now_s]
    assert len(tried_at_s) == 2 and tried_at_s[1] > 600


def test_a_new_coordinator_does_not_unsettle_an_old_rooms_pair() -> None:
    plan = replace(Room("2").plan, from_slot=10_000)
    choice = HeadChoice("auto", plan, 0)
    choice.review(plan, is_strained=False, load=0, now_s=60)
    assert choice.is_paired


def test_the_partner_goes_only_if_a_shortage_lasts_and_is_back_soon_after_it() -> None:
    room = Room("2")
    room.staffing.lateness = Lateness(0.03, 0.03)
    room.play(4)
    assert room.loads == [4, 4]
    room.play(3)
    assert (room.loads, len(room.plan.filterers), len(room.plan.senders)) == ([8], 1, 24)
    room.staffing.lateness = Lateness()
    room.play(18)
    assert room.loads == [4, 4]


def test_programs_that_fill_the_machine_but_yield_it_cost_nothing() -> None:
    room = Room("2")
    room.staffing.lateness, room.staffing.load = Lateness(0.03, 0.003, knows_the_senders=True), 1.0
    room.play(30)
    assert room.staffing.shortage and room.staffing.limits == Limits(2)


def test_late_spares_cost_no_head_while_the_machine_has_processors_left() -> None:
    room = Room("auto")
    room.staffing.lateness, room.staffing.load = Lateness(0.02, 0.008), 0.75
    room.play(60)
    assert room.loads == [4, 4] and len(room.plan.senders) == 24
    room.staffing.load = 1.0
    room.play(20)
    assert room.staffing.limits == Limits(1, 8)


def test_a_room_that_is_starved_before_anyone_speaks_begins_small_and_grows_into_the_machine() -> None:
    room = Room("auto")
    room.staffing.lateness, room.staffing.load = Lateness(0.02, 0.008), 0.65
    room.staffing.update(Plan(1, 0, 0), room.now_s)
    assert room.staffing.limits == Limits(1, 8)
    room.play(18)
    assert room.staffing.limits == Limits(2)
