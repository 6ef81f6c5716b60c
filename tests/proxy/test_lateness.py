"""The proxy marks a frame that has grown old on its way from the gateway, and changes nothing else."""

from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from micmesh.events import Clear, Frame, Saved, from_message, to_message
from micmesh.gateway.api.outlet import Outlet
from micmesh.proxy.copier.lateness import LateMarker

FRAME = Frame("aspen", "1", 0, 1, (1,), (), 1, False, False, 1024, "", 0, 0)


def on_the_wire(message: bytes | str) -> bytes:
    (outlet := Outlet(Mock(), Mock(), Mock())).add(message)
    return bytes(outlet._held)


@pytest.mark.parametrize("seed", range(10))
def test_only_frames_that_were_held_up_are_marked_however_the_bytes_are_cut(seed: int) -> None:
    random, marker = Random(seed), LateMarker()
    for seq in range(50):
        at, held_s = 1.8e9 + seq, random.choice([0.001, 0.1, 0.2, 0.9]) if seq else 0.001
        audio = random.choice([b"", (b'"late":false' * 200)[:2048]])
        frame = replace(FRAME, seq=seq, captured_at=at - 0.14, emitted_at=at, audio=audio)
        event = random.choice([frame, Clear.of(frame, None), Saved("aspen", "1", seq, "", (1, 2))]) if seq else frame
        sent, passed = on_the_wire(message := to_message(event)), b""
        while sent:
            count = random.choice([1, 3, 200, 5000])
            passed, sent = passed + marker.passed(sent[:count], 77 + seq + held_s), sent[count:]
        body = passed[-len(message) :]
        assert passed == on_the_wire(body if isinstance(message, bytes) else message)
        assert not isinstance(event, Frame) or from_message(body) == replace(event, late=held_s > 0.16)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="FS3: no frame has shown it the room's clock yet")
def test_a_connections_first_frame_is_marked_too() -> None:
    burst = [replace(FRAME, captured_at=1.8e9 + at_s - 0.14, emitted_at=1.8e9 + at_s) for at_s in (0, 1.3)]
    assert b'"late":true' in LateMarker().passed(b"".join(on_the_wire(to_message(it)) for it in burst), 77.0)
