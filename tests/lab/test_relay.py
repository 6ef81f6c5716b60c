"""The relay and the stations' radios over real sockets, with time turned by hand."""

import select
import socket
from pathlib import Path
from random import Random

import pytest

from micmesh.lab.emulation.channel import Channel
from micmesh.lab.emulation.equipment import UnixClockModel
from micmesh.lab.realtime.labtime import LabTime, RunTime
from micmesh.lab.realtime.placement import LOOPBACK, on_one_machine
from micmesh.lab.realtime.radio import LabRadio
from micmesh.lab.realtime.relay import NativeRelay, Relay
from micmesh.lab.realtime.wire import Port, RelayContact, Sent
from micmesh.lab.scenario import Radio, Scenario
from micmesh.protocol.station import Send, Tune

LAZY, URGENT = 1, 2
ARRIVES_S = 0.001 + 0.003  # 500 bytes on the air, then the delay
OFFSET_S = 500  # of the listener's clock


class Bench(RunTime):
    def __init__(self, folder: Path, is_native: bool) -> None:
        super().__init__(LabTime.create(folder / "time"), 0)
        self._true_s = 0.0
        self.now_s = lambda: self._true_s
        self.contact = RelayContact(on_one_machine(Scenario(), None).room_address("aspen"), LOOPBACK, b"our run")
        radio = Radio(loss=0, jitter_ms=0)
        self._relay = (
            NativeRelay(radio, 1, self.contact) if is_native else Relay(Channel(radio, Random(1)), self.contact)
        )
        self.sender = LabRadio(0, self.contact, self, UnixClockModel(0), 200_000)
        self.listener = LabRadio(1, self.contact, self, UnixClockModel(OFFSET_S), 200_000)
        self.listener.tune(Tune(frozenset({LAZY}), frozenset({URGENT})))
        self.listener.rest(OFFSET_S + 0.25)
        self.turn_at(0)

    def turn_at(self, true_s: float) -> None:
        self._true_s = true_s
        self._relay.turn(true_s)

    def send(self, topic: int) -> None:
        self.sender.send(Send(topic, bytes(472)))
        self.sender.rest(100)

    def rings(self) -> bool:
        return bool(select.select([self.listener], [], [], 0)[0])

    def stamps_s(self) -> list[float]:
        return [arrival.at_s - OFFSET_S for arrival in self.listener.receive()]


@pytest.fixture(params=["native", "python"])
def bench(request: pytest.FixtureRequest, tmp_path: Path) -> Bench:
    return Bench(tmp_path, request.param == "native")


def test_an_urgent_datagram_wakes_its_listener_but_not_before_it_arrives(bench: Bench) -> None:
    bench.send(URGENT)
    bench.turn_at(0.002)
    assert not bench.rings()
    bench.turn_at(0.0051)
    assert bench.rings()
    assert bench.stamps_s() == pytest.approx([ARRIVES_S], abs=1e-4)


def test_a_lazy_datagram_is_there_for_the_next_step_and_wakes_nobody(bench: Bench) -> None:
    bench.send(LAZY)
    for true_s in (0.002, 0.1, 0.249):
        bench.turn_at(true_s)
        assert not bench.rings()
    assert bench.stamps_s() == pytest.approx([ARRIVES_S], abs=1e-4)


def test_a_datagram_that_is_forwarded_early_is_held_until_it_arrives(bench: Bench) -> None:
    bench.turn_at(0.248)
    bench.send(LAZY)
    bench.turn_at(0.25)
    assert bench.stamps_s() == []
    bench.turn_at(0.26)
    assert bench.stamps_s() == pytest.approx([0.248 + ARRIVES_S], abs=1e-4)


def test_a_relay_that_the_host_runs_late_changes_no_stamp(bench: Bench) -> None:
    bench.send(URGENT)
    bench.turn_at(0.2)
    assert bench.stamps_s() == pytest.approx([ARRIVES_S], abs=1e-4)


def test_a_listener_that_never_reads_loses_the_newest(bench: Bench) -> None:
    for step in range(3000):
        bench.send(URGENT)
        bench.turn_at(0.01 * (step + 1))
    stamps_s = bench.stamps_s()
    assert 50 < len(stamps_s) < 1000
    assert max(stamps_s) < 10


def test_strays_and_rubbish_are_ignored(bench: Bench) -> None:
    stranger = Port(RelayContact(bench.contact.address, LOOPBACK, b"another"), 0)
    stranger.send([Sent(0, 0, URGENT, b"stray")], bench.contact.address)
    stranger.socket.sendto(bench.contact.mark + b"\xc1rubbish", bench.contact.address)
    bench.turn_at(0.1)
    assert bench.stamps_s() == []


def test_packets_for_another_machine_fit_an_ethernet_frame(monkeypatch: pytest.MonkeyPatch) -> None:
    sizes: list[int] = []
    monkeypatch.setattr(socket.socket, "sendto", lambda _, packet, __: sizes.append(len(packet)))
    contact = RelayContact(("another-machine", 1), LOOPBACK, bytes(8))
    Port(contact, 0).send([Sent(1023, 0.1, 3000, bytes(size)) for size in (1400, 600, 600, 600)], contact.address)
    assert len(sizes) == 3
    assert max(sizes) <= 1500 - 28


def test_a_patient_listener_gets_lazy_datagrams_seldom_but_all_of_them_with_an_urgent_one(bench: Bench) -> None:
    bench.listener.tune(Tune(frozenset({LAZY}), frozenset({URGENT}), patience_s=0.2))
    counts = []
    for step, topic in enumerate([LAZY] * 6 + [URGENT], 1):
        bench.listener.rest(OFFSET_S + 0.064 * step)
        bench.send(topic)
        for before_s in (0.06, 0.001):
            bench.turn_at(0.064 * step - before_s)
        counts.append(len(bench.stamps_s()))
    assert counts == [1, 0, 0, 0, 4, 0, 2]
