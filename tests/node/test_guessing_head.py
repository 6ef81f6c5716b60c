"""A head joins the coordinator's guesses with what it hears, and opens a stream whose person may speak elsewhere."""

import math
from random import Random

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.guard.judge import Judge
from micmesh.dsp.guard.view import Place, view_of
from micmesh.dsp.identity.guesses import Guesses
from micmesh.dsp.identity.talkers import MOST_WAITING
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.mwf.network import PASSTHROUGH
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import BLOCK, SLOT_S
from micmesh.node.head.head import Head
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Frame, GuessReport, Signal, Topic
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from tests.dsp import toy_room
from tests.dsp.test_talkers import ANN, BOB, CAT, Room
from tests.node.test_head import NODES, TALKERS, TrueTime
from tests.protocol.bare_link import BareLink, keys_of

COORDINATOR = 1
SECOND_TURN = range(62, 74)  # well into the turn at track 2, and a second after the one at track 1 has ended


class SteadyTime(TrueTime):
    steady = True


def three_people() -> Room:
    room = Room()
    for track, voice in {3: CAT, 1: ANN, 2: BOB}.items():
        room.talk({track: voice})
    return room


def groups_of(room: Room, head_of_others: int = 0) -> list[Group]:
    """Node 0 is the reference and the head of track 1."""
    heads = {1: 0, 2: head_of_others, 3: head_of_others}
    return [
        Group(stream, 0, tuple(range(track - 1, NODES - 1, TALKERS)), heads[track], track=track)
        for track, stream in sorted(room.streams.items())
    ]


def frames_of(stream: int, groups: list[Group], guesses: Guesses, sender: int = COORDINATOR) -> list[Frame]:
    link, room = BareLink(0), toy_room.room(TALKERS, NODES)
    plans = PlanFollower(link)
    plans.adopt(Plan(1, 0, COORDINATOR, tuple(groups)))
    head = Head(link, plans, SteadyTime(link, Random(0)), {}, NodeSettings(), codec.NoiseFloor())
    head.receive(Heard(sender, GuessReport(*guesses), 0))
    for slot in range(SECOND_TURN.stop + 1):
        now_s = (slot + 1) * SLOT_S + 0.01
        for node in range(1, NODES):
            head.receive(Heard(node, Signal(slot, codec.encode(room.mics[node, slot], 2e-4), fine=True), now_s))
        head.hear(slot, room.mics[:1, slot])
        while (now_s := head.step(now_s)) < math.inf:
            pass
    said = [frame for _, frame in link.said() if isinstance(frame, Frame)]
    return [frame for frame in said if frame.stream == stream and frame.slot in SECOND_TURN]


def energy(sounds) -> float:
    return float(np.square(sounds).sum())


def share_carried(frames: list[Frame]) -> float:
    """Returns their energy over their microphone's."""
    microphone = toy_room.frames_of(toy_room.room(TALKERS, NODES).mics[frames[0].reference])
    sent = [codec.decode(frame.coded) for frame in frames if frame.coded]
    return energy(sent) / energy(microphone[[frame.slot for frame in frames]])


@pytest.mark.parametrize("head_of_others", [0, 1], ids=["one head", "a head for each"])
def test_a_stream_is_silent_while_somebody_else_speaks(head_of_others):
    room = three_people()
    assert share_carried(frames_of(room.streams[1], groups_of(room, head_of_others), room.talkers.guesses)) < 0.01


@pytest.mark.parametrize("head_of_others", [0, 1], ids=["one head", "a head for each"])
def test_a_stream_carries_its_microphone_while_its_person_speaks_at_another_track(head_of_others):
    room = three_people()
    anns, groups = room.streams[1], groups_of(room, head_of_others)
    room.talk({2: ANN}, 1)  # the plan that moves her stream has yet to hold
    frames = frames_of(anns, groups, room.talkers.guesses)
    assert share_carried(frames) > 0.95
    assert all((frame.nodes, frame.borrowed) == ((0,), ()) for frame in frames if frame.coded)


def frames_of_a_waiting_stream(voice: int) -> list[Frame]:
    """Ann and Bob share track 2, where that voice now speaks. Ann's stream waits."""
    room = Room()
    for track, speaker in (1, CAT), (2, ANN), (2, BOB), (2, ANN), (2, BOB):
        room.talk({track: speaker})
    (anns,) = room.talkers.waiting
    groups = [*groups_of(room), Group(anns, 0, (NODES - 1,), 0, track=20, waits_at=2)]
    room.talk({2: voice}, 1)
    return frames_of(anns, groups, room.talkers.guesses)


def test_a_waiting_stream_is_its_microphone_while_its_person_speaks_and_only_just_passes_the_gate():
    frames = frames_of_a_waiting_stream(ANN)
    assert share_carried(frames) > 0.95
    assert max(frame.active_percent for frame in frames) == 50  # more would let an erasure go by a guess


def test_what_a_waiting_stream_lets_in_while_another_speaks_is_marked_and_stays_behind_the_gate():
    frames = frames_of_a_waiting_stream(BOB)
    assert {frame.active_percent for frame in frames} == {0}
    assert all(frame.coarse and not frame.fragile_end for frame in frames if frame.coded)


def test_a_report_of_the_wrong_size_is_ignored():
    room = three_people()
    cut = room.talkers.guesses._replace(table=room.talkers.guesses.table[:-1])
    assert frames_of(room.streams[1], groups_of(room), cut) == frames_of(room.streams[1], groups_of(room), Guesses())


def test_the_guesses_of_another_coordinator_are_ignored():
    room = three_people()
    anns, groups = room.streams[1], groups_of(room)
    room.talk({2: ANN}, 1)
    assert frames_of(anns, groups, room.talkers.guesses, COORDINATOR + 1) == frames_of(anns, groups, Guesses())


def test_a_block_that_overflows_does_not_spoil_the_verdicts_after_it():
    judge, separator, random = Judge(1), Separator(), np.random.default_rng(0)
    for level in [0.01] * 5 + [1e30] + [0.01] * 5:
        sound = (level * random.standard_normal(BLOCK)).astype(np.float32)
        with np.errstate(over="ignore"):
            view = view_of(
                [Place(1, 100)], Guesses(), {1: Estimate(sound, sound, ((0, 0),), 0.9, 0.1, None)}, separator
            )
        verdict = judge.judge(view)[1]
    assert verdict.option == PASSTHROUGH and 0 < verdict.turn <= 1


@pytest.mark.parametrize("people", [2, 8, 20])
def test_the_guesses_of_a_full_room_fit_one_datagram(people):
    room = Room()
    for track in range(1, people + 1):
        room.talk({track: track}, 2)
    streams, tracks, table = room.talkers.guesses
    assert (len(streams), tracks[0]) == (people, people)  # the place that was heard last is never left out
    link = Link(0, keys_of(0), Random(0))
    link.send(Topic.PATHS, GuessReport((2**52,) * (people + MOST_WAITING), (2**52,) * len(tracks), table))
    assert link.sent_bytes
