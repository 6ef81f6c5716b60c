"""The real client, with its failover and its keys, before each proxy's real admission. There is no socket."""

import asyncio
import json
import re
from collections.abc import Callable
from contextlib import asynccontextmanager, nullcontext
from types import SimpleNamespace
from unittest.mock import Mock

import aiohttp
from yarl import URL

from micmesh.client import Client
from micmesh.client.failover import Server
from micmesh.proxy.access.admission import Admission, Attempt
from micmesh.proxy.access.log import AccessLog
from micmesh.proxy.access.token_api import TokenApi
from micmesh.proxy.access.token_book import TokenBook
from micmesh.proxy.meetings.api import MeetingApi
from micmesh.proxy.meetings.erasing_api import ErasingApi
from micmesh.web.access import Access, RefusalError
from tests.life.machines import ROOM, Api, on
from tests.life.venue import Venue

SECRET = "the secret of a venue on virtual time"


class _Door:
    """Of one start of one proxy."""

    def __init__(self, meetings):
        self.meetings, book = meetings, TokenBook(meetings)
        meeting_api = MeetingApi(meetings, 0)
        apis = meeting_api, ErasingApi(meetings, meeting_api), TokenApi(book, SECRET, meetings)
        self._routes = [route for api in apis for route in api.routes()]
        seats = Mock(held_by=lambda _: 0)
        self._admission = Admission(
            Access(token=SECRET), [ROOM], meetings, Mock(AccessLog), book, book.may_be_revoked, seats
        )
        self._api = Api(self._routes)

    async def ask(self, method, url, body, headers):
        await self.meetings.await_first_reading()
        path = next(it.path for it in self._routes if re.fullmatch(re.sub(r"{\w+}", "[^/]+", it.path), url.path))
        attempt = Attempt(f"{method} {path}", url.path, ROOM, Mock(has_hung_up=False), headers, url.query)
        try:
            await self._admission.admit(attempt)
        except RefusalError as refusal:
            return refusal.status, {"error": str(refusal)}
        status, answer = await self._api.ask(method, url.relative(), json.dumps(body).encode(), attempt, **headers)
        return status, json.loads(answer)


class Network:
    """Between the clients and the proxies. A client reaches each that is up."""

    def __init__(self, venue: Venue, loses_the_answer: Callable[[], bool] = lambda: False):
        self.confirmed = []  # each order that a proxy has answered with success, as `send` takes it
        self._venue, self._loses_the_answer = venue, loses_the_answer
        self._doors = {}

    def client(self, *proxies: str, token: str = SECRET) -> Client:
        client = Client([f"http://{it}" for it in proxies], token)
        client._failover.servers = lambda: asyncio.sleep(0, [*map(Server, client.urls)])
        client._failover.session = lambda _: nullcontext(self)
        return client

    @asynccontextmanager
    async def get(self, url: URL, **_):
        yield self._proxy_at(url)

    @asynccontextmanager
    async def request(self, method, url, *, json, headers, timeout):
        status, answer = await self.send(method, url, json, headers)
        self.confirmed += [(method, url, json, headers)] * (status < 300 and "Idempotency-Key" in headers)
        if self._loses_the_answer():
            raise aiohttp.ServerDisconnectedError
        yield SimpleNamespace(
            ok=status < 400, status=status, content_type="application/json", json=lambda: asyncio.sleep(0, answer)
        )

    async def send(self, method, url, body, headers):
        async def send():
            if proxy.name not in self._doors or self._doors[proxy.name].meetings is not proxy.meetings:
                self._doors[proxy.name] = _Door(proxy.meetings)
            return await self._doors[proxy.name].ask(method, url, body, headers)

        proxy = self._proxy_at(url)
        return await on(proxy.name, send())

    def _proxy_at(self, url):
        if not (proxy := next(it for it in self._venue.proxies if it.name == url.host)).is_up:
            raise aiohttp.ClientConnectorError(Mock(), ConnectionRefusedError())
        return proxy
