"""The archive's three servers and their faults: in memory, or as real NATS servers that time stands still for."""

import asyncio
import threading
from collections.abc import Coroutine, Iterator
from contextlib import contextmanager
from functools import lru_cache, partial
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias, TypeVar

import msgspec

from micmesh.archive.nats_replica import NatsReplica
from micmesh.archive.replica import Replica
from micmesh.archive.segment import Segment
from micmesh.archive.servers import is_a_gateways, notary_for
from micmesh.archive.tiers.requests import Reply, Request
from micmesh.archive.tiers.store import StoreError
from micmesh.archive.tiers.warden import Warden
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.events import Frame
from micmesh.lab.emulation.memory_archive import MemoryReplica, MemoryServer, at_once
from micmesh.orders.ledger import Document
from tests.archive.servers import TOKEN, Servers, rereading
from tests.life.machines import HERE, ROOM, SERVERS, Machines

T = TypeVar("T")
Key: TypeAlias = tuple[str, int]  # a frame's stream and seq

_WRITES = "put", "put_orders", "put_note", "put_state"
_LATENCY_S = 0.002


class Holdings(NamedTuple):
    frames: frozenset[Key] = frozenset()
    orders: tuple[Document, ...] = ()


@lru_cache(4096)
def _frames_in(segment: Segment) -> frozenset[Key]:
    contents = segment.contents()
    frames = (it for _, it in contents.records if isinstance(it, Frame))
    return frozenset({(it.stream, it.seq) for it in frames} | {(it.stream, it.seq) for it in contents.originals})


@lru_cache(4096)
def _document_in(packed: bytes) -> Document:
    return msgspec.msgpack.decode(packed, type=Document)


async def _holdings(replica: Replica) -> Holdings:
    """Read copy by copy, so that it repairs nothing and believes no label."""
    view, frames = await replica.look(), set[Key]()
    assert view, "a server that is on does not answer"
    packed = [await replica.get_orders(view.boot, it) for it in await replica.list_orders(view.boot, 0) or ()]
    for day in await replica.days() or ():
        for page in await replica.pages(day) or ():
            for handle, label in (await replica.labels(page) or {}).items():
                if label and (body := await replica.get(handle)):
                    frames |= _frames_in(Segment(label, body))
    return Holdings(frozenset(frames), tuple(map(_document_in, filter(None, packed))))


class Server:
    """In memory."""

    def __init__(self, name: str, machines: Machines) -> None:
        self.name = name
        self.is_silent = False
        self.is_on = True
        self.is_full = False
        self._date = partial(machines.date, name)
        self._disk = MemoryServer(self._date)
        self._replica: Replica = MemoryReplica(self._disk, ROOM, name)
        self._most_bytes = 0
        self._holdings: Holdings | None = None

    def call(self, method: str, *arguments: Any) -> Any:
        if self.is_silent or not self.is_on:
            return None
        if method in (*_WRITES, "remove"):
            self._holdings = None
        answer = self._answer(method, *arguments)
        return self._date() if method == "unix_s" and answer and answer > 0 else answer

    def ask_warden(self, packed: bytes) -> bytes | None:
        """What a gateway sends to the mover arrives here."""

        async def ask_mover(_: Request) -> Reply:
            return msgspec.msgpack.decode(self.call("ask_mover", packed) or b"\x80", type=Reply)

        if self.is_silent or not self.is_on:
            return None
        _, request = msgspec.msgpack.decode(packed, type=tuple[str, Request])
        try:
            reply = at_once(Warden(_Beside(self), notary_for(TOKEN, ROOM), ask_mover).answer(request))
        except (StoreError, ArchiveUnreachableError) as error:
            reply = Reply(problem=str(error))
        return msgspec.msgpack.encode(reply)

    def holdings(self) -> Holdings:
        self._holdings = self._holdings or self._run(_holdings(self._replica))
        return self._holdings

    def traces(self) -> frozenset[Key]:
        """The frames that could still be got off the disk."""
        return self.holdings().frames

    def switch_off(self, *, wipes: bool = False) -> None:
        self._holdings = Holdings() if wipes else self.holdings()
        self.is_on, self.is_full = False, self.is_full and not wipes
        self._disk.lose_power("empty" if wipes else "kept")

    def switch_on(self) -> None:
        self.is_on = True

    def fill(self, is_full: bool) -> None:
        """A full server takes no more than has been removed from it since."""
        self.is_full, self._most_bytes = is_full, self._stored_bytes()

    def raise_the_limit(self, by_bytes: int) -> None:
        """Of a full server in memory."""
        self._most_bytes += by_bytes

    def _stored_bytes(self) -> int:
        return sum(len(it.body) for it in self._disk.segments(ROOM))

    def _answer(self, method: str, *arguments: Any) -> Any:
        if self.is_full and method in _WRITES and self._stored_bytes() >= self._most_bytes:
            return {"put_state": None, "put_orders": 0}.get(method, False)
        if method == "stream_names":
            return [f"micmesh-{ROOM}-notes"]
        return self._run(getattr(self._replica, method)(*arguments))

    def _run(self, call: Coroutine[Any, Any, T]) -> T:
        return at_once(call)


