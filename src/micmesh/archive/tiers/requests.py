"""What a room's clients can ask of a server's mover, and the catalogue by which they know when to."""

from typing import NamedTuple, TypeAlias

import msgspec
from msgspec import Struct

from micmesh.archive.replica import Replica
from micmesh.archive.segment import PAGES_A_DAY, Label
from micmesh.archive.tiers.slots import PAGES_A_BLOCK, Erasure, Slot, counts_of, pages_of
from micmesh.archive.tiers.text_catalogue import Hour
from micmesh.archive.tiers.texts import Text
from micmesh.common import MALFORMED

UNKNOWN = "unknown"  # the tag of the entries that stand in for a damaged catalogue


class Entry(NamedTuple):
    """A server's catalogue has one for each slot of which it keeps something only in its store."""

    slot: Slot
    mask: int  # of the pages for which NATS is not enough
    counts: tuple[int, ...]  # of the segments that the object had in each page, so that its loss is found out


async def read_catalogue(replica: Replica, day: int) -> list[Entry] | None:
    """It is a note in NATS, so it can be read while the store is away. If it is damaged, any page may have moved."""
    if not (packed := await replica.get_note(f"moved.{day}")):
        return None if packed is None else []
    try:
        return _decode_catalogue(packed)
    except MALFORMED:
        blocks = range(day * PAGES_A_DAY // PAGES_A_BLOCK, (day + 1) * PAGES_A_DAY // PAGES_A_BLOCK)
        return [Entry(Slot(block, UNKNOWN), -1, counts_of([])) for block in blocks]


_decode_catalogue = msgspec.msgpack.Decoder(list[Entry]).decode


def pages_in(catalogue: list[Entry]) -> set[int]:
    return {page for it in catalogue for page in pages_of(it.slot.block, it.mask)}


def has_moved(catalogue: list[Entry], page: int) -> bool:
    return page in pages_in([it for it in catalogue if it.slot.block == page // PAGES_A_BLOCK])


class _Request(Struct, tag=True, frozen=True):
    """Each may be made any number of times."""


class Labels(_Request, frozen=True):
    page: int


class Bodies(_Request, frozen=True):
    """Of one segment, and of its neighbours."""

    object: str
    position: int


class Status(_Request, frozen=True):
    pass


class Sweep(_Request, frozen=True):
    """Takes what is gone out of the store and, as far as it can, out of NATS."""

    erasures: list[Erasure]
    days: list[int]  # that any server has, since they may share the store


class Survey(_Request, frozen=True):
    """Holds a day's objects against the catalogue, and against those erasures."""

    day: int
    erasures: list[Erasure]


class Check(_Request, frozen=True):
    """Reads a block's objects whole, so that the next survey knows of any damage."""

    block: int


class Add(_Request, frozen=True):
    """Segments for the store alone. They wait in memory for a `Merge`."""

    segments: list[tuple[Label, bytes]]


class Merge(_Request, frozen=True):
    block: int
    is_whole: bool = False  # it has been given all that it lacked of a store with no flaw, so damaged objects may go


class Move(_Request, frozen=True):
    """Moves a few files, however new."""


class ReadTexts(_Request, frozen=True):
    hour: int


class AddTexts(_Request, frozen=True):
    hour: int
    texts: list[Text]
    settled: Hour | None = None  # see `CataloguedTexts.add`
    seals: list[bytes] = []  # see `Hour`


class KeepOrders(_Request, frozen=True):
    """Merges the orders in NATS with their copies in the store."""


class CheckOrders(_Request, frozen=True):
    """Reads those copies whole."""


class Mend(_Request, frozen=True):
    """Removes a page's copies that are damaged, repeated or unerased. This and the next two are a gateway's."""

    page: int


class MakeStreams(_Request, frozen=True):
    pass


class OverwriteText(_Request, frozen=True):
    """Takes a document's text off the disk, if a later version has replaced it."""

    sequence: int


_OfSound: TypeAlias = Labels | Bodies | Check | Add | Merge | Mend
_OfOrders: TypeAlias = KeepOrders | CheckOrders | OverwriteText
Request: TypeAlias = Status | Sweep | Survey | Move | _OfSound | ReadTexts | AddTexts | _OfOrders | MakeStreams
READS = Labels, Bodies, Status, Check, ReadTexts  # these change nothing, and so need not wait their turn


class Block(Struct):
    """As one server's store has it."""

    digests: set[str] = set()  # of its objects
    owed: dict[str, tuple[int, ...]] = {}  # by tag, how many segments each page should have
    flaws: list[str] = []


class Reply(Struct, omit_defaults=True):
    is_busy: bool = False  # ask again
    problem: str = ""  # why it failed or, for `Status`, why moving does
    labels: list[tuple[str, int, Label]] = []  # with the object and the position
    bodies: dict[int, bytes] = {}  # by position
    blocks: dict[int, Block] = {}
    flawed_days: list[int] = []
    flaws: list[str] = []  # of the orders' copies
    left_bytes: int = 0  # that are yet to move
    texts: list[Text] = []
    hour: Hour = msgspec.field(default_factory=Hour)  # all but those `texts`
    hours: dict[int, str] = {}  # see `CataloguedTexts.survey`
