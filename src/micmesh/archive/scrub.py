"""Anti-entropy: makes every replica hold each entry once, intact, and without the frames that have been deleted.

Catching a replica up, erasing and scrubbing are the same work, on different pages.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from micmesh.archive.entry import PAGE, Entry, position_of
from micmesh.archive.pages import Page, find_page, read_page, require_lost
from micmesh.archive.quorum import ArchiveUnreachableError, QuorumLog
from micmesh.archive.replica import Handle
from micmesh.archive.spans import Span
from micmesh.tombstones import Tombstone

REST_S = 4.0
_PAGES_A_STEP = 2  # of the periodic scrub; a live room fills about one a step
_HURRY_S = 0.1  # between pages, while a replica is behind
_FIRST_PASS_AFTER_S = 60.0
_PASS_EVERY_S = 600.0


@dataclass(slots=True)
class Findings:
    batches: int = 0
    flawed: Counter[str] = field(default_factory=Counter)  # by server, copies that were absent, stale or damaged
    lost: set[int] = field(default_factory=set)  # positions that no server has intact


class Scrubber:
    """Every method raises ArchiveUnreachableError."""

    def __init__(self, log: QuorumLog, spares: Mapping[int, Entry] = {}) -> None:
        """`spares` are the writer's own, for a hole in one replica when the others have just lost their disks."""
        self._spares = spares
        self.findings = Findings()
        self.rot_found_at_s = -math.inf  # when the periodic scrub last found a copy gone bad
        self._log = log
        self._pass_at_s = log.unix_s() + _FIRST_PASS_AFTER_S
        self._last_head = 0

    async def step(self) -> float:
        """Does a little of the most urgent work, and returns how many seconds to rest."""
        log = self._log
        await log.settle()
        await self.sweep()
        head, last_head, self._last_head = position_of(log.head), self._last_head, position_of(log.head)
        until = head if head == last_head else head // PAGE * PAGE - 1  # a page that is filling can wait
        marks = {view.state.verified for view in log.views.values() if view.state.verified < until}
        for verified in sorted(marks, reverse=True):
            await self._verify(verified)
        if any(view.state.verified < until for view in log.views.values()):
            return _HURRY_S
        for _ in range(_PAGES_A_STEP):
            if log.unix_s() >= self._pass_at_s:
                await self._scrub_next()
        return REST_S

    async def scrub(self, *, repair: bool) -> Findings:
        """Goes through the whole log."""
        await self._log.settle()
        if repair:
            await self.sweep()
        for number in range(await self._first_page(), position_of(self._log.head) // PAGE + 1):
            await self._check(number, repair=repair)
        return self.findings

    async def sweep(self) -> None:
        """Erases what tombstones cover from each replica that has not yet done so."""
        log = self._log
        due = frozenset(it for view in log.views.values() for it in log.deleted - view.state.swept)
        swept, number = set(log.views), 0
        for tombstone in sorted(due, key=lambda it: it.start):
            span, reached = Span(tombstone.start, tombstone.stop), dict[str, float]()
            number, is_past = max(number, await find_page(log, span.start)), False
            while not is_past and number <= position_of(log.head) // PAGE:
                page, mended = await self._check(number)
                swept, number = swept & mended, number + 1
                is_past = bool(page.entries) and span.is_behind(page.entries[max(page.entries)].batch(), reached)
        if due:
            await log.settle()
            await log.update_states(swept, lambda state: replace(state, swept=state.swept | due))

    async def _verify(self, verified: int) -> None:
        """Reads back the page after that position, for the replicas that have come so far."""
        log = self._log
        page, mended = await self._check((verified + 1) // PAGE if verified else await self._first_page())
        until = page.positions.stop - 1
        due = [index for index in mended if index in log.views and verified <= log.views[index].state.verified < until]
        await log.update_states(due, lambda state: replace(state, verified=until))

    async def _scrub_next(self) -> None:
        log, flaws = self._log, self.findings.flawed.total()
        scrubbed = min(view.state.scrubbed for view in log.views.values())
        page, _ = await self._check((scrubbed + 1) // PAGE if scrubbed else await self._first_page())
        if self.findings.flawed.total() > flaws:
            self.rot_found_at_s = log.unix_s()
        until = page.positions.stop - 1
        if until >= min(view.state.verified for view in log.views.values()):
            until, self._pass_at_s = 0, log.unix_s() + _PASS_EVERY_S
        await log.update_states(log.views, lambda state: replace(state, scrubbed=until))

    async def _first_page(self) -> int:
        return await find_page(self._log, -math.inf)

    async def _check(self, number: int, *, repair: bool = True) -> tuple[Page, set[int]]:
        """Also returns the replicas on which the page is now as it should be."""
        log = self._log
        page = await read_page(log, number, self._spares)
        mended = set(page.copies)
        await self._note_losses(number, page)
        for position, entry in page.entries.items():
            expired = entry.at < log.expires_before and position != position_of(log.head)
            wanted = None if expired else entry.redacted(log.tombstones)
            self.findings.batches += not expired
            for index in sorted(mended):
                copies = {handle: it for handle, it in page.copies[index].items() if it and it.position == position}
                good = [h for h, it in copies.items() if it.id == entry.id and it.erased >= entry.erased]
                self.findings.flawed[log.replicas[index].name] += not (good or expired)
                if repair and not await self._mend(index, number, wanted, copies):
                    mended.remove(index)
        for index in sorted(mended) if repair else ():
            unreadable = [handle for handle, entry in page.copies[index].items() if not entry]
            if unreadable and not await log.replicas[index].repair(number, None, unreadable):
                mended.remove(index)
        return page, mended

    async def _note_losses(self, number: int, page: Page) -> None:
        absent = [position for position in page.positions if position not in page.entries]
        if absent and self._log.retention and number <= await self._first_page() + 1:
            absent = [position for position in absent if position > min(page.entries, default=math.inf)]
        for position in absent:
            require_lost(self._log, page, position)
            self.findings.lost.add(position)

    async def _mend(self, index: int, page: int, wanted: Entry | None, copies: dict[Handle, Entry]) -> bool:
        """Leaves the replica with one copy that is as wanted, or with none."""
        log, replica = self._log, self._log.replicas[index]
        good = [h for h, it in copies.items() if wanted and it.id == wanted.id and it.erased >= wanted.erased]
        kept = max(good, key=lambda handle: (copies[handle].erased, handle), default=None)
        missing = None if kept else wanted
        if (view := log.views.get(index)) is None:
            return False
        if wanted and wanted.position == view.position and not (kept and kept.appended):
            # A replica's last entry is never removed, so it is appended again, unless the log has moved on.
            if appended := await replica.append(view, wanted):
                log.views[index], kept, missing = appended, None, None
            elif not (view := await replica.look()) or view.position <= wanted.position:
                return False
        stale = [handle for handle in copies if handle != kept]
        return not (missing or stale) or await replica.repair(page, missing, stale)


async def delete(log: QuorumLog, tombstones: Iterable[Tombstone]) -> None:
    """Returns once a majority of the replicas has the tombstones, and has erased what they cover."""
    wanted = frozenset(tombstones)
    log.deleted |= wanted
    await log.settle()
    await Scrubber(log).sweep()
    if not all(wanted <= view.state.swept for view in log.views.values()):
        raise ArchiveUnreachableError("an archive server did not finish erasing")
