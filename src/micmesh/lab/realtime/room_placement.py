"""Assigns rooms to machines by the CPU that each is expected to take, so that no room is starved by its neighbours."""

from collections import Counter
from collections.abc import Mapping, Sequence

from micmesh.lab.scenario import Room

# Measured, in journal/scale.md. Only their proportions matter.
_CORES_A_NODE = 0.02
_CORES_A_VOICE = 0.4  # a head costs little while its talker is silent
_MACHINE_0_CORES_A_ROOM = 0.02  # the proxy, the recorder and the lab's clock
_ARCHIVE_SERVER_CORES_A_ROOM = 0.005


def place_rooms(
    rooms: Sequence[Room], machines: Sequence[int], placed: Mapping[str, Sequence[int]], archive_hosts: Sequence[int]
) -> dict[str, tuple[int, ...]]:
    """Greedy bin packing: the costliest room first, to the least loaded machine. One named twice is twice as large."""
    sizes = Counter(machines)
    cores = dict.fromkeys((0, *sizes, *archive_hosts, *(host for hosts in placed.values() for host in hosts)), 0.0)
    cores[0] += _MACHINE_0_CORES_A_ROOM * len(rooms)
    for host in archive_hosts:
        cores[host] += _ARCHIVE_SERVER_CORES_A_ROOM * len(rooms)
    placement: dict[str, tuple[int, ...]] = {}
    for room in sorted(rooms, key=lambda room: (room.name not in placed, -_expected_cores(room))):
        needed = _expected_cores(room)
        _, lightest = min(((cores[machine] + needed) / size, machine) for machine, size in sizes.items())
        placement[room.name] = hosts = tuple(placed.get(room.name, [lightest]))
        for host in hosts:
            cores[host] += needed / len(hosts)
    return {room.name: placement[room.name] for room in rooms}


def _expected_cores(room: Room) -> float:
    return _CORES_A_NODE * room.nodes * room.mics_per_node + _CORES_A_VOICE * min(room.at_once, room.talkers)
