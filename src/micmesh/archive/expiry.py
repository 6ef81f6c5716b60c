"""Removes what a room's own retention has passed. Dates only withhold: it takes the room's count, or a person."""

import math
from collections.abc import AsyncGenerator

from micmesh.archive.mending import mend
from micmesh.archive.replica import Horizon, Rules
from micmesh.archive.segment import Label, page_of
from micmesh.archive.summary import FRAME_S
from micmesh.archive.union import Union

_PATIENCE_S = 300.0
_BEGIN_AGAIN_EVERY_S = 600.0  # earlier pages may have segments that were stored late


class Expiry:
    """Coroutines raise ArchiveUnreachableError."""

    def __init__(self, union: Union) -> None:
        self._union = union
        self._first_page = 0  # that had anything left; a server that was away loses the rest as it is caught up
        self._next_page = 0
        self._began_at_s = -math.inf

    async def remove(self, *, is_ordered: bool = False) -> None:
        """If it `is_ordered`, a person has been shown the date, and so the count need not bear it out."""
        union, seconds = self._union, self._union.rules.retention.seconds
        counted = Horizon(union.servers_told - seconds, union.rules.count_s - seconds)
        limit = Horizon(union.withheld_before, math.inf) if is_ordered else counted
        if union.steady_s() > self._began_at_s + min(_BEGIN_AGAIN_EVERY_S, seconds):
            self._first_page, self._next_page, self._began_at_s = 0, 0, union.steady_s()
        if limit.date <= 0 or not (is_ordered or union.is_sure):  # a silent server may know of a longer retention
            return
        async for page in union.pages(self._next_page, page_of(limit.date)):
            labels = await _labels(union, page)
            if due := [it for it in labels if limit.covers(it) or union.has_expired(it)]:
                await self._remove(page, [it for it in due if not union.has_expired(it)], seconds)
            if self._first_page == self._next_page:
                self._first_page = page + (len(due) == len(labels))
            self._next_page = page
            if any(not it.stored_at and not limit.covers(it) and not union.has_expired(it) for it in labels):
                return  # the later pages are newer still
            self._next_page += 1

    async def _remove(self, page: int, labels: list[Label], seconds: float) -> None:
        """The horizon reaches no further than they do. Full servers may refuse it, and are freed all the same."""
        if labels:
            horizon = Horizon(max(it.dated_at for it in labels), max(it.count_s for it in labels))
            until = max(it.latest for it in labels) + FRAME_S
            rules = Rules(expired=(horizon,), expired_until=until, expired_at=until + seconds)
            self._union.rules = self._union.rules.merged(rules)
            await self._union.look()
        await mend(self._union, page, deep=False)

    async def is_held_up(self) -> bool:
        """Whether any sound that is kept has long expired, by this machine's date or by the servers'."""
        union = self._union
        own, theirs = (it - union.rules.retention.seconds - _PATIENCE_S for it in (union.unix_s(), union.servers_told))
        async for label in sound_before(union, max(own, theirs), self._first_page):
            if label.earliest < own or label.dated_at < theirs:  # the oldest may have been stored under a wrong date
                return True
        return False


async def sound_before(union: Union, at: float, first_page: int = 0) -> AsyncGenerator[Label, None]:
    """By its own date."""
    if at > 0:
        async for page in union.pages(first_page, page_of(at)):
            for label in await _labels(union, page):
                if label.frames and label.earliest < at:
                    yield label


async def _labels(union: Union, page: int) -> list[Label]:
    return [union.restamped(it) for held in (await union.listing(page)).values() for it in held.values() if it]
