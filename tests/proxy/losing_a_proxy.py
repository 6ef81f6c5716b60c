"""A lab of real processes loses one of its two proxies in mid-meeting. It prints how soon each service went on.

    python -m tests.proxy.losing_a_proxy kill|freeze

The first proxy has a machine of the lab to itself. Frozen, it resets no connection, as after a loss of power.
"""

import asyncio
import json
import os
import shutil
import signal
import socket
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from unittest.mock import patch

import aiohttp
import psutil
import pytest

from micmesh import vital
from micmesh.children import child
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.events import Frame
from micmesh.lab.realtime.placement import on_one_machine
from micmesh.lab.scenario import Scenario
from micmesh.proxy.programs import MICMESH
from tests.lab.tiny_runs import launched, log, manifest, wait_for_line, write_scenario
from tests.patience import PatientClient

SECRET = "the secret of a venue with two proxies"
MEETING = "rooms", "aspen", "meetings", "latest"
LISTENERS = 12


def lose_a_proxy(folder: Path, *, freezes: bool) -> dict[str, float]:
    """Fails if anything is lost. Returns the seconds from the loss until each service had gone on."""
    machines = [f"127.0.0.1:{on_one_machine(Scenario(), None).here.door_port}" for _ in range(2)]
    words = [write_scenario(folder, "duration_s = 100"), "--machines", ",".join(machines), "--proxies-on", "1,0"]
    words += ["--rooms-on", "0", "--archive-on", "0,0,0"]
    parts = [[*words, "--machine", it, "--out", folder / it] for it in "01"]
    with patch.dict(os.environ, MICMESH_TOKEN=SECRET), launched(*parts[0]) as lab, launched(*parts[1]) as doomed:
        wait_for_line(lab, "Live at")
        victims = []

        def strike(signal_number):
            victims[:] = victims or [(it := psutil.Process(doomed.pid)), *it.children(recursive=True)]
            for victim in victims:
                with suppress(psutil.NoSuchProcess):
                    victim.send_signal(signal_number)

        def replace():
            strike(signal.SIGKILL)
            doomed.wait()
            shutil.rmtree(folder / "1" / "proxy")
            return launched(*parts[1])

        try:
            story = _Story(*reversed(machines), folder)
            figures = asyncio.run(story.run(lambda: strike(signal.SIGSTOP if freezes else signal.SIGKILL), replace))
        finally:
            strike(signal.SIGKILL)
        assert lab.wait() == 0
    assert manifest(folder / "0")["crashes"] == []
    _require_whole((it["stream"], it["seq"]) for it in log(folder / "0", "events") if it["type"] == "frame")
    return {name: round(seconds, 2) for name, seconds in figures.items()}


def _require_whole(frames) -> None:
    seqs = defaultdict(list)
    for stream, seq in frames:
        seqs[stream].append(seq)
    assert seqs
    assert all(its == [*range(len(its))] for its in seqs.values()), seqs


