"""The messages of a check-up, which `micmesh doctor` asks for: tags 100 to 103."""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from micmesh.protocol.messages.wire import Handicap, Wire
from micmesh.protocol.plan import NodeId, Serial

SHORTEST_CHECKUP_S, USUAL_CHECKUP_S, LONGEST_CHECKUP_S = 15, 60, 90
LEAST_LEVEL_DB = -120
MOST_STAMPS = 60  # in one reply
PROBE_PADDING_BYTES, REPLY_PADDING_BYTES = 1200, 800

Count: TypeAlias = Annotated[int, Meta(ge=0, le=10**6)]
ElapsedUs: TypeAlias = Annotated[int, Meta(ge=-(10**10), le=10**10)]  # by a node's clock, since its check-up began
LevelDb: TypeAlias = Annotated[int, Meta(ge=LEAST_LEVEL_DB, le=0)]  # against full scale


class Checkup(Wire, frozen=True, tag=100):
    """The gateway repeats this for as long as a check-up lasts. If it names `heads`, the nodes play a room's load."""

    id: Serial
    heads: tuple[NodeId, ...]
    members: tuple[NodeId, ...]
    asked: tuple[NodeId, ...]  # for their `NodeFacts`
    wants_levels: bool
    is_ending: bool


class Probe(Wire, frozen=True, tag=101):
    """From the gateway to all nodes, which note when it came."""

    number: Count
    padding: bytes = b""


class ProbeReply(Wire, frozen=True, tag=102):
    id: Serial
    life: Count  # another after a restart, when the node has another clock
    number: Count
    sent_us: ElapsedUs
    probes: Count  # that it has heard in all
    stamps: Annotated[tuple[tuple[Count, ElapsedUs], ...], Meta(max_length=MOST_STAMPS)]  # of the new ones, by number
    padding: bytes


class SoundSummary(Struct, array_like=True, frozen=True):
    """All that leaves a node of what it heard in a whole check-up."""

    quiet_db: LevelDb
    loud_db: LevelDb
    peak_db: LevelDb


class NodeFacts(Wire, frozen=True, tag=103):
    id: Serial
    handicap: Handicap  # this and the next four are as in `fitness.Hardware`
    slowness: Annotated[float, Meta(ge=0, le=1e6)]
    on_wifi: bool
    on_battery: bool
    has_microphone: bool
    is_final: bool
    recorded_percent: Annotated[int, Meta(ge=0, le=100)] | None  # of the time, if it could tell
    gaps: Count  # in the samples from its card
    sound: SoundSummary | None
    is_bridged: bool = False
