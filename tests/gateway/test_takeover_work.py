"""What a twin does first when it takes over, and what it spares the nodes. In a stubbed room on virtual time."""

from unittest.mock import patch

import pytest

from micmesh.archive.exchange import Known
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Frame
from micmesh.gateway.announcing.announcer import Announcer
from micmesh.gateway.core import Gateway, Outbox
from micmesh.gateway.record import reconciler
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.sender.room_sound import RoomSoundSource
from micmesh.protocol.messages import RoomSoundRequest
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append
from tests.gateway.test_twin_cost import twin_of
from tests.gateway.test_twins import late_since, paired_room
from tests.open_bugs import BugError, demand

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


def spool_writes(room: StubbedRoom) -> list[int]:
    """Returns a list that gets the node for each write of its own sound."""
    nodes = list[int]()

    def watch(station: int, effect: object) -> None:
        if station < GATEWAY_ID and isinstance(effect, Append) and effect.file.startswith("audio-"):
            nodes.append(station)

    room.world.before_effect.append(watch)
    return nodes


def test_a_takeover_makes_no_node_tell_its_loudness() -> None:
    spying = patch.object(RoomSoundSource, "answer", autospec=True, side_effect=RoomSoundSource.answer)
    with paired_room(2, loss=0) as (room, causes), spying as answer:
        room.strike(do="kill", target="gateway", for_s=20)
        room.run(4)
    assert causes == ["silent"]
    assert {type(call.args[1]) for call in answer.call_args_list} == {RoomSoundRequest}


def test_a_takeover_makes_no_node_write_what_the_leader_has_searched_and_not_yet_noted() -> None:
    """With a real tracker, that note lags by 7 to 10 s. A stubbed room's is made to."""
    spying = patch.object(Announcer, "send", autospec=True, side_effect=Announcer.send)
    with patch.object(reconciler, "_STORE_EVERY_S", 20.0), paired_room(8, loss=0) as (room, causes), spying as send:
        room.strike(do="kill", target="gateway", for_s=20)
        room.run(4)
    assert causes == ["silent"]
    assert {call.args[1].progress.to_write for call in send.call_args_list} == {()}


def test_a_takeover_makes_no_node_write_because_of_a_hole_that_the_leader_has_given_up() -> None:
    hole = range(0)

    def lacking(method: str, nothing: object):
        plain = getattr(RoomSoundSource, method)
        return patch.object(
            RoomSoundSource,
            method,
            lambda source, slot, date_s: nothing if slot in hole else plain(source, slot, date_s),
        )

    with lacking("_sound_at", None), lacking("_coded", b""), paired_room(loss=0) as (room, causes):
        now_slot = int(room.gateway.time.room_s(room.now) / SLOT_S)
        hole = range(now_slot, now_slot + 48)
        room.run(12)
        assert room.gateway.owed_from > room.now - 5
        writes = spool_writes(room)
        room.strike(do="kill", target="gateway", for_s=20)
        room.run(4)
    assert causes == ["silent"]
    assert not writes


REOPENS = pytest.mark.xfail(strict=True, raises=BugError, reason="TV5: a new leader needs old slots again")


@pytest.mark.parametrize("has_a_takeover", [False, pytest.param(True, marks=REOPENS)])
def test_a_node_that_returns_makes_no_other_write(has_a_takeover: bool) -> None:
    with paired_room(loss=0) as (room, causes):
        room.run(12)
        room.strike(do="kill", target=3, for_s=10)
        room.run(5)
        writes = spool_writes(room)
        if has_a_takeover:
            room.strike(do="pause", target="gateway", for_s=15)
        room.run(10)
    assert len(causes) == has_a_takeover
    demand(not writes, writes)


def test_the_term_is_told_before_the_work_of_a_takeover() -> None:
    with paired_room(loss=0) as (room, _):
        twin, told = twin_of(room), list[tuple[int, bool]]()
        twin.on_succession = lambda term: told.append((term, twin.leads))
        room.strike(do="kill", target="gateway", for_s=20)
        room.run(0.5)
    assert told == [(twin.term, False)]


@pytest.mark.parametrize("phase_s", [0.0, 0.016, 0.032, 0.048])
def test_after_its_first_frames_a_twin_leaves_the_clients_time_to_resume(phase_s: float) -> None:
    collected = list[tuple[float, Outbox]]()

    def collect(gateway: Gateway, now_s: float, plain=Gateway.collect) -> Outbox:
        outbox = plain(gateway, now_s)
        if gateway is twin and gateway.leads:
            collected.append((now_s, outbox))
        return outbox

    with paired_room(3 + phase_s, loss=0) as (room, _):
        twin, struck_at = twin_of(room), room.now
        with patch.object(Gateway, "collect", collect):
            room.strike(do="kill", target="gateway", for_s=20)
            room.run(1)
        assert not late_since(room, struck_at)
    took_over_at, first = collected[0]
    assert any(isinstance(event, Frame) for event in first.events)
    at_first = [outbox for at, outbox in collected if at < took_over_at + 0.02]
    assert len(at_first) <= 3  # the first, and two that do nothing
    assert not any(outbox.request for outbox in at_first)
    assert any(outbox.request for at, outbox in collected if at < took_over_at + 0.06)


def test_a_new_leader_is_steady_while_it_only_awaits_its_survey_of_the_archive() -> None:
    def steps_in_a_second() -> int:
        with patch.object(Gateway, "_do_everything", autospec=True, side_effect=Gateway._do_everything) as whole_step:
            room.run(1)
        return sum(call.args[0].leads for call in whole_step.call_args_list)

    with paired_room(2, loss=0) as (room, _):
        calm = steps_in_a_second()
        with patch.object(Known, "is_surveyed", False):
            room.strike(do="kill", target="gateway", for_s=20)
            room.run(1)
            assert steps_in_a_second() < 2 * calm
