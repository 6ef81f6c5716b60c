"""Carries the purses from a gateway to its successor, in its announcements.

There is a byte for each live stream, in the announcement's order: 0 if its purse is shut, and else its balance, in
steps of 0.75 dB and rounded down. Version 4 neither sends the bytes nor hands them on. A successor then begins with
empty purses, which ends a stream sooner than need be, and never later.
"""

import math

from micmesh.dsp.purse import EMPTY, SHUT, Purse
from micmesh.events import plan_id_of
from micmesh.gateway.playout.playouts import Playouts
from micmesh.protocol.messages import Progress, ReplicaSet

_STEPS_AN_OCTAVE = 4
_LARGEST_BYTE = 255


def packed(progress: Progress, playouts: Playouts) -> bytes:
    """Returns the purses of the live streams which that progress names."""
    live = map(playouts.current, _live_plan_ids(progress))
    return bytes(_byte_of(playout.published.purse if playout else EMPTY) for playout in live)


def unpacked(announcement: ReplicaSet) -> dict[int, Purse]:
    """Returns the purses by plan id."""
    return dict(zip(_live_plan_ids(announcement.progress), map(_purse_of, announcement.purses), strict=False))


def _live_plan_ids(progress: Progress) -> list[int]:
    """A stream with a shut purse has no frame yet, so it is among those that are owed."""
    frontiers = *progress.frontiers, *progress.owed
    return [plan_id_of(frontier.stream) for frontier in frontiers if frontier.is_open and frontier.stop_slot is None]


def _byte_of(purse: Purse) -> int:
    if purse.is_shut:
        return 0
    return min(1 + int(_STEPS_AN_OCTAVE * math.log2(1 + purse.balance)), _LARGEST_BYTE)


def _purse_of(byte: int) -> Purse:
    return Purse(2 ** ((byte - 1) / _STEPS_AN_OCTAVE) - 1) if byte else SHUT
