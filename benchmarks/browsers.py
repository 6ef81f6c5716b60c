"""The gain of a room whose only microphones are eight real Chromiums, while one is frozen and another reloads.

    python -m benchmarks.browsers --speech DIR --seed 1

Each is fed one microphone of a simulated room, at that microphone's own rate, and joins `micmesh host` by its link.
A ninth reads the captions. The bridge starts cold. Give it five cores, and root for a network of its own.
"""

import argparse
import asyncio
import json
import os
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path
from random import Random

import numpy as np
import psutil

from micmesh import vital
from micmesh.common import RATE_HZ
from micmesh.events import Event, Frame
from micmesh.lab.check.report import check_run
from micmesh.lab.emulation.clocks import Clock
from micmesh.lab.emulation.microphone import LabMicrophone
from micmesh.lab.rooms import render
from micmesh.lab.runs import run_folder
from micmesh.lab.runs.run_writer import RunWriter
from micmesh.lab.scenario import Scenario, parse
from micmesh.lab.scene import Scene
from micmesh.node.settings import NodeSettings
from tests.phones.browsers import Host, browsers, host

_ROOM = {"nodes": 8, "talkers": 3, "size_m": [7, 5, 3], "rt60_s": 0.45, "layout": "boardroom", "restless": 0.5}
_HOST_CORES = 2
_HISS_S, _MEETING_S = 4, 90
_FROZEN_AT_S, _FROZEN_S, _RELOADS_AT_S, _RELOAD_S = 30, 10, 55, 3
_FIGURES = "gain_db delay_p50_ms delay_p99_ms late_share degraded_share streams talkers_found_share ghost_streams"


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
    cores = sorted(os.sched_getaffinity(0))
    async with AsyncExitStack() as stack:
        os.sched_setaffinity(0, cores[:_HOST_CORES])  # real phones take none of the host's time
        room = await stack.enter_async_context(host(folder / "disk", "--microphone=none"))
        os.sched_setaffinity(0, cores[_HOST_CORES:])
        start, phones = await stack.enter_async_context(browsers(folder)), []
        for _ in sounds:  # one by one, so that the nodes get the microphones' numbers
            phones.append(phone := await start(await room.link("join")))
            await phone.press("Lend my microphone")
            await room.shows("fleet", lambda it: len(it["members"]) == len(phones))
        for phone in phones:
            await phone.shows("stopped")
            await phone.press("Stop")
        reader = (await start("http://127.0.0.1:8710/")).page
        began_at = time.time() + 4 + _HISS_S
        for phone, sound in zip(phones, sounds, strict=True):
            await phone.cue(sound, began_at - _HISS_S)
            await phone.press("Lend my microphone")
        await reach(0)
        await room.ask("POST", "meetings", body={"title": "By phone", "retention_days": 1})
        async with vital.alongside(listen()):
            cpu_s = _bridge_cpu_s(room)
            await reader.goto(await room.captions_link())
            await reach(_FROZEN_AT_S)
            async with phones[frozen].frozen():
                await reach(_FROZEN_AT_S + _FROZEN_S)
            await reach(_RELOADS_AT_S)
            back_s = _RELOADS_AT_S + _RELOAD_S
            await phones[reloaded].cue(sounds[reloaded][(_HISS_S + back_s) * RATE_HZ :], began_at + back_s)
            await phones[reloaded].page.reload()
            await reach(_MEETING_S)
            devices = (await room.ask("GET", "devices"))["devices"]
            await reach(_MEETING_S + 1)
        return {
            "began_at": began_at,
            "caption_words": len(" ".join(await reader.locator("#lines p").all_text_contents()).split()),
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
    with tempfile.TemporaryDirectory() as scratch:
        run_folder.create(run := (folder := arguments.out or Path(scratch)) / "run")
        seen = asyncio.run(_meet(scenario, scene, folder, events))
        began_at = seen.pop("began_at")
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
