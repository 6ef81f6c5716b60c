"""The bridge as a process. Devices have one port, for HTTPS and UDP. The operator's API has another, on loopback."""

import asyncio
import gc
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, closing
from functools import lru_cache

from aiohttp import web
from msgspec import Struct
from yarl import URL

from micmesh import vital
from micmesh.bridge.bridge import MOST_DEVICES, Bridge
from micmesh.common import InputError, is_loopback, printable
from micmesh.devices.bridged_sound import host_s
from micmesh.phones.datagrams import Port
from micmesh.phones.device_api import MOST_POSTED_BYTES, DeviceApi, Newcomer
from micmesh.phones.nodes import NodePool, Room
from micmesh.phones.table import Table
from micmesh.protocol.security.roster import NodeName
from micmesh.proxy.pages import NO_PHONES, link_and_qr
from micmesh.web.access import Access, RefusalError
from micmesh.web.chatter import Chatter
from micmesh.web.connections import Acceptor, Connection, Head, Seats, guarded
from micmesh.web.idempotency import RecentKeys
from micmesh.web.server import admit_all, bind, http_protocol, json_response, read_json
from micmesh.web.turns import Ticket, Turns

_MOST_STRANGERS = 256
_REST_S = 0.005  # before each step of a stranger's handshake or request
_STEPS_AT_ONCE, _STEPS_PER_S = 400, 40  # a phone needs some 40 to load its page and join


class _SlowTurns(Turns):
    """Strangers get a small share of the time, since any delay here makes every device late."""

    def __init__(self) -> None:
        super().__init__()
        self._steps = Chatter(_STEPS_AT_ONCE, _STEPS_PER_S)

    @asynccontextmanager
    async def turn(self, ticket: Ticket) -> AsyncIterator[None]:
        async with super().turn(ticket):
            await asyncio.sleep(_REST_S if self._steps.allows(1) else 1 / _STEPS_PER_S)
            yield


class _Card(Struct):
    name: NodeName


async def serve_bridge(room: Room, devices: Access, operator: Access, site: Callable[[], URL]) -> None:
    """Runs until it is cancelled. `site` gives the address at which phones reach `devices`."""
    try:
        async with asyncio.TaskGroup() as tasks:
            table = Table(room.disk / "devices.json", NodePool(room, tasks), Bridge())
            async with serving(table, room.name, devices, operator, site):
                gc.freeze()
                await asyncio.Future()
    except* InputError as refusals:
        raise refusals.exceptions[0] from None


@asynccontextmanager
async def serving(
    table: Table, room: str, devices: Access, operator: Access, site: Callable[[], URL]
) -> AsyncIterator[None]:
    async with AsyncExitStack() as stack:
        enter = stack.enter_async_context
        api = DeviceApi(table, room)
        public = await enter(http_protocol(api.routes(), devices, admit=admit_all, most_body_bytes=MOST_POSTED_BYTES))
        listener = stack.enter_context(bind(devices))
        try:
            stack.enter_context(closing(Port(table, ("0.0.0.0", devices.port))))  # each device's key protects it
        except OSError as error:
            raise InputError(f"cannot listen on UDP port {devices.port}: {error.strerror}") from None
        own = await enter(http_protocol(_OperatorApi(table, room, site, is_loopback(devices.host)).routes(), operator))
        await enter(guarded(own, operator, room))

        async def handle(connection: Connection, head: Head) -> None:
            connection.hand_to(public(), head.raw + head.rest)

        acceptor = Acceptor(handle, Seats(_MOST_STRANGERS, oldest_leaves=True), devices.tls(), api.most_body_bytes)
        acceptor.turns = _SlowTurns()
        try:
            async with vital.alongside(acceptor.serve(listener), table.run()):
                yield
        finally:
            for device in table.devices.values():
                device.dismiss(None, "")


class _OperatorApi:
    def __init__(self, table: Table, room: str, site: Callable[[], URL], is_local: bool) -> None:
        self._notice = {"notice": NO_PHONES} if is_local else {}
        self._table, self._room, self._site = table, room, site
        self._link = lru_cache(1)(link_and_qr)  # a QR code takes as long as a packet lasts

    def routes(self) -> list[web.RouteDef]:
        devices, card = f"/v1/rooms/{self._room}/devices", "/v1/cards/{number:[0-9]+}"
        keys = RecentKeys()
        return [
            web.get(devices, self._list),
            web.post(devices, keys.once(self._add)),
            web.post(f"{devices}/link", keys.once(self._change_the_link, report=self._list)),
            web.delete(devices + "/{device}", keys.once(self._remove, report=self._list)),
            web.put(card, self._add_card),
            web.delete(card, self._remove_card),
        ]

    async def _list(self, _: web.Request) -> web.StreamResponse:
        devices = [it.describe(host_s()) for it in self._table.devices.values()]
        link = self._link(self._site(), join=self._table.invitation) | self._notice
        return json_response({"link": link, "most": MOST_DEVICES, "devices": devices})

    async def _add(self, request: web.Request) -> web.StreamResponse:
        if not (name := printable((await read_json(request, Newcomer)).name)):
            raise RefusalError(400, "give the device a name that can be shown")
        device = self._table.add(name)
        await asyncio.shield(self._table.save())
        return json_response(device.describe(host_s()) | {"token": device.token.text}, 201)

    async def _change_the_link(self, request: web.Request) -> web.StreamResponse:
        self._table.change_the_link()
        await asyncio.shield(self._table.save())
        return await self._list(request)

    async def _remove(self, request: web.Request) -> web.StreamResponse:
        id = request.match_info["device"]
        if (device := next((it for it in self._table.devices.values() if it.token.id.hex() == id), None)) is None:
            raise RefusalError(404, f"the room has no device {id[:40]!r}")
        if device.record.kind == "card":
            raise RefusalError(409, "that is one of the host's own microphones; unplug it, or revoke its node")
        self._table.remove(device)
        await asyncio.shield(self._table.save())
        return await self._list(request)

    async def _add_card(self, request: web.Request) -> web.StreamResponse:
        device = self._table.add_card((await read_json(request, _Card)).name, int(request.match_info["number"]))
        return json_response({"token": device.token.text})

    async def _remove_card(self, request: web.Request) -> web.StreamResponse:
        self._table.remove_card(int(request.match_info["number"]))
        return json_response({})
