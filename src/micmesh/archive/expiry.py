"""Removes the pages that a room's own retention has passed. Servers that share one clock never do so by themselves."""

from micmesh.archive.mending import mend
from micmesh.archive.segment import page_of
from micmesh.archive.union import Union

_PATIENCE_S = 300.0
_PAGES_AN_HOUR = 240


class Expiry:
    """Coroutines raise ArchiveUnreachableError."""

    def __init__(self, union: Union) -> None:
        self._union = union
        self._next_page = 0  # a server that was away loses the earlier ones as it is caught up

    async def remove(self) -> None:
        if (kept_page := page_of(self._union.expires_before)) > self._next_page:
            if kept_page // _PAGES_AN_HOUR > self._next_page // _PAGES_AN_HOUR:
                self._next_page = 0  # earlier pages may have segments that were stored late
            async for page in self._union.pages(self._next_page, kept_page - 1):
                await mend(self._union, page, deep=False)
            self._next_page = kept_page

    async def is_held_up(self) -> bool:
        """Whether sound is kept that has long expired by this machine's date."""
        union = self._union
        return await has_sound(
            union, union.expires_before, union.unix_s() - union.rules.retention.seconds - _PATIENCE_S
        )


async def has_sound(union: Union, start: float, stop: float) -> bool:
    if start < stop:
        async for page in union.pages(page_of(start), page_of(stop)):
            labels = (it for held in (await union.listing(page)).values() for it in held.values())
            if any(it and it.frames and max(it.earliest, it.stored_at) < stop and it.latest > start for it in labels):
                return True
    return False
