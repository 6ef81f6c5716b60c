"""The oracle. It knows what was said and ordered, by the true time, and nothing of what the system has noted.

Each order *covers* the sound that the system may destroy for it, and *demands* the sound that it must.
"""

import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import partial

from micmesh.archive.summary import FRAME_S
from micmesh.events import Frame, plan_id_of
from tests.life.disks import Key

TOLD_WITHIN_S = 3.0
_EDGE_S = 2 * FRAME_S  # a frame across an order's edge may go or stay
_BESIDE_S = 0.5 + _EDGE_S  # an erasure takes half a second on each side of the talker's speech


@dataclass(eq=False)
class Sound:
    frame: Frame
    at_s: float
    meeting: str  # the last that the operator had opened or unmuted
    saved_s: float = math.inf

    @property
    def key(self) -> Key:
        return self.frame.stream, self.frame.seq

    @property
    def plan(self) -> int:
        return plan_id_of(self.frame.stream)


@dataclass(eq=False)
class Order:
    what: str
    covers: Callable[[Sound], bool]
    demands: Callable[[Sound], bool]
    stops_at_s: float | None = None  # of a mute or a close
    is_done: bool = False  # it was answered with success; any other answer says only that the proxy has noted it
    is_entombed: bool = False  # so not even the archive's own token may read it
    is_the_proxys: bool = True  # a gateway hears of any other only from the archive
    hides: Callable[[Sound], bool] = lambda _: True  # what of that no client gets, from the answer on


@dataclass
class Term:
    """For how long a meeting is to be kept."""

    retention_s: float
    closes_s: float  # by itself
    open_s: float  # it had surely not ended before this
    closed_s: float = math.inf  # the proxy was last seen to have closed it by this
    has_ended: bool = False


