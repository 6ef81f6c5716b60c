"""Three real JetStream servers, for tests to kill, freeze and wipe."""

import asyncio
import shutil
import socket
import subprocess
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import aclosing, asynccontextmanager, suppress
from pathlib import Path
from typing import TypeVar

import nats
from nats.aio.client import Client

from micmesh.archive import stores
from micmesh.archive.exchange import Request
from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.pace import patiently
from micmesh.archive.servers import ServerAddress, Supervision, login, server_command
from tests.orphans import await_the_end_of, children_of
from tests.ports import reserved_port

T = TypeVar("T")

TOKEN = "let-me-in"


def rereading(read):
    """NATS or a mover may remove a file after it has been listed, and then the listing is made again."""

    def reread(*arguments):
        for _ in range(20):
            with suppress(FileNotFoundError):
                return read(*arguments)
        return read(*arguments)

    return reread


class Servers:
    def __init__(self, folder: Path, allowed_bytes: int | None = None) -> None:
        self._allowed_bytes = allowed_bytes
        ports = [reserved_port() for _ in range(3)]
        self._addresses = [ServerAddress("127.0.0.1", port) for port in sorted(ports)]
        self.folder = folder
        self.urls = [address.url for address in self._addresses]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def start(self, index: int) -> None:
        limit = Supervision(reserved_port(), self._allowed_bytes) if self._allowed_bytes else None
        rooms = ["aspen", "birch", "fir"]
        command = server_command(self._addresses[index], self.folder / str(index), TOKEN, None, rooms, limit)
        self.processes[index] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def kill(self, index: int, *, wipe: bool = False) -> None:
        process = self.processes.pop(index)
        children = children_of(process)
        process.kill()
        process.wait()
        await_the_end_of(children)
        if wipe:
            shutil.rmtree(self.folder / str(index))

    async def restart(self, *indices: int) -> None:
        for index in indices:
            self.start(index)
        await self.listening()

    async def listening(self) -> None:
        for index in self.processes:
            while not is_listening(self._addresses[index].port):
                if self.processes[index].poll() is not None:  # some connection had taken its port meanwhile
                    self.start(index)
                await asyncio.sleep(0.02)

    async def connect(self, url: str, room: str) -> Client:
        """Straight to one server, in a room's account."""
        account = login(TOKEN, room)
        return await nats.connect(url, user=account["user"], password=account["password"])

    def renumber(self, index: int, body: bytes, bit: int) -> None:
        """Stops a server, and flips that bit in the sequence number of the record that has this body."""
        self.processes[index].terminate()
        self.processes.pop(index).wait()
        (path,) = (it for it in self.files_with(body) if self.folder / str(index) in it.parents)
        data, start = bytearray(path.read_bytes()), 0
        while (stop := start + (int.from_bytes(data[start : start + 4], "little") & 0x7FFFFFFF)) < data.find(body):
            start = stop
        data[start + 4 : start + 12] = (int.from_bytes(data[start + 4 : start + 12], "little") ^ bit).to_bytes(
            8, "little"
        )
        path.write_bytes(data)

    @rereading
    def files_with(self, needle: bytes) -> list[Path]:
        return [path for path in self.folder.rglob("*") if path.is_file() and needle in path.read_bytes()]


@rereading
def copy_while_in_use(folder: Path, copy: Path) -> Path:
    shutil.rmtree(copy, ignore_errors=True)
    try:
        return shutil.copytree(folder, copy)
    except shutil.Error as error:
        raise FileNotFoundError from error


def is_listening(port: int) -> bool:
    with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
        return True
    return False


@asynccontextmanager
async def connected(urls: list[str], room: str = "fir", token: str = TOKEN) -> AsyncIterator[RoomArchive]:
    """For a test that counts on every server. An archive that is merely opened starts without one that is late."""
    async with aclosing(RoomArchive(urls, room, token)) as archive:
        await archive.connect_to_all()
        yield archive


class ThoroughArchivist(stores.Servers):
    """Each request waits for every server that runs, for a test that then looks into one of them."""

    async def _ask(self, room: str, request: Callable[[RoomArchive], Awaitable[T]]) -> T:
        @patiently
        async def with_all(archive: RoomArchive) -> T:
            await archive.connect_to_all()
            return await request(archive)

        return await super()._ask(room, with_all)


async def write_all(archive: RoomArchive, requests: Iterable[Request]) -> None:
    """Asks until each is stored, as a gateway does."""
    for request in requests:
        while not (await archive.writer.exchange(request)).stored:
            await asyncio.sleep(0.1)
