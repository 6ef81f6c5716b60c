"""Makes every server hold each segment of a page once, intact, and without the frames that have been deleted.

Catching a server up, erasing and scrubbing are this same work, on different pages. It is all within NATS, and gives
a server nothing back of a page that it has moved. `tiers/mending.py` is for the stores.
"""

from collections import Counter
from collections.abc import AsyncIterator, Iterable, Mapping
from dataclasses import dataclass, field
from functools import cache
from itertools import groupby

from micmesh.archive.replica import Handle
from micmesh.archive.segment import Label, Segment
from micmesh.archive.tiers.slots import Erasures, time_of
from micmesh.archive.union import ArchiveUnreachableError, Copy, Union, by_name
from micmesh.orders.takes import take_of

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
    lost: int = 0  # segments whose every copy is damaged

    @property
    def most_missing(self) -> int:
        """From one server, of segments that two others have. What only one has is of a write that never ended."""
        holders = ((server, {it.server for it in self.intact[lacked.label.name]}) for server, lacked in self.lacking)
        missing = Counter(server for server, others in holders if server not in others and len(others) > 1)
        return max(missing.values(), default=0)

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
    listing, moved = await union.hot_listing(page)
    diagnosis, named = Diagnosis(set(listing)), by_name(listing)
    held = [(server, handle, label) for server, labels in listing.items() for handle, label in labels.items()]
    labels = {name: it.label for name, it in spares.items()} | {name: its[0].label for name, its in named.items()}
    for label in labels.values():
        union.orders.widen(label)  # in case every holder has lost that
    kept_names = labels.keys() - _expired(union, labels)
    erasures = cache(lambda: Erasures.by(union.verdicts, time_of([page])))
    ahead = await union.fetch_ahead(page, [copy for copies in named.values() for copy in copies if deep])
    kept = set[tuple[int, Handle]]()
    for name in sorted(kept_names):
        copies, wanted = named.get(name, []), None
        holders = [it.server for it in copies]
        servers = [it for it in listing if it not in moved or it in holders or name in spares]
        if (excused := {*union.with_movers(servers)} - {*holders}) and erasures().is_void(labels[name]):
            servers = [it for it in servers if it not in excused]
        is_even = holders == sorted(servers) and len({it.label.unstamped for it in copies}) == 1
        if deep or not is_even or copies[0].label.may_have_gone_frames(union.verdicts):
            fetched = {copy: ahead.get(copy) or await union.fetch(copy) for copy in copies}
            intact = [segment for segment in (*fetched.values(), spares.get(name)) if segment]
            diagnosis.intact[name] = [copy for copy, segment in fetched.items() if segment]
            diagnosis.damaged |= {(copy.server, copy.handle) for copy, segment in fetched.items() if not segment}
            if not intact:
                diagnosis.lost += 1
                continue
            stored_at = max(it.label.stored_at for it in intact)
            wanted = min(intact, key=lambda it: it.label.frames).erased(union.verdicts).stored(stored_at)
            copies = [it for it in diagnosis.intact[name] if it.label.unstamped == wanted.label.unstamped]
        diagnosis.labels[name] = wanted.label if wanted else copies[0].label
        for server in servers:
            # Everyone keeps a server's newest good copy, so two who mend at once never remove each other's.
            if newest := max((copy.handle for copy in copies if copy.server == server), default=None):
                kept.add((server, newest))
            elif wanted:
                diagnosis.lacking.append((server, wanted))
    diagnosis.stale = [(server, handle) for server, handle, _ in held if (server, handle) not in kept]
    diagnosis.damaged |= {(server, handle) for server, handle, label in held if label is None}
    return diagnosis


def _expired(union: Union, labels: Mapping[bytes, Label]) -> set[bytes]:
    """Of a page, the segments that the room's retention takes whole. Its other events go with its last sound."""

    def has_expired(label: Label) -> bool:
        reached = [*((it, label.latest) for it in label.audible), *((it.stream, it.reached_at) for it in label.settled)]
        return all(at < union.verdicts.take(take_of(stream)).horizon for stream, at in reached)

    of_sound = {name: has_expired(it) for name, it in labels.items() if it.audible or it.settled}
    return set(labels) if of_sound and all(of_sound.values()) else {name for name, it in of_sound.items() if it}


async def mend(union: Union, page: int, *, deep: bool, spares: Iterable[Segment] = ()) -> Diagnosis:
    """In the diagnosis that it returns, `servers` are those on which the page is now as it should be."""
    erasures = union.orders.erasures
    diagnosis = await diagnose(union, page, deep=deep, spares=spares)
    refusing = set[int]()
    async for refused in restore(union, diagnosis):
        refusing |= refused
    diagnosis.servers -= refusing
    for server, handle in diagnosis.stale:
        if server in diagnosis.servers and not await union.call(server, union.replicas[server].remove(handle)):
            diagnosis.servers.remove(server)
    if diagnosis.lacking:  # a deletion may have swept this page while its audio was on the way to another server
        await union.look()
        if union.orders.erasures != erasures:
            return await mend(union, page, deep=False)
    return diagnosis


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
