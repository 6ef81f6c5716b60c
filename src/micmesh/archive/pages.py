"""Reads the log a page at a time from every replica, and tells the log's own entries from stale and damaged copies."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

from micmesh.archive.entry import PAGE, Entry, position_of
from micmesh.archive.quorum import ArchiveUnreachableError, QuorumLog
from micmesh.archive.replica import Handle

Copies = dict[int, dict[Handle, Entry | None]]  # by replica


@dataclass(frozen=True, slots=True)
class Page:
    positions: range  # as far as the head
    entries: dict[int, Entry]  # by position, in order; one that no replica has intact is absent
    copies: Copies


async def read_page(log: QuorumLog, number: int, spares: Mapping[int, Entry] = {}) -> Page:
    """The log must have been settled. Raises ArchiveUnreachableError."""
    positions = range(max(number * PAGE, 1), min((number + 1) * PAGE, position_of(log.head) + 1))
    copies = await _read_copies(log, number)
    found = _by_position(log, copies)
    last_ids = [entry.id for entry in found[(number + 1) * PAGE - 1]]
    if last_ids and (len(last_ids) == 1 or len(set(last_ids)) > 1):
        found |= _by_position(log, await _read_copies(log, number + 1))
    entries: dict[int, Entry] = {}
    for position in positions:
        if not found[position] and log.head and (spare := spares.get(position)) and spare.origin == log.head.origin:
            found[position].append(spare)
        if log.head and position == log.head.position:
            candidates = [log.head, *(entry for entry in found[position] if entry.id == log.head.id)]
        else:  # a lone copy may be left from a write that never finished, but the next entry names the right one
            parent = _commonest([entry.parent for entry in found[position + 1]] or [it.id for it in found[position]])
            candidates = [entry for entry in found[position] if entry.id == parent]
        if candidates:
            entries[position] = max(candidates, key=lambda entry: entry.erased)
    return Page(positions, entries, copies)


def require_lost(log: QuorumLog, page: Page, position: int) -> None:
    """Raises ArchiveUnreachableError if an absent entry may yet be on a server that did not answer."""
    verified = [index in log.views and log.views[index].state.verified >= position for index in page.copies]
    if len(page.copies) < len(log.replicas) and not (len(verified) > 1 and all(verified)):
        raise ArchiveUnreachableError(f"batch {position} is on none of the archive's servers that answer")


async def find_page(log: QuorumLog, since: float) -> int:
    """By binary search, the last page that begins before a Unix time, or else the first that has not expired."""
    low, high = 0, position_of(log.head) // PAGE
    if since <= 0 and not log.retention:
        return low
    while low < high:
        middle = (low + high + 1) // 2
        first = next(iter((await read_page(log, middle)).entries.values()), None)
        is_early = first.at < since if first else log.retention is not None
        low, high = (middle, high) if is_early else (low, middle - 1)
    return low


async def _read_copies(log: QuorumLog, number: int) -> Copies:
    if not (copies := await log.ask({index: log.replicas[index].read(number) for index in log.views})):
        raise ArchiveUnreachableError("the archive does not answer")
    return copies


def _by_position(log: QuorumLog, copies: Copies) -> defaultdict[int, list[Entry]]:
    found = defaultdict(list)
    for held in copies.values():
        for entry in dict.fromkeys(held.values()):
            if entry and log.head and entry.origin == log.head.origin:
                found[entry.position].append(entry)
    return found


def _commonest(ids: list[bytes]) -> bytes | None:
    return Counter(ids).most_common(1)[0][0] if ids else None
