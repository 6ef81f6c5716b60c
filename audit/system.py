"""Drives the system under audit through its command line and its Python client, and nothing else."""

import asyncio
import multiprocessing
import random
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Coroutine
from multiprocessing.process import BaseProcess
from pathlib import Path

from audit import library_client
from audit.aimed import PATTERNS, many_takeovers
from audit.chair import draw_orders, leaves_doubts, preside
from audit.clients import HABITS, HOPPER, listen
from audit.clock import set_clock
from audit.schedule import QUIET_END_S
from audit.tokens import visit

_MICMESH = str(Path(sys.executable).with_name("micmesh"))


def run(scenario: Path, out: Path, speech: Path) -> None:
    subprocess.run(
        [_MICMESH, "run", scenario, "--out", out, "--speech", speech, "--port", str(_free_port())], check=True
    )


def check(run: Path) -> int:
    """The command's exit status."""
    return subprocess.run([_MICMESH, "check", run]).returncode


def run_on_virtual_time(out: Path, heads: str) -> None:
    subprocess.run(
        [_MICMESH, "run", out / "scenario.toml", "--out", out / "run", "--virtual", "--heads", heads], check=True
    )


def run_and_listen(
    out: Path, rooms: list[str], duration_s: float, seed: int, chaired: bool, aimed: bool, heads: str
) -> None:
    """Each client is a process of its own, so that one that reads history cannot make another's frames late."""
    port = _free_port()
    set_clock()
    lab = subprocess.Popen(
        [_MICMESH, "run", out / "scenario.toml", "--out", out / "run", "--port", str(port), "--heads", heads]
    )
    while lab.poll() is None and not _is_open(port):
        time.sleep(0.1)
    clients = [_start(listen, port, room, habit, duration_s, out / room) for room in rooms for habit in HABITS]
    for index, room in enumerate(rooms if chaired else ()):
        orders = draw_orders(index, duration_s, seed)
        clients.append(_start(preside, port, room, orders, leaves_doubts(index, seed), out / room))
    if aimed:
        clients += [_start(listen, port, room, HOPPER, duration_s, out / room) for room in rooms]
        clients += [_start(library_client.read, port, room, False, out / room) for room in rooms]
        room = rooms[PATTERNS.index(many_takeovers)]
        clients.append(_start(library_client.read, port, room, True, out / room))
    else:
        calm_s = duration_s - QUIET_END_S + 8
        clients.append(_start(visit, _MICMESH, out / "run", _free_port(), rooms[0], calm_s, out / rooms[0]))
    status = lab.wait()
    failed = [client for client in clients if client.exitcode]
    for client in clients:
        client.join(0.2)
        client.kill()
    if status or failed:
        raise SystemExit(f"micmesh run exited with {status}, and {len(failed)} of the audit's clients failed")


def _start(client: Callable[..., Coroutine[None, None, None]], *arguments: object) -> BaseProcess:
    process = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(client(*arguments)), daemon=True)
    process.start()
    return process


def export_archive(run: Path, room: str, folder: Path) -> None:
    words = ["archive", "export", str(run), room, "--ungated", "--out", str(folder)]
    exported = subprocess.run([_MICMESH, *words], stdout=subprocess.DEVNULL)
    if not (exported.returncode == 1 and (folder / "MISSING.txt").exists()):  # the audit judges what is missing
        exported.check_returncode()


def _free_port() -> int:
    """Below the ports that the system hands out, one of which any connection might take before the door binds it."""
    return next(port for port in random.sample(range(9000, 10_000), 1000) if not _is_open(port))


def _is_open(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
