"""A room as a venue would run it: only the public commands, with each node's sound piped in at its own rate."""

import heapq
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from random import Random
from typing import Any, NamedTuple
from urllib.request import Request, urlopen

import msgspec
import numpy as np

from micmesh.common import RATE_HZ, Samples, to_pcm16
from micmesh.devices.keys import fingerprint_of
from micmesh.lab.emulation.clocks import Clock
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.scenario import Scenario
from micmesh.lab.scene import Scene
from micmesh.web.status import ListeningReport
from tests.field import hosts
from tests.gateway.staff import Staff
from tests.ports import reserved_port

TOKEN = "for the clients"


class Delivery(NamedTuple):
    """How a sound card hands over its samples."""

    period: int
    jitter_s: float  # the most by which a period is late


_EVEN = Delivery(128, 0)


class _RemoteStaff(Staff):
    def __init__(self, url: str) -> None:
        super().__init__(time.monotonic, time.time)
        self._url = f"{url}/v1/rooms/aspen/orders"

    def _gateways(self):
        return [(self._url, time.time(), self._ask)]

    def _ask(self, telling):
        request = Request(self._url, msgspec.json.encode(telling), {"Authorization": f"Bearer {TOKEN}"}, method="PUT")
        with urlopen(request, timeout=60) as answer:
            return msgspec.json.decode(answer.read(), type=ListeningReport).orders


class Venue(ExitStack):
    def __init__(self, folder: Path, ports: list[int] | None = None) -> None:
        """`ports` are the gateway's and then the three archive servers'. By default it reserves its own."""
        super().__init__()
        self.enter_context(hosts.loopback())
        ports = ports or [reserved_port() for _ in range(4)]
        self._folder = folder
        self._gateway = ["--key", folder / "key", "--port", ports[0]]
        self._servers = [f"127.0.0.1:{port}" for port in ports[1:]]
        self._trust = ["--trust", fingerprint_of(folder / "key")]
        self._radio = ["--interface", "lo"]
        self.url = f"http://127.0.0.1:{ports[0]}"
        self.archive = ",".join(f"nats://{server}" for server in self._servers)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.started_at = 0.0

    def start(self, scenario: Scenario, scene: Scene, *node_options: str, delivery: Delivery = _EVEN) -> None:
        """The scene plays over and over."""
        (room,) = scenario.rooms
        for n in range(3):
            words = ["archive-server", n, "--servers", ",".join(self._servers), "--disk", self._folder]
            self._launch(f"archive-{n}", [*words, "--rooms", room.name])
        words = ["gateway", room.name, "--archive", self.archive, *self._radio, *self._gateway]
        self._launch("gateway", words)
        for n in range(room.nodes):
            words = ["node", f"node-{n}", "--stdin", "--disk", self._folder / f"node-{n}", *self._radio, *node_options]
            self._launch(f"node-{n}", [*words, *self._trust])
        self.started_at = time.time()
        pipes = [self.processes[f"node-{n}"].stdin for n in range(room.nodes)]
        self.enter_context(playing(scenario, scene, [pipe.fileno() for pipe in pipes if pipe], delivery))

    def lend_a_processor(self) -> None:
        self._launch(
            "lender",
            ["node", "lender", "--no-microphone", "--disk", self._folder / "lender", *self._radio, *self._trust],
        )

    def open_meeting(self) -> None:
        """As the proxy would, it repeats the order every second."""
        staff, closed = _RemoteStaff(self.url), threading.Event()
        staff.is_connected = False
        staff.open()
        staff.is_connected = True

        def keep_telling() -> None:
            while not closed.is_set():
                with suppress(OSError):
                    staff.tell()
                closed.wait(1)

        threading.Thread(target=keep_telling).start()
        self.callback(closed.set)

    def log(self, name: str) -> str:
        return (self._folder / f"{name}.log").read_text()

    def _launch(self, name: str, words: list[Any]) -> None:
        command = [sys.executable, "-m", "micmesh", *map(str, words)]
        secrets = {"MICMESH_TOKEN": TOKEN, "MICMESH_ARCHIVE_TOKEN": "for the archive"}
        with (self._folder / f"{name}.log").open("w") as log:
            process = subprocess.Popen(command, 0, stdin=subprocess.PIPE, stderr=log, env=os.environ | secrets)
        self.processes[name] = self.enter_context(process)
        self.callback(process.kill)


@contextmanager
def playing(scenario: Scenario, scene: Scene, pipes: Sequence[int], delivery: Delivery = _EVEN) -> Iterator[None]:
    """Plays the scene, over and over, into a pipe for each node."""
    stopped = threading.Event()
    player = threading.Thread(target=_play, args=(scenario, _Loop(scene), pipes, delivery, stopped))
    player.start()
    try:
        yield
    finally:
        stopped.set()
        player.join()


def _play(
    scenario: Scenario, sound: "_Loop", pipes: Sequence[int], delivery: Delivery, stopped: threading.Event
) -> None:
    """Like a sound card, it hands over each period as it ends, and drops what nobody reads."""
    (room,), (period, jitter_s), random = scenario.rooms, delivery, Random(1)
    clocks = [Clock(scenario, room, node) for node in range(room.nodes)]
    microphones = [LabMicrophone(sound, node, clock, 1e6) for node, clock in enumerate(clocks)]
    started_s = time.monotonic()
    for pipe in pipes:
        os.set_blocking(pipe, False)
    # Periods that all ended together would have to wait for each other here.
    due = [(0.0, n, each.first_sample + n * period // room.nodes, b"") for n, each in enumerate(microphones)]
    while not stopped.is_set():
        at_s, node, sample, pcm = due[0]
        time.sleep(max(0, started_s + at_s - time.monotonic()))
        with suppress(BlockingIOError, BrokenPipeError):
            os.write(pipes[node], pcm)
        pcm = to_pcm16(microphones[node].read(sample, sample + period)).T.tobytes()
        at_s = clocks[node].true_s((sample + period) / RATE_HZ) + random.uniform(0, jitter_s)
        heapq.heapreplace(due, (at_s, node, sample + period, pcm))


class _Loop:
    def __init__(self, scene: Scene) -> None:
        self._scene = scene

    def recorded(self, node: int, start: int, stop: int) -> Samples:
        first = start % self._scene.samples
        count = min(stop - start, self._scene.samples - first)
        sound = self._scene.recorded(node, first, first + count)
        return sound if start + count == stop else np.hstack([sound, self.recorded(node, start + count, stop)])
