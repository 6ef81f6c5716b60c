"""Runs the movers of all of one server's rooms, and takes requests to them from each room's own account in NATS."""

import asyncio
import itertools
import logging
import math
import random
import shutil
import ssl
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
import nats
from nats.aio.msg import Msg

from micmesh import vital
from micmesh.archive.accounts import streams_folder
from micmesh.archive.nats_replica import REST, rooms_of, unescaped
from micmesh.archive.old_facts import OldFacts, rooms_to_seal
from micmesh.archive.servers import archive_key, escaped, notary_for
from micmesh.archive.tiers.identity import KnownStore
from micmesh.archive.tiers.keyring import share_keys
from micmesh.archive.tiers.mover import File, Mover
from micmesh.archive.tiers.nats_files import NatsFiles
from micmesh.archive.tiers.notes import NATS_IS_SILENT
from micmesh.archive.tiers.objects import Keys
from micmesh.archive.tiers.order_copies import ORDERS
from micmesh.archive.tiers.requests import READS, MakeStreams, OverwriteText, Reply, Request, Sweep
from micmesh.archive.tiers.room_store import RoomStore
from micmesh.archive.tiers.store import Bucket, StoreError
from micmesh.archive.tiers.warden import Warden, union_of_one
from micmesh.archive.union import ArchiveUnreachableError
from micmesh.common import MALFORMED
from micmesh.orders.notary import KeyHolder

_QUIET_S = 300.0  # after a file's last write, its blocks are whole
_TURN_S = 30.0  # between servers, so that only the first writes to a store that they share
_MOVE_EVERY_S, _TEND_EVERY_S = 10.0, 60.0
_TENDS_A_CHECK = 10
_DIAL_EVERY_S = 0.25
_REPLY_WITHIN_S = 0.05  # or it says that it is busy, so no client waits for a slow store unless it wants to
_REPLY_KEPT_S = 30.0
_STALL_S = 15.0  # of NATS, which a sweep waits out: without its mover, an erasure writes far more
_RELOADED_WITHIN_S = 2.0
_PIECE_BYTES = 2 << 20
_ROOMS_AT_ONCE = 2
_MOST_JOBS = 64  # of a room, so that its gateway cannot take the other rooms' memory

_log = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Settings:
    url: str  # of the server
    index: int
    folder: Path
    token: str | None
    certificate: Path | None  # the server's, which alone is trusted
    store: KnownStore
    keys: Keys
    hot_s: float  # for how long sound stays in NATS,
    hot_bytes: int  # unless all rooms together have more than this


