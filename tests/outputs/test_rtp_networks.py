"""RTP is not encrypted, so it leaves only by a network that was chosen."""

import socket
from pathlib import Path

import pytest

from micmesh.commands.cli import main
from micmesh.common import InputError
from micmesh.devices.outbound import connected_sender
from tests.field.hosts import ip, loopback, why_no_namespaces

GROUP = "239.69.0.1:5004"


@pytest.fixture(autouse=True)
def own_machine():
    if reason := why_no_namespaces():
        pytest.skip(reason)
    with loopback():
        yield


def join(name, address):
    ip(f"link add {name} type veth peer name {name}-end", f"address add {address}/24 dev {name}")
    ip(f"link set {name} up", f"link set {name}-end up")


def join_both():
    join("desk", "192.0.2.2")
    join("office", "198.51.100.2")
    ip("route add default dev office")


def networks_reached(interface=None):
    """Sends a megabyte, so that the kernel's own few packets do not count."""
    sender, name = connected_sender(GROUP, interface)
    with sender:
        sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
        for _ in range(1000):
            sender.send(bytes(1000))
    rows = map(str.split, Path("/proc/thread-self/net/dev").read_text().splitlines()[2:])
    reached = [row[0].rstrip(":") for row in rows if int(row[9]) > 100_000]
    assert reached == [name]
    return reached


def test_the_only_network_is_used_though_there_is_no_default_route():
    join("desk", "192.0.2.2")
    assert networks_reached() == ["desk"]


@pytest.mark.parametrize("interface", ["desk", "192.0.2.2"])
def test_the_named_network_is_used_and_not_the_default_route(interface):
    join_both()
    assert networks_reached(interface) == ["desk"]


def test_a_route_for_the_group_chooses_the_network():
    join_both()
    ip("route add 239.0.0.0/8 dev desk")
    assert networks_reached() == ["desk"]


@pytest.mark.parametrize("routes", [[], ["route add 128.0.0.0/1 dev office"]], ids=["plain", "with a VPN's route"])
def test_the_command_refuses_to_guess_among_several_networks(tmp_path, capsys, routes):
    join_both()
    for route in routes:
        ip(route)
    assert main(["rtp", "aspen", "--to", GROUP, "--sdp", str(tmp_path / "aspen.sdp")]) == 2
    assert "--interface: lo (127.0.0.1), desk (192.0.2.2), office (198.51.100.2)" in capsys.readouterr().err
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("destination", "interface", "cause"),
    [
        (GROUP, None, "on no network"),
        (GROUP, "eth9", "no interface 'eth9'"),
        ("192.0.2.9:5004", None, "unreachable"),
        ("239.69.0.1", None, "HOST:PORT"),
        ("239.69.0.1:70000", None, "HOST:PORT"),
    ],
)
def test_an_error_names_its_cause(destination, interface, cause):
    with pytest.raises(InputError, match=cause):
        connected_sender(destination, interface)
