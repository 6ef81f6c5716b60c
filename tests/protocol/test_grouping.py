"""Groups are disjoint, follow clear changes, ignore small ones, and never hand a stream to a cold filter needlessly."""

from collections.abc import Collection, Mapping
from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from micmesh.node.head.assignment import assignment_of
from micmesh.protocol.grouping import SENDERS, Situation, follow, improve, mend, with_desk, without_desk
from micmesh.protocol.plan import Group, Plan

NODES = range(40)


def along_a_table(seats: Mapping[int, float], dead: Collection[int] = ()) -> Situation:
    """Nodes in a line, each hearing a talker 2 dB worse for every place that it is further away."""
    scores_db = {stream: {node: -2 * abs(node - seat) for node in NODES} for stream, seat in seats.items()}
    return Situation(scores_db, set(NODES) - set(dead))


def founded(situation: Situation) -> tuple[Group, ...]:
    return mend([Group(stream, 0, (), None) for stream in situation.scores_db], situation)


@given(st.lists(st.floats(0, 39), min_size=1, max_size=12), st.sets(st.sampled_from(NODES)))
def test_groups_are_disjoint_living_and_settled(seats: list[float], dead: set[int]) -> None:
    after = along_a_table(dict(enumerate(seats)), dead)
    groups = improve(founded(along_a_table(dict(enumerate(seats)))), after)
    seated = [node for group in groups for node in group.nodes]
    assert len(seated) == len(set(seated))
    assert dead.isdisjoint(seated)
    assert sum(bool(group.nodes) for group in groups) == min(len(seats), len(NODES) - len(dead))
    assert all(group.head in seated for group in groups if group.nodes)
    assert mend(groups, after) == groups


def test_two_neighbours_who_share_a_best_node_both_get_a_reference() -> None:
    assert {group.reference for group in founded(along_a_table({1: 10.0, 2: 10.2}))} == {10, 11}


def test_the_desk_is_the_holders_reference_and_a_handover_changes_nothing_else() -> None:
    desk, situation = 39, along_a_table({1: 10, 2: 30}, dead=[39])
    groups = mend([Group(track, 0, (), None, track=track) for track in (1, 2)], situation)
    for holder in 1, 2:
        plan = Plan(0, 0, 0, with_desk(groups, desk, holder))
        assert plan.feed == (desk, holder)
        assert [it.track for it in plan.groups if desk in it.nodes] == [holder]
        assert [it.room_reference for it in plan.groups] == [10, 30]
        assert all({desk, 10, 30} <= {head, *assignment_of(head, plan, light=True).nodes} for head in plan.filterers)
        assert without_desk(plan.groups) == groups
    assert with_desk(groups, groups[0].nodes[-1], 2) == groups  # no node is in two groups


def test_a_slightly_better_node_changes_nothing() -> None:
    groups = founded(along_a_table({1: 10.4, 2: 30}))
    assert improve(groups, along_a_table({1: 10.6, 2: 30}))[0].nodes[:2] == groups[0].nodes[:2]


def test_a_head_keeps_a_moved_talker_until_the_standby_head_is_ready() -> None:
    moved = along_a_table({1: 20, 2: 30})
    groups = improve(founded(along_a_table({1: 10, 2: 30})), moved)
    assert (groups[0].reference, groups[0].head, groups[0].standby) == (20, 10, 20)
    assert 10 in groups[0].nodes

    group, _ = improve(groups, Situation(moved.scores_db, moved.usable, {(1, 20)}))
    assert (group.head, group.standby) == (20, None)
    assert 10 not in group.nodes


def test_the_nearest_other_head_stands_in_for_a_dead_one() -> None:
    seats = {1: 10.2, 2: 18, 3: 30}
    groups = mend(founded(along_a_table(seats)), along_a_table(seats, dead=[10]))
    assert (groups[0].reference, groups[0].head, groups[0].standby) == (11, 18, 11)

    duties = assignment_of(18, Plan(1, 0, 0, groups))
    assert [group.stream for group in duties.emits] == [1, 2]
    assert {11, 30} <= set(duties.nodes)


def test_a_node_that_has_just_rebooted_gets_its_stream_back_only_when_its_clock_is_steady() -> None:
    back = along_a_table({1: 10.0})
    [group] = improve(founded(along_a_table({1: 10.0}, dead=[10])), replace(back, unsteady=[10]))
    assert group.reference != 10
    assert improve([group], back)[0].reference == 10


@pytest.mark.parametrize("talkers", [1, 5, 12])
def test_all_the_senders_are_used_however_few_talk(talkers: int) -> None:
    sizes = [len(group.nodes) for group in founded(along_a_table({talker: 3 * talker for talker in range(talkers)}))]
    assert (sum(sizes), max(sizes) - min(sizes) <= 1) == (SENDERS, True)


def test_a_clearly_better_reference_is_taken_at_once_but_the_head_stays() -> None:
    groups = founded(along_a_table({1: 10, 2: 30}))
    assert follow(groups, along_a_table({1: 10.6, 2: 30})) == groups
    group, _ = follow(groups, along_a_table({1: 11, 2: 30}))
    assert (group.reference, group.head, group.standby) == (11, 10, None)


def test_a_crowd_shares_twelve_heads() -> None:
    groups = founded(along_a_table({talker: 2 * talker for talker in range(20)}))
    assert all(group.nodes and group.head is not None for group in groups)
    assert len(Plan(1, 0, 0, groups).filterers) == 12
