"""Makes a room's key. Copy the file to the room's gateway and to each of its nodes, and to nothing else.

example:
  micmesh key aspen.key
"""

import argparse
from pathlib import Path

from micmesh.devices.keys import make_key


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("file", type=Path, metavar="FILE", help="a new file")


def run(arguments: argparse.Namespace) -> int:
    make_key(arguments.file)
    print(f"Made {arguments.file}. Whoever has it can hear the room.")
    return 0
