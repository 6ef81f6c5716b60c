"""The ordinary nodes that stand for the devices: each is a child process, enrolled with the room's gateway.

A node outlasts its device, since it may hold frames or sound that the archive still lacks. Meanwhile a new device
may have it. Otherwise it is revoked, and its sound is deleted, which no erasure could reach any more.
"""

import asyncio
import itertools
import logging
import math
import os
import shutil
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec

from micmesh import vital
from micmesh.bridge.dated import Awaited
from micmesh.bridge.outages import PROMPT_S
from micmesh.children import child, open_log
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.devices.bridged_sound import host_s, write_dated, write_notice
from micmesh.devices.gate_news import GateWatch
from micmesh.devices.hardware import NODE_NICENESS
from micmesh.devices.keys import RosterFile, read_identity
from micmesh.devices.network import ALL_HERE
from micmesh.devices.unwritten import NODE_TRIES_FOR_S, UNWRITTEN
from micmesh.orders.spans import Moment
from micmesh.protocol.bridging import BridgeNotice
from micmesh.protocol.security.identity import fingerprint
from micmesh.protocol.security.roster import verified
from micmesh.proxy.programs import MICMESH
from micmesh.web.status import ListeningReport

_RETRY_S = 1.0
_TELL_EVERY_S = 0.25
_GRACE_S = NODE_TRIES_FOR_S + 15  # longer than the host's, which must know if a node had to be killed
_SETTLED_S = 10.0  # by when a gateway knows that the archive lacks a moment
_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Room:
    name: str
    gateway: Client
    disk: Path
    node_options: Sequence[str]

    async def await_the_archive(self) -> None:
        """Until it has all that was said before now."""
        until = math.inf
        while True:
            with suppress(InputError):
                answer = await self.gateway.request("GET", "rooms", self.name, "listening")
                report = msgspec.convert(answer, ListeningReport, str_keys=True)
                until = min(until, report.now) if report.leads else math.inf
                if report.now > until + _SETTLED_S and not report.is_behind(until):
                    return
            await asyncio.sleep(_RETRY_S)


class DeviceNode:
    def __init__(self, room: Room, name: str, folder: str) -> None:
        self.name, self.folder = name, room.disk / folder
        self.pipe: int | None = None  # for its sound
        self.is_revoked = False
        self._room, self._key = room, self.folder / "node.key"
        self.awaited_from_s: Callable[[float], float] | None = None  # of its device, given the time
        self._gate: GateWatch | None = None

    def listening(self, now_s: float) -> Moment | None:
        """Its last span of that, if it has told it lately, as a member of the room."""
        return self._gate.span(now_s) if self._gate else None

    @property
    def label(self) -> str:
        """Of the order whose span `listening` last returned."""
        return self._gate.label if self._gate else ""

    @property
    def gateway_ahead_s(self) -> float | None:
        """The leader's date less the host's clock, once the node has heard a leader."""
        return self._gate.gateway_ahead_s if self._gate else None

    @property
    def needed_from_s(self) -> float:
        """The gateway will ask for no earlier sound."""
        return self._gate.needed_from_s if self._gate else -math.inf

    async def run(self) -> None:
        async with vital.alongside(self._enrol(await self._public_key())):
            while True:
                try:
                    await self._live()
                except OSError as error:
                    _log.warning("a device's node has stopped", extra={"node_name": self.name, "problem": str(error)})
                await asyncio.sleep(_RETRY_S)

    async def revoke(self) -> None:
        self.is_revoked = True
        room, node = self._room, fingerprint(await self._public_key())
        while True:
            with suppress(InputError):
                members = (await room.gateway.request("GET", "rooms", room.name, "fleet"))["members"]
                if any(it["fingerprint"] == node for it in members):
                    await room.gateway.request("DELETE", "rooms", room.name, "fleet", node)
                return
            await asyncio.sleep(_RETRY_S)

    def wipe(self) -> None:
        """Its key stays, by which the host knows an old roster to name only this machine's nodes."""
        with suppress(OSError):
            RosterFile(self._key).path.unlink()
        shutil.rmtree(self.folder / "sealed", ignore_errors=True)

    async def _live(self) -> None:
        command = [*MICMESH, "node", self.name, "--bridged", "--disk", str(self.folder), *self._room.node_options]
        inherited = [int(os.environ[name]) for name in (ALL_HERE, UNWRITTEN) if name in os.environ]
        sound, pipe, news, telling = ends = *os.pipe(), *os.pipe()
        try:
            os.set_blocking(pipe, False)
            with open_log(self._room.disk / "logs" / f"{self.folder.name}.log") as log:
                files = {"stdin": sound, "stdout": telling, "stderr": log, "pass_fds": inherited}
                async with child(command, {}, NODE_NICENESS, _GRACE_S, **files) as process:
                    self.pipe, self._gate = pipe, GateWatch(news)
                    while process.returncode is None:
                        self.listening(now_s := host_s())  # or that pipe would fill
                        from_s = self.awaited_from_s(now_s) if self.awaited_from_s else now_s - PROMPT_S
                        write_dated(pipe, Awaited(from_s))
                        if not self.awaited_from_s:  # it has no device
                            write_notice(pipe, BridgeNotice(stopped=None))
                        await asyncio.sleep(_TELL_EVERY_S)
            raise ChildProcessError(f"exit status {process.returncode}")
        finally:
            self.pipe = self._gate = None
            for end in ends:
                os.close(end)

    async def _public_key(self) -> bytes:
        """Makes the key if there is none."""
        while True:
            try:
                self.folder.mkdir(exist_ok=True)
                return (await asyncio.to_thread(read_identity, self._key)).public_key
            except (InputError, OSError) as error:
                _log.warning("a device's node has no key", extra={"node_name": self.name, "problem": str(error)})
            await asyncio.sleep(_RETRY_S)

    async def _enrol(self, public_key: bytes) -> None:
        """Has a new node approved, and notices when a person revokes it."""
        room = self._room
        body = msgspec.to_builtins({"nodes": [{"name": self.name, "public_key": public_key}]})
        while not self.is_revoked:
            if self.listening(host_s()) is None:  # a member would have spoken
                with suppress(InputError, OSError):
                    if roster := verified((await asyncio.to_thread(RosterFile, self._key)).signed):
                        self.is_revoked |= roster.member(public_key) is None
                    elif not self.is_revoked:
                        await room.gateway.request("POST", "rooms", room.name, "fleet", body=body)
            await asyncio.sleep(2 * _RETRY_S)


