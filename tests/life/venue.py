"""The proxy's real meetings, reconciler, eraser and endpoints, and `micmesh archive`, around one room."""

import argparse
import asyncio
import io
import json
import math
import shutil
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import contextmanager, redirect_stderr, redirect_stdout, suppress
from functools import partial
from pathlib import Path
from random import Random
from types import SimpleNamespace
from typing import Any, NamedTuple
from unittest.mock import Mock, patch

import aiohttp
from yarl import URL

from micmesh.archive import spans
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.stores import Servers
from micmesh.commands import archive as archive_command
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.proxy import archive_reader
from micmesh.proxy.gateways import Gateways
from micmesh.proxy.meeting_api import MeetingApi
from micmesh.proxy.meetings import Meetings, read_meeting
from micmesh.proxy.reconciler import Reconciler
from micmesh.tombstones import Tombstone
from micmesh.web.access import RefusalError
from tests.life.disks import Connection, Key, Server
from tests.life.ledger import TOLD_WITHIN_S, Ledger, Order
from tests.life.machines import ROOM, SERVERS, Api, Machines, end, on
from tests.life.room import Room

_HOP_S = 0.002
_WATCH_EVERY_S = 0.25


class Backup(NamedTuple):
    at_s: float
    files: dict[Path, bytes]
    orders: frozenset[Order]


class _Gateways(Gateways):
    def __init__(self, room: Room) -> None:
        super().__init__({ROOM: "http://gateway"}, None, Mock())
        self._room = room

    async def _exchange(
        self, method: str, room: str, url: URL, data: bytes | None, within: aiohttp.ClientTimeout
    ) -> tuple[int, bytes]:
        await asyncio.sleep(_HOP_S)
        if ("proxy", "gateway") in self._room.machines.cut:
            await asyncio.sleep(within.total or 0)
            raise TimeoutError
        if not self._room.gateway:
            raise aiohttp.ClientConnectionError
        answer = await self._room.gateway.api.ask(method, url, data)
        self._room.pass_on_the_order()
        return answer


class _Reader(archive_reader.ArchiveReader):
    async def _run(self, kind: Any, room: str, span: spans.Span, streams: Sequence[str]) -> AsyncIterator[bytes]:
        """The child's search for a talker's speech, in this process."""
        job = archive_reader._Job(kind, self._urls, None, room, span, streams)
        saved = spans.frames_to_search(archive_reader._servers(job), room, span)
        await archive_reader._find_speech(job, (frame async for frame, _ in saved))
        yield _PRINTED.pop()


_PRINTED: list[bytes] = []


