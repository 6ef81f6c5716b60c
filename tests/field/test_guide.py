"""Follows the first section of docs/operating.md, on three hosts in network namespaces."""

import asyncio
import os
import re
import shlex
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import aiohttp
import pytest

from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from tests.field import hosts
from tests.field.venue import playing

GUIDE = (Path(__file__).parents[2] / "docs/operating.md").read_text()
COMMANDS = re.findall(r"^(alder|birch|cedar)\$ (.*)", GUIDE, re.MULTILINE)
NUMBERS = {"alder": 1, "birch": 2, "cedar": 3}
GIVE_UP_S = 120
ROOM = {"nodes": 5, "talkers": 1, "size_m": [6, 5, 3], "rt60_s": 0.3}


def start(stack: ExitStack, host: str, commands: list[str], folder: Path) -> list["subprocess.Popen[bytes]"]:
    """The hosts here have no names, sound cards or disks of their own. All else is as the guide has it."""
    blank = {name: value for name, value in os.environ.items() if not name.endswith("_TOKEN")}
    disk, pipe, processes = shlex.quote(str(folder / host)), subprocess.PIPE, []
    with hosts.host(NUMBERS[host]):
        for command in commands:
            command = re.sub("|".join(NUMBERS), lambda name: f"192.0.2.{NUMBERS[name[0]]}", command)
            command = command.replace("/var/lib/micmesh", disk).replace("--device 2", "--stdin")
            command = command.replace("--microphone default", f"--microphone - --disk {disk}")
            command = command.replace("micmesh ", f"{sys.executable} -m micmesh ", 1)
            process = subprocess.Popen(command, 0, stdin=pipe, stdout=pipe, env=blank, shell=True, process_group=0)
            processes.append(stack.enter_context(process))
            stack.callback(os.killpg, process.pid, signal.SIGKILL)
    return processes


async def use_the_page(url: str, token: str) -> str:
    """The requests that its buttons make. Returns the first finished caption."""
    async with aiohttp.ClientSession(url, headers={"Authorization": f"Bearer {token}"}, raise_for_status=True) as page:
        waiting: list[object] = []
        while len(waiting) != ROOM["nodes"]:
            await asyncio.sleep(0.5)
            with suppress(aiohttp.ClientError):
                waiting = (await (await page.get("/v1/rooms/aspen/fleet")).json())["waiting"]
        await page.post("/v1/rooms/aspen/fleet", json={"nodes": waiting})
        await page.post("/v1/rooms/aspen/meetings", json={"title": "A trial", "retention_days": 1})
        async with page.ws_connect("/v1/rooms/aspen/captions") as captions:
            while True:
                for _, _, text in (await captions.receive_json()).get("lines", ()):
                    if len(text.split()) > 2:
                        assert (await (await page.get("/v1/rooms/aspen/status")).json())["totals"]["saved_frames"]
                        return str(text)


def test_three_blank_hosts_give_captions_in_under_ten_commands(tmp_path: Path) -> None:
    if reason := hosts.why_no_namespaces():
        pytest.skip(reason)
    assert len(COMMANDS) < 10
    scenario = parse({"duration_s": 20, "room": [ROOM]})
    scene = Scene.load(render(scenario)["aspen"])
    typed = {host: [it for on, it in COMMANDS if on == host and not it.startswith("pip install")] for host in NUMBERS}
    with ExitStack() as stack:
        stack.enter_context(hosts.switch())
        (alder,) = machines = start(stack, "alder", typed.pop("alder"), tmp_path)
        assert alder.stdout
        printed = (alder.stdout.readline() + alder.stdout.readline()).decode()
        secret, url, token = re.findall(r"TOKEN=(\S+).*(http://[^/]+)/fleet\?token=(\S+)", printed, re.DOTALL)[0]
        for host, commands in typed.items():
            machines += start(stack, host, [command.replace("PRINTED", secret) for command in commands], tmp_path)
        stack.enter_context(playing(scenario, scene, machines))
        print(asyncio.run(asyncio.wait_for(use_the_page(url, token), GIVE_UP_S)))
