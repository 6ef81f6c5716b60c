"""A room's nodes as a technician manages them: list, approve, identify, mark as off, move and revoke."""

import asyncio
import logging
import re
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from functools import partial

from aiohttp import web
from msgspec import Struct

from micmesh import vital
from micmesh.common import InputError
from micmesh.devices.keys import RosterFile
from micmesh.devices.protocols import Radio
from micmesh.gateway.api.monitor import Monitor
from micmesh.gateway.registrar import Registrar
from micmesh.protocol.security.identity import fingerprint
from micmesh.protocol.security.lobby import HELLO_EVERY_S, Hello
from micmesh.protocol.security.roster import NodeName, PublicKey
from micmesh.web.access import RefusalError, UnfinishedError
from micmesh.web.alarms import Alarm
from micmesh.web.idempotency import RecentKeys
from micmesh.web.server import json_response, read_json

_STEP_S = 0.05
_LOW_BATTERY_PERCENT = 15
_log = logging.getLogger(__name__)


class Lobby(Struct, frozen=True):
    """What a gateway needs in order to enrol nodes. A lab room has none: its nodes are all enrolled from the start."""

    radio: Radio
    roster_file: RosterFile


class FleetNode(Struct):
    fingerprint: str
    public_key: bytes
    name: str
    node: int | None  # None while it waits for approval
    alive: bool
    version: str | None
    battery_percent: int | None
    battery_low: bool
    revoked: bool
    off: bool = False


class _Newcomer(Struct):
    public_key: PublicKey
    name: NodeName


class _Approval(Struct):
    nodes: list[_Newcomer]


class _Removal(Struct):
    to: PublicKey | None = None


