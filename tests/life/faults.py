"""What goes wrong in a story. Faults overlap, and either one machine has a wrong date, or all have the same."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import product
from random import Random

from tests.life.machines import DAY_S, EVERY, HOUR_S, MACHINES, YEAR_S
from tests.life.proxy import LOST, Backup, Proxy
from tests.life.venue import Venue

_SPANS_S = HOUR_S, DAY_S, YEAR_S
_REFILLED_S = 45.0  # with no other fault, after which the next server may lose its disk


class Faults:
    def __init__(self, venue: Venue, random: Random, tell: Callable[[str], None]) -> None:
        self.rate = random.choice((2, 3, 5))  # against 10 for the operator
        self._venue, self._machines, self._random, self._tell = venue, venue.machines, random, tell
        self._remedies: dict[str, Callable[[], Awaitable[None]]] = {}  # by fault in force
        self._has_wiped = False
        kinds = [
            self._set_a_clock,
            self._restore,
            self._lose_the_folder,
            self._restart_the_proxy,
            self.switch_a_node_off,
        ]
        kinds += [self._silence, self._wipe, self._fill, self._replace_the_gateway, self._cut, self.cut_the_power]
        kinds += [self.split, self.split, self._isolate] * self._machines.is_redundant
        self._kinds = [
            it for it in (*kinds, self._set_a_clock, self._restore, self._cut) if random.random() < 0.6
        ] or kinds

    @property
    def are_in_force(self) -> bool:
        return bool(self._remedies)

    async def begin(self) -> None:
        if self._random.random() < 0.2:
            self._set_a_date()
        await self.switch_on()

    async def strike(self) -> None:
        await self._random.choice(self._kinds)()

    async def heal_one(self) -> None:
        if self._remedies:
            await self.heal(self._random.choice(list(self._remedies)))

    async def heal_all(self) -> None:
        while self._remedies:
            await self.heal(next(iter(self._remedies)))

    async def heal(self, fault: str) -> None:
        self._tell(f"over: {fault}")
        await self._remedies.pop(fault)()

    def _note(self, fault: str, remedy: Callable[[], Awaitable[None] | None]) -> None:
        async def heal() -> None:
            if healing := remedy():
                await healing

        self._tell(f"FAULT {fault}")
        self._remedies[fault] = heal

    def _set_a_date(self) -> str:
        stations = *self._machines.proxies, *self._machines.gateways
        machine = EVERY if self._machines.is_one else self._random.choice([*MACHINES, *stations, EVERY, EVERY])
        self.misdate(machine, self._random.choice(_SPANS_S) * self._random.choice((-1, 1)))
        return machine

    def misdate(self, machine: str, by_s: float) -> None:
        self._machines.wrong = machine, by_s
        self._note("a wrong date", partial(setattr, self._machines, "wrong", ("", 0.0)))
        self._tell(f"      of {machine}, by {by_s:+} s")

    async def _set_a_clock(self) -> None:
        """It steps, or the machine boots with it."""
        machine = self._set_a_date()
        if self._random.random() < 0.3:
            return
        if machine == EVERY:
            await self.cut_the_power()
        elif machine in self._machines.proxies:
            await self._restart_the_proxy(self._venue.proxies[self._machines.proxies.index(machine)])
        elif machine in self._machines.gateways:
            await self._random.choice((self._replace_the_gateway, self.cut_the_power))()

    def _a_proxy(self) -> Proxy:
        return self._random.choice(self._venue.proxies) if self._machines.is_redundant else self._venue.proxy

    async def _restore(self) -> None:
        if backups := (proxy := self._a_proxy()).backups:
            await self._start_with(proxy, backup := self._random.choice(backups))
            self._tell(f"FAULT the folder of the {proxy.name} is restored from {backup.at_s:.2f}")

    async def _lose_the_folder(self) -> None:
        self._tell(f"FAULT the folder of the {(proxy := self._a_proxy()).name} is lost")
        await self._start_with(proxy, LOST)

    async def _start_with(self, proxy: Proxy, backup: Backup) -> None:
        await self._venue.restore(proxy, backup)
        await self._random.choice((proxy.start, partial(self._restart_the_proxy, proxy), self.cut_the_power))()

    async def _restart_the_proxy(self, proxy: Proxy | None = None) -> None:
        await (proxy := proxy or self._a_proxy()).stop()
        self._note(fault := f"the {proxy.name} is down", proxy.start)
        if self._random.random() < 0.6:
            await self.heal(fault)

    async def _replace_the_gateway(self) -> None:
        room = self._venue.room
        await room.take_a_gateway_away(wipes=self._random.random() < 0.6)
        self._note("the gateway is gone", room.start_the_gateways)
        if self._random.random() < 0.7:
            await self.heal("the gateway is gone")

    async def switch_a_node_off(self) -> None:
        self._venue.room.nodes.has_one_off = True
        self._note("a node is off", partial(setattr, self._venue.room.nodes, "has_one_off", False))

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
        self.unplug(self._random.sample(self._cables, self._random.choice((1, 2))))

    async def _isolate(self) -> None:
        """One machine loses all its cables. A gateway keeps its radio."""
        machine = self._random.choice([*self._machines.proxies, *self._machines.gateways])
        self.unplug([it for it in self._cables if machine in it])

    async def split(self) -> None:
        if self._venue.room.standby:
            self._note("the room is split", self._venue.room.rejoin)
            await self._venue.room.split()

    @property
    def _cables(self) -> list[tuple[str, str]]:
        proxies, gateways = self._machines.proxies, self._machines.gateways
        return [*product(proxies, gateways), *product((*proxies, *gateways), ["archive"])]

    def unplug(self, cables: list[tuple[str, str]]) -> None:
        for cable in cables:
            self._machines.cut.add(cable)
            self._note(f"the {cable[0]} cannot reach the {cable[1]}", partial(self._machines.cut.discard, cable))

    async def cut_the_power(self, off_s: float = 0) -> None:
        """Of everything, for a moment or for so long that meetings truly expire."""
        venue, off_s = self._venue, off_s or self._random.choice((5, 5, 20, *_SPANS_S))
        self._tell(f"FAULT the power is off for {off_s} s")
        for proxy in venue.proxies:
            await proxy.stop()
        await venue.room.switch_off()
        for server in venue.servers:
            server.switch_off()
        self._machines.true_s += off_s
        self._machines.boots += 1
        venue.room.nodes.boot()
        venue.ledger.cut_the_power()
        await self.switch_on()

    async def switch_on(self) -> None:
        for server in self._venue.servers:
            server.switch_on()
            self._remedies.pop(f"{server.name} is off", None)
        for fault in ("the gateway is gone", *(f"the {it} is down" for it in self._machines.proxies)):
            self._remedies.pop(fault, None)
        await self._venue.room.start_the_gateways()
        for proxy in self._venue.proxies:
            await proxy.start()
