"""Makes every server hold each segment of a page once, intact, and without the frames that have been deleted.

Catching a server up, erasing and scrubbing are this same work, on different pages. It is all within NATS, and gives
a server nothing back of a page that it has moved. `tiers/mending.py` is for the stores.
A gateway can remove no copy, so it adds what is lacking and leaves the rest to each server's mover.
"""

from collections import Counter
from collections.abc import AsyncIterator, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cache
from itertools import groupby
from typing import Literal, TypeAlias

from micmesh.archive.replica import Handle
from micmesh.archive.segment import Label, Segment
from micmesh.archive.tiers.requests import Mend
from micmesh.archive.tiers.slots import Erasures, time_of
from micmesh.archive.union import ArchiveUnreachableError, Copy, Union, by_name
from micmesh.archive.versions import fullest, includes, renamed
from micmesh.orders.takes import take_of

_MOST_READINGS = 8  # of one page

_Copying: TypeAlias = Literal["nothing written", "written", "unreadable"]


@dataclass(slots=True)
class Diagnosis:
    """A page as it was found, and what would put it right."""

    servers: set[int]  # those that answered
    labels: dict[bytes, Label] = field(default_factory=dict)  # of the segments that have a good copy somewhere
    lacking: list[tuple[int, Segment]] = field(default_factory=list)
    # What a full server lacks besides, with the copies that most servers have alike. Those have not been read.
    unread: list[tuple[int, list[Copy]]] = field(default_factory=list)
    stale: list[tuple[int, Handle]] = field(default_factory=list)
    intact: dict[bytes, list[Copy]] = field(default_factory=dict)  # of the segments that were read, erased or not
    holders: dict[bytes, set[int]] = field(default_factory=dict)  # of those, the servers that have all that is to stay
    impostors: list[tuple[Copy, Segment]] = field(default_factory=list)  # unlike their namesakes, and so to be renamed
    damaged: set[tuple[int, Handle]] = field(default_factory=set)
    lost: int = 0  # segments whose every copy is damaged

    @property
    def most_missing(self) -> int:
        """From one server, of segments that two others have. What only one has is of a write that never ended."""
        holders = ((server, {it.server for it in self.intact[lacked.label.name]}) for server, lacked in self.lacking)
        missing = Counter(server for server, others in holders if server not in others and len(others) > 1)
        return max(missing.values(), default=0)

    def lacked(self) -> list[tuple[int, Label]]:
        """Returns each server with each segment that it lacks, read or not."""
        read = [(server, segment.label) for server, segment in self.lacking]
        return read + [(server, copies[0].label) for server, copies in self.unread]

    def flaws(self) -> Counter[int]:
        return Counter(server for server, _ in self.lacked())


async def diagnose(union: Union, page: int, *, deep: bool, spares: Iterable[Segment] = ()) -> Diagnosis:
    """`deep` reads every copy. Otherwise labels are believed, and only what can be copied or erased is read."""
    spare_of = {segment.label.name: segment for segment in spares if segment.label.page == page}
    damaged = set[tuple[int, Handle]]()
    for _ in range(_MOST_READINGS):  # a copy that is not listed again was not damaged: someone else has replaced it
        if (diagnosis := await _diagnose(union, page, deep, spare_of)).damaged <= damaged:
            break
        damaged = diagnosis.damaged
    else:
        raise ArchiveUnreachableError("a page of the archive keeps changing")
    return diagnosis


