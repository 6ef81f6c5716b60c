"""Messages among those who use one room's archive. Each goes through every server, and none is stored."""

import asyncio
from collections.abc import Callable, Sequence

from nats.aio.msg import Msg
from nats.js import JetStreamContext

from micmesh import vital
from micmesh.archive.nats_connection import NatsConnection

_DIAL_EVERY_S = 0.5
_MOST_WAITING = 64  # messages, for a server that hangs


class Bus:
    """A message comes once from each server that answers, to its sender too."""

    def __init__(self, urls: Sequence[str], token: str | None, room: str, receive: Callable[[bytes], None]) -> None:
        self._wires = [_Wire(url, room, token, receive) for url in sorted(set(urls))]

    async def run(self) -> None:
        async with vital.alongside(*(it.run() for it in self._wires)):
            await asyncio.Future()

    def send(self, message: bytes) -> None:
        """It never waits."""
        for wire in self._wires:
            if wire.is_connected and not wire.waiting.full():
                wire.waiting.put_nowait(message)


class _Wire(NatsConnection):
    def __init__(self, url: str, room: str, token: str | None, receive: Callable[[bytes], None]) -> None:
        super().__init__(url, room, token)
        self.waiting = asyncio.Queue[bytes](_MOST_WAITING)
        self._receive = receive
        self._subscribed: object = None  # the connection

    async def run(self) -> None:
        try:
            async with vital.alongside(self._keep_sending()):
                while True:
                    if dialling := self.dial():
                        await asyncio.wait([dialling])
                    await self._call(self._subscribe)
                    await asyncio.sleep(_DIAL_EVERY_S)
        finally:
            await self.close()

    async def _subscribe(self, _: JetStreamContext) -> None:
        async def take(message: Msg) -> None:
            self._receive(message.data)

        if (client := self._client) and client is not self._subscribed:
            await client.subscribe(f"{self._room}.bus", cb=take)
            self._subscribed = client

    async def _keep_sending(self) -> None:
        async def publish(_: JetStreamContext) -> None:
            if self._client:
                await self._client.publish(f"{self._room}.bus", message)

        while True:
            message = await self.waiting.get()
            await self._call(publish)
