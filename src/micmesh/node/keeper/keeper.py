"""A node's part in saving. While the gateway names it a keeper, it echoes the gateway's choices and syncs them.

Named or not, it follows only the highest term that it has heard of, and tells a new gateway all that it holds.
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
_PAGE = 32
_TO_GATEWAY = inbox_topic(GATEWAY_ID)


class _Tickets:
    """Which of the last `span` tickets are held. Each answer repeats them all, so a lost answer costs little."""

    def __init__(self, span: int) -> None:
        self.newest = 0
        self.mask = 0
        self._span = span

    def reach(self, ticket: int) -> None:
        if ticket > self.newest:
            self.mask = (self.mask << min(ticket - self.newest, self._span)) % (1 << self._span)
            self.newest = ticket

    def add(self, ticket: int) -> None:
        self.reach(ticket)
        if self.newest - ticket < self._span:
            self.mask |= 1 << (self.newest - ticket)


class Keeper:
    def __init__(self, link: Link, files: Mapping[str, bytes]) -> None:
        self._link = link
        self._shelf = WriteAheadLog(link, files)
        self._enter(self._shelf.highest_term)
        self._muster: ReplicaSet | None = None
        self._overheard: dict[tuple[int, int], list[bytes]] = {}  # by slot and reference
        self._fallbacks = Fallbacks()
        self._frames = deque[Frame](maxlen=64)
        self._booted_at_s = math.inf
        self._named_until_s = self._reports_until_s = -math.inf
        self._report_at_s = -math.inf
        self._echo_owed = self._has_kept = False
        self._wish: tuple[bool, bool, tuple[int, ...]] | None = None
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
                self._keep(message, heard.at_s)
            elif isinstance(message, ReplicaSet) and self._follows(message.term):
                self._obey(message, heard.at_s)
            elif isinstance(message, RecoverRequest):
                self._answer(message)
            elif isinstance(message, VersionsRequest) and self._follows(message.term):
                self._retrieve(message)

    def synced(self, result: Synced) -> None:
        for choice in self._shelf.synced(result):
            if choice.term == self._term:
                self._on_disk.add(choice.ticket)
                self._report_at_s = -math.inf

    def step(self, now_s: float) -> float:
        self._booted_at_s = min(self._booted_at_s, now_s)
        if self._echo_owed:
            self._echo_owed = False
            self._link.send(Topic.RECEIPTS, MemoryAck(self._term, self._held.newest, self._held.mask))
        wake_at_s = self._shelf.step(now_s)
        self._listen(self.is_named(now_s))
        if now_s >= self._reports_until_s:
            return wake_at_s
        if now_s >= self._report_at_s:
            self._report_at_s = now_s + REPORT_EVERY_S
            mask = self._on_disk.mask.to_bytes(16, "little")
            self._link.send(
                Topic.REPORTS, DurableAck(self._term, self._on_disk.newest, mask, self._shelf.is_sound(now_s))
            )
        return min(wake_at_s, self._report_at_s)

    def _follows(self, term: int) -> bool:
        """The fence: a gateway that has been succeeded gets no echo, and so can tell its clients nothing more."""
        if term > self._term:
            self._enter(term)
        return term == self._term

    def _enter(self, term: int) -> None:
        self._term = term
        self._held, self._on_disk = _Tickets(32), _Tickets(128)
        self._recalled: list[FrameVersion] | None = None
        self._recalled_audio: dict[int, bytes] = {}  # so that what is adopted need not cross the air again

    def _obey(self, muster: ReplicaSet, at_s: float) -> None:
        if self._muster is not None and (muster.term, muster.number) < (self._muster.term, self._muster.number):
            return
        self._muster, self._recalled = muster, None
        named = self._link.me in muster.keepers and at_s - self._booted_at_s > _QUARANTINE_S
        self._named_until_s = at_s + _LAPSE_S if named else -math.inf
        self._has_kept |= named
        # A former keeper vouches for its copies only while it has never stopped: after a reboot its disk may be any.
        vouches = self._link.me in muster.former and at_s < self._reports_until_s
        self._reports_until_s = at_s + _LAPSE_S if named or vouches else -math.inf
        if not named:
            self._overheard.clear()
            self._recalled_audio.clear()
        self._shelf.release(muster.release_before)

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

    def _keep(self, chosen: Replicate, at_s: float) -> None:
        if not self.is_named(at_s) or not self._follows(chosen.term):
            return
        self._held.reach(chosen.last_ticket)
        self._echo_owed = True
        for choice, mark in chosen.choices:
            if (whole := self._complete(choice, mark)) and self._shelf.put(whole):
                self._held.add(choice.ticket)

    def _complete(self, choice: FrameVersion, mark: int) -> FrameVersion | None:
        """Fills in what the gateway left out, if it was overheard."""
        if choice.digest and not mark:
            return choice
        if choice.digest:
            heard = reversed(self._overheard.get((choice.slot, choice.reference), ()))
            coded = next((it for it in heard if wal_records.mark(it) == mark), self._recalled_audio.get(mark))
            return None if coded is None else replace(choice, coded=coded)
        for it in self._frames:
            if (it.stream, it.slot, it.epoch) == (choice.stream, choice.slot, choice.epoch):
                labelled = replace(choice, reference=it.reference, nodes=it.nodes, borrowed=it.borrowed)
                return replace(labelled, coded=it.coded, fragile_end=it.fragile_end)
        return None

    def _answer(self, recall: RecoverRequest) -> None:
        if not self._follows(recall.term):
            self._link.send(_TO_GATEWAY, Superseded(self._term))
            return
        if self._link.me in recall.excused:
            return
        if self._recalled is None:
            self._recalled = self._shelf.beyond(recall.archived)
            self._recalled_audio = {wal_records.mark(choice.coded): choice.coded for choice in self._recalled}
        start = bisect.bisect(self._recalled, recall.after, key=_frame) if recall.after else 0
        versions = tuple((*_frame(choice), *choice.rank) for choice in self._recalled[start : start + _PAGE])
        more = start + _PAGE < len(self._recalled)
        self._link.send(
            _TO_GATEWAY, RecoverReply(self._term, recall.after, self._muster, versions, more, self._has_kept)
        )

    def _retrieve(self, wanted: VersionsRequest) -> None:
        held = self._recalled or []
        for frame in wanted.frames:
            index = bisect.bisect_left(held, frame, key=_frame)
            if index < len(held) and _frame(held[index]) == frame:
                self._link.send(_TO_GATEWAY, VersionsReply(held[index]))

    def _listen(self, named: bool) -> None:
        references = self._muster.references if named and self._muster else ()
        wish = (named, bool(self._recalled), references)
        if wish != self._wish:
            self._wish = wish
            # What nodes send to the gateway's inbox includes the audio that it fetches, and will choose.
            lazy = [Topic.HEARTBEATS, *[Topic.FRAMES, _TO_GATEWAY] * named, *map(signal_topic, references)]
            urgent = [Topic.NEWS, *[Topic.CHOICES] * named, *[inbox_topic(self._link.me)] * bool(self._recalled)]
            self._link.listen(self, lazy=lazy, urgent=urgent)


def _frame(choice: FrameVersion) -> tuple[int, int]:
    return choice.stream, choice.seq
