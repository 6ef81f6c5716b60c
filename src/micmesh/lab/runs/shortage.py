"""Tells whoever made a run that it was starved or stopped, so that its figures are not taken for the mesh's."""

import math
from collections import Counter
from pathlib import Path

import msgspec

from micmesh.lab.runs.run_folder import Manifest

_LEAST_SHARE = 0.1  # of the run


class _Note(msgspec.Struct):
    room: str
    at: float
    shortage: str = "none"
    is_on: bool = True


def _notes(folder: Path, kind: bytes) -> list[_Note]:
    with (folder / "notes.jsonl").open("rb") as log:
        return [msgspec.json.decode(line, type=_Note) for line in log if b'"kind":"%b"' % kind in line]


def first_stop_s(folder: Path) -> float | None:
    """When somebody muted or closed a room that had begun to listen, if that was before the run's end."""
    manifest, notes = Manifest.load(folder), _notes(folder, b"listening")
    began_at = min((it.at for it in notes if it.is_on), default=math.inf)
    stops_s = (it.at - manifest.started_at for it in notes if not it.is_on and it.at > began_at)
    return min((it for it in stops_s if it < manifest.scenario["duration_s"]), default=None)


def shortage_warning(folder: Path) -> str | None:
    """From the changes that the coordinators have logged."""
    manifest = Manifest.load(folder)
    start, duration_s = manifest.started_at, manifest.scenario["duration_s"]
    starved_s, until = Counter[str](), dict[str, float]()
    for note in sorted(_notes(folder, b"processors"), key=lambda it: -it.at):
        since = min(max(note.at, start), start + duration_s)
        starved_s[note.room] += (note.shortage != "none") * round(until.get(note.room, start + duration_s) - since)
        until[note.room] = since
    if not (rooms := [room for room, seconds in starved_s.items() if seconds >= _LEAST_SHARE * duration_s]):
        return None
    who = f"Room {rooms[0]}" if len(rooms) == 1 else f"Each of {len(rooms)} rooms"
    return (
        f"This machine was too slow or too busy. {who} lacked processor time for {min(starved_s[it] for it in rooms)} s"
        f" or more of {duration_s:g}, and so filtered less and gained less. Stop other programs, or run fewer nodes."
    )
