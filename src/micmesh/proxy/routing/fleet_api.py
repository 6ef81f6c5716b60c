"""The technician's requests about a room's nodes. Its gateway keeps the roster, so the proxy passes them on."""

import msgspec
from aiohttp import web

from micmesh.common import MALFORMED
from micmesh.orders.facts import ROOM
from micmesh.protocol.security.identity import fingerprint
from micmesh.proxy.meetings.venue import Meetings
from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.access import RefusalError
from micmesh.web.idempotency import key_of
from micmesh.web.server import json_response


class FleetRelay:
    def __init__(self, gateways: Gateways, meetings: Meetings) -> None:
        self._gateways, self._meetings = gateways, meetings

    def routes(self) -> list[web.RouteDef]:
        fleet = "/v1/rooms/{room}/fleet"
        node = fleet + "/{node:[0-9a-f]+}"
        changes = web.post(fleet, self._once), web.delete(node, self._once), web.post(f"{node}/identify", self._relay)
        marks = web.put(f"{node}/off", self._once), web.delete(f"{node}/off", self._once)
        checkup = (route("/v1/rooms/{room}/checkup", self._relay) for route in (web.post, web.get))
        return [web.get(fleet, self._list), *changes, *marks, *checkup]

    async def _once(self, request: web.Request) -> web.StreamResponse:
        """A gateway forgets a request's key when it restarts, so the ledger has it too."""
        room, liaison, _ = self._meetings.of(request.match_info["room"])
        if key := key_of(request, request.method, request.path, await request.read()):
            await liaison.tell()
        if room.has_done(key):
            return await self._list(request)
        if (answer := await self._relay(request)).status == 200 and key:
            room.note_request(ROOM, key)
            await liaison.tell_all()
        return answer

    async def _relay(self, request: web.Request) -> web.StreamResponse:
        room, resource = request.match_info["room"], request.rel_url.parts[4:]
        status, body = await self._gateways.relay(request.method, room, resource, await request.read(), key_of(request))
        return web.Response(status=status, body=body, content_type="application/json")

    async def _list(self, request: web.Request) -> web.StreamResponse:
        status, body = await self._gateways.relay("GET", room := request.match_info["room"], ["fleet"], b"")
        if status != 200:
            return web.Response(status=status, body=body, content_type="application/json")
        try:
            fleet = msgspec.json.decode(body)
            for node in (*fleet["members"], *fleet["waiting"]):  # a person checks this before another room gets the key
                node["fingerprint"] = fingerprint(msgspec.convert(node["public_key"], bytes))
        except (*MALFORMED, KeyError, TypeError):
            raise RefusalError(503, f"the gateway of room {room!r} gives no proper list of its nodes") from None
        return json_response(fleet)
