"""The multicast radio, on real sockets."""

import asyncio
import os
import select
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.devices import multicast
from micmesh.devices.multicast import DEFAULT_PORT, LOBBY, MulticastRadio
from micmesh.protocol.station import Send, Tune
from micmesh.proxy.programs import MICMESH
from tests.field.hosts import current, inside, ip, loopback, part_of, why_no_namespaces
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


def talks_with_another_machine(station: MulticastRadio, topic: int) -> bool:
    """Both ways. That machine takes the far end of `eth0`, and gives it back."""
    home, heard = current(), set()
    with loopback():
        far = current()
        with inside(home):
            ip(f"link set peer0 netns /proc/{os.getpid()}/fd/{far}")
        ip("address add 192.0.2.2/24 dev peer0", "link set peer0 up")
        (other := radio(interface="peer0")).tune(Tune(frozenset(), frozenset({topic})))
        for _ in range(300):
            other.send(Send(topic, b"far"))
            with inside(home):
                station.send(Send(topic, b"near"))
                heard |= {("near", it.datagram) for it in station.receive()}
            heard |= {("far", it.datagram) for it in other.receive()}
            if talks := heard >= {("near", b"far"), ("far", b"near")}:
                break
            time.sleep(0.05)
        other.close()
        ip(f"link set peer0 netns /proc/{os.getpid()}/fd/{home}")
    os.close(home), os.close(far)
    return talks


@pytest.mark.slow
@pytest.mark.usefixtures("eth0")
def test_a_station_outlives_a_network_that_is_down_for_a_moment() -> None:
    station = radio(interface=None)
    ip("link set eth0 down")
    station.tune(Tune(frozenset(), frozenset({3})))  # as each node does that is cut off, and elects itself
    ip("link set eth0 up", "route add default via 192.0.2.254")
    assert talks_with_another_machine(station, 3)


@pytest.mark.slow
@pytest.mark.usefixtures("eth0")
@pytest.mark.parametrize("interface", [None, "eth0"])
def test_a_station_hears_again_however_often_its_interface_is_made_anew(
    interface: str | None, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(multicast, "_RENEW_EVERY_S", 0.02)
    (station := radio(interface=interface)).tune(Tune(frozenset(), frozenset({3})))
    for _ in range(23):  # a socket has at most 20 memberships
        assert talks_with_another_machine(station, 3)
        ip("link delete eth0")
        plug_in()


@pytest.mark.usefixtures("eth0")
@pytest.mark.parametrize("interface", [None, "eth0"])
@pytest.mark.parametrize(
    "trouble",
    [
        "tc qdisc add dev eth0 root tbf rate 50kbit burst 5k limit 1500k",
        "ip address flush dev eth0",
        "ip link set eth0 down",
        "ip link delete eth0",
    ],
)
def test_stations_on_one_machine_hear_each_datagram_once_whatever_its_network_does(
    interface: str | None, trouble: str
) -> None:
    sender, listener = radio(interface=interface), radio(interface=interface)
    listener.tune(Tune(frozenset(), frozenset({3})))
    heard = []
    for count in range(600):
        if count == 100:
            subprocess.run(trouble.split(), check=True)
        sender.send(Send(3, count.to_bytes(1000)))
        assert rings(listener, 30)
        heard += [int.from_bytes(it.datagram) for it in listener.receive()]
    assert heard == list(range(600))


@pytest.mark.slow
def test_a_station_that_starts_with_no_network_takes_it_when_it_comes() -> None:
    if reason := why_no_namespaces():
        pytest.skip(reason)
    early = radio(interface=None)
    early.tune(Tune(frozenset(), frozenset({3})))
    plug_in()
    assert talks_with_another_machine(early, 3)


@pytest.mark.slow
@pytest.mark.usefixtures("eth0")
def test_a_switch_that_snoops_with_no_querier_keeps_the_groups(monkeypatch: pytest.MonkeyPatch) -> None:
    """Linux's bridge is such a switch. This one comes up after the reports that a join sends, as after a restart."""

    def known_groups() -> int:
        listener.receive()
        return subprocess.check_output(["bridge", "mdb"], text=True).count("port peer0 grp 239.")

    monkeypatch.setattr(multicast, "_REPORT_EVERY_S", 0.5)
    (listener := radio(interface="eth0")).tune(Tune(frozenset(range(150)), frozenset()))
    time.sleep(3)
    ip("link add switch type bridge mcast_snooping 1", "link set peer0 master switch", "link set switch up")
    wait_until(lambda: known_groups() == 150)


@pytest.mark.slow
@pytest.mark.usefixtures("eth0")
def test_the_host_outlives_a_gateway_that_cannot_restart_and_that_needs_no_network(tmp_path: Path) -> None:
    def has_logged(text: str, times: int) -> bool:
        assert host.poll() is None, "the host has ended, and with it the archive, the pages and every node"
        return log.exists() and log.read_text().count(text) >= times

    log, key = tmp_path / "logs/gateway.log", tmp_path / "main.key"
    with subprocess.Popen(
        [*MICMESH, "host", "--interface=eth0", "--disk", tmp_path], stdout=subprocess.DEVNULL
    ) as host:
        try:
            wait_until(lambda: has_logged('"listening"', 1))
            ip("link delete eth0")
            secret = key.read_bytes()
            key.write_text("damaged")
            part_of(host.pid, "gateway").kill()
            wait_until(lambda: has_logged("is not a key", 1))
            key.write_bytes(secret)
            wait_until(lambda: has_logged('"listening"', 2))
        finally:
            host.terminate()


@pytest.mark.slow
@pytest.mark.usefixtures("eth0")
def test_the_hosts_link_works_at_its_second_proxy_while_the_first_hangs(tmp_path: Path) -> None:
    def rooms() -> list[str]:
        with suppress(InputError):
            return asyncio.run(Client("127.0.0.1:8700,127.0.0.1:8702", token).rooms())
        return []

    command = [*MICMESH, "host", "--second-proxy", "--interface=eth0", "--disk", tmp_path]
    with psutil.Popen(command, stdout=subprocess.PIPE, text=True) as host:
        try:
            token = next(line for line in host.stdout if "#token=" in line).partition("=")[2].strip()
            part_of(host.pid, str(tmp_path / "proxy")).suspend()
            wait_until(lambda: rooms() == ["main"])
        finally:
            host.terminate()
