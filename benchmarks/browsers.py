"""The gain of a room whose only microphones are eight real Chromiums, while one is frozen and another reloads.

    python -m benchmarks.browsers --speech DIR --seed 1

Each is fed one microphone of a simulated room, at that microphone's own rate, and joins `micmesh host` by its link.
A ninth reads the captions. The bridge starts cold. Give it five cores, and root for a network of its own.
"""

import argparse
import asyncio
import gc
import json
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import AbstractContextManager, AsyncExitStack, asynccontextmanager, closing
from functools import partial
from pathlib import Path
from random import Random
from subprocess import DEVNULL
from typing import Any

import aiohttp
import numpy as np
import psutil
import soundfile

from benchmarks.levelling_log import log_in_later_bridges
from micmesh import vital
from micmesh.children import child
from micmesh.common import RATE_HZ
from micmesh.events import Event, Frame
from micmesh.lab.check.report import check_run
from micmesh.lab.emulation.clocks import Clock
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.rooms import render
from micmesh.lab.runs import run_folder
from micmesh.lab.runs.logs import RoomLogs
from micmesh.lab.runs.run_writer import RunWriter
from micmesh.lab.scenario import Scenario, parse
from micmesh.lab.scene import Scene
from micmesh.lab.scene.phones import Levelling
from micmesh.node.settings import NodeSettings
from tests.phones.bench import eventually
from tests.phones.browsers import ON_CUE, Host, flags_for, host, suspended
from tests.proxy.chromium import CHROMIUM

_ROOM = {"nodes": 8, "talkers": 3, "size_m": [7, 5, 3], "rt60_s": 0.45, "layout": "boardroom", "restless": 0.5}
_HISS_S, _MEETING_S = 6, 90
_FROZEN_AT_S, _FROZEN_S, _RELOADS_AT_S, _RELOAD_S = 30, 10, 55, 3
_FIGURES = "gain_db delay_p50_ms delay_p99_ms late_share degraded_share streams talkers_found_share ghost_streams"
_FIGURES += " snr_checked"
_LEND, _STOP = (f"document.querySelector('{it} button').click()" for it in ("form", "#lent"))
_CAPTIONS = "[...document.querySelectorAll('#lines p')].map((it) => it.lastChild.textContent).join(' ')"


class _Chromium:
    """Driven by its own protocol. Playwright has it report every packet, which takes more time than the page does."""

    def __init__(self, pid: int, socket: aiohttp.ClientWebSocketResponse, microphone: Path) -> None:
        self._process, self._socket, self._microphone = psutil.Process(pid), socket, microphone

    async def call(self, method: str, **parameters: object) -> dict:
        await self._socket.send_json({"id": 1, "method": method, "params": parameters})
        while "id" not in (answer := await self._socket.receive_json()):
            pass
        return answer.get("result", {})

    async def run(self, script: str) -> Any:
        return (await self.call("Runtime.evaluate", expression=script)).get("result", {}).get("value")

    async def cue(self, sound: np.ndarray, at: float) -> None:
        soundfile.write(self._microphone, sound, RATE_HZ, "PCM_16")
        await self.run(f"sessionStorage.cue = {at}")

    def frozen(self) -> AbstractContextManager[None]:
        family = self._process, *self._process.children(recursive=True)
        return suspended([it for it in family if "audio.mojom" not in " ".join(it.cmdline())])


@asynccontextmanager
async def _chromium(profile: Path) -> AsyncIterator[_Chromium]:
    soundfile.write(microphone := profile.with_suffix(".wav"), [0.0], RATE_HZ, "PCM_16")
    flags = "headless no-sandbox no-first-run no-proxy-server disable-background-networking disable-component-update"
    flags += " disable-dev-shm-usage remote-debugging-port=0 ignore-certificate-errors use-fake-ui-for-media-stream"
    words = [CHROMIUM, *(f"--{it}" for it in flags.split()), *flags_for(microphone), f"--user-data-dir={profile}"]
    async with child([*words, "about:blank"], {}, 0, stdout=DEVNULL, stderr=DEVNULL) as process:
        noted = profile / "DevToolsActivePort"
        port, _ = await eventually(lambda: noted.exists() and noted.read_text().split())
        async with aiohttp.ClientSession(f"http://127.0.0.1:{port}") as http:
            tab = await (await http.put("/json/new")).json()
            async with http.ws_connect(f"/devtools/page/{tab['id']}") as socket:
                await (chromium := _Chromium(process.pid, socket, microphone)).call("Page.enable")
                await chromium.call("Page.addScriptToEvaluateOnNewDocument", source=ON_CUE)
                yield chromium


def _recorded(scenario: Scenario, scene: Scene, node: int) -> np.ndarray:
    microphone = LabMicrophone(scene, node, Clock(scenario, scenario.rooms[0], node), _MEETING_S)
    hiss = np.random.default_rng(node).normal(0, 2e-4, _HISS_S * RATE_HZ)
    return np.concatenate([hiss, microphone.read(microphone.first_sample, microphone.end_sample)[0], hiss])


