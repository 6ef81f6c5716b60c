"""A gateway ends a stream before the frame that might make it another's, whichever head or gateway it has had."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from micmesh.dsp import codec
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.events import End, Frame, SameTalker, is_nameless, plan_id_of
from micmesh.gateway.failover import purses
from micmesh.gateway.stamps import stamp_of
from micmesh.lab.fuzz import stubs
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.coordinator.coordinator import Coordinator
from micmesh.protocol import messages
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.terms import follows_a_rest
from tests.gateway.staff import listening_from_boot
from tests.protocol.bare_link import keys_of

pytestmark = pytest.mark.virtual

VOICE = codec.encode(np.random.default_rng(0).normal(0, 1e-3, BLOCK).astype(np.float32), 1e-3)
SPEAKS, RESTS, COVERS = (VOICE, 100), (b"", 0), (VOICE, 5)  # a frame's sound, and the percent chance of a turn


@dataclass
class Heads:
    """What they send. The stubs' microphones are far louder than this voice."""

    sends: tuple[bytes, int] = SPEAKS
    version: int = 5
    are_heard: bool = True

    def frame(self, *fields: Any) -> messages.Frame:
        coded, percent = self.sends
        frame = replace(messages.Frame(*fields), coded=coded, active_percent=percent)
        frame = replace(frame, turn_percent=percent) if self.version > 4 else frame
        return frame if self.are_heard else replace(frame, slot=0)


@contextmanager
def room_with_a_talker(version: int = 5, talkers: int = 1, **settings: Any) -> Iterator[tuple[StubbedRoom, Heads]]:
    """They have spoken, and now rest. A coordinator of version 4 ends no stream at a gateway's word."""
    heads = Heads(version=version)
    may_ask = Coordinator._may_ask_for_an_end if version > 4 else Coordinator._is_head_of
    with (
        patch.object(stubs, "Frame", heads.frame),
        patch.object(stubs, "level", lambda node, true_s: np.full(len(true_s), 0.0)),
        patch.object(Coordinator, "_may_ask_for_an_end", may_ask),
        StubbedRoom(talkers=talkers, loss=0, **settings) as room,
    ):
        room.run(6)
        heads.sends = RESTS
        room.run(1)
        yield room, heads


def energy(frames: list[Frame]) -> float:
    return sum(float(frame.waveform @ frame.waveform) for frame in frames)


def named_frames(room: StubbedRoom) -> list[Frame]:
    return [frame for frame, _ in room.frames if not is_nameless(frame.stream)]


def others_share(room: StubbedRoom) -> float:
    """Returns the energy that has been published outside the talker's turns, over that within them."""
    own = [frame for frame in named_frames(room) if frame.active > 0.5]
    return energy([frame for frame in named_frames(room) if frame.active <= 0.5]) / energy(own)


def ended(room: StubbedRoom) -> set[str]:
    return {event.stream for event, _ in room.notices if isinstance(event, End)}


@pytest.mark.parametrize("version", [4, 5])
def test_a_stream_ends_before_its_heads_cover_outweighs_its_talker(version: int) -> None:
    with room_with_a_talker(version) as (room, heads):
        heads.sends = COVERS
        room.run(7)
        assert 0.4 < others_share(room) < 0.6
        assert ended(room) == {frame.stream for frame in named_frames(room)}


def test_it_ends_before_the_one_fallback_that_would_outweigh_its_talker() -> None:
    with room_with_a_talker() as (room, heads):
        with patch.object(stubs, "level", lambda node, true_s: 0.3 * np.sin(3000 * true_s)):
            room.run(0.5)
            heads.are_heard = False
            room.run(2 * SLOT_S)
            heads.are_heard = True
            room.run(1)
        assert energy([frame for frame in named_frames(room)[-40:] if frame.degraded]) == 0
        assert ended(room)


def test_with_no_head_a_resting_stream_ends_unless_its_microphone_is_the_loudest() -> None:
    with room_with_a_talker(talkers=2) as (room, heads):
        references = {frame.stream: frame.reference for frame in named_frames(room)}
        loudest, other = references

        def level(node: int, true_s: Any) -> Any:
            return (0.02 if node == references[loudest] else 0.005) * np.sin(3000 * true_s)

        heads.are_heard = False
        room.run(0.5)
        with patch.object(stubs, "level", level):
            room.run(1.5)
        assert ended(room) == {other}
        assert {frame.stream for frame in named_frames(room)[-10:]} == {loudest}


