"""All that a device can reach by HTTPS: the phone's page, a token for the link, and two ways to exchange messages."""

import asyncio
from collections import deque
from contextlib import suppress
from typing import Annotated
from weakref import WeakKeyDictionary

from aiohttp import WSMsgType, web
from msgspec import Meta, Struct

from micmesh import vital
from micmesh.common import printable
from micmesh.devices.bridged_sound import host_s
from micmesh.phones import wire
from micmesh.phones.device import Device, Line
from micmesh.phones.table import Table
from micmesh.proxy.pages import page_routes
from micmesh.web.access import RefusalError, offered_token
from micmesh.web.connections import Connection, Head, connection_of
from micmesh.web.server import MAX_BODY_BYTES, accept_websocket, json_response, read_json

_BARRED_S = 10.0
_BARRED = f"this device sent too much, or something that is no message; try again in {_BARRED_S:.0f} s"
_SILENT_S = 10.0  # after which a WebSocket is closed
MOST_POSTED_BYTES = 2**18  # a second of a backlog
_MOST_UNSENT = 256  # messages, for a device that does not read


class Newcomer(Struct):
    name: Annotated[str, Meta(max_length=60)] = ""
    token: str = ""  # that a phone had before


class DeviceApi:
    def __init__(self, table: Table, room: str) -> None:
        self._table, self._room = table, room
        self._mailboxes = WeakKeyDictionary[Device, tuple[deque[wire.Message], Line]]()  # of the run that is heard

    def routes(self) -> list[web.RouteDef]:
        page = page_routes({"/": "phone.html"}, (), ("phone*.css", "phone*.js"))
        sound = web.get("/v1/sound", self._by_websocket), web.post("/v1/sound", self._by_post)
        return [*page, web.post("/v1/join", self._join), *sound]

    def most_body_bytes(self, head: Head) -> int:
        is_known = self._table.holder_of(offered_token(head.headers, head.url.query))
        return MOST_POSTED_BYTES if is_known else MAX_BODY_BYTES

    async def _join(self, request: web.Request) -> web.StreamResponse:
        newcomer = await read_json(request, Newcomer)
        if (device := self._table.holder_of(newcomer.token)) is None:
            if not self._table.invites(offered_token(request.headers, request.query)):
                raise RefusalError(401, "this link is not the room's present one; scan its code again")
            device = self._table.add_phone(printable(newcomer.name))
        elif device.record.kind == "phone":
            device.record.name = printable(newcomer.name)
        return json_response({"token": device.token.text, "room": self._room, "node": device.record.node})

    def _admit(self, request: web.Request) -> Device:
        if (device := self._table.holder_of(offered_token(request.headers, request.query))) is None:
            raise RefusalError(401, "this is the token of no device in the room")
        if not device.bytes.allows(0):  # its last connection was cut for that
            device.barred_until_s = host_s() + _BARRED_S
        if host_s() < device.barred_until_s:
            raise RefusalError(429, _BARRED)
        connection = connection_of(request)
        connection.take_seat(device.connections, None)
        connection.chatter = device.bytes
        return device

    def _take(self, device: Device, line: Line, data: bytes) -> bool:
        """Returns whether the device may go on."""
        if device.token.id not in self._table.devices:
            return False
        match wire.decode(data) if device.messages.allows(1) else None:
            case wire.Sound() as sound:
                device.hear(sound, host_s())
            case wire.Report() as report:
                self._table.take_report(device, report, line, host_s())
            case _:
                device.barred_until_s = host_s() + _BARRED_S
                return False
        return True

    async def _by_post(self, request: web.Request) -> web.StreamResponse:
        """Any run but the one that is heard gets a line for this request alone."""
        device, batch = self._admit(request), await request.read() or b"?"
        unsent = deque[wire.Message](maxlen=_MOST_UNSENT)
        line = Line(unsent.append, lambda: None)
        if (first := wire.decode(next(wire.unbatched(batch)))) and first.run == device.receiver.run:
            unsent, line = self._mailboxes.get(device, (unsent, line))
        if not all(self._take(device, line, data) for data in wire.unbatched(batch)):
            raise RefusalError(429, _BARRED)
        if device.line is line:
            self._mailboxes[device] = unsent, line
        answer = wire.batched(unsent)
        unsent.clear()
        return web.Response(body=answer, headers={"Connection": "keep-alive"})

    async def _by_websocket(self, request: web.Request) -> web.StreamResponse:
        device, unsent = self._admit(request), asyncio.Queue[wire.Message | None]()
        socket = await accept_websocket(request, autoping=False, longest_bytes=wire.MOST_BYTES)

        def send(message: wire.Message) -> None:
            if unsent.qsize() < _MOST_UNSENT:
                unsent.put_nowait(message)

        line = Line(send, lambda: unsent.put_nowait(None))
        try:
            async with vital.alongside(self._read(socket, device, line, connection_of(request))):
                while message := await unsent.get():
                    await socket.send_bytes(wire.encode(message))
        finally:
            if device.line is line:
                device.line = None
        return socket

    async def _read(self, socket: web.WebSocketResponse, device: Device, line: Line, connection: Connection) -> None:
        with suppress(TimeoutError):
            while not socket.closed:
                kind, data, _ = await socket.receive(_SILENT_S)
                if kind in (WSMsgType.CLOSE, WSMsgType.CLOSING, WSMsgType.CLOSED):
                    break
                if kind in (WSMsgType.PING, WSMsgType.PONG) and device.messages.allows(1):
                    await socket.pong(data)
                elif not self._take(device, line, data if kind == WSMsgType.BINARY else b""):
                    break
        if host_s() < device.barred_until_s:
            connection.abort()
        line.close()
