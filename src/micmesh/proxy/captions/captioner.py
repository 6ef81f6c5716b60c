"""A captioner: it offers its machine to every proxy, and runs a recogniser for each room that they give it."""

import asyncio
import logging

import aiohttp
import msgspec

from micmesh import vital
from micmesh.client.failover import NO_ANSWER, Failover, Server, checked_token, parse_urls
from micmesh.common import MALFORMED, InputError
from micmesh.proxy.captions import jobs
from micmesh.proxy.captions.captioners import BEAT_S, SILENT_S, Ended, Jobs, Load, Output

_RETRY_S = 1.0
_LOOK_UP_EVERY_S = 10.0

_log = logging.getLogger(__name__)


class Worker:
    def __init__(self, url: str, token: str | None, recogniser: str | None, most_rooms: int) -> None:
        """`url` is as a client's. Raises InputError."""
        self._url, self._failover = url, Failover(parse_urls(url))
        token = checked_token(token, parse_urls(url))
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._recogniser, self._most_rooms = recogniser, most_rooms
        self._running: dict[Server, dict[int, asyncio.Task[None]]] = {}

    async def run(self) -> None:
        """Raises InputError if a proxy refuses its token."""
        serving: dict[Server, asyncio.Task[None]] = {}
        try:
            while True:
                for server in await self._failover.servers():
                    if server.address and server not in serving:
                        serving[server] = asyncio.create_task(self._keep_serving(server))
                    elif not server.address and not serving:
                        _log.warning("cannot look up a proxy", extra={"url": str(server.url)})
                rest = asyncio.create_task(asyncio.sleep(_LOOK_UP_EVERY_S if serving else _RETRY_S))
                for task in (await asyncio.wait([rest, *serving.values()], return_when=asyncio.FIRST_COMPLETED))[0]:
                    task.result()
        finally:
            for task in serving.values():
                task.cancel()
            await asyncio.gather(*serving.values(), return_exceptions=True)

    async def _keep_serving(self, server: Server) -> None:
        url, problem = server.url / "v1/captioners/jobs", None
        while True:
            said = problem
            try:
                async with self._failover.session(server) as session:
                    socket = await vital.within(session.ws_connect(url, headers=self._headers), SILENT_S)
                    _log.info("serving a proxy", extra={"url": str(server.url), "address": server.address})
                    said, problem = None, "it has closed the connection"
                    await self._serve(server, socket)
            except (*NO_ANSWER, *MALFORMED) as error:
                if isinstance(error, aiohttp.WSServerHandshakeError) and error.status in (401, 403, 404):
                    remedy = "give a proxy's address, and a token from `micmesh token captioner '*'` as MICMESH_TOKEN"
                    raise InputError(f"{server.url} refuses this captioner with {error.status}; {remedy}") from None
                problem = str(error) or "no answer"
            if problem != said:
                _log.warning("waiting for a proxy", extra={"url": str(server.url), "problem": problem})
            await asyncio.sleep(_RETRY_S)

    async def _serve(self, server: Server, socket: aiohttp.ClientWebSocketResponse[bool]) -> None:
        """Its jobs end with the connection, since nobody else would take their lines."""
        running = self._running[server] = {}
        outbox = asyncio.Queue[Output | Ended]()

        async def work(number: int, job: jobs.Job) -> None:
            problem = await jobs.recognise(
                self._url, self._recogniser, 0, job, lambda line: outbox.put_nowait(Output(number, line))
            )
            outbox.put_nowait(Ended(number, problem))

        async def keep_sending() -> None:
            while True:
                await socket.send_bytes(msgspec.msgpack.encode(await outbox.get()))

        async def keep_beating() -> None:
            while True:
                others = sum(map(len, self._running.values())) - len(running)
                await socket.send_bytes(msgspec.msgpack.encode(Load(self._most_rooms, others)))
                await asyncio.sleep(BEAT_S)

        async def end(numbers: set[int]) -> None:
            for task in (tasks := [running.pop(it) for it in numbers]):
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        try:
            async with vital.alongside(keep_sending(), keep_beating()):
                while (message := await socket.receive(SILENT_S)).type is aiohttp.WSMsgType.BINARY:
                    told = msgspec.msgpack.decode(message.data, type=Jobs)
                    await end(running.keys() - told.running)
                    for number, job in told.new.items():
                        _log.info("captioning a room", extra={"room": job.room})
                        running[number] = asyncio.create_task(work(number, job))
        finally:
            await end({*running})
