"""Tells the keepers of each choice until two have echoed it, and then until two have it on their disks.

No client hears of a choice before two keepers hold it, so the next gateway finds it even if one of them is gone too.
"""

import math
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from micmesh.gateway.air import Air
from micmesh.gateway.choices import Entry
from micmesh.mesh import records
from micmesh.mesh.link import Link
from micmesh.mesh.messages import Choice, Chosen, Held, Kept, Topic

EMIT_BY_S = 0.246  # after capture; the rest of 250 ms is for reaching the client
_SILENCE_WAITS_S = 0.015  # for an audible frame to share a datagram with
_SILENCE_AGE_S = 0.2
_LIVE_AGE_S = 0.3
_RETRY_S = 0.007
_COPY_AGAIN_S = 0.45
_TICKETS_LAST_S = 5.0
_DATAGRAM_BYTES = 1340
_HEADER_BYTES = 64 + 4 * 75  # with the echoes


class Announcer:
    def __init__(self, link: Link, air: Air, term: int) -> None:
        self._link = link
        self._air = air
        self._term = term
        self._last_ticket = 0
        self._tickets: dict[int, tuple[Entry, float]] = {}  # each announcement has its own, with its time
        self._unechoed: dict[Entry, float] = {}  # with when to announce it next
        self._unsynced: dict[Entry, float] = {}
        self._seen: dict[tuple[type, int], tuple[int, int]] = {}

    def announce(self, entry: Entry, now_s: float) -> None:
        choice = entry.choice
        waits = not choice.coded and not choice.degraded
        self._unechoed[entry] = min(now_s + _SILENCE_WAITS_S, choice.captured_at + _SILENCE_AGE_S) if waits else now_s

    def withdraw(self, entry: Entry) -> None:
        self._unechoed.pop(entry, None)
        self._unsynced.pop(entry, None)

    def relied_on(self) -> set[int]:
        """The nodes that hold choices of which the keepers may lack copies."""
        return {node for entry in (*self._unechoed, *self._unsynced) for node in entry.witnesses | entry.recalled_from}

    def echoed(self, keeper: int, echo: Held, at_s: float) -> None:
        for entry, sent_at_s in self._news(keeper, echo, echo.mask):
            entry.witnesses.add(keeper)
            if entry in self._unechoed and entry.is_witnessed:
                del self._unechoed[entry]
                self._unsynced[entry] = at_s + _COPY_AGAIN_S
                self._air.timed(at_s - sent_at_s)

    def kept(self, keeper: int, kept: Kept, at_s: float) -> None:
        for entry, _ in self._news(keeper, kept, int.from_bytes(kept.mask, "little")):
            entry.holders.add(keeper)
            entry.witnesses.add(keeper)
            if entry.is_witnessed and self._unechoed.pop(entry, None) is not None:
                self._unsynced[entry] = at_s + _COPY_AGAIN_S
            if entry.is_kept:
                self._unsynced.pop(entry, None)

    def lose_copies(self, keepers: set[int], published: Iterable[Entry], now_s: float) -> None:
        """A keeper that has been replaced may come back with any disk, so its copies are made again."""
        for entry in (*self._unechoed, *self._unsynced):
            entry.holders -= keepers
        for entry in published:
            entry.holders -= keepers
            if not entry.is_kept:
                self._unsynced.setdefault(entry, now_s)

    def step(self, now_s: float) -> float:
        if self._next_due_s(now_s) <= now_s:
            self._send(list(self._due(now_s)))
            while self._tickets and now_s - self._tickets[oldest := next(iter(self._tickets))][1] > _TICKETS_LAST_S:
                del self._tickets[oldest]
        return self._next_due_s(now_s)

    def _next_due_s(self, now_s: float) -> float:
        free_at_s = self._air.free_at_s
        due_s = max(min(self._unsynced.values(), default=math.inf), free_at_s)
        for entry, at_s in self._unechoed.items():
            if at_s < due_s:
                due_s = min(due_s, at_s if self._is_urgent(entry, now_s) else max(at_s, free_at_s))
        return due_s

    def _is_urgent(self, entry: Entry, now_s: float) -> bool:
        return now_s - entry.choice.captured_at < _LIVE_AGE_S

    def _due(self, now_s: float) -> Iterator[tuple[Choice, int]]:
        patience_s = self._air.patience_s
        for entry, at_s in self._unechoed.items():
            if at_s <= now_s or not entry.announcements:
                if self._is_urgent(entry, now_s):
                    self._unechoed[entry] = now_s + (
                        max(_RETRY_S, patience_s / 3) if entry.announcements else patience_s
                    )
                    yield self._ticketed(entry, now_s)
                elif now_s >= self._air.free_at_s:
                    self._unechoed[entry] = now_s + min(patience_s * 2 ** min(entry.announcements + 1, 5), 0.4)
                    yield self._paid_for(self._ticketed(entry, now_s), now_s)
        for entry, at_s in self._unsynced.items():
            if at_s <= now_s >= self._air.free_at_s:
                self._unsynced[entry] = now_s + _COPY_AGAIN_S + patience_s
                yield self._paid_for(self._ticketed(entry, now_s), now_s)

    def _ticketed(self, entry: Entry, now_s: float) -> tuple[Choice, int]:
        self._last_ticket += 1
        self._tickets[self._last_ticket] = entry, now_s
        entry.announcements += 1
        choice = replace(entry.choice, term=self._term, ticket=self._last_ticket)
        if entry.overheard and choice.coded and entry.announcements == 1:
            return replace(choice, coded=b""), records.mark(choice.coded)
        return choice, 0

    def _paid_for(self, announced: tuple[Choice, int], now_s: float) -> tuple[Choice, int]:
        self._air.spend(records.size_on_air(announced[0]) + _HEADER_BYTES // 3, now_s)
        return announced

    def _send(self, announced: list[tuple[Choice, int]]) -> None:
        start, size = 0, 0
        for index, (choice, _) in enumerate(announced):
            needed = records.size_on_air(choice) + 10
            if size and size + needed > _DATAGRAM_BYTES:
                self._link.send(Topic.CHOICES, Chosen(tuple(announced[start:index])))
                start, size = index, 0
            size += needed
        if size:
            self._link.send(Topic.CHOICES, Chosen(tuple(announced[start:])))

    def _news(self, keeper: int, answer: Held | Kept, mask: int) -> Iterator[tuple[Entry, float]]:
        """The announcements that an answer names, except those that this keeper's last answer named too."""
        last_newest, last_mask = self._seen.get((type(answer), keeper), (0, 0))
        self._seen[type(answer), keeper] = answer.newest, mask
        if 0 <= answer.newest - last_newest < mask.bit_length():
            mask &= ~(last_mask << (answer.newest - last_newest))
        while mask:
            back = mask.bit_length() - 1
            mask ^= 1 << back
            if announcement := self._tickets.get(answer.newest - back):
                yield announcement
