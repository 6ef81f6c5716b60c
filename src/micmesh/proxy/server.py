"""The reverse proxy's web server. It serves the pages, and connects each client to its room's gateway."""

import asyncio
import gc
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

import aiohttp
import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST

from micmesh.gateway.alarms import Alarm
from micmesh.gateway.api.access import Access, RefusalError
from micmesh.gateway.api.status import RoomStatus
from micmesh.gateway.api.web import accept_websocket, http_protocol, json_response, listening
from micmesh.proxy.captioning import Captioning
from micmesh.proxy.metrics import exposition
from micmesh.proxy.names import Names
from micmesh.proxy.router import Router, gateway_of

_PAGE = Path(__file__).with_name("page")
_STATUS_WITHIN = aiohttp.ClientTimeout(total=0.8)
_LAB_WITHIN = aiohttp.ClientTimeout(total=5)
_STATUS_FRESH_S = 0.5
_decode_status = msgspec.json.Decoder(RoomStatus).decode


class _Naming(msgspec.Struct):
    name: Annotated[str, msgspec.Meta(max_length=80)]


async def serve_proxy(
    gateways: Mapping[str, str], access: Access, *, lab_url: str | None = None, names_path: Path | None = None
) -> None:
    """Runs until it is cancelled. `gateways` maps each room to its gateway's URL; all share the proxy's token."""
    headers = {"Authorization": f"Bearer {access.token}"} if access.token else {}
    async with aiohttp.ClientSession(headers=headers, connector=aiohttp.TCPConnector(limit=0)) as session:
        endpoints = _Endpoints(gateways, session, access.token, lab_url, Names(names_path))
        async with (
            http_protocol(endpoints.routes(), access) as own,
            listening(lambda: Router(gateways, access, own), access),
        ):
            gc.freeze()
            await asyncio.Future()


class _Endpoints:
    def __init__(
        self,
        gateways: Mapping[str, str],
        session: aiohttp.ClientSession,
        token: str | None,
        lab_url: str | None,
        names: Names,
    ) -> None:
        self._gateways = gateways
        self._session = session
        self._lab_url = lab_url
        self._names = names
        self._captioning = {room: Captioning(room, url, token) for room, url in gateways.items()}
        self._poll: asyncio.Future[list[RoomStatus]] | None = None
        self._polled_at_s = 0.0

    def routes(self) -> list[web.AbstractRouteDef]:
        return [
            web.get("/", self._page),
            web.static("/page", _PAGE),
            web.get("/health", self._health),
            web.get("/metrics", self._metrics),
            web.get("/v1/rooms", self._rooms),
            web.get("/v1/rooms/{room}/names", self._get_names),
            web.put("/v1/rooms/{room}/names/{stream:[0-9]{1,20}}", self._put_name),
            web.get("/v1/rooms/{room}/captions", self._captions),
            web.get("/v1/lab/faults", self._lab),
            web.post("/v1/lab/faults", self._lab),
        ]

    async def _page(self, _: web.Request) -> web.StreamResponse:
        return web.FileResponse(
            _PAGE / "index.html", headers={"Content-Security-Policy": "default-src 'self'; img-src data:"}
        )

    async def _health(self, _: web.Request) -> web.StreamResponse:
        rooms = await self._statuses()
        up = sum(room.reachable for room in rooms)
        body = {"rooms": len(rooms), "gateways_up": up, "rooms_in_trouble": sum(bool(room.troubles) for room in rooms)}
        alarms = Counter(kind for room in rooms for kind in room.alarms)
        status = 200 if up else 503  # one broken room must not get the proxy restarted
        return json_response(body | {"alarms": alarms}, status)

    async def _metrics(self, _: web.Request) -> web.StreamResponse:
        return web.Response(body=exposition(await self._statuses()), headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def _rooms(self, _: web.Request) -> web.StreamResponse:
        rooms = sorted(await self._statuses(), key=lambda r: (r.reachable, -len(r.troubles), -(r.degraded_share or 0)))
        return json_response({"rooms": rooms, "lab": self._lab_url is not None})

    async def _get_names(self, request: web.Request) -> web.StreamResponse:
        return json_response(self._names.of(self._room(request)))

    async def _put_name(self, request: web.Request) -> web.StreamResponse:
        room = self._room(request)
        try:
            naming = msgspec.json.decode(await request.read(), type=_Naming)
        except (msgspec.DecodeError, ValueError) as error:
            raise RefusalError(400, f'send {{"name": "..."}}: {error}') from None
        await self._names.set(room, request.match_info["stream"], naming.name.strip())
        return json_response(self._names.of(room))

    async def _captions(self, request: web.Request) -> web.StreamResponse:
        captioning = self._captioning[self._room(request)]
        await captioning.serve(socket := await accept_websocket(request))
        return socket

    async def _lab(self, request: web.Request) -> web.StreamResponse:
        if self._lab_url is None:
            raise RefusalError(404, "this is not a lab; faults can be injected only under `micmesh run` or `demo`")
        url, body = self._lab_url.rstrip("/") + request.path, await request.read()
        try:
            async with self._session.request(request.method, url, data=body or None, timeout=_LAB_WITHIN) as answer:
                return web.Response(status=answer.status, body=await answer.read(), content_type=answer.content_type)
        except (aiohttp.ClientError, TimeoutError):
            raise RefusalError(503, "the lab does not answer") from None

    def _room(self, request: web.Request) -> str:
        gateway_of(request.match_info["room"], self._gateways)
        return request.match_info["room"]

    async def _statuses(self) -> list[RoomStatus]:
        """Polls each gateway at most twice a second, however many clients ask."""
        now_s = asyncio.get_running_loop().time()
        if self._poll is None or (self._poll.done() and now_s - self._polled_at_s > _STATUS_FRESH_S):
            self._poll, self._polled_at_s = asyncio.gather(*map(self._status, self._gateways)), now_s
        return await asyncio.shield(self._poll)

    async def _status(self, room: str) -> RoomStatus:
        url = gateway_of(room, self._gateways).joinpath("v1", "rooms", room, "status")
        try:
            async with self._session.get(url, timeout=_STATUS_WITHIN, raise_for_status=True) as answer:
                return _decode_status(await answer.read())
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            return RoomStatus(
                room=room, reachable=False, troubles=["the gateway does not answer"], alarms=[Alarm.GATEWAY_DOWN]
            )
