"""The messages between a gateway and the nodes that keep its choices: tags 30 to 49."""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from micmesh.protocol.messages.wire import Wire
from micmesh.protocol.plan import NodeId, Serial, Slot

UnixSeconds: TypeAlias = Annotated[float, Meta(ge=-1e10, le=1e10)]


class FrameVersion(Struct, array_like=True, frozen=True, gc=False):
    """A gateway's version of one frame. Of two versions, the higher (term, ticket) stands."""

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
    ticket: Serial = 0
    fragile_end: bool = False  # as in `Frame`

    @property
    def rank(self) -> tuple[int, int]:
        return self.term, self.ticket


class ReplicaSet(Wire, frozen=True, tag=30):
    """Names the keepers. Every node remembers the newest, to tell the next gateway whom it must hear from."""

    term: Serial
    number: Serial
    keepers: tuple[NodeId, ...]
    former: tuple[NodeId, ...]  # no longer keepers, but they hold choices that the keepers may not have yet
    references: tuple[NodeId, ...]  # whose signals the keepers overhear, since they are the likeliest fallbacks
    release_before: UnixSeconds  # choices emitted before this Unix time have long been on every archive server
    wants_air: bool = False  # it has more to fetch than the spare air will carry


class Replicate(Wire, frozen=True, tag=31):
    """Choices, each with 0, or with the `records.mark` of audio that is left out since the keepers overheard it.

    A choice with no digest stands for whichever head's frame they overheard for its stream, slot and epoch.
    Every keeper answers, so one with no choices asks for lost echoes again.
    """

    term: Serial
    last_ticket: Serial
    choices: tuple[tuple[FrameVersion, int], ...]


class MemoryAck(Wire, frozen=True, tag=32):
    """A keeper's echo: of the tickets that it has heard of, it holds `newest - i` for each bit i of `mask`."""

    term: Serial
    newest: Serial
    mask: Serial


class DurableAck(Wire, frozen=True, tag=33):
    """As `MemoryAck`, but synced to disk; the mask is little-endian. It also says that no copy has been lost since."""

    term: Serial
    newest: Serial
    mask: bytes
    takes_more: bool  # false if its disk is full, failing or stuck


class RecoverRequest(Wire, frozen=True, tag=34):
    """A new gateway shuts out those of lower terms, and asks for the choices that the archive lacks."""

    term: Serial
    archived: dict[Serial, Slot]  # how many frames of each stream
    after: tuple[Serial, Slot] | None = None  # the (stream, seq) that this node's last page ended with
    excused: tuple[NodeId, ...] = ()  # have answered already


class RecoverReply(Wire, frozen=True, tag=35):
    """One page of what a node holds, in order. It will follow no term below `term`."""

    term: Serial
    after: tuple[Serial, Slot] | None  # as it was asked
    muster: ReplicaSet | None
    versions: tuple[tuple[Serial, Slot, Serial, Serial], ...]  # stream, seq, term, ticket
    more: bool
    has_kept: bool  # it has been a keeper since it booted; if not, it may have lost what it once held


class VersionsRequest(Wire, frozen=True, tag=36):
    """Asks for some of what was `RecoverReply`, by (stream, seq). Each comes back as a `VersionsReply`."""

    term: Serial
    frames: tuple[tuple[Serial, Slot], ...]


class VersionsReply(Wire, frozen=True, tag=37):
    choice: FrameVersion


class Superseded(Wire, frozen=True, tag=38):
    """Refuses a `RecoverRequest`: the node follows this higher term."""

    term: Serial
