"""The messages of the clear signal: tags 80 and 81."""

from typing import Annotated

from msgspec import Meta

from micmesh.protocol.messages.wire import Wire
from micmesh.protocol.plan import Serial, Slot

CLEAR_ACTIVE = 0.2  # from this chance that its talker speaks, a frame has a clear one even if it is itself silent


class ClearWanted(Wire, frozen=True, tag=80):
    """From the gateway, again and again for as long as a client wants the clear signal."""

    frame_bytes: Annotated[int, Meta(ge=0, le=1000)]  # each talker's share of the air; 0 while there is none to spare
    dereverberate: bool  # false while so many talk at once that it would cost the room too much processor time


class ClearFrame(Wire, frozen=True, tag=81):
    """A head's clear version of one frame of a stream. No bytes means silence, and None that the frame serves."""

    stream: Serial
    slot: Slot
    coded: bytes | None
