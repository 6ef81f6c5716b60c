"""Members send their signals through the heads' Wiener weights: who does, how that settles, and when it stops."""

import math
from random import Random

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.codec.filtered import BANDS, WIDE, is_filtered
from micmesh.dsp.codec.framing import decode_frame, passthrough_frame
from micmesh.dsp.danse import BandGains, report_of
from micmesh.dsp.mwf.band_weights import BandWeights
from micmesh.dsp.mwf.grid import BINS
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.api.node_taps import NodeTaps
from micmesh.gateway.versions import Version
from micmesh.node.head.head import Head
from micmesh.node.head.jitter_buffer import JitterBuffer
from micmesh.node.sender.capture_buffer import CaptureBuffer
from micmesh.node.sender.member import Member
from micmesh.node.sender.spool import AudioSpool
from micmesh.node.settings import NodeSettings
from micmesh.protocol.fallback import Fallbacks
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Frame, Signal, WienerWeights
from micmesh.protocol.plan import GATEWAY_ID, Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.send_schedule import USUAL_CODED_BYTES
from micmesh.protocol.timesync.timekeeper import Timekeeper
from tests.dsp.test_codec import voice_like
from tests.dsp.toy_room import LATE, SLOTS, room
from tests.node.test_head import NODES, TALKERS, TrueTime, gain_db
from tests.protocol.bare_link import BareLink

PLAN = Plan(1, 0, 0, (Group(100, 0, (*range(0, 16, 2),), 0), Group(101, 0, (*range(1, 16, 2),), 1)), pair=(0, 1))
COARSE, FINE = (report_of(np.full(BANDS, weight)) for weight in (0.1, 4.0))


class Sender:
    def __init__(self, me: int, plan: Plan = PLAN) -> None:
        self.link = BareLink(me)
        self.plans = PlanFollower(self.link)
        self.plans.adopt(plan)
        time = Timekeeper(BareLink(me), Random(0))
        self.member = Member(self.link, self.plans, CaptureBuffer(time), AudioSpool(self.link, time, {}))

    def send(self, slot: int, block: np.ndarray) -> Signal:
        self.member.push_block(slot, block[None], (slot + 1) * SLOT_S)
        self.member.step((slot + 1) * SLOT_S)
        return [message for _, message in self.link.said() if isinstance(message, Signal)][-1]

    def run(self, slots: range, heads: tuple[int, ...] = (0, 1), weights: bytes = COARSE) -> list[Signal]:
        sent = []
        for slot in slots:
            for head in heads if slot % 16 == 0 else ():
                self.member.receive(Heard(head, WienerWeights(1, dict.fromkeys(range(16), weights)), 0))
            sent.append(self.send(slot, voice_like(0.01, slot)))
        return sent


def test_a_reference_stays_plain_a_second_stays_a_fallback_and_the_last_send_no_high_band() -> None:
    reference, second, third, last = (Sender(me).run(range(20))[-1] for me in (0, 2, 4, 14))
    assert [is_filtered(it.coded) for it in (reference, second, third, last)] == [False, True, True, True]
    assert [it.smeared for it in (reference, second, third, last)] == [False, False, True, True]
    assert [it.coded[2] == WIDE for it in (second, third, last)] == [True, True, False]
    assert len(reference.coded) > 1.5 * len(third.coded)


@pytest.mark.parametrize("still_heard", [(), (0,), (0, 5)])
def test_it_goes_plain_within_five_seconds_of_losing_any_head_s_reports(still_heard: tuple[int, ...]) -> None:
    sender = Sender(4)
    sender.run(range(20))
    sent = sender.run(range(20, 96), heads=still_heard)
    assert is_filtered(sent[40].coded) and not is_filtered(sent[-1].coded)
    assert is_filtered(sender.run(range(96, 100))[-1].coded)


def test_it_is_plain_as_soon_as_it_hears_that_it_will_be_a_reference() -> None:
    sender = Sender(6)
    assert is_filtered(sender.run(range(20))[-1].coded)
    sender.plans.adopt(Plan(2, 30, 0, (Group(100, 0, (6, 0, 2, 4), 0), PLAN.groups[1]), pair=(0, 1)))
    assert not is_filtered(sender.run(range(20, 21))[0].coded)


