"""The gateway gives a late card's delay back to a node that has lost it, but only within the meeting."""

from unittest.mock import MagicMock

import pytest

from micmesh.gateway.card_delays import CardDelayMemory
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import CardDelays, ListeningState, Sketches, TimeRequest, Topic
from micmesh.protocol.plan import GATEWAY_ID
from tests.protocol.bare_link import BareLink


@pytest.mark.parametrize(("meeting", "is_told"), [("budget", True), ("awards", False), ("", False)])
def test_a_node_that_asks_the_time_again_is_told_its_delay_for_a_while(meeting: str, is_told: bool) -> None:
    link, listening = BareLink(GATEWAY_ID), MagicMock(state=ListeningState(1, "l1", "budget"))
    memory = CardDelayMemory(link, listening)
    memory.step(0)
    for node, delay_ms in (3, 40), (4, 0):
        memory.receive(Heard(node, Sketches(0, (), None, 0, 0, True, delay_ms), 0))
    listening.state = ListeningState(2, "l1", meeting)
    memory.step(1)
    for node in 3, 4:
        memory.receive(Heard(node, TimeRequest(1), 2))
    memory.step(2)
    assert link.said() == [(Topic.HEARTBEATS, CardDelays({3: 40}))] * is_told
    memory.step(5)
    assert not link.said()


def test_a_room_that_asks_the_time_through_a_full_queue_is_not_flooded_with_answers() -> None:
    """Sixty nodes ask once a second, which is all that they allow themselves on a narrow channel."""
    link = BareLink(GATEWAY_ID)
    memory = CardDelayMemory(link, MagicMock(state=ListeningState(1, "l1", "budget")))
    memory.step(0)
    for node in range(60):
        memory.receive(Heard(node, Sketches(0, (), None, 0, 0, True, 40), 0))
        memory.receive(Heard(node, TimeRequest(1), 1))
    for now_s in range(100, 200):
        memory.step(now_s / 100)
    assert 5 < len(said := link.said()) <= 10
    assert said[-1][1] == CardDelays(dict.fromkeys(range(60), 40))
