"""One room's archive on the venue's NATS JetStream servers."""

import asyncio
import math
import time
from asyncio import ALL_COMPLETED, FIRST_COMPLETED
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Mapping, Sequence
from typing import Any, TypeVar

from micmesh.archive.history import IsSpared, Page, pages_for_a_gateway, read_summary_at
from micmesh.archive.nats_replica import NatsReplica
from micmesh.archive.orders import StoredOrders
from micmesh.archive.servers import notary_for
from micmesh.archive.summary import Summary
from micmesh.archive.union import Union
from micmesh.archive.writer import Writer
from micmesh.orders.ledger import Ledger

T = TypeVar("T")

_STRAGGLER_S = 0.15  # at first use, how long the last server is waited for once a majority has connected
_STEP_S = 0.05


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
        self.union = Union(self.replicas, self.gather, unix_s, time.monotonic, orders, self._race)
        self.union.orders.ledger.appoint(notary_for(token, room))
        if lender:
            self.union.pace = lender.union.pace
        self.writer = Writer(self.union)
        self._room = room
        self._is_first_use = True
        self._calls: set[asyncio.Future[Any]] = lender._calls if lender else set()  # that are under way
        self._writes: set[asyncio.Future[Any]] = set()  # those of them that store a segment on a third server

    @property
    def steady_since(self) -> float:
        """When a server last came back, or infinity while too few answer."""
        return self.union.returned_at if len(self.union.views) >= self.union.majority else math.inf

    async def connect_to_all(self) -> None:
        """Waits for every login, however late, but for that of a server whose last one failed.

        Without this, a server that lets it in a moment after the other two counts as silent.
        """
        logins = [replica.dial() for replica in self.replicas if not replica.has_failed_to_connect]
        if pending := [login for login in logins if login]:
            await asyncio.wait(pending)

    async def connect_to_enough(self) -> None:
        """As `connect_to_all`, unless two servers can vouch for the third. Raises ArchiveUnreachableError."""
        if all(replica.is_connected for replica in self.replicas):
            return
        await self.union.look()
        if not self.union.is_sure:
            await self.connect_to_all()

    def pages_since(self, since: float, is_spared: IsSpared | None = None) -> AsyncGenerator[Page, None]:
        """For a gateway's clients, from a Unix time to the present. Raises ArchiveUnreachableError."""
        return pages_for_a_gateway(self.union, self._room, since, is_spared)

    async def summary_at(self, at: float) -> Summary:
        """Raises ArchiveUnreachableError."""
        return await read_summary_at(self.union, at)

    async def aclose(self) -> None:
        """Lets the slowest server finish storing segments first."""
        await asyncio.gather(*self._writes, return_exceptions=True)
        if not self._is_lent:
            if self._calls:
                await wait_awake(self._calls, _STRAGGLER_S)
            for call in self._calls:
                call.cancel()
            await asyncio.gather(*(replica.close() for replica in self.replicas))

    async def gather(self, calls: Mapping[int, Awaitable[T]], enough: float) -> Mapping[int, T]:
        return await self._race(
            calls, lambda its: 0 if sum(map(bool, its.values())) >= enough else math.inf, self._writes
        )

    async def _race(
        self,
        calls: Mapping[int, Awaitable[T]],
        patience_s: Callable[[Mapping[int, T]], float],
        unfinished: set[asyncio.Future[Any]] | None = None,
    ) -> Mapping[int, T]:
        """See `Race`. Calls that are left to go on are added to `unfinished`, until they end."""
        tasks = {server: asyncio.create_task(self._when_connected(call)) for server, call in calls.items()}
        _keep(tasks.values(), self._calls)
        while pending := [it for it in tasks.values() if not it.done()]:
            wait_s = patience_s({server: it.result() for server, it in tasks.items() if it.done()})
            timeout_s = math.inf if unfinished is None and self._has_old_views else wait_s
            if not await wait_awake(pending, timeout_s, FIRST_COMPLETED):
                _keep(pending, set() if unfinished is None else unfinished)
                break
        return {server: it.result() for server, it in tasks.items() if it.done()}

    @property
    def _has_old_views(self) -> bool:
        """A server has restarted since the last look, so it may not be as sure as it seems."""
        return any(self.replicas[server].boot != view.boot for server, view in self.union.views.items())

    async def _when_connected(self, call: Awaitable[T]) -> T:
        """Waits for a majority of the servers, or until every attempt has failed."""
        dialling, is_first_use = {it for replica in self.replicas if (it := replica.dial())}, self._is_first_use
        while dialling and sum(replica.is_connected for replica in self.replicas) < self.union.majority:
            _, dialling = await asyncio.wait(dialling, return_when=asyncio.FIRST_COMPLETED)
        if dialling and is_first_use:
            await wait_awake(dialling, _STRAGGLER_S)
        self._is_first_use = False
        return await call


async def wait_awake(tasks: Iterable[asyncio.Future[Any]], timeout_s: float, until: str = ALL_COMPLETED) -> bool:
    """Returns whether all the tasks have ended in time or, with FIRST_COMPLETED, whether any has.

    A pause of this process counts as one short step, since a server is not late while nobody reads its answer.
    """
    pending = set(tasks)
    while timeout_s > 0:
        step_s = None if math.isinf(timeout_s) else min(timeout_s, _STEP_S)
        done, pending = await asyncio.wait(pending, timeout=step_s, return_when=until)
        if not pending or (done and until == FIRST_COMPLETED):
            return True
        timeout_s -= _STEP_S
    return False


def _keep(tasks: Iterable[asyncio.Future[Any]], kept: set[asyncio.Future[Any]]) -> None:
    """Until they end."""
    for task in tasks:
        kept.add(task)
        task.add_done_callback(kept.discard)