class _Beside:
    """A replica for a program on the server's own machine."""

    def __init__(self, server: Server) -> None:
        self.name, self._server = server.name, server

    def __getattr__(self, method: str) -> Any:
        async def call(*arguments: object) -> Any:
            return self._server.call(method, *arguments)

        return call


class _Processes(Servers):
    def allow(self, most_bytes: int | None) -> None:
        """For the next that starts."""
        self._allowed_bytes = most_bytes


class RealServer(Server):
    """Its connection lives on another thread's loop, and the story waits for each answer."""

    def __init__(self, name: str, machines: Machines, processes: _Processes, loop: asyncio.AbstractEventLoop) -> None:
        super().__init__(name, machines)
        self._processes, self._loop, self._index = processes, loop, SERVERS.index(name)
        self._folder = processes.folder / str(self._index)
        self._sent: set[Segment] = set()
        self.is_on = False
        self.switch_on()

    @rereading
    def traces(self) -> frozenset[Key]:
        files = b"".join(path.read_bytes() for path in self._folder.rglob("*") if path.is_file())
        return self.holdings().frames.union(*(_frames_in(it) for it in self._sent if it.body in files))

    def switch_off(self, *, wipes: bool = False) -> None:
        self.switch_on()
        super().switch_off(wipes=wipes)
        self._run(self._client.close())
        self._processes.kill(self._index, wipe=wipes)

    def switch_on(self) -> None:
        if not self.is_on:
            self._processes.allow(max(self._most_bytes - 1, 1) if self.is_full else None)
            self._run(self._processes.restart(self._index))
            self._replica = self._client = NatsReplica(self._processes.urls[self._index], ROOM, TOKEN)
            self.is_on, self._holdings = True, None
            self._run(self._connect())

    def fill(self, is_full: bool) -> None:
        """Its limit changes only with a restart."""
        if is_full != self.is_full:
            was_on = self.is_on
            self.switch_off()
            super().fill(is_full)
            if was_on:
                self.switch_on()

    def _stored_bytes(self) -> int:
        return sum(len(it.body) for it in self._sent if _frames_in(it) <= self.holdings().frames)

    def _answer(self, method: str, *arguments: Any) -> Any:
        self._sent.update(it for it in arguments if isinstance(it, Segment))
        if not self._client.is_connected:
            self._run(self._connect())
        return (
            super()._answer(method)
            if method == "stream_names"
            else self._run(getattr(self._client, method)(*arguments))
        )

    def _run(self, call: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(call, self._loop).result()

    async def _connect(self) -> None:
        async with asyncio.timeout(60):
            while await self._client.look() is None:
                await (self._client.dial() or asyncio.sleep(0.05))


@contextmanager
def real_servers(folder: Path, machines: Machines) -> Iterator[list[Server]]:
    processes, loop, servers = _Processes(folder), asyncio.new_event_loop(), list[Server]()
    (thread := threading.Thread(target=loop.run_forever)).start()
    try:
        servers += (RealServer(name, machines, processes, loop) for name in SERVERS)
        yield servers
        for server in servers:
            server.switch_off()
    finally:
        for index in list(processes.processes):
            processes.kill(index)
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


class Connection:
    """Stands where a `NatsReplica` would, on the machine that makes it."""

    is_connected, has_other_format, is_shut_out, problem = True, False, False, ""

    def __init__(self, machines: Machines, servers: list[Server], url: str, room: str, token: str, *_: object) -> None:
        self.name, self._only_adds = url, is_a_gateways(token, room)
        self._machines, self._server, self._here = machines, servers[int(url[-1]) - 1], HERE.get()

    def dial(self) -> None:
        """It is connected."""

    async def close(self) -> None:
        """It holds nothing."""

    def __getattr__(self, method: str) -> Any:
        return partial(self._call, method)

    async def _call(self, method: str, *arguments: object) -> Any:
        if method in (*_WRITES, "remove"):
            await asyncio.sleep(_LATENCY_S)
        if (self._here, "archive") in self._machines.cut:
            return None
        assert not (self._only_adds and method == "remove"), "the servers let no gateway remove a copy"
        if self._only_adds and method == "ask_mover":
            return self._server.ask_warden(*arguments)
        return self._server.call(method, *arguments)
