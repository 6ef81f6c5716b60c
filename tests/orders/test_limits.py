"""What stays of KN14. Each test says what a person would expect."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from micmesh.gateway.replication.erasure import ErasureBroadcast
from micmesh.orders import doubts
from micmesh.orders.facts import Erase
from micmesh.orders.recorder import Recorder
from micmesh.orders.takes import take_of
from tests.orders.holders import DATE, World


def stays(*case, why):
    return pytest.param(*case, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"KN14: {why}"))


@pytest.mark.parametrize("delay_s", [0, stays(0.11, why="WK17, a floor is early by a message's delay")])
def test_a_frame_that_began_before_a_mute_is_served_or_in_doubt(delay_s):
    world = World()
    proxy, gateway = world.holder(), world.gateway(11)
    id = proxy.giver.open(None, None).meeting
    gateway.ledger.merge(proxy.ledger.export(id))
    before = gateway.record(3)
    reply = gateway.ledger.export(id)
    reply.ages.update({fact: max(age_s - delay_s, 0) for fact, age_s in reply.ages.items()})
    proxy.ledger.merge(reply)
    proxy.giver.stop(proxy.meeting, closes=False)
    gateway.ledger.merge(proxy.ledger.export(id))
    gateway.react()
    assert gateway.kinds(before) == {"served"} or doubts.candidates(gateway.verdicts, gateway.meeting)


@pytest.mark.parametrize("in_step_with", [11, stays(0, why="WK18, the leader cannot place it on its own clock")])
def test_nodes_are_told_to_erase_their_own_sound_of_an_earlier_gateways_take(in_step_with):
    world, link = World(), Mock()
    proxy, first, second = world.holder(), world.gateway(11), world.gateway(12)
    second.recorder = Recorder(second.ledger, 12, in_step_with, 2700.0)
    id = proxy.giver.open(None, None).meeting
    proxy.meet(first)
    (stream, start), *_ = first.record(3)
    proxy.ledger.add(Erase(id, take_of(stream), ((start + 1, start + 2),)))
    proxy.meet(second)
    orders = SimpleNamespace(**vars(second), spans=second.recorder.spans, true_from=DATE)
    ErasureBroadcast(link, Mock(), orders).step(second.date())
    assert link.send.call_args.args[1].sound
