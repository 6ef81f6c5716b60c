"""Runs the reverse proxy, which serves a whole venue at one address: the pages, and every room's live API.

examples:
  micmesh door aspen=http://127.0.0.1:8701 birch=http://127.0.0.1:8702
  MICMESH_TOKEN=... micmesh door aspen=https://aspen.venue:8700 --host 0.0.0.0 --tls-cert venue.pem
"""

import argparse
from pathlib import Path

import uvloop

from micmesh.client.live import parse_url
from micmesh.commands.connecting import access_from, add_server_arguments
from micmesh.common import InputError, log_as_json
from micmesh.proxy.server import serve_proxy


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("rooms", nargs="+", metavar="ROOM=URL", help="a room, and the address of its gateway")
    parser.add_argument("--names", type=Path, metavar="JSON", help="a file in which to keep the names given to talkers")
    add_server_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    gateways: dict[str, str] = {}
    for item in arguments.rooms:
        room, _, url = item.partition("=")
        if not room or not url or room in gateways:
            raise InputError(f"give each room once, as ROOM=URL, not {item!r}")
        gateways[room] = str(parse_url(url))
    log_as_json()
    uvloop.run(serve_proxy(gateways, access_from(arguments), names_path=arguments.names))
    return 0
