"""The gateway gives a late card's delay back to a node that has lost it, but only within the meeting."""

from unittest.mock import MagicMock

import pytest

from micmesh.gateway.card_delays import CardDelayMemory
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import CardDelays, ListeningState, Sketches, TimeRequest, inbox_topic
from micmesh.protocol.plan import GATEWAY_ID
from tests.protocol.bare_link import BareLink


@pytest.mark.parametrize(("meeting", "is_told"), [("budget", True), ("awards", False), ("", False)])
def test_a_node_that_asks_the_time_again_is_told_its_delay_for_a_while(meeting: str, is_told: bool) -> None:
    link, listening = BareLink(GATEWAY_ID), MagicMock(state=ListeningState(1, "budget"))
    memory = CardDelayMemory(link, listening)
    memory.step(0)
    for node, delay_ms in (3, 40), (4, 0):
        memory.receive(Heard(node, Sketches(0, (), None, 0, 0, True, delay_ms), 0))
    listening.state = ListeningState(2, meeting)
    memory.step(1)
    for node in 3, 4:
        memory.receive(Heard(node, TimeRequest(1), 2))
    memory.step(2)
    assert link.said() == [(inbox_topic(3), CardDelays({3: 40}))] * is_told
    memory.step(5)
    assert not link.said()