class NodePool:
    def __init__(self, room: Room, tasks: asyncio.TaskGroup) -> None:
        """It starts the nodes that an earlier life has left, as spare ones."""
        self._room, self._tasks = room, tasks
        self._running: dict[DeviceNode, asyncio.Task[None]] = {}
        self._spare: dict[DeviceNode, asyncio.Task[None]] = {}  # each with the task that will retire it
        self._one_leaves = asyncio.Lock()
        for sealed in sorted(room.disk.glob("device-*/sealed")):
            self.release(self._start(sealed.parent.name, sealed.parent.name))

    def take(self, wanted: str = "") -> DeviceNode:
        """The node of that name, as after a restart. Otherwise a spare one if there is one, or else a new one."""
        if wanted and all(it.folder.name != wanted for it in self._running):
            return self._start(wanted, wanted)
        if spare := [it for it in self._spare if not it.is_revoked]:
            node = next((it for it in spare if it.name == wanted), spare[-1])
            self._spare.pop(node).cancel()
            return node
        names = (f"device-{number}" for number in itertools.count(1))
        name = next(name for name in names if all(it.folder.name != name for it in self._running))
        return self._start(name, name)

    def release(self, node: DeviceNode) -> None:
        self._spare[node] = self._tasks.create_task(self._retire(node))

    def borrow(self, name: str, number: int) -> DeviceNode:
        """The node of one of the host's own sound cards."""
        return self._start(name, f"node-{number}")

    def give_back(self, node: DeviceNode) -> None:
        self._running.pop(node).cancel()

    def _start(self, name: str, folder: str) -> DeviceNode:
        node = DeviceNode(self._room, name, folder)
        self._running[node] = self._tasks.create_task(node.run())
        return node

    async def _retire(self, node: DeviceNode) -> None:
        await self._room.await_the_archive()
        async with self._one_leaves:  # so that the room can hand its roles on
            await node.revoke()
            await asyncio.sleep(3 * _RETRY_S)
        self._running[node].cancel()
        await self._room.await_the_archive()
        await asyncio.to_thread(node.wipe)
        del self._running[node], self._spare[node]
