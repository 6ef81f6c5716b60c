"""A listener that stays connected into the next meeting loses no frame at a takeover, whatever its token (TN1)."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

import aiohttp
import pytest

from micmesh.client import Client
from micmesh.events import Event, Frame, Gap, from_message
from micmesh.proxy.access import tokens
from tests.gateway.scripted_room import free_access, proxy, until_connected
from tests.patience import PatientClient
from tests.proxy.test_splice import LIVE, Pair, _patient, places, read_until  # noqa: F401

SECRET = "the secret of a venue with a standby"
MEETINGS = "rooms", "aspen", "meetings"
ROLES = "audio", "operate", "archive", "staff", "owner"


@asynccontextmanager
async def pair_with_a_secret() -> AsyncIterator[tuple[Pair, Client, aiohttp.ClientSession]]:
    """Yields the gateways, the owner's client, and a session. No meeting is open."""
    async with asyncio.timeout(120), AsyncExitStack() as stack:
        await (gateways := Pair(stack)).start()
        urls, outer = ",".join(place.url for place in gateways.places), free_access(SECRET)
        async with proxy({"aspen": urls}, outer, lab_opens_at=None), aiohttp.ClientSession(outer.url) as session:
            yield gateways, PatientClient(outer.url, SECRET), session


async def open_a_meeting(owner: Client) -> None:
    await owner.request("POST", *MEETINGS, body={"title": "Board", "retention_days": 1})


@pytest.mark.slow
@pytest.mark.parametrize("comes_after_the_close", [False, True])
def test_each_role_gets_the_frames_around_a_takeover_in_the_next_meeting(comes_after_the_close: bool) -> None:
    async def story() -> None:
        async with pair_with_a_secret() as (gateways, owner, session):
            room = gateways.room
            await open_a_meeting(owner)
            if comes_after_the_close:
                await owner.request("POST", *MEETINGS, "latest", "close")
            sockets = {}
            for role in ROLES:
                token = (await owner.request("POST", "tokens", body={"who": role, "role": role}))["token"]
                sockets[role] = await session.ws_connect(f"{LIVE}?token={token}")
            await until_connected(room, len(ROLES))
            if not comes_after_the_close:
                await owner.request("POST", *MEETINGS, "latest", "close")
            await open_a_meeting(owner)

            room.now = time.time()
            room.begin(room.id_for(1))
            room.advance(2)
            heard = {role: list[Event]() for role in ROLES}
            for role, events in heard.items():
                await read_until(sockets[role], events, lambda events=events: bool(places(events, Frame)))
            await asyncio.sleep(room.now + 0.5 - time.time())  # so that the next frames are from before the splice
            await gateways.take_over(dies=True, missed=3)
            room.advance(2)
            room.close()
            for role, events in heard.items():
                events += [from_message(message.data) async for message in sockets[role]]

        for role, events in heard.items():
            assert places(events, Frame) == places(room.history, Frame), role
            assert not any(isinstance(event, Gap) for event in events), role

    asyncio.run(story())


@pytest.mark.slow
def test_a_listener_that_comes_in_the_next_meeting_gets_nothing_of_the_last_across_a_takeover() -> None:
    async def story() -> None:
        async with pair_with_a_secret() as (gateways, owner, session):
            room = gateways.room
            token = tokens.issue(SECRET, "desk", "audio", "aspen", 600)
            for talker in 1, 2:
                await open_a_meeting(owner)
                room.now = time.time()
                room.begin(stream := room.id_for(talker))
                room.advance(4)
                await asyncio.sleep(room.now + 0.5 - time.time())
                if talker == 1:
                    room.end(stream)
                    await owner.request("POST", *MEETINGS, "latest", "close")
            await gateways.take_over(dies=True)
            room.advance(2)
            socket = await session.ws_connect(f"{LIVE}?from=&since=0&token={token}")
            room.close()
            events = [from_message(message.data) async for message in socket]

        assert {stream.partition("-")[0] for stream in places(events, Frame)} == {"2"}

    asyncio.run(story())
