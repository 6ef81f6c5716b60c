"""A scripted room whose sound goes to three real archive servers with stores. A talker says 3 s in every 4.096."""

import asyncio
import json
import time
from contextlib import aclosing, asynccontextmanager, suppress
from itertools import count
from pathlib import Path

import aiohttp
import pytest

from micmesh import vital
from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.tiers.opening import open_keys
from micmesh.common import InputError
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.proxy.meetings import archive_reader
from micmesh.proxy.transcripts.lines import Line, unpacked
from tests.archive.memory_store import texts_in
from tests.archive.servers import write_all
from tests.archive.tiered import TieredServers
from tests.gateway.scripted_room import free_access, live_room, proxy

SECRET = "the secret of a venue with transcripts"
RECOGNISER = "tests.proxy.recognisers:Stopwatch"
PHRASE_S = 64 * SLOT_S
_ROOMS = [f"hall{number}" for number in range(12)]


@pytest.fixture(scope="module")
def servers(tmp_path_factory):
    with TieredServers(tmp_path_factory.mktemp("archive"), "--rooms", ",".join(_ROOMS)) as it:
        it.unused_rooms = iter(_ROOMS)
        yield it


@pytest.fixture
def hall(servers, monkeypatch):
    monkeypatch.chdir(Path(__file__).parents[2])  # where a child process finds the recogniser
    for name in ("server._RECOGNISER_NICENESS", "meetings.exporting._NICENESS"):  # or a busy machine starves them
        monkeypatch.setattr(f"micmesh.proxy.{name}", 0)
    monkeypatch.setitem(archive_reader._NICENESS, "transcript", 0)
    return Hall(servers)


async def eventually(ask):
    """The first true answer. A refusal counts as none."""
    async with asyncio.timeout(150):
        while True:
            with suppress(InputError):
                if it := (await it if asyncio.iscoroutine(it := ask()) else it):
                    return it
            await asyncio.sleep(0.1)


class Hall:
    def __init__(self, servers):
        self.servers, self.name = servers, next(servers.unused_rooms)
        self.room, self.gateway = live_room(self.name), free_access(SECRET)
        self.meeting = "rooms", self.name, "meetings", "latest"

    @asynccontextmanager
    async def running(self):
        archive = RoomArchive(self.servers.urls, self.name, self.servers.token, orders=self.room.ledger)
        async with (
            self.room.serving(self.gateway),
            aclosing(archive),
            vital.alongside(self._talk(), self._save(archive)),
        ):
            yield

    @asynccontextmanager
    async def proxy(self, **settings):
        archive = {"archive_urls": self.servers.urls, "archive_token": self.servers.token}
        settings = {"recogniser": RECOGNISER, "lab_opens_at": None, **archive, **settings}
        async with proxy({self.name: self.gateway.url}, access := free_access(SECRET), **settings):
            yield access.url

    async def open(self, client, **settings):
        body = {"title": "Board", "retention_days": 30, **settings}
        self.meeting = *self.meeting[:-1], (await client.request("POST", *self.meeting[:-1], body=body))["id"]
        await self.wait(8)

    async def say(self, *talkers):
        """Each has a phrase, and begins a second after the one before."""
        for step, talker in sorted((16 * place + end, it) for place, it in enumerate(talkers) for end in (0, 49)):
            self._script.append((self._slot + 1 + step, talker))
        await eventually(lambda: not self._script)
        await self.wait(4)

    async def wait(self, slots):
        until = max(self.room.now, time.time()) + slots * SLOT_S
        await eventually(lambda: self.room.now >= until)

    async def close(self, client):
        await eventually(lambda: not self.room.requests)
        await client.request("POST", *self.meeting, "close")

    async def transcript(self, client):
        async def whole():
            it = await client.request("GET", *self.meeting, "transcript", details="")
            return it["whole"] and it

        return (await eventually(whole))["details"]

    def on_disk(self, *indices):
        """The words of every line and correction in the servers' files."""
        found = []
        for index in indices or range(3):
            with suppress(FileNotFoundError):  # it has just been replaced
                paths = self.servers.disk(index).glob(f"store/{self.name}/*/text_*")
                objects = {"/".join(it.parts[-3:]): it.read_bytes() for it in paths if "." not in it.name}
                found += map(unpacked, texts_in(open_keys(self.servers.disk(index), self.servers.token), objects))
                continue
            return self.on_disk(*indices)
        return {(it.stream.partition("-")[0], it.text) if isinstance(it, Line) else it.value for it in found} - {
            ("", "")
        }

    async def _talk(self):
        self._script, speaking = [], set()
        for self._slot in count():
            while self._script and self._script[0][0] <= self._slot:
                talker = self._script.pop(0)[1]
                self.room.end(talker) if talker in speaking else self.room.begin(self.room.id_for(talker))
                speaking ^= {talker}
            self.room.advance()
            await asyncio.sleep(self.room.now - time.time())

    async def _save(self, archive):
        while True:
            requests = self.room.requests[:]
            await write_all(archive, requests or [Request(self.room._term)])
            del self.room.requests[: len(requests)]
            await asyncio.sleep(0.25)


class Screen:
    """It follows a feed as docs/reference/live-api.md says, and moves on to the next proxy when it loses one."""

    def __init__(self, room, *urls, token=SECRET):
        self.lines, self.drafted_at = [], 0
        self._urls = [f"{it}/v1/rooms/{room}/captions?token={token}" for it in urls]

    async def follow(self):
        for url in self._urls:
            async with aiohttp.ClientSession() as session, session.ws_connect(url) as feed:
                async for it in feed:
                    message = json.loads(it.data)
                    self.drafted_at = (
                        time.time() if message.get("drafts") and "reset" not in message else self.drafted_at
                    )
                    self.lines = self.lines * ("reset" not in message) + [
                        it for it in message.get("lines", []) if it[2]
                    ]
                    for old, new in message.get("revised", []):
                        self.lines[self.lines.index(old)] = new
