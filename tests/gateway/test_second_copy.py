"""A frame that a client has had outlives its gateway's disk, and gets its `saved` from the successor."""

from unittest.mock import patch

import pytest

from micmesh.archive.writer import Writer
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Frame, Saved
from micmesh.gateway.api.monitor import Monitor
from micmesh.gateway.api.recent import Recent
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.starvation import Starvation

pytestmark = pytest.mark.virtual


def wipe_as_a_frame_leaves(room: StubbedRoom, after_s: float = 0.0) -> set[str]:
    """Returns the digests of the frames that had left by then, and that the archive never gets."""
    before = len(room.frames)
    while len(room.frames) == before:
        room.run(0.001)
    live = {frame.digest for frame, _ in room.frames}
    room.run(after_s)
    room.strike(do="kill", target="gateway", for_s=0.3, disk="empty")
    room.run(4)
    return live - {it.digest for it in room.archived() if isinstance(it, Frame)}


def an_endless_survey():
    return patch.object(Writer, "is_surveyed", property(lambda _: False, lambda *_: None), create=True)


def test_a_starved_gateway_puts_a_frame_on_the_air_before_it_gives_it_to_a_client() -> None:
    with StubbedRoom(talkers=1, loss=0) as room:
        room.run(1)
        gateways = room.gateway._context.plans.starvation
        with patch.object(Starvation, "is_late", property(lambda it: it is gateways)):
            room.run(0.5)
            assert not wipe_as_a_frame_leaves(room)


def test_a_frame_that_no_keeper_has_heard_is_sent_again_within_its_slot() -> None:
    with StubbedRoom(talkers=1, loss=0) as room:
        room.run(1)
        room.run(room.frames[-1][1] + 2 * SLOT_S - 0.015 - room.now)
        room.strike(do="partition", target="gateway", one_way=True, for_s=0.025)
        assert not wipe_as_a_frame_leaves(room, after_s=0.05)


@pytest.mark.slow
@pytest.mark.parametrize("dead_servers", [0, 1])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_in_a_jam_the_archive_takes_each_frame_at_once(seed: int, dead_servers: int) -> None:
    with StubbedRoom(nodes=8, talkers=3, seed=seed) as room:
        if dead_servers:
            room.strike(do="kill", target="archive")
        room.run(3)
        room.strike(do="radio", delay_ms=60, for_s=2.6)
        room.run(2)
        room.strike(do="partition", target="gateway", one_way=True, for_s=0.4)
        room.run(0.05)
        assert not wipe_as_a_frame_leaves(room, after_s=0.1)


@pytest.mark.slow
def test_a_successor_saves_what_was_stored_early_without_waiting_for_the_end_of_its_survey() -> None:
    with StubbedRoom(talkers=1, loss=0) as room:
        room.run(2)
        room.strike(do="partition", target="gateway", one_way=True, for_s=3)
        room.run(2.9)
        live = {frame.digest for frame, _ in room.frames}
        with an_endless_survey():
            room.strike(do="kill", target="gateway", for_s=0.3, disk="empty")
            room.run(6)
        assert live <= {it.digest for it, _ in room.notices if isinstance(it, Saved)}


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Q605: a room closes only after its gateway's survey")
def test_a_room_closes_in_the_time_that_the_lab_allows_though_its_survey_takes_longer() -> None:
    with StubbedRoom(nodes=3, talkers=1) as room, an_endless_survey():
        room.strike(do="kill", target="gateway", for_s=0.3)
        room.run(2)
        room.gateway.close(room.now)
        room.run(15)
        assert room.gateway.finished


@pytest.mark.slow
def test_the_status_counts_the_frames_that_an_earlier_gateway_left_unsaved() -> None:
    def unsaved_s() -> float:
        core = room.gateway
        recent = Recent("stubbed", core.orders.verdicts)
        monitor = Monitor("stubbed", core.link, recent, core.alarms, most_inherited=core.most_inherited)
        return monitor.status(room.now).unsaved_s

    with StubbedRoom(talkers=1) as room:
        room.run(1)
        room.strike(do="kill", target="archive", count=3, for_s=12)
        room.run(8)
        room.strike(do="kill", target="gateway", for_s=0.3)
        room.run(3)
        assert unsaved_s() > 7
        room.run(8)
        assert unsaved_s() == 0
