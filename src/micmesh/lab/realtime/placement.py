"""Which machine runs what, and on which port. Every machine works out the same answer from the same command line.

A machine's port P is for a proxy. After it come the lab's own service, three ports for archive servers, and one for
each room: its gateway over TCP and its relay over UDP. Then one for each standby gateway, and for each further proxy.
"""

import random
import socket
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

from micmesh.archive.servers import ServerAddress
from micmesh.common import InputError, is_loopback
from micmesh.lab.emulation.faults import ARCHIVE_SERVERS
from micmesh.lab.realtime.room_placement import place_rooms
from micmesh.lab.scenario import Room, Scenario

LOOPBACK = "127.0.0.1"
_FREE_PORTS = range(10_000, 16_000)  # below those that a system may hand to a node's socket: some start at 16,384
_FIRST_ROOM = 1 + ARCHIVE_SERVERS


@dataclass(frozen=True)
class Machine:
    host: str
    door_port: int
    first_port: int

    @property
    def listen_host(self) -> str:
        return self.host if is_loopback(self.host) else "0.0.0.0"

    def url(self, port: int) -> str:
        return f"http://{self.host}:{port}"


@dataclass(frozen=True)
class Placement:
    machines: tuple[Machine, ...]
    hosts: Mapping[str, tuple[int, ...]]  # the machines that a room's nodes are dealt to; the first is its home
    archive_hosts: tuple[int, ...]
    me: int = field(default=0, repr=False)  # the repr is what all machines must agree on
    token: str | None = field(default=None, repr=False)
    with_standby: tuple[str, ...] = ()  # the rooms that have a second gateway
    gateway_hosts: tuple[int, ...] = ()  # of every room's gateway and its standby, if they are not with its radio
    proxy_hosts: tuple[int, ...] = (0,)  # clients prefer them in this order

    @property
    def here(self) -> Machine:
        return self.machines[self.me]

    @property
    def rooms_here(self) -> list[str]:
        return [room for room, hosts in self.hosts.items() if self.me in (*hosts, *self.gateways_of(room))]

    @property
    def rooms_with_nodes_here(self) -> list[str]:
        return [room for room, hosts in self.hosts.items() if self.me in hosts]

    def home(self, room: str | None) -> int:
        """The machine with a room's relay, which also aims its faults. Machine 0 aims those of no room."""
        return self.hosts.get(room or "", (0,))[0]

    def gateways_of(self, room: str) -> tuple[int, ...]:
        """The machines of a room's gateway and of its standby: by default its home, and the one after that."""
        hosts = self.gateway_hosts or (self.home(room), (self.home(room) + 1) % len(self.machines))
        return hosts[: 1 + (room in self.with_standby)]

    def gateway_port(self, room: str, seat: int) -> int:
        """The standby's seat is 1."""
        number = len(self.hosts) + self.with_standby.index(room) if seat else list(self.hosts).index(room)
        return self.machines[self.gateways_of(room)[seat]].first_port + _FIRST_ROOM + number

    @property
    def room_ports(self) -> int:
        return len(self.hosts) + len(self.with_standby)

    @property
    def ports(self) -> int:
        """How many a machine may need, from its `first_port`."""
        return _FIRST_ROOM + self.room_ports + len(self.proxy_hosts) - len({*self.proxy_hosts})

    def nodes_on(self, machine: int, room: Room) -> list[int]:
        hosts = [self.home(room.name)] if room.has_phones else self.hosts[room.name]
        return [node for node in range(room.nodes) if hosts[node % len(hosts)] == machine]

    def share(self, rooms: Sequence[Room]) -> dict[str, object]:
        """What runs on this machine, for run.json."""
        return {
            "host": self.here.host,
            "nodes": {room.name: self.nodes_on(self.me, room) for room in rooms if room.name in self.rooms_here},
            "gateways": {
                room: [seat for seat, host in enumerate(self.gateways_of(room)) if host == self.me]
                for room in self.hosts
            },
            "servers": [server for server, host in enumerate(self.archive_hosts) if host == self.me],
        }

    def room_address(self, room: str) -> tuple[str, int]:
        home = self.machines[self.home(room)]
        return home.host, home.first_port + _FIRST_ROOM + list(self.hosts).index(room)

    def gateway_urls(self, room: str) -> str:
        """As the proxy takes them."""
        seats = enumerate(self.gateways_of(room))
        return ",".join(self.machines[host].url(self.gateway_port(room, seat)) for seat, host in seats)

    def lab_url(self, machine: int) -> str:
        return self.machines[machine].url(self.machines[machine].first_port)

    def proxy_port(self, number: int) -> int:
        host = self.proxy_hosts[number]
        machine, earlier = self.machines[host], self.proxy_hosts[:number].count(host)
        return machine.first_port + _FIRST_ROOM + self.room_ports + earlier - 1 if earlier else machine.door_port

    @property
    def proxy_urls(self) -> list[str]:
        return [self.machines[host].url(self.proxy_port(number)) for number, host in enumerate(self.proxy_hosts)]

    @property
    def archive(self) -> list[ServerAddress]:
        hosts = [self.machines[machine] for machine in self.archive_hosts]
        return [ServerAddress(host.host, host.first_port + 1 + index) for index, host in enumerate(hosts)]

    def busy_port(self) -> int | None:
        here = self.here
        ports = [here.door_port, *range(here.first_port, here.first_port + self.ports)]
        return next((port for port in ports if not is_free(here.listen_host, port)), None)


