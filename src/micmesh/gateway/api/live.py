"""A room's endpoints: its live events, one stream or one microphone as plain PCM, and its status."""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from contextlib import aclosing
from functools import partial

from aiohttp import WSCloseCode, WSMsgType, web

from micmesh import vital
from micmesh.dsp import codec
from micmesh.dsp.primitives.units import BLOCK
from micmesh.events import End, Event, Frame, plan_id_of, stream_of, to_audio, to_message
from micmesh.gateway.api.catch_up import CatchUp
from micmesh.gateway.api.clear import clear_runs
from micmesh.gateway.api.door import Door, HistoryLimit
from micmesh.gateway.api.feed import Feed
from micmesh.gateway.api.monitor import Monitor
from micmesh.gateway.api.outlet import Outlet
from micmesh.gateway.api.past import Past
from micmesh.gateway.api.pcm import ResumedStream
from micmesh.gateway.api.query import Query
from micmesh.gateway.api.recent import Recent
from micmesh.gateway.clear import ClearFrames
from micmesh.gateway.punctuality import Punctuality
from micmesh.gateway.versions import as_sent
from micmesh.terms import term_of
from micmesh.web.access import HISTORY_FROM, HISTORY_OF, LABELLED_FROM, LINGER_S, TOO_SLOW, DropError, RefusalError
from micmesh.web.server import CLOSING_S, accept_websocket, json_response, limit_buffers, require_room
from micmesh.web.unsent import Unsent

Messages = AsyncGenerator[Iterable[Event | bytes], None]

STUCK_S = 10.0
_TAKEOVER_S = 30.0  # by then every stream that goes on has had a frame
_TAP_IDLE_S = 3.0
_TRY_AGAIN_S = 0.5  # a client resumes at once, and may be refused again
_LONGEST_FILL_SLOTS = 50
_SILENCE = bytes(2 * BLOCK)

_log = logging.getLogger(__name__)


