"""No erasure will reach a revoked node that does not run, so `micmesh host` empties its folder."""

import asyncio
import fcntl
import os
from contextlib import suppress
from pathlib import Path

from micmesh import durable
from micmesh.common import InputError
from micmesh.devices.card_numbers import CardNumbers

_LOOK_EVERY_S = 2.0


async def clear_the_revoked(disk: Path) -> None:
    """A member's folder stays, since it may have the only copy of some frames."""
    numbers = CardNumbers(disk)
    while True:
        for folder in {it.parent for it in disk.glob("node-*/sealed/*") if it.name != "reserve"}:
            with suppress(InputError, OSError, ValueError):
                if numbers.is_removed(int(folder.parent.name.removeprefix("node-"))):
                    _clear(folder)
        await asyncio.sleep(_LOOK_EVERY_S)


def _clear(folder: Path) -> None:
    """Raises OSError if its node runs, which holds the same lock, and empties the folder itself."""
    lock = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        for file in folder.iterdir():
            file.unlink()
        durable.sync(folder)
    finally:
        os.close(lock)
