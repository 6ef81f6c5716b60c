"""The revoked tokens and replaced codes that a gateway holds for the proxy, whose folder may be lost or restored."""

import asyncio
from contextlib import suppress
from pathlib import Path

import msgspec
from aiohttp import web

from micmesh import durable
from micmesh.common import MALFORMED
from micmesh.web.access import MOST_MEETINGS_HELD, MOST_REVOCATIONS_HELD, Withdrawn
from micmesh.web.server import json_response, read_json, require_room

_WRITTEN_WITHIN_S = 0.4  # the proxy is answered even if the disk is stuck


class Withdrawals:
    """It takes nothing back, so a proxy with an old folder can only add to them. With no `file` they are in memory."""

    def __init__(self, room: str, file: Path | None = None) -> None:
        self._room = room
        self._file = file
        self._held = Withdrawn()
        with suppress(OSError, *MALFORMED):  # the proxy tells them again
            self._held = msgspec.json.decode(file.read_bytes(), type=Withdrawn) if file else self._held
        self._on_disk = self._held
        self._writing: asyncio.Task[None] | None = None

    def routes(self) -> list[web.RouteDef]:
        return [web.put("/v1/rooms/{room}/withdrawn", self._exchange)]

    async def _exchange(self, request: web.Request) -> web.StreamResponse:
        require_room(request, self._room)
        told = await read_json(request, Withdrawn)
        codes = self._held.codes | {it: max(count, self._held.codes.get(it, 0)) for it, count in told.codes.items()}
        revoked = [*dict.fromkeys([*self._held.revoked, *told.revoked])]
        self._held = Withdrawn(revoked[-MOST_REVOCATIONS_HELD:], dict([*codes.items()][-MOST_MEETINGS_HELD:]))
        if self._file and self._held != self._on_disk:
            if self._writing is None or self._writing.done():
                self._writing = asyncio.create_task(self._write(self._file))
            await asyncio.wait([self._writing], timeout=_WRITTEN_WITHIN_S)
        return json_response(self._held)

    async def _write(self, file: Path) -> None:
        with suppress(OSError):  # the next exchange tries again
            while (held := self._held) != self._on_disk:
                await asyncio.to_thread(durable.replace_file, file, msgspec.json.encode(held))
                self._on_disk = held
