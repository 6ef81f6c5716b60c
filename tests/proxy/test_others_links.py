"""Nobody keeps the use of a link that they were shown, once their own token is revoked."""

import asyncio

import pytest

from micmesh.client import Client
from micmesh.common import InputError
from tests.gateway.scripted_room import live_room, venue
from tests.proxy.knowledge import with_an_archive
from tests.proxy.talking_venue import SECRET

LINKS, MEETINGS = ("rooms", "aspen", "links"), ("rooms", "aspen", "meetings")


async def let_in(access, by, who, role):
    made = await by.request("POST", "tokens", body={"who": who, "role": role})
    return made["id"], Client(access.url, made["token"])


@with_an_archive
def test_a_rooms_link_is_shown_only_to_those_whose_revocation_ends_it():
    async def story():
        async with venue(live_room(), SECRET) as access:
            _, ada = await let_in(access, owner := Client(access.url, SECRET), "Ada", "owner")
            (_, ben), (_, cy) = [await let_in(access, ada, who, "staff") for who in ("Ben", "Cy")]
            for kind in "screen", "poster":
                made = (await ben.request("PUT", *LINKS, kind))["links"]
            for it in owner, ada, ben:
                assert (await it.request("GET", *LINKS))["links"] == made
            shown = (await cy.request("GET", *LINKS))["links"]
            assert shown["poster"] == made["poster"] and shown["screen"].keys() == {"made_by", "expires_at"}
            with pytest.raises(InputError, match="Ben has made"):
                await cy.request("PUT", *LINKS, "screen")

    asyncio.run(story())


@with_an_archive
def test_a_listed_copy_of_a_guests_link_ends_with_whoever_listed_it():
    async def story():
        async with venue(live_room(), SECRET) as access:
            cys_id, cy = await let_in(access, owner := Client(access.url, SECRET), "Cy", "staff")
            made = await owner.request("POST", *MEETINGS, "latest", "guests", body={"who": "The client"})
            (listed,) = (await cy.request("GET", *(path := (*MEETINGS, made["meeting"])), "guests"))["guests"]
            await Client(access.url, listed["token"]).request("GET", *path)
            await owner.request("DELETE", "tokens", cys_id)
            with pytest.raises(InputError, match="revoked"):
                await Client(access.url, listed["token"]).request("GET", *path)
            await Client(access.url, made["token"]).request("GET", *path)

    asyncio.run(story())
