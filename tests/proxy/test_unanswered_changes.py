"""Every change has one true line in the access log, also if the proxy dies before it has answered."""

import asyncio
import json
import shutil

from micmesh.client import Client
from micmesh.proxy.access.log import AccessLog
from micmesh.proxy.meetings.room import Room
from tests.gateway.scripted_room import free_access, live_room, proxy
from tests.proxy.knowledge import with_an_archive

MEETINGS = "rooms", "aspen", "meetings"


def deletions_after_two_starts(state):
    for _ in range(2):
        AccessLog(state / "access.jsonl")
    lines = map(json.loads, (state / "access.jsonl").read_text().splitlines())
    return [(it["meeting"], it["status"]) for it in lines if it["did"] == "delete"]


@with_an_archive
def test_a_deletion_is_logged_once_under_its_own_meeting_whenever_the_proxy_dies(tmp_path, monkeypatch):
    """The meeting is one that this proxy first hears of as it takes the order."""

    def delete(*arguments, delete=Room.delete):
        shutil.copytree(tmp_path / "state", tmp_path / "killed", ignore=shutil.ignore_patterns("*sqlite*", "*.draft"))
        delete(*arguments)

    async def story():
        gateway, first, second = free_access(), free_access(), free_access()
        async with (
            live_room().on_the_wall_clock().serving(gateway),
            proxy({"aspen": gateway.url}, first, lab_opens_at=None),
            proxy({"aspen": gateway.url}, second, lab_opens_at=None, state=tmp_path / "state"),
        ):
            for url in second.url, first.url:
                id = (await Client(url).request("POST", *MEETINGS, body={"title": "Board", "retention_days": 1}))["id"]
                await Client(url).request("POST", *MEETINGS, id, "close")
            await Client(second.url).request("DELETE", *MEETINGS, "latest")
        return id

    monkeypatch.setattr(Room, "delete", delete)
    id = asyncio.run(story())
    assert deletions_after_two_starts(tmp_path / "killed") == [(id, 499)]
    assert deletions_after_two_starts(tmp_path / "state") == [(id, 200)]
