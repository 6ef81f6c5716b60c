"""A connection to one NATS server as one room, which is dialled again after each failure."""

import asyncio
import contextlib
import logging
import math
import ssl
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar
from urllib.parse import urlsplit

import nats
from nats.aio.client import Client
from nats.js import JetStreamContext
from nats.js.errors import APIError, NotFoundError, ServiceUnavailableError

from micmesh import vital
from micmesh.archive.patient_client import PatientClient
from micmesh.archive.replica import QUORUM_LOG, OtherFormatError
from micmesh.archive.servers import PREFIX, WITH_A_MOVER, escaped, login
from micmesh.names import authorities, reaching

T = TypeVar("T")

TIMEOUT_S = 1.5
_RELOADS_WITHIN_S = 0.1
_CLOSE_WITHIN_S = 0.2
_REDIAL_AFTER_S = 0.2
WRONG_LAST_SEQUENCE = (10071, 10164)
_NO_JETSTREAM = 10039  # in this account
# uvloop raises RuntimeError for a write to a connection that has just been reset.
_FAILURES = (nats.errors.Error, OSError, TimeoutError, ValueError, RuntimeError, OtherFormatError)

# nats-py makes asyncio say this whenever a TLS connection closes.
logging.getLogger("asyncio").addFilter(lambda record: "eof_received() has no effect" not in record.getMessage())


class NatsConnection:
    """Connects in the background, and fails at once until it has: a dead or frozen server costs one timeout."""

    def __init__(
        self,
        url: str,
        room: str,
        token: str | None,
        names: dict[str, str] | None = None,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        """One archive's replicas share `names`, which has each server's URL by its id. So no server counts as two."""
        self.name = url
        self.machine = ""  # once it has connected, the same for servers that share a kernel, and so a clock
        self.problem = ""  # the last failure
        self.has_other_format = self.lacks_tls = self.is_shut_out = False
        self.has_failed_to_connect = False  # at its last attempt
        self._names = {} if names is None else names
        self._has_room = bool(room)
        self._login: dict[str, Any] = login(token, room) if token else {}
        self._room = PREFIX + escaped(room)
        self._has_mover = False
        self._tls = tls
        self._client: PatientClient | None = None
        self.boot = ""  # of the server's process, once it has connected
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

    async def _call(self, work: Callable[[JetStreamContext], Awaitable[T]], boot: str | None = None) -> T | None:
        """With a boot, it does nothing if the server has restarted since."""
        # nats-py can swallow a cancellation that meets a reply, and the caller's task would then never end.
        return await asyncio.shield(self._attempt(work, boot))

    async def _attempt(self, work: Callable[[JetStreamContext], Awaitable[T]], boot: str | None) -> T | None:
        client = self._client
        if client is None or not client.is_connected or boot not in (None, self.boot):
            return None
        try:
            return await _across_a_reload(work, client.jetstream(timeout=TIMEOUT_S))
        except APIError as error:
            if error.err_code == _NO_JETSTREAM:
                self._note(error)
            elif error.err_code not in WRONG_LAST_SEQUENCE:
                self.problem = str(error)
        except _FAILURES as error:  # a frozen server keeps its connections open
            self._note(error)
            self._client = None if self._client is client else self._client
            await _hang_up(client)
        return None

    async def _connect(self) -> None:
        """A server that reloads its accounts hangs up on whoever is logging in, or says that the token is wrong."""
        try:
            if error := await self._try_to_connect():
                was_reset = isinstance(error, ConnectionError) and not isinstance(error, ConnectionRefusedError)
                if was_reset or "authorization" in str(error).lower():
                    await asyncio.sleep(_RELOADS_WITHIN_S)
                    error = await self._try_to_connect()
            self.has_failed_to_connect = error is not None
            if error:
                self._note(error)
        finally:
            self._dialling = None

    async def _try_to_connect(self) -> Exception | None:
        """Returns why it failed, if it did."""
        client = PatientClient()
        try:
            url = urlsplit(self.name)
            async with asyncio.timeout(TIMEOUT_S), reaching(url.hostname or "") as address:
                place = f"{f'[{address}]' if ':' in address else address}:{url.port or 4222}"
                await client.connect(
                    f"{url.scheme}://{place}", **self._login, allow_reconnect=False, max_reconnect_attempts=1,
                    reconnect_time_wait=0, error_cb=_ignore, tls_hostname=url.hostname,
                    tls=self._tls or authorities() if url.scheme == "tls" else None,
                )  # fmt: skip
            boot = client._server_info["server_id"]  # nats-py has no public way to it
            if (first := self._names.setdefault(boot, self.name)) != self.name:
                raise ValueError(f"{self.name} is the same server as {first}")
            if self._has_room:
                await _across_a_reload(self._refuse_a_log, client.jetstream(timeout=TIMEOUT_S))
            name = client._server_info.get("server_name", "")
            self.machine, self._has_mover = name.removesuffix(WITH_A_MOVER), name.endswith(WITH_A_MOVER)
            self._client, self.boot = client, boot
            self.problem, self.lacks_tls, self.is_shut_out = "", False, False
        except _FAILURES as error:
            return error
        finally:
            if self._client is not client:
                await _hang_up(client)
        return None

    def _note(self, error: Exception) -> None:
        self.has_other_format = isinstance(error, OtherFormatError)
        self.problem = str(error) if self.has_other_format else repr(error)
        self.is_shut_out = getattr(error, "err_code", None) == _NO_JETSTREAM
        if self.is_shut_out:
            self.problem = f"{self.name} takes no gateway of this room; check that its --rooms has the room"
        self.lacks_tls = isinstance(error, nats.errors.SecureConnWantedError)
        if self.lacks_tls:
            self.problem = f"{self.name} speaks no TLS"

    async def _refuse_a_log(self, jetstream: JetStreamContext) -> None:
        with contextlib.suppress(NotFoundError):
            await jetstream.stream_info(self._stream("log"))
            raise OtherFormatError.of(self.name, QUORUM_LOG)

    def _stream(self, part: str) -> str:
        return f"{self._room}-{part}"


async def _across_a_reload(work: Callable[[JetStreamContext], Awaitable[T]], jetstream: JetStreamContext) -> T:
    """While a server reloads its accounts, as when a room is added, nothing answers for a moment."""
    try:
        return await work(jetstream)
    except (nats.errors.NoRespondersError, ServiceUnavailableError) as error:
        if getattr(error, "err_code", None):  # so JetStream did answer
            raise
    await asyncio.sleep(_RELOADS_WITHIN_S)
    return await work(jetstream)


async def _hang_up(client: Client | None) -> None:
    if client is not None:
        with contextlib.suppress(*_FAILURES):
            await vital.within(client.close(), _CLOSE_WITHIN_S)


async def _ignore(error: Exception) -> None:
    """Every failure also ends the request that it hits, and is handled there."""