async def _diagnose(union: Union, page: int, deep: bool, spares: Mapping[bytes, Segment]) -> Diagnosis:
    listing, moved = await union.hot_listing(page)
    diagnosis, named = Diagnosis(set(listing)), by_name(listing)
    held = [(server, handle, label) for server, labels in listing.items() for handle, label in labels.items()]
    labels = {name: it.label for name, it in spares.items()} | {name: its[0].label for name, its in named.items()}
    for label in labels.values():
        union.orders.widen(label)  # in case every holder has lost that
    kept_names = _unexpired(union, [*labels.values(), *(label for *_, label in held if label)])
    erasures = cache(lambda: Erasures.by(union.verdicts, time_of([page])))
    ahead = await union.fetch_ahead(page, [copy for copies in named.values() for copy in copies if deep])
    full = {server for server in listing if union.orders.seems_full(union.replicas[server])}
    kept = set[tuple[int, Handle]]()
    for name in sorted(kept_names):
        copies, wanted = named.get(name, []), None
        holders = [it.server for it in copies]
        servers = [it for it in listing if it not in moved or it in holders or name in spares]
        if (excused := {*union.with_movers(servers)} - {*holders}) and erasures().is_void(labels[name]):
            servers = [it for it in servers if it not in excused]
        without = {*servers} - {*holders}
        can_wait = without <= full and len(holders) >= union.majority and name not in spares
        if deep or (without and not can_wait) or not _are_as_they_should_be(union, copies):
            fetched = {copy: ahead.get(copy) or await union.fetch(copy) for copy in copies}
            diagnosis.damaged |= {(copy.server, copy.handle) for copy, segment in fetched.items() if not segment}
            wanted, copies = _compare(union, diagnosis, name, fetched, spares.get(name))
            if wanted is None:
                diagnosis.lost += 1
                continue
        diagnosis.labels[name] = wanted.label if wanted else copies[0].label
        for server in servers:
            # Everyone keeps a server's newest good copy, so two who mend at once never remove each other's.
            if newest := max((copy.handle for copy in copies if copy.server == server), default=None):
                kept.add((server, newest))
            elif wanted:
                diagnosis.lacking.append((server, wanted))
            else:
                diagnosis.unread.append((server, copies))
    kept.update((copy.server, copy.handle) for copy, _ in diagnosis.impostors)
    diagnosis.stale = [(server, handle) for server, handle, _ in held if (server, handle) not in kept]
    diagnosis.damaged |= {(server, handle) for server, handle, label in held if label is None}
    return diagnosis


def _are_as_they_should_be(union: Union, copies: Sequence[Copy]) -> bool:
    """Returns whether, by their labels, a segment's copies are alike, on different servers, and need no erasing."""
    are_alike = len({copy.label.unstamped for copy in copies}) == 1
    are_apart = len({copy.server for copy in copies}) == len(copies)
    return are_alike and are_apart and not copies[0].label.may_have_gone_frames(union.verdicts)


def _compare(
    union: Union, diagnosis: Diagnosis, name: bytes, fetched: Mapping[Copy, Segment | None], spare: Segment | None
) -> tuple[Segment | None, list[Copy]]:
    """Returns what every server should have under that name, if any copy is intact, and the copies that are so."""
    intact = {copy: segment for copy, segment in fetched.items() if segment}
    versions = {*intact.values(), *([spare] if spare else [])}
    diagnosis.intact[name], diagnosis.holders[name] = [], set()
    if not versions:
        return None, []
    erased = {version: version.erased(union.verdicts) for version in versions}
    wanted = fullest(erased.values()).stored(max(version.label.stored_at for version in versions))
    good = list[Copy]()
    for copy, segment in intact.items():
        if not includes(wanted, erased[segment]):
            diagnosis.impostors.append((copy, renamed(erased[segment])))
            continue
        diagnosis.intact[name].append(copy)
        if erased[segment].label.frames == wanted.label.frames:
            diagnosis.holders[name].add(copy.server)
            if erased[segment] == segment:
                good.append(copy)
    return wanted, good


def _unexpired(union: Union, labels: Sequence[Label]) -> set[bytes]:
    """Returns the names of a page's segments, but for those of which the room's retention takes every copy whole.

    The page's other events go with its last sound.
    """

    def has_expired(label: Label) -> bool:
        reached = [(stream, label.latest) for stream in (*label.audible, *label.emptied)]
        reached += [(run.stream, run.reached_at) for run in label.settled]
        return all(at < union.verdicts.take(take_of(stream)).horizon for stream, at in reached)

    of_sound = {label for label in labels if label.audible or label.settled or label.emptied}
    expired = set(filter(has_expired, of_sound))
    if expired and expired == of_sound:
        return set()
    return {label.name for label in labels if label not in expired}


async def mend(union: Union, page: int, *, deep: bool, spares: Collection[Segment] = ()) -> Diagnosis:
    """In the diagnosis that it returns, `servers` are those on which the page is now as it should be."""
    erasures = union.orders.erasures
    diagnosis = await diagnose(union, page, deep=deep, spares=spares)
    await (_add_and_ask(union, page, diagnosis) if union.only_adds else _put_right(union, diagnosis))
    copying = await _copy_the_unread(union, diagnosis)
    # A deletion may have swept this page while its audio was on the way to another server.
    if diagnosis.lacking or copying != "nothing written":
        await union.look()
        if copying == "unreadable":
            return await mend(union, page, deep=True, spares=spares)
        if union.orders.erasures != erasures:
            return await mend(union, page, deep=False)
    return diagnosis


