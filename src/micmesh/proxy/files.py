"""The proxy's JSON files. Only their owner may read them, and a power cut leaves the old one or the new, whole."""

import asyncio
from collections.abc import Callable
from functools import partial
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
    await to_its_end(partial(replace_file, path, content))


async def to_its_end(write: Callable[[], object]) -> None:
    """Outlasts a cancellation. A thread that wrote on alone could overtake a later write, or outlive the proxy."""
    writing = asyncio.get_running_loop().run_in_executor(None, write)
    try:
        await asyncio.shield(writing)
    except asyncio.CancelledError:
        await asyncio.wait([writing])
        raise
