"""A node's part in replication. While it is in the replica set, it acknowledges the gateway's versions and syncs them.

Every node, keeper or not, follows only the highest term that it has heard of (fencing), and answers a new gateway's
request for log recovery with all that it holds.
"""

import bisect
import math
from collections import deque
from collections.abc import Mapping

from msgspec.structs import replace

from micmesh.node.keeper.wal import WriteAheadLog
from micmesh.protocol import wal_records
from micmesh.protocol.fallback import Fallbacks
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import (
    BackfillFrame,
    DurableAck,
    Erase,
    Frame,
    FrameVersion,
    MemoryAck,
    RecoverReply,
    RecoverRequest,
    ReplicaSet,
    Replicate,
    Signal,
    Superseded,
    Topic,
    VersionsReply,
    VersionsRequest,
    inbox_topic,
    signal_topic,
)
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Synced
from micmesh.protocol.timing import REPLICA_SET_EVERY_S, REPORT_EVERY_S

_QUARANTINE_S = 2.4 * REPLICA_SET_EVERY_S  # after a boot: its disk may have forgotten a term, so it listens first
_LAPSE_S = 20.0  # long enough to be at work still when a gateway comes back
_OVERHEARD = 1500  # slots of one reference: ten seconds or more
_PAGE = 28
_RESERVE_WAITS_S = 0.1  # so it is on disk before a gateway could publish it
_RECOVERY_LASTS_S = 10.0  # a gateway that already leads may still be fetching its backlog
_TO_GATEWAY = inbox_topic(GATEWAY_ID)


class _AckWindow:
    """Which of the last `span` LSNs are held. Each ack repeats them all, so a lost ack costs little."""

    def __init__(self, span: int) -> None:
        self.newest = 0
        self.mask = 0
        self._span = span

    def reach(self, lsn: int) -> None:
        if lsn > self.newest:
            self.mask = (self.mask << min(lsn - self.newest, self._span)) % (1 << self._span)
            self.newest = lsn

    def add(self, lsn: int) -> None:
        self.reach(lsn)
        if self.newest - lsn < self._span:
            self.mask |= 1 << (self.newest - lsn)


