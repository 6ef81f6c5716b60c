"""Nothing is called whole of a meeting in which some of the microphones' sound could not be had (UC7)."""

import asyncio
import json
import subprocess
import time
from io import BytesIO
from pathlib import Path
from zipfile import ZipFile

import pytest

from micmesh.client import Client
from micmesh.orders.facts import Unheard
from micmesh.proxy.programs import MICMESH
from tests.gateway.scripted_room import ScriptedRoom, free_access, proxy
from tests.proxy.test_unsaved_meetings import LATEST, is_exported_whole, save_a_phrase, transcript, url  # noqa: F401


@pytest.mark.slow
def test_the_export_and_the_transcript_tell_of_a_gap(url: str, tmp_path: Path) -> None:  # noqa: F811
    async def story() -> None:
        room, inner, outer = ScriptedRoom(now=time.time() - 60).on_the_wall_clock(), free_access(), free_access()
        settings = {"archive_urls": [url], "recogniser": "tests.proxy.recognisers:Stopwatch", "state": tmp_path / "s"}
        await save_a_phrase(room, "701", url)
        async with proxy({"aspen": inner.url}, outer, lab_opens_at=time.time() - 120, **settings), room.serving(inner):
            client = Client(outer.url)
            while not room.listening.state.label:
                await asyncio.sleep(0.01)
            meeting = await client.request("POST", *LATEST, "close")
            await transcript(client, 1, whole=True)
            assert await is_exported_whole(client)
            closed_at = meeting["closed_at"]
            room.ledger.add(Unheard(meeting["id"], room.orders.term, closed_at - 40, closed_at - 30))
            async with asyncio.timeout(30):
                while (answer := await client.request("GET", *LATEST, "transcript"))["whole"]:
                    await asyncio.sleep(0.1)
            assert answer["lacking"] and answer["lines"]
            await client.download(file := BytesIO(), *LATEST, "export")
            with ZipFile(file) as packed:
                files = {Path(it).name: packed.read(it) for it in packed.namelist()}
            assert not json.loads(files["export.json"])["whole"] and files["MISSING.txt"].startswith(b"GAP: ")
            words = [*MICMESH, "archive", "export", url, "aspen", "--out", str(tmp_path / "out"), "--streams-only"]
            ran = await asyncio.to_thread(subprocess.run, words, capture_output=True, text=True)
            assert ran.returncode == 1 and "GAP: " in ran.stdout

    asyncio.run(story())
