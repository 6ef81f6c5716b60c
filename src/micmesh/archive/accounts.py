"""NATS keeps a room in an account of its own if the archive has a token, and otherwise in the global one."""

from pathlib import Path

from micmesh import durable
from micmesh.archive.nats_replica import rooms_of
from micmesh.common import InputError


def streams_folder(folder: Path, room: str, token: str | None) -> Path:
    """Within a server's folder."""
    return folder / "jetstream" / (f"room-{room}" if token else "$G") / "streams"


def move_into_accounts(folder: Path, token: str | None) -> None:
    """Puts a stopped server's streams where readers and erasures will now look for them. Raises InputError."""
    moves = {
        stream: place
        for stream in sorted(folder.glob("jetstream/*/streams/*"))
        for room in rooms_of([f"{stream.name.rpartition('-')[0]}-notes"])
        if (place := streams_folder(folder, room, token) / stream.name) != stream
    }
    for stream, place in moves.items():
        if place.exists():
            raise InputError(
                f"{folder} holds a room twice, with a token and without, and no erasure would reach "
                f"{stream.parents[1]}. Remove that, or move it under another --disk to export it"
            )
    for stream, place in moves.items():
        place.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        stream.rename(place)
        for changed in (*place.parents[:3], stream.parent):
            durable.sync(changed)
