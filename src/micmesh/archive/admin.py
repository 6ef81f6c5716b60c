"""Archive administration, which a gateway never does: listing rooms, setting retention, and erasing."""

import re
from collections.abc import AsyncIterator
from dataclasses import dataclass, replace

from micmesh.archive.jetstream import RoomArchive
from micmesh.archive.log import Batch

_PREFIX = "micmesh-"


@dataclass(frozen=True, slots=True)
class Holding:
    room: str
    retention_s: float | None
    last_position: int


class ArchiveAdmin(RoomArchive):
    """Every method raises ArchiveUnreachableError."""

    async def holdings(self) -> list[Holding]:
        """Of every room, not only this one."""
        async with self._connected() as jetstream:
            return [
                Holding(_room_of(name), info.config.max_age or None, info.state.last_seq)
                for info in await jetstream.streams_info()
                if (name := info.config.name or "").startswith(_PREFIX)
            ]

    def numbered_batches(self, since: float | None) -> AsyncIterator[tuple[int, Batch]]:
        return self._numbered_batches(since)

    async def retain(self, seconds: float | None) -> None:
        """From now on the servers themselves drop what is older. None keeps everything."""
        async with self._connected() as jetstream:
            config = (await jetstream.stream_info(self._name)).config
            # Zero leaves the window to the server, which refuses one longer than the retention.
            await jetstream.update_stream(replace(config, max_age=seconds or 0, duplicate_window=0))

    async def erase(self, positions: list[int]) -> None:
        """The servers overwrite these batches on their disks."""
        async with self._connected() as jetstream:
            for position in positions:
                if (await self._read(jetstream, position))[0] == position:  # or an earlier attempt got it
                    await jetstream.delete_msg(self._name, position)


def _room_of(name: str) -> str:
    return re.sub("_([0-9a-f]+)_", lambda escape: chr(int(escape[1], 16)), name.removeprefix(_PREFIX))
