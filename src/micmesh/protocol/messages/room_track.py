"""The messages by which a gateway fetches the room track: tags 44 to 47."""

from typing import Annotated

from msgspec import Meta

from micmesh.protocol.messages.audio import UnixSeconds
from micmesh.protocol.messages.wire import Wire
from micmesh.protocol.plan import PastSlot

PIECE_SLOTS = 4  # the track keeps to one microphone for at least so long. A piece begins at a multiple of it.
PAGE_PIECES = 8  # in one `Loudness`
MOST_FRAMES_ASKED = 8
MOST_LACKING_SLOTS = 512

# What a `Loudness` says of a piece.
NOT_RECORDED = 0
AWAITED = 1  # a sound card or a bridge may yet deliver it
PARTLY_RECORDED = 2
AT_THE_FLOOR = 3  # and one more for each dB over the node's noise floor


class LoudnessRequest(Wire, frozen=True, tag=44):
    """Asks every node how loud a page of pieces was, for a gateway that missed their sketches."""

    first_slot: PastSlot
    date_s: UnixSeconds | None = None  # as in `SignalsRequest`


class Loudness(Wire, frozen=True, tag=45):
    first_slot: PastSlot
    pieces: Annotated[bytes, Meta(min_length=PAGE_PIECES, max_length=PAGE_PIECES)]
    lacking_slots: Annotated[int, Meta(ge=0, le=MOST_LACKING_SLOTS)] = 0  # it has recorded none of so many from there


class RoomSoundRequest(Wire, frozen=True, tag=46):
    """Asks one node for what its first microphone recorded during consecutive frames."""

    first_slot: PastSlot
    count: Annotated[int, Meta(ge=1, le=MOST_FRAMES_ASKED)]
    date_s: UnixSeconds | None = None  # as in `SignalsRequest`


class RoomSound(Wire, frozen=True, tag=47):
    """As many of those frames as fit a datagram. No bytes stand for one that the node has not recorded."""

    first_slot: PastSlot
    frames: Annotated[tuple[bytes, ...], Meta(max_length=MOST_FRAMES_ASKED)]