@pytest.mark.parametrize(("me", "weights", "has_fallback"), [(2, COARSE, True), (4, FINE, True), (4, COARSE, False)])
def test_a_fallback_from_filtered_signals_is_the_microphone_in_the_stored_form(
    me: int, weights: bytes, has_fallback: bool
) -> None:
    fallbacks, jitter_buffer, heard = Fallbacks(), JitterBuffer(BareLink(0)), []
    jitter_buffer.tune({me: 0})
    for signal in Sender(me).run(range(20), weights=weights)[-2:]:
        assert is_filtered(signal.coded)
        heard += fallbacks.hear(me, signal)
        jitter_buffer.receive(Heard(me, signal, 0), 20 * SLOT_S)
    blank = Version(18, 0.0, 1, me, 100, (me,))
    frames = [blank.of_signal(me, coded, overheard=True).coded for _, coded in heard]
    frames += filter(None, [jitter_buffer.fallback(me, 18)])
    microphone = passthrough_frame(voice_like(0.01, 18), voice_like(0.01, 19))
    assert len(frames) == 2 * has_fallback
    assert all((decode_frame(coded) - microphone).var() < 0.05 * microphone.var() for coded in frames)


def test_gains_halve_their_distance_from_the_root_of_the_mean_weight() -> None:
    gains = BandGains()
    gains.learn([(1, report_of(np.ones(BANDS)))])
    first_steps = gains.steps
    reports = [(3, report_of(np.full(BANDS, 0.01))), (1, report_of(np.full(BANDS, 398.0)))]
    distances_db = [gains.learn(reports).residual for _ in range(12)]
    assert distances_db[:3] == pytest.approx([20, 10, 5], abs=0.1)
    assert gains.steps == pytest.approx(first_steps / 10, rel=0.02)


def test_one_bad_frame_does_not_make_the_signals_coarse() -> None:
    weights, channels = BandWeights(), [(0, 0), (1, 0)]
    for _ in range(50):
        weights.add(channels, np.ones((2, BINS)), 1.0)
    before = weights.by_node()[1]
    weights.add(channels, np.ones((2, BINS)), 1000.0)
    assert (weights.by_node()[1] > 0.7 * before).all()


def played(has_reports: bool, settings: NodeSettings) -> tuple[list[Frame], list[Signal]]:
    """One head for three talkers, and its members. Returns talker 0's late frames, and the members' last signals."""
    link, mics = BareLink(0), room(TALKERS, NODES).mics
    groups = tuple(Group(100 + it, 0, tuple(range(it, NODES, TALKERS)), 0, track=it) for it in range(TALKERS))
    plans, plan = PlanFollower(link), Plan(1, 0, 1, groups)
    plans.adopt(plan)
    head = Head(link, plans, TrueTime(link, Random(0)), {}, settings, codec.NoiseFloor())
    senders = {node: Sender(node, plan) for node in range(1, NODES)}
    for slot in range(SLOTS):
        now_s = (slot + 1) * SLOT_S + 0.01
        signals = {node: sender.send(slot, mics[node, slot]) for node, sender in senders.items()}
        for node, signal in signals.items():
            head.receive(Heard(node, signal, now_s))
        head.hear(slot, mics[:1, slot])
        while (now_s := head.step(now_s)) < math.inf:
            pass
        for report in (it for it in head.take_voice_reports() if has_reports and isinstance(it, WienerWeights)):
            for sender in senders.values():
                sender.member.receive(Heard(0, report, 0))
    frames = [it for _, it in link.said() if isinstance(it, Frame) and it.stream == 100]
    return [it for it in frames if it.slot in range(SLOTS)[LATE]], [signals[node] for node in range(TALKERS, NODES)]


@pytest.mark.slow
@pytest.mark.virtual
def test_a_head_s_reports_shrink_its_members_signals_and_leave_its_gain() -> None:
    (frames, signals), (plain_frames, plain_signals) = (
        played(it, NodeSettings(caution=0, signals="filtered")) for it in (True, False)
    )
    assert all(is_filtered(it.coded) for it in signals) and not any(is_filtered(it.coded) for it in plain_signals)
    assert sum(len(it.coded) for it in signals) < 0.85 * sum(len(it.coded) for it in plain_signals)
    assert gain_db(frames) > gain_db(plain_frames) - 1 > 20  # so clean a room shows the coding noise most


def test_a_node_that_somebody_listens_to_is_plain_until_they_stop() -> None:
    sender, gateway = Sender(14), BareLink(GATEWAY_ID)
    taps, delivered = NodeTaps(gateway), []
    sender.run(range(20))
    with taps.open(14) as heard:
        for slot in range(20, 100):
            taps.hear(14, *sender.run(range(slot, slot + 1)))
            delivered += [] if heard.empty() else [heard.get_nowait()]
            for _, request in gateway.said():
                sender.member.receive(Heard(GATEWAY_ID, request, 0))
                sender.member.step((slot + 1) * SLOT_S)
    assert [signal.slot for signal in delivered] == [*range(21, 100)]
    assert not any(is_filtered(signal.coded) or len(signal.coded) > USUAL_CODED_BYTES for signal in delivered)
    assert is_filtered(sender.run(range(100, 140))[-1].coded)
