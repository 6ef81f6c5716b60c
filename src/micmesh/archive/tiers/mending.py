"""Compares the servers' stores, and copies what one lacks straight into it. None of that is stored in NATS."""

from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Mapping
from dataclasses import dataclass, field

from micmesh.archive import texts
from micmesh.archive.pace import patiently
from micmesh.archive.segment import LAST_PAGE, PAGE_S, Label
from micmesh.archive.tiers.objects import CHUNK_BYTES
from micmesh.archive.tiers.requests import (
    Add,
    Block,
    Check,
    CheckOrders,
    Entry,
    KeepOrders,
    Merge,
    Reply,
    Request,
    Survey,
    Sweep,
    has_moved,
)
from micmesh.archive.tiers.slots import (
    PAGES_A_BLOCK,
    SOUNDLESS,
    Erasures,
    counts_of,
    day_of,
    greatest,
    pages_of,
    tag_of,
    time_of,
    time_of_day,
)
from micmesh.archive.tiers.texts import LONGEST_S, hour_of
from micmesh.archive.union import ArchiveUnreachableError, Union, by_name
from micmesh.orders.spans import Moment, Moments

_ERASURES_A_REQUEST = 500


@dataclass(slots=True)
class Tally:
    segments: int = 0
    lacking: set[tuple[str, bytes]] = field(default_factory=set)  # servers, and segments with no good copy there
    lost: int = 0  # segments with no good copy anywhere
    flaws: set[tuple[str, str]] = field(default_factory=set)  # servers, and what is wrong with an object of theirs
    lacked_texts: set[tuple[str, str]] = field(default_factory=set)  # servers, and the keys of texts that others have
    lost_hours: set[int] = field(default_factory=set)  # whose corrections no server can give


async def sweeping(union: Union, time: Moments, servers: set[int]) -> AsyncIterator[None]:
    """Has those servers' movers erase what is gone in that time. One that fails is taken out of the set."""
    if not (asked := union.with_movers(servers)):
        return
    erasures, days = [*Erasures.by(union.verdicts, time)], await union.days()
    for first in range(0, len(erasures), _ERASURES_A_REQUEST):
        replies = dict[int, Reply]()
        async for _ in union.movers.asking(asked, Sweep(erasures[first : first + _ERASURES_A_REQUEST], days), replies):
            yield
        servers -= {*asked} - replies.keys()


async def behind(union: Union, day: int, catalogues: Mapping[int, list[Entry]]) -> dict[int, int]:
    """By server, about how many segments it lacks that others have moved. It reads only catalogues, and no store."""
    found = defaultdict[int, int](int)
    if not (entries := sorted({it for its in catalogues.values() for it in its if it.slot.tag != SOUNDLESS})):
        return found
    counts = await union.counts(day)
    for server in catalogues.keys() & counts.keys():
        own = {it.slot: it.counts for it in catalogues[server]}
        for it in entries:
            for page, owed, held in zip(
                pages_of(it.slot.block), it.counts, own.get(it.slot, counts_of([])), strict=False
            ):
                if owed > held + counts[server].get(page, 0):
                    found[server] += owed - held
    return found


