"""A reading of this machine's steady clock, as text. Any process can tell its age, until the machine boots again."""

import hashlib
import time
from functools import cache
from pathlib import Path

_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_OFFSETS = Path("/proc/self/timens_offsets")  # a container's steady clock may differ from its host's


def stamp(age_s: float) -> str:
    """Of the moment that is so long ago."""
    return f"{clock_id()} {time.monotonic() - age_s:.4f}"


def age_s(text: str) -> float | None:
    """None unless it is a stamp of this clock."""
    id, _, at_s = text.partition(" ")
    return time.monotonic() - float(at_s) if id and id == clock_id() else None


@cache
def clock_id() -> str:
    """Empty if the kernel does not tell one boot from the next."""
    try:
        marks = _BOOT_ID.read_bytes() + (_OFFSETS.read_bytes() if _OFFSETS.exists() else b"")
    except OSError:
        return ""
    return hashlib.blake2b(marks, digest_size=8).hexdigest()
