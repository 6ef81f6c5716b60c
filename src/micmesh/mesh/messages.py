"""All that stations say to each other, and the topics that they say it on."""

from enum import IntEnum
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from micmesh.mesh.plan import GATEWAY_ID, NodeId, Plan, Serial, Slot

MAX_THRIFT = 5  # how far senders can be told to cut their rates, to fit a shrunken channel
MOST_CRYSTAL_PPM = 2000


class Topic(IntEnum):
    NEWS = 0  # a plan that has just changed: worth waking for
    HEARTBEATS = 1
    TIME = 2
    SKETCHES = 3
    FRAMES = 4
    CHOICES = 5
    REPORTS = 6
    SIGNATURES = 7
    RECEIPTS = 8  # echoes from keepers, who need not hear each other's
    DENSE_TIME = 9  # the beacons that only a station unsure of its rate has a use for


def signal_topic(node: int) -> int:
    return 1024 + node


def inbox_topic(station: int) -> int:
    return 2048 + station


class Wire(Struct, array_like=True, frozen=True):
    """A message is a MessagePack array that starts with its tag."""


RoomSeconds: TypeAlias = Annotated[float, Meta(ge=0, le=1e10)]
Microseconds: TypeAlias = Annotated[int, Meta(ge=0, le=10**6)]
UnixSeconds: TypeAlias = Annotated[float, Meta(ge=-1e10, le=1e10)]
Ppm: TypeAlias = Annotated[int, Meta(ge=-(10**6), le=10**6)]
CrystalPpm: TypeAlias = Annotated[int, Meta(ge=-MOST_CRYSTAL_PPM, le=MOST_CRYSTAL_PPM)]
Kbps: TypeAlias = Annotated[int, Meta(ge=0, le=10**7)]
Place: TypeAlias = Annotated[int, Meta(ge=-100, le=100)]


# Time: tags 0 to 9.


class Pace(Struct, array_like=True, frozen=True):
    """From this count on, room time runs so much faster than the count."""

    from_s: Annotated[int, Meta(ge=0, le=10**10)]
    ppm: CrystalPpm


class Beacon(Wire, frozen=True, tag=0):
    """The time source's count as it sent this. That is room time, but for the pace."""

    room_s: RoomSeconds
    founding: Annotated[int, Meta(ge=0, lt=2**32)]  # drawn by whoever began this count of time
    doubt_ppb: Annotated[int, Meta(ge=0, le=10**9)]  # how far its rate may be from the founder's; the least prevails
    delay_us: Microseconds | None  # the radio's least delay, once round trips have shown it
    pace: Pace | None = None


class Echo(Wire, frozen=True, tag=1):
    """The quickest recent beacon, sent back with the time for which it was held added: a round trip."""

    room_s: RoomSeconds
    unsure: bool  # asks for dense beacons
    drift_ppm: CrystalPpm = 0  # of the sender's crystal, against the count


class TimeWanted(Wire, frozen=True, tag=2):
    """Any beacon may be a recording, so a station takes up a count of time only from an answer to this."""

    challenge: Serial


class TimeGiven(Wire, frozen=True, tag=3):
    challenge: Serial
    arrived_s: RoomSeconds  # of the question
    beacon: Beacon


# Groups: tags 10 to 19.


class Heartbeat(Wire, frozen=True, tag=10):
    """The coordinator's newest plan, and how many nodes follow it: after a partition the larger side prevails."""

    plan: Plan
    following: Annotated[int, Meta(ge=0, le=GATEWAY_ID + 1)]
    thrift: Annotated[int, Meta(ge=0, le=MAX_THRIFT)] = 0
    # Streams whose talker may be speaking elsewhere: now (None), or whenever the other stream's talker seems to be.
    doubts: tuple[tuple[Serial, Serial | None], ...] = ()


class Sketches(Wire, frozen=True, tag=11):
    """One node's sketches of consecutive slots. They also tell the coordinator that the node is alive."""

    first_slot: Slot
    sketches: tuple[bytes, ...]
    follows: NodeId | None
    drift_ppm: Ppm
    sent_kbps: Kbps
    steady: bool = True  # see `Timekeeper.steady`


class Signature(Wire, frozen=True, tag=12):
    """How to know a stream's talker again, for whoever coordinates next."""

    stream: Serial
    signature: bytes


class Ready(Wire, frozen=True, tag=13):
    """An understudy has learned enough to head this stream."""

    stream: Serial


class Closed(Wire, frozen=True, tag=14):
    """The gateway has ended this stream for good, so a plan that still has it must give its talker a new one."""

    stream: Serial


class Outdated(Wire, frozen=True, tag=15):
    """Tells a coordinator of a plan above its own, which it must outbid before the sender can follow it."""

    plan: Plan


class NodeHealth(Struct, array_like=True, frozen=True):
    node: NodeId
    alive: bool
    faulty: bool
    drift_ppm: Ppm
    x: Place  # on a map drawn from coherence alone
    y: Place


class Census(Wire, frozen=True, tag=16):
    """What the coordinator knows of some of the nodes, for people to look at, and the air that all of them use."""

    nodes: tuple[NodeHealth, ...]
    nodes_kbps: Kbps


class SignaturesWanted(Wire, frozen=True, tag=17):
    """A coordinator has inherited these streams but never heard their signatures, having only just started."""

    streams: tuple[Serial, ...]


class Hunger(IntEnum):
    SLOW = 1
    LOSING_FRAMES = 2
    RESTING = 3


