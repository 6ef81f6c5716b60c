"""A head with a slow processor goes on filtering, with fewer nodes; and an acting head knows when not to filter."""

import math
from random import Random

import numpy as np
import pytest
from scipy.signal import butter, sosfilt

from micmesh.dsp import codec
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, SLOT_S, Floats
from micmesh.node.head.head import Head
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import DeadReference, DetailRequest, Frame, Signal, inbox_topic
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.timesync.timekeeper import Timekeeper
from tests.dsp.toy_room import LATE, SLOTS, frames_of, room
from tests.protocol.bare_link import BareLink

NODES, TALKERS = 12, 3


class TrueTime(Timekeeper):
    def room_s(self, local_s: float) -> float:
        return local_s

    def local_s(self, room_s: float) -> float:
        return room_s


def late_frames(filtering_s: float) -> list[Frame]:
    """What node 0 sends for talker 0, unguarded, while everyone talks, if each slot takes it so long."""
    link, mics = BareLink(0), room(TALKERS, NODES).mics
    plans = PlanFollower(link)
    groups = tuple(
        Group(100 + first, 0, tuple(range(first, NODES, TALKERS)), first, track=first) for first in range(TALKERS)
    )
    plans.adopt(Plan(1, 0, 1, groups))
    head = Head(link, plans, TrueTime(link, Random(0)), {}, NodeSettings(caution=0), codec.NoiseFloor())
    for slot in range(SLOTS):
        now_s = (slot + 1) * SLOT_S + 0.01
        head.step(now_s)
        for node in range(1, NODES):
            head.receive(Heard(node, Signal(slot, codec.encode(mics[node, slot], 2e-4)), now_s))
        head.hear(slot, mics[:1, slot])
        head.step(now_s)
        head.step(now_s + filtering_s)
    return [frame for _, frame in link.said() if isinstance(frame, Frame) and frame.slot in range(SLOTS)[LATE]]


def gain_db(frames: list[Frame]) -> float:
    scene = room(TALKERS, NODES)
    before = frames_of(scene.mics[0])[LATE] - scene.voice[LATE]
    after = np.array([codec.decode(frame.coded) for frame in frames]) - scene.voice[LATE]
    return float(10 * np.log10(np.square(before).sum() / np.square(after).sum()))


@pytest.mark.slow
def test_a_slow_head_goes_light_and_still_filters_every_frame() -> None:
    quick, slow = late_frames(0.01), late_frames(0.05)
    assert [frame.slot for frame in slow] == [*range(SLOTS)[LATE]]
    assert {len(frame.nodes + frame.borrowed) for frame in quick} == {NODES}
    assert {len(frame.nodes + frame.borrowed) for frame in slow} == {10}
    assert gain_db(quick) > gain_db(slow) > 6


@pytest.mark.slow
def test_an_acting_head_sends_the_plain_reference_when_a_spell_of_loss_takes_the_rest_of_its_group() -> None:
    link, mics = BareLink(1), room(TALKERS, NODES).mics
    plans = PlanFollower(link)
    groups = [
        Group(100 + first, 0, tuple(range(first, NODES, TALKERS)), first or 1, track=first) for first in range(TALKERS)
    ]
    plans.adopt(Plan(1, 0, 1, tuple(groups)))
    head = Head(link, plans, TrueTime(link, Random(0)), {}, NodeSettings(caution=0), codec.NoiseFloor())
    for slot in range(SLOTS):
        now_s = (slot + 1) * SLOT_S + 0.01
        for node in {*range(TALKERS if SLOTS - 9 < slot < SLOTS - 5 else NODES)} - {1}:
            head.receive(Heard(node, Signal(slot, codec.encode(mics[node, slot], 2e-4), fine=True), now_s))
        head.hear(slot, mics[1:2, slot])
        while (now_s := head.step(now_s)) < math.inf:
            pass
    frames = {frame.slot: frame for _, frame in link.said() if isinstance(frame, Frame) and frame.stream == 100}
    assert len(frames[SLOTS - 12].nodes) > 1
    assert (frames[SLOTS - 7].nodes, frames[SLOTS - 7].borrowed) == ((0,), ())


