"""What goes wrong in a story. Faults overlap, and either one machine has a wrong date, or all have the same."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from random import Random

from tests.life.machines import DAY_S, EVERY, HOUR_S, MACHINES, YEAR_S
from tests.life.venue import Backup, Venue

_SPANS_S = HOUR_S, DAY_S, YEAR_S
_CABLES = ("proxy", "gateway"), ("proxy", "archive"), ("gateway", "archive")
_REFILLED_S = 45.0  # with no other fault, after which the next server may lose its disk


class Faults:
    def __init__(self, venue: Venue, random: Random, tell: Callable[[str], None]) -> None:
        self.rate = random.choice((2, 3, 5))  # against 10 for the operator
        self._venue, self._machines, self._random, self._tell = venue, venue.machines, random, tell
        self._remedies: dict[str, Callable[[], Awaitable[None]]] = {}  # by fault in force
        self._has_wiped = False
        kinds = [self._set_a_clock, self._restore, self._lose_the_folder, self._restart_the_proxy, self._switch_a_node]
        kinds += [self._silence, self._wipe, self._fill, self._replace_the_gateway, self._cut, self._cut_the_power]
        self._kinds = [
            it for it in (*kinds, self._set_a_clock, self._restore, self._cut) if random.random() < 0.6
        ] or kinds

    async def begin(self) -> None:
        if self._random.random() < 0.2:
            self._set_a_date()
        await self._switch_on()

    async def strike(self) -> None:
        await self._random.choice(self._kinds)()

    async def heal_one(self) -> None:
        if self._remedies:
            await self._heal(self._random.choice(list(self._remedies)))

    async def heal_all(self) -> None:
        while self._remedies:
            await self._heal(next(iter(self._remedies)))

    async def _heal(self, fault: str) -> None:
        self._tell(f"over: {fault}")
        await self._remedies.pop(fault)()

    def _note(self, fault: str, remedy: Callable[[], Awaitable[None] | None]) -> None:
        async def heal() -> None:
            if healing := remedy():
                await healing

        self._tell(f"FAULT {fault}")
        self._remedies[fault] = heal

    def _set_a_date(self) -> str:
        machine = EVERY if self._machines.is_one else self._random.choice([*MACHINES, "proxy", "gateway", EVERY, EVERY])
        self._machines.wrong = machine, self._random.choice(_SPANS_S) * self._random.choice((-1, 1))
        self._note("a wrong date", partial(setattr, self._machines, "wrong", ("", 0.0)))
        self._tell(f"      of {machine}, by {self._machines.wrong[1]:+} s")
        return machine

    async def _set_a_clock(self) -> None:
        """It steps, or the machine boots with it."""
        machine = self._set_a_date()
        if self._random.random() < 0.3:
            return
        if machine == EVERY:
            await self._cut_the_power()
        elif machine == "proxy":
            await self._restart_the_proxy()
        elif machine == "gateway":
            await self._random.choice((self._replace_the_gateway, self._cut_the_power))()

    async def _restore(self) -> None:
        if backups := self._venue.backups:
            await self._start_with(backup := self._random.choice(backups))
            self._tell(f"FAULT the proxy's folder is restored from {backup.at_s:.2f}")

    async def _lose_the_folder(self) -> None:
        self._tell("FAULT the proxy's folder is lost")
        await self._start_with(Backup(0, {}, frozenset()))

    async def _start_with(self, backup: Backup) -> None:
        await self._venue.restore(backup)
        await self._random.choice((self._venue.start_the_proxy, self._restart_the_proxy, self._cut_the_power))()

    async def _restart_the_proxy(self) -> None:
        await self._venue.stop_the_proxy()
        self._note("the proxy is down", self._venue.start_the_proxy)
        if self._random.random() < 0.6:
            await self._heal("the proxy is down")

    async def _replace_the_gateway(self) -> None:
        room = self._venue.room
        await room.take_the_gateway_away()
        self._note("the gateway is gone", room.start_a_gateway)
        if self._random.random() < 0.7:
            await self._heal("the gateway is gone")

    async def _switch_a_node(self) -> None:
        self._venue.room.has_a_node_off = True
        self._note("a node is off", partial(setattr, self._venue.room, "has_a_node_off", False))

    async def _silence(self) -> None:
        server = self._random.choice(self._venue.servers)
        if self._random.random() < 0.5:
            server.is_silent = True
            self._note(f"{server.name} is silent", partial(setattr, server, "is_silent", False))
        else:
            server.switch_off()
            self._note(f"{server.name} is off", server.switch_on)

    async def _wipe(self) -> None:
        """Two copies outlive the loss of one disk, and no more."""
        if self._has_wiped:
            await self.heal_all()
            await asyncio.sleep(_REFILLED_S)
        server, self._has_wiped = self._random.choice(self._venue.servers), True
        self._tell(f"FAULT {server.name} is wiped")
        server.switch_off(wipes=True)
        server.switch_on()

    async def _fill(self) -> None:
        for server in self._random.sample(self._venue.servers, self._random.choice((1, 1, 3))):
            server.fill(True)
            self._note(f"{server.name} is full", partial(server.fill, False))

    async def _cut(self) -> None:
        for cable in self._random.sample(_CABLES, self._random.choice((1, 2))):
            self._machines.cut.add(cable)
            self._note(f"the {cable[0]} cannot reach the {cable[1]}", partial(self._machines.cut.discard, cable))

    async def _cut_the_power(self) -> None:
        """Of everything, for a moment or for so long that meetings truly expire."""
        venue, off_s = self._venue, self._random.choice((5, 5, 20, *_SPANS_S))
        self._tell(f"FAULT the power is off for {off_s} s")
        await venue.stop_the_proxy()
        await venue.room.switch_off()
        for server in venue.servers:
            server.switch_off()
        self._machines.true_s += off_s
        venue.ledger.cut_the_power()
        await self._switch_on()

    async def _switch_on(self) -> None:
        for server in self._venue.servers:
            server.switch_on()
            self._remedies.pop(f"{server.name} is off", None)
        for fault in ("the gateway is gone", "the proxy is down"):
            self._remedies.pop(fault, None)
        await self._venue.room.start_a_gateway()
        await self._venue.start_the_proxy()
