"""One room's log as a NATS JetStream stream with three replicas."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Sequence

import nats
from nats.aio.client import Client
from nats.js import JetStreamContext, api
from nats.js.errors import APIError, NoStreamResponseError, NotFoundError

from micmesh.archive.log import AppendRequest, Batch, LogHead, NoAnswer, Tail, pack, unpack

REPLICAS = 3
_TIMEOUT_S = 1.5
_HASTY_S = 0.15
_CLOSE_WITHIN_S = 0.2
_POLL_REPLICAS_EVERY_S = 5.0
_WRONG_LAST_SEQUENCE = (10071, 10164)
_FAILURES = (nats.errors.Error, OSError, TimeoutError, ValueError)

# nats-py makes asyncio say this whenever a TLS connection closes.
logging.getLogger("asyncio").addFilter(lambda record: "eof_received() has no effect" not in record.getMessage())


class ArchiveUnreachableError(Exception):
    pass


class RoomArchive:
    """Connects when first used, and after any failure to the next server. Use it from one task at a time."""

    def __init__(self, urls: Sequence[str], room: str, token: str | None = None) -> None:
        self._urls = list(urls)
        self._token = token
        self._name = "micmesh-" + "".join(c if c.isascii() and c.isalnum() else f"_{ord(c):x}_" for c in room)
        self._client: Client | None = None
        self._fully_replicated = False
        self._found_shorter = False
        self._polled_at_s = time.monotonic()

    async def exchange(self, request: AppendRequest) -> LogHead | NoAnswer:
        """Never raises, and answers within a few seconds."""
        try:
            async with self._connected() as jetstream:
                return await self._exchange(jetstream, request)
        except ArchiveUnreachableError:
            return NoAnswer()

    async def batches(self, since: float | None = None) -> AsyncIterator[Batch]:
        """From the last batch before a Unix time, until the end is reached. Raises ArchiveUnreachableError."""
        async for _, batch in self._numbered_batches(since):
            yield batch

    async def tail(self, head: LogHead, count: int) -> Tail:
        """The last `count` batches up to that tip, or as many as come within one timeout. Never raises.

        They only spare clients a visit to the archive, so neither a slow link nor a damaged batch is waited for.
        """
        if head.batch is None:
            return Tail()
        found = {head.position: head.batch}
        with contextlib.suppress(ArchiveUnreachableError):
            async with self._connected() as jetstream:
                backwards = range(head.position - 1, max(head.position - count, 1) - 1, -1)
                reads = (self._read(jetstream, position) for position in backwards)
                for outcome in await asyncio.gather(*reads, return_exceptions=True):
                    if isinstance(outcome, BaseException):
                        raise outcome
                    position, batch = outcome
                    found[position] = batch
        batches = [found[position] for position in sorted(found)]
        return Tail(batches) if len(batches) == head.position <= count else Tail(batches[1:], before=batches[0])

    async def close(self) -> None:
        client, self._client = self._client, None
        if client is not None:
            with contextlib.suppress(*_FAILURES):
                await asyncio.wait_for(client.close(), _CLOSE_WITHIN_S)

    async def _exchange(self, jetstream: JetStreamContext, request: AppendRequest) -> LogHead:
        if request.batch is not None:
            expected = {api.Header.EXPECTED_LAST_SUBJECT_SEQUENCE.value: str(request.after)}
            try:
                ack = await jetstream.publish(self._name, pack(request.batch), headers=expected)
                self._found_shorter = False
                return LogHead(ack.seq, request.batch, await self._is_fully_replicated(jetstream))
            except NoStreamResponseError:
                pass  # either a leader is being elected, or every server has lost its disk
            except APIError as error:
                if error.err_code not in _WRONG_LAST_SEQUENCE:
                    raise
        try:
            info = await jetstream.stream_info(self._name)
        except NotFoundError:
            replicas = REPLICAS if len(self._urls) > 1 else 1
            info = await jetstream.add_stream(name=self._name, subjects=[self._name], num_replicas=replicas)
        if info.cluster is not None and not info.cluster.leader:
            raise TimeoutError("no leader, so the answer may be stale")
        if not info.state.messages:  # none yet, or all expired
            return LogHead(0, None)
        if request.batch is not None:
            self._doubt(info.state.last_seq, request.after)
        return LogHead(*await self._read(jetstream, info.state.last_seq))

    def _doubt(self, position: int, after: int) -> None:
        """A log that has not moved on is no reason for a refusal, so it settles nothing.

        Another write may be on its way into it, or this may be a leader that was frozen and does not yet know that it
        was replaced. A log that is shorter than it was is believed once the next server finds it so too, at whatever
        length: another gateway may be refilling it.
        """
        self._found_shorter = position < after and not self._found_shorter
        if position == after or self._found_shorter:
            raise TimeoutError("the offer is not settled yet")

    async def _numbered_batches(self, since: float | None) -> AsyncIterator[tuple[int, Batch]]:
        async with self._connected() as jetstream:
            state = (await jetstream.stream_info(self._name)).state
            position, end = state.first_seq, state.last_seq
            while since is not None and state.messages and position < end:
                middle = (position + end + 1) // 2
                found, batch = await self._read(jetstream, middle)
                position, end = (found, end) if batch.at < since else (position, middle - 1)
            while state.messages and position <= state.last_seq:
                found, batch = await self._read(jetstream, position)
                yield found, batch
                position = found + 1
                if position > state.last_seq:
                    state = (await jetstream.stream_info(self._name)).state

    async def _read(self, jetstream: JetStreamContext, position: int) -> tuple[int, Batch]:
        """The batch at a position or, if that one has been deleted, the next."""
        message = await jetstream.get_msg(self._name, position, subject=self._name, next=True)
        return message.seq or position, unpack(message.data or b"")

    async def _is_fully_replicated(self, jetstream: JetStreamContext) -> bool:
        if time.monotonic() - self._polled_at_s > _POLL_REPLICAS_EVERY_S:
            self._polled_at_s, self._fully_replicated = time.monotonic(), False
            cluster = (await jetstream.stream_info(self._name)).cluster
            followers = (cluster.replicas if cluster else None) or []
            self._fully_replicated = all(peer.current and not peer.offline for peer in followers)
        return self._fully_replicated

    @contextlib.asynccontextmanager
    async def _connected(self) -> AsyncIterator[JetStreamContext]:
        try:
            client = self._client or await self._connect_to_any()
            yield client.jetstream(timeout=_TIMEOUT_S)
        except _FAILURES as error:
            await self._move_on()
            raise ArchiveUnreachableError(f"the archive does not answer: {error!r}") from error

    async def _connect_to_any(self) -> Client:
        """Tries each in haste first, so that one frozen server holds up no gateway's start."""
        for _ in range(len(self._urls)):
            try:
                return await self._connect(_HASTY_S)
            except _FAILURES:
                await self._move_on()
        return await self._connect(_TIMEOUT_S)

    async def _connect(self, within_s: float) -> Client:
        client = self._client = Client()
        connecting = client.connect(
            self._urls[0], token=self._token, allow_reconnect=False, max_reconnect_attempts=1,
            reconnect_time_wait=0, error_cb=_ignore,
        )  # fmt: skip
        await asyncio.wait_for(connecting, within_s)
        return client

    async def _move_on(self) -> None:
        """A frozen server keeps its connections open, so any failure is a reason to try the next."""
        await self.close()
        self._urls.append(self._urls.pop(0))


async def _ignore(error: Exception) -> None:
    """Every failure also ends the request that it hits, and is handled there."""
