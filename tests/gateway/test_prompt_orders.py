"""A real gateway's host passes an order on without waiting for the beat of its chores."""

import asyncio
import socket
from unittest.mock import Mock

import pytest

from micmesh.gateway.host import Host
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.protocol.messages import Listening
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Arrival
from tests.gateway.staff import listening_from_boot


@pytest.mark.parametrize("order", ["mute", "close"])
def test_a_stop_is_sent_to_the_nodes_though_no_time_passes(order):
    async def give(room, staff, idle):
        devices, now_s = Mock(microphone=None), room.world.processes[GATEWAY_ID].clock.local_s(room.world.now_s)
        devices.clock.now_s, devices.disk.finished = lambda: now_s, list
        devices.radio = Mock(fileno=idle.fileno, receive=list, rest=lambda until_s: until_s)
        archive = Mock(writer=Mock(exchange=lambda _: asyncio.Future()))
        running = asyncio.create_task(Host(room.gateway, devices, archive, Mock(), Mock(), Mock()).run())
        for turn in range(20):
            await asyncio.sleep(0)
            if turn == 10:
                getattr(staff, order)()
        assert running.cancel()
        return [room.node(0).link.open(Arrival(it.args[0].datagram, 0)) for it in devices.radio.send.call_args_list]

    with StubbedRoom(talkers=1, loss=0) as room, socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as idle:
        staff = listening_from_boot(room)
        room.run(5)
        while room.gateway._steady_until_s < room.now + 0.05:
            assert room.world.now_s < 20
            room.run(0.01)
        heard = asyncio.run(give(room, staff, idle))
    assert any(it and isinstance(it.message, Listening) and it.message.state.stop is not None for it in heard)


def test_on_virtual_time_a_mute_reaches_the_nodes_before_the_next_chores_too():
    with StubbedRoom(talkers=0, loss=0) as room:
        staff = listening_from_boot(room)
        room.run(5)
        while room.gateway.wake_at_s < room.now + 0.05:
            assert room.world.now_s < 20
            room.run(0.01)
        staff.mute()
        room.run(0.03)
        assert all(room.node(it)._gate.listens_since_s is None for it in range(6))
