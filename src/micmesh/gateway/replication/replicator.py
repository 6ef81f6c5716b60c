"""Tells the keepers of each choice until two have echoed it, and then until two have it on their disks.

No client hears of a choice before two keepers hold it, so the next gateway finds it even if one of them is gone too.
"""

import math
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice

from msgspec.structs import replace

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.receive_buffer import ReceiveBuffer
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.gateway.versions import Entry
from micmesh.protocol import wal_records
from micmesh.protocol.link import Link
from micmesh.protocol.messages import DurableAck, FrameVersion, MemoryAck, Replicate, Topic

EMIT_BY_S = 0.246  # after capture; the rest of 250 ms is for reaching the client
LIVE_AGE_S = 0.3  # an older frame is late whatever is done, so nothing hurries for it
_COMPANY_S = 0.02  # a frame that is late anyway waits this long for others to share a datagram with
# A silent frame waits for company until one of these ages. In between, its echoes would queue behind the signals.
_SILENCE_AGES_S = (0.146, 0.182)
_UNSEEN_COMPANY_S = 0.008  # frames are lost together, so their unseen choices can share a datagram too
_POLL_S = 0.007
_SPACING_S = 0.002  # choices made this close together share a datagram, and its echoes
_TRIES_WITHOUT_AUDIO = 3
_COPY_AGAIN_S = 0.5
_COPIED_AT_ONCE = 96
_TICKETS_REMEMBERED = 1000
_DATAGRAM_BYTES = 1330
_SHARE_OF_ECHOES_BYTES = 50