@pytest.mark.parametrize("steady", [True, False])
def test_a_new_stream_s_plain_frames_are_left_to_the_gateway_while_the_clock_slews(
    steady: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(TrueTime, "steady", steady)
    link, noise = BareLink(0), np.random.default_rng(0).normal(0, 0.01, (20, 1, BLOCK)).astype(np.float32)
    plans = PlanFollower(link)
    plans.adopt(Plan(1, 0, 1, (Group(100, 0, (0,), 0),)))
    head = Head(link, plans, TrueTime(link, Random(0)), {}, NodeSettings(), codec.NoiseFloor())
    for slot, block in enumerate(noise):
        head.hear(slot, block)
        now_s = (slot + 1) * SLOT_S + 0.01
        while (now_s := head.step(now_s)) < math.inf:
            pass
    assert any(isinstance(frame, Frame) for _, frame in link.said()) == steady


def test_only_a_head_sends_frames_and_never_its_standby() -> None:
    def frames_sent_by(me: int) -> int:
        link, mics = BareLink(me), room(TALKERS, NODES).mics
        plans = PlanFollower(link)
        plans.adopt(Plan(1, 0, 1, (Group(100, 0, (0, 3), head=3, standby=0),)))
        head = Head(link, plans, TrueTime(link, Random(0)), {}, NodeSettings(caution=0), codec.NoiseFloor())
        for slot in range(20):
            now_s = (slot + 1) * SLOT_S + 0.01
            head.receive(Heard(3 - me, Signal(slot, codec.encode(mics[3 - me, slot], 2e-4), fine=True), now_s))
            head.hear(slot, mics[me : me + 1, slot])
            while (now_s := head.step(now_s)) < math.inf:
                pass
        return sum(isinstance(message, Frame) for _, message in link.said())

    assert frames_sent_by(3) > 10
    assert frames_sent_by(0) == 0


@pytest.mark.parametrize("fine", [True, False])
def test_a_head_asks_for_detail_and_marks_a_passthrough_of_another_nodes_coarse_signal(fine: bool) -> None:
    link, mics = BareLink(1), room(TALKERS, NODES).mics
    plans = PlanFollower(link)
    plans.adopt(Plan(1, 0, 1, (Group(100, 0, (0, 1), head=1),)))
    head = Head(link, plans, TrueTime(link, Random(0)), {}, NodeSettings(caution=1e12), codec.NoiseFloor())
    for slot in range(8, 30):
        now_s = (slot + 1) * SLOT_S + 0.01
        head.receive(Heard(0, Signal(slot, codec.encode(mics[0, slot], 2e-4), fine=fine), now_s))
        head.hear(slot, mics[1:2, slot])
        while (now_s := head.step(now_s)) < math.inf:
            pass
    said = link.said()
    assert {frame.coarse for _, frame in said if isinstance(frame, Frame) and frame.coded} == {not fine}
    assert (inbox_topic(0), DetailRequest()) in said


@pytest.mark.parametrize("lost", [{0}, {*range(3, NODES)}], ids=["the reference", "most others"])
def test_a_head_logs_no_activity_while_it_does_not_hear_the_room(lost: set[int]) -> None:
    link, mics = BareLink(1), room(TALKERS, NODES).mics
    plans = PlanFollower(link)
    plans.adopt(Plan(1, 0, 1, (Group(100, 0, tuple(range(NODES)), head=1),)))
    head = Head(link, plans, TrueTime(link, Random(0)), {}, NodeSettings(), codec.NoiseFloor())
    for slot in range(20):
        now_s = (slot + 1) * SLOT_S + 0.01
        for node in {*range(NODES)} - {1} - (lost if slot > 10 else set()):
            head.receive(Heard(node, Signal(slot, codec.encode(mics[node, slot], 2e-4)), now_s))
        head.hear(slot, mics[1:2, slot])
        while (now_s := head.step(now_s)) < math.inf:
            pass
    assert max(slot for _, slot, _ in head.take_activity()) in (9, 10)  # a frame spans two blocks


CLEAN_NOISE_RMS = 10 ** (-80 / 20)
ABOVE_THE_RUMBLE = butter(4, 100, "highpass", fs=RATE_HZ, output="sos")  # where the promise begins


def coded_plainly(voice: Floats, born_slot: int = 0, noise_rms: float = CLEAN_NOISE_RMS) -> tuple[Frame, float]:
    """Slot 120's frame, and its error over the noise. `voice` is (130, BLOCK), in units of that noise."""
    mic = (noise_rms * (voice + np.random.default_rng(0).standard_normal(voice.shape))).astype(np.float32)
    link, floor = BareLink(0), codec.NoiseFloor()
    plans = PlanFollower(link)
    plans.adopt(Plan(1, 0, 1, (Group(100, 0, (0,), head=0),)))
    head = Head(link, plans, TrueTime(link, Random(0)), {}, NodeSettings(caution=1e12), floor)
    for block in mic[:born_slot]:
        floor.update(block)
    for slot, block in enumerate(mic[born_slot:], born_slot):
        now_s = (slot + 1) * SLOT_S + 0.01
        floor.update(block)
        head.hear(slot, block[None])
        while (now_s := head.step(now_s)) < math.inf:
            pass
    frame = next(it for _, it in link.said() if isinstance(it, Frame) and it.slot == 120)
    error = codec.decode(frame.coded) - frames_of(mic)[120]
    return frame, float(sosfilt(ABOVE_THE_RUMBLE, error - error[0]).var()) / noise_rms**2


def vowel(snr_db: float) -> Floats:
    samples = np.arange(130 * BLOCK).reshape(-1, BLOCK)
    return 2**0.5 * 10 ** (snr_db / 20) * np.sin(2 * np.pi * 330 * samples / RATE_HZ) * (samples >= 110 * BLOCK)


def hiss(snr_db: float) -> Floats:
    """With no rumble, which a head would take out."""
    sound = np.diff(np.random.default_rng(1).standard_normal(130 * BLOCK + 2), 2).reshape(-1, BLOCK)
    return 10 ** (snr_db / 20) * sound * (np.arange(130) >= 110)[:, None]


@pytest.mark.parametrize("snr_db", [40, 60])
def test_a_loud_vowel_at_a_very_clean_microphone_is_coded_finely_enough_to_go_out_undegraded(
    snr_db: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(TrueTime, "steady", True)
    frame, error = coded_plainly(vowel(snr_db))
    assert not frame.coarse and error < 0.26


@pytest.mark.parametrize("born_slot", [0, 110])
@pytest.mark.parametrize(("snr_db", "spoiled"), [(35, False), (55, True)])
def test_a_plain_frame_is_marked_if_coding_has_cost_it_a_decibel(
    snr_db: float, spoiled: bool, born_slot: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """No datagram holds a loud hiss finely enough. A stream that is born in it has not heard the floor."""
    monkeypatch.setattr(TrueTime, "steady", True)
    frame, error = coded_plainly(hiss(snr_db), born_slot)
    assert frame.coarse == (error > 0.26) == spoiled


def test_a_stream_that_is_born_in_speech_in_a_faint_room_is_marked_before_it_has_heard_a_pause(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(TrueTime, "steady", True)
    assert coded_plainly(vowel(40), born_slot=110, noise_rms=10 ** (-98 / 20))[0].coarse


def with_a_faint_reference(
    hiss_rms: float, slots: range, every_node: bool = False
) -> tuple[dict[int, Frame], set[int]]:
    """Node 0's frames, and the nodes that it reports dead, if it hears only hiss in those slots.

    Its talker speaks until slot 42 and again from 110.
    """
    link, mics = BareLink(0), room(TALKERS, NODES).mics.copy()
    faint = mics[: NODES if every_node else 1, slots.start : slots.stop]
    faint[:] = np.random.default_rng(0).normal(0, hiss_rms, faint.shape)
    plans = PlanFollower(link)
    groups = [
        Group(100 + first, 0, tuple(range(first, NODES, TALKERS)), first, track=first) for first in range(TALKERS)
    ]
    plans.adopt(Plan(1, 0, 1, tuple(groups)))
    head = Head(link, plans, TrueTime(link, Random(0)), {}, NodeSettings(), codec.NoiseFloor())
    for slot in range(170):
        now_s = (slot + 1) * SLOT_S + 0.01
        for node in range(1, NODES):
            step = min(2e-4, float(mics[node, slot].std()))
            head.receive(Heard(node, Signal(slot, codec.encode(mics[node, slot], step, 400)), now_s))
        head.hear(slot, mics[:1, slot])
        while (now_s := head.step(now_s)) < math.inf:
            pass
    dead = {report.node for report in head.take_voice_reports() if isinstance(report, DeadReference)}
    return {frame.slot: frame for _, frame in link.said() if isinstance(frame, Frame)}, dead


@pytest.mark.parametrize("hiss_rms", [1e-5, 0])
def test_a_talker_whose_reference_dies_in_mid_speech_goes_on_from_the_next_microphone(
    hiss_rms: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(TrueTime, "steady", True)
    frames, dead = with_a_faint_reference(hiss_rms, range(135, SLOTS))
    assert dead == {0}
    assert frames[133].reference == 0
    assert {(frames[slot].nodes, frames[slot].coarse) for slot in range(137, 168)} == {((3,), True)}


@pytest.mark.parametrize(("slots", "every_node"), [(range(60, 105), False), (range(135, SLOTS), True)])
def test_a_reference_that_is_gated_between_turns_or_falls_with_the_whole_room_is_not_replaced(
    slots: range, every_node: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(TrueTime, "steady", True)
    frames, dead = with_a_faint_reference(1e-5, slots, every_node)
    assert not dead
    assert {frames[slot].reference for slot in range(slots.start, slots.start + 30)} == {0}
