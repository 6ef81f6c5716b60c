"""The technician's requests about a room's nodes. Its gateway keeps the roster, so the proxy only passes them on."""

from aiohttp import web

from micmesh.proxy.gateways import Gateways


def fleet_routes(gateways: Gateways) -> list[web.RouteDef]:
    async def relay(request: web.Request) -> web.StreamResponse:
        room, resource = request.match_info["room"], request.url.parts[4:]
        status, body = await gateways.relay(request.method, room, resource, await request.read())
        return web.Response(status=status, body=body, content_type="application/json")

    fleet = "/v1/rooms/{room}/fleet"
    node = fleet + "/{node:[0-9a-f]+}"
    return [web.get(fleet, relay), web.post(fleet, relay), web.delete(node, relay), web.post(node + "/identify", relay)]
