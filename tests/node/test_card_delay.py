"""A node that reboots knows how late its sound card is only within the same meeting, or if it is given that."""

from random import Random

import pytest

from micmesh.node.node import Node
from micmesh.node.sender.capture_buffer import CaptureBuffer
from micmesh.node.sender.card_delay import CardDelayFile
from micmesh.node.settings import NodeSettings
from micmesh.protocol.link import Link
from micmesh.protocol.messages import CardDelays
from micmesh.protocol.station import Append
from micmesh.protocol.timesync.timekeeper import Timekeeper
from tests.protocol.bare_link import keys_of


@pytest.mark.parametrize(("meeting", "recalled_ms"), [("budget", -7), ("awards", None)])
def test_a_surveyed_delay_is_recalled_only_in_its_own_meeting(meeting: str, recalled_ms: int | None) -> None:
    link = Link(0, keys_of(0), Random(0))
    before, after = (CaptureBuffer(Timekeeper(link, Random(0))) for _ in range(2))
    before.allow_for(-7)
    file = CardDelayFile(link, before, {})
    for _ in range(2):
        file.before_recording("budget")
    (written,) = (effect for effect in link.flush() if isinstance(effect, Append))
    CardDelayFile(link, after, {written.file: written.data}).before_recording(meeting)
    assert after.delay_ms == recalled_ms


def test_a_delay_that_the_operator_gives_is_not_changed_by_the_survey() -> None:
    node = Node(0, keys_of(0), Random(0), NodeSettings(card_delay_ms=30), {})
    for step in range(100):
        node.step(step / 10, [])
    node._allow_for_the_card(0, CardDelays({0: 5}))
    assert node._plans.newest and node._capture.delay_s == 0.03
