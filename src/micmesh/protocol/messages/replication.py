"""The messages between a gateway and its keepers: replication, acknowledgement and log recovery. Tags 30 to 49."""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from micmesh.protocol.messages.audio import Percent
from micmesh.protocol.messages.wire import Wire
from micmesh.protocol.plan import GATEWAY_ID, NodeId, Serial, Slot

UnixSeconds: TypeAlias = Annotated[float, Meta(ge=-1e10, le=1e10)]


class FrameVersion(Struct, array_like=True, frozen=True, gc=False):
    """A gateway's version of one frame. Of two versions, the higher (term, LSN) stands."""

    stream: Serial
    seq: Slot
    slot: Slot
    epoch: Serial
    reference: NodeId
    nodes: tuple[NodeId, ...]  # none if the frame is lost
    borrowed: tuple[NodeId, ...]
    degraded: bool
    captured_at: UnixSeconds  # Unix times
    emitted_at: UnixSeconds
    digest: bytes
    coded: bytes
    term: Serial = 0
    lsn: Serial = 0
    fragile_end: bool = False  # as in `Frame`
    active_percent: Percent = 100
    stamp: bytes = b""  # see `gateway.stamps`

    @property
    def rank(self) -> tuple[int, int]:
        return self.term, self.lsn


class Progress(Struct, array_like=True, frozen=True):
    """How far a gateway has got. With it, a successor can go on without the archive."""

    at: UnixSeconds = 0.0
    slot: Slot = 0  # the present one; 0 if it has no room time yet
    published: dict[Serial, Slot] = {}  # how many frames of each stream that has no end in sight
    needed_from_slot: Slot = 0  # it will ask no node for older audio
    nodes: Annotated[int, Meta(ge=0, le=GATEWAY_ID)] = 0  # how many it has heard in the last minutes
    # So that a successor can tell if the archive has been rolled back, and then contradicts nothing that clients have:
    archived: Slot | None = None  # the position that the log is known to have reached
    ended: dict[Serial, Slot] = {}  # how many frames the streams had that ended last
    epoch: Serial = 0  # no `groups` event has had a higher one


class ReplicaSet(Wire, frozen=True, tag=30):
    """Names the keepers. Every node remembers the newest, to tell the next gateway whom it must hear from."""

    term: Serial
    number: Serial
    keepers: tuple[NodeId, ...]
    former: tuple[NodeId, ...]  # no longer keepers, but they hold versions that the keepers may not have yet
    references: tuple[NodeId, ...]  # whose signals the keepers overhear, since they are the likeliest fallbacks
    release_before: UnixSeconds  # versions emitted before this Unix time have long been in the archive
    wants_air: bool = False  # it has more to fetch than the spare air will carry
    progress: Progress = Progress()
    stamp: bytes = b""  # see `gateway.stamps`


class Replicate(Wire, frozen=True, tag=31):
    """Versions, each with 0, or with the `wal_records.audio_hash` of audio left out because the keepers overheard it.

    A version with no digest is speculative: it stands for the head's frame that they overheard for its stream, slot and
    epoch. Every keeper acknowledges, so a message with no versions asks for lost acks again.
    """

    term: Serial
    last_lsn: Serial
    versions: tuple[tuple[FrameVersion, int], ...]
    reserves: tuple[Serial, ...] = ()  # the LSNs of fallbacks that a head's frame will most likely replace


class MemoryAck(Wire, frozen=True, tag=32):
    """Of the LSNs that a keeper has heard of, it holds in memory `newest - i` for each bit i of `mask`."""

    term: Serial
    newest: Serial
    mask: Serial


class DurableAck(Wire, frozen=True, tag=33):
    """As `MemoryAck`, but synced to disk; the mask is little-endian. It also says that no copy has been lost since."""

    term: Serial
    newest: Serial
    mask: bytes
    accepts_writes: bool  # false if its disk is full, failing or stuck


class RecoverRequest(Wire, frozen=True, tag=34):
    """A new gateway shuts out those of lower terms, and asks for the versions that the archive lacks."""

    term: Serial
    archived: dict[Serial, Slot]  # how many frames of each stream
    after: tuple[Serial, Slot] | None = None  # the (stream, seq) that this node's last page ended with
    excused: tuple[NodeId, ...] = ()  # have answered already
    since: UnixSeconds = 0.0  # of a stream that `archived` does not name, only what was emitted from then on
    query: Serial = 0  # rises within a term whenever `archived` or `since` changes

    def asks_for(self, version: FrameVersion) -> bool:
        if version.term >= self.term:
            return False
        first_seq = self.archived.get(version.stream)
        return version.emitted_at >= self.since if first_seq is None else version.seq >= first_seq


class RecoverReply(Wire, frozen=True, tag=35):
    """One page of what a node holds, in order. It will follow no term below `term`."""

    term: Serial
    after: tuple[Serial, Slot] | None  # as it was asked
    replica_set: ReplicaSet | None
    versions: tuple[tuple[Serial, Slot, Serial, Serial], ...]  # stream, seq, term, LSN
    more: bool
    was_keeper: bool  # for an earlier term, since it booted; if not, it may have lost what it once held
    query: Serial = 0  # as it was asked


class VersionsRequest(Wire, frozen=True, tag=36):
    """Asks for versions that a `RecoverReply` listed, by (stream, seq). Each comes back as a `VersionsReply`."""

    term: Serial
    frames: tuple[tuple[Serial, Slot], ...]


class VersionsReply(Wire, frozen=True, tag=37):
    version: FrameVersion


class Superseded(Wire, frozen=True, tag=38):
    """Refuses a `RecoverRequest` or a `ReplicaSet`: the node follows this higher term."""

    term: Serial


class ErasedSpan(Struct, array_like=True, frozen=True):
    """A tombstone as nodes get it: times of capture, and one stream or all. One that starts at 0 has no beginning."""

    start: UnixSeconds
    stop: UnixSeconds
    stream: Serial | None = None

    def overlaps(self, start: float, stop: float) -> bool:
        return start < self.stop and stop > self.start


class Erase(Wire, frozen=True, tag=49):
    """Some of what has been deleted from the room. Every node erases what it holds of that."""

    tombstones: tuple[ErasedSpan, ...]
    unix_now: UnixSeconds  # lets a node place the tombstones on its own clock
