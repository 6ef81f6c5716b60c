"""Which microphones may have each moment of a meeting, and which moments must wait until silent ones are back.

Nothing is searched, put into the room track or given up without a quorum of them. Such a moment simply stays pending,
so all that must be stored is which microphones the meeting has had. See journal/absent-microphones.md.
"""

import math
from itertools import pairwise
from typing import NamedTuple

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.gateway.receive_buffer import ReceiveBuffer
from micmesh.orders.facts import Note
from micmesh.orders.ledger import Ledger
from micmesh.orders.spans import Moments
from micmesh.protocol.quorum import bitmap_of, is_a_quorum, nodes_in
from micmesh.protocol.timesync.timekeeper import Timekeeper
from micmesh.protocol.timing import SPOOL_S

PATIENCE_S = SPOOL_S - 3 * 60.0  # then a moment is taken from the nodes that are there, while they still have it
_RECORDS_FOR_S = 40 * 60.0  # a node that hears no gateway
_STARTING_S = 3.0  # after an order to listen, by when a microphone has sent some sound
_SKETCHED_WITHIN_S = 1.0
_RESTART_S = 5.0  # for so long a node that has said farewell is still awaited
_LAST_MOMENTS_S = 3.0  # before a farewell: the room track had yet to fetch those, and takes them from the others
_NOTE = "microphones"


class _Listened(NamedTuple):
    first_slot: float
    stop_slot: float
    microphones: frozenset[int]


