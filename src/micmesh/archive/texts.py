"""A room's texts are the union of those in its servers' stores. One is stored once most servers have it."""

from collections import defaultdict
from collections.abc import Iterable

from micmesh.archive.tiers.requests import AddTexts, ReadTexts, Reply, Request
from micmesh.archive.tiers.texts import Text, merged
from micmesh.archive.union import ArchiveUnreachableError, Union
from micmesh.orders.takes import take_of
from micmesh.orders.verdict import Verdicts

_TEXTS_A_REQUEST = 2000


def may_be_stored(text: Text, verdicts: Verdicts) -> bool:
    """Only where the archive has sound, since no erasure is carried out anywhere else."""
    is_within = all(at in verdicts.take(take_of(stream)).extent for stream, *ends in text.sources for at in ends)
    return is_within and not text.is_gone(verdicts)


async def read(union: Union, hour: int) -> list[Text]:
    """Whatever the verdict on them. A server is given those that it lacks. Raises ArchiveUnreachableError."""
    if not await _has_stores(union):
        return []
    replies = await _ask_most(union, ReadTexts(hour))
    every = [*merged(it for reply in replies.values() for it in reply.texts).values()]
    for server, reply in replies.items():
        if lacked := [it for it in {*every} - {*reply.texts} if may_be_stored(it, union.verdicts)]:
            await union.movers.ask([server], AddTexts(hour, lacked))
    return every


async def add(union: Union, texts: Iterable[Text]) -> bool:
    """Those that may be stored. False if the servers run with no movers. Raises ArchiveUnreachableError."""
    if not await _has_stores(union):
        return False
    by_hour = defaultdict[int, list[Text]](list)
    for text in (it for it in texts if may_be_stored(it, union.verdicts)):
        by_hour[text.hour].append(text)
    for hour, its in by_hour.items():
        for first in range(0, len(its), _TEXTS_A_REQUEST):
            await _ask_most(union, AddTexts(hour, its[first : first + _TEXTS_A_REQUEST]))
    return True


async def _has_stores(union: Union) -> bool:
    await union.look_if_due()
    return bool(union.with_movers(union.views))


async def _ask_most(union: Union, request: Request) -> dict[int, Reply]:
    replies = await union.movers.ask(servers := union.with_movers(union.views), request)
    if len(replies) < union.majority:
        raise ArchiveUnreachableError(union.movers.explain(servers) or "too few archive servers have a store")
    return replies
