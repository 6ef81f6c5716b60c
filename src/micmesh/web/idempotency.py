"""A client that has had no answer repeats its request at another proxy, under the same key. It must act only once."""

import asyncio
import hashlib

from aiohttp import web
from aiohttp.typedefs import Handler

from micmesh.common import IDEMPOTENCY_KEY

_KEYS_KEPT = 1024


def key_of(request: web.Request, *scope: object) -> str:
    """Empty if the client has sent none."""
    return scoped(request.headers.get(IDEMPOTENCY_KEY, ""), *scope)


def scoped(key: str, *scope: object) -> str:
    """The `scope` is who asks for what, so that a key which is used for something else stops nothing."""
    return key and hashlib.sha256(ascii((key, scope)).encode()).hexdigest()[:32]


class RecentKeys:
    """For a server that alone carries out a kind of request, and so can keep the keys in its memory."""

    def __init__(self) -> None:
        self._outcomes: dict[str, asyncio.Future[web.StreamResponse]] = {}

    def once(self, act: Handler, report: Handler | None = None) -> Handler:
        """A repeat waits for the first. It then gets the same refusal, or what `report` answers, or the same answer."""

        async def handle(request: web.Request) -> web.StreamResponse:
            if not (key := key_of(request, request.method, request.path, await request.read())):
                return await act(request)
            if key in self._outcomes:
                first = await asyncio.shield(self._outcomes[key])
                return await report(request) if report else _copy_of(first)
            if len(self._outcomes) >= _KEYS_KEPT:
                del self._outcomes[next(iter(self._outcomes))]
            self._outcomes[key] = asyncio.ensure_future(act(request))
            return await asyncio.shield(self._outcomes[key])

        return handle


def _copy_of(answer: web.StreamResponse) -> web.Response:
    """A response can be sent only once."""
    assert isinstance(answer, web.Response)
    return web.Response(status=answer.status, body=answer.body, content_type=answer.content_type)
