"""Starts a check-up of the room, and gives its result. That is kept in memory only, until the next one."""

import asyncio
from collections.abc import Callable
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct

from micmesh.gateway.api.doctor.diagnosis import diagnose
from micmesh.gateway.api.doctor.examination import Doctor
from micmesh.gateway.api.doctor.measurements import measure
from micmesh.gateway.api.monitor import Monitor
from micmesh.protocol.messages.checkup import LONGEST_CHECKUP_S, SHORTEST_CHECKUP_S, USUAL_CHECKUP_S
from micmesh.web.access import RefusalError
from micmesh.web.server import json_response, read_json


class _Wish(Struct, forbid_unknown_fields=True):
    seconds: Annotated[float, Meta(ge=SHORTEST_CHECKUP_S, le=LONGEST_CHECKUP_S)] = USUAL_CHECKUP_S


def checkup_routes(room: str, doctor: Doctor, monitor: Monitor, unix_s: Callable[[], float]) -> list[web.RouteDef]:
    async def begin(request: web.Request) -> web.StreamResponse:
        wish = await read_json(request, _Wish)
        names = {it.node: it.name for it in monitor.status(unix_s()).nodes if not it.off}
        if not names:
            raise RefusalError(409, f"room {room} has no nodes that are on; approve some on the page Nodes")
        doctor.begin(names, wish.seconds, unix_s())
        return await tell(request)

    async def tell(_: web.Request) -> web.StreamResponse:
        if (seen := doctor.evidence) is None:
            raise RefusalError(404, f"the gateway of room {room} has made no check-up since it started; begin one")
        answer = {"room": room, "id": seen.id, "complete": seen.is_complete}
        if seen.is_complete:
            figures = await asyncio.to_thread(measure, seen)
            answer |= {"findings": diagnose(figures), "figures": figures}
        return json_response(answer)

    return [web.post(path := f"/v1/rooms/{room}/checkup", begin), web.get(path, tell)]
