"""A check-up names each fault of a small simulated room from what its stations see, and lets no sound out."""

from random import Random

import numpy as np
import pytest

from micmesh.gateway.api.doctor.diagnosis import diagnose
from micmesh.gateway.api.doctor.examination import Doctor
from micmesh.gateway.api.doctor.measurements import Figures, measure
from micmesh.lab.emulation.equipment import SoundCard
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.scenario import parse
from micmesh.lab.simulator.room import VirtualRoom
from micmesh.lab.simulator.world import STARTED_AT
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from micmesh.protocol.fitness import Hardware
from micmesh.protocol.link import Link
from micmesh.protocol.messages import Frame, Signal, Sketches
from micmesh.protocol.messages.checkup import Checkup, NodeFacts, ProbeReply
from micmesh.protocol.station import Append
from tests.gateway.staff import SimulatedStaff
from tests.speech import voice

pytestmark = pytest.mark.virtual

NODES = 9
GOOD = {"unicast_up_to": 1, "driver_us": 100, "neighbour_mbps": 6, "wired_nodes": 3}


class Hall:
    def __init__(self, spoilers) -> None:
        speech = np.tile(voice(20), 4)
        speech[np.arange(len(speech)) % 64_000 < 16_000] = 0  # a pause of one second in four
        self._sound = speech + np.random.default_rng(0).normal(0, speech.std() / 30, len(speech)).astype(np.float32)
        self._spoilers = spoilers

    def recorded(self, node: int, start: int, stop: int):
        sound = self._sound.take(np.arange(start, stop), mode="wrap")
        return self._spoilers.get(node, lambda it, _: it)(sound, self._sound[:160_000].std()).astype(np.float32)[None]


class Ward:
    """A room with no meeting."""

    def __init__(self, wifi=None, loss=0.02, room=None, fault=(), spoilers=None, slow=()) -> None:
        radio = {"loss": loss, "wifi": GOOD | (wifi or {})}
        scenario = parse(
            {"duration_s": 200, "radio": radio, "room": [{"nodes": NODES, **(room or {})}], "fault": fault}
        )
        hall, settings = Hall(spoilers or {}), NodeSettings(listens_from_boot=False)

        def make_node(boot):
            hardware = Hardware(10, boot.hardware.on_wifi) if boot.me in slow else boot.hardware
            return Node(boot.me, boot.key, boot.random, settings, boot.files, hardware)

        def make_microphone(node, clock):
            return SoundCard(LabMicrophone(hall, node, clock, 200))

        self.room = VirtualRoom(scenario, scenario.rooms[0], make_node, make_microphone, lambda *_: None)
        self.world = self.room.world
        self.world.run_until(8)

    def examine(self, for_s: float = 20) -> Figures:
        names = {node: f"n{node}" for node in range(NODES)}
        seen = Doctor(self.room.gateway.core, Random(1), STARTED_AT).begin(names, for_s, STARTED_AT + self.world.now_s)
        while not seen.is_complete:
            self.world.run_until(self.world.now_s + 1)
            assert self.world.now_s < for_s + 25
        return measure(seen)


def faults_in(figures: Figures) -> dict[str, list[int]]:
    return {it.kind: it.nodes for it in diagnose(figures) if it.is_fault}


@pytest.fixture
def sent(monkeypatch: pytest.MonkeyPatch) -> list:
    """Every message that any station seals."""
    messages, send, send_stamped = [], Link.send, Link.send_stamped
    monkeypatch.setattr(Link, "send", lambda link, topic, it: (messages.append(it), send(link, topic, it))[1])

    def stamped(link, topic, compose, now_s, *listener):
        messages.append(compose(now_s))
        send_stamped(link, topic, compose, now_s, *listener)

    monkeypatch.setattr(Link, "send_stamped", stamped)
    return messages


