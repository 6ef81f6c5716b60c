"""Staff mark a node as off, through the proxy. tests/node/test_muting.py has a real node that comes back."""

import asyncio

import pytest

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Sketches
from tests.gateway.scripted_room import ScriptedRoom, venue

ASPEN = "rooms", "aspen"


def test_a_mute_is_confirmed_only_while_the_silent_node_is_marked_as_off() -> None:
    async def story() -> None:
        async with venue(room := ScriptedRoom()) as access:
            room.deaf_nodes, client = {4}, Client(access.url)
            for node in (0, 1, 2, 3, 5):
                room.monitor.receive(Heard(node, Sketches(0, (), 0, 0, 0), room.now))
            prints = [it["fingerprint"] for it in (await client.request("GET", *ASPEN, "fleet"))["members"]]

            async def is_confirmed() -> bool:
                return (await client.request("POST", *ASPEN, "meetings", "current", "mute"))["confirmed"]

            assert not await is_confirmed()
            with pytest.raises(InputError, match="node-3 was heard a moment ago"):
                await client.request("PUT", *ASPEN, "fleet", prints[3], "off")
            fleet = await client.request("PUT", *ASPEN, "fleet", prints[4], "off")
            assert [it["node"] for it in fleet["members"] if it["off"]] == [4] and await is_confirmed()
            assert "nodes_missing" not in (await client.request("GET", *ASPEN, "status"))["alarms"]
            await client.request("DELETE", *ASPEN, "fleet", prints[4], "off")
            assert not await is_confirmed()

    asyncio.run(story())
