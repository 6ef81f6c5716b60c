"""Three real JetStream servers, for tests to kill, freeze and wipe."""

import asyncio
import json
import shutil
import socket
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import nats

from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.log import AppendRequest, LogHead
from micmesh.archive.servers import ServerAddress, server_command

TOKEN = "let-me-in"


class Servers:
    def __init__(self, folder: Path) -> None:
        with ExitStack() as stack:
            ports = [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(6)]
        self._addresses = [ServerAddress("127.0.0.1", ports[index], ports[index + 3]) for index in range(3)]
        self._folder = folder
        self.urls = [address.url for address in self._addresses]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def start(self, index: int) -> None:
        command = server_command(index, self._addresses, self._folder / str(index), TOKEN)
        self.processes[index] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def kill(self, index: int, *, wipe: bool = False) -> None:
        process = self.processes.pop(index)
        process.kill()
        process.wait()
        if wipe:
            shutil.rmtree(self._folder / str(index))

    async def leader(self) -> int:
        return int((await self._cluster())["leader"].removeprefix("archive-"))

    async def first_leader(self) -> int:
        """For before any fault. The first question about a new stream is now and then never answered."""
        async with asyncio.timeout(30):
            while True:
                with suppress(TimeoutError):
                    return await asyncio.wait_for(self.leader(), 2)

    async def are_level(self) -> bool:
        return all(it["current"] and not it.get("lag") for it in (await self._cluster())["replicas"])

    async def _cluster(self) -> Any:
        client = await nats.connect(self.urls[min(self.processes)], token=TOKEN)
        info = json.loads((await client.request("$JS.API.STREAM.INFO.micmesh-fir", timeout=30)).data)
        await client.close()
        return info["cluster"]


async def settle(archive: RoomArchive, request: AppendRequest) -> LogHead:
    """Offers until there is an answer, as a gateway does."""
    while not isinstance(answer := await archive.exchange(request), LogHead):
        await asyncio.sleep(0.2)
    return answer
