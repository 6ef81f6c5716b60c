"""Loudspeakers carry one talker to every microphone, and the other talkers' streams keep that voice out."""

import math
from random import Random

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.identity.segments import Segment
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Samples
from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.dsp.tracking.snapshot import is_of_a_holder
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from micmesh.node.coordinator.coordinator import Coordinator
from micmesh.node.head.head import Head
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Frame, GuessReport, Signal, VoiceReport
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.snapshots import Snapshots
from tests.dsp.test_talkers import ANN, BOB, Room
from tests.dsp.toy_room import frames_of
from tests.node.test_coordinator import ME, TrueTime, hear
from tests.node.test_guessing_head import SteadyTime, energy
from tests.node.toy_room import Place, ToyRoom, new_tracker
from tests.protocol.bare_link import BareLink

LECTERN, SEAT = (1.0, 1.0), (3.0, 2.0)
PRESENTER_STOPS_S, QUESTION_S = 4.6, 3.5


def hall(is_amplified: bool, presenter_stops_s: float = PRESENTER_STOPS_S) -> ToyRoom:
    room = ToyRoom(9)
    room.talk(0.5, presenter_stops_s, LECTERN)
    if is_amplified:
        room.amplify(0.5, presenter_stops_s)
    room.talk(QUESTION_S, 9, SEAT, voice=1)
    return room


def questioners_group(room: ToyRoom):
    link = BareLink(ME)
    plans = PlanFollower(link)
    coordinator = Coordinator(link, plans, TrueTime(link), Snapshots(link), 0)
    for slot in range(135):
        hear(coordinator, room, slot)
        for number, group in enumerate(plans.newest.groups if slot % 8 == 0 else ()):
            if group.track in coordinator._finder.news.heard:
                voice = Segment(slot - 7, slot, 8, False, 9.0, np.full(DIMENSIONS, (-1) ** number, np.float32))
                coordinator.receive(Heard(group.head, VoiceReport(group.track, (voice.encode(),)), slot * SLOT_S))
    _, questioner = plans.newest.published
    return questioner


@pytest.mark.parametrize("is_amplified", [False, True])
def test_under_loudspeakers_no_stream_goes_back_through_a_blind_spell(is_amplified: bool, monkeypatch) -> None:
    monkeypatch.setattr("micmesh.node.coordinator.blindness.Blindness.birth", lambda *_: (2, 0))
    assert (questioners_group(hall(is_amplified)).born_slot > 2) == is_amplified


def test_a_questioner_has_no_backfill_while_the_loudspeakers_are_still_heard() -> None:
    assert questioners_group(hall(is_amplified=True, presenter_stops_s=8)).lead_slots == 0


@pytest.mark.parametrize("is_amplified", [False, True])
def test_a_questioners_first_words_begin_once_the_loudspeakers_are_quiet(is_amplified: bool) -> None:
    questioner = questioners_group(hall(is_amplified))
    begins_s = (questioner.born_slot - questioner.lead_slots) * SLOT_S
    assert (begins_s > PRESENTER_STOPS_S - REFRESH_SLOTS * SLOT_S) == is_amplified
    assert begins_s < PRESENTER_STOPS_S + 0.6


@pytest.mark.parametrize("is_amplified", [False, True])
def test_a_head_learns_from_the_snapshots_whose_streams_must_keep_out_loudspeakers(is_amplified: bool) -> None:
    finder, link = new_tracker(), BareLink(0)
    hall(is_amplified).feed(finder, 0, 8)
    snapshots = {track: finder.snapshot(track) for track in sorted(finder.places)}
    assert [*map(is_of_a_holder, snapshots.values())] == [is_amplified, False]

    plans = PlanFollower(link)
    groups = (Group(100 + track, 0, (node,), 0, track=track) for node, track in enumerate(snapshots))
    plans.adopt(Plan(1, 0, 1, tuple(groups)))
    head = Head(link, plans, TrueTime(link), snapshots, NodeSettings(), codec.NoiseFloor())
    head.hear(8, np.zeros((1, 1024), np.float32))
    now_s = 9 * SLOT_S
    while (now_s := head.step(now_s)) < math.inf:
        pass
    assert [place.is_holder for place in head._emitter.view.places] == [is_amplified, False]