class FleetApi:
    def __init__(
        self,
        registrar: Registrar,
        lobby: Lobby | None,
        monitor: Monitor,
        unix_s: Callable[[], float],
        archived: Callable[[], Awaitable[bool]] | None = None,
    ) -> None:
        """`archived` merges the roster with the archive's, and says whether that has worked."""
        self._archived = archived
        self._registrar = registrar
        self._lobby = lobby
        self._monitor = monitor
        self._unix_s = unix_s
        registrar.on_hello = monitor.off.unmark
        self._saving = asyncio.Lock()
        self._has_listened_at = unix_s() + HELLO_EVERY_S + 1

    def routes(self) -> list[web.RouteDef]:
        # The room is a variable of the route, since a request is admitted with the secret of the room that it names.
        fleet = "/v1/rooms/{room:" + re.escape(self._registrar.roster.room) + "}/fleet"
        once = partial(RecentKeys().once, report=self._list)
        return [
            web.get(fleet, self._list),
            web.post(fleet, once(self._approve)),
            web.delete(fleet + "/{node}", once(self._remove)),
            web.post(fleet + "/{node}/identify", once(self._identify)),
            web.put(fleet + "/{node}/off", once(self._mark)),
            web.delete(fleet + "/{node}/off", once(self._mark)),
        ]

    def enrolling(self) -> AbstractAsyncContextManager[None]:
        return vital.alongside(self._serve_lobby(), self._keep_saving())

    async def _serve_lobby(self) -> None:
        registrar = self._registrar
        while self._lobby:
            for send in registrar.step(now := self._unix_s(), self._lobby.radio.receive()):
                self._lobby.radio.send(send)
            low = [it.name for it in registrar.reports.values() if _is_low(it)]
            if low:
                self._monitor.alarms.report(Alarm.BATTERY_LOW, f"low battery: {', '.join(sorted(low)[:5])}", now)
            if registrar.forgery_at_s == now:
                self._monitor.alarms.report(Alarm.ENROLMENT_ATTACKED, "someone sends false enrolment messages", now)
            await asyncio.sleep(_STEP_S)

    async def _keep_saving(self) -> None:
        """The lobby does not wait for this, or a slow disk would keep a revocation from the nodes."""
        tried = b""
        while self._lobby:
            if tried != self._registrar.signed_roster:
                tried = self._registrar.signed_roster
                await self._save(self._lobby)
            await asyncio.sleep(_STEP_S)

    async def _list(self, _: web.Request) -> web.StreamResponse:
        registrar, monitor, now = self._registrar, self._monitor, self._unix_s()
        members = [
            _describe(
                it.public_key, it.name, it.node, monitor.hears(it.node, now), registrar.reports, it in monitor.off
            )
            for it in sorted(registrar.roster.members, key=lambda member: member.node)
        ]
        waiting = [
            _describe(it.public_key, it.name, None, True, {fingerprint(it.public_key): it})
            for it in registrar.waiting(now)
        ]
        key = registrar.roster.gateway
        room = {"room": registrar.roster.room, "public_key": key, "fingerprint": fingerprint(key)}
        return json_response(room | {"enrols": bool(self._lobby), "members": members, "waiting": waiting})

    async def _approve(self, request: web.Request) -> web.StreamResponse:
        nodes = [(it.public_key, it.name) for it in (await read_json(request, _Approval)).nodes]
        if self._lobby and self._archived and not await self._archived():
            raise RefusalError(503, "nothing was done: the archive does not answer, and may know of a revoked node")
        return await self._change(request, lambda now: self._registrar.approve(nodes, now))

    async def _remove(self, request: web.Request) -> web.StreamResponse:
        to = (await read_json(request, _Removal)).to
        answer = await self._change(request, lambda now: self._registrar.remove(request.match_info["node"], now, to))
        if self._archived and not await self._archived():
            raise UnfinishedError("the change is in force, but the archive has yet to take it")
        return answer

    async def _identify(self, request: web.Request) -> web.StreamResponse:
        try:
            self._registrar.identify(request.match_info["node"])
        except InputError as error:
            raise RefusalError(404, str(error)) from None
        return json_response({})

    async def _mark(self, request: web.Request) -> web.StreamResponse:
        try:
            member = self._registrar.member(request.match_info["node"])
        except InputError as error:
            raise RefusalError(404, str(error)) from None
        if request.method == "DELETE":
            self._monitor.off.unmark(member.node)
        elif self._monitor.hears(member.node, self._unix_s()):
            raise RefusalError(409, f"{member.name} was heard a moment ago; switch it off first")
        else:
            self._monitor.off.mark(member)
        return await self._list(request)

    async def _change(self, request: web.Request, change: Callable[[float], None]) -> web.StreamResponse:
        if self._lobby is None:
            raise RefusalError(409, "this is a lab room, whose nodes are set by its scenario")
        await asyncio.sleep(self._has_listened_at - self._unix_s())  # its nodes may hold a newer roster than its own
        try:
            change(self._unix_s())
        except InputError as error:
            raise RefusalError(400, str(error)) from None
        _log.info("roster changed", extra={"request": f"{request.method} {request.path}"})
        if not await asyncio.shield(self._save(self._lobby)):
            raise UnfinishedError("the change is in force, but the gateway could not write it to its disk")
        return await self._list(request)

    async def _save(self, lobby: Lobby) -> bool:
        async with self._saving:
            try:
                await asyncio.to_thread(lobby.roster_file.keep, self._registrar.signed_roster)
            except OSError as error:
                _log.warning("cannot keep the roster", extra={"problem": str(error)})
                return False
        return True


def _is_low(hello: Hello) -> bool:
    return hello.battery_percent is not None and hello.battery_percent <= _LOW_BATTERY_PERCENT


def _describe(
    public_key: bytes, name: str, node: int | None, alive: bool, reports: dict[str, Hello], is_off: bool = False
) -> FleetNode:
    hello = reports.get(fingerprint(public_key))
    version, battery = (hello.version, hello.battery_percent) if hello else (None, None)
    revoked = node is None and hello is not None and hello.serial > 0
    is_low = hello is not None and _is_low(hello)
    return FleetNode(fingerprint(public_key), public_key, name, node, alive, version, battery, is_low, revoked, is_off)
