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

WITNESSES = 2
COPIES = 2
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

    def after(self, choice: FrameVersion) -> "Position":
        began_at = self.began_at or choice.captured_at
        place = choice.seq + 1, choice.slot + 1, choice.epoch, choice.reference
        return Position(*place, began_at, choice.captured_at, silent=not choice.coded, fragile_end=choice.fragile_end)


@dataclass(slots=True, eq=False)
class Entry:
    """A choice on its way: announced, echoed, published, synced, archived."""

    choice: FrameVersion
    overheard: bool = False  # the keepers have probably heard its audio already
    adopted: bool = False  # a predecessor may have published it, so it can never be revised
    witnesses: set[int] = field(default_factory=set)  # the keepers that have echoed it
    holders: set[int] = field(default_factory=set)  # those that have synced it, and have not fallen silent since
    recalled_from: frozenset[int] = frozenset()  # the nodes that may have held it for a predecessor
    missed_by: set[int] = field(default_factory=set)  # keepers known to lack its latest announcement
    ticket: int = 0  # of that announcement
    announcements: int = 0

    @property
    def is_witnessed(self) -> bool:
        return len(self.witnesses) >= WITNESSES

    @property
    def is_kept(self) -> bool:
        return len(self.holders) >= COPIES


class Withheld(Struct, array_like=True, frozen=True):
    """A gateway's word, given before each publication, on the frames that neither it nor any before it has published.

    Only its very last word is true. A successor that has that word may choose those frames afresh.
    """

    term: int = 0
    from_seq: dict[int, int] = {}  # by stream

    def covers(self, choice: FrameVersion) -> bool:
        return choice.term <= self.term and choice.seq >= self.from_seq.get(choice.stream, math.inf)


def of_frame(blank: FrameVersion, frame: Frame) -> FrameVersion:
    """A head's version."""
    labelled = replace(blank, epoch=frame.epoch, reference=frame.reference, nodes=frame.nodes, borrowed=frame.borrowed)
    return replace(labelled, coded=frame.coded, fragile_end=frame.fragile_end)


def of_signal(choice: FrameVersion, node: int, coded: bytes) -> FrameVersion:
    """In the same place and epoch, a degraded version: one node's own signal."""
    return replace(choice, reference=node, nodes=(node,), borrowed=(), degraded=True, coded=coded, fragile_end=False)


def sealed(choice: FrameVersion) -> FrameVersion:
    """With its digest. Raises ValueError if its audio cannot be decoded."""
    labels = str(choice.stream), choice.seq, choice.epoch, choice.nodes, choice.reference, choice.degraded
    return replace(choice, digest=bytes.fromhex(events.digest(*labels, _audio(choice.coded) or _SILENCE)))


def frame_event(room: str, choice: FrameVersion) -> events.Frame:
    return events.Frame(
        room=room,
        stream=str(choice.stream),
        seq=choice.seq,
        epoch=choice.epoch,
        nodes=choice.nodes,
        borrowed=choice.borrowed,
        reference=choice.reference,
        degraded=choice.degraded,
        lost=not choice.nodes,
        samples=BLOCK,
        digest=choice.digest.hex(),
        captured_at=choice.captured_at,
        emitted_at=choice.emitted_at,
        audio=_audio(choice.coded),
    )


@lru_cache(maxsize=256)
def _audio(coded: bytes) -> bytes:
    return events.to_audio(decode_frame(coded)) if coded else b""
