"""The `micmesh` command."""

import argparse
import importlib
import os
import sys
from collections.abc import Sequence

from micmesh import __version__
from micmesh.common import InputError
from micmesh.orphans import PARENT_PID, die_with_parent

# A command's module is imported only when it is asked for, so that a node never loads the room simulator.
COMMANDS = {
    "demo": "one simulated room, a live page, then a report",
    "run": "run a scenario, as real processes or on virtual time",
    "merge": "join the folders that several machines left of one run",
    "check": "hold a run against the promises and measure it",
    "day": "run and check a whole day of drawn rooms on virtual time, and compare with other methods",
    "day-report": "join, tabulate and compare what `day` measured",
    "train-speaker": "train the speaker embedding again",
    "train-tracker": "train the talker tracker's nets again on simulated rooms",
    "replay-tracker": "score the talker tracker alone, on sketches that are recorded once",
    "train-filter": "train the network of the filter and the guard again, on simulated rooms",
    "replay-filter": "score the filter and the guard alone, in rooms that are recorded once",
    "explore": "play random schedules of faults on virtual time, and check the promises",
    "captions": "live text for each talker, and WebVTT",
    "separate": "turn your own recordings, one file a device, into one file a talker",
    "key": "make a key for a gateway or a node",
    "host": "run a whole room on this machine, with its microphones",
    "node": "run one microphone node, on a sound card or piped PCM",
    "gateway": "run a room's gateway",
    "archive-server": "run one of the archive's three servers",
    "door": "run the reverse proxy: a venue's rooms and pages at one address",
    "token": "make a signed, expiring token for a role and a room",
    "meeting": "open, mute, close, find, export and erase meetings",
    "archive": "list, export, verify and delete what has been saved",
    "listen": "write one talker's stream to standard output as PCM",
    "rtp": "send a room to a mixing desk as RTP, with an SDP file",
    "outputs": "encode a room's Ogg/Opus and WebRTC outputs, for the proxy",
}
# The extra that brings each command's libraries. A command that is not listed needs the lab.
_EXTRAS = dict.fromkeys(
    ("gateway", "door", "host", "archive", "archive-server", "listen", "meeting", "token", "rtp"), "gateway"
) | {
    "captions": "captions",
    "outputs": "outputs",
    "separate": "files",
    "train-filter": "train",
    "replay-filter": "train",
    "train-speaker": "train",
    "train-tracker": "train",
}
_MODULE_EXTRAS = {"onnxruntime": "captions"}


def main(argv: Sequence[str] | None = None) -> int:
    if parent_pid := os.environ.pop(PARENT_PID, None):
        die_with_parent(int(parent_pid))
    words = list(sys.argv[1:] if argv is None else argv)
    try:
        arguments = _parser(words[:1]).parse_args(words or ["--help"])
        return int(arguments.run(arguments))
    except InputError as error:
        problem = str(error)
    except ModuleNotFoundError as error:
        if (error.name or "micmesh").startswith("micmesh"):
            raise
        extra = _MODULE_EXTRAS.get(str(error.name)) or _EXTRAS.get(words[0], "lab")
        problem = f"`{words[0]}` needs the module {error.name}; run `pip install 'micmesh[{extra}]'`"
    except OSError as error:
        if error.filename is None:
            raise
        problem = f"cannot use {error.filename}: {error.strerror}"
    except KeyboardInterrupt:
        return 130
    print(f"micmesh: {problem}", file=sys.stderr)
    return 2


def _parser(chosen: Sequence[str]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="micmesh",
        description="One clean live audio stream per talker.",
        epilog="Start with `micmesh demo`. `micmesh COMMAND --help` has examples.",
    )
    parser.add_argument("--version", action="version", version=f"micmesh {__version__}")
    commands = parser.add_subparsers(metavar="COMMAND", required=True)
    for name, summary in COMMANDS.items():
        command = commands.add_parser(name, help=summary, formatter_class=argparse.RawDescriptionHelpFormatter)
        if name in chosen:
            module = importlib.import_module(f"micmesh.commands.{name.replace('-', '_')}")
            command.description = module.__doc__
            command.set_defaults(run=module.run)
            module.add_arguments(command)
    return parser
