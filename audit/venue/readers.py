"""Clients that follow the sound or the captions from one proxy to the other."""

import asyncio
import json
from contextlib import suppress
from itertools import cycle
from pathlib import Path

import aiohttp
import msgspec

from audit.clients import Habit, Listener
from audit.venue.log import Log
from audit.venue.site import ROOM
from micmesh.client import Client

_PATIENCE = aiohttp.ClientTimeout(total=4)


class _Roamer(Listener):
    """Each connection is to the other proxy."""

    def __init__(self, proxies: list[str], log: Log, seed: int) -> None:
        super().__init__("", Habit("roamer", restless=True, exact=True), log.file, str(seed))
        self._proxies = cycle(proxies)

    async def _visit(self, session: aiohttp.ClientSession, stay_s: float) -> int | None:
        self._url = f"{next(self._proxies)}/v1/rooms/{ROOM}/live"
        return await super()._visit(session, stay_s)


async def roam(proxies: list[str], token: str, out: Path, duration_s: float, seed: int) -> None:
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}, timeout=_PATIENCE) as session:
        await _Roamer(proxies, Log(out, "roamer"), seed).follow(session, duration_s)


async def listen_by_library(proxies: list[str], token: str, out: Path) -> None:
    log = Log(out, "library")
    try:
        async for event in Client(",".join(proxies), token).events(ROOM, from_start=True):
            log.note(**msgspec.to_builtins(event))
        log.note("raised", error="it ended, as if the room had closed")
    except Exception as error:
        log.note("raised", error=repr(error))


async def read_captions(attendees: list[str], code: str, out: Path) -> None:
    """A screen begins at each proxy."""

    async def screen(number: int) -> None:
        log = Log(out, f"screen-{number}")
        for site in cycle(attendees[number:] + attendees[:number]):
            with suppress(aiohttp.ClientError, OSError):
                async with session.ws_connect(f"{site}/v1/rooms/{ROOM}/captions?token={code}", timeout=quiet) as feed:
                    async for message in feed:
                        if isinstance(message.data, str):
                            log.note("captions", proxy=attendees.index(site), **json.loads(message.data))
            await asyncio.sleep(0.5)

    quiet = aiohttp.ClientWSTimeout(ws_receive=7, ws_close=0.1)
    async with aiohttp.ClientSession(timeout=_PATIENCE) as session:
        await asyncio.gather(screen(0), screen(1))
