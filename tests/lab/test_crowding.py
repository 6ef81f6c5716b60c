"""In a crowd each node has the priority of its role, and gets a better one back with no privilege."""

import os
import posix
from pathlib import Path
from queue import SimpleQueue
from unittest.mock import Mock

import pytest

from micmesh.devices.disk import FolderDisk
from micmesh.devices.driver import Driver
from micmesh.devices.protocols import Devices
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.realtime.crowding import is_crowded, run_in_a_crowd
from micmesh.node.urgency import Urgency
from micmesh.protocol.station import Append
from tests.gateway.staff import listening_from_boot


class ScriptedNode:
    """Takes those roles in turn, and notes its niceness in each. It first writes to its disk as a spare."""

    wake_at_s = 0.0

    def __init__(self, roles: list[Urgency]) -> None:
        self.urgency, *self._later_roles = roles
        self.niceness: list[int] = []

    def step(self, now_s: float, inputs: object) -> list[Append]:
        self.niceness.append(os.nice(0))
        effects = [Append("file", b"sound", 0)] if self.urgency is Urgency.SPARE else []
        self.urgency = self._later_roles.pop(0)
        return effects


def test_a_node_has_the_niceness_of_each_role_and_its_disk_keeps_the_first(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(os, "setpriority", posix.setpriority)
    monkeypatch.setattr("micmesh.lab.realtime.crowding.ctypes", Mock())
    first, synced = os.nice(0), SimpleQueue[int]()
    node = ScriptedNode([Urgency.PROMPT, Urgency.SPARE, Urgency.SPARE, Urgency.HEAD, Urgency.COORDINATOR])
    disk = FolderDisk(tmp_path, lambda _: synced.put(os.nice(0)))
    radio = Mock(receive=list, rest=lambda until_s: until_s)
    with pytest.raises(IndexError):  # at the end of its script: a node's failure must end its process
        run_in_a_crowd(Driver(node, Devices(Mock(now_s=lambda: 1.0), radio, disk, Mock())), node, disk)
    assert node.niceness == [min(first + more, 19) for more in (5, 13, 13, 3, 7)]
    assert synced.get() == os.nice(0) == first


def test_a_disk_that_is_only_started_writes_nothing(tmp_path: Path) -> None:
    FolderDisk(tmp_path).await_writes(600)
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("nodes", "cores", "expected"), [(120, 1, False), (180, 3, True), (300, 32, False), (1020, 32, True)]
)
def test_a_crowd_has_many_nodes_in_all_and_many_to_a_core(nodes: int, cores: int, expected: bool, monkeypatch) -> None:
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(cores)))
    assert is_crowded(nodes) is expected


@pytest.mark.slow
@pytest.mark.virtual
def test_only_nodes_with_no_part_are_spares_and_none_is_once_it_has_heard_of_a_mute() -> None:
    with StubbedRoom(nodes=36, talkers=1, loss=0) as room:
        staff = listening_from_boot(room)
        room.run(10)
        plan, urgencies = room.node(0).plan, {number: room.node(number).urgency for number in range(36)}
        spares = {number for number, urgency in urgencies.items() if urgency is Urgency.SPARE}
        assert {urgencies[head] for head in plan.filterers} == {Urgency.HEAD}
        assert spares and spares.isdisjoint({plan.coordinator, *plan.senders})
        staff.mute()
        room.run(1)
        assert Urgency.SPARE not in {room.node(number).urgency for number in spares}
