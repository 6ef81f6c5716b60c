"""One room's log on the archive's NATS JetStream servers."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncGenerator, Callable, Sequence

from micmesh.archive.entry import PAGE
from micmesh.archive.history import read_history
from micmesh.archive.log import AppendRequest, Batch, LogHead, NoAnswer, Tail
from micmesh.archive.nats_replica import TIMEOUT_S, NatsReplica
from micmesh.archive.pages import read_page
from micmesh.archive.quorum import ArchiveUnreachableError, QuorumLog

__all__ = ["REPLICAS", "ArchiveUnreachableError", "RoomArchive"]

REPLICAS = 3
_STRAGGLER_S = 0.15  # at first use, how long the last server is waited for once a majority has connected


class RoomArchive:
    """Connects when first used. Use it from one task at a time."""

    def __init__(
        self, urls: Sequence[str], room: str, token: str | None = None, unix_s: Callable[[], float] = time.time
    ) -> None:
        self.replicas = [NatsReplica(url, room, token) for url in sorted(set(urls))]  # one order for all writers
        self.log = QuorumLog(self.replicas, asyncio.gather, unix_s)
        self._room = room
        self._is_first_use = True

    async def exchange(self, request: AppendRequest) -> LogHead | NoAnswer:
        """Never raises, and answers within a few seconds."""
        await self.connect()
        return await self.log.exchange(request)

    async def batches(self, since: float | None = None) -> AsyncGenerator[Batch, None]:
        """From the last batch before a Unix time, until the end is reached. Raises ArchiveUnreachableError."""
        await self.connect()
        async for _, batch in read_history(self.log, self._room, -math.inf if since is None else since):
            yield batch

    async def tail(self, head: LogHead, count: int) -> Tail:
        """The last `count` batches up to the head just exchanged, or as many as come within one timeout. Never raises.

        They only spare clients a visit to the archive, so neither a slow link nor a damaged batch is waited for.
        """
        if head.batch is None:
            return Tail()
        batches, page = [head.batch], None
        with contextlib.suppress(ArchiveUnreachableError, TimeoutError, KeyError):
            async with asyncio.timeout(TIMEOUT_S):
                for position in range(head.position - 1, max(head.position - count, 1) - 1, -1):
                    if page is None or position not in page.positions:
                        page = await read_page(self.log, position // PAGE)
                    batches.insert(0, page.entries[position].redacted(head.tombstones).batch())
        return Tail(batches) if len(batches) == head.position <= count else Tail(batches[1:], before=batches[0])

    async def connect(self) -> None:
        """Waits for a majority of the servers, or until every attempt has failed."""
        dialling = {attempt for replica in self.replicas if (attempt := replica.dial())}
        while dialling and 2 * sum(replica.is_connected for replica in self.replicas) <= len(self.replicas):
            _, dialling = await asyncio.wait(dialling, return_when=asyncio.FIRST_COMPLETED)
        if dialling and self._is_first_use:
            await asyncio.wait(dialling, timeout=_STRAGGLER_S)
        self._is_first_use = False

    async def close(self) -> None:
        await asyncio.gather(*(replica.close() for replica in self.replicas))
