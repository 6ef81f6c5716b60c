"""Converts what an earlier version stored, and moves older sound to the store. It can be stopped and run again.

Stop the gateways and the proxy first, and restart all three archive servers on this version. The venue's secret goes in
MICMESH_TOKEN, and the archive's in MICMESH_ARCHIVE_TOKEN. `micmesh host` does this by itself.

example:
  micmesh upgrade --state /var/lib/micmesh --archive tls://alder:4222,tls://birch:4222,tls://cedar:4222
"""

import argparse
import asyncio
import os
from functools import partial
from pathlib import Path

from micmesh.archive.union import REPLICAS
from micmesh.commands.connecting import archive_urls
from micmesh.common import InputError
from micmesh.upgrade.moving import move_to_the_stores
from micmesh.upgrade.rooms import Upgrade

_A_PROXYS = "meetings", "orders", "tokens.json", "access.jsonl", "uptime.json"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("rooms", nargs="*", metavar="ROOM", help="only these (default: all)")
    parser.add_argument("--state", type=Path, required=True, metavar="DIR", help="the proxy's folder; empty if none")
    parser.add_argument("--archive", required=True, metavar="URL,...", help="its servers, nats:// or tls://HOST:PORT")


def run(arguments: argparse.Namespace) -> int:
    if not arguments.state.is_dir():
        raise InputError(f"there is no folder {arguments.state}; give the proxy's, or an empty one if it has none")
    held = {it.name for it in arguments.state.iterdir()} - {"lost+found"}
    if held and held.isdisjoint(_A_PROXYS):
        raise InputError(f"{arguments.state} is no proxy's folder; give what `micmesh door` has as --state")
    if len(urls := set(archive_urls(arguments.archive))) < REPLICAS:
        raise InputError(f"name all {REPLICAS} of the archive's servers, since each may know of a deletion")
    token, secret = (os.environ.get(it) or None for it in ("MICMESH_ARCHIVE_TOKEN", "MICMESH_TOKEN"))
    say = partial(print, flush=True)
    for room in asyncio.run(Upgrade(arguments.state, sorted(urls), token, secret).run(arguments.rooms, say)):
        asyncio.run(move_to_the_stores(sorted(urls), token, room, say))
    return 0
