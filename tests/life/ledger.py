"""The oracle. It knows what was said and ordered, by the true time, and nothing of what the system has noted.

Each order *covers* the sound that the system may destroy for it, and *demands* the sound that it must.
journal/life.md lists what it excuses, and why.
"""

import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from functools import partial
from operator import attrgetter

from micmesh.archive.segment import PAGE_S
from micmesh.archive.summary import FRAME_S
from micmesh.events import Frame, plan_id_of
from tests.life.disks import Key

TOLD_WITHIN_S = 3.0  # a proxy with no fault has passed an order on by then
_EDGE_S = 2 * FRAME_S  # a frame across an order's edge may go or stay
_BESIDE_S = 0.5 + _EDGE_S  # an erasure takes half a second on each side of the talker's speech
_PAGES_S = 2 * PAGE_S  # the room's retention takes whole pages
_AT = attrgetter("at_s")


@dataclass(eq=False)
class Sound:
    frame: Frame
    at_s: float
    heard_for: str  # the meeting that the nodes had last been told of
    saved_s: float = math.inf

    @property
    def key(self) -> Key:
        return self.frame.stream, self.frame.seq

    @property
    def plan(self) -> int:
        return plan_id_of(self.frame.stream)


def _nothing(_: Sound) -> bool:
    return False


@dataclass(eq=False)
class Order:
    what: str
    at_s: float
    covers: Callable[[Sound], bool] = _nothing
    demands: Callable[[Sound], bool] = _nothing
    listens_for: str = ""  # the meeting that it opens or unmutes
    revives: bool = False  # one that had ended, and that a backup showed as muted
    stops: bool = False  # a mute or a close
    is_the_proxys: bool = True  # a gateway hears of any other only from the archive
    is_done: bool = False  # it was answered with success; any other answer says only that the proxy has noted it
    is_entombed: bool = False  # so not even the archive's own token may read it


@dataclass
class Term:
    """For how long a meeting is to be kept."""

    retention_s: float
    closes_s: float  # by itself
    open_s: float  # it had surely not ended before this
    closed_s: float = math.inf  # the proxy was last seen to have closed it by this
    has_ended: bool = False
    is_misdated: bool = False  # every clock was ahead at its close
    is_registered: bool = False  # the proxy has had the chance to tell the archive of its close, by a true date