class Venue:
    def __init__(self, folder: Path, machines: Machines, servers: list[Server], ledger: Ledger, seed: int) -> None:
        self.machines, self.servers, self.ledger = machines, servers, ledger
        self.backups: list[Backup] = []  # of the proxy's folder, at each change
        self.well_since_s = math.inf  # the proxy has reached a gateway, and could write to the archive
        self._folder = folder
        self._random = Random(seed)
        self._urls = [f"nats://{'127.0.0.1' if machines.is_one else it}:{n}" for n, it in enumerate(SERVERS, 1)]
        self._running: asyncio.Task[None] | None = None
        self._parser = argparse.ArgumentParser()
        archive_command.add_arguments(self._parser)
        self.room = Room(machines, ledger, self._urls, self._random)

    @contextmanager
    def wired(self) -> Iterator[None]:
        child = SimpleNamespace(stdout=SimpleNamespace(buffer=SimpleNamespace(write=_PRINTED.append)))
        with (
            patch("micmesh.archive.jetstream.NatsReplica", partial(Connection, self.machines, self.servers)),
            patch.object(RoomArchive.__init__, "__defaults__", (None, lambda: time.time())),
            patch("micmesh.proxy.meetings.write_through", self._write),
            patch("micmesh.proxy.ageing.write_through", self._write),
            patch("micmesh.proxy.archive_reader.sys", child),
            patch("secrets.token_hex", lambda size: self._random.randbytes(size).hex()),
        ):
            yield

    @property
    def has_a_proxy(self) -> bool:
        return self._running is not None

    async def watch(self) -> None:
        """Tells the oracle when the proxy could have written to the archive, whether or not it did."""
        since_s, proxy = math.inf, self._running
        while True:
            await asyncio.sleep(_WATCH_EVERY_S)
            now_s, writable = (
                self.machines.true_s,
                [it.is_on and not (it.is_silent or it.is_full) for it in self.servers],
            )
            could = proxy and proxy is self._running and sum(writable) > 1 and not self.machines.cut
            since_s, proxy = min(since_s, now_s) if could else math.inf, self._running
            self.well_since_s = min(self.well_since_s, now_s) if could and self.room.gateway else math.inf
            if now_s > since_s + TOLD_WITHIN_S:
                self.ledger.noted_s = now_s - TOLD_WITHIN_S

    async def start_the_proxy(self) -> None:
        async def start() -> None:
            self._meetings, gateways = Meetings(self._folder / "meetings"), _Gateways(self.room)
            reader = _Reader(self._urls, None, None)
            self._reconciler = Reconciler(self._meetings, gateways, Servers(self._urls, None), reader, Mock())
            self._meeting_api = MeetingApi(self._meetings, self._reconciler, gateways, 0)
            self._api = Api(self._meeting_api.routes())

        await self.stop_the_proxy()
        await on("proxy", start())
        self._running = on("proxy", self._reconciler.run())

    async def stop_the_proxy(self) -> None:
        running, self._running, self.well_since_s = self._running, None, math.inf
        await end(running)

    async def restore(self, backup: Backup) -> None:
        await self.stop_the_proxy()
        shutil.rmtree(self._folder)
        (self._folder / "meetings").mkdir(parents=True)
        for path, content in backup.files.items():
            path.write_bytes(content)
        self.ledger.roll_back(backup.orders)

    async def ask(self, method: str, path: str, body: object = None) -> tuple[int, Any]:
        """The status, and the JSON or the reason for refusing."""
        status, answer = await on("proxy", self._api.ask(method, URL(path), json.dumps(body).encode()))
        return status, json.loads(answer) if status < 300 else answer.decode()

    async def command(self, action: str, *words: str) -> tuple[int, str]:
        """The exit status of `micmesh archive` on the operator's machine, and why it refuses."""
        arguments = self._parser.parse_args([action, ",".join(self._urls), ROOM, *words])
        try:
            with redirect_stdout(io.StringIO()), redirect_stderr(io.StringIO()):
                return int(await arguments.action(Servers(self._urls, None), arguments)), ""
        except InputError as error:
            return 2, str(error)

    def doubted(self, meeting: str, doubt: str) -> tuple[Tombstone, bool] | None:
        """What a person must hear in order to settle it, and whether that is for its voice. The API has it in words."""
        doubts = (one for it in self._meetings.of(ROOM) if it.id == meeting for one in it.doubts)
        erasure = next((it.erasure for it in doubts if it.id == doubt), None)
        return (Tombstone(erasure.start, erasure.stop, erasure.stream), erasure.is_voice) if erasure else None

    async def read_live(self) -> set[Key]:
        """As the router serves a client: it connects, and then has the gateway told what to withhold."""
        gateway = self.room.gateway
        if not (gateway and self.has_a_proxy) or ("proxy", "gateway") in self.machines.cut:
            return set()
        is_briefed = await on("proxy", self._reconciler.brief(ROOM)) and gateway is self.room.gateway
        return await on("gateway", gateway.read_everything()) if is_briefed else set()

    async def read_export(self, meeting: str) -> set[Key]:
        """The frames from which the proxy would have its export made."""
        with suppress(RefusalError):
            await on("proxy", self._meeting_api.settle_for_reading(found := self._meetings.find(ROOM, meeting)))
            if (path := self._meetings.path_of(found)).exists():
                kept = read_meeting(path)
                return await on("proxy", self.read_archive(spans.Span(kept.opened_at, kept.heard_until)))
        return set()

    async def read_archive(self, span: spans.Span) -> set[Key]:
        """With the archive's own token."""
        read = list[Frame]()
        with suppress(InputError):
            async for frame, _ in spans.frames_of(Servers(self._urls, None, 0), ROOM, span, spans.Missing()):
                read.append(frame)
        return {(it.stream, it.seq) for it in read if it == self.ledger.sounds[it.stream, it.seq].frame}

    async def _write(self, path: Path, content: bytes) -> None:
        path.write_bytes(content)
        files = {it: it.read_bytes() for it in self._folder.rglob("*.json")}
        self.backups.append(Backup(self.machines.true_s, files, self.ledger.in_folder))
