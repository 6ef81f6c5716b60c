"""A leading gateway's part: it places the orders on its own clock, and erases what it recorded against a stop.

An age is never too great, so the present less an order's age is never too early. Nothing is destroyed for a stop
while some proxy was still showing the room as listening. The gateway that made a take knows when one was. A successor
knows only which proxies ever have.
"""

import math
from collections.abc import Callable, Container, Iterator
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from micmesh.events import plan_id_of
from micmesh.orders.facts import (
    FIRST,
    LAST,
    ROOM,
    Ceiling,
    Clock,
    Erase,
    Floor,
    Forget,
    Link,
    Listen,
    Note,
    Order,
    Placement,
    Stop,
    Voice,
    Withhold,
    bounded,
)
from micmesh.orders.ledger import IN_STEP_S, Ledger
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import UNLABELLED, UNORDERED, is_room_track, label_of, take_for, take_of, term_of_take
from micmesh.orders.talkers import number_for
from micmesh.orders.verdict import FRAME_S, SLIVER_S, Verdicts

SHOWN_FOR_S = 4.0  # a page may say "Listening" for so long after its proxy last vouched for the order
_READ_EVERY_S = 15.0  # its clock, for the floors of orders that it may never hear of
_CLOSE_S = 0.1  # two places that are nearer are one
_MOST_SPANS = 256  # more than an announcement can name
_NEW_SPANS = 16  # each step works these out anew, and the earlier ones only now and then
_REVISED_EVERY_S = 15.0


class Span(NamedTuple):
    """In which the room listened by one order, as far as its nodes can have sound."""

    listen: Listen
    start: float
    stop: float  # infinity while it lasts


def _placed_in(term: int) -> str:
    """Returns how the key begins of each note that names a time base in which that term has placed a meeting."""
    return f"time-base/{term}/"


