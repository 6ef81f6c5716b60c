"""A caption that ends just before a mute which its gateway obeyed at once."""

import asyncio

import pytest

from micmesh.proxy.captions.board import CaptionBoard
from micmesh.proxy.meetings.hidden import hidden_in
from tests.proxy.recognisers import spoken
from tests.proxy.virtual_venue import VirtualVenue

pytestmark = pytest.mark.virtual


@pytest.mark.slow
@pytest.mark.parametrize("is_replaced", [False, True])
def test_it_stays_on_the_screens_whether_or_not_the_gateway_is_replaced(tmp_path, is_replaced):
    async def story():
        await venue.start_the_proxy()
        await venue.open()
        await venue.speak("701")
        board, now = CaptionBoard(), venue.clock("gateway")
        board.add(spoken(now - 2, now - 0.05, "701", "for the minutes", True))
        for order in ("mute", "unmute"):
            await venue.switch(order)
            await asyncio.sleep(5)
        await asyncio.sleep(2000)  # an old order is dated less exactly
        if is_replaced:
            venue.replace_the_gateway(forgets=False)
        await venue.speak("702")
        board.hidden = hidden_in(venue.orders, meeting := venue.orders.current)
        board.tick(meeting)
        return board.snapshot()

    venue = VirtualVenue(tmp_path)
    assert b"for the minutes" in venue.play(story)
