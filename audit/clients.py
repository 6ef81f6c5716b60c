"""The audit's WebSocket clients. Each writes down all that it sends and gets, by this process's own clock."""

import asyncio
import base64
import json
import math
import random
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

import aiohttp

from audit.clock import now

ROOM_CLOSED = 1000


@dataclass(frozen=True)
class Habit:
    name: str
    joins_after: float = 0.0  # as a share of the run
    from_start: bool = True
    restless: bool = False
    exact: bool = False  # also says which `saved` and `groups` it has
    stays_s: tuple[float, ...] = (0.05, 0.3, 1, 3, 6)  # if it is restless
    absences_s: tuple[float, ...] = (0, 0, 0.2, 1, 3, 11)


HABITS = (
    Habit("steady"),
    Habit("restless", restless=True),
    Habit("exact", restless=True, exact=True),
    Habit("latecomer", joins_after=0.4, from_start=False),
    Habit("historian", joins_after=0.88),
)
HOPPER = Habit("hopper", restless=True, stays_s=(0.05, 0.2, 0.4, 0.6, 0.8, 1), absences_s=(0.02, 0.1, 0.5, 1.5))


class Listener:
    """Follows one room until it closes, and resumes wherever it was."""

    def __init__(self, url: str, habit: Habit, log: TextIO, seed: str) -> None:
        self._url, self._habit, self._log = url, habit, log
        self._random = random.Random(seed)
        self._next_seq: dict[str, int] = {}
        self._next_saved: dict[str, int] = {}
        self._epoch = 0

    async def follow(self, session: aiohttp.ClientSession, duration_s: float) -> None:
        settles_at = now() + duration_s - 12 if self._habit.restless else 0
        await asyncio.sleep(self._habit.joins_after * duration_s)
        while True:
            stay_s = self._random.choice(self._habit.stays_s) if now() < settles_at else math.inf
            try:
                if await self._visit(session, stay_s) == ROOM_CLOSED:
                    return
            except (aiohttp.ClientError, OSError) as error:
                self._note({"type": "failed", "error": repr(error)})
            await asyncio.sleep(self._random.choice(self._habit.absences_s) if now() < settles_at else 0.02)

    async def _visit(self, session: aiohttp.ClientSession, stay_s: float) -> int | None:
        """The server's close code, or None if it was this client that left."""
        url = self._url
        if self._next_seq or self._habit.from_start:
            url += f"?from={_positions(self._next_seq)}"
        if self._habit.exact:
            url += f"&saved={_positions(dict.fromkeys(self._next_seq, 0) | self._next_saved)}&epoch={self._epoch}"
        self._note({"type": "asked", "url": url})
        async with session.ws_connect(url, heartbeat=2) as socket:
            self._note({"type": "connected"})
            try:
                async with asyncio.timeout(None if math.isinf(stay_s) else stay_s):
                    async for message in socket:
                        self._take(message.data)
            except TimeoutError:
                self._note({"type": "left"})
                return None
            self._note({"type": "closed", "code": socket.close_code})
            return socket.close_code

    def _take(self, data: object) -> None:
        if isinstance(data, str):
            event = json.loads(data)
            self._note(event)
            if event["type"] == "saved":
                self._next_saved[event["stream"]] = event["seq"] + 1
            elif event["type"] == "groups":
                self._epoch = event["epoch"]
            elif event["type"] == "gap":
                self._next_seq[event["stream"]] = event["last"] + 1
                if self._next_saved.get(event["stream"], 0) >= event["first"]:  # or it still lacks earlier ones
                    self._next_saved[event["stream"]] = event["last"] + 1
        elif isinstance(data, bytes):
            header, _, audio = data.partition(b"\n")
            frame = json.loads(header)
            self._next_seq[frame["stream"]] = frame["seq"] + 1
            self._note(frame | {"audio": base64.b64encode(audio).decode()})

    def _note(self, event: dict[str, Any]) -> None:
        self._log.write(json.dumps(event | {"received_at": now()}) + "\n")


def _positions(next_seq: dict[str, int]) -> str:
    return ",".join(f"{stream}:{seq}" for stream, seq in next_seq.items())


async def listen(port: int, room: str, habit: Habit, duration_s: float, folder: Path) -> None:
    url = f"ws://127.0.0.1:{port}/v1/rooms/{room}/live"
    async with aiohttp.ClientSession() as session:
        with (folder / f"{habit.name}.jsonl").open("w", buffering=1) as log:
            await Listener(url, habit, log, seed=str(folder)).follow(session, duration_s)
