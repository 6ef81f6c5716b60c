"""Captions for the page. The recogniser is an ordinary client, in a process of its own that runs only while watched."""

import asyncio
import contextlib
import os
import sys

from aiohttp import WSCloseCode, web

_PROGRAM = [sys.executable, "-m", "micmesh", "captions"]
_BACKLOG_LINES = 200
_RESTART_AFTER_S = 5.0  # pages reconnect at once, and a recogniser that keeps failing must not keep a core busy
_NICENESS = 15  # the rooms' own processes come first


class Captioning:
    """One room's."""

    def __init__(self, room: str, gateway_url: str, token: str | None) -> None:
        self._command = [*_PROGRAM, "--url", gateway_url, "--json", "--", room]
        self._environment = os.environ | {"MICMESH_TOKEN": token or ""}
        self._watchers: set[asyncio.Queue[str | None]] = set()
        self._recognising: asyncio.Task[None] | None = None

    async def serve(self, socket: web.WebSocketResponse) -> None:
        lines = asyncio.Queue[str | None](_BACKLOG_LINES)
        self._watchers.add(lines)
        if self._recognising is None or self._recognising.done():
            self._recognising = asyncio.create_task(self._recognise())
        sending = asyncio.create_task(_send(lines, socket))
        try:
            async for _ in socket:
                pass
        finally:
            sending.cancel()
            self._watchers.remove(lines)
            if not self._watchers and self._recognising:
                self._recognising.cancel()
                self._recognising = None

    async def _recognise(self) -> None:
        process = await asyncio.create_subprocess_exec(
            *self._command, stdin=asyncio.subprocess.DEVNULL, stdout=asyncio.subprocess.PIPE, env=self._environment
        )
        assert process.stdout is not None
        try:
            with contextlib.suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, process.pid, max(_NICENESS, os.getpriority(os.PRIO_PROCESS, 0)))
            async for line in process.stdout:
                self._tell(line.decode().strip())
            await asyncio.sleep(_RESTART_AFTER_S)
            self._tell(None)
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()

    def _tell(self, line: str | None) -> None:
        for lines in self._watchers:
            if lines.full():
                lines.get_nowait()
            lines.put_nowait(line)


async def _send(lines: asyncio.Queue[str | None], socket: web.WebSocketResponse) -> None:
    with contextlib.suppress(ConnectionError):
        while (line := await lines.get()) is not None:
            await socket.send_str(line)
        await socket.close(code=WSCloseCode.GOING_AWAY, message=b"the recogniser has stopped")
