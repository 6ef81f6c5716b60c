"""From a choice, as the mesh holds it, to the frame that clients and the archive get; and where a stream stands."""

import math
from dataclasses import dataclass, field
from functools import lru_cache

from msgspec import Struct
from msgspec.structs import replace

from micmesh import events
from micmesh.dsp.codec.framing import decode_frame
from micmesh.dsp.primitives.units import BLOCK
from micmesh.protocol.messages import Frame, FrameVersion
from micmesh.protocol.timing import DEADLINE_S

QUORUM = 2
COPIES = 2
_UNKNOWN_PERCENT = 50
_SILENCE = bytes(2 * BLOCK)


class Position(Struct, array_like=True, frozen=True):
    """What the next frame of a stream must follow."""

    seq: int
    slot: int
    epoch: int
    reference: int
    began_at: float = 0.0  # `captured_at` of the first frame and of the last
    reached_at: float = 0.0
    ended: bool = False
    silent: bool = False  # the last frame was
    fragile_end: bool = False  # then the next must be from the same reference
    active_percent: int = _UNKNOWN_PERCENT  # of the last frame

    def after(self, version: FrameVersion) -> "Position":
        began_at = self.began_at or version.captured_at
        place = version.seq + 1, version.slot + 1, version.epoch, version.reference
        return Position(
            *place,
            began_at,
            version.captured_at,
            silent=not version.coded,
            fragile_end=version.fragile_end,
            active_percent=version.active_percent,
        )

    @property
    def expected_active_percent(self) -> int:
        """For a next frame that no head judged. What the last frame said fades in about a second."""
        return _UNKNOWN_PERCENT + int(0.95 * (self.active_percent - _UNKNOWN_PERCENT))


@dataclass(slots=True, eq=False)
class Entry:
    """A choice on its way: announced, echoed, published, synced, archived."""

    version: FrameVersion
    overheard: bool = False  # the keepers have probably heard its audio already
    speculative: bool = False  # not chosen yet, and so not worth sending twice
    adopted: bool = False  # a predecessor may have published it, so it can never be revised
    acked_by: set[int] = field(default_factory=set)  # the keepers that have echoed it
    synced_by: set[int] = field(default_factory=set)  # those that have synced it, and have not fallen silent since
    recalled_from: frozenset[int] = frozenset()  # the nodes that may have held it for a predecessor
    missed_by: set[int] = field(default_factory=set)  # keepers known to lack its latest announcement
    lsn: int = 0  # of that announcement
    transmissions: int = 0
    journal_by_s: float = -math.inf  # until then, it waits for the gateway's own disk

    @property
    def has_quorum(self) -> bool:
        return len(self.acked_by) >= QUORUM

    @property
    def is_durable(self) -> bool:
        return len(self.synced_by) >= COPIES


def of_frame(blank: FrameVersion, frame: Frame) -> FrameVersion:
    """A head's version."""
    labelled = replace(blank, epoch=frame.epoch, reference=frame.reference, nodes=frame.nodes, borrowed=frame.borrowed)
    return replace(labelled, coded=frame.coded, fragile_end=frame.fragile_end, active_percent=frame.active_percent)


def of_signal(version: FrameVersion, node: int, coded: bytes) -> FrameVersion:
    """In the same place and epoch, a degraded version: one node's own signal."""
    return replace(version, reference=node, nodes=(node,), borrowed=(), degraded=True, coded=coded, fragile_end=False)


def with_digest(version: FrameVersion) -> FrameVersion:
    """With its digest. Raises ValueError if its audio cannot be decoded."""
    labels = str(version.stream), version.seq, version.epoch, version.nodes, version.reference, version.degraded
    return replace(version, digest=bytes.fromhex(events.digest(*labels, _audio(version.coded) or _SILENCE)))


def frame_event(room: str, version: FrameVersion) -> events.Frame:
    return events.Frame(
        room=room,
        stream=str(version.stream),
        seq=version.seq,
        epoch=version.epoch,
        nodes=version.nodes,
        borrowed=version.borrowed,
        reference=version.reference,
        degraded=version.degraded,
        lost=not version.nodes,
        samples=BLOCK,
        digest=version.digest.hex(),
        captured_at=version.captured_at,
        emitted_at=version.emitted_at,
        audio=_audio(version.coded),
        active=version.active_percent / 100,
    )


@lru_cache(maxsize=256)
def _audio(coded: bytes) -> bytes:
    return events.to_audio(decode_frame(coded)) if coded else b""


def as_sent(event: events.Event, now: float) -> events.Event:
    """The event as it leaves for a client at that Unix time."""
    is_late = isinstance(event, events.Frame) and now - event.captured_at > DEADLINE_S
    return replace(event, late=True) if is_late else event
