"""A proxy's seal on what a gateway asks for: to erase sound after a stop, or to give it to the next meeting.

Both concern only what a take has after its own order to listen had ended. So as a proxy gives an order, it notes under
its seal how far the room's clocks have come. No later word of a gateway can move that back over saved sound.
Nor can it reach what the take has of a later order, or what a person has kept: see `spared.py`.
"""

import math
from collections.abc import Callable, Iterator

import msgspec
from msgspec.structs import replace

from micmesh.orders.facts import Clock, Erase, Listen, Note, Order, Placement, Release, Stop, bounded
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import DRIFT, Ledger
from micmesh.orders.meeting import REQUEST, Meeting
from micmesh.orders.notary import REACHED, needs_a_seal
from micmesh.orders.spans import Moments
from micmesh.orders.spared import Spared, spare, spared_in
from micmesh.orders.takes import label_of, term_of_take
from micmesh.orders.verdict import FRAME_S

_MOST_TERMS = 32  # of one note
_FIRST_READING_WITHIN_S = 5.0  # of a meeting's clock, after its opening
_FOLLOWED = Note("", "seals/begun", 0, b"")


def seal_old_facts(ledger: Ledger) -> None:
    """Seals what a proxy's file had before there were seals. Call it before the ledger takes anybody else's facts."""
    if ledger.notary.can_seal and ledger.meeting(_FOLLOWED.meeting).in_the_slot_of(_FOLLOWED) is None:
        for id in list(ledger.changed):
            ledger.seal(*ledger.meeting(id).facts)
        ledger.add(_FOLLOWED)


