"""A node whose machine has slept begins again, since its clocks stood still meanwhile."""

import argparse
import time
from unittest.mock import MagicMock

import pytest

from micmesh.commands import node
from micmesh.devices.driver import Driver
from micmesh.node.settings import NodeSettings
from tests.protocol.bare_link import keys_of


def test_a_node_takes_no_further_step_with_what_it_held_before_its_machine_slept(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    steps, seat, read_clock = list[Driver](), (0, keys_of(0)), time.clock_gettime

    def step(driver: Driver, is_quiet: bool) -> float:
        steps.append(driver)
        assert len(steps) <= 1000
        return 0

    def clock_gettime(clock: int) -> float:
        return read_clock(clock) + 3 * (clock == time.CLOCK_BOOTTIME and len(steps) >= 1000)

    monkeypatch.setattr(Driver, "step", step)
    monkeypatch.setattr(time, "clock_gettime", clock_gettime)
    monkeypatch.setattr("micmesh.commands.stations.open_radio", MagicMock())
    gauge = MagicMock(hardware=None)
    node._serve(
        argparse.Namespace(bridged=False),
        seat,
        MagicMock(seat=seat),
        MagicMock(),
        MagicMock(load=dict),
        NodeSettings(),
        gauge,
    )
    assert len(steps) == 1000
