"""KU21: no room offers its radio over 4 Mbps in any second, however crowded it is."""

from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
import pytest

from micmesh.lab.emulation.channel import METER_S
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.node.sender import sketcher
from micmesh.protocol.messages import DetailRequest, inbox_topic

pytestmark = [pytest.mark.virtual, pytest.mark.slow]

_NODES, _TALKERS = 60, 8
_SKETCH_BYTES = 200
_SENDERS = range(16)  # the stubs use no others


@contextmanager
def crowded_room(nodes: int = _NODES, sketch_bytes: int = _SKETCH_BYTES) -> Iterator[StubbedRoom]:
    """Long sketches stand for all that makes a real crowd's traffic heavier than that of the stubs."""
    with (
        StubbedRoom(nodes, _TALKERS) as room,
        patch.object(sketcher, "sketch", lambda blocks: [bytes(sketch_bytes) for _ in blocks]),
    ):
        yield room


def peak_kbps(room: StubbedRoom) -> float:
    kbits = [offered * 8e-3 for _, offered, _, _ in room.world.channel.read_meter()]
    return float(np.convolve(kbits, np.ones(round(1 / METER_S)), "valid").max())


def test_a_crowd_keeps_to_the_ceiling_although_its_radio_shows_no_queue() -> None:
    with crowded_room() as room:
        room.strike(do="radio", kbps=20_000, for_s=60)
        room.run(2)
        for _ in range(10):  # as heads do while their talkers speak
            for node in _SENDERS:
                room.gateway.link.send(inbox_topic(node), DetailRequest())
            room.run(0.5)
        assert peak_kbps(room) < 4000
        last = [frame for frame, _ in room.frames if frame.captured_at > room.now - 2]
        assert len({frame.stream for frame in last}) == _TALKERS
        assert not any(frame.late for frame in last)


def test_a_crowd_keeps_to_the_ceiling_while_a_new_gateway_fetches_what_was_missed() -> None:
    with crowded_room() as room:
        room.run(6)
        room.strike(do="kill", target="gateway", for_s=3)
        room.run(12)
        assert peak_kbps(room) < 4000
        last = [frame for frame, _ in room.frames if frame.captured_at > room.now - 1 and not frame.late]
        assert len({frame.stream for frame in last}) == _TALKERS


def test_a_room_whose_live_traffic_fills_the_air_still_catches_up_after_an_outage() -> None:
    """AM1: nothing was fetched, so no frame ever came again. These long sketches stand for those of 200 nodes."""
    with crowded_room(nodes=72, sketch_bytes=300) as room:
        room.strike(do="radio", kbps=20_000, for_s=60)
        room.run(4)
        room.strike(do="partition", target="gateway", for_s=2)
        room.run(9)
        assert room.gateway._context.budget.meter.kbps > 3500
        last = [frame for frame, _ in room.frames if frame.captured_at > room.now - 1 and not frame.late]
        assert len({frame.stream for frame in last}) == _TALKERS
