"""Room on the disk that `micmesh host` holds back, so that it can start on a full disk and delete a meeting.

The archive's servers give their own reserves up as the disk fills, and so whatever fills it may take those too.
This one is given up only at a start, which is what a person tries then.
"""

import asyncio
import os
import shutil
from contextlib import suppress
from pathlib import Path

from micmesh.archive.supervisor import LEFT_FREE_BYTES, RESERVE_BYTES
from micmesh.commands.host_parts import say

_FILE = "reserve"
_BYTES = 2 * RESERVE_BYTES  # enough for a server to shrink a file, and for a short export
_LOOK_EVERY_S = 60.0


def give_up_the_reserve_if_full(disk: Path) -> None:
    if shutil.disk_usage(disk).free < RESERVE_BYTES and (disk / _FILE).exists():
        (disk / _FILE).unlink()
        say(f"The disk of {disk} is full. {_BYTES >> 20} MB were held back, so that you can delete a meeting now.")


async def keep_the_reserve(disk: Path) -> None:
    """Makes it whenever the disk has room to spare."""
    while True:
        with suppress(OSError):
            await asyncio.to_thread(_set_aside, disk / _FILE)
        await asyncio.sleep(_LOOK_EVERY_S)


def _set_aside(file: Path) -> None:
    if file.exists() and file.stat().st_size == _BYTES:
        return
    if shutil.disk_usage(file.parent).free > LEFT_FREE_BYTES + _BYTES:
        with file.open("wb") as opened:
            os.posix_fallocate(opened.fileno(), 0, _BYTES)
            os.fsync(opened.fileno())
