"""Plays a room over and over: into nodes' pipes, or as phones do, by docs/reference/microphone-protocol.md."""

import asyncio
import os
import struct
from collections.abc import AsyncIterator
from contextlib import suppress
from pathlib import Path
from random import Random

import aiohttp
import numpy as np
import soundfile
from numpy.typing import NDArray

from audit.clock import now
from audit.truth import RATE_HZ
from audit.venue.log import Log

_PERIOD = 160
LISTENING = 0


def recordings(out: Path) -> NDArray[np.int16]:
    """[microphone, sample]. Each sample sounds whenever the Unix time, modulo their length, is its own."""
    return np.stack([soundfile.read(it, dtype="int16")[0] for it in sorted((out / "room" / "mics").iterdir())])


async def _periods(sound: NDArray[np.int16]) -> AsyncIterator[NDArray[np.int16]]:
    first = int(now() * RATE_HZ) // _PERIOD * _PERIOD
    while True:
        await asyncio.sleep((first + _PERIOD) / RATE_HZ - now())
        yield sound[..., first % sound.shape[-1] :][..., :_PERIOD]
        first += _PERIOD


async def play_into(pipes: list[int], out: Path) -> None:
    _be_prompt()
    for pipe in pipes:
        os.set_blocking(pipe, False)
    async for period in _periods(recordings(out)):
        for pipe, samples in zip(pipes, period, strict=True):
            with suppress(BlockingIOError):
                os.write(pipe, samples.tobytes())


async def play_as_phones(port: int, invitation: str, out: Path, seed: int) -> None:
    """Phone 0 ignores every order to stop. Phone 1 keeps leaving, and the last also sends rubbish as it leaves."""
    _be_prompt()
    log, sounds = Log(out, "phones"), recordings(out)
    connector = aiohttp.TCPConnector(ssl=False)  # the bridge has signed its own certificate

    async def phone(number: int) -> None:
        random, token = Random(f"{seed} phone {number}"), ""
        while True:
            with suppress(aiohttp.ClientError, OSError):
                body = {"name": f"phone {number}", "token": token}
                async with session.post("/v1/join", params={"token": invitation}, json=body) as answer:
                    token = (await answer.json())["token"]
                log.note("joined", phone=number, token=token)
                async with session.ws_connect("/v1/sound", params={"token": token}) as socket:
                    with suppress(TimeoutError):
                        async with asyncio.timeout(random.uniform(15, 50) if number in (1, len(sounds) - 1) else None):
                            await _Phone(socket, number, random.getrandbits(48), log).run(sounds[number])
                    for _ in range(2000 * (number == len(sounds) - 1)):
                        await socket.send_bytes(random.randbytes(200))
                        await asyncio.sleep(0)
            await asyncio.sleep(random.uniform(0.2, 2))

    async with aiohttp.ClientSession(
        f"https://127.0.0.1:{port}", connector=connector, raise_for_status=True
    ) as session:
        await asyncio.gather(*map(phone, range(len(sounds))))


class _Phone:
    def __init__(self, socket: aiohttp.ClientWebSocketResponse, number: int, run: int, log: Log) -> None:
        self._socket, self._number, self._run, self._log = socket, number, run, log
        self._challenge = self._start = self._stop = 0
        self._began_at = now()

    async def run(self, sound: NDArray[np.int16]) -> None:
        orders, position = asyncio.create_task(self._obey()), 0
        try:
            async for period in _periods(sound):
                if orders.done():
                    return orders.result()
                if self._number == 0 or self._start <= position < self._stop:
                    await self._socket.send_bytes(struct.pack("<c2Q", b"S", self._run, position) + period.tobytes())
                position += _PERIOD
                if position % (RATE_HZ // 5) == 0:
                    report = struct.pack("<c4Q", b"R", self._run, RATE_HZ, position, self._challenge)
                    await self._socket.send_bytes(report)
        finally:
            orders.cancel()

    async def _obey(self) -> None:
        async for message in self._socket:
            if isinstance(message.data, bytes) and message.data.startswith(b"O"):
                _, state, start, answers, self._challenge = struct.unpack_from("<5Q", message.data, 1)
                self._start, self._stop = start, answers + RATE_HZ if state == LISTENING else 0
                span = [self._began_at + it / RATE_HZ for it in (start, answers)]
                self._log.note("order", phone=self._number, state=state, span=span, text=message.data[41:].decode())


def _be_prompt() -> None:
    with suppress(PermissionError):
        os.nice(-10)  # a microphone is not held up by programs that start
