"""Every kind of fact. A fact is never taken back, so two holders' facts merge by union, in any order.

Some kinds have a `slot`, of which a holder keeps one fact: the `joined` of all that it has seen. Each fact belongs to
one document, which is its meeting's unless the field says otherwise.
"""

import hashlib
import math
from collections.abc import Hashable
from functools import lru_cache
from typing import Annotated, Any, ClassVar, Literal, Self, TypeAlias

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from micmesh.events import STREAM_ID

ROOM = ""  # the document for what belongs to no meeting
TOKENS = "tokens-"  # and one hex digit: the documents of the venue's tokens, which every room has

Name: TypeAlias = Annotated[str, Meta(pattern=r"^[a-z0-9-]{0,40}\Z")]  # of a document, a giver, a fact, a label, a take
Count: TypeAlias = Annotated[int, Meta(ge=0, lt=2**62)]
Seconds: TypeAlias = Annotated[float, Meta(ge=0, le=2**40)]
Place: TypeAlias = Annotated[float, Meta(ge=-(2**40), le=2**40)]  # on one term's clock
Spans: TypeAlias = tuple[tuple[Place, Place], ...]
Within: TypeAlias = tuple[Name, Place, Place]  # a span of one take
Why: TypeAlias = Literal["deleted", "expired"]

FIRST, LAST = -(2.0**40), 2.0**40  # places before and after all sound


class _Fact(Struct, frozen=True, array_like=True, cache_hash=True):
    meeting: Name

    is_timed: ClassVar[bool] = False  # its holders count its age

    @property
    def id(self) -> str:
        return id_of(self)

    @property
    def slot(self) -> Hashable:
        return self.id

    @property
    def precedence(self) -> Any:
        return 0

    def joined(self, other: Self) -> Self:
        return max(self, other, key=lambda it: (it.precedence, it.id))


class _Order(_Fact, frozen=True):
    """What a person has asked for, or a rule that they set."""

    giver: Name  # one start of one proxy or gateway
    number: Count  # of that giver's orders
    seen: tuple[tuple[Name, Count], ...]  # a version vector: the last order of each giver that it knew in this meeting
    date: Seconds  # by its giver's clock. It is shown, and may withhold, but destroys nothing.

    is_timed: ClassVar[bool] = True

    def has_seen(self, other: "_Order") -> bool:
        return any(giver == other.giver and number >= other.number for giver, number in self.seen)


class Listen(_Order, frozen=True, tag=1):
    """An opening or an unmute."""

    label: Name
    rank: Count  # above all that its giver knew in the room; 0 if it stands in for a lost order, or only repeats one
    retention_s: Seconds | None  # of the meeting, from its close; None keeps it for ever
    for_s: Seconds | None  # what was left of the meeting's hours
    seal: bytes = b""  # shows a proxy that a proxy gave it
    rivals: Count | None = None  # how many of `Ledger.rivals_below` its giver knew


class Stop(_Order, frozen=True, tag=2):
    """A mute or a close. It ends each `Listen` of its meeting that has not seen it."""

    closes: bool
    is_presumed: bool = False  # nobody asked for it just then, so it withholds and never destroys
    by_hours: bool = False  # the meeting's had passed


class Forget(_Order, frozen=True, tag=3):
    """The erasure of a talker. It withholds the meeting's past, until a search has found when they spoke."""

    plans: tuple[Count, ...]  # the plan ids of their streams
    moment_of: Name = ""  # an earlier `Forget`, if it reaches only as far as that
    within: Within | None = None  # a doubt's span; or `FIRST` to `LAST`, for only the takes with that take's label

    @property
    def is_a_verdict(self) -> bool:
        return self.within is not None and self.within[1:] != (FIRST, LAST)


class Delete(_Order, frozen=True, tag=4):
    """It destroys the `Listen`s that it has seen, up to the close, and all the meeting's text."""

    why: Why = "deleted"


class Floor(_Fact, frozen=True, tag=5):
    """That order was given no earlier than this place."""

    order: Name
    term: Count
    at: Place

    @property
    def slot(self) -> Hashable:
        return "floor", self.order, self.term

    @property
    def precedence(self) -> float:
        return self.at


class Ceiling(_Fact, frozen=True, tag=6):
    """That order was given no later than this place."""

    order: Name
    term: Count
    at: Place

    @property
    def slot(self) -> Hashable:
        return "ceiling", self.order, self.term

    @property
    def precedence(self) -> float:
        return -self.at


class Clock(_Fact, frozen=True, tag=7):
    """A reading of a term's clock. With this fact's age, anybody knows a place that the clock has reached."""

    term: Count
    at: Place
    true_from: Place  # it dates earlier sound by counting back across a power cut, which may be wrong by any amount
    in_step_with: Count = 0  # the term before, if the nodes have borne out that the two clocks agree

    is_timed: ClassVar[bool] = True

    @property
    def slot(self) -> Hashable:
        return "clock", self.term

    @property
    def precedence(self) -> float:
        return self.at


class Placement(_Fact, frozen=True, tag=8):
    """Where a gateway has put a `Listen` in one of its takes.

    If that take has another label, the gateway had missed the order, and the take is this `Listen`'s from `start` on.
    """

    take: Name
    listen: Name  # its label
    start: Place
    stop: Place  # `LAST` while it listens
    reach: Place  # the take has no sound beyond it
    version: Count = 0

    @property
    def slot(self) -> Hashable:
        return "placement", self.take, self.listen

    @property
    def precedence(self) -> int:
        return self.version


