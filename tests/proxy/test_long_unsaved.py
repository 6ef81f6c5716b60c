"""A meeting that stays `saving` raises an alarm, whatever the gateway thinks of it (RC1)."""

import asyncio

import pytest

from micmesh.client import Client
from micmesh.proxy.meetings import liaison
from tests.gateway.scripted_room import live_room, venue


@pytest.mark.slow
def test_the_status_names_a_meeting_that_is_saving_long_after_its_close(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(liaison, "_LONG_UNSAVED_S", 0.0)

    async def story() -> None:
        room = live_room()
        room.recent.may_recover_frames = lambda _: True
        async with venue(room) as access:
            client = Client(access.url)
            meeting = await client.request("POST", "rooms", "aspen", "meetings", "current", "close")
            while "saving_behind" not in (status := await client.status("aspen"))["alarms"]:
                await asyncio.sleep(0.1)
            assert meeting["id"] in status["troubles"][status["alarms"].index("saving_behind")]
            room.recent.may_recover_frames = lambda _: False
            while "saving_behind" in (await client.status("aspen"))["alarms"]:
                await asyncio.sleep(0.1)

    asyncio.run(asyncio.wait_for(story(), 30))