class Recorder:
    def __init__(self, ledger: Ledger, term: int, in_step_with: int, horizon_s: float) -> None:
        """Nodes hold no sound that is older than `horizon_s`. See `Clock` for `in_step_with`."""
        self.spans: list[Span] = []  # in order. The last is the room's latest order, however old.
        self._ledger, self._verdicts = ledger, Verdicts(ledger)
        self._term, self._in_step_with, self._horizon_s = term, in_step_with, horizon_s
        self._version, self._step_at, self._true_from = -1, -math.inf, -math.inf
        self._revise_at, self._began_at = -math.inf, math.inf
        self._learnt_at: dict[str, float] = {}  # these three are by order
        self._ceilings: dict[str, float] = {}
        self._erased_from: dict[str, float] = {}  # a stop's ceiling, when it was last sure and a proxy had spoken
        self._belated: list[Listen] = []  # younger than the next in rank, so the ledger may lack one that they crossed
        self._crossed: list[Listen] = []  # those and `Ledger.crossed`, as far as nodes may have their sound
        self._vouched_at: dict[str, float] = {}  # by label
        self._streams: dict[str, Moment] = {}  # the first and last places of those that it may yet have to list
        self._reach: dict[str, float] = {}  # by label: the end of its last frame
        self._briefed_at = -math.inf  # a proxy that was in touch then had given no order that it lacks
        self._links: set[tuple[str, str]] = set()
        self._time_base = self._first_time_base = 0  # the second is the one to which `true_from` belongs

    def vouch(self, label: str, now: float) -> None:
        """A proxy that is in touch shows the room as listening by that order."""
        self._vouched_at[label] = max(now, self._vouched_at.get(label, now))

    def brief(self, at: float) -> None:
        """It erases nothing later, since an unmute may have been given that has yet to reach it."""
        self._briefed_at, self._step_at = max(self._briefed_at, at), -math.inf

    def hurry(self) -> None:
        """Has the next step look at the ages again."""
        self._step_at = -math.inf

    def note_frame(self, stream: str, captured_at: float) -> None:
        """Each that it publishes or rescues."""
        if not is_room_track(stream):  # which is no talker
            if stream not in self._streams:
                self._step_at = -math.inf
            first, last = self._streams.get(stream, (captured_at, captured_at))
            self._streams[stream] = min(first, captured_at), max(last, captured_at)
        if term_of_take(take := take_of(stream)) == self._term:
            label, end = label_of(take), captured_at + FRAME_S
            self._reach[label] = max(self._reach.get(label, -math.inf), end)
            if any(it.stop < end and it.listen.label == label for it in self.spans):
                self._step_at = self._revise_at = -math.inf

    def note_link(self, stream: str, earlier: str) -> None:
        if plan_id_of(stream) != plan_id_of(earlier):
            self._links.add((stream, earlier))
            self._step_at = -math.inf

    def step(self, now: float, true_from: float, time_base: int = 0) -> None:
        """Call it after each merge, and before anything is served. It is cheap while nothing has changed."""
        self._time_base, self._first_time_base = time_base, self._first_time_base or time_base
        if self._version == self._ledger.version and now < self._step_at:
            return
        self._true_from, self._began_at = true_from, min(self._began_at, now)
        self._ledger.add(*self._readings(now, [it.meeting for it in self._ledger.ranked[-1:]] or [ROOM]))
        is_late = any(self._ledger.age_s(it) > SLIVER_S for it in self._ledger.learnt_since(self._version))
        settled = {it: index for index, it in enumerate(self.spans[:-_NEW_SPANS])}
        if is_late or now >= self._revise_at:
            settled, self._revise_at = {}, now + _REVISED_EVERY_S
            pairs, age_s = pairwise(self._ledger.ranked[-_MOST_SPANS:]), self._ledger.age_s
            self._belated = [one for one, above in pairs if age_s(one) < age_s(above) and not above.has_seen(one)]
        self._crossed = [it for it in (*self._ledger.crossed, *self._belated) if not self._is_long_over(it)]
        new = self._spans(now, settled)
        self.spans = [*self.spans[: settled.get(new[0], 0) if new else 0], *new][-_MOST_SPANS:]
        meetings = list(dict.fromkeys(it.listen.meeting for it in self.spans))
        self._ledger.add(*self._readings(now, meetings))
        for index, span in enumerate(new):
            self._write_take(span, new[index + 1 :])
            self._erase_for_predecessors(span, next(iter(new[index + 1 :]), None))
        for forget in (it for id in meetings for it in self._ledger.meeting(id).all(Forget)):
            self._ledger.add(Ceiling(forget.meeting, forget.id, self._term, max(self._ceiling(forget, now), true_from)))
        self._list_talkers(now)
        self._version, self._step_at = self._ledger.version, now + SLIVER_S

    def _readings(self, now: float, meetings: list[str]) -> Iterator[Clock]:
        live = self._ledger.live
        for id in meetings:
            last = next((it.at for it in self._ledger.meeting(id).all(Clock) if it.term == self._term), None)
            if last is None or (live and live.meeting == id and now > last + _READ_EVERY_S):
                yield Clock(id, self._term, now, bounded(self._true_from), self._in_step_with)

    def _spans(self, now: float, settled: Container[Span]) -> list[Span]:
        """Backwards, since each must end before the next begins, until one comes out as it has `settled`."""
        spans = list[Span]()
        for listen in reversed(self._ledger.ranked):
            if spans and (len(spans) == _MOST_SPANS or self._is_long_over(listen)):
                break
            start, stop = self._start(listen, now), self._cut(listen, now)
            if spans and start > spans[-1].start and not self._ledger.meeting(listen.meeting).placements(listen):
                continue  # a proxy that was behind gave it under too low a rank
            if spans:
                later = spans[-1]
                resumes = max(later.start if stop < math.inf else self._learnt_at[later.listen.id], start)
                if self._attended_until(listen, resumes) > resumes:  # the two were given apart, by two proxies
                    resumes = max(min(self._attended_until(listen, resumes), self._learnt_at[later.listen.id]), resumes)
                if is_stale := later.start < start:  # it was held up on its way, and had no part in this one's time
                    resumes = max(resumes, self._learnt_at[later.listen.id])
                    later = later._replace(stop=max(resumes, later.stop))
                spans[-1] = later._replace(start=min(resumes, later.stop))
                stop = min(stop, resumes) if is_stale or self._is_a_pause(listen, spans[-1]) else resumes
                if stop < now - self._horizon_s or spans[-1] in settled:
                    break
            spans.append(Span(listen, min(start, stop), stop))
        if spans and spans[-1] not in settled and self._may_be_older(first := spans[-1]):
            spans[-1] = first._replace(start=max(first.start - self._horizon_s, self._true_from))
        return spans[::-1]

    def _may_be_older(self, first: Span) -> bool:
        """Nodes erase what precedes the first span. They may have obeyed its order long before a mere ceiling."""
        placements = self._ledger.meeting(first.listen.meeting).placements(first.listen)
        was_obeyed = any(term_of_take(it.take) != self._term for it in placements)
        is_placed = max(self._ledger.floor(first.listen, self._term) + SLIVER_S, self._true_from) >= first.start
        return was_obeyed and not is_placed and not self._inherited(first.listen, first.start)

    def _is_long_over(self, listen: Listen) -> bool:
        """Or is from before the upgrade, when ages may not have been counted."""
        meeting = self._ledger.meeting(listen.meeting)
        is_old = bool(meeting.closes) and any(meeting.where(Placement, "take", UNLABELLED))
        return is_old or any(self._ledger.age_s(it) > self._horizon_s for it in meeting.enders(listen))

    def _start(self, listen: Listen, now: float) -> float:
        ceiling, floor = self._ceiling(listen, now), self._ledger.floor(listen, self._term)
        if listen.label == UNORDERED and not self._follows_another(listen):
            return -math.inf
        if earlier := self._inherited(listen, ceiling, placed=lambda it: it.start):
            return earlier.start if ceiling < self._true_from else min(earlier.start, ceiling)
        if ceiling < self._true_from and self._follows_another(listen):
            return self._true_from  # earlier sound stays the last order's, and is withheld from its stop
        return floor if ceiling - _CLOSE_S < floor < ceiling else ceiling

    def _cut(self, listen: Listen, now: float) -> float:
        """Where its sound ends. All that follows is surely against a stop, or is from after the gateway knew."""
        cuts = [self._cut_by(it, listen, now) for it in self._stops_of(listen)]
        if not cuts and self._ledger.meeting(listen.meeting).state == "closed":
            cuts = [self._learnt_at.setdefault(listen.meeting, now)]
        cut = min(cuts, default=math.inf)
        earlier = self._inherited(listen, cut, placed=lambda it: it.stop)
        return min(cut, earlier.stop) if earlier and earlier.stop < LAST else cut

    def _stops_of(self, listen: Listen) -> list[Stop]:
        meeting = self._ledger.meeting(listen.meeting)
        return [*dict.fromkeys([*meeting.enders(listen), *meeting.stops_against(listen)])]

    def _cut_by(self, stop: Stop, listen: Listen, now: float) -> float:
        ceiling, floor = self._ceiling(stop, now), self._ledger.floor(stop, self._term)
        for start in (listen, *self._ledger.meeting(listen.meeting).renewals(listen)):
            if not stop.has_seen(start) and ceiling < self._ceiling(start, now):  # for `Meeting.precedes`
                began = Floor(start.meeting, start.id, self._term, bounded(self._ledger.floor(start, self._term)))
                self._ledger.add(Ceiling(stop.meeting, stop.id, self._term, max(ceiling, self._true_from)))
                self._ledger.add(*[began] * (began.at > FIRST))
        if not self._is_meant_for(stop, listen):
            return self._learnt_at[stop.id]
        if floor > ceiling + SLIVER_S and self._reach.get(listen.label, -math.inf) > ceiling > self._true_from:
            take, spans = take_for(self._term, listen.label), ((ceiling, floor),)
            self._ledger.add(Withhold(stop.meeting, take, spans, "clock"))  # one of the two clocks has stood still
        is_crossed = any(not stop.has_seen(it) and self._ceiling(it, now) > floor for it in self._crossed)
        if not is_crossed and self._briefed_at > self._learnt_at[stop.id] - _CLOSE_S:
            self._erased_from[stop.id] = ceiling
        elif is_crossed or self._was_missed(stop, listen):  # the room may have been told to listen again at once
            ceiling = self._erased_from.get(stop.id, math.inf)
        cut = max(ceiling, floor, self._true_from)
        if not self._ledger.meeting(stop.meeting).repeats(stop):  # otherwise the other proxy has had the same order
            cut = max(cut, self._attended_until(listen, cut))
        return min(cut, self._learnt_at[stop.id])

    def _is_meant_for(self, stop: Stop, listen: Listen) -> bool:
        """It surely came after that order and its renewals, and nobody presumed it."""
        meeting = self._ledger.meeting(stop.meeting)

        def follows(start: Listen) -> bool:
            is_later = self._ledger.floor(stop, self._term) > self._ceilings.get(start.id, math.inf)
            return is_later and any(it.has_seen(start) for it in meeting.repeats(stop))

        return not stop.is_presumed and all(
            stop.has_seen(it) or follows(it) for it in (listen, *meeting.renewals(listen))
        )

    def _was_missed(self, stop: Stop, listen: Listen) -> bool:
        """It came late while no proxy was in touch, and no other gateway has had the nodes erase for it."""
        placements = self._ledger.meeting(listen.meeting).placements(listen)
        was_placed = any(it.stop < LAST and term_of_take(it.take) != self._term for it in placements)
        known_until = max(self._ceilings[stop.id] + SLIVER_S, self._briefed_at + SHOWN_FOR_S)
        return not was_placed and known_until < self._learnt_at[stop.id]

    def _is_a_pause(self, listen: Listen, later: Span) -> bool:
        """Whether the room was surely not to listen again any sooner. Nodes erase what they have of a pause."""
        stops = self._ledger.meeting(listen.meeting).enders(listen)
        was_obeyed = any(self._learnt_at[it.id] < self._learnt_at[later.listen.id] for it in stops)
        is_placed = self._ledger.floor(later.listen, self._term) > later.start - SLIVER_S
        earlier = self._inherited(listen, later.start)
        return was_obeyed or is_placed or bool(earlier and earlier.stop < LAST)

    def _attended_until(self, listen: Listen, since: float) -> float:
        vouched_at = self._vouched_at.get(listen.label, -math.inf)
        return vouched_at + SHOWN_FOR_S if vouched_at > since + _CLOSE_S else -math.inf

    def _ceiling(self, order: Order, now: float) -> float:
        self._learnt_at.setdefault(order.id, now)
        at = self._ledger.latest_place(order, now)
        if at < self._ceilings.get(order.id, math.inf) - _CLOSE_S / 4:
            self._ceilings[order.id] = at
        return self._ceilings[order.id]

    def _inherited(
        self, listen: Listen, near: float, placed: Callable[[Placement], float] | None = None
    ) -> Placement | None:
        """As the last gateway placed it, if its clock is in step, or if nodes have dated that sound by its clock.

        `near` is an order's ceiling, and `placed` gives that order's place in a placement.
        """
        ledger, found = self._ledger, list[Placement]()
        for it in ledger.meeting(listen.meeting).placements(listen):
            if listen.label == label_of(it.take) and (term := term_of_take(it.take)) != self._term:
                is_before_a_cut = near <= self._true_from and it.start < self._true_from
                if placed and placed(it) < self._true_from:
                    is_before_a_cut |= self._is_of_another_time_base(it)
                found += [it] * (is_before_a_cut or ledger.family(term) == ledger.family(self._term))
        return max(found, key=lambda it: term_of_take(it.take), default=None)

    def _is_of_another_time_base(self, placement: Placement) -> bool:
        """Returns whether its gateway placed all of that meeting while the nodes had another time base.

        A ceiling cannot show that, since no age counts the time until a restarted holder has its ledger.
        """
        prefix = _placed_in(term_of_take(placement.take))
        keys = {note.key for note in self._ledger.meeting(placement.meeting).all(Note) if note.key.startswith(prefix)}
        return bool(keys and self._first_time_base) and f"{prefix}{self._first_time_base}" not in keys

    def _follows_another(self, listen: Listen) -> bool:
        return self._ledger.ranked[0] != listen

    def _write_take(self, span: Span, later: list[Span]) -> None:
        """If it missed orders, its take has run on through their pauses and their spans."""
        take, reach = take_for(self._term, span.listen.label), self._reach.get(span.listen.label, -math.inf)
        self._write(take, span, max(reach, span.stop))
        for one, following in zip([span, *later], [*later, None], strict=True):
            if one is not span and one.start < reach:
                self._write(take, one, reach)
            if one.stop >= reach:
                return
            self._erase_the_pause(take, one, following, reach)

    def _erase_for_predecessors(self, span: Span, following: Span | None) -> None:
        """For those that died before they learnt of the stop, if no proxy but its giver has shown the meeting."""
        ledger, meeting = self._ledger, self._ledger.meeting(span.listen.meeting)
        for take in (it.take for it in meeting.placements(span.listen) if it.stop == LAST):
            is_in_step = (term := term_of_take(take)) < self._term and ledger.family(term) == ledger.family(self._term)
            if is_in_step and meeting.shown_by == {it.giver for it in self._stops_of(span.listen)[:1]} != set():
                self._erase_the_pause(take, span, following, self._began_at, IN_STEP_S)

    def _erase_the_pause(
        self, take: str, span: Span, following: Span | None, reach: float, margin_s: float = 0.0
    ) -> None:
        """What the take has after the span. Its clock agrees with this one within `margin_s`."""
        resumes = min(following.start, self._ledger.floor(following.listen, self._term)) if following else math.inf
        erased = Moments(part for it in self._ledger.of_take(take, Erase) if not it.only for part in it.spans)
        until = min(min(resumes, self._briefed_at) - margin_s, reach + margin_s)
        if (missed := Moments([(span.stop + margin_s, until)]) - erased) and self._is_against_a_stop(span):
            self._ledger.add(Erase(span.listen.meeting, take, tuple(missed)))

    def _is_against_a_stop(self, span: Span) -> bool:
        """Whether what follows the span is. A place that only a predecessor chose may be of a stop that it presumed.

        If a stop's floor is above its ceiling, either may be the wrong one.
        """
        sure = (it for it in self._stops_of(span.listen) if self._is_meant_for(it, span.listen))
        bounds = ((self._ledger.floor(it, self._term), self._ceilings[it.id]) for it in sure)
        return any(floor - SLIVER_S < ceiling <= span.stop + _CLOSE_S for floor, ceiling in bounds)

    def _write(self, take: str, span: Span, reach: float) -> None:
        listen = span.listen
        new = Placement(listen.meeting, take, listen.label, bounded(span.start), bounded(span.stop), bounded(reach))
        old = self._ledger.meeting(listen.meeting).in_the_slot_of(new)
        if old is None or replace(old, version=0) != new:
            self._ledger.add(replace(new, version=old.version + 1 if old else 0))
            if self._time_base:
                self._ledger.add(Note(listen.meeting, f"{_placed_in(self._term)}{self._time_base}", 0, b""))

    def _list_talkers(self, now: float) -> None:
        ledger, listed = self._ledger, dict[str, set[str]]()
        for stream, (first, last) in self._streams.items():
            for piece in self._verdicts.take(take_of(stream)).pieces:
                if piece.listen and piece.span[0] <= last and first < piece.span[1] and not piece.meeting.is_deleted:
                    meeting = ledger.meeting(piece.meeting.id)
                    if meeting.id not in listed:
                        listed[meeting.id] = {it.stream for it in meeting.all(Voice)}
                    if stream not in listed[meeting.id]:
                        ledger.add(Voice(meeting.id, stream, max(first, piece.span[0]), number_for(meeting, stream)))
                        listed[meeting.id].add(stream)
        for stream, earlier in sorted(self._links):
            for id in (id for id, streams in listed.items() if {stream, earlier} <= streams):
                ledger.add(Link(id, plan_id_of(stream), plan_id_of(earlier)))
                self._links.discard((stream, earlier))
        self._streams = {stream: it for stream, it in self._streams.items() if it[1] > now - self._horizon_s}
        self._links = {it for it in self._links if it[0] in self._streams or it[1] in self._streams}