class LiveApi:
    def __init__(
        self,
        room: str,
        recent: Recent,
        monitor: Monitor,
        past: Past,
        unix_s: Callable[[], float],
        clear: ClearFrames,
        punctuality: Punctuality | None = None,
    ) -> None:
        self._room = room
        self._recent = recent
        self._monitor = monitor
        self._clear = clear
        self._punctuality = punctuality or Punctuality()
        self._past = past
        self._unix_s = unix_s
        self._doors: list[tuple[Door, Unsent]] = []
        recent.reordered.append(self._take_back)

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/rooms/{room}/live", self._live),
            web.get("/v1/rooms/{room}/streams/{stream}/pcm", self._stream_pcm),
            web.get(r"/v1/rooms/{room}/nodes/{node:[0-9]{1,4}}/pcm", self._node_pcm),
            web.get("/v1/rooms/{room}/status", self._status),
        ]

    async def _live(self, request: web.Request) -> web.StreamResponse:
        require_room(request, self._room)
        # `signal=clear` has fewer word errors. It is off since it keeps no 1 dB promise, is not saved, and costs air
        # and CPU. Ask for it for a listener or a recogniser. `Client.frames` has the figures. See journal/clear.md.
        if (signal := request.query.get("signal")) not in (None, "clear"):
            raise RefusalError(400, "signal= must be clear, or be left out")
        # A client of the clear signal gets no `saved`, so it has missed none.
        query = Query.parse({**request.query, **({"saved": ""} if signal else {})})
        door = self._door_for(request)
        runs = Feed(self._recent, self._past, query, self._unix_s, door).runs()
        return await self._send(request, clear_runs(runs, self._clear, self._unix_s) if signal else runs, door)

    async def _stream_pcm(self, request: web.Request) -> web.StreamResponse:
        require_room(request, self._room)
        if (place := request.headers.get(LABELLED_FROM)) not in (None, "now"):
            resumed, door = ResumedStream(self._recent, str(place)), self._door_for(request)
            return await self._send(request, resumed.runs(door, self._unix_s()), door)
        stream = request.match_info["stream"]
        successors = {link.earlier: link.stream for link in self._recent.links if link.takeover}
        while stream in successors:  # a listener who reconnects after a takeover still names the old stream
            stream = successors.pop(stream)
        live = sorted(self._recent.live) if self._recent.led_at is not None else []
        may_go_on = stream not in live and self._may_go_on(stream)
        if may_go_on:  # with the archive away, a link may be unknown
            stream = next((it for it in live if plan_id_of(it) == plan_id_of(stream)), stream)
        if stream not in live:
            text = f"no stream {stream!r} is live; the live ones are {', '.join(live) or 'none'}"
            if may_go_on and self._unix_s() < (self._recent.led_at or math.inf) + _TAKEOVER_S:
                raise RefusalError(503, f"{text}. The gateway has just taken over, so try again")
            raise RefusalError(404, text)
        door = self._door_for(request)
        return await self._send(request, self._stream_audio(stream, door, is_labelled=bool(place)), door)

    def _may_go_on(self, stream: str) -> bool:
        """Whether that may be an earlier gateway's stream, or a successor, and is not known to have ended."""
        extent = self._recent.extents.get(stream)
        return term_of(stream) > 0 and not (extent and extent.ended) and stream not in self._recent.frameless

    async def _node_pcm(self, request: web.Request) -> web.StreamResponse:
        require_room(request, self._room)
        node = int(request.match_info["node"])
        if node not in self._monitor.senders:
            raise RefusalError(404, f"node {node} sends no audio; only the nodes of a group do")
        return await self._send(request, self._node_audio(node), self._door_for(request))

    async def _status(self, request: web.Request) -> web.StreamResponse:
        require_room(request, self._room)
        return json_response(self._monitor.status(self._unix_s()))

    def _door_for(self, request: web.Request) -> Door:
        try:
            limit = HistoryLimit(float(request.headers.get(HISTORY_FROM, 0)), request.headers.get(HISTORY_OF))
        except ValueError:
            raise RefusalError(400, f"{HISTORY_FROM} must be a Unix time") from None
        return Door(self._recent, self._unix_s, limit)

    def _take_back(self) -> None:
        """Resets each client for which a frame waits that is served no more. It then resumes."""
        self._doors = [(door, unsent) for door, unsent in self._doors if unsent.is_open]
        for door, unsent in self._doors:
            if not unsent:
                door.forget()
            elif door.must_take_back():
                unsent.discard()

    async def _stream_audio(self, stream: str, door: Door, *, is_labelled: bool = False) -> Messages:
        """A stream that is being published late may be of an earlier meeting."""
        async for run in self._recent.follow(self._recent.position_at(math.inf)):
            own = [
                event
                for _, event in door.screened(run)
                if isinstance(event, Frame | End) and stream_of(event) == stream
            ]
            yield (it if is_labelled else door.write(it).pcm for it in door.leaving(own) if isinstance(it, Frame))
            if own and isinstance(own[-1], End):
                return

    async def _node_audio(self, node: int) -> Messages:
        """What the radio lost is silence, so that the audio keeps time. It ends when the node stops sending."""
        with self._monitor.tap(node) as signals, contextlib.suppress(TimeoutError):
            last_slot = None
            while True:
                signal = await vital.within(signals.get(), _TAP_IDLE_S)
                missed = 0 if last_slot is None else signal.slot - last_slot - 1
                if missed >= 0:
                    last_slot = signal.slot
                    with contextlib.suppress(ValueError):
                        audio = to_audio(codec.decode(signal.coded)) or _SILENCE
                        yield [*[_SILENCE] * min(missed, _LONGEST_FILL_SLOTS), audio]

    async def _send(self, request: web.Request, messages: Messages, door: Door) -> web.StreamResponse:
        socket = await accept_websocket(request, autoping=False)
        if (transport := request.transport) is None:
            return socket
        limit_buffers(transport)
        self._doors = [*(it for it in self._doors if it[1].is_open), (door, Unsent(transport))]
        catch_up = CatchUp(socket, lambda trip_s: self._punctuality.note_round_trip(socket, trip_s, self._unix_s()))
        listener = asyncio.create_task(self._listen(socket, catch_up))
        writing = partial(self._write_all, Outlet(socket, transport, request.writer), messages, catch_up, door)
        pump = asyncio.create_task(self._pump(socket, writing, transport, listener))
        self._monitor.clients += 1
        try:
            await asyncio.wait([listener])
            await asyncio.wait([pump], timeout=CLOSING_S)  # it may be the one that is closing the socket
        finally:
            self._monitor.clients -= 1
            self._punctuality.forget(socket)
            listener.cancel()
            pump.cancel()
        return socket

    async def _listen(self, socket: web.WebSocketResponse, catch_up: CatchUp) -> None:
        async for message in socket:  # a client has nothing else to say
            if message.type is WSMsgType.PING:
                with contextlib.suppress(ConnectionError):
                    await socket.pong(message.data)
            elif message.type is WSMsgType.PONG:
                catch_up.on_pong(message.data)

    async def _pump(
        self,
        socket: web.WebSocketResponse,
        write_all: Callable[[], Awaitable[None]],
        transport: asyncio.Transport,
        listener: asyncio.Task[None],
    ) -> None:
        code, reason = int(WSCloseCode.OK), "there is no more"
        try:
            await write_all()
            # While another task reads, aiohttp closes without waiting for the client, which may have a ping to answer.
            listener.cancel()
            await asyncio.wait([listener])
        except DropError as drop:
            code, reason = drop.code, str(drop)
            self._monitor.totals.dropped_clients += 1
            _log.warning("client dropped", extra={"room": self._room, "reason": reason})
            asyncio.get_running_loop().call_later(LINGER_S, transport.abort)
            await asyncio.sleep(_TRY_AGAIN_S * (code == WSCloseCode.TRY_AGAIN_LATER))
        except ConnectionError:
            return
        except Exception:
            code, reason = WSCloseCode.INTERNAL_ERROR, "the gateway failed; its log says how"
            _log.exception("client failed", extra={"room": self._room})
        await socket.close(code=code, message=reason.encode()[:120], drain=False)

    async def _write_all(self, outlet: Outlet, messages: Messages, catch_up: CatchUp, door: Door) -> None:
        async with aclosing(messages):
            async for run in messages:
                await self._write(run, outlet, catch_up, door)

    async def _write(self, run: Iterable[Event | bytes], outlet: Outlet, catch_up: CatchUp, door: Door) -> None:
        try:
            for item in run:
                message = item if isinstance(item, bytes) else await self._as_it_leaves(item, outlet, catch_up, door)
                if outlet.add(message):
                    await outlet.drain(STUCK_S)
            await outlet.drain(STUCK_S)
        except TimeoutError:
            text = f"too slow: you read nothing for {STUCK_S:.0f} s; resume with from="
            raise DropError(TOO_SLOW, text) from None
        finally:
            outlet.flush()

    async def _as_it_leaves(self, event: Event, outlet: Outlet, catch_up: CatchUp, door: Door) -> bytes | str:
        if not catch_up.passes(sent := as_sent(event, self._unix_s())):
            outlet.flush()
            async with asyncio.timeout(STUCK_S):
                await catch_up.before(sent)
            sent = as_sent(event, self._unix_s())
        return to_message(door.write(sent) if isinstance(sent, Frame) else sent)
