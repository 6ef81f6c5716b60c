"""Gives orders, and places them. A giver lasts as long as its process, so it alone knows its orders' exact ages."""

import math
import secrets
from collections.abc import Callable, Iterable
from functools import partial
from typing import TypeVar

import numpy as np

from micmesh.orders.doubts import kept_sound
from micmesh.orders.facts import (
    LAST,
    ROOM,
    Clock,
    Delete,
    Floor,
    Forget,
    Listen,
    Order,
    Placement,
    Stop,
    Why,
    Within,
    bounded,
)
from micmesh.orders.ledger import DRIFT, Ledger
from micmesh.orders.meeting import Meeting
from micmesh.orders.verdict import Verdicts

T = TypeVar("T", bound=Order)

_WORTH_S = 0.02  # by which a floor must rise to be written again
_IN_A_TURN = 32  # meetings
_WISHES = 8
_CONTEST_S = 3.0
_APART_S = 3600.0
_REVIEWED = 4  # the last meetings, in which a person's order may have missed something


class Giver:
    def __init__(
        self,
        ledger: Ledger,
        name: str,
        date: Callable[[], float],
        sealed: Callable[[Listen], Listen] = lambda it: it,
    ) -> None:
        """`name` is new for each start."""
        self._ledger, self._name, self._date, self._sealed = ledger, name, date, sealed
        self._count = self._placed_at_version = self._aged_at_version = self._reconciled_at_version = 0
        self._unreconciled: set[str] = set()  # meetings
        self._given: dict[str, list[Order]] = {}  # by each document whose clocks may need their floors
        self._wishes: dict[Listen | Stop, set[str]] = {}  # a person's last orders, each with the ids then known
        self._to_listen: tuple[Listen, set[str]] | None = None  # the very last, if it is such
        self._repeated: Listen | None = None  # that, as it was last given again
        self._contest = "", 0.0  # the id of the last order that was contested, and since when
        self.in_effect = ROOM  # the latest meeting, when it was last in step with a gateway
        self._ageing: dict[str, None] = {}  # in turn: the meetings that time alone can change
        self.servers_ahead_s: float | None = None  # the archive's date, of the steady clock

    def open(
        self, retention_s: float | None, for_s: float | None, label: str = "", date: float | None = None
    ) -> Listen:
        return self._listen(secrets.token_hex(4), retention_s, for_s, label, date)

    def unmute(self, meeting: Meeting) -> Listen:
        last = meeting.listens[-1]
        left_s = None if last.for_s is None else max(last.for_s - self._ledger.age_s(last), 0.0)
        return self._listen(meeting.id, last.retention_s, left_s)

    def stop(self, meeting: Meeting, *, closes: bool, date: float | None = None) -> Stop:
        """For a person."""
        for other in map(self._ledger.meeting, self._last_meetings(_REVIEWED) if self._ledger.is_contested else ()):
            if other.id != meeting.id and other.state != "closed":
                self.presume(other, closes=False)
        self._wish(stop := self._give(Stop(*self._head(meeting.id, date), closes)), self._known())
        return stop

    def stop_whatever_listens(self) -> None:
        """For a person, while no meeting is known to be open and no gateway can say that none is."""
        self.stop(self._ledger.meeting(secrets.token_hex(4)), closes=False)

    def presume(self, meeting: Meeting, *, closes: bool, date: float | None = None) -> Stop:
        return self._give(Stop(*self._head(meeting.id, date), closes, is_presumed=True))

    def forget(
        self, meeting: Meeting, plans: Iterable[int], moment_of: str = "", within: Within | None = None
    ) -> Forget:
        return self._give(Forget(*self._head(meeting.id), tuple(sorted(plans)), moment_of, within))

    def delete(self, meeting: Meeting, why: Why = "deleted") -> Delete:
        if not all(map(meeting.closes_of, meeting.listens)):
            self.presume(meeting, closes=True)
        self._ledger.add(*kept_sound(Verdicts(self._ledger), meeting, why))
        return self._give(Delete(*self._head(meeting.id), why))

    def adopt(self, label: str) -> Listen:
        """Gives a meeting to sound whose order every holder has lost. Its close has no floor, so a person decides."""
        listen = self._give(Listen(*self._head(secrets.token_hex(4)), label, 0, None, None))
        self.presume(self._ledger.meeting(listen.meeting), closes=True)
        return listen

    def recall(self) -> None:
        """After a restart: takes up a person's last stops, if no gateway had them. Call it before any exchange."""
        for meeting in map(self._ledger.meeting, list(self._ledger.changed)[-4 * _WISHES :]):
            for stop in () if meeting.listens else meeting.all(Stop):
                self._wish(stop, self._known())
        for listen in self._ledger.ranked[-_WISHES:]:
            meeting = self._ledger.meeting(listen.meeting)
            if not any(it.listen == listen.label and it.stop < LAST for it in meeting.all(Placement)):
                for stop in (it for it in meeting.enders(listen) if not (it.is_presumed or it.by_hours)):
                    self._wish(stop, self._known())

    def has_given(self, order: Order) -> bool:
        return order.giver == self._name

    def place(self) -> None:
        """Writes its orders' floors on the clocks that it has learnt of. Call it after each merge."""
        changed = self._ledger.changed_since(self._placed_at_version)
        for id in (it for it in changed if it in self._given):
            for order in self._given[id]:
                self._place(order, self._ledger.meeting(id).all(Clock))
        for id in (it.meeting for it in self._ledger.ranked[-1:]):  # a clock's age may have risen, which is no change
            for order in self._given.get(id, [])[-1:]:
                self._place(order, self._ledger.meeting(id).all(Clock))
        self._placed_at_version = self._ledger.version

    def follow_the_ages(self, *, deletes: bool = False) -> list[Stop | Delete]:
        """Closes the meetings whose hours have passed, and `deletes` those whose retention has. Returns those orders.

        Only a proxy that has just read the archive may delete. Any other holder may lack the next meeting's opening.
        """
        ledger, given = self._ledger, list[Stop | Delete]()
        self._ageing |= dict.fromkeys(ledger.changed_since(self._aged_at_version))
        self._aged_at_version = ledger.version
        for id in dict.fromkeys([*[it.meeting for it in ledger.ranked[-1:]], *list(self._ageing)[:_IN_A_TURN]]):
            self._ageing.pop(id, None)
            if (meeting := ledger.meeting(id)).listens and not meeting.is_deleted:
                self._ageing[id] = None
                given += self._due(meeting) if deletes or meeting.state != "closed" else ()
        return given

    def reconcile(self, *, with_a_gateway: bool = True) -> None:
        """Call it when the ledger is in step with another holder's, which may have had orders that this one lacked."""
        ledger = self._ledger
        for wish, known in [*self._wishes.items()]:
            self._stop_the_others(wish, self._missed_by(wish, known)[1])
        if self._to_listen:
            self._review(*self._to_listen)
        if not self._settle_a_contest():
            return
        if with_a_gateway and ledger.latest and not ledger.is_contested:
            self.in_effect = ledger.latest.meeting
        self._unreconciled.update(ledger.changed_since(self._reconciled_at_version))
        self._reconciled_at_version = ledger.version
        for meeting in map(ledger.meeting, sorted(self._unreconciled)):
            is_superseded = meeting.state != "closed" and ledger.latest and ledger.latest.meeting != meeting.id
            if is_superseded or (meeting.closes and not all(map(meeting.closes_of, meeting.listens))):
                self.presume(meeting, closes=True)
            if meeting.state == "closed":
                self._unreconciled.discard(meeting.id)

    def _settle_a_contest(self) -> bool:
        """Returns whether there is none, or every proxy has had its time to settle it.

        The latest order stands if its giver can show that it is the younger. Otherwise the room goes on as it was.
        """
        ledger, latest = self._ledger, self._ledger.latest
        if latest is None or not ledger.is_contested:
            return True
        if self._contest[0] != latest.id:
            self._contest = latest.id, ledger.steady_s()
        own, waited_s = ledger.meeting(latest.meeting), ledger.steady_s() - self._contest[1]
        rival = ledger.meeting(next(it.meeting for it in reversed(ledger.ranked) if it.meeting != own.id))
        is_younger = all(ledger.has_passed(ledger.age_s(latest) * (1 + DRIFT), it) for it in rival.orders)
        if self.has_given(latest) and is_younger:
            self._go_on(own)
        elif waited_s > _CONTEST_S:
            if own.state == "open" and own.id != self.in_effect:
                self.presume(own, closes=False)
            self._go_on(ledger.meeting(self.in_effect))
        return not ledger.is_contested or waited_s > 3 * _CONTEST_S

    def _go_on(self, meeting: Meeting, *, stays_muted: bool = True) -> None:
        """Makes it the room's latest, unless it is closed."""
        if meeting.state != "closed":
            wishes, asked = self._wishes, self._to_listen
            self._repeated, self._wishes = self.unmute(meeting), wishes  # no person gave it, so it is no later wish
            self._to_listen = (asked[0], self._known()) if asked and asked[0].meeting == meeting.id else None
        if meeting.state == "muted" and stays_muted:
            self.presume(self._ledger.meeting(meeting.id), closes=False)

    def _due(self, meeting: Meeting) -> list[Stop | Delete]:
        age_s = self._ledger.age_s
        if meeting.state != "closed":
            over_s = max(
                (age_s(it) * (1 - DRIFT) - it.for_s for it in meeting.listens if it.for_s is not None),
                default=-math.inf,
            )
            if over_s < 0:
                return []
            date = max(it.date + it.for_s for it in meeting.listens if it.for_s is not None)
            return [self._give(Stop(*self._head(meeting.id, date), True, by_hours=True), over_s)]
        has_passed = partial(self._ledger.has_passed, meeting.retention_s)
        if all(any(map(has_passed, meeting.closes_of(it))) for it in meeting.listens):
            return [self.delete(meeting, "expired")]
        return []

    def _wish(self, order: Listen | Stop, known: set[str]) -> None:
        self._wishes = dict([*[*self._wishes.items()][-_WISHES:], (order, known)])
        self._to_listen, self._repeated = (order, known) if isinstance(order, Listen) else None, None

    def _missed_by(self, wish: Listen | Stop, known: set[str]) -> tuple[set[Listen | Stop], set[Listen | Stop]]:
        """An order may be given from an old folder. Returns what it did not know of, and the surely older of those."""
        ledger = self._ledger
        orders = {it for id in (wish.meeting, *self._last_meetings(_REVIEWED)) for it in ledger.meeting(id).orders}
        unknown = (it for it in orders if not (self.has_given(it) or it.id in known))
        missed = {
            it for it in unknown if isinstance(it, Stop) or (isinstance(it, Listen) and it.meeting != wish.meeting)
        }
        return missed, {it for it in missed if ledger.has_passed(ledger.age_s(wish) * (1 + DRIFT), it)}

    def _review(self, wish: Listen, known: set[str]) -> None:
        """It is given again if all that it missed is surely older. One that may have been overtaken stops."""
        ledger, own = self._ledger, self._ledger.meeting(wish.meeting)
        (missed, older), wish = self._missed_by(wish, known), self._repeated or wish
        later = {it for it in missed - older if not (isinstance(it, Stop) and it.is_presumed and it.meeting != own.id)}
        is_obeyed = any((it.listen, it.stop) == (wish.label, LAST) for it in own.all(Placement))
        if own.state == "closed":
            self._to_listen = None
        elif older and not later and ledger.live != wish and not (ledger.is_contested and ledger.latest == wish):
            self._go_on(own, stays_muted=False)
        elif later and ledger.live == wish and not is_obeyed:
            self.presume(own, closes=False)
        self._follow_the_clocks_of(wish, older)

    def _stop_the_others(self, wish: Listen | Stop, older: set[Listen | Stop]) -> None:
        """If the room was then listening for another meeting, that is withheld from the same moment."""
        ledger = self._ledger
        last = next((it for it in reversed(ledger.ranked) if it in older or it == wish), None)
        if last and last.meeting != wish.meeting and self._may_have_listened(last, wish, older):
            id, name, number, _, date = self._head(last.meeting, wish.date)
            seen = Meeting(id, [last]).seen
            stop = Stop(id, name, number, seen, date, closes=False, is_presumed=True)
            if self.has_given(wish):
                self._give(stop, ledger.age_s(wish))
            else:  # its age has lost the time of a restart, so no floor can be worked out any more
                floors = ledger.meeting(wish.meeting).floors(wish).items()
                ledger.add(stop, *(Floor(id, stop.id, *it) for it in floors), age_s=ledger.age_s(wish))
            del self._wishes[wish]

    def _may_have_listened(self, listen: Listen, wish: Listen | Stop, older: set[Listen | Stop]) -> bool:
        """Ages lose the time for which everybody was off. So dates may speak for a span that was duly ended."""
        meeting = self._ledger.meeting(listen.meeting)
        ended_at = min((it.date for it in meeting.enders(listen) if not it.is_presumed), default=math.inf)
        is_placed = any(it.listen == listen.label and it.stop < LAST for it in meeting.all(Placement))
        is_apart = ended_at < math.inf and not listen.date - _APART_S < wish.date < ended_at + _APART_S
        is_exact = isinstance(wish, Stop) and self.has_given(wish)
        return older.isdisjoint(meeting.enders(listen)) and (is_exact or not (is_placed and is_apart))

    def _follow_the_clocks_of(self, wish: Listen, older: set[Listen | Stop]) -> None:
        for id in {it.meeting for it in older}:
            if wish not in self._given.setdefault(id, []):
                self._given[id].append(wish)
                self._place(wish, self._ledger.meeting(id).all(Clock))

    def _listen(
        self, id: str, retention_s: float | None, for_s: float | None, label: str = "", date: float | None = None
    ) -> Listen:
        rank = self._ledger.latest.rank + 1 if self._ledger.latest else 1
        known = self._known()
        times_s = _as_float(retention_s), _as_float(for_s)
        listen = Listen(
            *self._head(id, date), label or new_label(), rank, *times_s, b"", self._ledger.rivals_below(rank, id)
        )
        listen = self._give(self._sealed(listen))
        self._wish(listen, known | self._known())
        return listen

    def _known(self) -> set[str]:
        return {it.id for id in self._last_meetings(_REVIEWED) for it in self._ledger.meeting(id).orders}

    def _last_meetings(self, count: int) -> list[str]:
        found = dict[str, None]()
        for listen in reversed(self._ledger.ranked):
            if len(found) == count and listen.meeting not in found:
                break
            found[listen.meeting] = None
        return list(found)

    def _head(self, id: str, date: float | None = None) -> tuple[str, str, int, tuple[tuple[str, int], ...], float]:
        self._count += 1
        date = min(date, self._latest_date(id)) if date else self._date()
        return id, self._name, self._count, self._ledger.meeting(id).seen, float(max(date, 0))

    def _latest_date(self, id: str) -> float:
        """A close is dated no later, so that one clock that is ahead cannot put off the meeting's expiry."""
        ledger = self._ledger
        room = max((it.at + ledger.age_s(it) for it in ledger.meeting(id).all(Clock)), default=math.inf)
        return math.inf if self.servers_ahead_s is None else max(room, ledger.steady_s() + self.servers_ahead_s)

    def _give(self, order: T, age_s: float = 0.0) -> T:
        """A gateway that misses an opening goes on in the last meeting's take, so that has a floor too."""
        ledger = self._ledger
        before = [it.meeting for it in ledger.ranked[-1:] if isinstance(order, Listen)]
        ledger.add(order, age_s=age_s)
        for id in {order.meeting, *before}:
            self._given.setdefault(id, []).append(order)
            self._place(order, ledger.meeting(id).all(Clock))
        return order

    def _place(self, order: Order, clocks: Iterable[Clock]) -> None:
        """A clock that counts back across a power cut dates that sound as its predecessor did."""
        ledger = self._ledger
        for clock in sorted(clocks, key=lambda it: it.term):
            floors = ledger.meeting(order.meeting).floors(order)
            at = clock.at + ledger.age_s(clock) * (1 - DRIFT) - ledger.age_s(order) * (1 + DRIFT)
            if at < clock.true_from:
                at = min(at, max((it for term, it in floors.items() if term < clock.term), default=at))
            if at > floors.get(clock.term, -math.inf) + _WORTH_S:
                ledger.add(Floor(order.meeting, order.id, clock.term, bounded(at)))


def new_label() -> str:
    return "l" + np.base_repr(int(secrets.token_hex(4), 16), 36).lower()


def _as_float(seconds: float | None) -> float | None:
    return None if seconds is None else float(seconds)
