"""Finds what one server lacks and another has, from their counts and catalogues. It reads no sound."""

from collections.abc import Hashable, Iterator, Mapping

from micmesh.archive import texts
from micmesh.archive.mending import diagnose
from micmesh.archive.pace import patiently
from micmesh.archive.tiers import mending as stores
from micmesh.archive.tiers.requests import Entry, pages_in
from micmesh.archive.union import Union


def sizes_of_pages(
    counts: Mapping[int, Mapping[int, int]], catalogues: Mapping[int, list[Entry]]
) -> Iterator[tuple[int, set[int]]]:
    """A day's pages, the newest first, with their numbers of copies on the servers that have not moved them."""
    moved = {server: pages_in(catalogues.get(server, [])) for server in counts}
    for page in sorted(set[int]().union(*counts.values()), reverse=True):
        yield page, {it.get(page, 0) for server, it in counts.items() if page not in moved[server]}


@patiently
async def lacks(union: Union) -> set[Hashable]:
    """A key for each, which stays the same while it is lacking. Raises ArchiveUnreachableError.

    It looks only if a server has restarted since they were last made alike.
    """
    await union.look()
    found = set[Hashable]()
    for day in await union.days() if union.sure_servers(0, union.views) < len(union.replicas) else ():
        catalogues = await union.catalogues(day)
        found.update((server, day) for server in range(len(union.replicas)) if server not in catalogues)
        for page, sizes in sizes_of_pages(await union.counts(day), catalogues):
            if len(sizes) > 1:
                lacked = (await diagnose(union, page, deep=False)).lacked()
                found.update((server, label.name) for server, label in lacked if label.frames)
        found.update((server, day) for server in await stores.behind(union, day, catalogues))
        found.update(await texts.behind(union, day))
    return found
