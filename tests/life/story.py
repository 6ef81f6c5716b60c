"""One seed's story: an operator's orders among faults, with the oracle's checks after every step."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Collection
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from micmesh.events import Frame
from micmesh.orders import ledger as orders
from micmesh.orders.verdict import Verdicts
from tests.life.disks import Key, Server, real_servers
from tests.life.faults import Faults
from tests.life.ledger import Ledger, Sound
from tests.life.machines import ROOM, SERVERS, Machines, end, on
from tests.life.staff import Operator
from tests.life.venue import Venue

_STEPS = 60
_PAUSES_S = 0, 0, 0.05, 0.3, 0.3, 1.2, 1.2, 3, 3, 6, 0.05, 1.2, 3, 35
_CALM_S, _MOST_CALM_S = 15, 450  # an expiry that is held up raises its alarm only after 300 s
_PLACED_WITHIN_S = 0.2  # a node erases whole slots, by another station's clock
_UNFETCHED = Frame(ROOM, "0", 0, 0, (), (), 0, False, False, 0, "", 0.0, 0.0)


class BreachError(AssertionError):
    """Its first word is its kind: `destroyed`, `unreadable`, `readable` or `kept`."""


@dataclass
class Outcome:
    seed: int
    told: list[str] = field(default_factory=list)  # each step, with its true time
    breach: str = ""
    saved: int = 0  # frames
    gone: int = 0


class Story:
    def __init__(self, venue: Venue, outcome: Outcome) -> None:
        self._venue, self._ledger, self._outcome = venue, venue.ledger, outcome
        self._random = random = Random(outcome.seed)
        self._operator, self._faults = Operator(venue, random, self._tell), Faults(venue, random, self._tell)
        self._gone: set[Key] = set()
        self._stored = Verdicts(orders.Ledger(lambda: 0.0))  # by every fact that a server has had
        self._erased: set[Key] = set()  # from the keeper

    async def play(self) -> None:
        venue = self._venue
        room, watch = on("gateway", venue.room.run()), on("operator", venue.watch())
        try:
            await self._faults.begin()
            await self._operator.begin()
            for _ in range(_STEPS):
                await self._step()
                self._operator.chat()
                await asyncio.sleep(self._random.choice(_PAUSES_S))
                self._check_what_is_gone()
            await self._calm_down()
        except BreachError as breach:
            self._outcome.breach = str(breach)
            self._tell(f"BREACH {breach}")
        finally:
            await end(room)
            await end(watch)
            for proxy in venue.proxies:
                await proxy.stop()
            await venue.room.switch_off()
        self._outcome.saved, self._outcome.gone = len(self._saved), len(self._gone)

    def _tell(self, what: str) -> None:
        self._outcome.told.append(f"{self._venue.machines.true_s:12.2f}  {what}")

    @property
    def _saved(self) -> set[Key]:
        return {key for key, it in self._ledger.sounds.items() if it.saved_s < math.inf}

    async def _step(self) -> None:
        """What is gone is judged before each order, so that no order covers a loss that came before it."""
        given = len(self._ledger.orders)
        steps: list[Callable[[], Awaitable[None]]] = [self._operator.act, self._faults.strike, self._faults.heal_one]
        self._operator.choose_a_proxy()
        await self._operator.look()
        await self._random.choices(steps, (10, self._faults.rate, 2))[0]()
        await self._operator.look()
        if self._random.random() < (0.5 if len(self._ledger.orders) > given else 0.1):
            self._check_what_is_gone()
            await self._check_the_readers()

    def _check_what_is_gone(self) -> None:
        holdings = [it.holdings() for it in self._venue.servers]
        held, left = set[Key]().union(*(it.frames for it in holdings)), self._saved - self._gone
        for document in (one for it in holdings for one in it.orders):
            self._stored.ledger.merge(document)
        sounds = self._ledger.sounds
        verdicts = {key: self._stored.of(key[0], sounds[key].frame.captured_at) for key in left}
        gone = {key for key, it in verdicts.items() if key not in held or (it and it.is_gone)}
        if lost := self._ledger.uncovered(gone):
            raise BreachError(f"destroyed with no order: {_words(lost)}, as {verdicts[lost[0].key]}")
        self._gone |= gone
        if lost := self._ledger.uncovered(erased := sounds.keys() - self._erased - self._venue.room.nodes.keeper.held):
            raise BreachError(f"destroyed on a keeper with no order: {_words(lost)}")
        self._erased |= erased
        while self._venue.room.unspooled:
            at_s, meeting, _ = self._venue.room.unspooled.pop()
            near = (Sound(_UNFETCHED, at_s + it, meeting) for it in (-_PLACED_WITHIN_S, 0, _PLACED_WITHIN_S))
            if not any(order.covers(it) for it in near for order in self._ledger.orders):
                raise BreachError(f"destroyed on a node with no order: what was said at {at_s:.2f}")

    async def _check_the_readers(self) -> None:
        venue, demanded = self._venue, self._ledger.demanded
        if not demanded(self._ledger.sounds):
            return
        _refuse("readable in the archive", demanded(await venue.read_archive(), lambda order, _: order.is_entombed))
        _refuse(
            "readable by a client",
            demanded(await venue.proxy.read_live(), lambda order, _: order.is_the_proxys and venue.is_known(order)),
        )
        if meetings := list(self._operator.listed) if venue.proxy.is_up else []:
            exported = await venue.proxy.read_export(self._random.choice(meetings))
            _refuse(
                "readable in an export",
                demanded(
                    exported, lambda order, it: order.is_entombed or (order.is_the_proxys and venue.is_known(order))
                ),
            )

    async def _calm_down(self) -> None:
        """The faults end, and the operator settles every doubt. All that was ordered must then leave the disks."""
        venue, ledger = self._venue, self._ledger
        await self._faults.heal_all()
        await asyncio.sleep(_CALM_S)
        await self._operator.await_expiries()
        for _ in range(_MOST_CALM_S // _CALM_S):
            self._check_what_is_gone()
            await self._operator.settle_all()
            await self._operator.see_to_the_archive()
            await asyncio.sleep(_CALM_S)
            kept = ledger.demanded(set[Key]().union(*(it.traces() for it in venue.servers)))
            by_a_keeper = ledger.demanded(venue.room.nodes.keeper.traces)
            if not (kept or by_a_keeper or venue.room.has_an_alarm):
                break
        self._check_what_is_gone()
        _refuse("kept on a disk", kept)
        _refuse("kept by a keeper", by_a_keeper)
        for proxy in venue.proxies:
            _refuse("readable by a client in the end", ledger.demanded(await proxy.read_live()))
        if lost := ledger.uncovered(self._saved - await venue.read_archive()):
            raise BreachError(f"unreadable in the end: {_words(lost)}")


def _refuse(kind: str, by_order: dict[str, list[Sound]]) -> None:
    for what, sounds in by_order.items():
        raise BreachError(f"{kind} after `{what}`: {_words(sounds)}")


def _words(sounds: Collection[Sound]) -> str:
    times, streams = [it.at_s for it in sounds], sorted({it.frame.stream for it in sounds})
    return f"{len(sounds)} frames of {', '.join(streams)}, said from {min(times):.2f} to {max(times):.2f}"


def play(seed: int, *, is_real: bool = False, is_redundant: bool = False) -> Outcome:
    """Every fourth seed is on one machine. With `is_real`, the archive's servers are NATS's own.

    With `is_redundant` there are two proxies and two gateways, on machines of their own, and the room can split.
    """
    machines, outcome = Machines(is_one=seed % 4 == 3 and not is_redundant, is_redundant=is_redundant), Outcome(seed)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(TemporaryDirectory()))
        stack.callback(partial(logging.disable, logging.NOTSET))
        logging.disable(logging.WARNING)
        servers = [Server(name, machines) for name in SERVERS]
        if is_real:
            servers = stack.enter_context(real_servers(folder / "servers", machines))
        venue = Venue(folder, machines, servers, Ledger(lambda: machines.true_s), seed)
        with venue.wired():
            machines.play(Story(venue, outcome).play())
    return outcome
