"""Opens a socket for unencrypted sound, on a network that was chosen and not guessed."""

import ipaddress
import socket
from contextlib import ExitStack

import ifaddr

from micmesh.common import InputError
from micmesh.devices.network import routed_interface

_LOOPBACK = "lo"


def connected_sender(destination: str, interface: str | None) -> tuple[socket.socket, str]:
    """Returns a UDP socket that sends to HOST:PORT, and the name of the interface by which it does so.

    `interface` is a name, or one of this machine's addresses. Raises InputError.
    """
    host, port = _resolved(destination)
    interfaces = _interfaces_by_address()
    if interface is not None:
        interface = _named(interface, interfaces)
    elif host.is_multicast:
        interface = _interface_for_group(host, interfaces)

    with ExitStack() as unless_connected:
        sender = unless_connected.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        try:
            if interface is not None:
                sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, interface.encode())
            sender.connect((str(host), port))
        except OSError as error:
            raise InputError(f"cannot send to {destination} ({error.strerror}); {_choices(interfaces)}") from None
        unless_connected.pop_all()
    return sender, interface or interfaces.get(sender.getsockname()[0], _LOOPBACK)


def _resolved(destination: str) -> tuple[ipaddress.IPv4Address, int]:
    host, _, port = destination.rpartition(":")
    if not (host and port.isdecimal() and 0 < int(port) < 2**16):
        raise InputError(f"cannot send to {destination!r}; write --to as HOST:PORT")
    try:
        return ipaddress.IPv4Address(socket.gethostbyname(host)), int(port)
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot find an IPv4 address for {host!r} ({error}); write --to as HOST:PORT") from None


def _interfaces_by_address() -> dict[str, str]:
    """Returns the interface of each IPv4 address of this machine. A label such as eth0:1 stands for eth0."""
    return {
        str(address.ip): adapter.name.partition(":")[0]
        for adapter in ifaddr.get_adapters()
        for address in adapter.ips
        if address.is_IPv4
    }


def _named(interface: str, interfaces: dict[str, str]) -> str:
    name = interfaces.get(interface, interface)
    if name not in interfaces.values():
        raise InputError(f"this machine has no interface {interface!r} with an IPv4 address; {_choices(interfaces)}")
    return name


def _interface_for_group(group: ipaddress.IPv4Address, interfaces: dict[str, str]) -> str:
    """Returns the interface of a route for that group, or else the only network.

    The default route says nothing about a group. On a machine with several networks it mostly leads to the office.
    """
    if routed := routed_interface(group, by_default=False):
        return routed
    networks = set(interfaces.values()) - {_LOOPBACK}
    if len(networks) != 1:
        problem = "several networks" if networks else "no network"
        raise InputError(f"this machine is on {problem}, and RTP is not encrypted; {_choices(interfaces)}")
    return networks.pop()


def _choices(interfaces: dict[str, str]) -> str:
    listed = ", ".join(f"{name} ({address})" for address, name in interfaces.items())
    return f"name the desk's network with --interface: {listed}"