class Replicator:
    def __init__(self, link: Link, earshot: ReceiveBuffer, air: RepairBudget, term: int) -> None:
        self._link = link
        self._earshot = earshot
        self._air = air
        self._term = term
        self._last_ticket = 0
        self._tickets: dict[int, Entry] = {}  # each announcement has its own
        self._datagrams: dict[int, tuple[range, float]] = {}  # by its last ticket: all its tickets, and its time
        self._unechoed: dict[Entry, float] = {}  # with when to announce it next
        self._unsynced: dict[Entry, float] = {}
        self._to_copy: deque[Entry] = deque()  # there may be minutes of these, so they join `_unsynced` a few at a time
        self._seen: dict[tuple[type, int], tuple[int, int]] = {}
        self._sent_at_s = -math.inf
        self._poll_at_s = math.inf
        self._polls = 0  # since the last echo

    def announce(self, entry: Entry, now_s: float) -> None:
        choice = entry.choice
        if not _is_urgent(entry, now_s):
            self._unechoed[entry] = now_s + _COMPANY_S
        elif not choice.digest:
            self._unechoed[entry] = now_s + _UNSEEN_COMPANY_S
        elif choice.coded or choice.degraded:
            self._unechoed[entry] = now_s
        else:
            times_s = (choice.captured_at + age_s for age_s in _SILENCE_AGES_S)
            self._unechoed[entry] = next((at_s for at_s in times_s if at_s > now_s), now_s)

    def withdraw(self, entry: Entry) -> None:
        self._unechoed.pop(entry, None)
        self._unsynced.pop(entry, None)

    def relied_on(self) -> set[int]:
        """The nodes that hold choices of which the keepers may lack copies."""
        entries = (*self._unechoed, *self._unsynced, *islice(reversed(self._to_copy), _COPIED_AT_ONCE))
        return {node for entry in entries for node in entry.witnesses | entry.recalled_from}

    def echoed(self, keeper: int, echo: MemoryAck, at_s: float) -> None:
        datagram, sent_at_s = self._datagrams.get(echo.newest, (range(0), None))
        if sent_at_s is not None:
            self._air.timed(at_s - sent_at_s)
        for entry in self._news(keeper, echo, echo.mask):
            entry.witnesses.add(keeper)
            if entry in self._unechoed and entry.is_witnessed:
                del self._unechoed[entry]
                self._unsynced[entry] = at_s + _COPY_AGAIN_S
        self._polls = 0
        for entry, due_s in self._unechoed.items():
            if 0 < entry.ticket <= echo.newest and keeper not in entry.witnesses:
                entry.missed_by.add(keeper)
                if entry.ticket in datagram:  # the announcement came, so what is missing is the audio
                    entry.overheard = False
                # The other keepers' echoes may well be enough, and about to come.
                wait_s = self._air.patience_s / 2 if len(entry.missed_by) < 3 else 0.0
                self._unechoed[entry] = min(due_s, at_s + wait_s) if entry.choice.digest else math.inf

    def kept(self, keeper: int, kept: DurableAck, at_s: float) -> None:
        for entry in self._news(keeper, kept, int.from_bytes(kept.mask, "little")):
            entry.holders.add(keeper)
            entry.witnesses.add(keeper)
            if entry.is_witnessed and self._unechoed.pop(entry, None) is not None:
                self._unsynced[entry] = at_s + _COPY_AGAIN_S
            if entry.is_kept:
                self._unsynced.pop(entry, None)

    def lose_copies(self, keepers: set[int], published: Iterable[Entry]) -> None:
        """A keeper that has fallen silent may come back with any disk, so its copies are made again."""
        for entry in (*self._unechoed, *self._unsynced):
            entry.holders -= keepers
        self._to_copy.clear()
        for entry in published:
            entry.holders -= keepers
            if not entry.is_kept:
                entry.overheard = False
                self._to_copy.append(entry)

    def step(self, now_s: float) -> float:
        while self._to_copy and len(self._unsynced) < _COPIED_AT_ONCE:
            if not (entry := self._to_copy.popleft()).is_kept:
                self._unsynced.setdefault(entry, now_s)
        if self._next_due_s(now_s) <= now_s:
            self._send(list(self._due(now_s)), now_s)
        if now_s >= self._poll_at_s:
            self._poll(now_s)
        return min(self._next_due_s(now_s), self._poll_at_s)

    def _poll(self, now_s: float) -> None:
        """An echo is far more often lost than an announcement, and cheaper to ask for again."""
        if not any(entry.ticket and len(entry.missed_by) < 3 for entry in self._unechoed):
            self._poll_at_s = math.inf
        elif self._earshot.had_lull(self._sent_at_s, now_s) or now_s - self._sent_at_s > 2 * self._air.patience_s:
            self._last_ticket += 1  # so that its answers can be told from those that were lost
            self._transmit((), now_s)
            self._polls += 1
            self._poll_at_s = now_s + min(max(_POLL_S, self._air.patience_s / 2) * max(1, self._polls - 4), 0.2)
        else:
            self._poll_at_s = now_s + _POLL_S / 2

    def _next_due_s(self, now_s: float) -> float:
        free_at_s = self._air.free_at_s
        due_s = max(min(self._unsynced.values(), default=math.inf), free_at_s)
        for entry, at_s in self._unechoed.items():
            if at_s < due_s:
                due_s = min(due_s, at_s if _is_urgent(entry, now_s) or _is_cheap(entry) else max(at_s, free_at_s))
        return max(due_s, self._sent_at_s + (SLOT_S if self._air.is_crowded else _SPACING_S))

    def _due(self, now_s: float) -> Iterator[tuple[FrameVersion, int]]:
        again_at_s = now_s + _COPY_AGAIN_S + self._air.patience_s
        for waiting in (self._unsynced, self._unechoed):  # the oldest first: saving goes in order
            for entry, at_s in waiting.items():
                urgent = _is_urgent(entry, now_s)
                if (at_s <= now_s or not entry.ticket) and (urgent or _is_cheap(entry) or now_s >= self._air.free_at_s):
                    waiting[entry] = again_at_s
                    choice, mark = self._ticketed(entry)
                    if not urgent:
                        self._air.spend(wal_records.size_on_air(choice) + _SHARE_OF_ECHOES_BYTES, now_s)
                    yield choice, mark

    def _ticketed(self, entry: Entry) -> tuple[FrameVersion, int]:
        by_mark = _is_cheap(entry) and entry.choice.coded
        entry.ticket = self._last_ticket = self._last_ticket + 1
        entry.announcements += 1
        entry.missed_by.clear()
        self._tickets[entry.ticket] = entry
        choice = replace(entry.choice, term=self._term, ticket=entry.ticket)
        return (replace(choice, coded=b""), wal_records.mark(choice.coded)) if by_mark else (choice, 0)

    def _send(self, announced: list[tuple[FrameVersion, int]], now_s: float) -> None:
        start, size = 0, 0
        for index, (choice, _) in enumerate(announced):
            needed = wal_records.size_on_air(choice) + 10
            if size and size + needed > _DATAGRAM_BYTES:
                self._transmit(announced[start:index], now_s)
                start, size = index, 0
            size += needed
        if size:
            self._transmit(announced[start:], now_s)
            self._poll_at_s = now_s + self._air.patience_s

    def _transmit(self, announced: Sequence[tuple[FrameVersion, int]], now_s: float) -> None:
        last_ticket = announced[-1][0].ticket if announced else self._last_ticket
        self._link.send(Topic.CHOICES, Replicate(self._term, last_ticket, tuple(announced)))
        self._sent_at_s = now_s
        self._datagrams[last_ticket] = range(last_ticket + 1 - len(announced), last_ticket + 1), now_s
        for by_ticket in (self._tickets, self._datagrams):
            while len(by_ticket) > _TICKETS_REMEMBERED:
                del by_ticket[next(iter(by_ticket))]

    def _news(self, keeper: int, answer: MemoryAck | DurableAck, mask: int) -> Iterator[Entry]:
        """The announcements that an answer names, except those that this keeper's last answer named too."""
        last_newest, last_mask = self._seen.get((type(answer), keeper), (0, 0))
        self._seen[type(answer), keeper] = answer.newest, mask
        if 0 <= answer.newest - last_newest < mask.bit_length():
            mask &= ~(last_mask << (answer.newest - last_newest))
        while mask:
            back = mask.bit_length() - 1
            mask ^= 1 << back
            if entry := self._tickets.get(answer.newest - back):
                yield entry


def _is_cheap(entry: Entry) -> bool:
    """Whether it will be announced without its audio."""
    return entry.overheard and entry.announcements < _TRIES_WITHOUT_AUDIO


def _is_urgent(entry: Entry, now_s: float) -> bool:
    return now_s - entry.choice.captured_at < LIVE_AGE_S
