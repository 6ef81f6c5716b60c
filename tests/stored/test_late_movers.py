"""`micmesh upgrade` asks the movers just after a room's conversion, until which they keep hanging up."""

import asyncio
from collections import Counter

import pytest

from micmesh.archive.nats_replica import NatsReplica
from micmesh.common import InputError
from micmesh.upgrade.moving import move_to_the_stores
from tests.archive.servers import TOKEN
from tests.archive.tiered import TieredServers, record


@pytest.fixture
def servers(tmp_path):
    with TieredServers(tmp_path) as servers:
        record(servers.urls, seconds=3)
        yield servers


def test_a_mover_that_has_yet_to_connect_is_waited_for(servers, monkeypatch):
    ask, asked = NatsReplica.ask_mover, Counter()

    async def late(replica, request):
        asked[replica.name] += 1
        return await ask(replica, request) if asked[replica.name] > 3 else None

    monkeypatch.setattr(NatsReplica, "ask_mover", late)
    asyncio.run(move_to_the_stores(servers.urls, TOKEN, "fir", print))
    assert any(hot := servers.hot_pages())
    assert [bool(servers.objects(it)) for it in range(3)] == [bool(it) for it in hot]


@pytest.mark.slow
def test_a_mover_that_never_answers_is_named(servers, monkeypatch):
    monkeypatch.setattr(NatsReplica, "ask_mover", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr("micmesh.upgrade.moving._ANSWERS_WITHIN_S", 0.3)
    with pytest.raises(InputError, match=r"at nats://.*, the mover does not answer"):
        asyncio.run(move_to_the_stores(servers.urls, TOKEN, "fir", print))
