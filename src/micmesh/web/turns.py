"""The order in which strangers' work is done: one piece at a time, with live frames copied between any two.

Addresses take turns, so a flood lengthens only its own queue. Those that have never been admitted share one turn, so a
flood gains nothing by coming from many. Within a queue nothing tells an honest client from a flood. There every other
turn goes to the newest connection, which thus passes a volley. The rest go to the oldest, so that none waits twice.
"""

import asyncio
import bisect
import itertools
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from dataclasses import dataclass
from weakref import WeakValueDictionary

_MOST_KNOWN_ADDRESSES = 1024
_TURNS_IN_PLACE = 8  # enough for a handshake and a request. For each further turn a connection goes to the back.


@dataclass(slots=True)
class Ticket:
    """One connection's."""

    address: str
    place: int
    turns: int = 0


class _Queue:
    def __init__(self) -> None:
        self._waiting: list[tuple[int, asyncio.Future[None]]] = []  # by place
        self._is_busy = False
        self._ends = itertools.cycle([-1, 0])

    @asynccontextmanager
    async def turn(self, ticket: Ticket) -> AsyncIterator[None]:
        if self._is_busy:
            await self._wait(ticket)
        self._is_busy = True
        try:
            yield
        finally:
            asyncio.get_running_loop().call_soon(self._call_the_next)  # by when this one may have asked again

    async def _wait(self, ticket: Ticket) -> None:
        called = asyncio.get_running_loop().create_future()
        bisect.insort(self._waiting, (ticket.place, called), key=lambda it: it[0])
        try:
            await called
        except asyncio.CancelledError:
            if not called.cancelled():  # its turn had just come
                self._call_the_next()
            raise

    def _call_the_next(self) -> None:
        end = next(self._ends)
        while self._waiting:
            if not (called := self._waiting.pop(end)[1]).cancelled():
                called.set_result(None)
                return
        self._is_busy = False


class Turns:
    def __init__(self) -> None:
        self._turn, self._unknown = asyncio.Lock(), _Queue()
        self._known: dict[str, None] = {}  # addresses that have been admitted, the latest last
        self._queues = WeakValueDictionary[str, _Queue]()
        self._places = itertools.count()

    def ticket(self, address: str) -> Ticket:
        return Ticket(address, next(self._places))

    def knows(self, address: str) -> bool:
        return address in self._known

    def remember(self, address: str) -> None:
        self._known[address] = self._known.pop(address, None)
        if len(self._known) > _MOST_KNOWN_ADDRESSES:
            del self._known[next(iter(self._known))]

    @asynccontextmanager
    async def turn(self, ticket: Ticket) -> AsyncIterator[None]:
        ticket.turns += 1
        if ticket.turns > _TURNS_IN_PLACE:
            ticket.place = next(self._places)
        shared = nullcontext() if ticket.address in self._known else self._unknown.turn(ticket)
        async with self._queues.setdefault(ticket.address, _Queue()).turn(ticket), shared, self._turn:
            await asyncio.sleep(0)
            yield