class Service:
    def __init__(self, settings: Settings, rooms: Callable[[], Sequence[str]]) -> None:
        """A server with no token takes any room, so then it is asked which it has."""
        self.settings, self._rooms = settings, rooms
        self.files: dict[str, list[File]] = {}  # by room
        self.turns = asyncio.Semaphore(_ROOMS_AT_ONCE)
        self._keys_due_s = -math.inf
        self._restored: set[str] = set()  # rooms that only the store knew of
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.check_hostname, self.tls.verify_flags = False, ssl.VERIFY_X509_PARTIAL_CHAIN

    async def run(self) -> None:
        settings, running = self.settings, dict[str, asyncio.Task[None]]()
        venue = NatsFiles(settings.url, "", settings.token, settings.folder, self.tls)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._keep_finding_rooms())
            while True:
                if settings.certificate:
                    with suppress(OSError):  # it may be renewed at any time
                        self.tls.load_verify_locations(settings.certificate)
                rooms = {*self._rooms(), *self._restored}
                venue.dial()
                if settings.token:
                    await venue.listen(self._take_rooms)
                else:
                    rooms.update(running, rooms_of(await venue.stream_names() or []))
                for room in rooms - running.keys():
                    running[room] = group.create_task(_Room(self, room).run())
                for room in running.keys() - rooms:
                    running.pop(room).cancel()
                    self.files.pop(room, None)
                await asyncio.sleep(_DIAL_EVERY_S)

    async def _take_rooms(self, message: Msg) -> None:
        """See `NatsReplica.tell_rooms`."""
        with suppress(*MALFORMED, nats.errors.Error, OSError, RuntimeError):
            new = {it for it in msgspec.msgpack.decode(message.data, type=set[str]) if "/" not in it} - {*self._rooms()}
            for room in new:
                self._make_an_account(room)
            await asyncio.sleep(_RELOADED_WITHIN_S * bool(new))
            await message.respond(b"")

    async def _keep_finding_rooms(self) -> None:
        """A store may have been restored with a room that no server lists, whose sound must still expire."""
        store = self.settings.store
        while True:
            with suppress(StoreError):
                for name in {*await store.unchecked.names("")} - {*map(escaped, {*self._rooms(), *self._restored})}:
                    with suppress(StoreError, OSError, ValueError, OverflowError):
                        is_a_name = escaped(room := unescaped(name)) == name and "/" not in room
                        if is_a_name and await self._has_our_objects(name):
                            self._make_an_account(room)
                            self._restored.add(room)
            await asyncio.sleep(_TEND_EVERY_S)

    async def _has_our_objects(self, folder: str) -> bool:
        """Other programs, and other archives, may have folders in the same place."""
        store = self.settings.store.unchecked
        for part in (it for it in sorted(await store.names(folder), reverse=True) if it == ORDERS or it.isdecimal()):
            if any(it.rpartition("_")[2] in self.settings.keys for it in await store.names(f"{folder}/{part}")):
                return True
        return False

    def _make_an_account(self, room: str) -> None:
        """It follows its folder."""
        if self.settings.token:
            folder = streams_folder(self.settings.folder, room, self.settings.token).parent
            folder.mkdir(parents=True, exist_ok=True)
            (folder / "kept").touch()  # NATS removes an empty one

    async def share_the_keys(self) -> None:
        """With no token, anybody can make the key that would seal them."""
        if self.settings.token and time.monotonic() >= self._keys_due_s:
            with suppress(StoreError):  # whatever needs the store says why
                await share_keys(self.settings.store, self.settings.keys)
                self._keys_due_s = time.monotonic() + _TEND_EVERY_S

    def ages_s(self) -> tuple[float, float]:
        """At which a file is copied, and at which it is emptied. If space is needed, the oldest of all rooms go."""
        settings, files = self.settings, sorted((it.age_s, it.size_bytes) for its in self.files.values() for it in its)
        totals = [*itertools.accumulate(size for _, size in files)]
        allowed_bytes = min(settings.hot_bytes, shutil.disk_usage(settings.folder).free // 4)
        beyond_s = next((it[0] for it, total in zip(files, totals, strict=True) if total > allowed_bytes), math.inf)
        copy_after_s = _QUIET_S + settings.index * _TURN_S
        return copy_after_s, min(settings.hot_s, max(beyond_s, copy_after_s))


class _Room:
    def __init__(self, service: Service, room: str) -> None:
        self._service, self._room, settings = service, room, service.settings
        self._nats = NatsFiles(settings.url, room, settings.token, settings.folder, service.tls)
        self._notary = notary_for(settings.token, room)
        store = RoomStore(settings.store, escaped(room), settings.keys, asyncio.to_thread)
        self._mover = Mover(self._nats, self._nats, store, outer=settings.store.outer, notary=self._notary)
        self._warden = Warden(self._nats, KeyHolder(archive_key(settings.token), room), self._mover.answer)
        self._lock = asyncio.Lock()
        self._jobs: dict[str, asyncio.Task[Reply]] = {}
        self._rests: dict[str, memoryview] = {}  # of replies

    async def run(self) -> None:
        async with AsyncExitStack() as stack, vital.alongside(self._keep_moving()):
            stack.push_async_callback(self._nats.close)
            while True:
                if dialling := self._nats.dial():
                    await asyncio.wait([dialling])
                await self._nats.listen(self._receive)
                await asyncio.sleep(_DIAL_EVERY_S)

    async def _keep_moving(self) -> None:
        service, mover, tends, tend_at_s = self._service, self._mover, itertools.count(1), 0.0
        rest_s = min(_MOVE_EVERY_S, max(service.settings.hot_s, 1.0))

        async def step() -> Reply:
            nonlocal tend_at_s
            service.files[self._room] = await self._nats.files()
            is_due = time.monotonic() >= tend_at_s
            await service.share_the_keys()
            checked = random.getrandbits(32) if is_due and not next(tends) % _TENDS_A_CHECK else None
            kept = await self._guarded(keep_orders(is_due, checked))  # moving may be what makes room for them
            left_bytes = await mover.move(*service.ages_s())
            if is_due:
                await mover.tend(checked)
                await self._nats.shed_old_orders()
                tend_at_s = time.monotonic() + _TEND_EVERY_S * rest_s / _MOVE_EVERY_S
            return Reply(problem=kept.problem, left_bytes=left_bytes)

        async def keep_orders(afresh: bool, checked: int | None) -> Reply:
            await mover.keep_orders(afresh=afresh, checked=checked)
            return Reply()

        while True:
            while await self._nats.look() is None:  # it is starting, or has yet to be upgraded
                await asyncio.sleep(_DIAL_EVERY_S)
            sealing = await self._guarded(self._seal_old_facts())  # with no turn, since its gateway waits for that
            async with service.turns, self._lock:
                reply = await self._guarded(step())
            reply.problem = reply.problem or sealing.problem
            self._warden.rest_if_idle()
            if reply.problem and not mover.problem:
                _log.warning("older sound of %s cannot move: %s", self._room, reply.problem)
            mover.problem = reply.problem
            await asyncio.sleep(_REPLY_WITHIN_S if reply.left_bytes else rest_s)

    async def _seal_old_facts(self) -> Reply:
        settings = self._service.settings
        old_facts = OldFacts(settings.folder, settings.keys)
        if self._room in rooms_to_seal(settings.folder):
            union = union_of_one(self._nats, self._notary)
            await union.look()
            ledger = union.orders.ledger
            for id in list(ledger.changed):
                ledger.seal(*old_facts.due_in(self._room, ledger.meeting(id), self._notary))
            await union.share()
            old_facts.note_sealed(self._room)
        return Reply()

    async def _guarded(self, work: Awaitable[Reply]) -> Reply:
        try:
            return await work
        except (StoreError, ArchiveUnreachableError, OSError) as error:
            return Reply(problem=str(error))
        except Exception as error:  # saving must not depend on the mover
            _log.exception("the mover of %s failed", self._room)
            return Reply(problem=f"the mover failed: {error!r}")

    async def _receive(self, message: Msg) -> None:
        if rest := self._rests.pop((message.headers or {}).get(REST, ""), None):
            await self._respond(message, rest)
            return
        with suppress(*MALFORMED):
            id, request = msgspec.msgpack.decode(message.data, type=tuple[str, Request])
            if len(self._jobs) >= _MOST_JOBS * (1 + (id in self._jobs)):
                return
            if id not in self._jobs:
                self._jobs[id] = asyncio.create_task(self._work(id, request, self._nats.is_trusted(message)))
            if message.reply:
                self._jobs[message.reply] = asyncio.create_task(self._reply(message, id, self._jobs[id]))

    async def _work(self, id: str, request: Request, is_trusted: bool) -> Reply:
        async def answer() -> Reply:
            if isinstance(request, MakeStreams):
                await self._nats.make_streams()
            elif isinstance(request, OverwriteText):
                await self._nats.overwrite_replaced_text(request.sequence)
            reply = await (self._mover if is_trusted else self._warden).answer(request)
            store = self._service.settings.store.unchecked
            if isinstance(request, Sweep) and isinstance(store, Bucket) and not reply.problem:
                await store.require_deletion()
            return reply

        waits_its_turn = not isinstance(request, (*READS, MakeStreams, OverwriteText))  # saving needs no store
        async with self._lock if waits_its_turn else nullcontext():
            reply = await self._guarded(answer())
            give_up_at_s = time.monotonic() + _STALL_S * isinstance(request, Sweep)
            while reply.problem == NATS_IS_SILENT and time.monotonic() < give_up_at_s:
                await asyncio.sleep(_DIAL_EVERY_S)
                reply = await self._guarded(answer())
        kept_s = 0.0 if isinstance(request, OverwriteText) else _REPLY_KEPT_S  # nobody awaits that reply
        asyncio.get_running_loop().call_later(kept_s, self._jobs.pop, id, None)
        return reply

    async def _reply(self, message: Msg, id: str, job: asyncio.Task[Reply]) -> Reply:
        reply = Reply(is_busy=True)
        if (await asyncio.wait([job], timeout=_REPLY_WITHIN_S))[0]:
            reply = job.result()
            self._jobs.pop(id, None)
        await self._respond(message, memoryview(msgspec.msgpack.encode(reply)))
        self._jobs.pop(message.reply, None)
        return reply

    async def _respond(self, message: Msg, packed: memoryview) -> None:
        """An hour's texts may be more than one message holds."""
        message.headers = None  # nats-py answers with those of the request
        if rest := packed[_PIECE_BYTES:]:
            self._rests = dict([*self._rests.items()][-_MOST_JOBS:]) | {message.reply: rest}
            asyncio.get_running_loop().call_later(_REPLY_KEPT_S, lambda: self._rests.pop(message.reply, None))
            message.headers = {REST: message.reply}
        with suppress(nats.errors.Error, OSError, RuntimeError):
            await message.respond(bytes(packed[:_PIECE_BYTES]))