_PU2 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="PU2: for 10 s, only a head's word opens a purse")


@pytest.mark.parametrize("others_turn_s", [pytest.param(2, marks=_PU2), 12])
def test_with_no_head_a_spent_talker_who_speaks_has_a_stream_again(others_turn_s: float) -> None:
    with room_with_a_talker(talkers=2) as (room, heads):
        references = {plan_id_of(frame.stream): frame.reference for frame in named_frames(room)}
        first, second = references

        def speak(talker: int, for_s: float) -> None:
            def level(node: int, true_s: Any) -> Any:
                return (0.02 if node == references[talker] else 0.005) * np.sin(3000 * true_s)

            with patch.object(stubs, "level", level):
                room.run(for_s)

        heads.are_heard = False
        room.run(0.5)
        speak(first, others_turn_s)
        began_at = room.now
        speak(second, 2)
        assert second in {plan_id_of(frame.stream) for frame in named_frames(room) if frame.captured_at > began_at}


def test_its_talkers_next_words_are_on_time_in_a_linked_stream() -> None:
    with room_with_a_talker() as (room, heads):
        heads.sends = COVERS
        room.run(5)
        (spent,) = ended(room)
        heads.sends, spoke_at = SPEAKS, room.now
        room.run(1)
        later = [frame for frame in named_frames(room) if frame.stream != spent]
        assert later[0].captured_at < spoke_at and later[0].active == 1
        assert not any(frame.late for frame in later) and not any(frame.degraded for frame in later[1:])
        assert SameTalker("stubbed", later[0].stream, spent) in [event for event, _ in room.notices]
        assert follows_a_rest(later[0].stream) and not follows_a_rest(spent)


def test_the_plans_end_it_too_once_its_head_has_had_no_speech_for_a_second() -> None:
    with room_with_a_talker() as (room, heads), patch("micmesh.dsp.identity.talkers.Talkers.end") as end:
        heads.sends = COVERS
        while not ended(room):
            room.run(SLOT_S)
        room.run(0.5)
        assert not end.called
        room.run(1)
        assert end.call_args.args[1] == plan_id_of(*ended(room))


@pytest.mark.slow
@pytest.mark.parametrize("covered_s", [1, 5], ids=["open", "shut"])
@pytest.mark.parametrize("has_a_twin", [False, True], ids=["restarted", "twin"])
def test_a_successor_goes_on_with_the_purse(has_a_twin: bool, covered_s: float) -> None:
    """With an empty one it would end the stream at once, and with none it would let in the rest."""
    with room_with_a_talker(standby_gateway=has_a_twin) as (room, heads):
        heads.sends = COVERS
        room.run(covered_s)
        heads.sends = RESTS
        room.strike(do="kill", target="gateway", for_s=0.3)
        room.run(5)
        heads.sends = COVERS
        room.run(6)
        assert 0.4 < others_share(room) < 0.65
        before, heads.sends = len(room.frames), SPEAKS
        room.run(1)
        assert sum(not frame.degraded for frame, _ in room.frames[before:]) > 10


@pytest.mark.slow
def test_a_mute_neither_opens_a_shut_purse_nor_makes_the_rest_owed() -> None:
    with room_with_a_talker() as (room, heads):
        staff = listening_from_boot(room)
        heads.sends = COVERS
        room.run(6)
        before = len(named_frames(room))
        staff.mute()
        room.run(1)
        staff.unmute()
        room.run(4)
        assert len(named_frames(room)) == before


def test_an_announcement_keeps_its_stamp_when_a_node_of_version_4_drops_its_purses() -> None:
    progress = messages.Progress(frontiers=(messages.Frontier("1-a-x", 2, 3, 4.0, 5),))
    announcement, keys = messages.ReplicaSet(1, 2, (3,), progress=progress, purses=b"\0"), keys_of(GATEWAY_ID)
    dropped = replace(announcement, purses=b"")
    assert stamp_of(dropped, keys) == stamp_of(announcement, keys) != stamp_of(replace(dropped, number=3), keys)
    assert purses.unpacked(announcement)[1].is_shut and not purses.unpacked(dropped)
