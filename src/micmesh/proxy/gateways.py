"""How the proxy reaches each room's gateway, and with which secret."""

from collections.abc import Iterator, Mapping, Sequence
from typing import TypeVar

import aiohttp
import msgspec
from yarl import URL

from micmesh.common import room_secret
from micmesh.gateway.api.access import RefusalError

T = TypeVar("T")

_ANSWER_WITHIN = aiohttp.ClientTimeout(total=0.8)
_CHANGE_WITHIN = aiohttp.ClientTimeout(total=10)


class Gateways:
    def __init__(self, urls: Mapping[str, str], secret: str | None, session: aiohttp.ClientSession) -> None:
        self._urls = urls
        self._secret = secret
        self._session = session

    def __iter__(self) -> Iterator[str]:
        return iter(self._urls)

    def url(self, room: str) -> URL:
        if room not in self._urls:
            raise RefusalError(404, f"there is no room {room!r}; the rooms are {', '.join(self._urls)}")
        return URL(self._urls[room])

    def headers(self, room: str) -> dict[str, str]:
        """The venue's secret never goes to a gateway, so that a stolen one opens no other room."""
        return {"Authorization": f"Bearer {room_secret(self._secret, room)}"} if self._secret else {}

    async def relay(self, method: str, room: str, resource: Sequence[str], body: bytes) -> tuple[int, bytes]:
        """The gateway's own answer, refusals too."""
        url, headers = self.url(room).joinpath("v1", "rooms", room, *resource), self.headers(room)
        try:
            async with self._session.request(method, url, data=body, headers=headers, timeout=_CHANGE_WITHIN) as answer:
                if answer.status == 401:
                    raise RefusalError(502, f"the gateway of room {room!r} has another secret than the proxy expects")
                return answer.status, await answer.read()
        except (aiohttp.ClientError, TimeoutError):
            raise RefusalError(503, f"the gateway of room {room!r} does not answer; try again") from None

    async def ask(self, method: str, room: str, resource: str, kind: type[T], body: object = None) -> T | None:
        """None if the gateway gives no proper answer."""
        url = self.url(room).joinpath("v1", "rooms", room, resource)
        data = None if body is None else msgspec.json.encode(body)
        try:
            async with self._session.request(
                method, url, data=data, headers=self.headers(room), timeout=_ANSWER_WITHIN, raise_for_status=True
            ) as answer:
                return msgspec.json.decode(await answer.read(), type=kind)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            return None
