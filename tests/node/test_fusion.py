"""Who fuses its microphones, what it learns from, and that a fused signal is never taken for a reference."""

from random import Random

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.codec.framing import join_halves
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Samples
from micmesh.node.head.jitter_buffer import JitterBuffer
from micmesh.node.sender.capture_buffer import CaptureBuffer
from micmesh.node.sender.member import Member
from micmesh.node.sender.spool import AudioSpool
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Frame, Signal, Topic
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.plan_follower import PlanFollower
from micmesh.protocol.station import Arrival, Send, Tune
from micmesh.protocol.timesync.timekeeper import Timekeeper
from tests.protocol.bare_link import keys_of

ME, STREAM = 5, 1


class Harness:
    def __init__(self, nodes: tuple[int, ...], mics: int = 3) -> None:
        self.mics = mics
        self.link, self._ear = Link(ME, keys_of(ME), Random(0)), Link(0, keys_of(0), Random(1))
        self.plans = PlanFollower(self.link)
        self.plans.adopt(Plan(1, 0, 0, (Group(STREAM, 0, nodes, nodes[0]),)))
        time = Timekeeper(Link(ME, keys_of(ME), Random(0)), Random(0))
        self.member = Member(self.link, self.plans, CaptureBuffer(time), AudioSpool(self.link, time, {}))
        self.topics: frozenset[int] = frozenset()

    def send(self, slot: int, block: Samples) -> Signal:
        self.member.push_block(slot, block, (slot + 1) * SLOT_S)
        effects = self.link.flush()
        self.topics = [self.topics, *(effect.lazy for effect in effects if isinstance(effect, Tune))][-1]
        (sent,) = (effect for effect in effects if isinstance(effect, Send))
        heard = self._ear.open(Arrival(sent.datagram, 0))
        assert heard is not None and isinstance(heard.message, Signal)
        return heard.message

    def listen(self, slots: int, rivals: float = 2) -> list[tuple[bool, float]]:
        """A talker, and hiss at each microphone. For each signal sent: is it fused, and how much hiss has it left?"""
        (voice, rival, *hiss), sent = noise(2 + self.mics, slots), []
        for slot in range(2, slots):
            frame = Frame(STREAM, slot - 2, 1, 1, (1,), (), codec.encode(join_halves(*voice[slot - 2 : slot]), 1e-3))
            at_reference = Signal(slot - 1, codec.encode(voice[slot - 1] + rivals * rival[slot - 1], 1e-3))
            for message in frame, at_reference:
                self.member.receive(Heard(1, message, 0))
            signal = self.send(slot, voice[slot] + np.array([each[slot] for each in hiss]))
            sent.append((signal.fused, float((codec.decode(signal.coded) - voice[slot]).var() / voice[slot].var())))
            if self.member.fuser:
                self.member.fuser.step(0)
        return sent


def noise(*shape: int) -> Samples:
    return 0.01 * np.random.default_rng(0).standard_normal((*shape, BLOCK), np.float32)


@pytest.mark.parametrize(("nodes", "mics"), [((ME, 1, 2), 3), ((1, ME, 2), 3), ((1, 2, ME), 1)])
def test_the_first_members_and_single_microphones_stay_plain(nodes: tuple[int, ...], mics: int) -> None:
    harness = Harness(nodes, mics)
    assert not any(fused for fused, _ in harness.listen(60))
    assert Topic.FRAMES not in harness.topics


def test_a_later_member_learns_to_fuse_from_its_groups_frames() -> None:
    harness = Harness((1, 2, ME))
    (first_fused, first_hiss), *_, (fused, hiss) = harness.listen(300)
    assert Topic.FRAMES in harness.topics
    assert not first_fused and first_hiss > 0.9
    assert fused and hiss < 0.65


def test_it_stays_plain_for_a_talker_who_speaks_alone() -> None:
    assert not any(fused for fused, _ in Harness((1, 2, ME)).listen(60, rivals=0.3))


def test_it_goes_plain_as_soon_as_it_hears_that_it_will_be_the_reference() -> None:
    harness = Harness((1, 2, ME))
    assert harness.listen(60)[-1][0]
    harness.plans.adopt(Plan(2, 70, 0, (Group(STREAM, 0, (ME, 1, 2), 1),)))
    assert not harness.send(60, noise(3)).fused
    assert Topic.FRAMES not in harness.topics


@pytest.mark.parametrize(("fused", "references", "taken"), [(True, [], 1), (False, [ME], 1), (True, [ME], 0)])
def test_a_head_takes_no_fused_signal_for_a_reference(fused: bool, references: list[int], taken: int) -> None:
    jitter_buffer = JitterBuffer(Link(0, keys_of(0), Random(0)))
    jitter_buffer.tune({ME: 0})
    jitter_buffer.receive(Heard(ME, Signal(10, codec.encode(noise(), 1e-3), fused), 0), 11 * SLOT_S)
    assert len(jitter_buffer.take(10, references)) == taken
