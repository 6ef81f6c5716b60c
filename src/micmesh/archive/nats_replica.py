"""A replica on one NATS JetStream server, as three streams: the appended entries, repaired copies, and the state."""

import asyncio
import contextlib
import dataclasses
import logging
import math
import re
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec
import nats
from nats.aio.client import Client
from nats.js import JetStreamContext, api
from nats.js.errors import APIError, NotFoundError

from micmesh.archive.entry import PAGE, Entry
from micmesh.archive.replica import Handle, ReplicaState, View
from micmesh.archive.servers import login

T = TypeVar("T")

_PREFIX = "micmesh-"
TIMEOUT_S = 1.5
_CLOSE_WITHIN_S = 0.2
_REDIAL_AFTER_S = 0.2
_WRONG_LAST_SEQUENCE = (10071, 10164)
_FAILURES = (nats.errors.Error, OSError, TimeoutError, ValueError)

# nats-py makes asyncio say this whenever a TLS connection closes.
logging.getLogger("asyncio").addFilter(lambda record: "eof_received() has no effect" not in record.getMessage())


class NatsReplica:
    """Connects in the background, and fails at once until it has: a dead or frozen server costs one timeout."""

    def __init__(self, url: str, room: str, token: str | None) -> None:
        self.name = url
        self.problem = ""  # the last failure
        self._login: dict[str, Any] = login(token, room) if token else {}
        self._room = _PREFIX + "".join(c if c.isascii() and c.isalnum() else f"_{ord(c):x}_" for c in room)
        self._client: Client | None = None
        self._boot = ""
        self._dialling: asyncio.Task[None] | None = None
        self._dialled_at_s = -math.inf

    @property
    def is_connected(self) -> bool:
        return self._client is not None and self._client.is_connected

    def dial(self) -> asyncio.Task[None] | None:
        """Starts to connect if that is needed. Returns the attempt that is under way."""
        now_s = asyncio.get_running_loop().time()
        if not (self.is_connected or self._dialling) and now_s - self._dialled_at_s >= _REDIAL_AFTER_S:
            self._dialled_at_s, self._dialling = now_s, asyncio.create_task(self._connect())
        return self._dialling

    async def close(self) -> None:
        if self._dialling:
            self._dialling.cancel()
            await asyncio.wait([self._dialling])
        client, self._client, self._dialling = self._client, None, None
        await _hang_up(client)

    async def look(self) -> View | None:
        async def look(jetstream: JetStreamContext) -> View:
            boot, (state, revision) = self._boot, await self._read_state(jetstream)
            try:
                held = (await jetstream.stream_info(self._stream("log"))).state
            except NotFoundError:
                return View(boot, ReplicaState(), revision, None, 0)
            backwards = range(held.last_seq, max(held.first_seq - 1, held.last_seq - PAGE), -1)
            for sequence in backwards if held.messages else ():
                with contextlib.suppress(APIError):
                    if last := Entry.decode((await self._get(jetstream, "log", sequence)).data or b""):
                        return View(boot, state, revision, last, held.last_seq, sequence < held.last_seq)
            return View(boot, state, revision, None, held.last_seq, bool(held.messages))

        return await self._call(look)

    async def append(self, view: View, entry: Entry) -> View | None:
        async def append(jetstream: JetStreamContext) -> View:
            if not view.sequence:
                await self._configure(jetstream, view.state)
            expected = {api.Header.EXPECTED_LAST_SEQUENCE.value: str(view.sequence)}
            ack = await jetstream.publish(f"{self._room}.log.{entry.page}", entry.encode(), headers=expected)
            return dataclasses.replace(view, last=entry, sequence=ack.seq, damaged=False)

        return await self._call(append, view)

    async def put_state(self, view: View, state: ReplicaState) -> View | None:
        async def put_state(jetstream: JetStreamContext) -> View:
            if (state.boot, state.retention) != (view.state.boot, view.state.retention):
                await self._configure(jetstream, state)
            expected = {api.Header.EXPECTED_LAST_SEQUENCE.value: str(view.revision)}
            ack = await jetstream.publish(f"{self._room}.state.0", msgspec.msgpack.encode(state), headers=expected)
            return dataclasses.replace(view, state=state, revision=ack.seq)

        return await self._call(put_state, view)

    async def read(self, page: int) -> dict[Handle, Entry | None] | None:
        async def read_part(jetstream: JetStreamContext, part: str) -> dict[Handle, Entry | None]:
            copies, sequence = {}, 0
            with contextlib.suppress(NotFoundError):
                while True:
                    message = await self._get(jetstream, part, sequence + 1, page)
                    sequence = int(message.seq or 0)
                    copies[Handle(part == "log", sequence)] = Entry.decode(message.data or b"")
            return copies

        async def read(jetstream: JetStreamContext) -> dict[Handle, Entry | None]:
            # In this order, so that an entry which is being moved to the repairs is met in one or the other.
            return await read_part(jetstream, "log") | await read_part(jetstream, "repairs")

        return await self._call(read)

    async def repair(self, page: int, entry: Entry | None, stale: list[Handle]) -> bool:
        async def repair(jetstream: JetStreamContext) -> bool:
            if entry:
                await jetstream.publish(f"{self._room}.repairs.{page}", entry.encode())
            for handle in stale:
                await jetstream.delete_msg(self._stream("log" if handle.appended else "repairs"), handle.sequence)
            return True

        return bool(await self._call(repair))

    async def stream_names(self) -> list[str] | None:
        """Of every room."""

        async def names(jetstream: JetStreamContext) -> list[str]:
            found: list[str] = []
            while more := await jetstream.streams_info(offset=len(found)):
                found += [info.config.name or "" for info in more]
            return found

        async def names_in_accounts(_: JetStreamContext) -> list[str]:
            assert self._client is not None
            answer = await self._client.request("$SYS.REQ.SERVER.PING.JSZ", b'{"streams":true}', TIMEOUT_S)
            accounts = msgspec.json.decode(answer.data)["data"].get("account_details", [])
            return [stream["name"] for account in accounts for stream in account.get("stream_detail", [])]

        return await self._call(names_in_accounts if self._login else names)

    async def _call(self, work: Callable[[JetStreamContext], Awaitable[T]], view: View | None = None) -> T | None:
        client = self._client
        if client is None or not client.is_connected or (view and view.boot != self._boot):
            self.dial()
            return None
        try:
            return await work(client.jetstream(timeout=TIMEOUT_S))
        except APIError as error:
            if error.err_code not in _WRONG_LAST_SEQUENCE:
                self.problem = str(error)
        except _FAILURES as error:  # a frozen server keeps its connections open
            self.problem, self._client = repr(error), None
            await _hang_up(client)
        return None

    async def _connect(self) -> None:
        client = Client()
        try:
            connecting = client.connect(
                self.name, **self._login, allow_reconnect=False, max_reconnect_attempts=1,
                reconnect_time_wait=0, error_cb=_ignore,
            )  # fmt: skip
            await asyncio.wait_for(connecting, TIMEOUT_S)
            self._client, self._boot = client, client._server_info["server_id"]  # nats-py has no public way to it
        except _FAILURES as error:
            self.problem = repr(error)
        finally:
            self._dialling = None
            if self._client is not client:
                await _hang_up(client)

    async def _read_state(self, jetstream: JetStreamContext) -> tuple[ReplicaState, int]:
        """A state that is damaged counts as none, so the replica is verified again."""
        with contextlib.suppress(APIError, msgspec.DecodeError):
            message = await jetstream.get_last_msg(self._stream("state"), f"{self._room}.state.0")
            return msgspec.msgpack.decode(message.data or b"", type=ReplicaState), int(message.seq or 0)
        try:
            return ReplicaState(), (await jetstream.stream_info(self._stream("state"))).state.last_seq
        except NotFoundError:
            return ReplicaState(), 0

    async def _configure(self, jetstream: JetStreamContext, state: ReplicaState) -> None:
        """Creates the streams, or sets for how long the server itself keeps entries."""
        max_age_s = state.retention[1] if state.retention and math.isfinite(state.retention[1]) else 0
        for part in ("state", "repairs", "log"):
            config = api.StreamConfig(
                name=self._stream(part),
                subjects=[f"{self._room}.{part}.*"],
                allow_direct=True,
                max_age=0 if part == "state" else max_age_s,
                max_msgs_per_subject=1 if part == "state" else -1,
            )
            try:
                await jetstream.update_stream(config)
            except NotFoundError:
                await jetstream.add_stream(config)

    async def _get(
        self, jetstream: JetStreamContext, part: str, sequence: int, page: int | None = None
    ) -> api.RawStreamMsg:
        """With a page, the first of its messages from that sequence number on."""
        subject = None if page is None else f"{self._room}.{part}.{page}"
        return await jetstream.get_msg(self._stream(part), sequence, subject, direct=True, next=bool(subject))

    def _stream(self, part: str) -> str:
        return f"{self._room}-{part}"


def rooms_of(stream_names: list[str]) -> list[str]:
    escaped = [found[1] for name in stream_names if (found := re.fullmatch(_PREFIX + r"(\w+)-log", name))]
    return [re.sub("_([0-9a-f]+)_", lambda escape: chr(int(escape[1], 16)), name) for name in escaped]


async def _hang_up(client: Client | None) -> None:
    if client is not None:
        with contextlib.suppress(*_FAILURES):
            await asyncio.wait_for(client.close(), _CLOSE_WITHIN_S)


async def _ignore(error: Exception) -> None:
    """Every failure also ends the request that it hits, and is handled there."""
