"""The owner's endpoints, which make links that sign people in, list them, and revoke any one token."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import replace

from micmesh.common import printable
from micmesh.proxy import tokens
from micmesh.proxy.admission import ATTEMPT
from micmesh.proxy.files import read_file, write_through
from micmesh.proxy.meetings import DAY_S, Meeting, Meetings
from micmesh.proxy.pages import link_and_qr, origin_of
from micmesh.proxy.tokens import EVERY_ROOM, Grant, Role
from micmesh.web.access import RefusalError
from micmesh.web.server import json_response, read_json

_DATED_WITHIN_S = 1.0


class _Register(Struct):
    issued: list[Grant] = []  # through this API; `micmesh token` needs no proxy, so its tokens are not listed
    revoked: set[str] = set()
    codes: dict[str, int] = {}  # by open meeting, so that a restore which takes a new code back changes this file too


class _Wish(Struct, forbid_unknown_fields=True):
    who: Annotated[str, Meta(max_length=80)]
    role: Role
    room: Annotated[str, Meta(max_length=64)] = EVERY_ROOM
    days: Annotated[float, Meta(gt=0, le=366)] = 90


class TokenApi:
    def __init__(self, path: Path, secret: str | None, meetings: Meetings) -> None:
        self._meetings = meetings
        self._register = read_file(path, _Register) if path.exists() else _Register()
        self.revoked = self._register.revoked
        self._saved_revocations = len(self.revoked)
        self._path, self._seal = path, path.with_name(f"{path.stem}-seal")
        self._is_sealed = self._is_as_it_was_written()
        self.is_current = self._is_sealed or not (path.exists() or self._seal.exists())  # or else it may be a backup
        self.is_checked = False  # against the archive or a gateway; a disk that is rolled back shows nothing by itself
        self.checked_rooms: set[str] = set()  # whose gateways have said how often a code was replaced
        self.pass_on: Callable[[], Awaitable[None]] | None = None  # gives the gateways a new revocation
        self._first_codes = {it.code for it in meetings.all() if it.closed_at is None}
        self._old_codes = set() if self.is_current else self._first_codes
        is_a_copy = not self.is_current and self._is_another_file()
        self._restored = {it.code: it for it in meetings.all() if is_a_copy and it.closed_at is None}  # by code
        self._secret = secret
        self._started_at_s = time.monotonic()
        self._writing = asyncio.Lock()

    def routes(self) -> list[web.RouteDef]:
        revoke = web.delete("/v1/tokens/{token}", self._revoke)
        return [web.get("/v1/tokens", self._list), web.post("/v1/tokens", self._issue), revoke]

    def may_be_revoked(self, grant: Grant) -> bool:
        """In a time that the folder, which may be old, does not know of. A token made since the start is not."""
        age_s, up_s = time.time() - grant.issued_at, time.monotonic() - self._started_at_s
        return not ((self.is_current and self.is_checked) or -_DATED_WITHIN_S < age_s <= up_s)

    def may_be_replaced(self, meeting: Meeting) -> bool:
        """Whether its code is one from the folder, and a gateway has yet to be heard, or for a copy the register."""
        is_unchecked = meeting.code in self._old_codes and meeting.room in self._meetings.unchecked
        is_unchecked |= meeting.code in self._first_codes and meeting.room not in self.checked_rooms
        return is_unchecked or meeting.code in self._restored

    async def save_what_is_unsaved(self) -> None:
        """Revocations that a full disk has refused, or that the archive has told of."""
        await self._replace_restored_codes()
        if (codes := self._meetings.replaced_codes()) != self._register.codes:
            self._register.codes, self._is_sealed = codes, False
        if len(self.revoked) != self._saved_revocations or self.is_current > self._is_sealed:
            with suppress(RefusalError):
                await self._save()

    async def _replace_restored_codes(self) -> None:
        """The register cannot vouch for them: it lacks a replacement that was made while the archive was away."""
        for code, meeting in list(self._restored.items()):
            if meeting.room not in self._meetings.unchecked:
                del self._restored[code]
                if meeting.code == code and meeting.closed_at is None:
                    meeting.replace_code()
                    with suppress(OSError):
                        await self._meetings.save(meeting)

    async def _list(self, _: web.Request) -> web.StreamResponse:
        return json_response({"tokens": self._current()})

    async def _issue(self, request: web.Request) -> web.StreamResponse:
        if not self._secret:
            raise RefusalError(409, "this proxy has no secret, so it lets in everyone on its machine and nobody else")
        if not printable((wish := await read_json(request, _Wish)).who):
            raise RefusalError(400, "the name has nothing that can be shown")
        grant = tokens.new_grant(wish.who, wish.role, wish.room, wish.days * DAY_S, request[ATTEMPT].grant)
        self._register.issued = [*self._current(), grant]
        await self._save()
        token = tokens.signed(
            self._secret,
            grant if "archive" in grant.roles else replace(grant, ahead_s=self._meetings.leads_s(grant.room)),
        )
        if grant.role == "captions":  # that is the one page that it may see
            link = link_and_qr(origin_of(request) / "captions", room=grant.room, token=token)
        else:
            link = link_and_qr(origin_of(request), token=token)
        return json_response({"id": grant.id, "token": token, **link}, 201)

    async def _revoke(self, request: web.Request) -> web.StreamResponse:
        id = request.match_info["token"]
        if len(id) != 12 or id.strip("0123456789abcdef"):
            raise RefusalError(404, "a token's id is the 12 characters that the access log has as `token`")
        self.revoked.add(id)
        await asyncio.shield(self._save())
        if self.pass_on:
            await self.pass_on()
        return await self._list(request)

    def _current(self) -> list[Grant]:
        return [it for it in self._register.issued if it.expires_at > time.time() and not it.is_among(self.revoked)]

    def _identity(self) -> bytes:
        """Of the file itself. No copy has it, since only the kernel sets a file's time of change."""
        stat = self._path.stat()
        return f"{stat.st_ctime_ns} {stat.st_ino} {stat.st_mtime_ns}".encode()

    def _is_another_file(self) -> bool:
        """Than the one that was sealed. A `chmod` or a new hard link changes only a file's time of change."""
        with suppress(OSError):
            return self._seal.read_bytes().split()[1:] != self._identity().split()[1:]
        return False

    def _is_as_it_was_written(self) -> bool:
        with suppress(OSError):
            return self._seal.read_bytes() == self._identity()
        return False

    async def _save(self) -> None:
        async with self._writing:
            try:
                count, is_current, self._is_sealed = len(self.revoked), self.is_current, False
                await write_through(self._path, msgspec.json.encode(self._register))
                if is_current:
                    await write_through(self._seal, self._identity())
                    self._is_sealed = True
                self._saved_revocations = count
            except OSError as error:
                raise RefusalError(503, f"it is done, but a restart of the proxy would undo it: {error}") from None