def is_free(host: str, port: int) -> bool:
    try:
        with socket.create_server((host, port)), socket.socket(type=socket.SOCK_DGRAM) as datagrams:
            datagrams.bind((host, port))
    except (OSError, OverflowError):
        return False
    return True


def require_free(port: int | None) -> None:
    if port is not None and not (port > 0 and is_free(LOOPBACK, port)):
        raise InputError(f"port {port} is in use or not allowed; choose another --port, or leave it out")


def _with_standby(scenario: Scenario) -> tuple[str, ...]:
    return tuple(room.name for room in scenario.rooms if room.standby_gateway)


def on_one_machine(scenario: Scenario, door_port: int | None, token: str | None = None, proxies: int = 1) -> Placement:
    """Only the door's port is anyone's concern, so the others are any that are free."""
    require_free(door_port)
    placement = Placement(
        (), {room.name: (0,) for room in scenario.rooms}, (0,) * ARCHIVE_SERVERS, 0, token, _with_standby(scenario)
    )
    for port in random.SystemRandom().sample(_FREE_PORTS, 100):
        placement = replace(
            placement, machines=(Machine(LOOPBACK, door_port or port, port + 1),), proxy_hosts=(0,) * proxies
        )
        spared = door_port is None or not port <= door_port <= port + placement.ports
        if spared and placement.busy_port() is None:
            return placement
    raise InputError(f"found no free ports between {_FREE_PORTS.start} and {_FREE_PORTS.stop}")


def on_several_machines(
    scenario: Scenario,
    machines: Sequence[Machine],
    me: int,
    token: str | None,
    rooms_on: Sequence[int] = (),
    archive_on: Sequence[int] = (),
    splits: Mapping[str, Sequence[int]] = {},
    gateways_on: Sequence[int] = (),
    proxies_on: Sequence[int] = (0,),
) -> Placement:
    """Unless told otherwise, rooms are dealt to all machines by their cost, and the archive goes on the last three."""
    count = len(machines)
    for number in (
        me,
        *rooms_on,
        *archive_on,
        *gateways_on,
        *proxies_on,
        *(number for hosts in splits.values() for number in hosts),
    ):
        if not 0 <= number < count:
            raise InputError(f"there is no machine {number}; the {count} in --machines are numbered from 0")
    if archive_on and len(archive_on) != ARCHIVE_SERVERS:
        raise InputError(f"--archive-on takes {ARCHIVE_SERVERS} machines, one for each server")
    if gateways_on and len(gateways_on) != 2:
        raise InputError("--gateways-on takes 2 machines, one for the gateways and one for their standbys")
    if not token and not all(is_loopback(machine.host) for machine in machines):
        raise InputError("machines off loopback need a token; set MICMESH_TOKEN to the same secret on each")
    for machine in machines:
        try:
            socket.gethostbyname(machine.host)
        except (OSError, UnicodeError):
            raise InputError(f"--machines: {machine.host!r} has no IPv4 address") from None
    if unknown := splits.keys() - {room.name for room in scenario.rooms}:
        raise InputError(f"--split: no room is called {min(unknown)}")
    archive = tuple(archive_on) or tuple((-1 - server) % count for server in range(ARCHIVE_SERVERS))
    hosts = place_rooms(scenario.rooms, rooms_on or range(count), splits, archive)
    placement = Placement(
        tuple(machines), hosts, archive, me, token, _with_standby(scenario), tuple(gateways_on), tuple(proxies_on)
    )
    if (port := placement.busy_port()) is not None:
        raise InputError(f"port {port} is in use or not allowed; give this machine another port in --machines")
    return placement
