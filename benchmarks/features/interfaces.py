"""The features as a user calls them. Each method returns once the job is done, and raises if it was not."""

import asyncio
import io
import json
import os
import subprocess
from pathlib import Path
from typing import Any, BinaryIO
from urllib.parse import urlencode
from urllib.request import ProxyHandler, Request, build_opener
from zipfile import ZipFile

from playwright.async_api import Page

from benchmarks.features.history import ROOM, SAID, Meeting
from micmesh.client import Client
from micmesh.proxy.programs import MICMESH

URL, MEETINGS = "http://127.0.0.1:8700", ("rooms", ROOM, "meetings")
POLL_S = 0.05
_CLIP_S = 5


class Python:
    def __init__(self, token: str) -> None:
        self._token, self._client = token, Client(URL, token)

    async def ask(self, method: str, *path: str, body: object = None, **query: str) -> Any:
        return await self._client.request(method, *path, body=body, **query)

    async def download(self, file: BinaryIO, *path: str, **query: str) -> None:
        await self._client.download(file, *path, **query)

    async def open(self) -> None:
        await self.ask("POST", *MEETINGS, body={"title": "Timed", "retention_days": 1})

    async def mute(self) -> None:
        meeting = await self.ask("POST", *MEETINGS, "current", "mute")
        while not meeting["confirmed"]:
            meeting = await self.ask("GET", *MEETINGS, "current")

    async def find(self) -> None:
        assert (await self.ask("GET", "meetings", q="board"))["meetings"]

    async def search(self) -> None:
        assert (await self.ask("GET", "transcripts", q=SAID))["meetings"]

    async def transcript(self, meeting: Meeting) -> None:
        assert (await self.ask("GET", *MEETINGS, meeting.id, "transcript", details=""))["lines"]

    async def clip(self, meeting: Meeting) -> None:
        start = (meeting.start + meeting.stop) / 2
        path, span = (*MEETINGS, meeting.id, "talkers", "1", "audio"), {"start": start, "stop": start + _CLIP_S}
        await self.download(wav := io.BytesIO(), *path, **{name: str(at) for name, at in span.items()})
        assert wav.tell() > 30_000 * _CLIP_S

    async def export(self, meeting: Meeting, out: Path) -> None:
        with out.open("wb") as file:
            await self.download(file, *MEETINGS, meeting.id, "export")

    async def erase(self, meeting: Meeting) -> None:
        answer = await self.ask("DELETE", *MEETINGS, meeting.id, "talkers", "1")
        while answer["erasing"]:
            await asyncio.sleep(POLL_S)
            answer = await self.ask("GET", *MEETINGS, meeting.id)
        assert answer["erased"]

    async def delete(self, meeting: Meeting) -> None:
        await self.ask("DELETE", *MEETINGS, meeting.id)
        while (await self.ask("GET", "meetings", q=meeting.id))["meetings"]:  # it is listed until it has left the disks
            await asyncio.sleep(POLL_S)


class Http(Python):
    """The same requests, by the standard library."""

    async def ask(self, method: str, *path: str, body: object = None, **query: str) -> Any:
        with self._answer(method, path, query, json.dumps(body).encode() if body else None) as answer:
            return json.load(answer)

    async def download(self, file: BinaryIO, *path: str, **query: str) -> None:
        with self._answer("GET", path, query) as answer:
            file.writelines(iter(lambda: answer.read(2**20), b""))

    def _answer(self, method: str, path: tuple[str, ...], query: dict[str, str], body: bytes | None = None) -> Any:
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        request = Request(f"{URL}/v1/{'/'.join(path)}?{urlencode(query)}", body, headers, method=method)
        return _OPENER.open(request)


_OPENER = build_opener(ProxyHandler({}))


class Command:
    def __init__(self, token: str) -> None:
        self._environment = os.environ | {"MICMESH_TOKEN": token}

    async def open(self) -> None:
        self._run("open", ROOM, "--title", "Timed", "--retain-days", "1")

    async def mute(self) -> None:
        self._run("mute", ROOM)

    async def find(self) -> None:
        assert "Board" in self._run("find", "board")

    async def search(self) -> None:
        assert SAID in self._run("search", SAID)

    async def transcript(self, meeting: Meeting) -> None:
        assert SAID in self._run("transcript", ROOM, "--id", meeting.id)

    async def export(self, meeting: Meeting, out: Path) -> None:
        self._run("export", ROOM, "--id", meeting.id, "--out", str(out))

    async def erase(self, meeting: Meeting) -> None:
        self._run("erase", ROOM, "1", "--id", meeting.id, "--yes")

    async def delete(self, meeting: Meeting) -> None:
        self._run("delete", ROOM, "--id", meeting.id, "--yes")

    def _run(self, *words: str) -> str:
        done = subprocess.run([*MICMESH, "meeting", *words], env=self._environment, capture_output=True, text=True)
        assert not done.returncode, (words, done.stderr)
        return done.stdout


class Pages:
    """Timed from the click or the last key. An erasure is left out, since its page only makes the request."""

    def __init__(self, page: Page) -> None:
        self._page = page

    async def prepare(self, feature: str, meeting: Meeting) -> None:
        await self._page.goto("about:blank")
        if feature in ("open", "mute"):
            await self._page.goto(f"{URL}/#/room/{ROOM}")
            await self._page.locator("[data-do=mute]" if feature == "mute" else "[name=title]").wait_for()
            for name, text in {"title": "Timed", "days": "1"}.items() if feature == "open" else ():
                await self._page.fill(f"[name={name}]", text)
        elif feature in ("find", "search"):
            await self._page.goto(f"{URL}/meetings")
            await self._until("document.querySelector('main > ol > li')")
        elif feature in ("clip", "export"):
            await self.transcript(meeting)

    async def open(self) -> None:
        await self._click(".meeting form button")
        await self._until("!document.querySelector('.meeting .controls').hidden")

    async def mute(self) -> None:
        await self._click("[data-do=mute]")
        await self._until("document.querySelector('.meeting .state').textContent == 'Muted'")

    async def find(self) -> None:
        await self._page.fill("[type=search]", "board")
        await self._until("[...document.querySelectorAll('main > ol h2')].every((it) => it.textContent == 'Board')")

    async def search(self) -> None:
        await self._page.fill("[type=search]", SAID)
        await self._until("document.querySelector('#said mark')")

    async def transcript(self, meeting: Meeting) -> None:
        await self._page.goto(f"{URL}/transcript#room={ROOM}&id={meeting.id}")
        await self._until("document.querySelector('#lines li')?.offsetHeight")

    async def clip(self, _: Meeting) -> None:
        async with self._page.expect_request_finished(lambda it: "/audio?" in it.url) as request:
            await self._click("#lines li:last-child button")
        assert (await (await request.value).response()).ok

    async def export(self, _: Meeting, out: Path) -> None:
        async with self._page.expect_download(timeout=900_000) as download:
            await self._click("[data-do=export]")
        (await (await download.value).path()).rename(out)

    async def _click(self, selector: str) -> None:
        """Playwright's own click first waits for the page to stand still."""
        await self._page.evaluate("(it) => document.querySelector(it).click()", selector)

    async def _until(self, script: str) -> None:
        async with asyncio.timeout(120):
            while not await self._page.evaluate(f"Boolean({script})"):
                await asyncio.sleep(0.01)


def missing_from(export: Path) -> list[str]:
    with ZipFile(export) as packed:
        summary = next(it for it in packed.namelist() if it.endswith("/export.json"))
        return list(json.loads(packed.read(summary)).get("missing", ()))
