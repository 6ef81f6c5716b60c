"""Who fuses its microphones, what it learns from, and that a fused signal is never taken for a microphone."""

from random import Random

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.estimate import FUSED
from micmesh.dsp.fusion import DELAY
from micmesh.dsp.straddle import straddle
from micmesh.dsp.units import BLOCK, SLOT_S, Samples
from micmesh.mesh.following import PlanFollower
from micmesh.mesh.gathering import Gatherer
from micmesh.mesh.link import Heard, Link
from micmesh.mesh.member import Member
from micmesh.mesh.messages import Frame, Signal, Topic
from micmesh.mesh.plan import Group, Plan
from micmesh.mesh.station import Arrival, Send, Tune
from micmesh.mesh.tape import Tape
from micmesh.mesh.timekeeper import Timekeeper

ME, STREAM = 5, 1


class Seat:
    def __init__(self, *nodes: int) -> None:
        self.link, self._ear = Link(ME, bytes(16), Random(0)), Link(0, bytes(16), Random(1))
        self.plans = PlanFollower(self.link)
        self.plans.recall(Plan(1, 0, 0, (Group(STREAM, 0, nodes, nodes[0]),)))
        self.member = Member(self.link, self.plans, Tape(Timekeeper(Link(ME, bytes(16), Random(0)), Random(0))))
        self.topics: frozenset[int] = frozenset()

    def send(self, slot: int, block: Samples) -> Signal:
        self.member.hear(slot, block, (slot + 1) * SLOT_S)
        effects = self.link.flush()
        self.topics = [self.topics, *(effect.lazy for effect in effects if isinstance(effect, Tune))][-1]
        (sent,) = (effect for effect in effects if isinstance(effect, Send))
        heard = self._ear.open(Arrival(sent.datagram, 0))
        assert heard is not None and isinstance(heard.message, Signal)
        return heard.message


def noise(*shape: int) -> Samples:
    return 0.01 * np.random.default_rng(0).standard_normal((*shape, BLOCK), np.float32)


@pytest.mark.parametrize(
    ("nodes", "mics", "fused"),
    [((ME, 1, 2), 3, False), ((1, ME, 2), 3, False), ((1, 2, ME), 3, True), ((1, 2, ME), 1, False)],
)
def test_only_later_members_with_several_microphones_fuse(nodes: tuple[int, ...], mics: int, fused: bool) -> None:
    seat = Seat(*nodes)
    assert seat.send(10, noise(mics)).fused == fused
    assert (Topic.FRAMES in seat.topics) == fused


def test_a_member_goes_plain_as_soon_as_it_hears_that_it_will_be_the_reference() -> None:
    seat = Seat(1, 2, ME)
    assert seat.send(10, noise(3)).fused
    seat.plans.recall(Plan(2, 20, 0, (Group(STREAM, 0, (ME, 1, 2), 1),)))
    assert not seat.send(11, noise(3)).fused
    assert Topic.FRAMES not in seat.topics


@pytest.mark.parametrize(("rivals", "learns"), [(2, True), (0.3, False)])
def test_a_member_learns_from_its_groups_frames_in_a_crowd(rivals: float, learns: bool) -> None:
    seat, (voice, *hiss), shares = Seat(1, 2, ME), noise(5, 300), []
    for slot in range(2, 300):
        said = slot - 2  # a frame comes about two slots after its block
        seat.member.receive(
            Heard(1, Frame(STREAM, said, 1, 1, (1,), (), codec.encode(straddle(voice[said], voice[said + 1]), 1e-3)), 0)
        )
        at_reference = voice[slot - 1] + rivals * hiss[3][slot - 1]
        seat.member.receive(Heard(1, Signal(slot - 1, codec.encode(at_reference, 1e-3)), 0))
        sent = codec.decode(seat.send(slot, voice[slot] + np.array(hiss[:3])[:, slot]).coded)
        assert seat.member.fuser is not None
        seat.member.fuser.step(0)
        shares.append((sent[DELAY:] - voice[slot, :-DELAY]).var() / voice.var())
    assert np.mean(shares[:10]) > 0.95
    assert np.mean(shares[-10:]) < 0.65 if learns else np.mean(shares[-10:]) > 0.95


def test_a_head_takes_a_fused_signal_for_another_channel_than_the_first_microphone() -> None:
    gatherer, coded = Gatherer(Link(0, bytes(16), Random(0))), codec.encode(noise(), 1e-3)
    gatherer.tune({ME: 0})
    for slot, fused in (10, True), (11, False):
        gatherer.receive(Heard(ME, Signal(slot, coded, fused), 0), (slot + 1) * SLOT_S)
        assert [*gatherer.take(slot)] == [gatherer.channel_of(ME)] == [(ME, FUSED if fused else 0)]
