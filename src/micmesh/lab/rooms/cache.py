"""Where rendered rooms are kept, each in a folder named by a digest of all that decides its sound.

The cache is $MICMESH_CACHE, or else ~/.cache/micmesh. Any of its folders may be deleted when no run needs it.
Beyond $MICMESH_CACHE_GB, the rooms that were used longest ago are deleted, except those that a `Scene` has open.
"""

import fcntl
import hashlib
import os
import shutil
import time
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from functools import cache
from pathlib import Path

import msgspec
from msgspec.structs import replace

from micmesh.common import InputError
from micmesh.lab.rooms.spec import RoomSpec
from micmesh.lab.rooms.speech import Reader
from micmesh.lab.scenario import Room
from micmesh.lab.scene.scene import TRUTH_FILE

_VERSION = 2  # raise this with any change that makes the same `RoomSpec` sound different
_UNHEARD_KEYS = ("nodes_without_microphone", "devices")
_DEFAULT_LIMIT_GB = 30.0
_JUST_USED_S = 120  # a room that was asked for this recently may be about to be opened


def cache_folder() -> Path:
    default = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "micmesh"
    return Path(os.environ.get("MICMESH_CACHE") or default).resolve() / "rooms"


def folders_for(specs: list[RoomSpec]) -> list[Path]:
    @cache
    def fingerprint(reader: Reader) -> str:
        return reader.fingerprint()

    def folder_for(spec: RoomSpec) -> Path:
        room = msgspec.convert(msgspec.to_builtins(spec.room), Room)  # a default of 25 and a written 25.0 are alike
        measured = [
            file and hashlib.sha256(Path(file).read_bytes()).hexdigest()
            for file in (room.responses, room.mic_responses)
        ]
        room = replace(room, responses=None, mic_responses=None)
        room = replace(room, capture_delay_ms=0.0, slow_nodes=0.0, standby_gateway=False)  # these make no sound
        voices = [fingerprint(reader) for reader in spec.readers + spec.crowd_readers]
        keys = {key: value for key, value in msgspec.to_builtins(room).items() if key not in _UNHEARD_KEYS}
        content = _VERSION, spec.seed, keys, spec.samples, voices, measured, spec.sounds.fingerprint()
        return cache_folder() / f"{spec.room.name}-{hashlib.sha256(msgspec.json.encode(content)).hexdigest()[:16]}"

    return [folder_for(spec) for spec in specs]


def mark_used(folders: Iterable[Path]) -> None:
    for folder in folders:
        with suppress(OSError):  # it is not rendered yet, or the cache is read-only
            os.utime(folder)


def evict(keep: Collection[Path]) -> None:
    """Deletes the least recently used rooms until the cache is within its limit, as far as they are not in use."""
    rooms = []
    for truth_file in cache_folder().glob(f"*/{TRUTH_FILE}"):
        with suppress(FileNotFoundError):  # another process has just evicted it
            folder = truth_file.parent
            rooms.append((folder.stat().st_mtime, sum(file.stat().st_size for file in folder.iterdir()), folder))
    excess = sum(size for _, size, _ in rooms) - limit_bytes()
    for used_at, size, folder in sorted(rooms):
        if excess > 0 and folder not in keep and time.time() - used_at > _JUST_USED_S and _delete_unless_open(folder):
            excess -= size


def limit_bytes() -> float:
    asked = os.environ.get("MICMESH_CACHE_GB") or str(_DEFAULT_LIMIT_GB)
    if not asked.replace(".", "", 1).isdecimal():
        raise InputError(f"MICMESH_CACHE_GB must be a number of gigabytes, not {asked}")
    return float(asked) * 1e9


def _delete_unless_open(folder: Path) -> bool:
    try:
        with (folder / TRUTH_FILE).open("rb") as truth:
            fcntl.flock(truth, fcntl.LOCK_EX | fcntl.LOCK_NB)
            evicted = folder.rename(folder.with_suffix(".evicted"))  # so that nobody finds half a room
    except BlockingIOError:
        return False
    except FileNotFoundError:
        return True
    shutil.rmtree(evicted, ignore_errors=True)
    return True


def fill_once(folder: Path, fill: Callable[[Path], None]) -> None:
    """Makes the folder whole or not at all. Of several processes that want it, one fills it and the others wait."""
    with folder.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if folder.exists():
            return
        unfinished = folder.with_suffix(".unfinished")
        shutil.rmtree(unfinished, ignore_errors=True)  # left by a process that was killed
        unfinished.mkdir()
        try:
            fill(unfinished)
            unfinished.rename(folder)
        finally:
            shutil.rmtree(unfinished, ignore_errors=True)
