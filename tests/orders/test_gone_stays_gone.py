"""Holders destroy their copies at different times, so no later fact may make a frame that was gone a withheld one."""

import pytest
from msgspec.structs import replace

from micmesh.orders.facts import Floor, Placement
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Ledger
from micmesh.orders.takes import take_for
from micmesh.orders.verdict import Verdicts

TERM, CLOSED_AT = 1, 100.0


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_a_deletion_does_not_shrink_when_a_gateway_places_a_missed_close_earlier(is_deleted_first):
    ledger = Ledger(lambda: 0.0)
    giver, verdicts = Giver(ledger, "proxy", lambda: CLOSED_AT), Verdicts(ledger)
    listen = giver.open(None, None)
    close, take = giver.stop(ledger.meeting(listen.meeting), closes=True), take_for(TERM, listen.label)
    learnt_late = Placement(listen.meeting, take, listen.label, 0.0, CLOSED_AT + 0.7, CLOSED_AT + 0.7)
    ledger.add(Floor(listen.meeting, close.id, TERM, CLOSED_AT))
    if is_deleted_first:
        giver.delete(ledger.meeting(listen.meeting))
        ledger.add(learnt_late)
        giver.reconcile()
    else:
        ledger.add(learnt_late)
        giver.delete(ledger.meeting(listen.meeting))
    assert verdicts.of(f"7-{take}", CLOSED_AT + 0.5).is_gone

    ledger.add(replace(learnt_late, stop=CLOSED_AT + 0.2, version=1))
    assert verdicts.of(f"7-{take}", CLOSED_AT + 0.5).is_gone
    assert not getattr(verdicts.of(f"7-{take}", CLOSED_AT + 0.71), "is_gone", False)
    giver.reconcile()
    version = ledger.version
    giver.reconcile()
    assert ledger.version == version