QUESTION, ANSWER = slice(78, 125), slice(133, 211)  # in slots


def questioners_sound(seat: Place, from_slot: int) -> tuple[Samples, Samples]:
    """Returns what a head with the shipped nets sends of a questioner, and their microphone's sound, by frame.

    The presenter speaks through the loudspeakers before the question and after it.
    """
    room, finder, people = ToyRoom(14), new_tracker(), Room()
    for start_s, stop_s in (0.5, 4.5), (8.5, 13.9):
        room.talk(start_s, stop_s, LECTERN)
        room.amplify(start_s, stop_s)
    room.talk(5, 8, seat, voice=1)
    room.feed(finder, 0, 8)
    snapshots = {track: finder.snapshot(track) for track in sorted(finder.places)}
    presenters, questioners = snapshots
    people.holders = frozenset([presenters])
    for track, voice in (presenters, ANN), (questioners, BOB), (presenters, ANN):
        people.talk({track: voice}, 4)

    me, groups = room.nearest(seat), []
    for track, place in (presenters, LECTERN), (questioners, seat):
        nearest = np.linalg.norm(room.nodes_m - place, axis=1).argsort()[:4].tolist()
        groups.append(Group(people.streams[track], 0, tuple(nearest), me, track=track))
    link = BareLink(me)
    plans = PlanFollower(link)
    plans.adopt(Plan(1, 0, 0, tuple(groups)))
    head = Head(link, plans, SteadyTime(link, Random(0)), snapshots, NodeSettings(), codec.NoiseFloor())
    head.receive(Heard(0, GuessReport(*people.talkers.guesses), 0))
    blocks = room.sound[:, : (ANSWER.stop + 2) * BLOCK].astype(np.float32).reshape(len(room.sound), -1, BLOCK)
    for slot in range(from_slot, blocks.shape[1]):
        now_s = (slot + 1) * SLOT_S + 0.01
        for node in {node for group in groups for node in group.nodes} - {me}:
            head.receive(Heard(node, Signal(slot, codec.encode(blocks[node, slot], 2e-4), fine=True), now_s))
        head.hear(slot, blocks[me : me + 1, slot])
        while (now_s := head.step(now_s)) < math.inf:
            pass
    sent = np.zeros_like(blocks[me])
    for _, frame in link.said():
        if isinstance(frame, Frame) and frame.stream == people.streams[questioners] and frame.coded:
            sent[frame.slot] = codec.decode(frame.coded)
    return sent, frames_of(blocks[me])


@pytest.mark.slow
@pytest.mark.virtual
@pytest.mark.parametrize("seat", [SEAT, (2.0, 1.0)], ids=["in the hall", "beside the lectern"])
def test_a_questioners_stream_has_their_question_and_not_the_amplified_answer(seat: Place) -> None:
    sent, microphone = questioners_sound(seat, from_slot=QUESTION.start - 8)
    assert energy(microphone[ANSWER]) > energy(microphone[QUESTION]) / 2
    assert energy(sent[QUESTION]) > 0.8 * energy(microphone[QUESTION])
    assert energy(sent[ANSWER]) < 0.01 * energy(microphone[ANSWER])


@pytest.mark.slow
@pytest.mark.virtual
def test_a_head_that_has_not_heard_the_questioner_keeps_the_amplified_answer_out_too() -> None:
    sent, microphone = questioners_sound(SEAT, from_slot=ANSWER.start - 5)
    assert energy(sent[ANSWER]) < 0.01 * energy(microphone[ANSWER])
