"""A connection that an operator holds open, over which a room can be muted while a flood keeps new ones out."""

import asyncio
import time
from contextlib import suppress
from dataclasses import replace

from aiohttp import WSMsgType, web

from micmesh.proxy.access.admission import ATTEMPT, Admission
from micmesh.proxy.meetings.api import MeetingApi
from micmesh.web.access import LAPSED, RefusalError
from micmesh.web.server import accept_websocket

_HEARTBEAT_S = 1.0  # a browser cannot ping
_MUTE = "POST /v1/rooms/{room}/meetings/{meeting}/mute"  # as which the access log has it


class MuteLine:
    def __init__(self, meeting_api: MeetingApi, admission: Admission) -> None:
        self._meeting_api = meeting_api
        self._admission = admission

    def routes(self) -> list[web.RouteDef]:
        return [web.get("/v1/rooms/{room}/mute", self._serve)]

    async def _serve(self, request: web.Request) -> web.StreamResponse:
        socket = await accept_websocket(request, autoping=False)  # or pings would keep `receive` from returning
        with suppress(ConnectionError):
            while not socket.closed:
                word = key = ""
                with suppress(TimeoutError):
                    message = await socket.receive(_HEARTBEAT_S)
                    if message.type is WSMsgType.TEXT:
                        word, _, key = message.data.partition(" ")
                        request[ATTEMPT].arrived_s = time.monotonic()
                    if message.type is WSMsgType.PING:
                        await socket.pong(message.data)
                try:
                    self._admission.require_current(request[ATTEMPT].grant)
                except RefusalError as refusal:
                    await socket.close(code=LAPSED, message=str(refusal).encode()[:120])
                else:
                    await socket.send_json(await asyncio.shield(self._mute(request, key)) if word == "mute" else {})
        return socket

    async def _mute(self, request: web.Request, key: str) -> dict[str, object]:
        attempt = replace(request[ATTEMPT], route=_MUTE, meeting=None, is_logged=False)
        try:
            attempt.meeting = self._admission.meeting_of(attempt)
            meeting = await self._meeting_api.switch(request, "mute", key)
        except RefusalError as refusal:
            self._admission.answered(attempt, refusal.status)
            return {"error": str(refusal)}
        attempt.meeting = meeting.id
        self._admission.answered(attempt, 200)
        return {"confirmed": meeting.state != "open" and self._meeting_api.describe(meeting)["confirmed"]}
