"""The technician's requests about a room's nodes. Its gateway keeps the roster, so the proxy passes them on."""

import asyncio
from typing import Any

from aiohttp import web

from micmesh.proxy.gateways import Gateways
from micmesh.web.access import RefusalError
from micmesh.web.server import json_response


class FleetRelay:
    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self._fingerprints: dict[str, str] = {}  # of each room's gateway

    def routes(self) -> list[web.RouteDef]:
        fleet = "/v1/rooms/{room}/fleet"
        node = fleet + "/{node:[0-9a-f]+}"
        changes = web.post(fleet, self._relay), web.delete(node, self._relay), web.post(f"{node}/identify", self._relay)
        return [web.get(fleet, self._list), *changes]

    async def _relay(self, request: web.Request) -> web.StreamResponse:
        room, resource = request.match_info["room"], request.rel_url.parts[4:]
        status, body = await self._gateways.relay(request.method, room, resource, await request.read())
        return web.Response(status=status, body=body, content_type="application/json")

    async def _list(self, request: web.Request) -> web.StreamResponse:
        """A node that another of this venue's rooms has taken is no news. One that a stranger has taken is."""
        if (fleet := await self._fleet(room := request.match_info["room"])) is None:
            raise RefusalError(503, f"the gateway of room {room!r} does not answer; try again")
        if any(node["gateway"] not in self._fingerprints.values() for node in fleet["taken"]):
            await asyncio.gather(*(self._fleet(it) for it in self._gateways if it not in self._fingerprints))
        taken = [node for node in fleet["taken"] if node["gateway"] not in self._fingerprints.values()]
        return json_response(fleet | {"taken": taken})

    async def _fleet(self, room: str) -> dict[str, Any] | None:
        if fleet := await self._gateways.ask("GET", room, "fleet", dict[str, Any]):
            self._fingerprints[room] = fleet["fingerprint"]
        return fleet
