"""What each batch in the archive says of the room, so that the next gateway need read only the last."""

import msgspec
from msgspec import Struct

from micmesh.archive.log import Batch, Extent, LogHead
from micmesh.events import Event, SameTalker
from micmesh.gateway.versions import Position
from micmesh.protocol.messages import ReplicaSet
from micmesh.protocol.plan import Plan


class Checkpoint(Struct, frozen=True):
    term: int = 0
    writer: int = 0  # the number that the gateway drew at boot: two may try for one term, but only one is written
    number: int = 0  # of this batch within its term
    positions: dict[int, Position] = {}
    plan: Plan | None = None  # that of the last `groups` event
    replica_set: ReplicaSet | None = None
    nodes: tuple[int, ...] = ()  # all that were ever heard
    links: tuple[SameTalker, ...] = ()  # as in `Batch`

    @staticmethod
    def at(head: LogHead) -> "Checkpoint":
        return msgspec.msgpack.decode(head.batch.checkpoint, type=Checkpoint) if head.batch else Checkpoint()

    def batch(self, at: float, events: tuple[Event, ...] = ()) -> Batch:
        streams = {str(stream): Extent(it.began_at, it.seq, it.ended) for stream, it in self.positions.items()}
        return Batch(at, events, streams, msgspec.msgpack.encode(self), self.links)
