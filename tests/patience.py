"""For tests on the real clock, where a stall of the machine makes a server that is well look silent."""

import asyncio
import re
import secrets
import time
from copy import copy
from itertools import count
from typing import Any

from micmesh.client import Client
from micmesh.client.failover import UnavailableError
from micmesh.common import IDEMPOTENCY_KEY, TRY_NUMBER

_GIVE_UP_S = 30
_PASSING = re.compile("does not answer|try again")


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


async def run_with_no_stall_for(seconds: float) -> None:
    """Sleeps, and begins again whenever this process has stood still."""
    since_s = woke_s = time.monotonic()
    while woke_s < since_s + seconds:
        await asyncio.sleep(0.05)
        before_s, woke_s = woke_s, time.monotonic()
        if woke_s > before_s + 0.4:
            since_s = woke_s
