"""Keeps a leader's books of the record, and does the work that `reckon` finds in them.

Nothing here knows why a span is unsettled, or whether this gateway or an earlier one left it so. No work has a time
limit, other than how long nodes keep their sound. See journal/one-reconciler.md.
"""

import math
from collections.abc import Iterable

from micmesh.archive.exchange import Recalled
from micmesh.archive.summary import Summary
from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.events import is_nameless
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.stream import StreamPlayout
from micmesh.gateway.playout.streams import Streams
from micmesh.gateway.record import settled
from micmesh.gateway.record.attribution import Attribution
from micmesh.gateway.record.detections import DetectionReader
from micmesh.gateway.record.judge import FIRST_WORDS_SLOTS, Judge, unpublished
from micmesh.gateway.record.reckoning import HORIZON_SLOTS, Books, Reckoning, first_of, reckon, widened, without_slivers
from micmesh.gateway.replication.archive_writer import ArchiveWriter
from micmesh.orders.facts import Forget, Settled
from micmesh.orders.ledger import Ledger
from micmesh.orders.spans import ALWAYS, Moments
from micmesh.protocol.messages import Hearings, Progress
from micmesh.protocol.plan import EARLIEST_SLOT
from micmesh.web.alarms import Alarm

_RECKON_EVERY_S = 0.25
_STORE_EVERY_S = 4.0
_RESCUED_S = 1.0  # with nothing left to rescue, after which the archive has all that predecessors published
_JUST_SAID_S = 0.75  # a predecessor's announcement, as a twin has it
_READS_THE_LOG_S = 1.5  # in which a successor learns what the tracker has seen
_NEAR_SLOTS = 3 * WINDOW_SLOTS  # of an unsettled slot: what is known of those is still needed
_LAST_WORDS_S = 3.0  # for which a gateway that is to exit waits for news. Its successor does the rest.
_RECOVERS_S = 30.0  # after a shortage of processor time, in which a second look comes before any new work
_OVERDUE_SLOTS = round(100 / SLOT_S)
_AWAITED_SLOTS = round(10 / SLOT_S)
_LOST_SHOWN_S, _AWAITED_SHOWN_S = 600.0, 1.0


