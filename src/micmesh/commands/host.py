"""Runs this machine's share of a small venue: one room, on three machines. It restarts whatever exits.

Each machine runs an archive server, and with --microphone a node. The first also runs the room's gateway and the
reverse proxy. Start that one first: it makes the secrets, and prints the page's address and the secret that the other
two need. docs/operating.md is the guide.

example:
  micmesh host aspen --hosts alder,birch,cedar --interface eth0 --microphone default
"""

import argparse
import asyncio
import logging
import os
import signal
import socket
import sys
from asyncio.subprocess import DEVNULL
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from micmesh.common import InputError, log_as_json, room_secret
from micmesh.devices.keys import read_identity
from micmesh.proxy import tokens
from micmesh.proxy.programs import MICMESH

_PROXY_PORT, _GATEWAY_PORT, _ARCHIVE_PORT = 8700, 8701, 4222
_RESTART_AFTER_S = 2.0
_BAD_INPUT = 2  # a command's exit status
_TOKEN_S = 12 * 3600
_ARCHIVE_TOKEN = "MICMESH_ARCHIVE_TOKEN"
_log = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("room", metavar="ROOM")
    add("--hosts", required=True, metavar="HOST,HOST,HOST", help="the three machines, in the same order on each")
    add("--interface", metavar="NAME", help="of the room's network (default: the one with the default route)")
    add("--microphone", metavar="DEVICE", help="also be a node: `default`, a sound card, or - for standard input")
    add("--disk", type=Path, default=Path("/var/lib/micmesh"), metavar="DIR", help="default: %(default)s")


def run(arguments: argparse.Namespace) -> int:
    room, hosts, disk = arguments.room, arguments.hosts.split(","), arguments.disk
    index = _index_among(hosts)
    if index and not os.environ.get(_ARCHIVE_TOKEN):
        raise InputError(f"set {_ARCHIVE_TOKEN} to what `micmesh host` printed on {hosts[0]}")
    disk.mkdir(parents=True, exist_ok=True)
    radio = ["--interface", arguments.interface] if arguments.interface else []
    programs, archive_token = [], os.environ.get(_ARCHIVE_TOKEN, "")
    if index == 0:
        venue = read_identity(disk / "venue.key")
        secret = os.environ.get("MICMESH_TOKEN") or venue.derive(b"proxy").hex()
        archive_token = archive_token or venue.derive(b"archive").hex()
        archive = ["--archive", ",".join(f"nats://{host}:{_ARCHIVE_PORT}" for host in hosts)]
        gateway = ["gateway", room, *archive, *radio, "--key", disk / f"{room}.key", "--port", _GATEWAY_PORT]
        proxy = ["door", f"{room}=http://127.0.0.1:{_GATEWAY_PORT}", *archive, "--state", disk / "proxy"]
        programs += [
            (gateway, {"MICMESH_TOKEN": room_secret(secret, room), _ARCHIVE_TOKEN: archive_token}),
            ([*proxy, "--host", hosts[0]], {"MICMESH_TOKEN": secret, _ARCHIVE_TOKEN: archive_token}),
        ]
        token = tokens.issue(secret, "technician", "operate", room, _TOKEN_S)
        print(f"On {hosts[1]} and {hosts[2]}, run the same command after {_ARCHIVE_TOKEN}={archive_token}")
        print(f"Then open http://{hosts[0]}:{_PROXY_PORT}/fleet?token={token}", flush=True)
    server = ["archive-server", index, "--servers", arguments.hosts, "--rooms", arguments.room, "--disk", disk]
    programs.append((server, {_ARCHIVE_TOKEN: archive_token}))
    if microphone := arguments.microphone:
        source = {"-": ["--stdin"], "default": []}.get(microphone, ["--device", microphone])
        programs.append((["node", hosts[index][:40], "--disk", disk / "node", *radio, *source], {}))
    log_as_json()
    return asyncio.run(_supervise([([*map(str, words)], secrets) for words, secrets in programs]))


def _index_among(hosts: list[str]) -> int:
    """This machine is the host whose address it can listen on."""
    if len(set(hosts)) != 3:
        raise InputError("--hosts must name three different machines")
    for index, host in enumerate(hosts):
        with suppress(OSError), socket.create_server((host, 0)):
            return index
    raise InputError(f"none of {', '.join(hosts)} is this machine; give names or addresses that all three can reach")


async def _supervise(programs: list[tuple[list[str], dict[str, str]]]) -> int:
    """Until SIGTERM or Ctrl-C, or until one of them refuses its input, which restarting would not mend."""
    stopped = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopped.set)
    tasks = [asyncio.create_task(_keep_running(*program)) for program in programs]
    await asyncio.wait([*tasks, asyncio.create_task(stopped.wait())], return_when=asyncio.FIRST_COMPLETED)
    return 0 if stopped.is_set() else _BAD_INPUT


async def _keep_running(words: list[str], secrets: Mapping[str, str]) -> None:
    environment = {name: value for name, value in os.environ.items() if not name.endswith("_TOKEN")} | dict(secrets)
    stdin = sys.stdin if "--stdin" in words else DEVNULL
    while True:
        process = await asyncio.create_subprocess_exec(*MICMESH, *words, stdin=stdin, env=environment)
        try:
            if await process.wait() == _BAD_INPUT:
                return
        finally:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()
        _log.warning("restarting", extra={"program": words[0], "status": process.returncode})
        await asyncio.sleep(_RESTART_AFTER_S)
