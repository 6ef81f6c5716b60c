"""The proxy's JSON files. Only their owner may read them, and a power cut leaves the old one or the new, whole."""

import asyncio
from pathlib import Path
from typing import TypeVar

import msgspec

from micmesh.common import MALFORMED, InputError
from micmesh.durable import replace_file

T = TypeVar("T")


def read_file(path: Path, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(path.read_bytes(), type=kind)
    except OSError as error:
        raise InputError(f"cannot read {path} ({error})") from None
    except MALFORMED as error:
        raise InputError(f"cannot read {path} ({error}); restore the file, or remove it") from None


async def write_through(path: Path, content: bytes) -> None:
    """Outlasts a cancellation. A thread that wrote on alone could overtake a later write, or outlive the proxy."""
    writing = asyncio.get_running_loop().run_in_executor(None, replace_file, path, content)
    try:
        await asyncio.shield(writing)
    except asyncio.CancelledError:
        await asyncio.wait([writing])
        raise