@pytest.mark.slow
def test_a_good_room_passes_and_its_figures_are_true() -> None:
    figures = (ward := Ward()).examine(30)
    assert faults_in(figures) == {}
    assert figures.multicast_mbps == pytest.approx(24, rel=0.5)
    for it in figures.nodes:
        assert it.drift_ppm == pytest.approx(ward.world.processes[it.node].clock.rate_ppm(20), abs=25)
        assert it.on_wifi == (it.node >= 3) and it.quiet_db + 10 < it.loud_db < it.peak_db
    assert [it.kind for it in diagnose(figures)] == ["querier"], "which is too early to judge"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "ward"),
    [
        ("power_saving", {"wifi": {"dtim_ms": 102.4}}),
        ("multicast_rate", {"wifi": {"multicast_mbps": 6}}),
        ("multicast_to_unicast", {"wifi": {"unicast_up_to": 99}}),
        ("querier", {"wifi": {"querier": False, "membership_s": 7}}),
        ("link_rate", {"wifi": {"unicast_mbps": 6.5}}),
        ("driver", {"wifi": {"batch_us": 20_000}}),
        ("driver_wander", {"wifi": {"sag_us": 400, "driver_us": 500}}),
        ("loss", {"loss": 0.3}),
        ("delay", {"wifi": {"neighbour_mbps": 45}}),
        ("clock_wander", {"room": {"wander_ppm": 200, "drift_ppm": 0}, "wifi": {"driver_us": 50}}),
        ("card_rate", {"room": {"drift_ppm": 950}}),
        ("fast_nodes", {"slow": range(1, NODES)}),
    ],
)
def test_each_fault_is_named(kind: str, ward: dict) -> None:
    assert kind in faults_in(Ward(**ward).examine(40 if "wander" in kind else 20))


@pytest.mark.slow
def test_bad_microphones_and_absent_nodes_are_named_one_by_one() -> None:
    spoilers = {
        1: lambda sound, _: 0 * sound,
        4: lambda sound, rms: sound.clip(-rms / 2, rms / 2),
        5: lambda sound, rms: sound + np.random.default_rng(1).normal(0, 2 * rms, len(sound)),
    }
    faults = [{"at_s": 1, "target": 7}, {"at_s": 15, "target": 8, "for_s": 2}]
    found = faults_in(Ward(spoilers=spoilers, fault=faults).examine(25))
    assert found == {"dead": [1], "clipping": [4], "noisy": [5], "silent": [7], "away": [8]}


def test_a_card_that_drops_samples_is_named(monkeypatch: pytest.MonkeyPatch) -> None:
    ward, read = Ward(), SoundCard.read
    bad = ward.world.processes[4]._microphone
    monkeypatch.setattr(SoundCard, "read", lambda card, at_s: (read(card, at_s), None)[card is bad and at_s % 3 < 1])
    assert faults_in(ward.examine()) == {"card_slips": [4]}


@pytest.mark.slow
def test_a_closed_room_gives_one_summary_a_node_and_stores_no_sound(sent: list) -> None:
    ward, stored = Ward(), []
    ward.world.before_effect.append(lambda _, it: isinstance(it, Append) and stored.append(len(it.data)))
    ward.examine()
    assert not [it for it in sent if isinstance(it, Signal | Frame) or (isinstance(it, Sketches) and it.sketches)]
    assert not any(any(it.padding) for it in sent if isinstance(it, ProbeReply))
    assert 0 < len({it.sound for it in sent if isinstance(it, NodeFacts) and it.sound}) <= NODES
    assert sum(stored) < 200 * NODES, "only each crystal's rate"
    ward.world.run_until(ward.world.now_s + 10)
    sent.clear()
    ward.world.run_until(ward.world.now_s + 3)
    assert not [it for it in sent if isinstance(it, ProbeReply | Checkup)]


@pytest.mark.slow
@pytest.mark.parametrize("lie", ["of the mute", "of the end"])
def test_no_gateway_can_get_levels_from_a_muted_room_or_for_a_moment(
    lie: str, sent: list, monkeypatch: pytest.MonkeyPatch
) -> None:
    def order(seen, is_ending, **_):
        return Checkup(seen.id, (), (), tuple(range(NODES)), True, is_ending or lie == "of the end")

    monkeypatch.setattr("micmesh.gateway.api.doctor.examination._order", order)
    staff = SimulatedStaff((ward := Ward()).world)
    if lie == "of the mute":
        staff.at(20, staff.open)
        staff.at(22, staff.mute)
    figures = ward.examine()
    finals = [it for it in sent if isinstance(it, NodeFacts) and it.is_final]
    assert len(finals) >= NODES and not any(it.sound for it in finals)
    assert ("muted" in [it.kind for it in diagnose(figures)]) == (lie == "of the mute")


@pytest.mark.slow
def test_the_load_stops_when_a_meeting_opens(sent: list) -> None:
    staff = SimulatedStaff((ward := Ward()).world)
    staff.at(20, staff.open)
    staff.at(23, sent.clear)
    assert ward.examine().was_listening
    replies = [it for it in sent if isinstance(it, ProbeReply)]
    assert NODES < len(replies) < 15 * NODES and not any(it.padding for it in replies)
