"""A gateway that hears too few nodes, or a proxy that has stood still, may have missed what another was told."""

import asyncio
import time

import pytest

from micmesh.client import Client, UnconfirmedError
from micmesh.common import InputError
from micmesh.orders.giver import Giver
from tests.gateway.scripted_room import free_access, live_room, proxy, venue
from tests.proxy.test_meetings import CURRENT, archive, opening

__all__ = ["archive"]


def test_a_second_mute_is_not_confirmed_on_the_nodes_word_for_the_first(archive):
    async def story():
        async with venue(room := live_room(), lab_opens_at=None) as access:
            await opening(client := Client(access.url))
            for _ in range(2):
                assert (await client.request("POST", *CURRENT, "mute"))["confirmed"]
            room.deaf_nodes = {it.node for it in room.listening.members}
            assert not (await client.request("POST", *CURRENT, "mute"))["confirmed"]

    asyncio.run(story())


@pytest.mark.parametrize("hears_the_nodes", [True, False])
def test_only_a_leader_that_hears_most_nodes_can_say_alone_that_no_meeting_is_open(archive, hears_the_nodes):
    async def story():
        room, inner, silent, outer = live_room(), free_access(), free_access(), free_access()
        room.orders.nodes_in_reach = lambda _: len(room.listening.members) * hears_the_nodes
        async with room.serving(inner), proxy({"aspen": f"{inner.url},{silent.url}"}, outer, lab_opens_at=None):
            with pytest.raises(InputError) as raised:
                await Client(outer.url).request("POST", *CURRENT, "mute")
            assert isinstance(raised.value, UnconfirmedError) != hears_the_nodes

    asyncio.run(story())


@pytest.mark.slow
def test_an_unmute_that_waited_at_a_frozen_proxy_does_not_undo_a_mute_of_that_time(archive):
    async def story():
        async with venue(room := live_room(), lab_opens_at=None) as access:
            await opening(client := Client(access.url))
            id = (await client.request("POST", *CURRENT, "mute"))["id"]
            time.sleep(1)
            Giver(room.ledger, "another", time.time).stop(room.ledger.meeting(id), closes=False)
            time.sleep(1)
            with pytest.raises(InputError, match="told to stop"):
                await client.request("POST", *CURRENT, "unmute")
            await asyncio.sleep(2.1)
            assert (await client.request("POST", *CURRENT, "unmute"))["state"] == "open"

    asyncio.run(story())
