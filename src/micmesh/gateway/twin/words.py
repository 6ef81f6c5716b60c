"""What a room's two gateways say to each other by wire. Times are Unix seconds on the sender's clock.

Fields go by name and have defaults, so a release may add one and still pair with the release before it.
"""

from msgspec import Struct

from micmesh.archive.summary import Summary
from micmesh.events import Event, SameTalker
from micmesh.gateway.playout.position import Position
from micmesh.orders.ledger import Document
from micmesh.protocol.messages import FrameRecord, ReplicaSet

BEAT_EVERY_S = 0.01


class Place(Struct, frozen=True):
    """All that a stream's next frame depends on."""

    position: Position
    knows_its_talker: bool = False
    leased_frames: int = 0  # so many more may be published, unless the lease is renewed


class Beat(Struct, frozen=True, tag=0):
    """The leader's process runs. A native thread sends it, so that a leader which is only busy is not silent."""

    at: float


class Opening(Struct, frozen=True):
    """What a mirror begins with."""

    links: tuple[SameTalker, ...] = ()
    stalls: tuple[tuple[float, float], ...] = ()  # from and until when the last leader, now the twin, stood still
    was_late_at: float | None = None  # when that one was replaced for its late frames


class Report(Struct, frozen=True, tag=1, omit_defaults=True):
    """What a leader has done since its last report. It leaves before any client gets those events."""

    at: float
    term: int
    epoch: int  # the highest that it has used
    opening: Opening | None = None  # in its first report on this connection
    past: Summary | None = None  # of the archive, at first and whenever a stream has begun or ended there
    orders: tuple[Document, ...] = ()  # the facts that it has not yet sent
    announcement: ReplicaSet | None = None  # if there is a new one
    events: tuple[Event, ...] = ()
    records: tuple[FrameRecord, ...] = ()  # of the frames that it has made
    places: dict[str, Place] = {}  # by open stream
    read_before: float = 0.0  # it has read back the archive's pages up to then
    leased_until: float = 0.0
    radio_at: float = 0.0  # when it last heard anything on the radio
    in_touch_at: float = 0.0  # when it last heard most senders, and its keepers heard it
    lacks_a_proxy: bool = False  # none has been in touch with it for some seconds
    oversleep_s: float = 0.0  # how late its loop has lately been woken
    wants_sound: bool = False  # a frame is due and its radio is silent, so the twin should pass on what it hears
    nodes_listen_from_boot: bool = False  # as the lab's do
    hands_over: bool = False  # it publishes nothing more


class Answer(Struct, frozen=True, tag=2, omit_defaults=True):
    """From a gateway that does not lead."""

    ready_for: int = 0  # the term that it could take over within a frame
    overheard: tuple[bytes, ...] = ()  # datagrams, for a leader that `wants_sound`


Word = Beat | Report | Answer
