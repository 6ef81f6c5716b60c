"""A request to add a device that is repeated under its key adds one (QL8)."""

import asyncio
from unittest.mock import Mock

from aiohttp import web
from aiohttp.test_utils import TestClient as Client
from aiohttp.test_utils import TestServer as Server
from yarl import URL

from micmesh.common import IDEMPOTENCY_KEY
from micmesh.phones.server import _OperatorApi
from micmesh.phones.table import Table


def test_a_repeat_gets_the_same_device_and_token(tmp_path):
    async def story():
        async def add(key):
            answer = await client.post("/v1/rooms/main/devices", json={"name": "Desk"}, headers={IDEMPOTENCY_KEY: key})
            return answer.status, (await answer.json())["token"]

        table = Table(tmp_path / "devices.json", Mock(), Mock())
        (app := web.Application()).add_routes(_OperatorApi(table, "main", URL, False).routes())
        async with Client(Server(app)) as client:
            first, repeat, other = [await add(key) for key in ("one", "one", "two")]
        assert first[0] == 201 and first == repeat != other and len(table.devices) == 2

    asyncio.run(story())
