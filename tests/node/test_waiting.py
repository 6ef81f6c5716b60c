"""A stream with no track has a group of one node, and takes nothing from the stream that has its place."""

from itertools import count

from msgspec.structs import replace

from micmesh.node.coordinator.waiting import waiting_groups
from micmesh.protocol import grouping
from micmesh.protocol.plan import Group

ANN, BOB, PLACE = 101, 102, 1
SCORES_DB = {node: -float(node) for node in range(12)}
SITUATION = grouping.Situation({ANN: SCORES_DB, BOB: SCORES_DB}, range(12))


def taken_by_bob() -> tuple[Group, ...]:
    (anns,) = grouping.improve([Group(ANN, 7, (), None, track=PLACE)], SITUATION)
    bobs = replace(anns, stream=BOB, born_slot=9)
    return grouping.mend([bobs, *waiting_groups({ANN: PLACE}, [bobs], [anns], count(50).__next__)], SITUATION)


def test_it_gets_the_second_best_node_and_the_head_of_its_place() -> None:
    bobs, anns = taken_by_bob()
    assert (bobs.reference, bobs.head, len(bobs.nodes)) == (0, 0, 11)
    assert anns == Group(ANN, 7, (1,), 0, track=50, waits_at=PLACE)


def test_two_who_take_turns_at_one_place_only_swap_their_ids() -> None:
    before = taken_by_bob()
    fed = replace(before[0], stream=ANN, born_slot=7)
    (waiting,) = waiting_groups({BOB: PLACE}, [fed], before, count(60).__next__)
    assert waiting == replace(before[1], stream=BOB, born_slot=9)


def test_it_has_no_group_once_its_place_has_none() -> None:
    assert not [*waiting_groups({ANN: PLACE}, [], taken_by_bob(), count(60).__next__)]
