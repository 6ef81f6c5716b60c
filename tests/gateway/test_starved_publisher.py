"""A frame that is late anyway waits for the keepers, unless that would make a starved room's next ones late too."""

import math
from unittest.mock import Mock

import pytest

from micmesh.gateway.publisher import Publisher


@pytest.mark.parametrize(("is_starved", "age_s", "waits"), [(False, 0.26, True), (True, 0.26, False), (True, 2, True)])
def test_which_late_frames_wait(is_starved: bool, age_s: float, waits: bool) -> None:
    context = Mock()
    context.plans.starvation.is_starved, context.budget.rtt.is_congested = is_starved, False
    publisher = Publisher("room", context, Mock(), Mock(), Mock(keepers_accept_writes=True), Mock())
    frame = Mock(record=Mock(captured_at=100.0, emitted_at=100 + age_s, degraded=True))
    assert publisher.leaves_by_s(frame) == (math.inf if waits else -math.inf)
