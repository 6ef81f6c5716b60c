"""Memory and open files of every process of `micmesh host`, over an hour of meetings and faults.

    python -m benchmarks.soak --minutes 65 --folder soak

Two hosts have five piped microphones and two talkers. Captions, an Ogg output and a client are attached throughout.
Every two minutes a process is killed or paused, or a link goes down. Some are left alone, so that a leak in them would
show. It prints each fault, when the last degraded frame came, and then a table. Run it as root, on three cores or more.
"""

import argparse
import asyncio
import itertools
import json
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from io import BytesIO
from pathlib import Path
from statistics import median

import aiohttp
import psutil
from yarl import URL

from micmesh.client import Client
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from tests.field import hosts
from tests.field.test_guide import MEETING, Machine, signed_in
from tests.field.venue import playing

_ROOM = {"nodes": 5, "talkers": 2, "size_m": [7, 6, 3], "rt60_s": 0.3}
_SAMPLE_S, _FAULT_S, _FAULTS_IN_A_MEETING, _OUTAGE_S = 20, 120, 4, 6
_FAULTS = [
    *("kill alder node-1", "pause alder gateway", "kill alder nats-2", "cut birch", "pause alder node-2"),
    *("pause alder door", "pause alder nats-1", "kill birch node-1", "cut alder", "pause alder outputs"),
]
_LATE_FAULTS = ["kill alder gateway", "kill alder door", "kill alder outputs"]


