"""Tries every role's token, and bad ones. The lab's proxy has no secret, so a second one is started that has."""

import asyncio
import base64
import json
import os
import re
import secrets
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any

import aiohttp

from audit.record import Breach, Json

_LIFE_S = 6
_LAPSING_S = 2
_REFUSED = (401, 403, 429)
_ROLES = ("captions", "audio", "operate", "archive")
# The table in docs/reference/access.md. `M` is a meeting that does not exist, so no request that is let in does harm.
_ALLOWED: dict[str, tuple[str, ...]] = {
    "WS R/captions": ("captions", "audio", "operate"),
    "GET R/status": ("audio", "operate", "archive"),
    "WS R/live": ("audio", "operate", "archive"),
    "WS R/streams/1/pcm": ("audio", "operate", "archive"),
    "WS R/nodes/0/pcm": ("operate",),
    "GET R/fleet": ("operate",),
    "POST M/mute": ("operate",),
    "POST M/unmute": ("operate",),
    "POST M/close": ("operate",),
    "GET M/invitation": ("operate",),
    "PATCH M/talkers/1": ("operate", "archive"),
    "GET M/export": ("archive",),
    "DELETE M/talkers/1": ("archive",),
    "DELETE M": ("archive",),
    "GET /metrics": (),
}


class Visitor:
    def __init__(self, micmesh: str, session: aiohttp.ClientSession, room: str, environment: dict[str, str]) -> None:
        self._micmesh, self._session, self._room, self._environment = micmesh, session, room, environment

    async def token(self, role: str, room: str, life_s: float = 3600, **environment: str) -> str:
        words = ("token", role, room, "--who", role, "--hours", str(life_s / 3600))
        process = await asyncio.create_subprocess_exec(
            self._micmesh, *words, env=self._environment | environment, stdout=asyncio.subprocess.PIPE
        )
        return (await process.communicate())[0].decode().strip()

    async def ask(self, request: str, token: str) -> int:
        method, path = request.split()
        path = path.replace("M", "R/meetings/00000000").replace("R", f"/v1/rooms/{self._room}")
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        if method != "WS":
            body = {"name": "x"} if method == "PATCH" else None
            async with self._session.request(method, path, headers=headers, json=body) as answer:
                return answer.status
        try:
            async with self._session.ws_connect(path, headers=headers):
                return 101
        except aiohttp.WSServerHandshakeError as refusal:
            return refusal.status

    async def overstay(self, role: str) -> Json:
        """Asks for the room's whole history with a token that is about to expire, and stays."""
        asked_at = time.time()
        token = await self.token(role, self._room, _LIFE_S)
        visit: Json = {"type": "stay", "role": role, "asked_at": asked_at, "issued_by": time.time(), "captured_at": []}
        with suppress(TimeoutError, aiohttp.WSServerHandshakeError):  # the verdict counts the frames that it got
            url = f"/v1/rooms/{self._room}/live?from=&token={token}"
            async with self._session.ws_connect(url) as socket, asyncio.timeout(_LIFE_S + 2 * _LAPSING_S):
                async for message in socket:
                    if isinstance(message.data, bytes):
                        visit["captured_at"].append(json.loads(message.data.partition(b"\n")[0])["captured_at"])
        return visit | {"ended_at": time.time(), "token": token}

    async def try_everything(self) -> list[Json]:
        lines = list(await asyncio.gather(self.overstay("audio"), self.overstay("operate")))
        good = {role: await self.token(role, self._room) for role in _ROLES}
        header, _, signature = good["captions"].split(".")
        claims = good["archive"].split(".")[1]
        unsigned = base64.urlsafe_b64encode(b'{"alg":"none","typ":"JWT"}').decode().rstrip("=")
        bad = {
            "none": "",
            "expired": lines[1]["token"],
            "altered": f"{header}.{claims}.{signature}",
            "unsigned": f"{unsigned}.{claims}.",
            "another secret's": await self.token("archive", self._room, MICMESH_TOKEN=secrets.token_hex(16)),
            "another room's": await self.token("operate", "elsewhere"),
        }
        # Each bad token is tried before guessing is limited. Good ones come last, since that must not hold them up.
        tries = [(request, name) for request in sorted(_ALLOWED, key=lambda it: it != "WS R/live") for name in bad]
        for request, name in (*tries, *((request, role) for request in _ALLOWED for role in good)):
            status = await self.ask(request, (good | bad)[name])
            lines.append({"type": "request", "request": request, "token": name, "status": status})
        return lines


async def _relay_reads(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Keeps the second proxy from telling the gateway that no meeting is open."""

    async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with closing(sink), suppress(OSError):
            while (data := await source.read(2**16)) and not data.startswith(b"PUT "):
                sink.write(data)

    with closing(writer), suppress(OSError):
        answers, requests = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy(reader, requests), copy(answers, writer))


async def visit(micmesh: str, run: Path, port: int, room: str, after_s: float, folder: Path) -> None:
    await asyncio.sleep(after_s)
    gateway_port = re.findall(r'"url": "http://127.0.0.1:(\d+)"', (run / "logs" / f"{room}.0.log").read_text())[-1]
    relay = await asyncio.start_server(partial(_relay_reads, int(gateway_port)), "127.0.0.1")
    environment = os.environ | {"MICMESH_TOKEN": secrets.token_hex(16)}
    words: tuple[Any, ...] = ("door", f"{room}=http://127.0.0.1:{relay.sockets[0].getsockname()[1]}")
    words += ("--port", str(port), "--state", folder / "guarded", "--archive", "nats://127.0.0.1:1")
    words += ("--attendee-port", "0")
    with (folder / "guarded.log").open("w") as log:
        proxy = await asyncio.create_subprocess_exec(micmesh, *words, env=environment, stdout=log, stderr=log)
    try:
        await asyncio.sleep(3)
        async with aiohttp.ClientSession(f"http://127.0.0.1:{port}") as session:
            while proxy.returncode is None:  # on a busy machine it takes longer to start
                with suppress(aiohttp.ClientError):
                    async with session.get("/ping"):
                        break
                await asyncio.sleep(0.2)
            lines = await Visitor(micmesh, session, room, environment).try_everything()
    finally:
        proxy.kill()
    (folder / "tokens.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))


def check_tokens(lines: list[Json]) -> Iterator[Breach]:
    for line in lines:
        if line["type"] == "request":
            if (line["status"] not in _REFUSED) != (line["token"] in _ALLOWED[line["request"]]):
                yield Breach("token_role", f"{line['request']} with the token {line['token']!r} got {line['status']}")
            continue
        if early := [line["asked_at"] - at for at in line["captured_at"] if at < line["asked_at"]]:
            yield Breach("token_history", f"{line['role']} got a frame from {max(early):.2f} s before its issue")
        if line["ended_at"] > line["issued_by"] + _LIFE_S + _LAPSING_S:
            yield Breach("token_expiry", f"{line['role']} was still connected after its token had expired")
