"""A gateway with an old roster lets no revoked node hear the room, though the archive and its witnesses are off."""

import asyncio
from base64 import b64encode
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.devices.keys import RosterFile
from micmesh.gateway.api import fleet
from micmesh.gateway.archived_roster import exchange_removals
from micmesh.gateway.registrar import Registrar
from micmesh.orders.facts import ROOM, Note
from micmesh.orders.ledger import Ledger
from micmesh.protocol.security.identity import Identity
from micmesh.protocol.security.keyring import Keyring
from micmesh.protocol.security.roster import Roster
from micmesh.web.server import http_protocol
from tests.gateway.scripted_room import ScriptedRoom, free_access
from tests.ports import listening
from tests.trust.test_enrolment import Lobby, hears, name_of


@pytest.mark.parametrize("is_let_in_again", [False, True])
def test_the_ledger_brings_a_revocation_that_the_gateway_and_its_nodes_lack(is_let_in_again):
    venue, ledger = Lobby(), Ledger(float)
    aspen, asleep, _ = venue.gateway("aspen"), venue.node("asleep"), venue.node("stolen")
    venue.approve_all(aspen)
    backup, thief = aspen.signed_roster, Keyring(Identity(b"stolen"), aspen.roster)
    del venue.stations["asleep"]
    aspen.remove(name_of("stolen"), venue.now_s)
    exchange_removals(aspen, ledger, set(), venue.now_s)
    ledger.add(Note(ROOM, f"removed/{name_of('asleep')}/9", 0, b"forged"))
    if is_let_in_again:
        aspen.approve([(Identity(b"stolen").public_key, "stolen")], venue.now_s)
        backup = aspen.signed_roster
    del venue.stations["stolen"]
    aspen, asleep = venue.gateway("aspen", backup), venue.node("asleep", asleep.signed_roster)
    exchange_removals(aspen, ledger, set(), venue.now_s)
    venue.run(15)
    assert {it.name for it in aspen.roster.members} == {"asleep", *["stolen"] * is_let_in_again}
    assert hears(aspen._keys, *asleep.seat) and not hears(thief, *asleep.seat)


def test_with_no_archive_an_approval_is_refused_and_a_revocation_stands_unconfirmed(tmp_path, monkeypatch):
    async def story():
        async with http_protocol(api.routes(), access := free_access()) as protocol, listening(protocol, access):
            client, path = Client(access.url), ("rooms", "aspen", "fleet")
            with pytest.raises(InputError, match="nothing was done"):
                await client.request("POST", *path, body={"nodes": [node]})
            assert not registrar.roster.members
            archived.return_value = True
            await client.request("POST", *path, body={"nodes": [node]})
            archived.return_value = False
            with pytest.raises(InputError, match="is in force"):
                await client.request("DELETE", *path, name_of("new"))
            assert [*registrar.roster.removals] == [name_of("new")]

    monkeypatch.setattr(fleet, "HELLO_EVERY_S", -1)
    node = {"name": "new", "public_key": b64encode(Identity(b"new").public_key).decode()}
    identity, archived = Identity(b"aspen"), AsyncMock(return_value=False)
    registrar = Registrar(Keyring(identity, Roster("aspen", identity.public_key, 0, b"")), Random(0))
    lobby = fleet.Lobby(Mock(), RosterFile(tmp_path / "key"))
    api = fleet.FleetApi(registrar, lobby, ScriptedRoom().monitor, lambda: 1000.0, archived)
    asyncio.run(story())
