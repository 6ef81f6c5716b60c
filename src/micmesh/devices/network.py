"""What a station asks of the network beyond its sockets: switches that keep its groups, and Wi-Fi that is awake."""

import ipaddress
import logging
import os
import select
import shutil
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

ALL_HERE = "MICMESH_ALL_HERE_FD"  # in the environment of a station that `micmesh host` starts: see `is_all_here`

_ROUTES = Path("/proc/thread-self/net/route")
_MULTICAST_PREFIX = 4  # bits. A wider route, such as the two halves that a VPN adds, is a default one too
_INTERFACES = Path("/sys/class/net")
_INTERFACE_REQUEST = struct.Struct("@4s4xi")  # a group, and an interface's index
_IGMP_ROUTERS = "224.0.0.22"
_ROUTER_ALERT = b"\x94\x04\x00\x00"
_REPORT, _FROM_ANY_SOURCE = 0x22, 2
_GROUPS_A_REPORT = 128
_WAKE_EVERY_S = 30.0  # a network manager turns power saving on again whenever it connects
_IW_WITHIN_S = 5.0
_log = logging.getLogger(__name__)


def is_all_here() -> bool:
    """Whether every station of the room is on this machine. The host holds a pipe open for as long as that is so."""
    return ALL_HERE in os.environ and not select.select([int(os.environ[ALL_HERE])], (), (), 0)[0]


def interface_request(interface: int, group: str = "0.0.0.0") -> bytes:
    """For IP_ADD_MEMBERSHIP and IP_MULTICAST_IF. The interface 0 is the one that the routes give."""
    return _INTERFACE_REQUEST.pack(socket.inet_aton(group), interface)


def routed_interface(group: ipaddress.IPv4Address, *, by_default: bool = True) -> str | None:
    """Returns the group's interface in the main table of routes. The default route counts only if `by_default`."""
    address, routes = int.from_bytes(group.packed, sys.byteorder), []
    with suppress(OSError):
        for name, to, _, _, _, _, metric, mask, *_ in map(str.split, _ROUTES.read_text().splitlines()[1:]):
            is_default = int(mask, 16).bit_count() < _MULTICAST_PREFIX
            if address & int(mask, 16) == int(to, 16) and (by_default or not is_default):
                routes.append((-int(mask, 16).bit_count(), int(metric), name))
    return min(routes)[2] if routes else None


def is_wifi(interface: str) -> bool:
    return (_INTERFACES / interface / "phy80211").exists()


def report_groups(groups: Sequence[str], interface: int) -> None:
    """Sends IGMPv3 reports (RFC 3376), if this process may open a raw socket.

    Linux reports a group only on joining it, and when asked. So a switch that snoops, on a network with no querier,
    forgets the group after about 260 s.
    """
    with (
        suppress(OSError),
        socket.socket(type=socket.SOCK_RAW | socket.SOCK_NONBLOCK, proto=socket.IPPROTO_IGMP) as raw,
    ):
        raw.setsockopt(socket.IPPROTO_IP, socket.IP_OPTIONS, _ROUTER_ALERT)
        raw.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, interface_request(interface))
        for first in range(0, len(groups), _GROUPS_A_REPORT):
            some = groups[first : first + _GROUPS_A_REPORT]
            records = b"".join(struct.pack("!B3x4s", _FROM_ANY_SOURCE, socket.inet_aton(it)) for it in some)
            checksum = -int.from_bytes(struct.pack("!B5xH", _REPORT, len(some)) + records) % 0xFFFF  # RFC 1071
            raw.sendto(struct.pack("!BxH2xH", _REPORT, checksum, len(some)) + records, (_IGMP_ROUTERS, 0))


def keep_awake(interface: str | None, group: ipaddress.IPv4Address) -> None:
    """Keeps Wi-Fi power saving off on that interface, or on the one that leads to the group. It never returns.

    As soon as one client dozes, an access point holds back all multicast until its next beacon.
    """
    said = None
    while True:
        name = interface or routed_interface(group)
        problem = turn_off_power_saving(name) if name and name != "lo" and not is_all_here() else None
        if problem and problem != said:
            _log.warning("Wi-Fi power saving may be on", extra={"interface": name, "problem": problem})
        said = problem
        time.sleep(_WAKE_EVERY_S)


def turn_off_power_saving(interface: str) -> str | None:
    """Returns why it could not, and None also for an interface that is not Wi-Fi."""
    if not (iw := shutil.which("iw") or shutil.which("iw", path="/usr/sbin:/sbin")):
        return "install iw, with which it is turned off" if is_wifi(interface) else None

    def ask(*words: str) -> subprocess.CompletedProcess[bytes]:
        command = [iw, "dev", interface, *words]
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=_IW_WITHIN_S)

    try:
        if ask("get", "power_save").stdout.split()[-1:] != [b"on"]:
            return None
        if (answer := ask("set", "power_save", "off")).returncode:
            refusal = answer.stderr.decode(errors="replace").strip()
            return f"{refusal}; run `sudo iw dev {interface} set power_save off`, or give this program CAP_NET_ADMIN"
    except (OSError, subprocess.TimeoutExpired) as error:
        return str(error)
    _log.info("turned Wi-Fi power saving off", extra={"interface": interface})
    return None