class _Story:
    def __init__(self, first: str, second: str, folder: Path) -> None:
        self._first, self._second, self._folder = first, second, folder
        self._both = f"{first},{second}"
        self._owner = PatientClient(self._both, SECRET)
        self._frames = [[] for _ in range(LISTENERS)]
        self._struck_at = float("inf")
        self._working = set()
        self._went_on_s = {}

    async def run(self, strike, replace) -> dict[str, float]:
        owner, listeners = self._owner, {*range(LISTENERS)}
        await self._until_served(Client(self._first, SECRET))
        async with AsyncExitStack() as stack, asyncio.timeout(200):
            await stack.enter_async_context(vital.alongside(*map(self._listen, listeners), self._mix()))
            while not (await owner.request("GET", *MEETING))["talkers"] or self._working < {*listeners, "rtp"}:
                await asyncio.sleep(0.1)
            links = [await owner.request("POST", "tokens", body={"who": it, "role": "staff"}) for it in "AB"]
            code = (await owner.request("POST", *MEETING, "invitation"))["code"]
            await owner.request("PATCH", *MEETING, "talkers", "1", body={"name": "Ada"})
            await owner.request("DELETE", "tokens", links[1]["id"])
            chair = PatientClient(self._both, links[0]["token"])
            await chair.rooms()

            strike()
            self._struck_at = time.time()
            async with vital.alongside(self._read_captions(), self._play_ogg()):
                await owner.request("PATCH", *MEETING, "talkers", "1", body={"channel": 2})
                self._note("order", time.time())
                while not self._went_on_s.keys() >= {*listeners, "rtp", "ogg", "captions"}:
                    await asyncio.sleep(0.1)
            asked_at = time.time()  # the chair's client has yet to notice the loss
            assert (await chair.request("POST", *MEETING, "mute"))["state"] == "muted"
            while not (await chair.request("GET", *MEETING))["confirmed"]:
                await asyncio.sleep(0.05)
            self._went_on_s["mute"] = time.time() - asked_at

            stack.enter_context(replace())
            for url in (self._second, self._first):
                meeting = await self._until_served(staff := PatientClient(url, links[0]["token"]))
                assert (meeting["state"], meeting["talkers"]["1"]["name"]) == ("muted", "Ada")
                assert (await staff.request("GET", *MEETING, "invitation"))["code"] == code
                assert [it["sub"] for it in (await Client(url, SECRET).request("GET", "tokens"))["tokens"]] == ["A"]
                with pytest.raises(InputError, match="has been revoked"):
                    await Client(url, links[1]["token"]).rooms()
        for frames in self._frames:
            _require_whole(frames)
        return {"clients": max(self._went_on_s.pop(it) for it in listeners), **self._went_on_s}

    def _note(self, service, made_at: float) -> None:
        self._working.add(service)
        if made_at > self._struck_at:
            self._went_on_s.setdefault(service, time.time() - self._struck_at)

    async def _until_served(self, client: Client):
        while True:
            with suppress(InputError):
                return await client.request("GET", *MEETING)
            await asyncio.sleep(0.1)

    async def _listen(self, number: int) -> None:
        async for event in Client(self._both, SECRET).events("aspen", from_start=True):
            if isinstance(event, Frame):
                assert event.is_intact()
                self._frames[number].append((event.stream, event.seq))
                self._note(number, event.captured_at)

    async def _mix(self) -> None:
        """`micmesh rtp` sends silence during a break. What it has in its buffer plays for up to half a second."""
        with socket.socket(type=socket.SOCK_DGRAM) as desk:
            desk.bind(("127.0.0.1", 0))
            desk.setblocking(False)
            words = ["rtp", "aspen", "mix-ungated", "--url", self._both, "--sdp", str(self._folder / "mix.sdp")]
            words += ["--to", "{}:{}".format(*desk.getsockname())]
            async with child([*MICMESH, *words], {"MICMESH_TOKEN": SECRET}, 0):
                while True:
                    if any((await asyncio.get_running_loop().sock_recv(desk, 2048))[12:]):
                        self._note("rtp", time.time() - 0.5)

    async def _read_captions(self) -> None:
        """At the second proxy, whose recogniser has yet to start."""
        url = f"http://{self._second}/v1/rooms/aspen/captions"
        async with aiohttp.ClientSession() as session, session.ws_connect(url, params={"token": SECRET}) as feed:
            while not ((message := await feed.receive_json()).get("lines") or message.get("drafts")):
                pass
            self._note("captions", time.time())

    async def _play_ogg(self) -> None:
        url = f"http://{self._second}/v1/rooms/aspen/outputs/mix.ogg"
        async with aiohttp.ClientSession() as session, session.get(url, params={"token": SECRET}) as output:
            for _ in range(4):  # two pages of headers, and a whole one of sound
                assert (await output.content.readuntil(b"OggS")).endswith(b"OggS")
            self._note("ogg", time.time())


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(lose_a_proxy(Path(scratch), freezes=sys.argv[1] == "freeze")))
