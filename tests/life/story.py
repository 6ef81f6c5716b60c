"""One seed's story: an operator's orders among faults, with the oracle's checks after every step."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from tests.life.disks import Server, real_servers
from tests.life.faults import Faults
from tests.life.judge import BreachError, Judge
from tests.life.ledger import Ledger
from tests.life.machines import SERVERS, Machines, end, on
from tests.life.rivals import LedgerOfRivals
from tests.life.staff import Operator
from tests.life.venue import Venue

_STEPS = 60
_PAUSES_S = 0, 0, 0.05, 0.3, 0.3, 1.2, 1.2, 3, 3, 6, 0.05, 1.2, 3, 35


@dataclass
class Outcome:
    seed: int
    told: list[str] = field(default_factory=list)  # each step, with its true time
    breach: str = ""
    saved: int = 0  # frames
    gone: int = 0


class Story:
    def __init__(self, venue: Venue, outcome: Outcome) -> None:
        self.venue, self.judge, self._outcome = venue, Judge(venue), outcome
        self._random = random = Random(outcome.seed)
        self.operator, self.faults = Operator(venue, random, self._tell), Faults(venue, random, self._tell)

    async def play(self) -> None:
        venue = self.venue
        room, watch = on("gateway", venue.room.run()), on("operator", venue.watch())
        try:
            await self._unfold()
            await self.faults.heal_all()
            await self.judge.check_the_end(self.operator)
        except BreachError as breach:
            self._outcome.breach = str(breach)
            self._tell(f"BREACH {breach}")
        finally:
            await end(room)
            await end(watch)
            for proxy in venue.proxies:
                await proxy.stop()
            await venue.room.switch_off()
        self._outcome.saved, self._outcome.gone = len(self.judge.saved), len(self.judge.gone)

    def _tell(self, what: str) -> None:
        self._outcome.told.append(f"{self.venue.machines.true_s:12.2f}  {what}")

    async def _unfold(self) -> None:
        await self.faults.begin()
        await self.operator.begin()
        for _ in range(_STEPS):
            await self._step()
            self.operator.chat()
            await asyncio.sleep(self._random.choice(_PAUSES_S))
            self.judge.check_what_is_gone()

    async def _step(self) -> None:
        """What is gone is judged before each order, so that no order covers a loss that came before it."""
        operator, orders, given = self.operator, self.venue.ledger.orders, len(self.venue.ledger.orders)
        steps: list[Callable[[], Awaitable[None]]] = [operator.act, self.faults.strike, self.faults.heal_one]
        operator.choose_a_proxy()
        await operator.look()
        await self._random.choices(steps, (10, self.faults.rate, 2))[0]()
        await operator.look()
        if self._random.random() < (0.5 if len(orders) > given else 0.1):
            self.judge.check_what_is_gone()
            await self.judge.check_the_readers(self._random.sample([*operator.listed], min(len(operator.listed), 1)))


def play(
    seed: int,
    *,
    is_real: bool = False,
    is_redundant: bool = False,
    story: Callable[[Venue, Outcome], Story] = Story,
) -> Outcome:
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
        venue = Venue(
            folder, machines, servers, (LedgerOfRivals if is_redundant else Ledger)(lambda: machines.true_s), seed
        )
        with venue.wired():
            machines.play(story(venue, outcome).play())
    return outcome