class Attendance:
    """The leader's reconciler has it follow the room."""

    def __init__(self, time: Timekeeper, received: ReceiveBuffer, listening: ListeningAnnouncer) -> None:
        self.excused: set[int] = set()  # silent nodes that have said farewell
        self._time = time
        self._received = received
        self._listening = listening
        self._spans: list[_Listened] = []  # that may still wait for a microphone
        self._unordered: set[int] = set()  # the microphones of a room that listens from its boot, with no meeting
        self._dead: set[int] = set()  # they hear nothing of what the others hear
        self._last_slots: dict[int, float] = {}  # by each node that has said farewell: nothing later waits for it
        self._oldest_slot = 0  # that may still wait
        self._began_at_s = math.inf

    def microphones_at(self, slot: float) -> frozenset[int]:
        """Returns the working microphones that may have recorded that slot, or the first slot of listening after it."""
        if slot < self._oldest_slot:
            return frozenset()
        return next((span.microphones for span in self._spans if slot < span.stop_slot), frozenset())

    def awaited(self, now_s: float) -> Moments:
        """Returns the slots of whose microphones no quorum is in reach."""
        in_reach = self._in_reach(now_s)
        lacking = (span for span in self._spans if not is_a_quorum(in_reach, span.microphones))
        return Moments((span.first_slot, span.stop_slot) for span in lacking)

    def silent_at(self, slot: float, now_s: float) -> frozenset[int]:
        return self.microphones_at(slot) - self._in_reach(now_s)

    def left_by(self, slot: float) -> set[int]:
        """Returns the nodes whose sound, by their own word, ends about then or earlier."""
        return {node for node, last_slot in self._last_slots.items() if last_slot <= slot}

    def follow(self, ledger: Ledger, now_slot: int, now_s: float) -> None:
        listening = self._listening
        self._began_at_s = min(self._began_at_s, now_s)
        self._oldest_slot = now_slot - round(PATIENCE_S / SLOT_S)
        if listening.has_listened and listening.state.stop is None:
            self._take_the_roll(ledger, now_s)
        if not self.awaited(now_s):  # or else the coordinator has too few to compare a microphone with
            self._dead = set(self._received.dead)
        expected, self._last_slots = self._expected(now_s), self._slots_of_the_farewells(now_s)
        listened: list[tuple[float, float]] = [(span.start, span.stop) for span in listening.earlier_spans]
        if listening.has_listened:
            listened.append((listening.first_slot, listening.stop_slot))
        self._spans, self.excused = [], set(self._last_slots)
        unsaved = Moments([(self._oldest_slot, math.inf)]) - listening.saved_slots
        for first, stop in listened:
            if unsaved.overlap(first, stop):
                microphones = self._recorded_in(ledger, listening.label_at(int(first))) & expected
                started_at_s = self._time.local_s(first * SLOT_S)
                microphones -= {node for node in microphones if self._left_before(node, started_at_s)}
                whole = _Listened(max(first, self._oldest_slot), stop, frozenset(microphones))
                self._spans += self._cut_at_the_farewells(whole)

    def _slots_of_the_farewells(self, now_s: float) -> dict[int, float]:
        return {
            node: math.floor(self._time.room_s(at_s - _LAST_MOMENTS_S) / SLOT_S)
            for node, at_s in self._received.departures().items()
            if now_s > at_s + _RESTART_S
        }

    def _cut_at_the_farewells(self, span: _Listened) -> list[_Listened]:
        """Returns the span in parts, each with the microphones that had not yet left."""
        cuts = sorted({slot for slot in self._last_slots.values() if span.first_slot < slot < span.stop_slot})
        parts = pairwise([span.first_slot, *cuts, span.stop_slot])
        return [_Listened(first, stop, span.microphones - self.left_by(first)) for first, stop in parts]

    def _silent_since_s(self, node: int) -> float:
        return max(self._received.heard_at_s.get(node, -math.inf), self._began_at_s)

    def _in_reach(self, now_s: float) -> set[int]:
        return {node for node in self._received.heard_at_s if self._received.reaches(node, now_s)}

    def _take_the_roll(self, ledger: Ledger, now_s: float) -> None:
        """Adds to the open meeting's microphones. One that fell silent as the room began to listen may have obeyed."""
        received, listening = self._received, self._listening
        microphones = received.recording - received.departures().keys()
        for span in self._spans:  # one that only a predecessor has heard may have missed that span's stop
            microphones |= {node for node in span.microphones if received.heard_at_s.get(node, -math.inf) == -math.inf}
        for node in received.fitness.handicaps.keys() - received.fitness.without_microphone:
            heard_after_s = received.heard_at_s.get(node, -math.inf) - listening.state.start
            if -_SKETCHED_WITHIN_S < heard_after_s < _STARTING_S and not received.reaches(node, now_s):
                microphones.add(node)
        newcomers = (microphones & self._expected(now_s)) - self._recorded_in(ledger, listening.label)
        listen = ledger.listens.get(listening.label)
        if listen is None:
            self._unordered |= newcomers
        elif newcomers:
            ledger.add(Note(listen.meeting, _NOTE, 0, bitmap_of(newcomers)))

    def _recorded_in(self, ledger: Ledger, label: str) -> set[int]:
        """Returns the microphones of that order's meeting."""
        listen = ledger.listens.get(label)
        if listen is None:
            return set(self._unordered)
        notes = ledger.meeting(listen.meeting).where(Note, "key", _NOTE)
        return {node for note in notes for node in nodes_in(note.sealed)}

    def _expected(self, now_s: float) -> set[int]:
        """Returns the members that are not marked as off, nor dead, nor silent for too long to be of use."""
        listening = self._listening
        members = {member.node for member in listening.members if member not in listening.off} - self._dead
        given_up_at_s = now_s - _RECORDS_FOR_S - PATIENCE_S
        return {node for node in members if self._silent_since_s(node) > given_up_at_s}

    def _left_before(self, node: int, started_at_s: float) -> bool:
        """Returns whether that node was last heard with its microphone off, before the room began to listen again."""
        heard_at_s = self._received.heard_at_s.get(node, -math.inf)
        if heard_at_s == -math.inf or node in self._received.recording:
            return False
        return heard_at_s < started_at_s - _SKETCHED_WITHIN_S
