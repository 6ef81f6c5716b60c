"""Quorum replication: sends each version to the keepers until two have acknowledged it, and two have synced it.

No client gets a frame before two keepers hold it, so the next gateway finds it even if one of them is gone too. Each
transmission has its own log sequence number (LSN), and keepers answer with selective acknowledgements, as in RFC 2018.
"""

import math
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice

from msgspec.structs import replace

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.receive_buffer import ReceiveBuffer
from micmesh.gateway.repair_budget import RepairBudget
from micmesh.gateway.stamps import version_stamp
from micmesh.gateway.versions import Entry
from micmesh.protocol import timing, wal_records
from micmesh.protocol.link import Link
from micmesh.protocol.messages import DurableAck, FrameVersion, MemoryAck, Replicate, Topic

_COALESCE_S = 0.02  # a frame that is late anyway waits this long for others to share a datagram with
# A silent frame waits to share a datagram until one of these ages. In between, its acks would queue behind the signals.
_SPECULATIVE_COALESCE_S = 0.008  # frames are lost together, so their speculative versions can share a datagram too
_POLL_S = 0.007
_LAST_CALLS = 24  # polls in a row, after which the keepers are out of reach rather than unheard
_SPACING_S = 0.002  # versions this close together share a datagram, and its acks
_TRIES_WITHOUT_AUDIO = 3
_COPY_AGAIN_S = 0.5
_COPIED_AT_ONCE = 96
_LSNS_REMEMBERED = 1000
_DATAGRAM_BYTES = 1330
_ACK_SHARE_BYTES = 50


