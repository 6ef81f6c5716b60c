"""`micmesh archive-server` with a disk that fills up or fails, a damaged file, and a stranger at its port."""

import asyncio
import json
import os
import resource
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from random import Random

import psutil
import pytest

from micmesh import vital
from micmesh.archive.exchange import Request
from micmesh.archive.scrub import Scrubber
from micmesh.archive.servers import ServerAddress, server_command
from micmesh.archive.stores import Servers as Archivist
from micmesh.archive.supervisor import LEFT_FREE_BYTES, RESERVE_BYTES
from micmesh.client import Client
from micmesh.common import InputError
from micmesh.events import Frame
from tests.archive.fir import MEETINGS, archive_command, catch_up, dated, door, fill_with, opened, stored
from tests.archive.servers import TOKEN, Servers, connected, write_all
from tests.gateway import scripted_room
from tests.gateway.scripted_room import ScriptedRoom, meeting
from tests.proxy.earlier import Meeting, kept_on_disk

_DISK_BYTES = LEFT_FREE_BYTES + 3 * RESERVE_BYTES + (64 << 20)


@contextmanager
def supervised(servers: Servers, index: int, *options: str, under: Sequence[str] = ()) -> Iterator[psutil.Popen]:
    """Nothing starts it again. Its log is in the file `log`, beside the servers' folder."""
    words = ["archive-server", str(index), "--servers", ",".join(servers.urls).replace("nats://", "")]
    command = [*under, sys.executable, "-m", "micmesh", *words, "--rooms", "fir", "--disk", str(servers.folder)]
    with (servers.folder.parent / "log").open("ab") as log:
        process = psutil.Popen([*command, *options], env=os.environ | {"MICMESH_ARCHIVE_TOKEN": TOKEN}, stderr=log)
    try:
        yield process
    finally:
        with suppress(psutil.NoSuchProcess):
            process.kill()
        process.wait()


def server_of(process: psutil.Popen) -> psutil.Process:
    (server,) = (it for it in (process, *process.children()) if "nats" in it.name())
    return server


def within_a_minute(condition: Callable[[], object]) -> bool:
    until_s = time.monotonic() + 60
    while not (holds := bool(condition())) and time.monotonic() < until_s:
        time.sleep(0.2)
    return holds


def stores(urls: list[str], requests: list[Request]) -> int:
    """How many are stored before one is refused."""

    async def count() -> int:
        async with connected(urls) as archive:
            for number, request in enumerate(requests):
                for _ in range(3):  # on a busy machine a server may be late
                    if (await archive.writer.exchange(request)).stored:
                        break
                else:
                    return number
        return len(requests)

    return asyncio.run(count())


@pytest.fixture
def noisy(monkeypatch: pytest.MonkeyPatch) -> list[Request]:
    """Five megabytes of four streams."""
    random = Random(0)
    monkeypatch.setattr(scripted_room, "tone", lambda *_: random.randbytes(2048))
    room = ScriptedRoom("fir", time.time() - 100)
    for stream in "1234":
        room.begin(stream)
    room.advance(600)
    return room.requests


@pytest.fixture
def small(tmp_path: Path) -> Iterator[Servers]:
    """Three servers that may each store two megabytes."""
    servers = Servers(tmp_path / "servers", allowed_bytes=2 << 20)
    try:
        asyncio.run(servers.restart(0, 1, 2))
        asyncio.run(catch_up(servers))
        yield servers
    finally:
        for index in list(servers.processes):
            servers.kill(index)


def frames_on(servers: Servers) -> set[Frame]:
    return {it for it in asyncio.run(stored(servers.urls)) if isinstance(it, Frame)}


@pytest.mark.slow
@pytest.mark.parametrize("what", ["span", "stream"])
def test_servers_at_their_limit_can_still_delete_and_then_save(small: Servers, noisy: list[Request], what: str) -> None:
    assert 10 < (count := stores(small.urls, noisy)) < len(noisy)
    spared = {it for it in frames_on(small) if (it.stream != "2" if "stream" in what else it.seq > 160)}
    words = ["--stream", "2"] if what == "stream" else dated(small.urls, 0, 10)
    assert archive_command("delete", small, *words, "--yes") == 0
    assert spared <= (after := frames_on(small)) and len(after - spared) <= 20 * ("stream" not in what)
    assert stores(small.urls, noisy[count : count + 3]) == 3
    assert archive_command("scrub", small) == 0


