"""The venue's processes, started as docs/manual/venue.md says. All are on this machine's loopback interface."""

import asyncio
import os
import secrets
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import psutil

from audit.system import _MICMESH, _free_port
from audit.venue.log import Log
from micmesh.devices.keys import fingerprint_of

ROOM = "aspen"
_RECOGNISER = "--recogniser", "audit.venue.recogniser:Tracer"


class Part:
    def __init__(self, log: Path, words: list[object], environment: dict[str, str], stdin: int) -> None:
        self._log, self._words, self._environment, self._stdin = log, [*map(str, words)], environment, stdin
        self.start()

    def start(self) -> None:
        with self._log.open("a") as log:
            self.process = subprocess.Popen(
                self._words, stdin=self._stdin, stdout=log, stderr=log, env=self._environment
            )
        self.should_run = True

    def send(self, number: signal.Signals) -> None:
        """To its children too, as when their machine fails."""
        with suppress(psutil.NoSuchProcess):
            for process in [top := psutil.Process(self.process.pid), *top.children(recursive=True)]:
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(number)

    def kill(self) -> None:
        self.should_run = False
        if self.process.poll() is None:
            self.send(signal.SIGSTOP)  # or one could start a child in between
            self.send(signal.SIGKILL)
            self.process.wait()


class Site:
    def __init__(self, out: Path) -> None:
        self.out, self.disks, self.log = out, out / "disks", Log(out, "site")
        self.parts: dict[str, Part] = {}
        self.micmesh, self.token = _MICMESH, ""
        self._environment = os.environ | {
            "MICMESH_TOKEN": secrets.token_hex(16),
            "MICMESH_ARCHIVE_TOKEN": secrets.token_hex(16),
            "PYTHONPATH": str(Path(__file__).parents[2]),
        }
        ports = [*{_free_port() for _ in range(30)}]
        self._servers = [f"127.0.0.1:{ports.pop()}" for _ in range(3)]
        self.archive = ",".join(f"nats://{it}" for it in self._servers)
        self.proxies, self.attendees = ([f"http://127.0.0.1:{ports.pop()}" for _ in range(2)] for _ in range(2))
        self._gateway, self.device_port, self._bridge_port = f"http://127.0.0.1:{ports.pop()}", *ports[:2]
        (out / "logs").mkdir()
        self.disks.mkdir()
        (self.disks / "archive.token").write_text(self._environment["MICMESH_ARCHIVE_TOKEN"])  # for tracing a breach

    def start(self, name: str, *words: object, stdin: int = subprocess.DEVNULL, **environment: str) -> Part:
        log = self.out / "logs" / f"{name}.log"
        self.parts[name] = Part(log, [self.micmesh, *words], self._environment | environment, stdin)
        return self.parts[name]

    async def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        line = [self.micmesh, *map(str, words)]
        return await asyncio.to_thread(subprocess.run, line, env=self._environment, capture_output=True, text=True)

    def start_archive(self) -> None:
        for n in range(3):
            words = ["--servers", ",".join(self._servers), "--rooms", ROOM, "--disk", self.disks]
            if self.micmesh == _MICMESH:
                (self.disks / f"store-{n}").mkdir()
                words += ["--store", self.disks / f"store-{n}", "--hot-hours", 0.001]
            self.start(f"archive-{n}", "archive-server", n, *words)

    async def start_room(self, pipes: list[int]) -> None:
        """Each pipe is a node's sound. With none, the room has a bridge for phones."""
        self.token = self.token or (await self.command("token", "owner", "*", "--who", "audit")).stdout.strip()
        said = (await self.command("token", "gateway", ROOM)).stdout
        own = dict(line.split("=", 1) for line in said.splitlines() if line.startswith("MICMESH"))
        radio, archive = ("--interface", "lo"), ("--archive", self.archive)
        (self.disks / "gateway").mkdir(exist_ok=True)
        trust = "--trust", fingerprint_of(self.disks / "gateway" / "key")
        words: list[object] = ["--key", self.disks / "gateway" / "key", "--port", _port(self._gateway)]
        self.start("gateway", "gateway", ROOM, *archive, *radio, *words, stdin=subprocess.DEVNULL, **own)
        for n, pipe in enumerate(pipes):
            self.start(
                name := f"node-{n}", "node", name, "--stdin", "--disk", self.disks / name, *radio, *trust, stdin=pipe
            )
        if not pipes:
            (self.disks / "bridge").mkdir()
            words = ["--gateway", self._gateway, "--disk", self.disks / "bridge", *radio, *trust]
            words += ["--port", self.device_port, "--operator-port", self._bridge_port]
            self.start("bridge", "bridge", ROOM, *words, stdin=subprocess.DEVNULL, **own)
        for n in range(2 if self.micmesh == _MICMESH else 1):
            words = ["--state", self.disks / f"proxy-{n}", "--port", _port(self.proxies[n])]
            words += ["--attendee-port", _port(self.attendees[n])]
            words += [] if pipes else ["--bridge", f"{ROOM}=http://127.0.0.1:{self._bridge_port}"]
            self.start(f"proxy-{n}", "door", f"{ROOM}={self._gateway}", *archive, *_RECOGNISER, *words)

    async def start_captioners(self) -> None:
        token = (await self.command("token", "captioner", "*", "--who", "audit")).stdout.strip()
        for n in range(2):
            words = "captioner", "--url", ",".join(self.proxies), "--rooms", 2, *_RECOGNISER
            self.start(f"captioner-{n}", *words, MICMESH_TOKEN=token)

    async def supervise(self) -> None:
        """As systemd would, it restarts whatever exits."""
        while True:
            for name, part in self.parts.items():
                if part.should_run and (status := part.process.poll()) is not None:
                    self.log.note("exited", part=name, status=status)
                    part.start()
            await asyncio.sleep(1)

    def stop(self) -> None:
        while self.parts:
            self.parts.popitem()[1].kill()


def _port(url: str) -> str:
    return url.rpartition(":")[2]