class Extent(_Fact, frozen=True, tag=9):
    """The archive has no frame of the take outside this. Whoever stores one widens it first."""

    take: Name
    first: Place
    last: Place

    is_timed: ClassVar[bool] = True

    @property
    def slot(self) -> Hashable:
        return "extent", self.take

    def joined(self, other: Self) -> Self:
        return replace(self, first=min(self.first, other.first), last=max(self.last, other.last))


class Erase(_Fact, frozen=True, tag=10):
    """It destroys each frame of the take that has a sample in these spans."""

    take: Name
    spans: Spans
    only: Annotated[str, Meta(max_length=64)] = ""  # a stream's id, or a plan id and `-*`; by default all streams
    why: Why = "deleted"
    speech_of: Name = ""  # the `Forget` whose talker spoke in them


class Withhold(_Fact, frozen=True, tag=11):
    """As `Erase`, where that would not be sure. A person decides."""

    take: Name
    spans: Spans
    reason: Literal["voice", "clock", "place", "older"]  # see `doubts.py`
    only: Annotated[str, Meta(max_length=64)] = ""


class Suspect(_Fact, frozen=True, tag=12):
    """That plan id's streams may be the talker's whom the `Forget` names. A person decides."""

    order: Name
    plan: Count


class Release(_Fact, frozen=True, tag=13):
    """The fact whose id is `cause` withholds these places no more: a search has cleared them, or a person has."""

    cause: Name
    take: Name
    spans: Spans


class Voice(_Fact, frozen=True, tag=14):
    """A stream of the meeting, and its talker's number."""

    stream: Annotated[str, Meta(pattern=STREAM_ID)]
    began_at: Place
    number: Count
    version: Count = 0

    @property
    def slot(self) -> Hashable:
        return "voice", self.stream

    @property
    def precedence(self) -> tuple[int, int]:
        return self.version, -self.number


class Link(_Fact, frozen=True, tag=15):
    """The talker of one plan id becomes the talker of another."""

    plan: Count
    into: Count
    merge: Count = 0  # counts the staff's merges. It is 0 if the mesh went by the voice, which can be wrong.


class Note(_Fact, frozen=True, tag=16):
    """Text that only proxies can read or write: a title, a name, a code, a token.

    The last writer wins. But those of version 0 are all kept, so that nothing can take their place.
    """

    key: Annotated[str, Meta(max_length=64)]
    version: Count
    sealed: Annotated[bytes, Meta(max_length=4096)]

    @property
    def slot(self) -> Hashable:
        return ("note", self.key) if self.version else self.id

    @property
    def precedence(self) -> int:
        return self.version


class Retention(_Fact, frozen=True, tag=17):
    """For how long a meeting is kept after all or, in the document `ROOM`, the room's sound. The last writer wins."""

    version: Count
    seconds: Seconds | None

    @property
    def slot(self) -> Hashable:
        return "retention"

    @property
    def precedence(self) -> tuple[int, float]:
        return self.version, math.inf if self.seconds is None else self.seconds


class Mark(_Fact, frozen=True, tag=18):
    """All of the take before `until` had been said when this was written. So it is at least as old as this fact."""

    take: Name
    until: Place

    is_timed: ClassVar[bool] = True


class Horizon(_Fact, frozen=True, tag=19):
    """The room's retention has destroyed the frames of the take that begin before `until`."""

    take: Name
    until: Place

    @property
    def slot(self) -> Hashable:
        return "horizon", self.take

    @property
    def precedence(self) -> float:
        return self.until


class Unheard(_Fact, frozen=True, tag=20):
    """Between these places the room listened at moments of which no sound could be had."""

    term: Count
    first: Place
    last: Place

    @property
    def slot(self) -> Hashable:
        return "unheard", self.term, self.first // 2  # a gap that grows stays one fact

    def joined(self, other: Self) -> Self:
        return replace(self, first=min(self.first, other.first), last=max(self.last, other.last))


class Unfetched(_Fact, frozen=True, tag=21):
    """Only 0.4.1 wrote this: speech from that place on may be in no stream. `Settled` has taken its place."""

    term: Count
    version: Count
    at: Place

    @property
    def slot(self) -> Hashable:
        return "unfetched"

    @property
    def precedence(self) -> tuple[int, int]:
        return self.term, self.version


class Settled(_Fact, frozen=True, tag=30):
    """A tracker has looked at these slots, and all the speech that it found is published, erased or named as lost.

    Each leader's includes its predecessors', back to the oldest sound that nodes can have.
    """

    term: Count
    version: Count
    time_base: Count
    date: Place  # of that time base's slot 0
    slots: Spans

    @property
    def slot(self) -> Hashable:
        return "settled"

    @property
    def precedence(self) -> tuple[int, int]:
        return self.term, self.version


Order: TypeAlias = Listen | Stop | Forget | Delete
OfATake: TypeAlias = Placement | Extent | Erase | Withhold | Release | Mark | Horizon
OfTheRecord: TypeAlias = Unheard | Unfetched | Settled
Fact: TypeAlias = Order | OfATake | OfTheRecord | Floor | Ceiling | Clock | Suspect | Voice | Link | Note | Retention

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Fact).decode


def as_it_travels(fact: Fact) -> Fact:
    """So that it has the same id at every holder. Raises msgspec.ValidationError if no other would take it."""
    travelled: Fact = _decode(_encode(fact))
    return travelled


def is_text(fact: Fact) -> bool:
    """A note that can be replaced or erased: a title, a name, a code."""
    return isinstance(fact, Note) and fact.version > 0


def bounded(at: float) -> float:
    return min(max(float(at), FIRST), LAST)


@lru_cache(2**16)
def id_of(fact: _Fact) -> str:
    return hashlib.blake2b(_encode(fact), digest_size=8).hexdigest()
