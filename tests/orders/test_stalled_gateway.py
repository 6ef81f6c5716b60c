"""A gateway that stands still within a step reads an order's age later than it read the time."""

import math

import pytest

from tests.orders.test_recorder import listening


@pytest.mark.parametrize("stall_s", [0.25, 5.0])
def test_an_erasure_keeps_its_last_seconds_though_the_gateway_stalls_within_a_step(stall_s: float) -> None:
    world, proxy, gateway = listening()
    gateway.ledger.present = gateway.date
    frames = gateway.record(8)
    proxy.giver.forget(proxy.meeting, [7])
    proxy.meet(gateway)
    world.now += 2
    assert gateway.kinds(frames) == {"searched"}

    step_began_at = gateway.date()
    world.now += stall_s
    gateway.recorder.step(step_began_at, -math.inf)
    assert gateway.kinds(frames) == {"searched"}
