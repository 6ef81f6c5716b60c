"""The messages that keep room time: tags 0 to 9.

They tell the *count*, at the first time master's rate. Room time is that count with a `RateCorrection` laid over it.
"""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from micmesh.protocol.messages.wire import Handicap, Wire
from micmesh.protocol.plan import Serial

MOST_CRYSTAL_PPM = 2000
MOST_HOLD_MS = 700  # after any longer silence a master is replaced

CountSeconds: TypeAlias = Annotated[float, Meta(ge=0, le=1e10)]
Microseconds: TypeAlias = Annotated[int, Meta(ge=0, le=10**6)]
CrystalPpm: TypeAlias = Annotated[int, Meta(ge=-MOST_CRYSTAL_PPM, le=MOST_CRYSTAL_PPM)]
HoldMs: TypeAlias = Annotated[int, Meta(ge=0, le=MOST_HOLD_MS)]


class RateCorrection(Struct, array_like=True, frozen=True):
    """From this count on, room time runs so much faster than the count."""

    from_s: Annotated[int, Meta(ge=0, le=10**10)]
    ppm: CrystalPpm


class _Followed(Wire, frozen=True, kw_only=True):
    """Its field comes last in every kind of beacon, so that a station of another version can still read the rest."""

    followers: Annotated[int, Meta(ge=0, le=2**16)] = 0  # that its master has lastingly had; the most prevail


class Beacon(_Followed, frozen=True, tag=0):
    """The time master's count as it sent this."""

    count_s: CountSeconds
    time_base: Annotated[int, Meta(ge=0, lt=2**32)]  # a random name for this count, drawn by its first master
    rate_std_ppb: Annotated[int, Meta(ge=0, le=10**9)]  # of its rate against the first master's. See `Claim`.
    delay_us: Microseconds | None  # the radio's least delay, once round trips have shown it
    correction: RateCorrection | None = None


class HeldBeacon(Beacon, frozen=True, tag=8):
    """While followers report that the access point holds multicast back. See `timesync.hold`."""

    hold_ms: HoldMs = 0


class Echo(Wire, frozen=True, tag=1):
    """The quickest recent beacon, sent back with the time for which it was held added: a round trip."""

    count_s: CountSeconds
    unsure: bool  # asks for dense beacons
    drift_ppm: CrystalPpm = 0  # of the sender's crystal, against the count


class CoastingEcho(Echo, frozen=True, tag=6):
    """From a follower whose beacons come later than the radio's delay explains: by a queue, or a halt of the master."""

    ahead_us: Microseconds = 0  # of its own count, over the echoed one


class HeldEcho(Echo, frozen=True, tag=7):
    """From a follower whose beacons come in clumps."""

    hold_ms: HoldMs = 0  # from one to the next


class TimeRequest(Wire, frozen=True, tag=2):
    """Any beacon may be a recording, so a station takes up a time base only from an answer to this."""

    challenge: Serial
    handicap: Handicap = 0
    is_first: bool = False  # the asker has had no room time since it booted, and so has heard no earlier plan


class TimeReply(Wire, frozen=True, tag=3):
    challenge: Serial
    arrived_s: CountSeconds  # of the question
    beacon: Beacon | HeldBeacon


class DateRequest(Wire, frozen=True, tag=4):
    """Asks the leading gateway for its Unix time. See `dating.py`."""

    challenge: Annotated[int, Meta(ge=0, lt=2**56)]


class DateReply(Wire, frozen=True, tag=5):
    challenge: Annotated[int, Meta(ge=0, lt=2**56)]
    unix_s: Annotated[float, Meta(ge=0, le=2**40)]  # when the question came
