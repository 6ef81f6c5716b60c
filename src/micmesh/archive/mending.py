"""Makes every server hold each segment of a page once, intact, and without the frames that have been deleted.

Catching a server up, erasing and scrubbing are this same work, on different pages.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from micmesh.archive.replica import Handle
from micmesh.archive.segment import PAGE_S, Label, Segment
from micmesh.archive.union import Union, by_name


@dataclass(slots=True)
class Diagnosis:
    """A page as it was found, and what would put it right."""

    servers: set[int]  # those that answered
    labels: dict[bytes, Label] = field(default_factory=dict)  # of the segments that have a good copy somewhere
    lacking: list[tuple[int, Segment]] = field(default_factory=list)
    stale: list[tuple[int, Handle]] = field(default_factory=list)
    damaged: int = 0  # copies
    lost: int = 0  # segments whose every copy is damaged

    def flaws(self) -> Counter[int]:
        return Counter(server for server, _ in self.lacking)


async def diagnose(union: Union, page: int, *, deep: bool, spares: Iterable[Segment] = ()) -> Diagnosis:
    """`deep` reads every copy. Otherwise labels are believed, and only what is to be copied or erased is read."""
    spare_of = {segment.label.name: segment for segment in spares if segment.label.page == page}
    diagnosis = await _diagnose(union, page, deep, spare_of)
    # A copy that seems damaged may just have been replaced by someone else.
    return await _diagnose(union, page, deep, spare_of) if diagnosis.damaged else diagnosis


async def _diagnose(union: Union, page: int, deep: bool, spares: Mapping[bytes, Segment]) -> Diagnosis:
    listing = await union.listing(page)
    diagnosis, named = Diagnosis(set(listing)), by_name(listing)
    held = [(server, handle, label) for server, labels in listing.items() for handle, label in labels.items()]
    if (page + 1) * PAGE_S < union.expires_before:
        diagnosis.stale = [(server, handle) for server, handle, _ in held]
        return diagnosis
    tombstones = union.deleted_in(page)
    kept = set[tuple[int, Handle]]()
    for name in sorted(named.keys() | spares.keys()):
        copies, wanted = named.get(name, []), None
        is_even = [it.server for it in copies] == sorted(listing) and len({it.label for it in copies}) == 1
        if deep or not is_even or any(map(copies[0].label.is_near, tombstones)):
            fetched = {copy: await union.fetch(copy) for copy in copies}
            intact = [segment for segment in (*fetched.values(), spares.get(name)) if segment]
            diagnosis.damaged += sum(segment is None for segment in fetched.values())
            if not intact:
                diagnosis.lost += 1
                continue
            wanted = min(intact, key=lambda it: it.label.frames).redacted(tombstones)
            copies = [copy for copy, segment in fetched.items() if segment and segment.label == wanted.label]
        diagnosis.labels[name] = wanted.label if wanted else copies[0].label
        for server in listing:
            # Everyone keeps a server's newest good copy, so two who mend at once never remove each other's.
            if newest := max((copy.handle for copy in copies if copy.server == server), default=None):
                kept.add((server, newest))
            elif wanted:
                diagnosis.lacking.append((server, wanted))
    diagnosis.stale = [(server, handle) for server, handle, _ in held if (server, handle) not in kept]
    diagnosis.damaged += sum(label is None for _, _, label in held)
    return diagnosis


async def mend(union: Union, page: int, *, deep: bool, spares: Iterable[Segment] = ()) -> Diagnosis:
    """In the diagnosis that it returns, `servers` are those on which the page is now as it should be."""
    deleted = union.rules.deletions
    diagnosis = await diagnose(union, page, deep=deep, spares=spares)
    for server, segment in diagnosis.lacking:
        if server in diagnosis.servers and not await union.call(server, union.replicas[server].put(segment)):
            diagnosis.servers.remove(server)
    for server, handle in diagnosis.stale:
        if server in diagnosis.servers and not await union.call(server, union.replicas[server].remove(handle)):
            diagnosis.servers.remove(server)
    if diagnosis.lacking:  # a deletion may have swept this page while its audio was on the way to another server
        await union.look()
        if union.rules.deletions != deleted:
            return await mend(union, page, deep=False)
    return diagnosis
