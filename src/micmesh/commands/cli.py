"""The `micmesh` command."""

import argparse
import importlib
import sys
from collections.abc import Sequence

from micmesh.common import InputError

# A command's module is imported only when it is asked for, so that a node never loads the room simulator.
COMMANDS = {
    "demo": "one simulated room, a live page, then a report",
    "run": "run a scenario, as real processes or on virtual time",
    "merge": "join the folders that several machines left of one run",
    "check": "hold a run against the promises and measure it",
    "bench": "put micmesh and its peers side by side on the same rooms",
    "train-filter": "train the Wiener filter's nets again on simulated rooms",
    "train-guard": "train the guard again on simulated rooms",
    "explore": "play random schedules of faults on virtual time, and check the promises",
    "captions": "live text for each talker, and WebVTT",
    "separate": "turn your own recordings, one file a device, into one file a talker",
    "key": "make a room's key",
    "node": "run one microphone node, on a sound card or piped PCM",
    "gateway": "run a room's gateway",
    "archive-server": "run one of the archive's three servers",
    "door": "serve a venue's rooms and the live page at one address",
    "archive": "list, export, verify and delete what has been saved",
    "listen": "write one talker's stream to standard output as PCM",
}


def main(argv: Sequence[str] | None = None) -> int:
    words = list(sys.argv[1:] if argv is None else argv)
    parser = argparse.ArgumentParser(
        prog="micmesh",
        description="One clean live audio stream per talker.",
        epilog="Start with `micmesh demo`. `micmesh COMMAND --help` has examples.",
    )
    commands = parser.add_subparsers(metavar="COMMAND", required=True)
    for name, summary in COMMANDS.items():
        command = commands.add_parser(name, help=summary, formatter_class=argparse.RawDescriptionHelpFormatter)
        if words[:1] == [name]:
            module = importlib.import_module(f"micmesh.commands.{name.replace('-', '_')}")
            command.description = module.__doc__
            command.set_defaults(run=module.run)
            module.add_arguments(command)
    arguments = parser.parse_args(words or ["--help"])
    try:
        return int(arguments.run(arguments))
    except InputError as error:
        print(f"micmesh: {error}", file=sys.stderr)
        return 2
    except OSError as error:
        if error.filename is None:
            raise
        print(f"micmesh: cannot use {error.filename}: {error.strerror}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130
