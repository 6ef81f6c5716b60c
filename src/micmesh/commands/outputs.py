"""Encodes one room's Ogg/Opus and WebRTC outputs. The proxy runs this by itself while anyone listens.

example:
  micmesh outputs aspen --socket /run/micmesh/aspen.sock
"""

import argparse
from pathlib import Path

import uvloop

from micmesh.commands.connecting import add_client_arguments, client_from
from micmesh.outputs.server import serve_outputs


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("room", metavar="ROOM")
    parser.add_argument(
        "--socket", type=Path, required=True, metavar="PATH", help="in a folder that others cannot enter"
    )
    add_client_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    uvloop.run(serve_outputs(client_from(arguments), arguments.room, arguments.socket))
    return 0
