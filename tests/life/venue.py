"""One room, with its proxies, its archive and `micmesh archive`."""

import argparse
import asyncio
import io
import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, redirect_stderr, redirect_stdout
from functools import partial
from pathlib import Path
from random import Random
from unittest.mock import patch

from micmesh.archive import spans
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.stores import Servers
from micmesh.commands import archive as archive_command
from micmesh.common import InputError
from micmesh.devices import ledger_file
from tests.archive.servers import TOKEN
from tests.life.disks import Connection, Key, Server
from tests.life.ledger import TOLD_WITHIN_S, Ledger, Order
from tests.life.machines import HERE, ROOM, SERVERS, Machines
from tests.life.proxy import WATCHED_EVERY_S, Backup, Proxy, read_archive
from tests.life.room import Room


class Venue:
    def __init__(self, folder: Path, machines: Machines, servers: list[Server], ledger: Ledger, seed: int) -> None:
        self.machines, self.servers, self.ledger = machines, servers, ledger
        self.spread_s = -math.inf  # every proxy has had the chance to hear of all orders before this
        self._random = Random(seed)
        self._urls = [f"nats://{'127.0.0.1' if machines.is_one else it}:{n}" for n, it in enumerate(SERVERS, 1)]
        self._parser = argparse.ArgumentParser()
        archive_command.add_arguments(self._parser)
        self.room = Room(folder, machines, ledger, self._urls, self._random)
        self.proxies = [Proxy(it, folder / it, self.room, self._urls) for it in machines.proxies]
        self.proxy = self.proxies[0]  # the one that the operator uses

    @contextmanager
    def wired(self) -> Iterator[None]:
        with (
            patch("micmesh.archive.jetstream.NatsReplica", partial(Connection, self.machines, self.servers)),
            patch.object(RoomArchive.__init__, "__defaults__", (None, lambda: time.time(), None)),
            patch("micmesh.devices.ledger_file.in_a_thread", self._write),
            patch("micmesh.devices.ledger_file._SCHEMA", ledger_file._SCHEMA.replace("EXTRA", "OFF")),
            patch("micmesh.proxy.meetings.room_file._stamp", self._stamp),
            patch("micmesh.proxy.meetings.stamps.clock_id", lambda: f"{HERE.get()}/{self.machines.boots}"),
            patch("secrets.token_hex", lambda size: self._random.randbytes(size).hex()),
        ):
            yield

    async def watch(self) -> None:
        """Tells the oracle when a proxy could have written to the archive, whether or not it did."""
        since_s = math.inf
        while True:
            await asyncio.sleep(WATCHED_EVERY_S)
            now_s, writable = (
                self.machines.true_s,
                [it.is_on and not (it.is_silent or it.is_full) for it in self.servers],
            )
            could = [it.note_whether(could_write=sum(writable) > 1 and not self.machines.cut) for it in self.proxies]
            since_s = min(since_s, now_s) if all(could) else math.inf
            self.spread_s = now_s - TOLD_WITHIN_S if now_s > since_s + TOLD_WITHIN_S else self.spread_s

    def move_to(self, proxy: Proxy) -> None:
        """The oracle knows of one folder, so it is shown that of the proxy in use."""
        self.proxy.orders = self.ledger.in_folder
        self.proxy, self.ledger.in_folder = proxy, proxy.orders

    def is_known(self, order: Order) -> bool:
        """Whether the proxy in use was given the order, or has had the chance to hear of it."""
        return not self.machines.is_redundant or order in self.ledger.in_folder or order.at_s < self.spread_s

    def find_a_trace_of(self, meeting: str) -> None:
        """It is listed. The oracle takes an opening for lost if the archive lacks it, but a gateway may have it."""
        self.ledger._traceless.discard(next(it for it in self.ledger.orders if it.listens_for == meeting))

    async def restore(self, proxy: Proxy, backup: Backup) -> None:
        await proxy.restore(backup)
        in_use = self.proxy
        self.move_to(proxy)
        self.ledger.noted_s = proxy.noted_s
        self.ledger.roll_back(backup.orders)
        self.move_to(in_use)

    async def command(self, action: str, *words: str) -> tuple[int, str]:
        """The exit status of `micmesh archive` on the operator's machine, and why it refuses."""
        arguments = self._parser.parse_args([action, ",".join(self._urls), ROOM, *words])
        try:
            with redirect_stdout(io.StringIO()), redirect_stderr(io.StringIO()):
                return int(await arguments.action(Servers(self._urls, TOKEN), arguments)), ""
        except InputError as error:
            return 2, str(error)

    async def read_archive(self) -> set[Key]:
        return await read_archive(self._urls, self.ledger, spans.Span(-math.inf, math.inf))

    def _stamp(self, path: Path) -> bytes:
        """In place of its inode, which no seed decides."""
        return b"%d" % next(it.restores for it in self.proxies if it.name in path.parts)

    async def _write(self, work: Callable[[], None]) -> None:
        work()
        for proxy in (it for it in self.proxies if it.name == HERE.get()):
            proxy.back_up(self.ledger.in_folder if proxy is self.proxy else proxy.orders)
