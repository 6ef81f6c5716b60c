"""The names that technicians give to talkers."""

import asyncio
import json
from pathlib import Path

import msgspec

from micmesh.common import InputError


class Names:
    """If a path is given, the names are kept there as JSON: {room: {stream: name}}."""

    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._names = read_names(path) if path and path.exists() else {}
        self._writing = asyncio.Lock()

    def of(self, room: str) -> dict[str, str]:
        return self._names.get(room, {})

    async def set(self, room: str, stream: str, name: str) -> None:
        """An empty name removes the old one."""
        self._names[room] = {key: value for key, value in (self.of(room) | {stream: name}).items() if value}
        if self._path is not None:
            async with self._writing:
                await asyncio.to_thread(_replace, self._path, json.dumps(self._names, indent=2))


def read_names(path: Path) -> dict[str, dict[str, str]]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, dict[str, str]])
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read names from {path} ({error}); it must hold {{room: {{stream: name}}}}") from None


def _replace(path: Path, text: str) -> None:
    draft = path.with_suffix(".draft")
    draft.write_text(text)
    draft.replace(path)
