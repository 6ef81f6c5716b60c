"""The messages by which a gateway reads the nodes' logs of the plans that it missed: tags 28 and 77."""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from micmesh.protocol.messages.audio import UnixSeconds
from micmesh.protocol.messages.wire import Wire
from micmesh.protocol.plan import NodeId, PastSlot, ScoreDb, Serial

SEGMENT_SLOTS = 512  # a node files its audio and its log in segments of this length
UNJUDGED = 255  # in `Activity`

BestNodes: TypeAlias = Annotated[tuple[NodeId, ...], Meta(min_length=1, max_length=3)]


class Stay(Struct, array_like=True, frozen=True):
    """Some slots in which the plans gave a stream one reference and one head. It is a stored format too."""

    stream: Serial
    first_slot: PastSlot
    stop_slot: PastSlot
    nodes: BestNodes  # best first
    head: NodeId | None
    score_db: ScoreDb | None  # see `Plan.scores_db`
    lead_slots: Serial  # its talker's first words were so long before `first_slot`
    is_begun: bool = False  # a gateway has announced that it has the stream in hand
    has_ended: bool = False  # a plan ended the stream at `stop_slot`


class Activity(Struct, array_like=True, frozen=True):
    """A head's `Frame.active_percent` for some slots in a row, or `UNJUDGED`. It is a stored format too."""

    stream: Serial
    first_slot: PastSlot
    percents: Annotated[bytes, Meta(max_length=SEGMENT_SLOTS)]


class LogRequest(Wire, frozen=True, tag=77):
    """Asks a node for the next page of its log."""

    from_slot: PastSlot
    date_s: UnixSeconds  # as in `SignalsRequest`


class LogPage(Wire, frozen=True, tag=28):
    """All that a node has logged of the slots from `from_slot` to `stop_slot`, and perhaps a little more."""

    from_slot: PastSlot  # of the request
    stop_slot: PastSlot
    stays: tuple[Stay, ...]
    activity: tuple[Activity, ...]
