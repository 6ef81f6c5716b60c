"""Open bugs of takeovers, on virtual time. Each has a page in journal/bugs."""

import asyncio
from contextlib import nullcontext
from unittest.mock import PropertyMock, patch

import pytest

from micmesh.events import Frame, Groups, Saved
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.starvation import Starvation
from tests.gateway.served_room import Reader, ServedRoom
from tests.gateway.test_failover import leader_of
from tests.gateway.test_split_rooms import (
    cut_off_from_the_archive,
    split,
)
from tests.gateway.test_twins import has_a_twin, paired_room
from tests.open_bugs import BugError, demand

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


def a_starved_room():
    return patch.object(Starvation, "is_room_starved", PropertyMock(return_value=True))


_OUTWAITS = pytest.mark.xfail(strict=True, raises=BugError, reason="TN3: a starved leader waits longer than its twin")


@pytest.mark.parametrize("is_starved", [False, pytest.param(True, marks=_OUTWAITS)])
def test_a_leader_on_the_small_side_of_a_split_stops_within_a_second_of_its_twins_takeover(is_starved: bool) -> None:
    with paired_room(loss=0, nodes=8) as (room, causes), a_starved_room() if is_starved else nullcontext():
        room.run(1)
        rivalry = leader_of(room).rivalry
        with cut_off_from_the_archive(room, room.world.faults.observer.gateway):  # which would tell it of the takeover
            split(room, nodes_with_the_leader=3, for_s=4)
            for _ in range(100):
                if not causes:
                    room.run(0.01)
            assert causes
            room.run(1)
        demand(rivalry.is_in_doubt)


@pytest.mark.xfail(strict=True, raises=BugError, reason="PA16: only the leader's memory has the mark")
def test_a_node_that_is_marked_as_off_stays_so_after_a_takeover() -> None:
    with paired_room(loss=0) as (room, causes):
        room.strike(do="kill", target=5)
        room.run(3)
        (member,) = (member for member in room.gateway.listening.members if member.node == 5)
        room.gateway.listening.off.mark(member)
        room.run(2)
        assert member in room.gateway.listening.off
        room.strike(do="kill", target="gateway")
        room.run(3)
        assert causes
        demand(member in room.gateway.listening.off)


_ANEW = pytest.mark.xfail(strict=True, raises=BugError, reason="TN6: a booted node does not take the gateway's epoch")


@pytest.mark.parametrize("rebooted", [5, pytest.param(6, marks=_ANEW)])
def test_nodes_that_have_rebooted_follow_no_epoch_below_the_last(rebooted: int) -> None:
    def epochs() -> set[int]:
        plans = (room.node(node)._plans.newest for node in range(6) if node in room.world.processes)
        return {plan.epoch for plan in plans if plan}

    with StubbedRoom(loss=0) as room:
        room.run(3)
        for _ in range(3):  # each coordinator's epochs are above its predecessor's
            room.strike(do="restart", target="coordinator")
            room.run(2.5)
        last, followed = min(epochs()), set[int]()
        for node in range(rebooted):
            room.strike(do="restart", target=node)
        for _ in range(400):
            room.run(0.01)
            followed |= epochs()
        assert max(followed) > last
        demand(min(followed) >= last, (last, followed))


@pytest.mark.xfail(strict=True, raises=BugError, reason="TN8: the mirror lacks a plan that is stored and not yet told")
def test_a_client_that_resumes_at_the_twin_gets_a_plan_whose_answer_the_leader_never_had() -> None:
    async def story() -> None:
        with ServedRoom([reader := Reader(only_from=False)], standby_gateway=True, talkers=1, loss=0) as room:
            await room.serve(3)
            room.cast.append(room.cast[0])
            while not leader_of(room).writer._notices_in_flight:
                await room.serve(0.005)
            with patch.object(room.gateway, "answered"):
                await room.serve(0.5)
                room.strike(do="kill", target="gateway")
            await room.serve(3)
            reader.leave()
            stored = {event.epoch for event in room.archived() if isinstance(event, Groups)}
        used = {event.epoch for event in reader.got if isinstance(event, Frame)}
        told = {event.epoch for event in reader.got if isinstance(event, Groups)}
        demand(stored & used <= told, stored & used - told)

    asyncio.run(story())


@pytest.mark.xfail(strict=True, raises=BugError, reason="TN9: the archive's old `saved` is passed on as new")
def test_a_new_twins_first_saved_of_a_frame_names_no_node_that_has_been_wiped() -> None:
    async def story() -> None:
        readers = [Reader(only_from=False, away_s=away_s) for away_s in (0.0, 0.05, 0.1, 0.2)]
        with ServedRoom(readers, standby_gateway=True, nodes=12, talkers=1, loss=0) as room:
            await room.serve(3)
            with patch.object(room.gateway, "answered"):
                await room.serve(1)
                for node in (wiped := {*leader_of(room)._keepers.keepers}):
                    room.strike(do="kill", target=node, disk="empty")
                room.strike(do="kill", target="standby", for_s=0.1)
                await room.serve(2)
                had = {reader: len(reader.got) for reader in readers}
                await room.serve(3)
                assert has_a_twin(room)
                room.strike(do="kill", target="gateway")
            await room.serve(4)
            for reader in readers:
                reader.leave()
        saves = [event for reader in readers for event in reader.got[had[reader] :] if isinstance(event, Saved)]
        assert saves
        stale = [saved for saved in saves if wiped.intersection(saved.on)]
        demand(not stale, len(stale))

    asyncio.run(story())


@pytest.mark.xfail(strict=True, raises=BugError, reason="ES3: a long burst of loss looks like a failed radio")
def test_loss_that_strikes_both_gateways_alike_moves_no_room() -> None:
    for seed in range(1, 13):  # about every second one moves
        with paired_room(seed=seed, nodes=7, talkers=1) as (room, causes):
            room.strike(do="radio", loss=0.35, burst_ms=200, for_s=5)
            room.run(5)
        demand(not causes, (seed, causes))


@pytest.mark.xfail(strict=True, raises=BugError, reason="KU29: a replaced leader has stored frames that never left")
def test_history_has_no_frame_that_a_leader_only_stored() -> None:
    """The leader wakes without its radio, just before its twin takes over."""
    for phase_s in (0.03, 0.04, 0.02, 0.05, 0.01, 0.06, 0.0):
        with paired_room(phase_s, loss=0) as (room, causes):
            room.world.wire.follows_the_radio = True
            with patch("micmesh.gateway.pairing.verdict", return_value=None):
                room.strike(do="pause", target="gateway", for_s=0.28)
                room.run(0.07)
                room.strike(do="partition", target="gateway", for_s=4)
                room.run(0.28)
            room.run(1)
            assert causes
            published = {(frame.stream, frame.seq) for frame, _ in room.frames}
            stored = {(event.stream, event.seq) for event in room.archived() if isinstance(event, Frame)}
        demand(stored <= published, stored - published)