class Starved(Wire, frozen=True, tag=19):
    """A head is kept waiting for a processor."""

    hunger: Hunger


# Sound: tags 20 to 29.


class Signal(Wire, frozen=True, tag=20):
    """One coded block from one node. A fused one is a blend of its microphones, and so no use as a fallback."""

    slot: Slot
    coded: bytes
    fused: bool = False
    fine: bool = False  # neither its coding noise nor its clock's slew would matter, even in a plain frame
    repeated: bool = False  # so its time of arrival says nothing about the channel
    smeared: bool = False  # see `codec.smears`: it is no use as a fallback either


class Excerpt(Wire, frozen=True, tag=25):
    """What a node's first microphone recorded during the frame of a slot, for a gateway that missed it."""

    slot: Slot
    coded: bytes


class Frame(Wire, frozen=True, tag=21):
    """A head's version of one frame of a stream. No bytes means silence."""

    stream: Serial
    slot: Slot
    epoch: Serial
    reference: NodeId
    nodes: tuple[NodeId, ...]
    borrowed: tuple[NodeId, ...]
    coded: bytes
    fragile_start: bool = False  # it keeps the 1 dB promise only if the frame before is from the same microphone
    fragile_end: bool = False  # and likewise the frame after
    faint: bool = False  # it would break that promise by being rounded to 16 bits


class SignalsWanted(Wire, frozen=True, tag=22):
    """Asks a node for its recent audio. A head gets each `Signal` again; the gateway gets an `Excerpt`."""

    slots: tuple[Slot, ...]


LONGEST_GAP_SLOTS = 256


class Unrecorded(Wire, frozen=True, tag=23):
    """A wanted slot that this node never recorded or has let go, and as many past ones after it as it also lacks."""

    first: Slot
    count: Annotated[int, Meta(ge=1, le=LONGEST_GAP_SLOTS)]


class FrameWanted(Wire, frozen=True, tag=24):
    """Asks a head to send a frame again, if it has made it."""

    stream: Serial
    slot: Slot


# Choosing and keeping: tags 30 to 49.


class Choice(Struct, array_like=True, frozen=True, gc=False):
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


class Muster(Wire, frozen=True, tag=30):
    """Names the keepers. Every node remembers the newest, to tell the next gateway whom it must hear from."""

    term: Serial
    number: Serial
    keepers: tuple[NodeId, ...]
    former: tuple[NodeId, ...]  # no longer keepers, but they hold choices that the keepers may not have yet
    references: tuple[NodeId, ...]  # whose signals the keepers overhear, since they are the likeliest fallbacks
    release_before: UnixSeconds  # choices emitted before this Unix time have long been on every archive server
    wants_air: bool = False  # it has more to fetch than the spare air will carry


class Chosen(Wire, frozen=True, tag=31):
    """Choices, each with 0, or with the `records.mark` of audio that is left out since the keepers overheard it.

    A choice with no digest stands for whichever head's frame they overheard for its stream, slot and epoch.
    Every keeper answers, so one with no choices asks for lost echoes again.
    """

    term: Serial
    last_ticket: Serial
    choices: tuple[tuple[Choice, int], ...]


class Held(Wire, frozen=True, tag=32):
    """A keeper's echo: of the tickets that it has heard of, it holds `newest - i` for each bit i of `mask`."""

    term: Serial
    newest: Serial
    mask: Serial


class Kept(Wire, frozen=True, tag=33):
    """As `Held`, but synced to disk; the mask is little-endian. It also says that no copy has been lost since."""

    term: Serial
    newest: Serial
    mask: bytes
    takes_more: bool  # false if its disk is full, failing or stuck


class Recall(Wire, frozen=True, tag=34):
    """A new gateway shuts out those of lower terms, and asks for the choices that the archive lacks."""

    term: Serial
    archived: dict[Serial, Slot]  # how many frames of each stream
    after: tuple[Serial, Slot] | None = None  # the (stream, seq) that this node's last page ended with
    excused: tuple[NodeId, ...] = ()  # have answered already


class Recalled(Wire, frozen=True, tag=35):
    """One page of what a node holds, in order. It will follow no term below `term`."""

    term: Serial
    after: tuple[Serial, Slot] | None  # as it was asked
    muster: Muster | None
    versions: tuple[tuple[Serial, Slot, Serial, Serial], ...]  # stream, seq, term, ticket
    more: bool
    has_kept: bool  # it has been a keeper since it booted; if not, it may have lost what it once held


class ChoicesWanted(Wire, frozen=True, tag=36):
    """Asks for some of what was `Recalled`, by (stream, seq). Each comes back as a `Retrieved`."""

    term: Serial
    frames: tuple[tuple[Serial, Slot], ...]


class Retrieved(Wire, frozen=True, tag=37):
    choice: Choice


class Superseded(Wire, frozen=True, tag=38):
    """Refuses a `Recall`: the node follows this higher term."""

    term: Serial


Message: TypeAlias = (
    Beacon
    | Echo
    | TimeWanted
    | TimeGiven
    | Heartbeat
    | Outdated
    | Census
    | Sketches
    | Signature
    | SignaturesWanted
    | Ready
    | Starved
    | Closed
    | Signal
    | Excerpt
    | Frame
    | SignalsWanted
    | Unrecorded
    | FrameWanted
    | Muster
    | Chosen
    | Held
    | Kept
    | Recall
    | Recalled
    | ChoicesWanted
    | Retrieved
    | Superseded
)
