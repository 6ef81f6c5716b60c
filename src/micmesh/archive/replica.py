"""What one archive server holds of a room, and what can be asked of it. Servers never talk to each other."""

from dataclasses import dataclass
from typing import NamedTuple, Protocol

from msgspec import Struct

from micmesh.archive.entry import Entry, position_of
from micmesh.tombstones import Tombstone


class ReplicaState(Struct, frozen=True):
    boot: str = ""  # of the server's process when the replica was last given the log's head
    origin: bytes = b""  # of the log that the two positions below refer to
    verified: int = 0  # every entry up to here has been read back from this replica
    scrubbed: int = 0  # how far the periodic scrub has come
    tombstones: frozenset[Tombstone] = frozenset()
    swept: frozenset[Tombstone] = frozenset()  # those whose audio has been erased from this replica
    retention: tuple[float, float] | None = None  # when it was set, and its seconds; the later setting stands


@dataclass(frozen=True, slots=True)
class View:
    """A replica at one moment. A write that is made from a view fails if the replica has changed or restarted since."""

    boot: str  # drawn by the server's process as it starts
    state: ReplicaState
    revision: int  # of the state
    last: Entry | None  # the last appended that is intact
    sequence: int  # the server's own count of appends
    damaged: bool = False  # something appended after `last` cannot be read

    @property
    def position(self) -> int:
        return position_of(self.last)

    @property
    def votes(self) -> bool:
        """A server that has restarted may have any disk, so what it lacks proves nothing until it has caught up."""
        return self.state.boot == self.boot and not self.damaged


class Handle(NamedTuple):
    appended: bool  # or else it was stored as a repair
    sequence: int


class Replica(Protocol):
    """Each method gives None or False if the server refuses or does not answer in time, and never raises."""

    name: str

    async def look(self) -> View | None: ...

    async def append(self, view: View, entry: Entry) -> View | None:
        """Makes it the last entry."""

    async def put_state(self, view: View, state: ReplicaState) -> View | None: ...

    async def read(self, page: int) -> dict[Handle, Entry | None] | None:
        """Every copy of every entry of a page, with None for one that is damaged."""

    async def repair(self, page: int, entry: Entry | None, stale: list[Handle]) -> bool:
        """Stores a copy of an entry before the last, if given, and then overwrites the stale copies on the disk."""
