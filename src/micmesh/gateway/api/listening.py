"""The endpoint at which the proxy tells a gateway whether its room may listen."""

from collections.abc import Callable

from aiohttp import web
from msgspec import Struct

from micmesh.gateway.api.web import json_response, read_json, require_room
from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.protocol.messages import ListeningState


class ListeningReport(Struct, frozen=True):
    revision: int  # that the gateway now holds
    unmuted_nodes: list[int]


def listening_routes(room: str, announcer: ListeningAnnouncer, unix_s: Callable[[], float]) -> list[web.RouteDef]:
    async def put(request: web.Request) -> web.StreamResponse:
        require_room(request, room)
        announcer.set(await read_json(request, ListeningState), unix_s())
        return json_response(ListeningReport(announcer.state.revision, announcer.unmuted_nodes(unix_s())))

    return [web.put("/v1/rooms/{room}/listening", put)]
