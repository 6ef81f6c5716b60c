"""`micmesh host` as real processes, with real senders that are out of reach across a close and a restart (YS1, YS2)."""

import asyncio
import io
import json
import os
import socket
import time
from contextlib import closing, suppress
from zipfile import ZipFile

import numpy as np
import pytest

from micmesh import vital
from micmesh.common import InputError
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene
from micmesh.phones.sender import Sender
from micmesh.phones.wire import MOST_BYTES, NONCE_BYTES, Sound, Token
from tests.field import hosts
from tests.phones.bench import RATE_HZ, asynchronous, eventually, live
from tests.phones.browsers import host, suspended
from tests.phones.test_host import ROOM

pytestmark = [
    pytest.mark.slow,
    pytest.mark.whole_room,
    pytest.mark.skipif(bool(hosts.why_no_namespaces()), reason="it needs fixed ports"),
]


class Phone:
    """It captures for as long as it runs, and is in reach while it has a socket."""

    def __init__(self, sound):
        self.sent_until = -np.inf  # the Unix time of the last sample that it has sent
        self._sound, self._sender = 32768 * sound, Sender(int.from_bytes(os.urandom(8)), RATE_HZ)
        self._socket = self.token = None

    def connect(self):
        self._socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.connect(("127.0.0.1", 8720))
        asyncio.get_running_loop().add_reader(self._socket, self._receive)

    def disconnect(self):
        if self._socket:
            asyncio.get_running_loop().remove_reader(self._socket)
            self._socket.close()
            self._socket = None

    async def run(self):
        self._began_at = time.time()
        try:
            async for pcm in live(lambda numbers: self._sound[numbers % len(self._sound)]):
                self._send(self._sender.capture(pcm, time.monotonic()))
        finally:
            self.disconnect()

    def _receive(self):
        with suppress(OSError):
            self._send(self._sender.receive(self.token.open(self._socket.recv(MOST_BYTES))))

    def _send(self, messages):
        for message in messages if self._socket else ():
            if isinstance(message, Sound):
                self.sent_until = max(self.sent_until, self._began_at + message.stop / RATE_HZ)
            with suppress(OSError):
                self._socket.send(self.token.seal(message, os.urandom(NONCE_BYTES)))


async def keep_what_may_be_from_another_room(room, id, cut_off_at, doubted):
    """A bridge may have yet to place a phone, for a remark or in the backlog. The latter is added to `doubted`."""
    doubts, named = (await room.ask("GET", "meetings", id))["doubt_details"], []
    for name, doubt in doubts.items():
        is_a_remark = 1 not in doubt["talkers"]
        if "in another room" in doubt["reason"] and (is_a_remark or doubt["start"] > cut_off_at):
            named.append(name)
            if not is_a_remark:
                doubted.append((doubt["start"], doubt["stop"]))
    if named:
        await room.ask("POST", "meetings", id, "settle", body={"erase": False, "doubts": named})


async def exported_frames(room, id, cut_off_at, doubted):
    """Returns when each frame that has sound was captured. A meeting that is in doubt has no export."""

    async def export():
        with suppress(InputError):
            await keep_what_may_be_from_another_room(room, id, cut_off_at, doubted)
            path = "rooms", "main", "meetings", id, "export"
            await room.owner.download(packed := io.BytesIO(), *path, files="streams")
            return ZipFile(packed)
        await asyncio.sleep(1)
        return None

    with closing(await eventually(export)) as files:
        lines = [line for name in files.namelist() if name.endswith(".jsonl") for line in files.read(name).splitlines()]
    return [it["captured_at"] for it in map(json.loads, lines) if "captured_at" in it and not it.get("lost")]


@asynchronous
async def test_a_backlog_from_before_a_confirmed_close_is_served_and_nothing_later_is_sent(tmp_path):
    async def frames_with_the_backlog():
        captured_at = await exported_frames(room, id, cut_off_at, doubted)
        served = [at for at in captured_at if not any(start - 0.064 < at < stop for start, stop in doubted)]
        return captured_at if sum(cut_off_at < at for at in served) > 4 / 0.064 else await asyncio.sleep(2)

    doubted = []
    scene = Scene.load(render(parse({"duration_s": 20, "room": [ROOM]}))["aspen"])
    sounds = np.array([scene.mic(node, 0, scene.samples) for node in range(3)])
    phones = [Phone(0.3 * sound / np.abs(sounds).max()) for sound in sounds]
    async with vital.alongside(*(phone.run() for phone in phones)):
        async with host(tmp_path, "--microphone=none") as room:
            await room.link("join")
            for phone in phones:
                phone.token = Token.parse((await room.ask("POST", "devices", body={"name": "Phone"}))["token"])
                phone.connect()
            await room.shows("devices", lambda it: [each["state"] for each in it["devices"]] == ["ready"] * 3)
            id = (await room.ask("POST", "meetings", body={"title": "Cut off", "retention_days": 1}))["id"]
            await room.shows("devices", lambda it: all(each["state"] == "in_step" for each in it["devices"]))
            await asyncio.sleep(8)
            await room.shows(f"meetings/{id}", lambda it: "1" in it["talkers"])
            for phone in phones:
                phone.disconnect()
            cut_off_at = time.time()
            await asyncio.sleep(8)
            asked_at = time.time()
            await room.ask("POST", "meetings", id, "close")
            answered_at = time.time()
            await room.shows(f"meetings/{id}", lambda it: it["confirmed"])

        async with host(tmp_path, "--microphone=none") as room:
            with suspended([await eventually(lambda: hosts.part_of(room.process.pid, "gateway"))]):
                await asyncio.sleep(8)
            for phone in phones:
                phone.connect()
            await eventually(lambda: all(phone.sent_until > asked_at - 1 for phone in phones))
            await asyncio.sleep(15)
            captured_at = await eventually(frames_with_the_backlog)
    assert all(phone.sent_until < answered_at for phone in phones) and max(captured_at) < answered_at
