"""In a starved room a late keeper's copies count, and a rebooted one's do not."""

from random import Random
from unittest.mock import Mock

import pytest

from micmesh.gateway.replication.replica_set import ReplicaSetManager
from micmesh.lab.emulation.keys import LabKeys
from micmesh.protocol.link import Link
from micmesh.protocol.messages import DurableAck, Topic
from micmesh.protocol.messages.groups import Shortage
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.starvation import Starvation
from micmesh.protocol.station import Arrival


@pytest.mark.parametrize(
    ("shortage", "silent_s", "reboots", "is_evicted"),
    [
        (Shortage.NONE, 1, False, True),
        (Shortage.STARVED, 2, False, False),
        (Shortage.STARVED, 2, True, True),
        (Shortage.STARVED, 4, False, True),
    ],
)
def test_a_silent_keeper_has_the_rooms_slack_unless_it_has_rebooted(shortage, silent_s, reboots, is_evicted):
    keys = LabKeys(bytes(32), "aspen", 2)
    context = Mock(link=Link(GATEWAY_ID, keys.of(GATEWAY_ID), Random(0)))
    context.plans.starvation, context.budget.rtt.timeout_s = Starvation(), 0.02
    context.received.channel.hearing_for_s.return_value = 60
    context.plans.starvation.hear(shortage, 3, 0)
    context.link.keep_time(1, 100)
    keepers = ReplicaSetManager(context, Random(0))
    keepers._recruit = Mock()

    def boot_and_report(at_s):
        link = Link(1, keys.of(1), Random(1 + at_s))
        link.keep_time(1, 100)
        link.send(Topic.REPORTS, DurableAck(1, 0, b"", True))
        heard = context.link.open(Arrival(link.flush()[0].datagram, at_s))
        keepers.reported(1, heard.message, at_s)

    boot_and_report(0)
    if reboots:
        boot_and_report(silent_s)
    assert bool(keepers.review(silent_s, 0)) == is_evicted
