"""Runs the reverse proxy, which serves a whole venue at one address: the pages, and every room's live API.

It also keeps the meetings, checks tokens, and erases what has expired. The venue's secret goes in MICMESH_TOKEN, and
the archive's in MICMESH_ARCHIVE_TOKEN.

example:
  micmesh door aspen=https://aspen.venue:8700 birch=https://birch.venue:8700 --state /var/lib/micmesh \\
      --archive nats://alder:4222,nats://birch:4222,nats://cedar:4222 --host 0.0.0.0 --tls-cert venue.pem
"""

import argparse
import os
from pathlib import Path

import uvloop

from micmesh.client.live import parse_url
from micmesh.commands.connecting import access_from, add_server_arguments, archive_urls, require_strong
from micmesh.common import InputError, log_as_json
from micmesh.proxy.server import Venue, serve_proxy


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("rooms", nargs="+", metavar="ROOM=URL", help="a room and its gateway; with a standby, URL,URL")
    parser.add_argument("--state", type=Path, required=True, metavar="DIR", help="for the meetings and the access log")
    parser.add_argument("--archive", required=True, metavar="URL,...", help="its servers, nats:// or tls://HOST:PORT")
    parser.add_argument("--recogniser", metavar="MODULE:NAME", help="another recogniser; see docs/client.md")
    add_server_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    gateways: dict[str, str] = {}
    for item in arguments.rooms:
        room, _, url = item.partition("=")
        if not room or not url or room in gateways:
            raise InputError(f"give each room once, as ROOM=URL, not {item!r}")
        gateways[room] = ",".join(str(parse_url(each)) for each in url.split(","))
    require_strong(arguments.token)
    archive, token = archive_urls(arguments.archive), os.environ.get("MICMESH_ARCHIVE_TOKEN") or None
    venue, access = Venue(gateways, arguments.state, archive, token, arguments.recogniser), access_from(arguments)
    log_as_json()
    uvloop.run(serve_proxy(venue, access))
    return 0
