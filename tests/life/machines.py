"""Machines on virtual time, each with a date of its own, and HTTP between them with no socket."""

import asyncio
import json
import re
import selectors
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping
from contextlib import suppress
from contextvars import ContextVar, copy_context
from dataclasses import dataclass
from typing import Any, TypeVar
from unittest.mock import patch

from aiohttp import web
from yarl import URL

from micmesh.web.access import RefusalError

T = TypeVar("T")

HOUR_S, DAY_S, YEAR_S = 3600, 86_400, 365 * 86_400
ROOM = "aspen"
SERVERS = "server-0", "server-1", "server-2"
PROXIES, GATEWAYS = ("proxy", "proxy-2"), ("gateway", "gateway-2")
MACHINES = "proxy", "gateway", "operator", *SERVERS
EVERY = "every machine"  # as when they share a time server, or all boot without one
HERE = ContextVar("machine", default="operator")  # on which a task runs
_BEGINS_AT = 1_800_000_000.0


class Machines:
    def __init__(self, *, is_one: bool, is_redundant: bool) -> None:
        self.is_one = is_one  # as under `micmesh host`
        self.is_redundant = is_redundant
        self.proxies, self.gateways = PROXIES[: 1 + is_redundant], GATEWAYS[: 1 + is_redundant]
        self.true_s = 0.0  # since the story began; only the oracle may take it for a date
        self.boots = 0  # they all boot together
        self.wrong: tuple[str, float] = "", 0.0  # whose date is out, and by how much
        self.cut: set[tuple[str, str]] = set()  # who cannot reach what

    def date(self, machine: str) -> float:
        whose, by_s = self.wrong
        return self.true_date + by_s * (self.is_one or whose in (machine, EVERY))

    @property
    def are_all_ahead(self) -> bool:
        return all(self.date(it) > self.true_date for it in MACHINES)

    @property
    def true_date(self) -> float:
        return _BEGINS_AT + self.true_s

    def play(self, story: Coroutine[Any, Any, T]) -> T:
        """Other threads keep the real clocks."""
        thread, unix_s, steady_s = threading.get_ident(), time.time, time.monotonic

        def select(timeout: float | None) -> list[Any]:
            assert timeout is not None, "the story waits for nothing"
            self.true_s += timeout + 1e-6  # or, years on, a timer that is due this instant would never run
            return []

        def make_loop() -> asyncio.AbstractEventLoop:
            selector = selectors.SelectSelector()
            selector.select = select  # type: ignore[method-assign, assignment]
            return asyncio.SelectorEventLoop(selector)

        with (
            patch("time.time", lambda: self.date(HERE.get()) if threading.get_ident() == thread else unix_s()),
            patch("time.monotonic", lambda: self.true_s if threading.get_ident() == thread else steady_s()),
            asyncio.Runner(loop_factory=make_loop) as runner,
        ):
            return runner.run(story)


def on(machine: str, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    (context := copy_context()).run(HERE.set, machine)
    return asyncio.create_task(work, context=context)


async def end(task: asyncio.Task[Any] | None) -> None:
    """Raises what it has died of, if it has."""
    if task:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task


class Attempt:
    """The admission's note of a request, by which it is allowed everything."""

    grant, is_awaited = None, True

    def __init__(self, on_bound: Callable[[str], object] | None) -> None:
        """`on_bound` is given the meeting's id, at the moment at which the proxy takes the order or refuses it."""
        self._on_bound, self.arrived_s = on_bound, time.monotonic()

    def bind(self, id: str) -> None:
        on_bound, self._on_bound = self._on_bound, None
        if on_bound:
            on_bound(id)

    def is_bound_to(self, _: str) -> bool:
        """It has no draft in an access log that could name another."""
        return True

    def require_current(self) -> None:
        """It has no token that could lapse."""


@dataclass
class Request:
    rel_url: URL
    match_info: Mapping[str, str]
    body: bytes
    attempt: Any
    headers: Mapping[str, str]

    @property
    def query(self) -> Mapping[str, str]:
        return self.rel_url.query

    async def read(self) -> bytes:
        return self.body

    def __getitem__(self, _: object) -> Any:
        return self.attempt


class Api:
    def __init__(self, routes: Iterable[web.RouteDef]) -> None:
        self._routes: list[tuple[str, re.Pattern[str], Callable[[Any], Awaitable[Any]]]] = [
            (it.method, re.compile(re.sub(r"{(\w+)[^/]*}", r"(?P<\1>[^/]+)", it.path)), it.handler) for it in routes
        ]

    async def ask(
        self, method: str, url: URL, body: bytes | None, attempt: Any = None, **headers: str
    ) -> tuple[int, bytes]:
        matches = ((path.fullmatch(url.path), handler) for its, path, handler in self._routes if its == method)
        found, handler = next((found, handler) for found, handler in matches if found)
        try:
            answer = await handler(Request(url, found.groupdict(), body or b"", attempt or Attempt(None), headers))
        except RefusalError as refusal:
            return refusal.status, json.dumps(refusal.body).encode()
        return answer.status, answer.body
