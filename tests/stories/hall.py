"""A `Site` whose clocks can be wrong, and whose disks can fill, rot and be restored. Its staff keep asking."""

import asyncio
import ctypes
import json
import math
import os
import shutil
import struct
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import aiohttp

from micmesh.archive import spans
from micmesh.archive.stores import Servers
from micmesh.events import Frame
from tests.field.judge import Record, broken
from tests.field.site import ARCHIVE, ARCHIVE_SECRET, ROOM, SECRET, Site

IN_ROOM = f"/v1/rooms/{ROOM}"
LATEST = f"{IN_ROOM}/meetings/latest"

_ALWAYS_ASKED = "/metrics", "/v1/rooms", "/v1/meetings", "/v1/tokens", f"{IN_ROOM}/status", f"{IN_ROOM}/fleet", LATEST
_CLONE_NEWNS = 0x20000
_HERE = Path(__file__).parent


class Answer(NamedTuple):
    status: int
    body: Any


@dataclass
class Connection:
    got: list[tuple[float, Any]] = field(default_factory=list)  # each message, with when
    closed_at: float = math.inf
    code: int | None = None  # with which it was closed, or the status with which it was refused


class Hall(Site):
    def __init__(self, folder: Path, small_disks: Sequence[str] = (), **options: Any) -> None:
        """Only the machines in `small_disks` can be filled."""
        super().__init__(folder, **options)
        self.blackout_at = 0.0
        self._full: set[str] = set()
        if small_disks:
            assert not ctypes.CDLL(None).unshare(_CLONE_NEWNS)  # so that nobody else sees these mounts
            subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        for machine in self.machines:
            (disk := self.disk(machine)).mkdir()
            (folder / f"{machine}.clock").write_bytes(bytes(8))
            if machine in small_disks:
                size = "size=400m" if machine in ARCHIVE else "size=32m"
                subprocess.run(["mount", "-t", "tmpfs", "-o", size, "none", disk], check=True)
                self.callback(subprocess.call, ("umount", "--lazy", str(disk)))
            if machine in self.gateways:
                shutil.copy(folder / "g0.key", disk / "room.key")

    def disk(self, machine: str) -> Path:
        return self.folder / (f"archive-{machine[1]}" if machine in ARCHIVE else machine)

    def files(self, machine: str) -> list[Path]:
        return sorted(path for path in self.disk(machine).rglob("*") if path.is_file())

    def set_clock(self, machine: str, error_s: float) -> None:
        """At once, also for what runs. An archive server's clock cannot be set, since NATS is no Python program."""
        self.say(f"the clock of {machine} is {error_s:+g} s out")
        with (self.folder / f"{machine}.clock").open("r+b") as file:
            file.write(struct.pack("d", error_s))

    def fill(self, *machines: str) -> None:
        """Another program takes all the room that there is, and all that comes free."""
        self.say("fill", *machines)
        self._full.update(machines)
        self._take_the_room()

    def free(self, *machines: str) -> None:
        self.say("free", *machines)
        self._full.difference_update(machines)
        for machine in machines:
            (self.disk(machine) / "filler").unlink()

    def back_up(self, *machines: str) -> None:
        self.freeze(*machines)
        for machine in machines:
            shutil.copytree(self.disk(machine), self.folder / f"{machine}.backup")
        self.thaw(*machines)

    def restore(self, *machines: str) -> None:
        """They must be off."""
        self.wipe(*machines)
        for machine in machines:
            shutil.copytree(self.folder / f"{machine}.backup", self.disk(machine), dirs_exist_ok=True)

    def wipe(self, *machines: str) -> None:
        self.say("wipe", *machines)
        for machine in machines:
            shutil.rmtree(self.disk(machine))

    def spoil(self, machine: str, random: Random) -> None:
        """Flips a bit in each large file, and tears the last bytes off it."""
        for path in (it for it in self.files(machine) if 4096 < it.stat().st_size < 30e6):
            content = bytearray(path.read_bytes())
            content[random.randrange(len(content))] ^= 1 << random.randrange(8)
            path.write_bytes(content[: -random.randint(1, 100)])

    def restart(self, *machines: str) -> None:
        self.say("restart", *machines)
        self.kill(*machines)
        self.start(*machines)

    def black_out(self) -> None:
        self.blackout_at = time.time()
        self.power_off(*self.machines)

    def unplug(self, *machines: str) -> None:
        for machine in machines:
            self.on(machine, "link set eth0 down")

    def plug_back(self, *machines: str) -> None:
        for machine in machines:
            self.on(machine, "link set eth0 up", "route add default via 192.0.2.254")

    def meanwhile(self, work: Coroutine[Any, Any, None]) -> None:
        self._tasks.append(asyncio.create_task(work))

    def expect(self, is_so: object, promise: str, *details: object) -> None:
        """The story goes on if it is not so, and `broken` reports it."""
        if not is_so:
            self._fail(f"promise: {promise}", *details)

    async def expect_soon(self, is_so: Callable[[], Awaitable[object]], within_s: float, promise: str) -> None:
        began_at = time.time()
        while not await is_so():
            if time.time() > began_at + within_s:
                return self._fail(f"promise: {promise}", f"not within {within_s} s")
            await asyncio.sleep(0.25)
        return self.say(f"after {time.time() - began_at:.1f} s:", promise)

    async def call(self, method: str, path: str, body: object = None, token: str = SECRET) -> Answer:
        """Its status is 0 if the proxy cannot be reached."""
        headers, timeout = {"Authorization": f"Bearer {token}"}, aiohttp.ClientTimeout(60, sock_connect=1)
        try:
            async with aiohttp.request(method, self.door + path, json=body, headers=headers, timeout=timeout) as it:
                answer = Answer(it.status, await (it.json() if it.content_type == "application/json" else it.read()))
        except (aiohttp.ClientError, TimeoutError) as error:
            return Answer(0, repr(error))
        if answer.status >= 400 and path != "/health":
            has_reason = isinstance(answer.body, dict) and (answer.body.get("error") or answer.body.get("doubt"))
            is_proper = has_reason and (answer.status < 500 or answer.status == 503)
            self.expect(is_proper, "a refusal is a 4xx or 503 with a reason", method, path, *answer)
        return answer

    async def meeting(self, meeting: str = "latest") -> dict[str, Any]:
        return await self.ask("GET", "rooms", ROOM, "meetings", meeting)

    async def alarms(self) -> set[str]:
        return {*(await self.ask("GET", "rooms"))["rooms"][0]["alarms"]}

    def connect(self, url: str, token: str = SECRET) -> Connection:
        """A WebSocket that does not come again. Its text messages are decoded."""

        async def read() -> None:
            try:
                async with aiohttp.ClientSession() as session:
                    socket = await session.ws_connect(url, headers={"Authorization": f"Bearer {token}"})
                    async for _, data, _ in socket:
                        connection.got.append((time.time(), json.loads(data) if isinstance(data, str) else data))
                    connection.code = socket.close_code
            except aiohttp.ClientError as error:
                connection.code = getattr(error, "status", None)
            connection.closed_at = time.time()

        connection = Connection()
        self.meanwhile(read())
        return connection

    def listening_nodes(self) -> list[str]:
        return [it for it in self.nodes if it in self.processes and self.notes(it, "listening")[-1]["is_on"]]

    async def archived(self, servers: Sequence[str] = ARCHIVE) -> dict[tuple[str, int], Frame]:
        store = Servers([self.urls[ARCHIVE.index(it)] for it in servers], ARCHIVE_SECRET)
        if not (span := await spans.held(store, ROOM)):
            return {}
        frames = spans.frames_of(store, ROOM, spans.Span(span.start, span.stop + 1))
        return {(frame.stream, frame.seq): frame async for frame, _ in frames}

    async def begin(self, saved: int = 200) -> list[str]:
        self.meanwhile(self._keep_asking())
        self.meanwhile(self._keep_full())
        return await super().begin(saved)

    def launch(self, machine: str, command: Sequence[object], secrets: Mapping[str, str], stdin: int) -> None:
        path = os.pathsep.join([str(_HERE / "wrong_clock"), *sys.path])
        clock = {"PYTHONPATH": path, "CLOCK_ERROR": str(self.folder / f"{machine}.clock")}
        super().launch(machine, [*command, *self._more_options(machine)], {**secrets, **clock}, stdin)

    def _more_options(self, machine: str) -> Sequence[object]:
        if machine in self.gateways:
            return "--key", self.disk(machine) / "room.key"
        if machine in ARCHIVE:
            return "--memory-mb", 1000
        return ("--recogniser", "tests.stories.recogniser:Counter") if machine == "door" else ()

    async def _keep_asking(self) -> None:
        while True:
            for path in _ALWAYS_ASKED:
                await self.call("GET", path)
                await asyncio.sleep(0.2)

    async def _keep_full(self) -> None:
        while True:
            self._take_the_room()
            await asyncio.sleep(0.05)

    def _take_the_room(self) -> None:
        for disk in map(self.disk, self._full):
            with suppress(OSError), (disk / "filler").open("ab", buffering=0) as file:
                while free := shutil.disk_usage(disk).free:
                    file.write(bytes(min(free, 1 << 22)))


def broken_after_a_power_cut(record: Record, blackout_at: float = 0) -> list[str]:
    """Less what no system could help.

    A proxy whose machine has lost power cannot tell that to a client that never pings. Once every node has lost
    power, no living one has recorded the moments around that, so they may be `lost`.
    """
    lost_at = [frame.captured_at for frame in record.of("events", Frame) if frame.lost]
    excused = "raw: not live again", *["lost"] * all(abs(at - blackout_at) < 2 for at in lost_at)
    return [line for line in broken(record) if not line.startswith(excused)]
