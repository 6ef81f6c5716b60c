"""For tests on the real clock, where a stall of the machine makes a server that is well look silent."""

import asyncio
import re
import secrets
import time
from copy import copy
from http import HTTPStatus
from itertools import count
from ssl import SSLContext
from typing import Any
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from micmesh.client import Client
from micmesh.client.failover import UnavailableError
from micmesh.common import IDEMPOTENCY_KEY, TRY_NUMBER

_GIVE_UP_S = 30
_PASSING = re.compile("does not answer|is silent|try again")


class PatientClient(Client):
    """Repeats a request whose 503 says that a server does not answer, or to try again. See docs/reference/http-api.md.

    All tries have one key, so an order acts once. Any other refusal is raised at once.
    """

    async def request(self, method: str, *path: str, body: object = None, **query: str) -> dict[str, Any]:
        give_up_at_s, key, keyed = time.monotonic() + _GIVE_UP_S, secrets.token_hex(16), copy(self)
        tries = count(1)
        while True:
            if method != "GET":
                keyed._headers = self._headers | {IDEMPOTENCY_KEY: key, TRY_NUMBER: str(next(tries))}
            try:
                return await Client.request(keyed, method, *path, body=body, **query)
            except UnavailableError as refusal:
                if not _PASSING.search(str(refusal)) or time.monotonic() > give_up_at_s:
                    raise
            await asyncio.sleep(0.3)


def fetch(request: Request | str, tls: SSLContext | None = None) -> bytes:
    """Returns the body of a plain request's answer. It repeats only a 503, and raises any other refusal at once."""
    give_up_at_s, opener = time.monotonic() + _GIVE_UP_S, build_opener(ProxyHandler({}), HTTPSHandler(context=tls))
    while True:
        try:
            with opener.open(request) as answer:
                return bytes(answer.read())
        except HTTPError as refusal:
            if refusal.code != HTTPStatus.SERVICE_UNAVAILABLE or time.monotonic() > give_up_at_s:
                raise
            refusal.close()
        time.sleep(0.3)


async def run_with_no_stall_for(seconds: float) -> None:
    """Sleeps, and begins again whenever this process has stood still."""
    since_s = woke_s = time.monotonic()
    while woke_s < since_s + seconds:
        await asyncio.sleep(0.05)
        before_s, woke_s = woke_s, time.monotonic()
        if woke_s > before_s + 0.4:
            since_s = woke_s
