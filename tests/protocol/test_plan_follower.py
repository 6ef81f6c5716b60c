"""A station's epoch only rises, and a small rival cannot take it from a living coordinator."""

from random import Random

from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Frame, Heartbeat, inbox_topic
from micmesh.protocol.plan import Group, Plan, next_serial
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.station import Send
from tests.protocol.bare_link import keys_of


def beat(coordinator: int, epoch: int, following: int, at_s: float, from_slot: int = 0) -> Heard:
    return Heard(coordinator, Heartbeat(Plan(epoch, from_slot, coordinator), following), at_s)


def follower_of(*heard: Heard) -> tuple[PlanFollower, Link]:
    link = Link(0, keys_of(0), Random(0))
    follower = PlanFollower(link)
    for each in heard:
        follower.receive(each)
    return follower, link


def test_serials_rise_and_differ_between_authors_and_lives() -> None:
    serials = {next_serial(12345, author, boot) for author in (1, 2) for boot in (7, 8)}
    assert len(serials) == 4
    assert next_serial(max(serials), 0, 0) > max(serials) > min(serials) > 12345


def test_a_plan_is_in_force_from_its_slot() -> None:
    follower, _ = follower_of(beat(1, 5, 9, 0, from_slot=10), beat(1, 6, 9, 0.1, from_slot=20))
    assert [plan and plan.epoch for plan in map(follower.at, (9, 19, 20))] == [None, 5, 6]


def test_a_small_rival_is_followed_only_once_the_coordinator_is_silent() -> None:
    follower, _ = follower_of(beat(1, 5, 50, 0), beat(2, 9, 3, 0.1))
    assert follower.newest == Plan(5, 0, 1)
    follower.receive(beat(2, 9, 3, 1))
    assert follower.newest == Plan(9, 0, 2)


def test_a_lower_epoch_is_never_followed_and_its_author_is_told() -> None:
    follower, link = follower_of(beat(1, 9, 3, 0), beat(2, 5, 50, 2))
    assert follower.newest == Plan(9, 0, 1)
    assert [effect.topic for effect in link.flush() if isinstance(effect, Send)] == [inbox_topic(2)]


def test_a_frame_counts_only_from_its_streams_head_and_with_its_groups_nodes() -> None:
    plan = Plan(5, 0, 9, (Group(stream=7, born_slot=0, nodes=(1, 2), head=2),))
    follower, _ = follower_of(Heard(9, Heartbeat(plan, 3), 0))
    assert follower.authorises(2, Frame(7, 0, 5, 1, (1, 2), (), b""))
    assert not follower.authorises(1, Frame(7, 0, 5, 1, (1, 2), (), b""))
    assert not follower.authorises(2, Frame(7, 0, 5, 1, (1, 3), (), b""))
    assert not follower.authorises(2, Frame(7, 0, 4, 1, (1, 2), (), b""))


def test_an_older_plan_that_is_learned_from_elsewhere_does_not_lower_the_epoch() -> None:
    follower, _ = follower_of(beat(1, 9, 3, 0))
    follower.adopt(Plan(5, 0, 2))
    assert follower.newest == Plan(9, 0, 1)
