"""OT5: a meeting whose sound the archive has lost has no whole transcript, and no search over it is whole."""

import asyncio
import time
from pathlib import Path

import pytest

from micmesh.archive.stores import Servers
from micmesh.client import Client
from micmesh.orders.takes import take_of
from micmesh.orders.tracked import tracked_note
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy
from tests.proxy.talking_venue import SECRET, eventually, hall, servers
from tests.proxy.test_unsaved_meetings import LATEST, url

__all__ = ["hall", "servers", "url"]


@pytest.mark.slow
def test_its_transcript_is_lacking_and_a_search_is_not_whole(url: str, tmp_path: Path) -> None:
    """Its gateway stores its sound elsewhere, so the proxy's archive gets only the orders, as after a restore."""

    async def story() -> None:
        room, inner, outer = ScriptedRoom(now=time.time()).on_the_wall_clock(), free_access(), free_access()
        settings = {"archive_urls": [url], "recogniser": "tests.proxy.recognisers:Stopwatch", "state": tmp_path / "s"}
        async with proxy({"aspen": inner.url}, outer, lab_opens_at=None, **settings), room.serving(inner):
            client, opening = Client(outer.url), {"title": "Board", "retention_days": 1}
            meeting = await eventually(lambda: client.request("POST", *LATEST[:-1], body=opening))
            room.now = time.time()
            room.begin(stream := room.id_for("701"))
            room.ledger.add(tracked_note(meeting["id"], take_of(stream)))
            room.advance(48)
            room.end(stream)
            room.store()
            await asyncio.sleep(room.now - time.time())
            await client.request("POST", *LATEST, "close")

            async def judged() -> dict | None:
                answer = await client.request("GET", *LATEST, "transcript")
                return answer if answer["whole"] or answer["lacking"] else None

            answer = await eventually(judged)
            assert answer["lacking"] and not answer["whole"]
            assert not (await client.request("GET", "transcripts", q="word"))["whole"]

    asyncio.run(story())


def lose_the_lines(monkeypatch: pytest.MonkeyPatch) -> None:
    """Until a proxy stores some again."""
    read, add, added = Servers.texts, Servers.add_texts, []

    async def texts(*arguments):
        return await read(*arguments) if added else []

    async def add_texts(archive, room, new):
        added.extend(new)
        return await add(archive, room, new)

    monkeypatch.setattr(Servers, "texts", texts)
    monkeypatch.setattr(Servers, "add_texts", add_texts)


@pytest.mark.slow
@pytest.mark.parametrize("keeps_its_index", [True, False])
def test_a_search_does_not_trust_the_note_that_lost_lines_were_whole(hall, tmp_path, monkeypatch, keeps_its_index):
    async def story() -> None:
        async def search() -> dict | None:
            answer = await client.request("GET", "transcripts", q=word)
            return answer if answer["whole"] else None

        async with hall.running():
            async with hall.proxy(state=tmp_path) as url:
                await hall.open(client := Client(url, SECRET))
                await hall.say("701")
                await hall.close(client)
                word = (await hall.transcript(client))[0]["text"].split()[0]
                assert (await eventually(search))["meetings"]
                await client.request("PATCH", *hall.meeting, body={"title": "So all its notes are on the disk"})
            lose_the_lines(monkeypatch)
            if not keeps_its_index:
                (tmp_path / "words.sqlite").unlink()
            async with hall.proxy(state=tmp_path) as url:
                client = Client(url, SECRET)
                assert (await eventually(search))["meetings"]

    asyncio.run(story())
