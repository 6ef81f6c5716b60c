"""Makes a key for one gateway or one node. Each makes its own when it first starts, so this is only for doing it ahead.

example:
  micmesh key aspen.key
"""

import argparse
from pathlib import Path

from micmesh.devices.keys import make_key, read_identity
from micmesh.protocol.security.identity import fingerprint


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("file", type=Path, metavar="FILE", help="a new file")


def run(arguments: argparse.Namespace) -> int:
    make_key(arguments.file)
    print(f"Made {arguments.file}, with the fingerprint {fingerprint(read_identity(arguments.file).public_key)}.")
    return 0