class Replicator:
    def __init__(self, link: Link, received: ReceiveBuffer, budget: RepairBudget, term: int) -> None:
        self._link = link
        self._received = received
        self._budget = budget
        self._term = term
        self._last_lsn = 0
        self._lsns: dict[int, Entry] = {}
        self._datagrams: dict[int, tuple[range, float]] = {}  # by last LSN: all its LSNs, and when it was sent
        self._unacked: dict[Entry, float] = {}  # with when to send it next
        self._unsynced: dict[Entry, float] = {}
        self._to_copy: deque[Entry] = deque()  # there may be minutes of these, so they join `_unsynced` a few at a time
        self._seen: dict[tuple[type, int], tuple[int, int]] = {}
        self._sent_at_s = -math.inf
        self._poll_at_s = math.inf
        self._polls = 0  # since the last ack

    def replicate(self, entry: Entry, now_s: float) -> None:
        version = entry.version
        if not _is_urgent(entry, now_s):
            self._unacked[entry] = now_s + _COALESCE_S
        elif not version.digest:
            self._unacked[entry] = now_s + _SPECULATIVE_COALESCE_S
        elif version.coded or version.degraded:
            self._unacked[entry] = now_s
        else:
            times_s = (version.captured_at + age_s for age_s in timing.SILENCE_AGES_S)
            self._unacked[entry] = next((at_s for at_s in times_s if at_s > now_s), now_s + _POLL_S)

    @property
    def last_lsn(self) -> int:
        return self._last_lsn

    def withdraw(self, entry: Entry) -> None:
        self._unacked.pop(entry, None)
        self._unsynced.pop(entry, None)

    def relied_on(self) -> set[int]:
        """The nodes that hold versions of which the keepers may lack copies."""
        entries = (*self._unacked, *self._unsynced, *islice(reversed(self._to_copy), _COPIED_AT_ONCE))
        return {node for entry in entries for node in entry.acked_by | entry.recalled_from}

    def on_memory_ack(self, keeper: int, ack: MemoryAck, at_s: float) -> None:
        datagram, sent_at_s = self._datagrams.get(ack.newest, (range(0), None))
        if sent_at_s is not None:
            self._budget.rtt.observe(at_s - sent_at_s)
            self._received.channel.observe_sent(sent_at_s)
        for entry in self._newly_acked(keeper, ack, ack.mask):
            entry.acked_by.add(keeper)
            if entry in self._unacked and entry.has_quorum:
                del self._unacked[entry]
                self._unsynced[entry] = at_s + _COPY_AGAIN_S
        self._polls = 0
        for entry, due_s in self._unacked.items():
            if 0 < entry.lsn <= ack.newest and keeper not in entry.acked_by:
                entry.missed_by.add(keeper)
                if entry.lsn in datagram:  # the keeper got the record, so what it lacks is the audio
                    entry.overheard = False
                # The other keepers' acks may well be enough, and about to come.
                wait_s = self._budget.rtt.timeout_s / 2 if len(entry.missed_by) < 3 else 0.0
                self._unacked[entry] = math.inf if entry.speculative else min(due_s, at_s + wait_s)

    def on_durable_ack(self, keeper: int, ack: DurableAck, at_s: float) -> None:
        for entry in self._newly_acked(keeper, ack, int.from_bytes(ack.mask, "little")):
            entry.synced_by.add(keeper)
            entry.acked_by.add(keeper)
            if entry.has_quorum and self._unacked.pop(entry, None) is not None:
                self._unsynced[entry] = at_s + _COPY_AGAIN_S
            if entry.is_durable:
                self._unsynced.pop(entry, None)

    def lose_copies(self, keepers: set[int], published: Iterable[Entry]) -> None:
        """A keeper that has fallen silent may come back with any disk, so its copies are made again."""
        for entry in (*self._unacked, *self._unsynced):
            entry.synced_by -= keepers
        self._to_copy.clear()
        for entry in published:
            entry.synced_by -= keepers
            if not entry.is_durable:
                entry.overheard = False
                self._to_copy.append(entry)

    def copy(self, entries: Iterable[Entry]) -> None:
        """For versions that were published long ago, and need only be made durable."""
        self._to_copy.extend(entries)

    def step(self, now_s: float) -> float:
        while self._to_copy and len(self._unsynced) < _COPIED_AT_ONCE:
            if not (entry := self._to_copy.popleft()).is_durable:
                self._unsynced.setdefault(entry, now_s)
        if self._next_due_s(now_s) <= now_s:
            self._send(list(self._due(now_s)), now_s)
        if now_s >= self._last_call_at_s(now_s):
            self._send_poll(now_s)
        elif now_s >= self._poll_at_s:
            self._poll(now_s)
        return min(self._next_due_s(now_s), self._poll_at_s, self._last_call_at_s(now_s))

    def _last_call_at_s(self, now_s: float) -> float:
        """Only an ack that comes after a burst of loss is heard, so polls are densest just before a frame is due."""
        rtt = self._budget.rtt
        if rtt.is_congested or self._polls > _LAST_CALLS:
            return math.inf
        at_s = max(self._sent_at_s + (timing.LAST_CALL_EVERY_S if self._polls else rtt.clear_s), now_s)
        if not self._received.channel.has_drained(self._sent_at_s, now_s):  # the acks may only be queued
            at_s = max(at_s, now_s + _SPACING_S)
        windows_s = (
            timing.last_calls_s(entry.version.captured_at, rtt.clear_s)
            for entry in self._unacked
            if entry.lsn and len(entry.missed_by) < 3
        )
        return min((max(from_s, at_s) for from_s, to_s in windows_s if at_s < to_s), default=math.inf)

    def _poll(self, now_s: float) -> None:
        """An ack is far more often lost than a record, and cheaper to ask for again."""
        if not any(entry.lsn and len(entry.missed_by) < 3 for entry in self._unacked):
            self._poll_at_s = math.inf
        elif (
            self._received.channel.has_drained(self._sent_at_s, now_s)
            or now_s - self._sent_at_s > 2 * self._budget.rtt.timeout_s
        ):
            self._send_poll(now_s)
        else:
            self._poll_at_s = now_s + _POLL_S / 2

    def _send_poll(self, now_s: float) -> None:
        self._last_lsn += 1  # so that its answers can be told from those that were lost
        self._transmit((), now_s)
        self._polls += 1
        self._poll_at_s = now_s + min(max(_POLL_S, self._budget.rtt.timeout_s / 2) * max(1, self._polls - 12), 0.2)

    def _next_due_s(self, now_s: float) -> float:
        free_at_s = self._budget.free_at_s
        due_s = max(min(self._unsynced.values(), default=math.inf), free_at_s)
        for entry, at_s in self._unacked.items():
            if at_s < due_s:
                due_s = min(due_s, at_s if _is_urgent(entry, now_s) or _is_cheap(entry) else max(at_s, free_at_s))
        rtt = self._budget.rtt  # each datagram brings four acks, so they are fewer and fuller while there is a queue
        spacing_s = SLOT_S if rtt.is_congested else min(max(rtt.median_s - rtt.clear_s, _SPACING_S), _POLL_S)
        return max(due_s, self._sent_at_s + spacing_s)

    def _due(self, now_s: float) -> Iterator[tuple[FrameVersion, int]]:
        again_at_s = now_s + _COPY_AGAIN_S + self._budget.rtt.timeout_s
        for waiting in (self._unsynced, self._unacked):  # the oldest first: saving goes in order
            for entry, at_s in waiting.items():
                urgent = _is_urgent(entry, now_s)
                if (at_s <= now_s or not entry.lsn) and (urgent or _is_cheap(entry) or now_s >= self._budget.free_at_s):
                    waiting[entry] = again_at_s
                    version, audio_hash = self._assign_lsn(entry)
                    if not urgent:
                        self._budget.spend(wal_records.size_on_air(version) + _ACK_SHARE_BYTES, now_s)
                    yield version, audio_hash

    def _assign_lsn(self, entry: Entry) -> tuple[FrameVersion, int]:
        by_hash = _is_cheap(entry) and entry.version.coded
        entry.lsn = self._last_lsn = self._last_lsn + 1
        entry.transmissions += 1
        entry.missed_by.clear()
        self._lsns[entry.lsn] = entry
        version = replace(entry.version, term=self._term, lsn=entry.lsn)
        version = replace(version, stamp=version_stamp(version, self._link.keys))
        return (replace(version, coded=b""), wal_records.audio_hash(version.coded)) if by_hash else (version, 0)

    def _send(self, records: list[tuple[FrameVersion, int]], now_s: float) -> None:
        start, size = 0, 0
        for index, (version, _) in enumerate(records):
            needed = wal_records.size_on_air(version) + 10
            if size and size + needed > _DATAGRAM_BYTES:
                self._transmit(records[start:index], now_s)
                start, size = index, 0
            size += needed
        if size:
            self._transmit(records[start:], now_s)
            self._poll_at_s = now_s + self._budget.rtt.timeout_s

    def _transmit(self, records: Sequence[tuple[FrameVersion, int]], now_s: float) -> None:
        last_lsn = records[-1][0].lsn if records else self._last_lsn
        speculative = {entry.lsn for entry in self._unacked if entry.speculative}
        reserves = tuple(version.lsn for version, _ in records if version.degraded and version.lsn in speculative)
        self._link.send(Topic.REPLICATION, Replicate(self._term, last_lsn, tuple(records), reserves))
        self._sent_at_s = now_s
        self._datagrams[last_lsn] = range(last_lsn + 1 - len(records), last_lsn + 1), now_s
        for by_lsn in (self._lsns, self._datagrams):
            while len(by_lsn) > _LSNS_REMEMBERED:
                del by_lsn[next(iter(by_lsn))]

    def _newly_acked(self, keeper: int, answer: MemoryAck | DurableAck, mask: int) -> Iterator[Entry]:
        """The entries that an ack names, except those that this keeper's last ack named too."""
        last_newest, last_mask = self._seen.get((type(answer), keeper), (0, 0))
        self._seen[type(answer), keeper] = answer.newest, mask
        if 0 <= answer.newest - last_newest < mask.bit_length():
            mask &= ~(last_mask << (answer.newest - last_newest))
        while mask:
            back = mask.bit_length() - 1
            mask ^= 1 << back
            if entry := self._lsns.get(answer.newest - back):
                yield entry


def _is_cheap(entry: Entry) -> bool:
    """Whether the entry will be sent without its audio."""
    return entry.overheard and entry.transmissions < _TRIES_WITHOUT_AUDIO


def _is_urgent(entry: Entry, now_s: float) -> bool:
    return now_s - entry.version.captured_at < timing.LIVE_AGE_S