class Soak:
    def __init__(self, folder: Path, link: URL, certificate: str) -> None:
        self._folder, self._link, self._owner = folder, link, signed_in(link, certificate)
        self._certificate = aiohttp.Fingerprint(bytes.fromhex(certificate))
        self._began_at = self._degraded_at = self._plain_at = time.time()
        self._next_seq: dict[str, int] = {}
        self.counts = Counter[str]()
        self.samples = defaultdict[str, list[tuple[float, float, int]]](list)  # minute, megabytes, open files

    async def run(self, minutes: float) -> None:
        await self._approve_the_other_machine()
        readers = [self._keep(self._sample), self._keep(self._listen), self._keep(self._hear), self._keep(self._read)]
        tasks = [asyncio.create_task(it) for it in readers]
        count = round(minutes * 60 / _FAULT_S)
        faults = [*itertools.islice(itertools.cycle(_FAULTS), max(0, count - len(_LATE_FAULTS))), *_LATE_FAULTS]
        for number, fault in enumerate(faults):
            if number % _FAULTS_IN_A_MEETING == 0:
                await self._next_meeting(number // _FAULTS_IN_A_MEETING)
            await asyncio.sleep(_FAULT_S / 2)
            await self._suffer(*fault.split())
            ended_at = time.time()
            await asyncio.sleep(_FAULT_S / 2 - _OUTAGE_S)
            degraded_s, plain_s = (round(max(at - ended_at, 0)) for at in (self._degraded_at, self._plain_at))
            self._say(fault, f"last degraded frame after {degraded_s} s, plain {plain_s} s", dict(self.counts))
        for task in tasks:
            task.cancel()

    async def _approve_the_other_machine(self) -> None:
        fleet: dict[str, list[object]] = {"members": [], "waiting": []}
        while (len(fleet["members"]), len(fleet["waiting"])) != (4, 1):
            await asyncio.sleep(0.5)
            with suppress(InputError):
                fleet = await self._owner.request("GET", "rooms", "main", "fleet")
        await self._owner.request("POST", "rooms", "main", "fleet", body={"nodes": fleet["waiting"]})

    async def _next_meeting(self, number: int) -> None:
        """The last one is exported, and every third is deleted."""
        steps: list[Callable[[Client], Awaitable[object]]] = [
            lambda it: it.request("POST", *MEETING, "close"),
            lambda _: asyncio.sleep(10),
            lambda it: it.download(BytesIO(), *MEETING, "export"),
            lambda it: it.request("DELETE", *MEETING) if number % 3 == 2 else asyncio.sleep(0),
            lambda it: it.request("POST", *MEETING[:-1], body={"title": f"Meeting {number}", "retention_days": 1}),
        ]
        for step in steps if number else steps[-1:]:
            try:
                await step(self._owner)
            except InputError as error:
                self._say("refused:", error)

    async def _suffer(self, fault: str, machine: str, name: str = "") -> None:
        port, process = f"port{1 + (machine == 'birch')}", self._processes().get(f"{machine} {name}")
        if fault == "cut":
            hosts.ip(f"link set {port} down")
        elif process:
            process.kill() if fault == "kill" else process.suspend()
        else:
            self._say("there is no", name)
        await asyncio.sleep(_OUTAGE_S)
        hosts.ip(f"link set {port} up")
        if process and fault == "pause":
            with suppress(psutil.NoSuchProcess):
                process.resume()

    def _processes(self) -> dict[str, psutil.Process]:
        named = {}
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.Error, KeyError, IndexError):
                machine, words = Path(process.environ()["HOME"]).name, process.cmdline()
                if "nats-server" in words[0]:
                    named[f"{machine} nats-{Path(words[-1]).parent.name[-1]}"] = process
                elif "micmesh.proxy.copier" in words:
                    named[f"{machine} copier"] = process
                elif "micmesh" in words:
                    command, first, *_ = *words[words.index("micmesh") + 1 :], ""
                    named[f"{machine} {command}{f'-{first[-1:]}' * (command in ('node', 'archive-server'))}"] = process
        return named

    async def _sample(self) -> None:
        with (self._folder / "samples.jsonl").open("a") as file:
            for name, process in self._processes().items():
                with suppress(psutil.Error):
                    sample = (time.time() - self._began_at) / 60, process.memory_info().rss / 1e6, process.num_fds()
                    self.samples[name].append(sample)
                    print(json.dumps([name, process.pid, *sample]), file=file)
        await asyncio.sleep(_SAMPLE_S)

    async def _listen(self) -> None:
        async for event in self._owner.events("main"):
            if isinstance(event, Frame):
                self.counts["degraded" if event.degraded else "plain"] += 1
                self.counts["out of order"] += self._next_seq.get(event.stream, event.seq) != event.seq
                self._next_seq[event.stream] = event.seq + 1
                if event.degraded:
                    self._degraded_at = time.time()
                else:
                    self._plain_at = time.time()

    async def _hear(self) -> None:
        url = self._link.with_path("/v1/rooms/main/outputs/mix.ogg").with_query(self._link.fragment)
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout()) as desk,
            desk.get(url, ssl=self._certificate) as response,
        ):
            async for piece in response.content.iter_any():
                self.counts["Ogg bytes"] += len(piece)

    async def _read(self) -> None:
        page = URL((await self._owner.request("GET", *MEETING, "invitation"))["url"])
        feed = page.with_path("/v1/rooms/main/captions").with_query(page.fragment)
        async with aiohttp.ClientSession() as phone, phone.ws_connect(feed) as captions:
            async for message in captions:
                self.counts["captions"] += len(message.json().get("lines", ()))

    async def _keep(self, doing: Callable[[], Awaitable[None]]) -> None:
        while True:
            with suppress(InputError, aiohttp.ClientError, OSError):
                await doing()
            await asyncio.sleep(1)

    def _say(self, *words: object) -> None:
        print(f"{(time.time() - self._began_at) / 60:5.1f} min", *words, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("--minutes", type=float, default=65)
    parser.add_argument("--folder", type=Path, required=True, help="a new one, for the hosts' disks and the samples")
    arguments = parser.parse_args()
    scenario = parse({"duration_s": 120, "room": [_ROOM]})
    scene, folder = Scene.load(render(scenario, arguments.speech)["aspen"]), arguments.folder.resolve()
    with hosts.switch(), ExitStack() as stack:
        alder, birch = Machine(stack, "alder", folder, 4), Machine(stack, "birch", folder, 1)
        stack.enter_context(playing(scenario, scene, alder.cards + birch.cards))
        alder.type("micmesh host")
        birch.type(f"micmesh host --join --trust {alder.prints('--trust (.*)')}")
        certificate = alder.prints("SHA-256 is (.*)")
        soak = Soak(folder, URL(alder.prints("(https://.*#token=.*)")), certificate)
        asyncio.run(soak.run(arguments.minutes))
    print("Megabytes and open files, as medians of each ten minutes:")
    for name, samples in sorted(soak.samples.items()):
        tens = [list(each) for _, each in itertools.groupby(samples, lambda it: it[0] // 10)]
        print(
            f"{name:24}", *(f"{median(it[1] for it in ten):5.0f}/{median(it[2] for it in ten):<3.0f}" for ten in tens)
        )


if __name__ == "__main__":
    main()
