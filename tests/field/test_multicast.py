"""The multicast radio, on real sockets."""

import os
import select
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from micmesh.devices import multicast
from micmesh.devices.multicast import DEFAULT_PORT, LOBBY, MulticastRadio
from micmesh.protocol.station import Send, Tune
from micmesh.proxy.programs import MICMESH
from tests.field.hosts import ip, loopback, why_no_namespaces
from tests.lab.tiny_runs import wait_until

KEY = os.urandom(32)


@pytest.fixture(autouse=True)
def _network() -> Iterator[None]:
    with loopback():
        yield


def radio(key: bytes = KEY, interface: str | None = "lo") -> MulticastRadio:
    return MulticastRadio(key, lambda unix_ns: unix_ns / 1e9, interface, DEFAULT_PORT)


def rings(radio: MulticastRadio, within_s: float | None = 0) -> bool:
    return bool(select.select([radio], [], [], within_s)[0])


def test_lazy_topics_wait_in_any_number_and_wake_nobody() -> None:
    sender, sleeper, witness = radio(), radio(), radio()
    sleeper.tune(Tune(frozenset(range(60)), frozenset([99])))
    witness.tune(Tune(frozenset(), frozenset([70])))
    for topic in range(71):
        sender.send(Send(topic, bytes([topic])))
    assert rings(witness, None)
    assert not rings(sleeper)
    assert sorted(arrival.datagram[0] for arrival in sleeper.receive()) == list(range(60))


def test_a_room_whose_key_draws_the_lobbys_groups_is_not_heard_in_the_lobby() -> None:
    room, node, gateway = radio(b"139"), radio(LOBBY), radio(LOBBY)
    gateway.tune(Tune(frozenset(), frozenset([0])))
    room.send(Send(0, b"a beacon"))
    node.send(Send(0, b"a hello"))
    assert rings(gateway, None) and gateway.receive()[0].datagram == b"a hello"


def test_a_topic_that_turns_urgent_keeps_what_had_arrived_with_its_time() -> None:
    sender, listener, witness = radio(), radio(), radio()
    listener.tune(Tune(frozenset([5]), frozenset()))
    witness.tune(Tune(frozenset(), frozenset([5])))
    time.sleep(0.1)  # the kernel starts stamping a moment after it is first asked to
    before = time.time()
    sender.send(Send(5, b"early"))
    assert rings(witness, None)
    after = time.time()
    listener.tune(Tune(frozenset(), frozenset([5])))
    assert rings(listener, None)
    (arrival,) = listener.receive()
    assert arrival.datagram == b"early" and before <= arrival.at_s <= after


def test_another_rooms_datagrams_do_not_come() -> None:
    ours, theirs = radio(b"aspen"), radio(b"birch")
    for each in (ours, theirs):
        each.tune(Tune(frozenset(), frozenset([5])))
    theirs.send(Send(5, b"elsewhere"))
    assert rings(theirs, None)
    assert ours.receive() == []


def plug_in() -> None:
    ip("link add eth0 type veth peer name peer0", "link set peer0 up", "address add 192.0.2.1/24 dev eth0")
    ip("link set eth0 up", "route add default via 192.0.2.254")


@pytest.fixture
def eth0() -> None:
    if reason := why_no_namespaces():
        pytest.skip(reason)
    plug_in()


def hears_again(sender: MulticastRadio, listener: MulticastRadio, topic: int) -> bool:
    listener.receive()
    for _ in range(300):
        sender.receive()
        sender.send(Send(topic, b"here"))
        if rings(listener, 0.05) | bool(listener.receive()):
            return True
    return False


@pytest.mark.usefixtures("eth0")
def test_a_station_outlives_a_network_that_is_down_for_a_moment() -> None:
    sender, listener = radio(interface=None), radio(interface=None)
    ip("link set eth0 down")
    listener.tune(Tune(frozenset(), frozenset({3})))  # as each node does that is cut off, and elects itself
    ip("link set eth0 up", "route add default via 192.0.2.254")
    assert hears_again(sender, listener, 3)


@pytest.mark.usefixtures("eth0")
@pytest.mark.parametrize("interface", [None, "eth0"])
def test_a_station_hears_again_however_often_its_interface_is_made_anew(
    interface: str | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(multicast, "_RENEW_EVERY_S", 0.02)
    sender, listener = radio(interface=interface), radio(interface=interface)
    listener.tune(Tune(frozenset(), frozenset({3})))
    for _ in range(23):  # a socket has at most 20 memberships
        assert hears_again(sender, listener, 3)
        ip("link delete eth0")
        plug_in()


@pytest.mark.usefixtures("eth0")
def test_the_host_outlives_a_gateway_that_restarts_while_the_network_is_down(tmp_path: Path) -> None:
    def has_logged(text: str, times: int) -> bool:
        assert host.poll() is None, "the host has ended, and with it the archive, the pages and every node"
        return log.exists() and log.read_text().count(text) >= times

    log = tmp_path / "logs/gateway.log"
    with subprocess.Popen([*MICMESH, "host", "--disk", str(tmp_path)], stdout=subprocess.DEVNULL) as host:
        try:
            wait_until(lambda: has_logged('"listening"', 1))
            ip("link set eth0 down")
            next(it for it in psutil.Process(host.pid).children() if "gateway" in it.cmdline()).kill()
            wait_until(lambda: has_logged("cannot listen for multicast", 1))
            ip("link set eth0 up", "route add default via 192.0.2.254")
            wait_until(lambda: has_logged('"listening"', 2))
        finally:
            host.terminate()