@patiently
async def scrub_day(
    union: Union,
    among: Iterable[int],
    day: int,
    findings: Tally,
    *,
    deep: bool,
    repair: bool,
    pages: tuple[int, int] = (0, LAST_PAGE),
    gives_up: bool = False,
) -> None:
    """`deep` reads every object. Otherwise their names are believed. Raises ArchiveUnreachableError."""
    if not (servers := union.with_movers(among)):
        return
    if repair:
        async for _ in sweeping(union, time_of_day(day), {*servers}):
            pass
    survey = Survey(day, [*(erasures := Erasures.by(union.verdicts, time_of_day(day)))])
    replies, wanted = await union.movers.ask(servers, survey), range(*(it // PAGES_A_BLOCK for it in pages))
    blocks = sorted({it for reply in replies.values() for it in reply.blocks if wanted.start <= it <= wanted.stop})
    if deep and blocks:
        for block in blocks:
            await _ask_all(union, [*replies], Check(block))
        replies = await _ask_all(union, [*replies], survey)
    moved = {it.slot.block for catalogue in (await union.catalogues(day)).values() for it in catalogue}
    extents = {tag_of(take): extent for take, extent in union.orders.ledger.extents.items()}
    for block in blocks:
        held = {server: reply.blocks.get(block, Block()) for server, reply in replies.items()}
        findings.flaws |= {(union.replicas[server].name, flaw) for server, it in held.items() for flaw in it.flaws}
        findings.segments += _owed(held) * (block in moved)
        is_odd = len({frozenset(it.digests) for it in held.values()}) > 1
        is_odd |= any(_may_have_unknown_sound(block, it, extents) for it in held.values())
        if (is_odd and block in moved) or any(it.flaws for it in held.values()):
            await _mend(union, block, held, erasures, findings, repair)
    digests = [it.hours for it in replies.values()]
    for hour in sorted(set[int]().union(*digests)) if deep else texts.uneven(digests):
        if hour_of(pages[0] * PAGE_S - LONGEST_S) <= hour <= hour_of(pages[1] * PAGE_S):
            await _scrub_hour(union, [*replies], hour, findings, repair, gives_up)
    if repair:
        await _ask_all(union, [*replies], survey)
    if failed := {*servers} - replies.keys():
        raise ArchiveUnreachableError(union.movers.explain(failed))


def _may_have_unknown_sound(number: int, block: Block, extents: Mapping[str, Moment]) -> bool:
    """Returns whether any of its pages lies outside its own take's extent. The `extents` are by tag.

    No erasure and no retention would reach that page. A slot of several takes does not say which they are.
    """
    for tag, counts in block.owed.items():
        pages = [page for page, count in zip(pages_of(number), counts, strict=False) if count]
        known = [extents[tag]] if tag in extents else []
        if tag != SOUNDLESS and time_of(pages) - known:
            return True
    return False


async def scrub_orders(union: Union, among: Iterable[int], findings: Tally, *, repair: bool) -> None:
    """Of the stores' copies. Those in NATS are mended at each look. Raises ArchiveUnreachableError."""
    replies = await _ask_all(union, union.with_movers(among), CheckOrders())
    findings.flaws |= {(union.replicas[server].name, flaw) for server, it in replies.items() for flaw in it.flaws}
    if repair:
        await _ask_all(union, [*replies], KeepOrders())


async def _scrub_hour(
    union: Union, servers: list[int], hour: int, findings: Tally, repair: bool, gives_up: bool
) -> None:
    await union.look_if_due()
    reading = await texts.examine(union, servers, hour)
    for server, held in reading.held.items():
        name = union.replicas[server].name
        findings.flaws |= {(name, flaw) for flaw in held.flaws}
        findings.lacked_texts |= {(name, it.key) for it in reading.lacked[server]}
        if any(it.is_gone(union.verdicts) and not it.is_wordless for it in held.texts):
            findings.flaws.add((name, f"text_{hour}_* still has erased words"))
    if reading.is_lost:
        findings.lost_hours.add(hour)
    done = await texts.mend(union, reading, gives_up=gives_up) if repair else {*reading.held}
    if failed := {*servers} - done:
        raise ArchiveUnreachableError(union.movers.explain(failed))


async def _mend(
    union: Union, block: int, held: Mapping[int, Block], erasures: Erasures, findings: Tally, repair: bool
) -> None:
    await union.look_if_due()
    catalogues = await union.catalogues(day_of(block))
    found, due = 0, {server for server, it in held.items() if it.flaws}
    for page in pages_of(block):
        if failed := held.keys() - (listing := await union.listing(page)).keys():
            raise ArchiveUnreachableError(union.movers.explain(failed) or "an archive server stopped answering")
        moved = {server for server, catalogue in catalogues.items() if has_moved(catalogue, page)}
        batches = defaultdict[int, list[tuple[Label, bytes]]](list)
        for name, copies in by_name(listing).items():
            if erasures.is_void(copies[0].label):
                continue
            found += 1
            union.orders.widen(copies[0].label)  # in case every holder has lost that
            owing = held.keys() if any(it.handle.object for it in copies) else held.keys() & moved
            lacking = owing - {it.server for it in copies}
            findings.lacking |= {(union.replicas[server].name, name) for server in lacking}
            if repair and lacking and (segment := await union.fetch_any(copies)):
                segment, due = segment.erased(union.verdicts), due | lacking
                for server in lacking:
                    if sum(len(body) for _, body in batches[server]) + len(segment.body) > CHUNK_BYTES:
                        await _ask_all(union, [server], Add(batches.pop(server)))
                    batches[server].append((segment.label, segment.body))
        for server, batch in batches.items():
            await _ask_all(union, [server], Add(batch))
    findings.lost += max(_owed(held) - found, 0)
    if repair:
        is_whole = found >= _owed(held) and not all(it.flaws for it in held.values())
        await _ask_all(union, sorted(due), Merge(block, is_whole))


def _owed(held: Mapping[int, Block]) -> int:
    """How many segments the block is known to have had."""
    tags = {tag for it in held.values() for tag in it.owed}
    return sum(sum(greatest(it.owed[tag] for it in held.values() if tag in it.owed)) for tag in tags)


async def _ask_all(union: Union, servers: list[int], request: Request) -> dict[int, Reply]:
    if failed := {*servers} - (replies := await union.movers.ask(servers, request)).keys():
        raise ArchiveUnreachableError(union.movers.explain(failed))
    return replies
