"""A room's texts are the union of those in its servers' stores. One is stored once most servers have it.

A correction cannot be made again, and without it the words that it took out come back. So a reading gives every
correction that was stored, or it fails. Coroutines raise ArchiveUnreachableError.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime

from msgspec.structs import replace

from micmesh.archive.pace import is_patient, patiently
from micmesh.archive.segment import page_of
from micmesh.archive.tiers.requests import AddTexts, ReadTexts, Reply, Request
from micmesh.archive.tiers.text_catalogue import Hour, missed_among, read_text_catalogue
from micmesh.archive.tiers.texts import HOUR_S, LONGEST_S, NO_TEXTS, Text, digest_of_texts, merged
from micmesh.archive.union import UNSURE, ArchiveUnreachableError, Union
from micmesh.orders.takes import take_of
from micmesh.orders.verdict import Verdicts

_TEXTS_A_REQUEST = 2000


@dataclass(frozen=True, slots=True)
class Reading:
    hour: int
    held: dict[int, Hour]  # by server
    texts: list[Text]
    lacked: dict[int, list[Text]]  # by server
    witnesses: set[int]  # the servers of which it has every correction that they ever had

    @property
    def is_lost(self) -> bool:
        """Whether corrections are missing, or may be, that none of these servers can give."""
        return any(it.missed for it in self.held.values()) or 2 * len(self.witnesses) <= len(self.held)


def may_be_stored(text: Text, verdicts: Verdicts) -> bool:
    """Only where the archive has sound, since no erasure is carried out anywhere else."""
    is_within = all(at in verdicts.take(take_of(stream)).extent for stream, *ends in text.sources for at in ends)
    return is_within and not text.is_gone(verdicts)


def loss_of(hour: int) -> str:
    began = datetime.fromtimestamp(hour * HOUR_S).astimezone().isoformat(timespec="minutes")
    return (
        f"no server has a good copy of the corrected transcripts of the hour from {began}; restore their objects, or "
        "give their corrections up with `micmesh archive scrub --give-up-corrections`"
    )


async def read(union: Union, hour: int, start: float = 0.0, stop: float = math.inf) -> list[Text]:
    """Those that reach into that span, whatever the verdict on them. A server is given what it lacks."""
    if not await _has_stores(union):
        return []
    views = dict(union.views)
    reading = _joined(union, hour, await _ask_most(union, ReadTexts(hour)), start, stop)
    absent = {*union.with_movers(range(len(union.replicas)))} - reading.held.keys()
    if absent and reading.is_lost and not is_patient():  # a slow server is needed after all
        return await patiently(read)(union, hour, start, stop)
    if absent:
        steady = await union.unrestarted(reading.witnesses, views)
        if reading.is_lost or union.sure_servers(_first_page(union, hour, start - LONGEST_S), steady) < union.majority:
            raise ArchiveUnreachableError("; ".join(filter(None, [UNSURE, union.movers.explain(absent)])))
    elif reading.is_lost:
        raise ArchiveUnreachableError(loss_of(hour))
    for server, lacked in reading.lacked.items():
        if lacked:
            await union.tell({server: _give(union, server, hour, lacked)})
    return [it for it in reading.texts if it.reaches_into(start, stop)]


async def add(union: Union, texts: Iterable[Text]) -> bool:
    """Those that may be stored. False if the servers run with no movers."""
    if not await _has_stores(union):
        return False
    by_hour = defaultdict[int, list[Text]](list)
    for text in (it for it in texts if may_be_stored(it, union.verdicts)):
        by_hour[text.hour].append(text)
    for hour, its in by_hour.items():
        for request in _additions(hour, its):
            await _ask_most(union, request)
    return True


async def examine(union: Union, servers: Iterable[int], hour: int) -> Reading:
    """Has those servers read every object of that hour. One that fails is left out."""
    return _joined(union, hour, await union.movers.ask(servers, ReadTexts(hour)))


async def mend(union: Union, reading: Reading, *, gives_up: bool = False) -> set[int]:
    """Returns the servers that now have all of it. Damaged objects stay as long as they may be the last copies."""
    is_of_all = reading.held.keys() >= {*union.with_movers(union.every_server)}
    is_settled, mended = is_of_all and (gives_up or not reading.is_lost), set[int]()
    seals = sorted({seal for held in reading.held.values() for seal in held.seals})
    for server, held in reading.held.items():
        settled = replace(held, texts=[], seals=[]) if is_settled and held.flaws else None
        if await _give(union, server, reading.hour, reading.lacked[server], settled, seals):
            mended.add(server)
    return mended


async def behind(union: Union, day: int) -> list[int]:
    """The hours in which a server may lack something. It reads only catalogues, and no store."""
    if not union.with_movers(union.views):
        return []
    catalogues = await union.ask(lambda replica: read_text_catalogue(replica, day))
    return uneven([{hour: it.digest for hour, it in catalogues[one].items()} for one in union.with_movers(catalogues)])


def uneven(digests: Sequence[Mapping[int, str]]) -> list[int]:
    """The hours for which the servers' digests differ, or show a flaw."""
    found = {hour: {it.get(hour, NO_TEXTS) for it in digests} for its in digests for hour in its}
    return sorted(hour for hour, its in found.items() if len(its) > 1 or not all(its))


def _joined(
    union: Union, hour: int, replies: Mapping[int, Reply], start: float = 0.0, stop: float = math.inf
) -> Reading:
    """It misses only the corrections that reach into that span."""
    every, verdicts = [*merged(it for reply in replies.values() for it in reply.texts).values()], union.verdicts
    digests = {digest_of_texts(it) for it in (every, *(reply.texts for reply in replies.values()))}
    held, lacked = dict[int, Hour](), dict[int, list[Text]]()
    for server, reply in replies.items():
        missed = [it for it in missed_among(reply.hour.missed, every) if it.reaches_into(start, stop)]
        missed = [it for it in missed if not it.is_gone(verdicts)]
        held[server] = replace(reply.hour, texts=reply.texts, missed=missed)
        lacked[server] = [it for it in sorted({*every} - {*reply.texts}) if may_be_stored(it, verdicts)]
    witnesses = {server for server, it in held.items() if digests.issuperset(it.unread) and not it.missed}
    return Reading(hour, held, every, lacked, witnesses)


def _first_page(union: Union, hour: int, since: float) -> int:
    """No text is written before its sound. So a server that is sure of this page has lost none that is asked for."""
    start, stop = max(hour * HOUR_S, since), (hour + 1) * HOUR_S
    firsts = (max(first, start) for first, last in union.orders.ledger.extents.values() if last > start)
    return page_of(min(min(firsts, default=start), stop))


def _additions(hour: int, texts: list[Text]) -> list[AddTexts]:
    return [AddTexts(hour, texts[at : at + _TEXTS_A_REQUEST]) for at in range(0, len(texts), _TEXTS_A_REQUEST)]


async def _give(
    union: Union, server: int, hour: int, texts: list[Text], settled: Hour | None = None, seals: Sequence[bytes] = ()
) -> bool:
    for request in _additions(hour, texts) + [AddTexts(hour, [], settled)] * (settled is not None):
        if not await union.movers.ask([server], replace(request, seals=list(seals))):
            return False
    return True


async def _has_stores(union: Union) -> bool:
    await union.look_if_due()
    return bool(union.with_movers(union.views))


async def _ask_most(union: Union, request: Request) -> dict[int, Reply]:
    replies = await union.ask_movers(servers := union.with_movers(union.views), request)
    if len(replies) < union.majority:
        raise ArchiveUnreachableError(union.movers.explain(servers) or "too few archive servers have a store")
    return replies