class Countersigner:
    def __init__(self, ledger: Ledger, giver: Giver, is_a_proxys: Callable[[Note], bool]) -> None:
        self._ledger = ledger
        self._giver, self._is_a_proxys = giver, is_a_proxys
        self._version = 0
        # By meeting and term, its furthest reading: the place, and when the clock had reached it on the steady clock.
        self._readings: dict[str, dict[int, tuple[float, float]]] = {}
        self._openings: list[Listen] = []  # its own that have hours, until their meeting has a reading

    def follow(self) -> None:
        """Call it after each change of the ledger."""
        ledger = self._ledger
        if not ledger.notary.can_seal:
            return
        for order in filter(self._giver.has_given, ledger.learnt_since(self._version)):
            if isinstance(order, Stop):
                self._note_the_clocks(order)  # before any reading that came after it
            elif order.for_s is not None:
                self._openings.append(order)
        changed = ledger.changed_since(self._version)
        for id in changed:
            self._read_the_clocks(ledger.meeting(id))
        recent = [listen for listen in self._openings if ledger.known_for_s(listen) < _FIRST_READING_WITHIN_S]
        self._openings = [listen for listen in recent if not self._note_the_clocks(listen)]
        for meeting in map(ledger.meeting, changed):
            requests = self._requests(meeting)
            for take in sorted({fact.take for fact in (*requests, *_kept_after_a_stop(meeting))}):
                self._answer(take, [request for request in requests if request.take == take])
        self._version = ledger.version

    def _read_the_clocks(self, meeting: Meeting) -> None:
        if meeting.state == "closed":
            self._readings.pop(meeting.id, None)
            return
        now_s = self._ledger.steady_s()
        readings = self._readings.setdefault(meeting.id, {})
        for clock in meeting.all(Clock):
            reading = self._ledger.reached(clock), now_s
            if clock.term not in readings or reading[0] > _reached(readings[clock.term], now_s):
                readings[clock.term] = reading

    def _note_the_clocks(self, order: Listen | Stop) -> bool:
        """Writes how far each clock had come when it gave that order. Returns whether it knew of any."""
        given_at_s = self._ledger.steady_s() - self._giver.own_age_s(order)
        readings = self._readings.get(order.meeting, {})
        places = [(bounded(_reached(reading, given_at_s)), term) for term, reading in readings.items()]
        by_term = {term: at for at, term in sorted(places)[-_MOST_TERMS:]}
        if by_term:
            self._ledger.add(Note(order.meeting, REACHED + order.id, 0, msgspec.msgpack.encode(by_term)))
        return bool(by_term)

    def _requests(self, meeting: Meeting) -> list[Erase | Placement]:
        facts: list[Erase | Placement] = [
            *meeting.all(Erase),
            *(one for one in meeting.all(Placement) if needs_a_seal(one)),
        ]
        return [fact for fact in facts if not self._ledger.is_sealed(fact)]

    def _answer(self, take: str, requests: list[Erase | Placement]) -> None:
        """Seals as much of those as lies after the end of the take's own order, and is not spared."""
        ledger = self._ledger
        ended_at = self._ended_at(label_of(take), take)
        if ended_at == math.inf:
            return
        for placement in (request for request in requests if isinstance(request, Placement)):
            if placement.start >= ended_at and placement.start not in self._spared(take, besides=placement.listen):
                ledger.seal(placement)
        self._note_what_is_spared(take, ended_at)
        erasable = Moments([(ended_at, math.inf)]) - self._spared(take)
        for erase in (request for request in requests if isinstance(request, Erase)):
            if spans := Moments(erase.spans) & erasable:
                ledger.add(replace(erase, spans=tuple(spans)))

    def _note_what_is_spared(self, take: str, ended_at: float) -> None:
        ledger = self._ledger
        for placement in filter(needs_a_seal, ledger.of_take(take, Placement)):
            start = max(placement.start, ended_at)
            spare(ledger, take, Spared(start, placement.stop, placement.listen, placement.meeting))
        for release in (it for id in ledger.documents_of(take) for it in _kept_after_a_stop(ledger.meeting(id))):
            for places in release.spans if release.take == take else ():
                spare(ledger, take, Spared(places[0], bounded(places[1] + FRAME_S)))

    def _spared(self, take: str, besides: str | None = None) -> Moments:
        """Returns the places that are spared, but for those of the order with that label."""
        noted = (spared for spared in spared_in(self._ledger, take) if spared.label != besides)
        return Moments((spared.start, min(spared.stop, self._ended_at(spared.label, take))) for spared in noted)

    def _ended_at(self, label: str, take: str) -> float:
        """Returns a place on that take's clock before which that order had not ended, or infinity if none is known."""
        listen = self._ledger.listens.get(label)
        if listen is None or not self._ledger.is_sealed(listen):
            return math.inf
        return min(self._ends(listen, term_of_take(take)), default=math.inf)

    def _ends(self, listen: Listen, term: int) -> Iterator[float]:
        """Yields such a place for each stop that has seen that order and its renewals, and for the meeting's hours."""
        meeting = self._ledger.meeting(listen.meeting)
        requests = (note for note in meeting.all(Note) if note.key.startswith(REQUEST) and self._is_a_proxys(note))
        asked = Meeting(meeting.id, [*meeting.all(Stop), *requests])  # so that no gateway makes up a repeat
        starts = listen, *filter(self._ledger.is_sealed, meeting.renewals(listen))
        for stop in meeting.all(Stop):
            same = stop, *asked.repeats(stop)
            if all(any(one.has_seen(start) for one in same) for start in starts):
                yield self._given_at(stop, term)
        for start in meeting.listens:
            if start.for_s is not None:
                yield self._given_at(start, term) + start.for_s

    def _given_at(self, order: Order, term: int) -> float:
        """Returns the place that its giver noted, or infinity. A term that the giver did not know gets the furthest."""
        ledger = self._ledger
        for note in ledger.meeting(order.meeting).where(Note, "key", REACHED + order.id):
            if ledger.is_sealed(note):
                by_term = msgspec.msgpack.decode(note.sealed, type=dict[int, float])
                return by_term.get(term, max(by_term.values()))
        return math.inf


def _kept_after_a_stop(meeting: Meeting) -> list[Release]:
    """Returns a person's verdicts to keep sound that a stop had withheld."""
    releases = meeting.all(Release)
    stops = {stop.id for stop in meeting.all(Stop)} if releases else set()
    return [release for release in releases if release.cause in stops]


def _reached(reading: tuple[float, float], steady_s: float) -> float:
    """Returns a place that the clock of that reading had surely passed by then."""
    at, read_at_s = reading
    passed_s = steady_s - read_at_s
    return at + passed_s - abs(passed_s) * DRIFT
