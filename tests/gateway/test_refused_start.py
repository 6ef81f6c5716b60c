"""A removed room's gateway gets nothing from the archive. It must still start, to tell its nodes what expires."""

import asyncio

import pytest

from micmesh.archive.servers import gateway_token
from micmesh.archive.stores import Servers
from micmesh.commands.gateway import _try_archive
from micmesh.common import InputError
from tests.archive.servers import TOKEN
from tests.archive.tiered import TieredServers, record


@pytest.mark.slow
def test_a_removed_rooms_gateway_starts_with_no_rights_and_a_wrong_token_still_fails(tmp_path):
    token = gateway_token(TOKEN, "fir")
    with TieredServers(tmp_path) as servers:
        record(servers.urls, seconds=1, token=token)
        servers.options = ["--rooms", "oak"]
        for index in range(3):
            servers.kill(index)
        asyncio.run(servers.restart(0, 1, 2))
        asyncio.run(_try_archive(servers.urls, "fir", token))
        with pytest.raises(InputError, match="takes no gateway of this room"):
            asyncio.run(Servers(servers.urls, token).summary("fir"))
        with pytest.raises(InputError, match="refuses the token"):
            asyncio.run(_try_archive(servers.urls, "fir", gateway_token("mistyped", "fir")))