class Reconciler:
    def __init__(
        self, context: GatewayContext, streams: Streams, writer: ArchiveWriter, ledger: Ledger, term: int
    ) -> None:
        self.is_rescuing = True  # the leader keeps this up to date
        self.attribution = Attribution()
        self._context = context
        self._streams, self._playouts = streams, streams.playouts
        self._writer = writer
        self._ledger, self._term = ledger, term
        self._time_base: int | None = None
        self._inherited: list[Settled] = []  # yet to be taken into the books
        self._known_fact: Settled | None = None  # the ledger's, when it last looked
        self._own_fact: Settled | None = None  # as of the last reckoning, and perhaps not stored
        self._reckon_at_s = self._store_at_s = self._progressed_at_s = self._starved_at_s = -math.inf
        self._rescued_since_s = math.inf
        self._must_exit = False
        self._predecessors: Progress | None = (
            None  # its last word, for as long as that knows better what nodes must write
        )
        self._start_over(0)

    @property
    def idle(self) -> bool:
        return self._must_exit or not self._work.unjudged

    @property
    def settled_before_slot(self) -> int:
        """The first slot that a successor may find unsettled, or 0 if that may be any."""
        if not self._is_in_step or (self._stored is None and (self._listened or self._writer.known is None)):
            return 0
        return max(int(min(first_of(self._listened - (self._stored or ())), self._playouts.now_slot)), 0)

    @property
    def to_write(self) -> tuple[tuple[int, int], ...]:
        """The spans of slots that nodes must write to their disks.

        Until it has read the coordinator's log, all recent sound seems unseen. Every node would code and write that.
        """
        if self._is_in_step and self._predecessors and self._predecessors.time_base == self._time_base:
            return self._predecessors.to_write
        spans = self._work.to_write & [(0, math.inf)] if self._is_in_step else ()
        return tuple((int(first), int(stop)) for first, stop in spans)

    @property
    def unfetched(self) -> Moments:
        """The Unix times of any speech that may yet get a nameless stream, or is being fetched into one."""
        if not self._is_in_step or self._work is _UNKNOWN:
            return Moments([ALWAYS])
        slots = widened(self._unfetched(self._playouts), after=WINDOW_SLOTS)
        return Moments((self._date(first), self._date(stop)) for first, stop in slots)

    def unsaved(self, playouts: Iterable[StreamPlayout]) -> Moments:
        """Returns the slots that may yet need a nameless stream, or that one of those streams is fetching."""
        if not self._is_in_step:
            return Moments([ALWAYS])
        listened = self._listened_before(min(self._context.listening.stop_slot, self._reckoned_slot))
        unreckoned = without_slivers(listened - self._listened - self._settled)  # it may just have learnt of a meeting
        return self._unfetched(playouts) | unreckoned

    def unsearchable_from(self, playouts: Iterable[StreamPlayout]) -> float:
        """Returns the first slot for which an erasure or an export must wait, if it had only those streams.

        While the room listens, an erasure need not wait where a live stream shows when its talker spoke.
        """
        if not self._is_in_step:
            return -math.inf
        listening, slot = self._context.listening, first_of(self.unsaved(playouts))
        if listening.state.stop is not None or slot < listening.first_slot:
            return slot
        for playout in self._playouts:
            if playout.stop_slot is None and playout.published.slot - playout.published.seq <= slot:
                return math.inf
        return max(slot - FIRST_WORDS_SLOTS, listening.first_slot)

    def hear_of(self, last: Progress) -> None:
        """Takes a predecessor's announcement."""
        if fact := settled.announced_in(last):
            self._inherited.append(fact)
            if self._time_base is None:
                self._predecessors = last

    def receive(self, page: Hearings) -> None:
        if self._is_in_step:
            for first, stop in self._reader.receive(page, self._playouts.now_slot) & self._work.unsettled:
                self._context.listening.note_unheard(first, stop)

    def note_recalled(self, recalled: Recalled) -> None:
        if self._is_in_step:
            self._context.carried.note_recalled(recalled, self._playouts.slot_at)

    def step(self, now_s: float, sound_ends_s: float, closes_s: float) -> None:
        """The sound ends with a mute, or when the room `closes_s` for good. See `Gateway.close`."""
        time, unread_from = self._context.time, first_of(self._work.to_read)
        self._must_exit = now_s > max(closes_s, self._progressed_at_s) + _LAST_WORDS_S
        if not time.locked or (now_s < self._reckon_at_s and self._is_in_step):
            return
        self._reckon_at_s, is_stopped = now_s + _RECKON_EVERY_S, now_s >= sound_ends_s
        holds_s = _JUST_SAID_S + (_READS_THE_LOG_S if self._is_in_step else 0.0)
        if self._predecessors and abs(now_s - self._predecessors.at) > holds_s:
            self._predecessors = None
        if not self._is_in_step:
            self._time_base, self._progressed_at_s = time.time_base, now_s
            self._start_over(self._playouts.now_slot)
        self._rescued_since_s = math.inf if self.is_rescuing else min(self._rescued_since_s, now_s)
        stop_slot = int(time.room_s(sound_ends_s) / SLOT_S) - 1 if is_stopped else math.inf
        self._inherit()
        self._reckoned_slot = self._playouts.now_slot
        self._context.attendance.follow(self._ledger, self._reckoned_slot, now_s)
        self._listened = self._listened_before(min(stop_slot, self._reckoned_slot))
        self._reckon(now_s)
        if plan := self._context.plans.newest:
            latest = self._ledger.latest
            self.attribution.follow(latest.meeting if latest else "", self._context.listening.opened_slot)
            self._judge.judge(self._work, plan, is_stopped)
            self._recall(self._judge.to_recall, now_s)
            is_leaving = now_s > max(closes_s, self._progressed_at_s) + _LAST_WORDS_S - 2 * _RECKON_EVERY_S
            self._judge.fetch_the_remarks(self._work, stop_slot, is_leaving, now_s)
        to_look_at = self._work.to_look_at
        if self._writer.known is None:  # the archive may know that earlier time to be settled
            to_look_at &= [(self._led_from_slot, math.inf)]
        is_awaited = is_stopped or self._holds_up_an_order(now_s)
        self._reader.ask(self._work, to_look_at, self.settled_before_slot, is_stopped, is_awaited, now_s)
        self._store(now_s)
        if unread_from < first_of(self._work.to_read) < math.inf:
            self._progressed_at_s = now_s
        self._progressed_at_s = max([self._progressed_at_s, *(playout.published_at_s for playout in self._playouts)])

    @property
    def _is_in_step(self) -> bool:
        """Whether its books are in the slots of the present time base."""
        return self._context.time.locked and self._context.time.time_base == self._time_base

    def _holds_up_an_order(self, now_s: float) -> bool:
        """Returns whether an earlier meeting's saving, or an erasure in the latest, waits for an unsettled slot."""
        ledger, awaited_until = self._ledger, [float(self._context.listening.opened_slot)]
        if ledger.latest:
            meeting = ledger.meeting(ledger.latest.meeting)
            awaited_until += (self._slot_of(now_s - ledger.age_s(meeting.moment_of(it))) for it in meeting.all(Forget))
        return self.unsearchable_from(self._playouts) < max(awaited_until)

    def _start_over(self, now_slot: int) -> None:
        """In a new time base it is its own successor."""
        self._inherited += filter(None, [self._own_fact])
        self._known_fact = None
        self._led_from_slot = self._reckoned_slot = now_slot
        self._listened, self._settled = Moments(), Moments()
        self._work: Reckoning = _UNKNOWN
        self._stored: Moments | None = None  # the settled slots that any successor can learn of
        self._reader: DetectionReader = DetectionReader(self._context)
        self._judge: Judge = Judge(self._streams, self._reader, self._context.carried, self.attribution)
        self._context.carried.start_over(now_slot)
        self._writer.recalls = None

    def _inherit(self) -> None:
        time, listening = self._context.time, self._context.listening
        if (fact := settled.stored_in(self._ledger)) and fact != self._known_fact:
            self._inherited.append(fact)
        self._known_fact = fact
        while self._inherited:
            slots = settled.slots_of(self._inherited.pop(), time, self._playouts.now_slot)
            self._settled, self._stored = self._settled | slots, slots | (self._stored or ())
        self._settled |= listening.saved_slots
        if self._stored is None and (known := self._writer.known):
            self._begin_the_books(known.summary)

    def _begin_the_books(self, summary: Summary) -> None:
        """For a room of which no gateway has stored any settled spans."""
        time, listening = self._context.time, self._context.listening
        if until := settled.settled_by_earlier_releases(self._ledger, summary, self._term):
            self._settled |= [(EARLIEST_SLOT, min(self._slot_of(until), self._led_from_slot))]
        if listening.has_listened and listening.first_slot == EARLIEST_SLOT:  # the lab's nodes listen from their boot
            self._settled |= [(EARLIEST_SLOT, math.ceil(time.first_slot))]

    def _listened_before(self, stop_slot: float) -> Moments:
        listening = self._context.listening
        spans = Moments((span.start, span.stop) for span in listening.earlier_spans)
        if listening.has_listened:
            spans |= [(listening.first_slot, math.inf)]
        may_give_up = self._writer.known is not None
        return spans & [(EARLIEST_SLOT if may_give_up else self._playouts.now_slot - HORIZON_SLOTS, stop_slot)]

    def _reckon(self, now_s: float) -> None:
        context, reader, now_slot = self._context, self._reader, self._playouts.now_slot
        if context.plans.starvation.is_room_starved:
            self._starved_at_s = now_s
        books = Books(
            now_slot=now_slot,
            listened=self._listened,
            erased=Moments((self._slot_of(start), self._slot_of(stop)) for start, stop in self._writer.silenced),
            settled=self._settled,
            told=reader.told,
            seen=reader.seen,
            detected=self._judge.detected,
            fetching=Moments(map(unpublished, self._playouts)),
            is_starved=now_s < self._starved_at_s + _RECOVERS_S,
        )
        self._work = work = reckon(books)
        needed_from = min(first_of(self._listened), now_slot - HORIZON_SLOTS) if self._writer.known else -math.inf
        self._settled = Moments(span for span in work.settled if span[1] >= needed_from)
        near = widened(work.unsettled | [(now_slot, math.inf)], _NEAR_SLOTS, _NEAR_SLOTS)
        reader.keep_only(near)
        context.carried.keep_only(near)
        self._report(work, now_s)

    def _report(self, work: Reckoning, now_s: float) -> None:
        context = self._context
        for first, stop in work.out_of_reach:
            context.listening.note_unheard(first, stop)
            text = "the nodes no longer have some sound that was never searched for talkers, so speech may be missing"
            context.alarms.report(Alarm.FRAMES_LOST, text, now_s, _LOST_SHOWN_S)
        if first_of(work.to_look_at) < self._playouts.now_slot - _OVERDUE_SLOTS:
            seconds = math.ceil(SLOT_S * sum(stop - first for first, stop in work.to_look_at))
            text = f"{seconds} s of earlier audio are still to be searched for talkers"
            context.alarms.report(Alarm.SAVING_BEHIND, text, now_s)
        awaited_from = first_of(work.unsettled & context.attendance.awaited(now_s))
        if awaited_from < self._playouts.now_slot - _AWAITED_SLOTS:
            count = len(context.attendance.silent_at(awaited_from, now_s))
            text = f"saving waits for {count} microphones that are not heard: bring them back, or mark them as off"
            context.alarms.report(Alarm.SAVING_BEHIND, text, now_s, _AWAITED_SHOWN_S)

    def _recall(self, slots: Moments, now_s: float) -> None:
        """Asks the archive for the first of those, if that has all that was published before this time base began."""
        has_its_own = self._writer.unsaved_since(now_s) > self._date(self._led_from_slot)
        self._writer.recalls = None
        if slots and has_its_own and now_s >= self._rescued_since_s + _RESCUED_S:
            first, stop = slots.spans[0]
            self._writer.recalls = self._date(first), self._date(stop)

    def _store(self, now_s: float) -> None:
        """Only once it has read the archive, so that its fact replaces none that knows more."""
        version = self._known_fact.version + 1 if self._known_fact else 0
        self._own_fact = settled.fact_of(self._settled, self._term, version, self._context.time, now_s)
        has_news = self._listened and (self._stored is None or (self._listened & self._settled) - self._stored)
        is_due = now_s >= self._store_at_s or not self._work.unsettled
        if has_news and is_due and self._writer.known is not None:
            self._ledger.add(self._own_fact)
            self._stored, self._store_at_s = self._settled, now_s + _STORE_EVERY_S
            self._known_fact = settled.stored_in(self._ledger)

    def _unfetched(self, playouts: Iterable[StreamPlayout]) -> Moments:
        return self._work.unjudged | (unpublished(playout) for playout in playouts if is_nameless(playout.stream))

    def _date(self, slot: float) -> float:
        return float(self._context.time.local_s(frame_start_s(0) + slot * SLOT_S))

    def _slot_of(self, unix_s: float) -> float:
        return self._playouts.slot_at(unix_s) if math.isfinite(unix_s) else unix_s


_ALL, _NONE = Moments([ALWAYS]), Moments()
_UNKNOWN = Reckoning(_NONE, _ALL, _ALL, _NONE, _NONE, _NONE, _NONE)  # until the first reckoning