class Keeper:
    def __init__(self, link: Link, files: Mapping[str, bytes]) -> None:
        self._link = link
        self._wal = WriteAheadLog(link, files)
        self._reserves: list[tuple[FrameVersion, float]] = []  # with when each is to be written
        self._enter(self._wal.highest_term)
        self._replica_set: ReplicaSet | None = None
        self._overheard: dict[tuple[int, int], list[bytes]] = {}  # by slot and reference
        self._fallbacks = Fallbacks()
        self._frames = deque[Frame](maxlen=64)
        self._booted_at_s = math.inf
        self._named_until_s = self._reports_until_s = -math.inf
        self._report_at_s = -math.inf
        self._ack_owed = False
        self._first_term_kept = math.inf  # since it booted
        self._subscription: tuple[bool, bool, tuple[int, ...]] | None = None
        self._listen(named=False)

    def is_named(self, now_s: float) -> bool:
        return now_s < self._named_until_s

    def receive(self, heard: Heard) -> None:
        message = heard.message
        if isinstance(message, Frame | Signal | BackfillFrame):
            if self.is_named(heard.at_s):
                self._overhear(heard.sender, message)
        elif heard.sender == GATEWAY_ID:
            if isinstance(message, Replicate):
                self._store(message, heard.at_s)
            elif isinstance(message, ReplicaSet) and self._follows(message.term):
                self._on_replica_set(message, heard.at_s)
            elif isinstance(message, ReplicaSet) and self._link.me in message.keepers:
                self._link.send(_TO_GATEWAY, Superseded(self._term))  # its successor may have left no other trace
            elif isinstance(message, Erase):
                self._wal.erase(message.tombstones)
            elif isinstance(message, RecoverRequest):
                self._recovery_asked_at_s = heard.at_s
                self._list_versions(message)
            elif isinstance(message, VersionsRequest) and self._follows(message.term):
                self._recovery_asked_at_s = heard.at_s
                self._retrieve(message)

    def synced(self, result: Synced) -> None:
        for version in self._wal.synced(result):
            if version.term == self._term:
                self._on_disk.add(version.lsn)
                self._report_at_s = -math.inf

    def step(self, now_s: float) -> float:
        self._booted_at_s = min(self._booted_at_s, now_s)
        if self._ack_owed:
            self._ack_owed = False
            self._link.send(Topic.ACKS, MemoryAck(self._term, self._held.newest, self._held.mask))
        self._write_reserves(now_s)
        wake_at_s = min(self._wal.step(now_s), self._reserves[0][1] if self._reserves else math.inf)
        self._listen(self.is_named(now_s))
        if now_s >= self._reports_until_s:
            return wake_at_s
        if now_s >= self._report_at_s:
            self._report_at_s = now_s + REPORT_EVERY_S
            mask = self._on_disk.mask.to_bytes(16, "little")
            self._link.send(
                Topic.REPORTS, DurableAck(self._term, self._on_disk.newest, mask, self._wal.is_healthy(now_s))
            )
        return min(wake_at_s, self._report_at_s)

    def _follows(self, term: int) -> bool:
        """The fence: a gateway that has been succeeded gets no ack, and so can tell its clients nothing more."""
        if term > self._term:
            self._enter(term)
        return term == self._term

    def _enter(self, term: int) -> None:
        self._write_reserves(math.inf)
        self._term = term
        self._held, self._on_disk = _AckWindow(32), _AckWindow(128)
        self._recovered: list[FrameVersion] | None = None
        self._query, self._recovery_asked_at_s = 0, -math.inf
        self._recovered_audio: dict[int, bytes] = {}  # so that what is adopted need not cross the air again

    def _on_replica_set(self, replica_set: ReplicaSet, at_s: float) -> None:
        if self._replica_set is not None and (replica_set.term, replica_set.number) < (
            self._replica_set.term,
            self._replica_set.number,
        ):
            return
        self._replica_set = replica_set
        if at_s > self._recovery_asked_at_s + _RECOVERY_LASTS_S:
            self._recovered = None
        named = self._link.me in replica_set.keepers and at_s - self._booted_at_s > _QUARANTINE_S
        self._named_until_s = at_s + _LAPSE_S if named else -math.inf
        self._first_term_kept = min(self._first_term_kept, replica_set.term if named else math.inf)
        # A former keeper vouches for its copies only while it has never stopped: after a reboot its disk may be any.
        vouches = self._link.me in replica_set.former and at_s < self._reports_until_s
        self._reports_until_s = at_s + _LAPSE_S if named or vouches else -math.inf
        if not named:
            self._overheard.clear()
            self._recovered_audio.clear()
        self._wal.release(replica_set.release_before)

    def _overhear(self, sender: int, sound: Frame | Signal | BackfillFrame) -> None:
        if isinstance(sound, Frame):
            self._frames.append(sound)
            if sound.coded:
                self._overheard.setdefault((sound.slot, sound.reference), []).append(sound.coded)
        else:
            for slot, coded in self._fallbacks.hear(sender, sound):
                self._overheard.setdefault((slot, sender), []).append(coded)
        while len(self._overheard) > _OVERHEARD:
            del self._overheard[next(iter(self._overheard))]

    def _store(self, message: Replicate, at_s: float) -> None:
        if not self.is_named(at_s) or not self._follows(message.term):
            return
        self._held.reach(message.last_lsn)
        self._ack_owed = True
        for version, audio_hash in message.versions:
            if (whole := self._complete(version, audio_hash)) and self._hold(whole, message, at_s):
                self._held.add(version.lsn)

    def _hold(self, version: FrameVersion, message: Replicate, at_s: float) -> bool:
        """A reserve is nearly always replaced within a slot, so it is written only if that has not happened."""
        if version.lsn in message.reserves and self._wal.is_healthy(at_s):
            self._reserves.append((version, at_s + _RESERVE_WAITS_S))
        elif not self._wal.put(version):
            return False
        self._reserves = [it for it in self._reserves if _frame(it[0]) != _frame(version) or it[0].lsn >= version.lsn]
        return True

    def _write_reserves(self, due_by_s: float) -> None:
        while self._reserves and self._reserves[0][1] <= due_by_s:
            self._wal.put(self._reserves.pop(0)[0], acknowledged=True)

    def _complete(self, version: FrameVersion, audio_hash: int) -> FrameVersion | None:
        """Fills in what the gateway left out, if it was overheard."""
        if version.digest and not audio_hash:
            return version
        if version.digest:
            heard = reversed(self._overheard.get((version.slot, version.reference), ()))
            coded = next(
                (it for it in heard if wal_records.audio_hash(it) == audio_hash), self._recovered_audio.get(audio_hash)
            )
            return None if coded is None else replace(version, coded=coded)
        for it in self._frames:
            if (it.stream, it.slot, it.epoch) == (version.stream, version.slot, version.epoch):
                labelled = replace(version, reference=it.reference, nodes=it.nodes, borrowed=it.borrowed)
                return replace(labelled, coded=it.coded, fragile_end=it.fragile_end, active_percent=it.active_percent)
        return None

    def _list_versions(self, request: RecoverRequest) -> None:
        if not self._follows(request.term):
            self._link.send(_TO_GATEWAY, Superseded(self._term))
            return
        if self._link.me in request.excused or request.query < self._query:
            return
        if self._recovered is None or request.query > self._query:
            self._recovered, self._query = self._wal.recover(request), request.query
            self._recovered_audio = {
                wal_records.audio_hash(version.coded): version.coded for version in self._recovered
            }
        start = bisect.bisect(self._recovered, request.after, key=_frame) if request.after else 0
        versions = tuple((*_frame(version), *version.rank) for version in self._recovered[start : start + _PAGE])
        more = start + _PAGE < len(self._recovered)
        was_keeper = self._first_term_kept < self._term
        reply = RecoverReply(self._term, request.after, self._replica_set, versions, more, was_keeper, request.query)
        self._link.send(_TO_GATEWAY, reply)

    def _retrieve(self, wanted: VersionsRequest) -> None:
        held = self._recovered or []
        for frame in wanted.frames:
            index = bisect.bisect_left(held, frame, key=_frame)
            if index < len(held) and _frame(held[index]) == frame:
                self._link.send(_TO_GATEWAY, VersionsReply(held[index]))

    def _listen(self, named: bool) -> None:
        references = self._replica_set.references if named and self._replica_set else ()
        subscription = (named, bool(self._recovered), references)
        if subscription != self._subscription:
            self._subscription = subscription
            # What nodes send to the gateway's inbox includes the audio that it fetches, and will replicate.
            lazy = [Topic.HEARTBEATS, *[Topic.FRAMES, _TO_GATEWAY] * named, *map(signal_topic, references)]
            urgent = [Topic.NEWS, *[Topic.REPLICATION] * named, *[inbox_topic(self._link.me)] * bool(self._recovered)]
            self._link.listen(self, lazy=lazy, urgent=urgent)


def _frame(version: FrameVersion) -> tuple[int, int]:
    return version.stream, version.seq
