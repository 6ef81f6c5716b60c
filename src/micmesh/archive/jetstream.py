"""One room's archive on the venue's NATS JetStream servers."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping, Sequence
from typing import Any, TypeVar

from micmesh.archive.history import IsSpared, Page, pages_for_a_gateway, read_summary_at
from micmesh.archive.nats_replica import NatsReplica
from micmesh.archive.orders import StoredOrders
from micmesh.archive.summary import Summary
from micmesh.archive.union import Union
from micmesh.archive.writer import Writer
from micmesh.orders.ledger import Ledger

T = TypeVar("T")

_STRAGGLER_S = 0.15  # at first use, how long the last server is waited for once a majority has connected


class RoomArchive:
    """Connects when first used. Tasks may share it."""

    def __init__(
        self,
        urls: Sequence[str],
        room: str,
        token: str | None = None,
        unix_s: Callable[[], float] = time.time,
        orders: Ledger | StoredOrders | None = None,
        *,
        lender: "RoomArchive | None" = None,
    ) -> None:
        """With a `lender`, it uses that one's connections, and leaves them open."""
        names, self._is_lent = dict[str, str](), lender is not None
        self.replicas: list[NatsReplica] = (
            lender.replicas if lender else [NatsReplica(url, room, token, names) for url in sorted(set(urls))]
        )
        self.union = Union(self.replicas, self.gather, unix_s, time.monotonic, orders)
        self.writer = Writer(self.union)
        self._room = room
        self._is_first_use = True
        self._calls: set[asyncio.Future[Any]] = set()

    @property
    def steady_since(self) -> float:
        """When a server last came back, or infinity while too few answer."""
        return self.union.returned_at if len(self.union.views) >= self.union.majority else math.inf

    def pages_since(self, since: float, is_spared: IsSpared | None = None) -> AsyncGenerator[Page, None]:
        """For a gateway's clients, from a Unix time to the present. Raises ArchiveUnreachableError."""
        return pages_for_a_gateway(self.union, self._room, since, is_spared)

    async def summary_at(self, at: float) -> Summary:
        """Raises ArchiveUnreachableError."""
        return await read_summary_at(self.union, at)

    async def aclose(self) -> None:
        """Lets the slowest server finish its writes first."""
        await asyncio.gather(*self._calls, return_exceptions=True)
        await asyncio.gather(*(replica.close() for replica in self.replicas if not self._is_lent))

    async def gather(self, calls: Mapping[int, Awaitable[T]], enough: float) -> Mapping[int, T]:
        def finish(task: asyncio.Future[T]) -> None:
            self._calls.discard(task)
            has_news.set()

        has_news = asyncio.Event()
        tasks = {server: asyncio.create_task(self._when_connected(call)) for server, call in calls.items()}
        for task in tasks.values():
            self._calls.add(task)
            task.add_done_callback(finish)
        while True:
            answers = {server: task.result() for server, task in tasks.items() if task.done()}
            if len(answers) == len(tasks) or sum(map(bool, answers.values())) >= enough:
                return answers
            has_news.clear()
            await has_news.wait()

    async def _when_connected(self, call: Awaitable[T]) -> T:
        """Waits for a majority of the servers, or until every attempt has failed."""
        dialling, is_first_use = {it for replica in self.replicas if (it := replica.dial())}, self._is_first_use
        while dialling and sum(replica.is_connected for replica in self.replicas) < self.union.majority:
            _, dialling = await asyncio.wait(dialling, return_when=asyncio.FIRST_COMPLETED)
        if dialling and is_first_use:
            await asyncio.wait(dialling, timeout=_STRAGGLER_S)
        self._is_first_use = False
        return await call
