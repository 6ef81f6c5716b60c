"""The gateway's side of the stops that nodes keep on their disks. `orders/lifting.py` has the rule."""

from collections.abc import Iterable
from contextlib import suppress
from heapq import nsmallest

import msgspec

from micmesh.common import MALFORMED
from micmesh.gateway.stamps import stop_stamp
from micmesh.orders.facts import Listen, Stop
from micmesh.orders.ledger import Ledger
from micmesh.orders.lifting import lifting
from micmesh.protocol.link import Link
from micmesh.protocol.messages.listening import MOST_ANNOUNCED_STOPS, HeldStop, StopId

_PROOF_AWAITED_S = 3.0  # a node tells no age. After a split, a proxy or the archive has told it by then, or is away.


class HeldStops:
    def __init__(self, link: Link, ledger: Ledger) -> None:
        self.to_hold: tuple[HeldStop, ...] = ()  # while the room is stopped: the youngest that no start has lifted
        self.lifted: tuple[StopId, ...] = ()  # while it listens: the youngest that some start has
        self._link = link
        self._ledger = ledger
        self._objections: dict[Stop, float] = {}  # when each first kept a node from obeying the present start

    def follow(self, *, is_stopped: bool) -> None:
        """Works out what to announce. Call it after each change of the ledger."""
        stops = self._ledger.stops
        if is_stopped:
            self.to_hold = tuple(map(self._stamped, self._youngest(stops.holding)))
            self.lifted = ()
        else:
            self.to_hold = ()
            self.lifted = tuple(map(_id_of, self._youngest(filter(stops.is_lifted, stops.last))))

    def take_in(self, handed: Iterable[HeldStop], now_s: float, *, is_ordering: bool) -> tuple[StopId, ...]:
        """Merges the stops that a node holds. Returns those that it need hold no more: the lifted, and the false.

        Any other is an objection if the gateway `is_ordering` the room to listen. Until a proxy has vouched for that
        start, the ledger may yet lack the one that lifted the stop.
        """
        lifted = list[StopId]()
        for held in handed:
            stop = self._opened(held)
            if stop:
                self._ledger.add(stop)
            if stop is None or self._ledger.stops.is_lifted(stop):
                lifted.append(held.id)
            elif is_ordering and self._ledger.live:
                self._objections.setdefault(stop, now_s)
        return tuple(lifted)

    def settle(self, term: int, now_s: float) -> Listen | None:
        """Lifts each objection that surely came before the start. Returns that start if it must yield to another."""
        if not self._objections:
            return None
        live = self._ledger.live
        if live is None:
            self._objections.clear()
            return None
        for stop in list(self._objections):
            if self._surely_precedes(stop, live, term, now_s):
                self._ledger.add(lifting(live.meeting, stop))
            if self._ledger.stops.is_lifted(stop):
                del self._objections[stop]
        has_waited = any(now_s > since_s + _PROOF_AWAITED_S for since_s in self._objections.values())
        return live if has_waited else None

    def _surely_precedes(self, stop: Stop, live: Listen, term: int, now_s: float) -> bool:
        """Whether the stop's ceiling lies before the floor of a start that a person asked for in that meeting."""
        ledger = self._ledger
        meeting = ledger.meeting(live.meeting)
        ceiling = ledger.latest_place(stop, now_s)
        unmutes = (start for start in meeting.all(Listen) if start.id in meeting.request_keys)
        return any(ceiling < ledger.floor(start, term) for start in (meeting.listens[0], *unmutes))

    def _youngest(self, stops: Iterable[Stop]) -> list[Stop]:
        """In an order that time does not change."""
        return sorted(nsmallest(MOST_ANNOUNCED_STOPS, stops, key=self._ledger.age_s), key=_id_of)

    def _stamped(self, stop: Stop) -> HeldStop:
        packed = msgspec.msgpack.encode(stop)
        return HeldStop(stop.giver, stop.number, packed, stop_stamp(packed, self._link.keys))

    def _opened(self, held: HeldStop) -> Stop | None:
        """Returns None unless one of the room's gateways gave it to the node."""
        if held.stamp == stop_stamp(held.packed, self._link.keys):
            with suppress(*MALFORMED):
                return msgspec.msgpack.decode(held.packed, type=Stop)
        return None


def _id_of(stop: Stop) -> StopId:
    return stop.giver, stop.number