@pytest.mark.slow
def test_a_meeting_can_be_deleted_from_full_servers_while_a_gateway_waits_to_take_the_room(
    small: Servers, noisy: list[Request], tmp_path: Path
) -> None:
    """Another meeting is opened while they are full."""

    async def keep_scrubbing(scrubber: Scrubber) -> None:
        """As a gateway does. Its writer gives way for two minutes, unless the servers are known to be swept."""
        while True:
            await asyncio.sleep(await scrubber.step())

    async def story() -> None:
        async with opened(small.urls) as gateway, door(ScriptedRoom("fir"), small, tmp_path) as access:
            client = Client(access.url)
            await client.request("POST", *MEETINGS, body={"title": "Panel", "retention_days": 30})
            (panel := ScriptedRoom("fir", time.time() + 1)).begin("9")
            panel.advance(300)
            panel.close()
            saving = asyncio.create_task(write_all(gateway, panel.requests))
            with suppress(InputError):  # an order that is answered with 503 is kept all the same
                await client.request("DELETE", *MEETINGS, "b0a2d")
            async with asyncio.timeout(120):  # the proxy must erase it with no help from the gateway
                while any(isinstance(it, Frame) and it.stream != "9" for it in await stored(small.urls)):
                    await asyncio.sleep(0.5)
                async with vital.alongside(keep_scrubbing(Scrubber(gateway.union, gateway.writer))):
                    await saving
            async with asyncio.timeout(120):
                while (tmp_path / "meetings/b0a2d.json").exists():
                    await asyncio.sleep(0.1)

    assert stores(small.urls, noisy) < len(noisy)
    began = min(it.captured_at for it in frames_on(small))
    kept_on_disk(tmp_path, Meeting("b0a2d", "fir", "Board", began - 1, 30, closed_at=began + 40))
    asyncio.run(story())
    assert len(frames_on(small)) == 300


@contextmanager
def small_disk(folder: Path) -> Iterator[tuple[list[str], Path]]:
    """Only some processes see it at `folder`. Gives the words that start one, and its path for this process."""
    folder.mkdir()
    script = f'mount -t tmpfs -o size={_DISK_BYTES} none "$0" && echo && read _'
    if not (shutil.which("unshare") and shutil.which("nsenter")):
        pytest.skip("util-linux is not installed")
    pipe = subprocess.PIPE
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script, folder], stdin=pipe, stdout=pipe) as holder:
        if not (holder.stdout and holder.stdout.readline()):
            pytest.skip("mounting a disk needs root")
        yield ["nsenter", "--mount", f"--target={holder.pid}"], Path(f"/proc/{holder.pid}/root{folder}")


def take_room(path: Path, but_bytes: int) -> None:
    with suppress(OSError), path.open("ab", buffering=0) as file:
        while (excess := shutil.disk_usage(path.parent).free - but_bytes) > 0:
            file.write(bytes(min(excess, 1 << 20)))


@pytest.mark.slow
def test_a_disk_that_three_servers_find_full_is_freed_by_deleting_and_saving_goes_on_by_itself(
    tmp_path: Path, noisy: list[Request]
) -> None:
    servers = Servers(tmp_path / "servers")
    with small_disk(servers.folder) as (under, disk), ExitStack() as running:
        processes = [running.enter_context(supervised(servers, index, under=under)) for index in range(3)]
        assert within_a_minute(lambda: len(list(disk.glob("*/reserve"))) == 3)
        asyncio.run(catch_up(servers))
        assert stores(servers.urls, noisy[:60]) == 60
        first = [server_of(it) for it in processes]
        for it in processes:  # or they would give up their reserves before any write failed
            it.suspend()
        take_room(disk / "something else", 0)
        assert stores(servers.urls, noisy[60:]) < 5
        for it in processes:
            it.resume()
        assert within_a_minute(lambda: not any(it.is_running() for it in first))
        assert within_a_minute(lambda: not asyncio.run(Archivist(servers.urls, TOKEN).silent("fir")))
        assert archive_command("delete", servers, "--stream", "2", "--yes") == 0
        assert within_a_minute(lambda: stores(servers.urls, noisy[60:65]) == 5)

        second = [server_of(it) for it in processes]
        assert stores(servers.urls, noisy[65:]) < len(noisy[65:]), "audio has taken the room that erasing needs"
        (disk / "something else").unlink()
        assert within_a_minute(lambda: stores(servers.urls, noisy[65:]) == len(noisy[65:]))
        assert [server_of(it) for it in processes] == second
        spared = {it for request in noisy for _, it in request.records if isinstance(it, Frame) and it.stream != "2"}
        assert spared <= frames_on(servers)


