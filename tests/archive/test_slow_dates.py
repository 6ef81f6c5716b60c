"""An archivist's date may be behind the room's."""

import pytest

from micmesh.archive.spans import Span
from micmesh.commands.archive.times import may_yet_be_saved
from micmesh.orders.facts import Listen
from micmesh.orders.ledger import Ledger

OPENED_AT = 1_800_000_000.0


@pytest.mark.parametrize("behind_s", [0, 3600])
def test_an_open_meetings_span_is_not_whole_while_saving_has_stopped(behind_s):
    ledger = Ledger(lambda: 0.0)
    ledger.add(Listen("0a1b2c3d", "proxy", 1, (), OPENED_AT, "la", 1, None, None))
    assert may_yet_be_saved(ledger, Span(OPENED_AT, OPENED_AT + 300), OPENED_AT + 60, OPENED_AT + 600 - behind_s)
