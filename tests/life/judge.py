"""Holds the disks, and what each kind of reader gets, against the oracle."""

import asyncio
import math
from collections.abc import Collection, Iterable

from micmesh.archive.servers import notary_for
from micmesh.events import Frame
from micmesh.orders.ledger import Ledger
from micmesh.orders.verdict import Verdicts
from tests.archive.servers import TOKEN
from tests.life.disks import Key
from tests.life.ledger import Order, Sound
from tests.life.machines import ROOM
from tests.life.staff import Operator
from tests.life.venue import Venue

_CALM_S, _MOST_CALM_S = 15, 450  # an expiry that is held up raises its alarm only after 300 s
_PLACED_WITHIN_S = 0.2  # a node erases whole slots, by another station's clock
_UNFETCHED = Frame(ROOM, "0", 0, 0, (), (), 0, False, False, 0, "", 0.0, 0.0)


class BreachError(AssertionError):
    """Its first word is its kind: `destroyed`, `unreadable`, `readable`, `kept`, `listening` or `unheard`."""


class Judge:
    """Its checks raise BreachError."""

    def __init__(self, venue: Venue) -> None:
        self.gone: set[Key] = set()  # of the saved frames
        self._venue, self._ledger = venue, venue.ledger
        self._stored = Verdicts(Ledger(lambda: 0.0))  # by every fact that a server has had
        self._stored.ledger.appoint(notary_for(TOKEN, ROOM))
        self._erased: set[Key] = set()  # from the keeper

    @property
    def saved(self) -> set[Key]:
        return {key for key, it in self._ledger.sounds.items() if it.saved_s < math.inf}

    @property
    def stored_orders(self) -> Ledger:
        """As of the last check."""
        return self._stored.ledger

    @property
    def on_disk(self) -> set[Key]:
        return set[Key]().union(*(it.traces() for it in self._venue.servers))

    def check_what_is_gone(self) -> None:
        holdings = [it.holdings() for it in self._venue.servers]
        held, left = set[Key]().union(*(it.frames for it in holdings)), self.saved - self.gone
        for document in (one for it in holdings for one in it.orders):
            self._stored.ledger.merge(document)
        sounds = self._ledger.sounds
        verdicts = {key: self._stored.of(key[0], sounds[key].frame.captured_at) for key in left}
        gone = {key for key, it in verdicts.items() if key not in held or (it and it.is_gone)}
        if lost := self._ledger.uncovered(gone):
            raise BreachError(f"destroyed with no order: {_words(lost)}, as {verdicts[lost[0].key]}")
        self.gone |= gone
        if lost := self._ledger.uncovered(erased := sounds.keys() - self._erased - self._venue.room.nodes.keeper.held):
            raise BreachError(f"destroyed on a keeper with no order: {_words(lost)}")
        self._erased |= erased
        while self._venue.room.unspooled:
            at_s, meeting, _ = self._venue.room.unspooled.pop()
            near = (Sound(_UNFETCHED, at_s + it, meeting) for it in (-_PLACED_WITHIN_S, 0, _PLACED_WITHIN_S))
            if not any(order.covers(it) for it in near for order in self._ledger.orders):
                raise BreachError(f"destroyed on a node with no order: what was said at {at_s:.2f}")

    async def check_the_readers(self, exported: Iterable[str]) -> None:
        """A client, the archive's own token, and the exports of those meetings."""
        venue, demanded = self._venue, self._ledger.demanded

        def is_the_proxys(order: Order, _: Sound) -> bool:
            return order.is_the_proxys and venue.is_known(order)

        if not demanded(self._ledger.sounds):
            return
        _refuse("readable in the archive", demanded(await venue.read_archive(), lambda order, _: order.is_entombed))
        _refuse("readable by a client", demanded(await venue.proxy.read_live(), is_the_proxys))
        for meeting in exported if venue.proxy.is_up else ():
            read = await venue.proxy.read_export(meeting)
            _refuse(
                "readable in an export", demanded(read, lambda it, sound: it.is_entombed or is_the_proxys(it, sound))
            )

    async def check_the_end(self, operator: Operator) -> None:
        """The faults are over, and the operator settles every doubt. All that was ordered must then leave the disks."""
        venue, ledger = self._venue, self._ledger
        await asyncio.sleep(_CALM_S)
        await operator.await_expiries()
        for _ in range(_MOST_CALM_S // _CALM_S):
            self.check_what_is_gone()
            await operator.settle_all()
            await operator.see_to_the_archive()
            await asyncio.sleep(_CALM_S)
            kept = ledger.demanded(self.on_disk)
            by_a_keeper = ledger.demanded(venue.room.nodes.keeper.traces)
            await operator.look()
            has_a_doubt = any(it["doubt"] for it in operator.listed.values())
            if not (kept or by_a_keeper or has_a_doubt or venue.room.has_an_alarm):
                break
        self.check_what_is_gone()
        _refuse("kept on a disk", kept)
        _refuse("kept by a keeper", by_a_keeper)
        for proxy in venue.proxies:
            _refuse("readable by a client in the end", ledger.demanded(await proxy.read_live()))
        if lost := ledger.uncovered(self.saved - await venue.read_archive()):
            raise BreachError(f"unreadable in the end: {_words(lost)}")


def _refuse(kind: str, by_order: dict[str, list[Sound]]) -> None:
    for what, sounds in by_order.items():
        raise BreachError(f"{kind} after `{what}`: {_words(sounds)}")


def _words(sounds: Collection[Sound]) -> str:
    times, streams = [it.at_s for it in sounds], sorted({it.frame.stream for it in sounds})
    return f"{len(sounds)} frames of {', '.join(streams)}, said from {min(times):.2f} to {max(times):.2f}"