@pytest.mark.slow
def test_a_server_takes_writes_again_after_one_has_failed(tmp_path: Path) -> None:
    """A limit on the size of its files stands in for a disk that fails for a moment."""
    servers, requests = Servers(tmp_path / "servers"), meeting("fir").requests
    with supervised(servers, 0) as process:
        assert within_a_minute(lambda: stores(servers.urls[:1], requests[:10]) == 10)
        server_of(process).rlimit(resource.RLIMIT_FSIZE, (1000, resource.RLIM_INFINITY))
        assert not stores(servers.urls[:1], requests[10:])
        with suppress(psutil.NoSuchProcess, ValueError):  # it may have been replaced already
            server_of(process).rlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
        assert within_a_minute(lambda: stores(servers.urls[:1], requests[10:]) == len(requests[10:]))


@pytest.mark.slow
def test_a_stranger_cannot_restart_a_server_by_what_it_logs(tmp_path: Path) -> None:
    servers, said = Servers(tmp_path / "servers"), "[1] 2027/01/05 12:00:00.0 [ERR] Filestore Critical write error"
    with supervised(servers, 0) as process:
        assert within_a_minute(lambda: stores(servers.urls[:1], [Request(1)]))
        before = server_of(process)
        for user in (said, f"\n{said}\n"):
            with socket.create_connection(("127.0.0.1", int(servers.urls[0].rpartition(":")[2]))) as stranger:
                stranger.recv(4096)
                stranger.sendall(f"CONNECT {json.dumps({'user': user, 'pass': 'none', 'name': user})}\r\n".encode())
                stranger.recv(4096)
        time.sleep(13)
        assert server_of(process) == before


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells a process's memory")
def test_a_server_that_one_flipped_bit_makes_take_all_memory_is_ended_and_says_why(servers: Servers) -> None:
    servers.renumber(0, asyncio.run(fill_with(servers, meeting("fir").requests))[20].body, 1 << 36)
    (servers.folder / "0").rename(servers.folder / "archive-0")
    with supervised(servers, 0, "--memory-mb", "200", under=["prlimit", f"--data={2 << 30}"]) as process:
        assert process.wait(120) == 1
    assert "ended for taking over 200 MB of memory" in (servers.folder.parent / "log").read_text()


def test_a_server_starts_in_a_folder_whose_name_is_not_ascii(tmp_path: Path) -> None:
    words = server_command(ServerAddress("127.0.0.1", 4222), tmp_path / "Büro")
    tried = subprocess.run([*words, "-t"], capture_output=True, text=True)  # it only reads its settings
    assert tried.returncode == 0, tried.stderr


def test_a_server_refuses_the_folder_of_an_archive_with_another_token(servers: Servers) -> None:
    """The gateways would join that archive's orders to their own."""
    asyncio.run(fill_with(servers, scripted_room.meeting("fir").requests))
    servers.kill(1)
    folder, address = servers.folder / "1", ServerAddress("127.0.0.1", 1)
    for _ in range(2):
        with pytest.raises(InputError, match="another token"):
            server_command(address, folder, "the token of another venue", rooms=["fir"])
    server_command(address, folder, TOKEN, rooms=["fir", "oak"])
    (folder / "server.conf").unlink()
    server_command(address, folder, "a new token", rooms=["fir"])
