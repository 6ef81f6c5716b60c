"""Joins the folders that several machines left of one run, so that `micmesh check` can judge it.

micmesh merge run.0 run.1 run.2 --out run --speech LibriSpeech/test-clean
micmesh merge run.0 run.1 run.2 --out run --fault pause 2 95 105.5

Rooms that were rendered on another machine are rendered again here, so give the same speech as the run had.
"""

import argparse
from pathlib import Path

import msgspec

from micmesh.commands.folders import require_unused
from micmesh.common import InputError
from micmesh.lab import scenario as scenarios
from micmesh.lab.emulation.faults import Outage, outage_entries
from micmesh.lab.rooms import render
from micmesh.lab.runs import run_folder
from micmesh.lab.runs.run_folder import Manifest


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("parts", type=Path, nargs="+", metavar="PART", help="each machine's --out folder")
    parser.add_argument("--out", type=Path, required=True, metavar="RUN", help="a new or empty folder")
    parser.add_argument("--speech", type=Path, metavar="DIR", help="as given to `micmesh run`")
    parser.add_argument("--noises", type=Path, metavar="DIR", help="as given to `micmesh run`")
    parser.add_argument(
        "--fault",
        nargs=4,
        action="append",
        default=[],
        metavar=("DO", "MACHINE", "FROM", "UNTIL"),
        help="declare a kill, pause or partition of a whole machine, in seconds of the run; UNTIL may be inf",
    )


def run(arguments: argparse.Namespace) -> int:
    require_unused(arguments.out)
    manifests = {part: Manifest.load(part) for part in arguments.parts}
    parts = sorted(manifests, key=lambda part: "0" not in manifests[part].machines)
    if "0" not in manifests[parts[0]].machines:
        raise InputError("none of the folders is machine 0's, which holds the recording")
    try:
        declared = msgspec.convert(arguments.fault, list[Outage], strict=False)
    except msgspec.ValidationError:
        raise InputError("write --fault as kill, pause or partition, a machine's number, and two times") from None
    faults = [entry for outage in declared for entry in outage_entries(outage, list(manifests.values()))]
    scenes = render(scenarios.parse(manifests[parts[0]].scenario), arguments.speech, noises=arguments.noises)
    for room, theirs in (pair for manifest in manifests.values() for pair in manifest.scenes.items()):
        if Path(theirs).name != scenes[room].name:  # a scene's folder is named after all that went into it
            raise InputError(f"room {room} was rendered from other speech or other code; give the run's --speech")
    whole = run_folder.merge(parts, arguments.out)
    whole.scenes = {room: str(scene.resolve()) for room, scene in scenes.items()}
    whole.faults = sorted(whole.faults + faults, key=lambda fault: fault["at"])
    whole.save(arguments.out)
    print(f"Merged {len(parts)} folders into {arguments.out}.")
    return 0
