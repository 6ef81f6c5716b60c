"""Keepers erase what the room's retention has destroyed, whatever its stream's id."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from micmesh.gateway.replication.erasure import ErasureBroadcast
from micmesh.orders.facts import ROOM, Horizon
from micmesh.orders.ledger import Ledger
from micmesh.orders.takes import take_of
from micmesh.orders.verdict import Verdicts
from micmesh.protocol import wal_records
from tests.node.test_keeper import STREAM, Bench, record


@pytest.mark.parametrize("stream", ["7", "7-a", STREAM], ids=["no term", "no label", "both"])
def test_a_keeper_erases_expired_frames(stream):
    (ledger := Ledger(lambda: 0.0)).add(Horizon(ROOM, take_of(stream), 50.5))
    orders, link = Mock(ledger=ledger, verdicts=Verdicts(ledger), spans=[], term=1), Mock()
    ErasureBroadcast(link, Mock(), orders).step(60.0)
    expired, kept = (replace(record(seq), stream=stream) for seq in range(2))
    (keeper := Bench()).replicate(expired, kept)
    keeper.sync()
    keeper.tell(link.send.call_args.args[1])
    keeper.sync()
    assert [it for data in keeper.files.values() for it in wal_records.parse(data)] == [kept]
