"""The messages that keep room time: tags 0 to 9.

They tell the *count*, which runs at the founder's rate. Room time is that count with a `RateCorrection` laid over it.
"""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from micmesh.protocol.messages.wire import Wire
from micmesh.protocol.plan import Serial

MOST_CRYSTAL_PPM = 2000

CountSeconds: TypeAlias = Annotated[float, Meta(ge=0, le=1e10)]
Microseconds: TypeAlias = Annotated[int, Meta(ge=0, le=10**6)]
CrystalPpm: TypeAlias = Annotated[int, Meta(ge=-MOST_CRYSTAL_PPM, le=MOST_CRYSTAL_PPM)]


class RateCorrection(Struct, array_like=True, frozen=True):
    """From this count on, room time runs so much faster than the count."""

    from_s: Annotated[int, Meta(ge=0, le=10**10)]
    ppm: CrystalPpm


class Beacon(Wire, frozen=True, tag=0):
    """The time source's count as it sent this."""

    count_s: CountSeconds
    founding: Annotated[int, Meta(ge=0, lt=2**32)]  # drawn by whoever began this count of time
    doubt_ppb: Annotated[int, Meta(ge=0, le=10**9)]  # how far its rate may be from the founder's; the least prevails
    delay_us: Microseconds | None  # the radio's least delay, once round trips have shown it
    pace: RateCorrection | None = None


class Echo(Wire, frozen=True, tag=1):
    """The quickest recent beacon, sent back with the time for which it was held added: a round trip."""

    count_s: CountSeconds
    unsure: bool  # asks for dense beacons
    drift_ppm: CrystalPpm = 0  # of the sender's crystal, against the count


class TimeRequest(Wire, frozen=True, tag=2):
    """Any beacon may be a recording, so a station takes up a count of time only from an answer to this."""

    challenge: Serial


class TimeReply(Wire, frozen=True, tag=3):
    challenge: Serial
    arrived_s: CountSeconds  # of the question
    beacon: Beacon
