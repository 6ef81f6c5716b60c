"""Keeps the room track whole: it works out which slots are pending, has them fetched, and gives them to the archive.

    pending = listened - stored - erased - unobtainable

That is worked out anew at each step, and in the same way after a takeover, an outage or a restart. A frame is known by
its time alone, so one that two gateways both fetch does no harm. Until the archive has a frame, its only copies are
the nodes' own recordings, which they keep from the first `unsaved` slot on.
"""

import math
from collections import deque
from collections.abc import Iterable
from dataclasses import replace
from typing import NamedTuple

from micmesh.archive.exchange import Answer, Known, Request
from micmesh.archive.segment import TrackFrame
from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.codec.pcm import pcm_of
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.orders import Orders
from micmesh.gateway.replication.room_track.fetcher import Fetcher
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import room_track_of, take_for
from micmesh.orders.tracked import EDGE_S, LEAST_GAP_S, tracked_note
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Loudness, Progress, RoomSound, Sketches
from micmesh.protocol.plan import EARLIEST_SLOT
from micmesh.protocol.timing import SPOOL_S

_STEP_EVERY_S = 0.1
_STORE_EVERY_S = 1.5  # each time costs the archive a synced write
_MOST_IN_A_REQUEST = 64  # frames
_SPOOL_SLOTS = round(SPOOL_S / SLOT_S)
_CLEAR_OF_THE_END_SLOTS = 3  # a frame reaches into the next slot, and a node cuts only whole ones
_EDGE_SLOTS, _LEAST_GAP_SLOTS = round(EDGE_S / SLOT_S), round(LEAST_GAP_S / SLOT_S)
_DRIFTED_SLOTS = round(30 / SLOT_S)  # the slot of an older date may change, as the clock learns its rate
_FAR_SLOTS = round(120 / SLOT_S)  # an older slot cannot be dated until the clock knows that
_SCORED_AT_ONCE = 100  # of a twin's sketches, so that no frame waits for them
_JUST_BACK_S = 2.0  # a predecessor may not have announced what such a node has reopened
_EXIT_S = 5.0  # for which a gateway that is to exit goes on. Its successor fetches the rest.


class _Unstored(NamedTuple):
    slot: int | None  # None if room time has begun anew since it was fetched
    captured_at: float
    label: str
    node: int
    coded: bytes


