"""Makes the sessions for all outgoing HTTP, so that each of aiohttp's defaults is chosen once.

A session keeps no cookie, since one server could then write into the requests for others. It takes no proxy from the
environment. It repeats only a request that reads: whoever gives an order decides whether to repeat that.
"""

from collections.abc import Sequence
from typing import Any

import aiohttp


class UnansweredRequestError(aiohttp.ClientConnectionError):
    """The connection ended after a request that changes something may have been sent."""


def new_session(
    connector: aiohttp.BaseConnector | None,
    middlewares: Sequence[aiohttp.ClientMiddlewareType] = (),
    **options: Any,
) -> aiohttp.ClientSession:
    """Returns such a session. The `options` are those of `aiohttp.ClientSession`."""
    return aiohttp.ClientSession(
        connector=connector,
        cookie_jar=aiohttp.DummyCookieJar(),
        trust_env=False,
        middlewares=[*middlewares, _send_a_change_once],
        **options,
    )


async def _send_a_change_once(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """After these errors aiohttp would send a PUT or a DELETE again, and then report only on that second try."""
    try:
        return await send(request)
    except aiohttp.ClientConnectorError:  # nothing was sent
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        if request.method not in ("PUT", "DELETE"):
            raise
        raise UnansweredRequestError(str(error)) from error
