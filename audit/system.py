"""Drives the system under audit through its command line, and nothing else."""

import asyncio
import socket
import subprocess
import sys
from pathlib import Path

from audit.clients import HABITS, listen

_MICMESH = str(Path(sys.executable).with_name("micmesh"))


def run_on_virtual_time(out: Path) -> None:
    subprocess.run([_MICMESH, "run", out / "scenario.toml", "--out", out / "run", "--virtual"], check=True)


async def run_and_listen(out: Path, rooms: list[str], duration_s: float) -> None:
    port = _free_port()
    arguments = ("run", out / "scenario.toml", "--out", out / "run", "--port", str(port))
    process = await asyncio.create_subprocess_exec(_MICMESH, *arguments)
    while process.returncode is None and not _is_open(port):
        await asyncio.sleep(0.1)
    listeners = [
        asyncio.create_task(listen(port, room, habit, duration_s, out / room)) for room in rooms for habit in HABITS
    ]
    if status := await process.wait():
        raise SystemExit(f"micmesh run exited with {status}")
    for listener in listeners:
        if listener.done():
            listener.result()
        listener.cancel()


def export_archive(run: Path, room: str, folder: Path) -> None:
    subprocess.run([_MICMESH, "archive", "export", run, room, "--out", folder], check=True, stdout=subprocess.DEVNULL)


def _free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def _is_open(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