def _bridge_cpu_s(room: Host) -> float:
    return sum(
        next(it for it in psutil.Process(room.process.pid).children() if "bridge" in it.cmdline()).cpu_times()[:2]
    )


async def _meet(scenario: Scenario, scene: Scene, folder: Path, events: list[tuple[Event, float]]) -> dict:
    async def reach(meeting_s: float) -> None:
        await asyncio.sleep(began_at + meeting_s - time.time())

    async def listen() -> None:
        async for event in room.owner.events("main", from_start=True):
            events.append((event, time.time()))

    sounds = [_recorded(scenario, scene, node) for node in range(scene.room.nodes)]
    frozen, reloaded = Random(scenario.seed).sample(range(len(sounds)), 2)
    async with host(folder / "disk", "--microphone=none") as room, AsyncExitStack() as stack:
        reader, *phones = [
            await stack.enter_async_context(_chromium(folder / str(it))) for it in range(1 + len(sounds))
        ]
        for count, phone in enumerate(phones, 1):  # one by one, so that the nodes get the microphones' numbers
            await phone.call("Page.navigate", url=await room.link("join"))
            await eventually(partial(phone.run, "location.hash && document.readyState === 'complete'"))
            await phone.run(_LEND)
            await room.shows("fleet", lambda it, count=count: len(it["members"]) == count)
        for phone in phones:
            await eventually(partial(phone.run, "document.querySelector('main').dataset.state === 'stopped'"))
            await phone.run(_STOP)
        began_at = time.time() + 2 + _HISS_S
        for index, (phone, sound) in enumerate(zip(phones, sounds, strict=True)):  # all at once, they would open late
            await phone.cue(sound[index * RATE_HZ // 2 :], began_at - _HISS_S + index / 2)
            await phone.run(_LEND)
        await reach(0)
        await room.ask("POST", "meetings", body={"title": "By phone", "retention_days": 1})
        async with vital.alongside(listen()):
            cpu_s = _bridge_cpu_s(room)
            await reader.call("Page.navigate", url=await room.captions_link())
            await reach(_FROZEN_AT_S)
            with phones[frozen].frozen():
                await reach(_FROZEN_AT_S + _FROZEN_S)
            await reach(_RELOADS_AT_S)
            back_s = _RELOADS_AT_S + _RELOAD_S
            await phones[reloaded].cue(sounds[reloaded][(_HISS_S + back_s) * RATE_HZ :], began_at + back_s)
            await phones[reloaded].call("Page.reload")
            await reach(_MEETING_S)
            devices = (await room.ask("GET", "devices"))["devices"]
            await reach(_MEETING_S + 1)
        return {
            "began_at": began_at,
            "caption_words": len((await reader.run(_CAPTIONS)).split()),
            "bridge_cores": round((_bridge_cpu_s(room) - cpu_s) / _MEETING_S, 2),
            "frozen_and_reloaded": [frozen, reloaded],
            "devices": [f"{it['state']} {it['late_ms']}" for it in devices],
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--speech", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, help="a new folder in which to keep the logs and the run")
    arguments, events = parser.parse_args(), list[tuple[Event, float]]()
    scenario = parse({"seed": arguments.seed, "duration_s": _MEETING_S, "room": [{"name": "main", **_ROOM}]})
    scene = Scene.load(render(scenario, arguments.speech)["main"])
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        run_folder.create(run := (folder := arguments.out or Path(scratch)) / "run")
        log_in_later_bridges(taps_log := folder.resolve() / "taps.jsonl")
        gc.disable()  # a full collection would hold up this recording client for over 0.1 s
        seen = asyncio.run(_meet(scenario, scene, folder, events))
        gc.enable()
        began_at = seen.pop("began_at")
        with closing(RoomLogs(run, "main", began_at)) as logs:
            for node, at, taps in map(json.loads, taps_log.read_text().splitlines()):
                logs.levelling(Levelling("main", node, round((at - began_at) * RATE_HZ), taps))
        with RunWriter(run) as writer:
            for event, received_at in events:
                if not isinstance(event, Frame) or event.captured_at < began_at + _MEETING_S - 0.1:
                    writer.write(event, received_at)
        job = run_folder.Job(scenario, {"main": scene.folder}, NodeSettings(), run)
        job.manifest(began_at, virtual=False).save(run)
        report = check_run(run, html=False)
    broken = {
        key: it for key, it in report["broken"].items() if not key.startswith("saved")
    }  # it needs the lab's disks
    print(
        json.dumps({"seed": arguments.seed, **{key: report[key] for key in _FIGURES.split()}, "broken": broken} | seen)
    )


if __name__ == "__main__":
    main()
