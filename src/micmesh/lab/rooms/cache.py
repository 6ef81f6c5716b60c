"""Where rendered rooms are kept, each in a folder named by a digest of all that decides its sound.

The cache is $MICMESH_CACHE, or else ~/.cache/micmesh. Any of its folders may be deleted when no run needs it.
"""

import fcntl
import hashlib
import os
import shutil
from collections.abc import Callable
from functools import cache
from pathlib import Path

import msgspec

from micmesh.lab.rooms.speech import Reader
from micmesh.lab.rooms.staging import Order
from micmesh.lab.scenario import Room

_EDITION = 1  # raise this with any change that makes the same order sound different


def cache_folder() -> Path:
    default = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "micmesh"
    return Path(os.environ.get("MICMESH_CACHE") or default).resolve() / "rooms"


def folders_for(orders: list[Order]) -> list[Path]:
    @cache
    def fingerprint(reader: Reader) -> str:
        return reader.fingerprint()

    def folder_for(order: Order) -> Path:
        room = msgspec.convert(msgspec.to_builtins(order.room), Room)  # a default of 25 and a written 25.0 are alike
        content = _EDITION, order.seed, room, order.samples, [fingerprint(reader) for reader in order.readers]
        return cache_folder() / f"{order.room.name}-{hashlib.sha256(msgspec.json.encode(content)).hexdigest()[:16]}"

    return [folder_for(order) for order in orders]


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
