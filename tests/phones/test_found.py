"""Bugs of the bridge that need no server to show."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from micmesh.bridge.device import Device
from micmesh.bridge.paths import Paths
from micmesh.bridge.watch import SlipWatch
from micmesh.commands import host_nodes
from micmesh.devices.keys import read_identity
from micmesh.phones.nodes import NodePool, Room


@pytest.mark.parametrize("strangers", [0, 1])
def test_only_another_machines_node_sends_a_room_of_phones_onto_the_network(tmp_path, monkeypatch, strangers):
    (tmp_path / "device-1").mkdir()
    gateway, phone = (read_identity(tmp_path / it).public_key for it in ("main.key", "device-1/node.key"))
    roster = Mock(gateway=gateway, moved={}, members=[Mock(public_key=it) for it in [phone, *[bytes(32)] * strangers]])
    monkeypatch.setattr(host_nodes, "RosterFile", lambda _: Mock(signed=b"roster"))
    monkeypatch.setattr(host_nodes, "verified", lambda _: roster)
    nodes = host_nodes.Nodes(parts := Mock(), tmp_path, [], None, None, "main")
    monkeypatch.setattr(host_nodes, "asyncio", Mock(sleep=AsyncMock(side_effect=EOFError)))  # after one look
    with suppress(EOFError):
        asyncio.run(nodes.watch_the_rosters(tmp_path / "main.key"))
    assert parts.use_the_network.call_count == strangers


def test_a_suspected_slip_that_no_witness_has_heard_yet_is_left_unjudged():
    suspect, witness = Device(0, 16_000), Device(1, 16_000)
    suspect.hear(0, np.full(16_000, 0.1, np.float32), 105.0)
    witness.hear(0, np.full(16_000, 0.1, np.float32), 104.5)
    watch = SlipWatch(suspect)
    watch._odds[0], watch._judged, watch._cleared = 100, 0, 0
    watch._listen(Paths(), [witness])
    assert watch._odds[0] == 100


def test_after_a_restart_each_device_has_its_own_node_though_one_has_stored_nothing(tmp_path):
    (tmp_path / "device-3/sealed").mkdir(parents=True)
    pool = NodePool(Room("main", Mock(), tmp_path, []), Mock(create_task=lambda it: it.close() or Mock()))
    assert [pool.take(it).name for it in ("device-2", "device-3")] == ["device-2", "device-3"]
