"""A client is told that nothing was done to a room's nodes or phones only if that is so."""

import asyncio
from itertools import count
from random import Random
from unittest.mock import Mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from micmesh.client import Client, UnconfirmedError
from micmesh.common import InputError
from micmesh.gateway.api.fleet import FleetApi, Lobby
from micmesh.gateway.registrar import Registrar
from micmesh.phones.table import Table
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.security.identity import fingerprint
from micmesh.web.access import UnfinishedError
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy
from tests.protocol.bare_link import keys_of


def test_a_change_of_the_roster_that_no_disk_takes_is_said_to_stand():
    registrar, lobby = Registrar(keys_of(GATEWAY_ID), Random(0)), Lobby(Mock(), Mock(**{"keep.side_effect": OSError}))
    node, api = (
        fingerprint(registrar.roster.members[0].public_key),
        FleetApi(registrar, lobby, Mock(), count(0, 60).__next__),
    )
    with pytest.raises(UnfinishedError):
        asyncio.run(api._change(Mock(), lambda now: registrar.remove(node, now)))


def test_a_change_of_the_phones_that_no_disk_takes_is_said_to_stand(tmp_path, monkeypatch):
    table = Table(tmp_path / "devices.json", Mock(), Mock())
    monkeypatch.setattr("micmesh.durable.replace_file", Mock(side_effect=OSError))
    with pytest.raises(UnfinishedError):
        asyncio.run(table.save())


@pytest.mark.parametrize("resource", ["fleet", "devices"])
def test_a_change_may_stand_if_its_server_dies_before_it_answers(resource):
    async def die(request):
        request.transport.abort()
        return web.Response()

    async def story():
        (app := web.Application()).router.add_delete("/{path:.*}", die)
        async with Server(app) as server:
            urls = {"aspen": str(server.make_url(""))}
            async with proxy(urls, access := free_access(), bridges=urls):
                with pytest.raises(UnconfirmedError) as unanswered:
                    await Client(access.url).request("DELETE", "rooms", "aspen", resource, "ab")
                await server.close()
                with pytest.raises(InputError) as refused:
                    await Client(access.url).request("DELETE", "rooms", "aspen", resource, "ab")
        assert not unanswered.value.stands and not isinstance(refused.value, UnconfirmedError)

    asyncio.run(story())


def test_an_approval_is_not_made_again_by_a_gateway_that_has_restarted(monkeypatch):
    async def approve(*_):
        approvals.append(None)
        return web.json_response({})

    async def story():
        room, inner = ScriptedRoom().on_the_wall_clock(), free_access()
        for _ in range(2):  # each time with another proxy too
            async with room.serving(inner), proxy({"aspen": inner.url}, outer := free_access()):
                url = f"{outer.url}/v1/rooms/aspen/fleet"
                async with aiohttp.request("POST", url, json={}, headers={"Idempotency-Key": "a"}) as answer:
                    assert answer.ok

    approvals = []
    monkeypatch.setattr(FleetApi, "_approve", approve)
    asyncio.run(story())
    assert len(approvals) == 1
