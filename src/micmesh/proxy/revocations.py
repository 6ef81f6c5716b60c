"""Keeps revoked tokens in the archive too, so that a restored folder brings none of them back."""

import asyncio
import hmac
import time
from collections.abc import Collection
from contextlib import suppress

from micmesh import vital
from micmesh.archive.stores import Servers
from micmesh.common import InputError
from micmesh.proxy.token_api import TokenApi

_EVERY_S = 0.25
_RENEW_EVERY_S = 600.0  # a server may have been wiped, or a gateway of an older version have dropped them
_READ_WITHIN_S = 1.0  # of the start. No request waits for longer, since it may be a mute.


class Revocations:
    """Each room's archive has them all. They are signed, so that a stolen gateway can add none."""

    def __init__(self, rooms: Collection[str], archive: Servers, tokens: TokenApi, secret: str | None) -> None:
        self._rooms = rooms
        self._archive = archive
        self._tokens = tokens
        self._key = hmac.digest((secret or "").encode(), b"revocations", "sha256")
        self._unread = set(rooms)
        self._started_at_s = time.monotonic()

    async def await_first_reading(self) -> None:
        while self._unread and time.monotonic() < self._started_at_s + _READ_WITHIN_S:
            await asyncio.sleep(_EVERY_S / 10)

    async def run(self) -> None:
        async with vital.alongside(*map(self._keep_exchanging, self._rooms)):
            while True:
                await self._tokens.save_what_is_unsaved()
                await asyncio.sleep(_EVERY_S)

    async def _keep_exchanging(self, room: str) -> None:
        told, renew_at_s = 0, 0.0
        while True:
            if (count := len(revoked := self._tokens.revoked)) != told or time.monotonic() > renew_at_s:
                with suppress(InputError):
                    marks = await self._archive.revocations(room, {f"{id}.{self._sign(id)}" for id in revoked})
                    revoked.update(await asyncio.to_thread(self._ids_in, marks))
                    told, renew_at_s = count, time.monotonic() + _RENEW_EVERY_S
                    self._unread.discard(room)
                    self._tokens.is_current = True
            await asyncio.sleep(_EVERY_S)

    def _ids_in(self, marks: Collection[str]) -> list[str]:
        parts = (mark.partition(".") for mark in marks)
        return [id for id, _, signature in parts if signature == self._sign(id)]

    def _sign(self, text: str) -> str:
        return hmac.digest(self._key, text.encode(), "sha256")[:6].hex()
