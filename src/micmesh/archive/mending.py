"""Makes every server hold each segment of a page once, intact, and without the frames that have been deleted.

Catching a server up, erasing and scrubbing are this same work, on different pages.
"""

from collections import Counter
from collections.abc import AsyncIterator, Iterable, Mapping
from dataclasses import dataclass, field
from itertools import groupby

from micmesh.archive.replica import ExpiredTerm, Handle, Rules, latest_terms
from micmesh.archive.segment import Label, Segment
from micmesh.archive.summary import FRAME_S
from micmesh.archive.union import ArchiveUnreachableError, Copy, Union, by_name
from micmesh.terms import term_of

_MOST_READINGS = 8  # of one page


@dataclass(slots=True)
class Diagnosis:
    """A page as it was found, and what would put it right."""

    servers: set[int]  # those that answered
    labels: dict[bytes, Label] = field(default_factory=dict)  # of the segments that have a good copy somewhere
    lacking: list[tuple[int, Segment]] = field(default_factory=list)
    stale: list[tuple[int, Handle]] = field(default_factory=list)
    intact: dict[bytes, list[Copy]] = field(default_factory=dict)  # of the segments that were read, erased or not
    damaged: set[tuple[int, Handle]] = field(default_factory=set)
    expired: list[list[Copy]] = field(default_factory=list)  # by segment
    lost: int = 0  # segments whose every copy is damaged

    @property
    def has_dropped_copy(self) -> bool:
        """A server has nothing of a segment that two others have. What only one has is of a write that never ended."""
        holders = ((server, {it.server for it in self.intact[lacked.label.name]}) for server, lacked in self.lacking)
        return any(server not in others and len(others) > 1 for server, others in holders)

    def flaws(self) -> Counter[int]:
        return Counter(server for server, _ in self.lacking)


async def diagnose(union: Union, page: int, *, deep: bool, spares: Iterable[Segment] = ()) -> Diagnosis:
    """`deep` reads every copy. Otherwise labels are believed, and only what is to be copied or erased is read."""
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
    listing = await union.listing(page)
    diagnosis, named = Diagnosis(set(listing)), by_name(listing)
    held = [(server, handle, label) for server, labels in listing.items() for handle, label in labels.items()]
    expired = {name for name, its in named.items() if all(union.has_expired(it.label) for it in its)}
    diagnosis.expired = [named.pop(name) for name in sorted(expired)]
    spares = {name: it for name, it in spares.items() if not union.has_expired(it.label)}
    tombstones = union.deleted_in(page)
    kept = set[tuple[int, Handle]]()
    for name in sorted(named.keys() | spares.keys()):
        copies, wanted = named.get(name, []), None
        is_even = [it.server for it in copies] == sorted(listing) and len({it.label.unstamped for it in copies}) == 1
        if deep or not is_even or any(map(copies[0].label.is_near, tombstones)):
            fetched = {copy: await union.fetch(copy) for copy in copies}
            intact = [segment for segment in (*fetched.values(), spares.get(name)) if segment]
            diagnosis.intact[name] = [copy for copy, segment in fetched.items() if segment]
            diagnosis.damaged |= {(copy.server, copy.handle) for copy, segment in fetched.items() if not segment}
            if not intact:
                diagnosis.lost += 1
                continue
            stamps = max(it.label.stored_at for it in intact), max(it.label.count_s for it in intact)
            wanted = min(intact, key=lambda it: it.label.frames).redacted(tombstones).stored(*stamps)
            copies = [it for it in diagnosis.intact[name] if it.label.unstamped == wanted.label.unstamped]
        diagnosis.labels[name] = wanted.label if wanted else copies[0].label
        for server in listing:
            # Everyone keeps a server's newest good copy, so two who mend at once never remove each other's.
            if newest := max((copy.handle for copy in copies if copy.server == server), default=None):
                kept.add((server, newest))
            elif wanted:
                diagnosis.lacking.append((server, wanted))
    diagnosis.stale = [(server, handle) for server, handle, _ in held if (server, handle) not in kept]
    diagnosis.damaged |= {(server, handle) for server, handle, label in held if label is None}
    return diagnosis


async def mend(union: Union, page: int, *, deep: bool, spares: Iterable[Segment] = ()) -> Diagnosis:
    """In the diagnosis that it returns, `servers` are those on which the page is now as it should be."""
    deleted = union.rules.deletions
    diagnosis = await diagnose(union, page, deep=deep, spares=spares)
    await _note_the_terms(union, diagnosis.expired)
    refusing = set[int]()
    async for refused in restore(union, diagnosis):
        refusing |= refused
    diagnosis.servers -= refusing
    for server, handle in diagnosis.stale:
        if server in diagnosis.servers and not await union.call(server, union.replicas[server].remove(handle)):
            diagnosis.servers.remove(server)
    if diagnosis.lacking:  # a deletion may have swept this page while its audio was on the way to another server
        await union.look()
        if union.rules.deletions != deleted:
            return await mend(union, page, deep=False)
    return diagnosis


async def _note_the_terms(union: Union, expired: list[list[Copy]]) -> None:
    """Before those segments go, since only they show how far each gateway's sound has expired.

    Their last summary counts too, since full servers may have given up frames for a deletion that they then refused.
    """
    labels = (copies[0].label for copies in expired)
    reached = [(run.stream, run.reached_at) for it in labels for run in (*it.settled, *it.unsaved)]
    last = max((it for it in expired if it[0].label.has_summary), key=lambda it: it[0].label.latest, default=[])
    if last and (segment := await union.fetch_any(last)) and (summary := segment.contents().summary):
        reached += [(s, it.reached_at) for s, it in summary.streams.items() if it.reached_at < segment.label.latest]
    terms = latest_terms(ExpiredTerm(at + FRAME_S / 2, term_of(stream)) for stream, at in reached if term_of(stream))
    if terms and (rules := union.rules.merged(Rules(expired_terms=terms))) != union.rules:
        union.rules = rules
        await union.look()


async def restore(union: Union, diagnosis: Diagnosis) -> AsyncIterator[set[int]]:
    """Writes one lacking segment at a time, and gives the servers that did not take it.

    An old copy goes as soon as its server has the erased one, so erasing needs room for one segment only.
    A full server takes an erased copy only once the old one has gone. That may go first if nothing in it is to be
    kept, or if a majority of the servers still has the segment without it.
    """
    for segment, lacking in groupby(diagnosis.lacking, key=lambda it: it[1]):
        label, copies, refused = segment.label, diagnosis.intact[segment.label.name], set[int]()
        holders, is_empty = {it.server for it in copies}, not (label.frames or label.has_notices or label.has_summary)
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
