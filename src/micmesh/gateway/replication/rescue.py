"""Saves the frames that other gateways published and did not live to save, and any that the archive has lost.

Stations offer what they hold until they are told that the archive has it (`protocol.offers`). One copy is enough.
A frame that has been fetched is saved as any other is, so its `saved` names keepers that have just synced it.
The gateway's own journal is a source too, and so are a twin's mirror and the frames that the archive has without their
`saved`.

While the archive is away, it fetches all that may be unsaved. Only so can it replace a lost keeper's copies.
It does the same while a new term's survey reads the archive, whose labels already show what is lacking.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice

from micmesh.archive.exchange import Original
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.gateway.stamps import stamp_of
from micmesh.gateway.versions import Unsaved
from micmesh.protocol import wal_records
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Archived, Copied, FrameRecord, Offer, RecordReply, RecordsRequest, inbox_topic
from micmesh.protocol.runs import runs_of
from micmesh.protocol.wal import WriteAheadLog

_OFFER_LASTS_S = 1.0
_ANSWER_S = 0.06
_AWAY_S = 3.0  # an archive that is only slow would soon say that it has most of what is offered
_SURVEY_S = 1.0  # likewise one that has few pages to read
_A_REQUEST = 6
_WANTED_AT_ONCE = 192  # of one station
_CONSIDERED = 4096  # frames of one offer, which may be a lie
_RECORD_BYTES = 500
_RUNS_A_STREAM = 10

_Key = tuple[str, int]  # stream, seq


@dataclass(slots=True)
class _Holder:
    wanted: dict[_Key, None] = field(default_factory=dict)
    offered_at_s: float = -math.inf
    ask_at_s: float = -math.inf  # at once after a whole answer, and otherwise when the last request has timed out
    asked: set[_Key] = field(default_factory=set)


class Rescue:
    def __init__(
        self,
        context: GatewayContext,
        writer: ArchiveWriter,
        journal: WriteAheadLog,
        save: Callable[[Unsaved, float], None],
    ) -> None:
        self.round = 0  # see `ReplicaSet.offer_round`
        self.wants_copies = False  # likewise
        self._began_s = math.inf
        self._has_copies = False  # of frames that the archive may have
        self._context = context
        self._writer = writer
        self._journal = journal
        self._save = save
        self._holders: dict[int, _Holder] = {}
        self._from_journal: list[_Key] = []
        self._from_archive = deque[Original]()
        self._from_mirror = deque[FrameRecord]()
        self._mirrored_at_s = -math.inf  # when it takes the next of those

    @property
    def idle(self) -> bool:
        return bool(self.round) and not self.has_work

    @property
    def has_work(self) -> bool:
        """It knows of frames to rescue. While it only awaits the archive's survey, nothing is in a hurry."""
        is_fetching = any(it.wanted for it in self._holders.values())
        return bool(self._from_journal or self._from_archive or self._from_mirror or is_fetching)

    def take_from_the_mirror(self, records: Iterable[FrameRecord], now_s: float) -> None:
        """Keepers most likely have those already, so they go at a trickle, behind the first live frames."""
        self._from_mirror, self._mirrored_at_s = deque(records), now_s + SLOT_S

    def take_up(self, originals: Iterable[Original]) -> None:
        self._from_archive += originals

    def receive(self, heard: Heard) -> None:
        if isinstance(offer := heard.message, Offer) and (self.round or self.wants_copies):
            offered = {stream: [range(*run) for run in runs] for stream, runs in offer.frames.items()}
            holder = self._holders.setdefault(heard.sender, _Holder())
            lacking = self._lacking if self.wants_copies else self._unsaved
            wanted = (key for stream, runs in offered.items() for key in lacking(stream, runs, _CONSIDERED))
            holder.wanted, holder.offered_at_s = dict.fromkeys(islice(wanted, _WANTED_AT_ONCE)), heard.at_s
            (self._answer_alone if self.wants_copies else self._answer)(heard.sender, offered)
        elif isinstance(reply := heard.message, RecordReply) and heard.sender in self._holders:
            self._context.budget.spend(wal_records.size_on_air(reply.record) - _RECORD_BYTES, heard.at_s)
            self._take(reply.record, heard.sender, heard.at_s)

    def step(self, now_s: float) -> float:
        self._follow_the_archive(now_s)
        if (known := self._writer.known) and known.is_surveyed and self.round != known.losses + 1:
            self.round = known.losses + 1
            held = self._journal.held().items()
            self._from_journal = [key for stream, seqs in held for key in self._unsaved(stream, runs_of(seqs), None)]
        for _ in range(min(_A_REQUEST, len(self._from_archive))):  # a few at a time, so that no live frame waits
            for record in wal_records.parse(self._from_archive.popleft().packed):
                if self._is_genuine(record):
                    self._save_once(Unsaved(record, overheard=False, is_rescued=True, is_stored=True), now_s)
        if self._from_mirror and now_s >= self._mirrored_at_s:
            self._mirrored_at_s = now_s + SLOT_S / 2
            for _ in range(min(_A_REQUEST, len(self._from_mirror))):
                self._save_once(Unsaved(self._from_mirror.popleft(), overheard=True, is_rescued=True), now_s)
        for key in self._from_journal[:_A_REQUEST]:
            if journalled := self._journal.get(*key):
                self._save_once(Unsaved(journalled, overheard=False, is_rescued=True), now_s)
        del self._from_journal[:_A_REQUEST]
        return min(self._ask(now_s), now_s + 0.002 if self._from_journal or self._from_archive else math.inf)

    def _follow_the_archive(self, now_s: float) -> None:
        writer, self._began_s = self._writer, min(self._began_s, now_s)
        is_away = writer.has_failed and now_s > self._began_s + _AWAY_S and not writer.has_answered(now_s - _AWAY_S)
        if (known := writer.known) and known.holds is not None and known.is_unread:
            is_away |= now_s > self._began_s + _SURVEY_S
        if is_away and not (self.wants_copies or self.round):
            named = ((it, seqs) for it, seqs in self._journal.held().items() if writer.unsaved_from(it) is not None)
            self._from_journal = [key for stream, seqs in named for key in self._lacking(stream, runs_of(seqs))]
        if self._has_copies and not is_away and known and known.is_surveyed:
            self._has_copies = False
            writer.drop_the_needless()
        self.wants_copies = is_away
        self._has_copies |= is_away

    def _ask(self, now_s: float) -> float:
        """Keeps one request in flight to each station, as far as the spare air allows. Returns when to ask again."""
        budget = self._context.budget
        self._holders = {node: it for node, it in self._holders.items() if now_s - it.offered_at_s < _OFFER_LASTS_S}
        busy = {node: it for node, it in self._holders.items() if it.wanted}
        for node, holder in sorted(busy.items(), key=lambda item: item[1].ask_at_s):
            if now_s < max(holder.ask_at_s, budget.free_at_s):
                break
            in_flight = {key for it in busy.values() if it.ask_at_s > now_s for key in it.asked}
            keys = tuple(islice((key for key in holder.wanted if key not in in_flight), _A_REQUEST))
            holder.asked, holder.ask_at_s = set(keys), now_s + _ANSWER_S + budget.rtt.timeout_s
            if keys:
                self._context.link.send(inbox_topic(node), RecordsRequest(keys))
                budget.spend(len(keys) * _RECORD_BYTES, now_s)
        return max(min((it.ask_at_s for it in busy.values()), default=math.inf), budget.free_at_s)

    def _unsaved(self, stream: str, runs: Iterable[range], most: int | None) -> Iterator[_Key]:
        """The frames that are neither in the archive nor on their way there."""
        lacking = (seq for run in runs for seqs in self._writer.unsaved_in(stream, run) for seq in seqs)
        return ((stream, seq) for seq in islice(lacking, most) if not self._writer.is_saving(stream, seq))

    def _lacking(self, stream: str, runs: Iterable[range], most: int | None = None) -> Iterator[_Key]:
        """Likewise. An archive that is away can have told nothing, so the last announcement is believed."""
        first = self._writer.unsaved_from(stream) or 0
        return self._unsaved(stream, (range(max(run.start, first), run.stop) for run in runs), most)

    def _answer_alone(self, station: int, offered: dict[str, list[range]]) -> None:
        """Without the archive. The station has no need to offer what comes before the first frame that is lacking."""
        copied: dict[str, tuple[tuple[int, int], ...]] = {}
        for stream, runs in offered.items():
            first, stop = min((it.start for it in runs), default=0), max((it.stop for it in runs), default=0)
            stop = min(stop, first + _CONSIDERED)
            stop = min([stop, *(seq for _, seq in islice(self._lacking(stream, runs, _CONSIDERED), 1))])
            if first < stop:
                copied[stream] = ((first, stop),)
        if copied:
            self._context.link.send(inbox_topic(station), Copied(copied))

    def _answer(self, station: int, offered: dict[str, list[range]]) -> None:
        archived = {}
        for stream, runs in offered.items():
            first = min((run.start for run in runs), default=0)
            if relevant := [(it.start, it.stop) for it in self._writer.saved(stream) if it.stop > first]:
                archived[stream] = tuple(relevant[:_RUNS_A_STREAM])
        if archived:
            self._context.link.send(inbox_topic(station), Archived(archived))

    def _take(self, record: FrameRecord, station: int, now_s: float) -> None:
        holder = self._holders[station]
        holder.asked.discard(record.key)
        if not holder.asked:
            holder.ask_at_s = -math.inf
        if self._is_genuine(record):
            self._save_once(Unsaved(record, overheard=True, is_rescued=True), now_s)
        else:  # it is forged, or from before the gateway's key was changed
            holder.wanted.pop(record.key, None)
            self._context.link.send(inbox_topic(station), Archived({record.stream: ((record.seq, record.seq + 1),)}))

    def _is_genuine(self, record: FrameRecord) -> bool:
        return record.stamp == stamp_of(record, self._context.link.keys)

    def _save_once(self, frame: Unsaved, now_s: float) -> None:
        record = frame.record
        for holder in self._holders.values():
            holder.wanted.pop(record.key, None)
        if any(self._unsaved(record.stream, [range(record.seq, record.seq + 1)], None)):
            self._save(frame, now_s)
