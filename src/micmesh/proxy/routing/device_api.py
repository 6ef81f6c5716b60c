"""The operator's requests about a room's phones. Its bridge keeps them, so the proxy passes them on."""

from collections.abc import Mapping

from aiohttp import web
from yarl import URL

from micmesh.proxy.routing.gateways import Gateways
from micmesh.web.access import RefusalError
from micmesh.web.idempotency import key_of


class DeviceRelay:
    def __init__(self, gateways: Gateways, bridges: Mapping[str, str]) -> None:
        """`bridges` has their URLs, by room. Each has the secret of its room's gateway."""
        self._gateways, self._bridges = gateways, bridges

    def routes(self) -> list[web.RouteDef]:
        devices = "/v1/rooms/{room}/devices"
        paths = ("GET", devices), ("POST", devices), ("POST", f"{devices}/link")
        return [web.route(*it, self._relay) for it in (*paths, ("DELETE", devices + "/{device:[0-9a-f]+}"))]

    async def _relay(self, request: web.Request) -> web.StreamResponse:
        self._gateways.url(room := request.match_info["room"])
        if room not in self._bridges:
            raise RefusalError(404, f"room {room!r} takes no phones; a room that `micmesh host` runs does")
        asked = request.method, room, request.rel_url.parts[4:], await request.read(), key_of(request)
        status, answer = await self._gateways.relay(*asked, to=URL(self._bridges[room]))
        return web.Response(status=status, body=answer, content_type="application/json")
