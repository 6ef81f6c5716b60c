"""Applies a room's own retention to its archive. Dates only withhold: it takes counted time, or a person."""

import math
from collections.abc import AsyncGenerator

from micmesh.archive.scrub import sweep
from micmesh.archive.segment import Label, page_of
from micmesh.archive.summary import FRAME_S
from micmesh.archive.union import Union
from micmesh.orders import retention
from micmesh.orders.facts import Horizon
from micmesh.orders.takes import take_of

_PATIENCE_S = 300.0


class Expiry:
    """Coroutines raise ArchiveUnreachableError."""

    def __init__(self, union: Union) -> None:
        self._union = union

    async def remove(self, *, is_ordered: bool = False) -> None:
        """If it `is_ordered`, a person has been shown the date, and so no count need bear it out."""
        union = self._union
        if math.isinf(union.verdicts.retention_s):
            return
        await self.check_the_clock()
        erasures = union.orders.erasures
        if is_ordered:
            await self._expire_before(union.date - union.verdicts.retention_s)
        if union.is_sure:  # or a silent server may know of a longer retention
            retention.expire(union.verdicts, union.date)
        if is_ordered or union.orders.erasures != erasures:
            await sweep(union)

    async def check_the_clock(self) -> None:
        """Reads the orders, and notes if the recording gateway's clock is not behind the servers'."""
        await self._union.look()
        retention.check_the_clock(self._union.verdicts, self._union.servers_told)

    async def is_held_up(self) -> bool:
        """Whether any sound that is kept has long expired, by this machine's date or by the servers'."""
        union = self._union
        own, theirs = (it - union.verdicts.retention_s - _PATIENCE_S for it in (union.unix_s(), union.servers_told))
        async for label in sound_before(union, max(own, theirs)):
            if label.earliest < own or label.dated_at < theirs:  # the oldest may have been stored under a wrong date
                return True
        return False

    async def _expire_before(self, date: float) -> None:
        """Each take goes as far as its first sound that some clock shows to be newer."""
        old, new = dict[str, list[float]](), dict[str, float]()
        async for label in sound_before(self._union, date):
            for stream in label.audible:
                take = take_of(stream)
                if self._union.verdicts.dated_at(stream, label.latest, label.stored_at) <= date:
                    old.setdefault(take, []).append(label.latest + FRAME_S / 2)
                else:
                    new[take] = min(new.get(take, math.inf), label.earliest)
        ledger = self._union.orders.ledger
        for take, ends in old.items():
            ledger.add(Horizon(ledger.document_for(take), take, min(max(ends), new.get(take, math.inf))))


async def sound_before(union: Union, at: float) -> AsyncGenerator[Label, None]:
    """By its own date."""
    if at > 0:
        async for page in union.pages(0, page_of(at)):
            for label in (it for held in (await union.listing(page)).values() for it in held.values()):
                if label and label.frames and label.earliest < at:
                    yield label