@dataclass
class Ledger:
    now_s: Callable[[], float]
    sounds: dict[Key, Sound] = field(default_factory=dict)
    orders: list[Order] = field(default_factory=list)
    terms: dict[str, Term] = field(default_factory=dict)  # by meeting
    in_folder: frozenset[Order] = frozenset()  # those that the proxy's present folder has been given
    lapsed: set[Order] = field(default_factory=set)
    spared: set[Key] = field(default_factory=set)  # a person has since said that they stay
    noted_s: float = -math.inf  # the proxy has had the chance to tell the archive of every order before this
    _unnoted: set[Order] = field(default_factory=set)  # stops that only the gateway and the nodes remember
    _power_cut_s = -math.inf
    _listens: list[tuple[float, str]] = field(default_factory=list)  # each order to listen, and its meeting
    _spoken: defaultdict[tuple[int, str], list[float]] = field(default_factory=lambda: defaultdict(list))

    def hear(self, frame: Frame, at_s: float) -> None:
        meeting = next((meeting for since_s, meeting in reversed(self._listens) if since_s <= at_s + _EDGE_S), "")
        sound = self.sounds[frame.stream, frame.seq] = Sound(frame, at_s, meeting)
        self._spoken[sound.plan, meeting].append(at_s)

    def save(self, frame: Frame) -> None:
        sound = self.sounds[frame.stream, frame.seq]
        sound.saved_s = min(sound.saved_s, self.now_s())

    def open(self, meeting: str, at_s: float, retention_s: float, for_s: float) -> None:
        term = self.terms[meeting] = Term(retention_s, at_s + for_s, at_s)
        self.listen(meeting, at_s)
        self._note(Order("its hours", lambda it: it.meeting == meeting and it.at_s > term.closes_s - _EDGE_S, _nothing))

        def has_expired(sound: Sound) -> bool:
            return sound.meeting == meeting and self.now_s() > min(term.open_s, term.closes_s) + retention_s - _EDGE_S

        self._note(Order("its retention", has_expired, _nothing))

    def listen(self, meeting: str, at_s: float) -> None:
        self._listens.append((at_s, meeting))
        self.terms[meeting].open_s, self.terms[meeting].has_ended = at_s, False

    def see(self, meeting: str, *, is_closed: bool) -> None:
        """On the list of meetings. One that has been closed is not open again just because a backup says so."""
        term = self.terms[meeting]
        term.open_s = term.open_s if is_closed or term.has_ended or meeting != self._listens[-1][1] else self.now_s()
        term.closed_s = min(term.closed_s, self.now_s()) if is_closed else math.inf
        term.has_ended |= is_closed

    def stop(self, what: str, at_s: float) -> Order:
        """A mute or a close is for all that is said until the next order to listen."""
        later = len(self._listens)

        def is_in_pause(sound: Sound, edge_s: float) -> bool:
            until_s = self._listens[later][0] if later < len(self._listens) else math.inf
            return at_s - edge_s < sound.at_s < until_s + edge_s

        return self._note(
            Order(what, partial(is_in_pause, edge_s=_EDGE_S), partial(is_in_pause, edge_s=-_EDGE_S), at_s)
        )

    def delete(self, what: str, meeting: str, at_s: float) -> Order:
        """What a gateway saved after the close is the close's."""
        until_s = min(at_s, self.terms[meeting].open_s) - _EDGE_S
        return self._note(
            Order(what, lambda it: it.meeting == meeting, lambda it: it.meeting == meeting and it.at_s < until_s)
        )

    def erase(self, what: str, meeting: str, plans: Collection[int], at_s: float) -> Order:
        """The talker's streams, by plan id, and every stream in their moments."""

        def is_in(sound: Sound, edge_s: float) -> bool:
            return sound.meeting == meeting and sound.at_s < at_s + edge_s

        def is_beside(sound: Sound, within_s: float) -> bool:
            tracks, at_s = (self._spoken[plan, meeting] for plan in plans), sound.at_s
            return any(bisect(it, at_s - within_s) < bisect(it, at_s + within_s) for it in tracks)

        def covers(sound: Sound) -> bool:
            """What is not saved when the order is given may be the talker's speech, for all that anyone can know."""
            return is_in(sound, _EDGE_S) and (sound.saved_s > at_s or is_beside(sound, _BESIDE_S))

        until_s = min(at_s, self.terms[meeting].open_s) - _EDGE_S
        order = Order(what, covers, lambda it: is_in(it, until_s - at_s) and is_beside(it, FRAME_S / 2))
        order.hides = lambda it: (
            order.is_done or it.plan in plans
        )  # a refusal says that the moments are yet to be found
        return self._note(order)

    def delete_streams(self, what: str, stream: str | None) -> Order:
        """With `micmesh archive`, which knows of no meeting. None is the whole room."""
        at_s = self.now_s()

        def covers(sound: Sound) -> bool:
            return stream in (None, sound.frame.stream) and sound.at_s < self.now_s() and sound.at_s < at_s + 1

        return self._note(Order(what, covers, lambda it: covers(it) and it.saved_s < at_s, is_the_proxys=False))

    def retain(self, what: str, seconds: float) -> Order:
        return self._note(Order(what, lambda it: it.at_s < self.now_s() - seconds + _EDGE_S, _nothing))

    def remark(self, what: str) -> Order:
        """A name or a merge destroys nothing, and lasts as long as the folder that has it."""
        return self._note(Order(what, _nothing, _nothing))

    def roll_back(self, in_folder: frozenset[Order]) -> None:
        """An order that the proxy said it had only noted is nowhere but in its folder, and is lost with that."""
        lost, self.in_folder = self.in_folder - in_folder, in_folder
        self.lapsed |= {it for it in lost if not it.is_done}
        self._unnoted |= {it for it in lost if it.stops_at_s is not None and it.stops_at_s > self.noted_s}
        if self.now_s() < self._power_cut_s + TOLD_WITHIN_S:
            self.cut_the_power()

    def cut_the_power(self) -> None:
        """A stop that neither the folder, the archive, the gateway nor a node has is like one that was never given."""
        self.lapsed |= self._unnoted
        self._power_cut_s = self.now_s()

    def uncovered(self, keys: Iterable[Key]) -> list[Sound]:
        return [sound for sound in self._of(keys) if not any(it.covers(sound) for it in reversed(self.orders))]

    def demanded(
        self, keys: Iterable[Key], when: Callable[[Order, Sound], bool] = lambda *_: True
    ) -> dict[str, list[Sound]]:
        """By order."""
        sounds = [it for it in self._of(keys) if it.key not in self.spared]
        orders = (it for it in self.orders if it not in self.lapsed)
        found = {order.what: [it for it in sounds if order.demands(it) and when(order, it)] for order in orders}
        return {what: its for what, its in found.items() if its}

    def _of(self, keys: Iterable[Key]) -> list[Sound]:
        return [self.sounds[key] for key in sorted(keys)]

    def _note(self, order: Order) -> Order:
        self.orders.append(order)
        self.in_folder |= {order}
        return order


def _nothing(_: Sound) -> bool:
    return False