async def _copy_the_unread(union: Union, diagnosis: Diagnosis) -> _Copying:
    """Gives each server those segments until it refuses one.

    A full server is tried again and again, so a segment is read only when its turn has come.
    """
    copying: _Copying = "nothing written"
    for server, copies in diagnosis.unread:
        if server not in diagnosis.servers:
            continue
        if (segment := await _read_if_alike(union, copies)) is None:
            return "unreadable"
        is_taken = await union.call(server, union.replicas[server].put(segment))
        if is_taken is not False:  # a server that did not answer may have taken it
            copying = "written"
        if not is_taken:
            diagnosis.servers.remove(server)
    return copying


async def _read_if_alike(union: Union, copies: Sequence[Copy]) -> Segment | None:
    """Returns the copy that was stored last, or None unless all can be read, and are intact and the same."""
    try:
        segments = [segment for copy in copies if (segment := await union.fetch(copy))]
    except ArchiveUnreachableError:
        return None
    if len(segments) < len(copies) or len({segment.body for segment in segments}) > 1:
        return None
    return max(segments, key=lambda segment: segment.label.stored_at)


async def _put_right(union: Union, diagnosis: Diagnosis) -> None:
    refusing = set[int]()
    async for refused in restore(union, diagnosis):
        refusing |= refused
    for copy, segment in diagnosis.impostors:
        if await union.call(copy.server, union.replicas[copy.server].put(segment)):
            diagnosis.stale.append((copy.server, copy.handle))
        else:
            refusing.add(copy.server)
    diagnosis.servers -= refusing
    for server, handle in diagnosis.stale:
        if server in diagnosis.servers and not await union.call(server, union.replicas[server].remove(handle)):
            diagnosis.servers.remove(server)


async def _add_and_ask(union: Union, page: int, diagnosis: Diagnosis) -> None:
    for server, segment in diagnosis.lacking:
        if server in diagnosis.servers and not await union.call(server, union.replicas[server].put(segment)):
            diagnosis.servers.remove(server)
    untidy = {server for server, _ in diagnosis.stale} | {copy.server for copy, _ in diagnosis.impostors}
    if asked := untidy & diagnosis.servers:
        diagnosis.servers -= asked - (await union.movers.ask(sorted(asked), Mend(page))).keys()
        # A server that has yet to get an order keeps what that destroys, and so is not swept.
        listing = await union.listing(page, hot=True)
        diagnosis.servers &= listing.keys()
        diagnosis.servers -= {server for server, handle in diagnosis.stale if handle in listing.get(server, ())}


async def restore(union: Union, diagnosis: Diagnosis) -> AsyncIterator[set[int]]:
    """Writes one lacking segment at a time, and gives the servers that did not take it.

    An old copy goes as soon as its server has the erased one, so erasing needs room for one segment only.
    A full server takes an erased copy only once the old one has gone. That may go first if nothing in it is to be
    kept, or if a majority of the servers still has the segment without it.
    """
    for segment, lacking in groupby(diagnosis.lacking, key=lambda it: it[1]):
        label, copies, refused = segment.label, diagnosis.intact[segment.label.name], set[int]()
        holders = set(diagnosis.holders[label.name])
        is_empty = not (label.frames or label.has_notices or label.has_summary)
        for server in (server for server, _ in lacking if server in diagnosis.servers):
            replica = union.replicas[server]
            is_taken = await union.call(server, replica.put(segment))
            if is_taken is False and server in holders and (is_empty or len(holders) > union.majority):
                holders.remove(server)
                await _remove(union, diagnosis, server, copies)
                is_taken = await union.call(server, replica.put(segment))
            elif is_taken:
                await _remove(union, diagnosis, server, copies)
            if is_taken is None:
                diagnosis.servers.remove(server)
            (holders if is_taken else refused).add(server)
        yield refused


async def _remove(union: Union, diagnosis: Diagnosis, server: int, copies: Iterable[Copy]) -> None:
    """Removes one server's copies among these. One that it fails to remove stays listed as stale."""
    for handle in (it.handle for it in copies if it.server == server):
        if await union.call(server, union.replicas[server].remove(handle)):
            diagnosis.stale.remove((server, handle))