class RoomTrack:
    """The leader's. It needs the slots that have been `erased`, and what is `known` of the archive, at each step."""

    def __init__(self, context: GatewayContext, orders: Orders, term: int) -> None:
        self._context = context
        self._orders = orders
        self._term = term
        self._unstored: list[_Unstored] = []
        self._in_flight = 0  # so many of the first of those
        self._has_heard_sound = False
        self._promised: set[str] = set()  # the labels whose `tracked_note` it has written
        self._stepped_at_s = self._stored_at_s = self._began_at_s = -math.inf
        self._must_exit = self._has_stopped = False
        self._begin_a_time_base()

    def _begin_a_time_base(self) -> None:
        self._time_base = self._context.time.time_base, self._context.time.generation
        self._fetcher = Fetcher(self._context)
        self._unstored = [frame._replace(slot=None) for frame in self._unstored]
        self._now_slot = 0
        self._began_slot: int | None = None  # when it first stepped in this time base
        self._listened = Moments()  # these five are in slots
        self._pending: Moments | None = None  # None until it has been worked out
        self._fetched = Moments()  # by this gateway, or by another as far as the archive has told
        self._unobtainable = Moments()
        self._stranded = Moments()  # the part of that which a silent node may have
        self._silent_nodes: set[int] = set()
        self._has_read_the_archive = False
        self._predecessors: Progress | None = None  # until it has read the archive
        self._unscored = deque[Heard]()  # sketches from before it led, and those that queue behind them
        self._unordered_from_slot = math.inf  # where the sound begins, of nodes that listen from their boot

    @property
    def unsaved(self) -> Moments:
        """The slots of listening that the archive may lack. That is all from 0 on, while it cannot be told."""
        if self._pending is None:
            return Moments([(0, math.inf)])
        unstored = (self._slot_at(frame.captured_at) if frame.slot is None else frame.slot for frame in self._unstored)
        return self._pending | ((slot, slot + 1) for slot in unstored)

    @property
    def idle(self) -> bool:
        """All is stored that can be had, or the gateway must exit."""
        return self._must_exit or not (self._unstored or self._pending)

    @property
    def due_at_s(self) -> float:
        """When it next wants a request to go to the archive."""
        if not self._unstored:
            return math.inf
        is_all = self._has_stopped and not self._pending
        return -math.inf if is_all or len(self._unstored) >= _MOST_IN_A_REQUEST else self._stored_at_s + _STORE_EVERY_S

    def go_on_from(self, last: Progress, sketches: Iterable[Heard]) -> None:
        """For a twin, with its leader's last announcement and the sketches that it has lately heard.

        It then need not survey the nodes for the slots that were under way, nor for those that were given up.
        """
        if last.time_base == self._context.time.time_base:
            self._predecessors, self._unscored = last, deque(sketches)

    def receive(self, heard: Heard) -> None:
        message = heard.message
        if self._pending is None:
            return
        if type(message) is Sketches and self._unscored:
            self._unscored.append(heard)
        elif type(message) is Sketches:
            self._score(heard)
        elif type(message) is Loudness:
            self._fetcher.hear_loudness(heard.sender, message)
        elif type(message) is RoomSound and self._context.time.locked:
            for slot, coded in enumerate(message.frames, message.first_slot):
                self._take(heard.sender, slot, coded, heard.at_s)

    def step(self, now_s: float, closes_s: float, known: Known | None, erased: Moments) -> None:
        """The sound ends for good when the room `closes_s`. No frame may be of the Unix times that are `erased`."""
        time = self._context.time
        if self._pending is not None:
            for _ in range(min(len(self._unscored), _SCORED_AT_ONCE)):
                self._score(self._unscored.popleft())
        if now_s < self._stepped_at_s + _STEP_EVERY_S or not time.locked:
            return
        self._stepped_at_s = now_s
        if self._time_base != (time.time_base, time.generation):
            self._begin_a_time_base()
        self._now_slot = int(time.room_s(now_s) / SLOT_S)
        if self._began_slot is None:
            self._began_slot, self._began_at_s = self._now_slot, now_s
            self._fetched = self._slots_of((it.captured_at, it.captured_at + SLOT_S) for it in self._unstored)
        if known and not self._has_read_the_archive:
            self._read_the_archive(known, self._began_slot)
        self._has_stopped = now_s > min(closes_s, self._context.listening.stopped_at_s)
        self._must_exit = now_s > max(closes_s, self._began_at_s) + _EXIT_S
        self._listened = self._listened_slots(closes_s)
        self._promise()
        self._reopen_the_stranded(now_s)
        self._pending = self._pending_slots(erased)
        if self._predecessors and self._has_read_the_archive:
            self._pending -= self._give_up_as_it_did(self._predecessors, self._pending, now_s)
            self._predecessors = None
        if self._unscored:
            return
        unobtainable = self._fetcher.step(self._pending & [self._fetchable(now_s)], self._now_slot, now_s)
        if unobtainable:
            self._give_up(unobtainable, now_s)
            self._pending -= unobtainable

    def add_to(self, request: Request, now_s: float) -> Request:
        """Returns the request, with the frames that are due."""
        self._in_flight = 0
        if now_s < self.due_at_s - _STORE_EVERY_S / 4:  # or it would soon need a request of its own
            return request
        self._unstored = [frame for frame in self._unstored if self._is_of_listening(frame)]
        frames = [self._as_stored(frame) for frame in self._unstored[:_MOST_IN_A_REQUEST]]
        for frame in frames:
            self._orders.note_frame(frame.stream, frame.captured_at)
            self._orders.unproved.note_frame(frame.stream, frame.captured_at, (frame.node,))
        self._orders.follow(now_s)
        self._in_flight, self._stored_at_s = len(frames), now_s
        return replace(request, track=tuple(frames))

    def answered(self, answer: Answer) -> None:
        if answer.stored:
            del self._unstored[: self._in_flight]
        self._in_flight = 0

    def _score(self, heard: Heard) -> None:
        if type(heard.message) is Sketches and heard.message.has_sound:
            self._has_heard_sound = True
            self._fetcher.hear_sketches(heard.sender, heard.message, self._now_slot)

    def _take(self, node: int, slot: int, coded: bytes, now_s: float) -> None:
        if not (self._pending and slot in self._pending and self._fetcher.is_asking(node, slot)):
            return
        if not _is_a_frame(coded):
            self._fetcher.note_denial(node, slot)
            return
        if (captured_at := self._captured_at(slot, now_s)) is None:
            return
        self._unstored.append(_Unstored(slot, captured_at, self._context.listening.label_at(slot), node, coded))
        self._fetched |= [(slot, slot + 1)]
        self._pending -= [(slot, slot + 1)]

    def _is_of_listening(self, frame: _Unstored) -> bool:
        """Returns False if a stop that it has learnt of since lies before that frame."""
        return frame.slot is None or frame.slot in self._listened or frame.slot < self._now_slot - _SPOOL_SLOTS

    def _as_stored(self, frame: _Unstored) -> TrackFrame:
        return TrackFrame(room_track_of(take_for(self._term, frame.label)), frame.captured_at, frame.node, frame.coded)

    def _read_the_archive(self, known: Known, began_slot: int) -> None:
        """A predecessor whose clock was ahead may have dated its frames into the future, which proves nothing."""
        stored = self._slots_of(known.summary.tracked) & [(-math.inf, began_slot)]
        self._fetched |= stored | self._context.listening.saved_slots
        self._unordered_from_slot = min((first for first, _ in stored), default=math.inf)
        self._has_read_the_archive = True

    def _listened_slots(self, closes_s: float) -> Moments:
        """Returns the slots of listening that nodes may still have, up to the present."""
        listening, time = self._context.listening, self._context.time
        spans: list[Moment] = [(span.start, span.stop) for span in listening.earlier_spans]
        if listening.state.label or self._has_heard_sound:
            spans.append((listening.first_slot, listening.stop_slot))
        booted_slot = min(math.ceil(time.first_slot), self._unordered_from_slot)
        listened = Moments((booted_slot if first == EARLIEST_SLOT else first, stop) for first, stop in spans)
        stop_slot = self._now_slot + 1
        if closes_s < math.inf:
            stop_slot = min(stop_slot, math.ceil(time.room_s(closes_s) / SLOT_S) - _CLEAR_OF_THE_END_SLOTS)
        return listened & [(self._now_slot - _SPOOL_SLOTS, stop_slot)]

    def _pending_slots(self, erased: Moments) -> Moments:
        touched = ((first - 1, stop + 1) for first, stop in self._slots_of(erased & [self._spooled_span()]))
        wanted = self._listened - touched
        pending = wanted - self._fetched - self._unobtainable
        return Moments(span for span in pending if not self._is_drift(span, wanted))

    def _is_drift(self, span: Moment, wanted: Moments) -> bool:
        """Returns whether that span only seems pending since the date of an old order or erasure has moved.

        A lost answer leaves as short a span, but amid the wanted slots.
        """
        first, stop = span
        is_an_old_sliver = stop - first < _LEAST_GAP_SLOTS and stop <= self._now_slot - _DRIFTED_SLOTS
        return is_an_old_sliver and not (first - 1 in wanted and stop in wanted)

    def _spooled_span(self) -> Moment:
        return self._stepped_at_s - SPOOL_S, self._stepped_at_s

    def _fetchable(self, now_s: float) -> Moment:
        """Returns the slots that may be fetched now. The archive may have earlier ones, or they cannot yet be dated."""
        if len(self._unstored) >= _SPOOL_SLOTS:
            return 0, 0
        if not self._has_read_the_archive:
            return self._began_slot or 0, math.inf
        firsts = (first for first, _ in self._pending or ())
        if any(self._captured_at(int(first), now_s) is None for first in firsts):
            return self._now_slot - _FAR_SLOTS, math.inf
        return -math.inf, math.inf

    def _promise(self) -> None:
        """Notes in each meeting that this term keeps its room track, so that an export knows to miss one."""
        for listen, _, stop in self._orders.spans:
            if listen.label not in self._promised and self._has_read_the_archive:
                self._promised.add(listen.label)
                if stop == math.inf or self._slot_at(stop) - 2 not in self._context.listening.saved_slots:
                    self._orders.ledger.add(tracked_note(listen.meeting, take_for(self._term, listen.label)))

    def _give_up(self, slots: Moments, now_s: float) -> None:
        """Those slots are stranded if a silent node may have them, unless they lie beside an order."""
        received = self._context.received
        self._unobtainable |= slots
        silent = {node for node in received.heard_at_s if not received.reaches(node, now_s)}
        edges = [edge for span in self._listened for edge in span if edge <= self._now_slot]  # the present is no order
        inner = slots - ((edge - _EDGE_SLOTS, edge + _EDGE_SLOTS) for edge in edges)
        if silent and inner:
            self._stranded |= inner
            self._silent_nodes |= silent

    def _give_up_as_it_did(self, last: Progress, pending: Moments, now_s: float) -> Moments:
        """Gives up the slots that its leader needed no more, and returns them.

        To need them again would make every node write the present to its disk, as it does for a gateway that is behind.
        """
        if not last.needed_from_slot or self._context.received.last_return_at_s > last.at - _JUST_BACK_S:
            return Moments()
        slots = pending & [(-math.inf, last.needed_from_slot)]
        self._give_up(slots, now_s)
        return slots

    def _reopen_the_stranded(self, now_s: float) -> None:
        """They are pending again as soon as a silent node is back, well before it lets its recording go."""
        if any(self._context.received.reaches(node, now_s) for node in self._silent_nodes):
            self._unobtainable -= self._stranded
            self._fetcher.forget(self._stranded)
            self._stranded, self._silent_nodes = Moments(), set()

    def _slots_of(self, moments: Iterable[Moment]) -> Moments:
        return Moments((self._slot_at(start), self._slot_at(stop)) for start, stop in moments)

    def _slot_at(self, captured_at: float) -> int:
        """Returns the slot whose frame begins nearest to that Unix time."""
        time = self._context.time
        room_s = captured_at - time.date_s if captured_at < time.began_at_s else time.room_s(captured_at)
        return round((room_s - frame_start_s(0)) / SLOT_S)

    def _captured_at(self, slot: int, now_s: float) -> float | None:
        """Returns None while the clock is too unsure of its rate to date that slot."""
        time = self._context.time
        if slot < time.first_slot:
            return float(time.date_s + frame_start_s(slot))
        if slot >= self._now_slot - _FAR_SLOTS:
            return float(time.local_s(frame_start_s(slot)))
        captured_at = time.sure_local_s(frame_start_s(slot), now_s)
        return None if captured_at is None else float(captured_at)


def _is_a_frame(coded: bytes) -> bool:
    try:
        return bool(pcm_of(coded))
    except ValueError:
        return False
