"""A token for every room stays small, however many rooms there are (QL2)."""

import asyncio

import pytest
from msgspec.structs import replace

from micmesh.client import Client
from micmesh.proxy.access import tokens
from micmesh.proxy.access.tokens import EVERY_ROOM, UNKNOWN_LEAD_S, Grant
from tests.gateway.scripted_room import free_access, proxy
from tests.proxy.test_access import SECRET


@pytest.mark.slow
def test_a_venue_of_many_rooms_makes_a_token_for_them_all():
    rooms = [f"Конференц-зал-{number}" for number in range(30)]

    async def story():
        async with proxy(dict.fromkeys(rooms, "http://127.0.0.1:1"), access := free_access(SECRET), lab_opens_at=None):
            return await Client(access.url, SECRET).request("POST", "tokens", body={"who": "AV", "role": "audio"})

    grant = tokens.read(SECRET, asyncio.run(story())["token"])
    assert {grant.lead_s(room, 0.0) for room in rooms} == {UNKNOWN_LEAD_S}


def test_no_room_that_a_token_leaves_out_counts_from_before_its_issue():
    leads_s = tuple((f"room-{number}", number / 10 - 20) for number in range(500))
    grant = Grant("AV", "audio", EVERY_ROOM, 0.0, 1, "0" * 12, ahead_s=tokens.shortened(leads_s))
    assert len(tokens.signed(SECRET, grant)) < 1000
    assert all(grant.lead_s(room, 0.0) >= lead_s for room, lead_s in leads_s)
    assert tokens.shortened(leads_s[:10]) == leads_s[:10]


def test_many_rooms_that_are_switched_off_cost_the_others_no_sound() -> None:
    """QL9: an unknown lead is the greatest, so those filled the token, and every other room got it too."""
    off = [(f"room-{number}", tokens.UNKNOWN_LEAD_S) for number in range(25)]
    leads_s = (*off, ("aspen", 0.25), ("birch", -3.0))
    grant = replace(tokens.new_grant("AV desk", "audio", "*", 60), ahead_s=tokens.shortened(leads_s))
    assert len(grant.ahead_s) < len(leads_s)
    assert [(room, grant.lead_s(room, 0.0)) for room, _ in leads_s] == [*leads_s]