class Ledger:
    def __init__(self, now_s: Callable[[], float]) -> None:
        self.now_s = now_s
        self.sounds: dict[Key, Sound] = {}
        self.orders: list[Order] = []
        self.terms: dict[str, Term] = {}  # by meeting
        self.in_folder = frozenset[Order]()  # those that the proxy's present folder has been given
        self.lapsed: set[Order] = set()  # they demand nothing any more
        self.spared: set[Key] = set()  # a person has since said that they stay
        self.noted_s = -math.inf  # the proxy has had the chance to tell the archive of every order before this
        self._traceless: set[Order] = set()  # neither the folder nor the archive has them
        self._power_cut_s = -math.inf
        self._retained_s: list[float] = []  # when each `archive retain` was answered
        self._listens: list[Order] = []
        self._spoken = defaultdict[int, list[Sound]](list)  # by plan id

    def hear(self, frame: Frame, at_s: float, heard_for: str) -> None:
        sound = self.sounds[frame.stream, frame.seq] = Sound(frame, at_s, heard_for)
        self._spoken[sound.plan].append(sound)

    def save(self, frame: Frame) -> None:
        sound = self.sounds[frame.stream, frame.seq]
        sound.saved_s = min(sound.saved_s, self.now_s())

    def meeting_of(self, sound: Sound, after_s: float = 0.0) -> str:
        """The last that the operator had opened or unmuted."""
        order = self._listen_at(sound.at_s + after_s)
        return sound.heard_for if order in self._traceless else order.listens_for

    def open(self, meeting: str, at_s: float, retention_s: float, for_s: float) -> Order:
        term = self.terms[meeting] = Term(retention_s, at_s + for_s, at_s)

        def is_too_late(sound: Sound) -> bool:
            return sound.at_s > term.closes_s - _EDGE_S and self._may_be_of(meeting, sound)

        def has_expired(sound: Sound) -> bool:
            expires_s = min(term.open_s, term.closes_s) + retention_s - _EDGE_S
            return self.now_s() > expires_s and self._may_be_of(meeting, sound)

        self.note(Order("its hours", at_s, is_too_late))
        self.note(Order("its retention", at_s, has_expired))
        return self.listen(meeting, at_s)

    def listen(self, meeting: str, at_s: float) -> Order:
        term, order = self.terms[meeting], Order("listen", at_s, listens_for=meeting)
        order.revives = term.open_s < at_s and (term.has_ended or self._listens[-1].listens_for != meeting)
        self._listens.append(order)
        term.open_s, term.has_ended = at_s, False
        return self.note(order)

    def take_back(self, order: Order) -> None:
        """It was refused, so it covers nothing, now or later."""
        self.orders.remove(order)
        self._listens[:] = (it for it in self._listens if it is not order)

    def reach_the_nodes(self) -> None:
        """They have been given a new order to listen."""
        for order in self._listens[-1:]:
            order.is_done = True

    def see(self, meeting: str, *, is_closed: bool, is_misdated: bool) -> None:
        """On the list of meetings. One that has ended is not open again just because a backup says so."""
        term = self.terms[meeting]
        if not (is_closed or term.has_ended) and meeting == self._listens[-1].listens_for:
            term.open_s = self.now_s()
        term.is_misdated = is_misdated if term.closed_s == math.inf else term.is_misdated
        term.closed_s = min(term.closed_s, self.now_s()) if is_closed else math.inf
        term.has_ended |= is_closed

    def stop(self, what: str) -> Order:
        """A mute or a close is for all that is said until the next order to listen."""
        later, at_s = len(self._listens), self.now_s()

        def covers(sound: Sound) -> bool:
            ends_s = (it.at_s for it in self._listens[later:] if it.is_done or it not in self._traceless)
            return at_s - _EDGE_S < sound.at_s < next(ends_s, math.inf) + _EDGE_S

        def demands(sound: Sound) -> bool:
            return at_s + _EDGE_S < sound.at_s < next((it.at_s for it in self._listens[later:]), math.inf) - _EDGE_S

        return self.note(Order(what, at_s, covers, demands, stops=True))

    def delete(self, what: str, meeting: str) -> Order:
        return self.note(Order(what, self.now_s(), partial(self._may_be_of, meeting), self._held_so_far(meeting)))

    def erase(self, what: str, meeting: str, plans: Collection[int], only: Collection[Key] | None = None) -> Order:
        """The talker's streams, by plan id, and every stream in their moments. A verdict demands `only` some."""
        at_s, is_held = self.now_s(), self._held_so_far(meeting)
        by_hand = [it for it in self.orders if not it.is_the_proxys]
        own = {it for plan in plans for it in self._spoken[plan] if is_held(it) and (only is None or it.key in only)}
        shown = sorted((it for it in own if not any(order.covers(it) for order in by_hand)), key=_AT)

        def covers(sound: Sound) -> bool:
            """What is not saved when the order is given may be the talker's speech, for all that anyone can know."""
            is_theirs = sound.saved_s > at_s or any(_is_near(self._spoken[it], sound, _BESIDE_S) for it in plans)
            return sound.at_s < at_s + _EDGE_S and is_theirs and self._may_be_of(meeting, sound)

        def demands(sound: Sound) -> bool:
            return (sound in own or _is_near(shown, sound, FRAME_S / 2)) and is_held(sound)

        return self.note(Order(what, at_s, covers, demands))

    def delete_streams(self, what: str, stream: str | None) -> Order:
        """With `micmesh archive`, which knows of no meeting. None is the whole room."""
        at_s = self.now_s()

        def covers(sound: Sound) -> bool:
            return stream in (None, sound.frame.stream) and sound.at_s < at_s + 1

        return self.note(Order(what, at_s, covers, lambda it: covers(it) and it.saved_s < at_s, is_the_proxys=False))

    def retain(self, what: str, seconds: float, *, replaces: bool) -> None:
        """It covers what is older until an order that is answered `replaces` it. One that failed may yet take hold."""
        later = len(self._retained_s) + replaces
        self._retained_s += [self.now_s()] * replaces

        def is_too_old(sound: Sound) -> bool:
            return sound.at_s < next(iter(self._retained_s[later:]), self.now_s()) - seconds + _EDGE_S

        self.note(Order(what, self.now_s(), is_too_old, is_the_proxys=False))

    def outlive(self, what: str, seconds: float, date: float) -> None:
        """The room's retention is now owed. Sound that a wrong clock has dated ahead has nothing else to go by."""
        at_s, kept_s = self.now_s(), seconds + _PAGES_S

        def is_too_old(sound: Sound) -> bool:
            return sound.at_s < at_s - kept_s and sound.frame.captured_at < date - kept_s

        self.note(Order(what, at_s, demands=is_too_old))

    def note(self, order: Order) -> Order:
        self.orders.append(order)
        self.in_folder |= {order}
        return order

    def roll_back(self, in_folder: frozenset[Order]) -> None:
        """An order that the proxy said it had only noted is nowhere but in its folder, and is lost with that."""
        lost, self.in_folder = self.in_folder - in_folder, in_folder
        self.lapsed |= {it for it in lost if not it.is_done}
        self._traceless |= {it for it in lost if it.at_s > self.noted_s}
        if self.now_s() < self._power_cut_s + TOLD_WITHIN_S:
            self.cut_the_power()

    def cut_the_power(self) -> None:
        """A stop that neither the folder, the archive, the gateway nor a node has is like one that was never given."""
        self.lapsed |= {it for it in self._traceless if it.stops}
        self._power_cut_s = self.now_s()

    def uncovered(self, keys: Iterable[Key]) -> list[Sound]:
        return [sound for sound in self._of(keys) if not any(it.covers(sound) for it in reversed(self.orders))]

    def demanded(
        self, keys: Iterable[Key], when: Callable[[Order, Sound], bool] = lambda *_: True
    ) -> dict[str, list[Sound]]:
        """By order."""
        sounds = [it for it in self._of(keys) if it.key not in self.spared]
        orders = (it for it in self.orders if it.demands is not _nothing and it not in self.lapsed)
        found = {order.what: [it for it in sounds if order.demands(it) and when(order, it)] for order in orders}
        return {what: its for what, its in found.items() if its}

    def _may_be_of(self, meeting: str, sound: Sound) -> bool:
        return meeting in (self.meeting_of(sound), self.meeting_of(sound, _EDGE_S))

    def _held_so_far(self, meeting: str) -> Callable[[Sound], bool]:
        """What a gateway saved after the close is the close's to demand."""
        until_s = self.terms[meeting].open_s - _EDGE_S

        def is_held(sound: Sound) -> bool:
            is_its = sound.at_s < until_s and self.meeting_of(sound) == meeting == self.meeting_of(sound, _EDGE_S)
            return is_its and not ((order := self._listen_at(sound.at_s)).revives and order in self._traceless)

        return is_held

    def _listen_at(self, at_s: float) -> Order:
        return self._listens[max(bisect(self._listens, at_s, key=_AT) - 1, 0)]

    def _of(self, keys: Iterable[Key]) -> list[Sound]:
        return [self.sounds[key] for key in sorted(keys)]


def _is_near(track: list[Sound], sound: Sound, within_s: float) -> bool:
    return bisect(track, sound.at_s - within_s, key=_AT) < bisect(track, sound.at_s + within_s, key=_AT)
