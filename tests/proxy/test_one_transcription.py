"""A meeting that nobody captioned is transcribed once, whoever asks for it."""

import asyncio
import os
import time
from io import BytesIO
from pathlib import Path
from zipfile import ZipFile

import aiohttp
import pytest

from micmesh.client import Client
from tests.proxy.talking_venue import SECRET, hall, servers

__all__ = ["hall", "servers"]


class Witness:
    """A recogniser that notes each process in which it reads, and takes long enough for another to begin."""

    def transcribe(self, samples):
        with Path(os.environ["READERS"]).open("a") as file:
            print(os.getpid(), file=file)
        time.sleep(3)
        return "Good morning."


@pytest.mark.slow
def test_an_export_and_a_page_share_one_transcription(hall, tmp_path, monkeypatch):
    monkeypatch.setenv("READERS", str(readers := tmp_path / "readers"))

    async def export(url):
        address, headers = f"{url}/v1/{'/'.join(hall.meeting)}/export", {"Authorization": f"Bearer {SECRET}"}
        async with aiohttp.ClientSession() as session, session.get(address, headers=headers) as answer:
            assert answer.status == 200
            return ZipFile(BytesIO(await answer.read()))

    async def story():
        async with hall.running(), hall.proxy(recogniser=f"{__name__}:Witness") as url:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            return await asyncio.gather(export(url), hall.transcript(client))

    exported, lines = asyncio.run(story())
    (text,) = (name for name in exported.namelist() if name.endswith("transcript.txt"))
    assert b"Good morning." in exported.read(text) and [line["text"] for line in lines] == ["Good morning."]
    assert len(set(readers.read_text().split())) == 1
