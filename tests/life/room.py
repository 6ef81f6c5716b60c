"""A room: its nodes, its gateway and perhaps a standby. In a split it has two sides, and each gateway leads one."""

import asyncio
from pathlib import Path
from random import Random

from micmesh.web.alarms import Alarm
from tests.life.gateway import TICK_S, Gateway, Site
from tests.life.ledger import Ledger
from tests.life.machines import Machines
from tests.life.nodes import Nodes
from tests.life.side import Side, Spooled, Voice

_TAKEOVER_S = 1.3


class Room:
    def __init__(self, folder: Path, machines: Machines, ledger: Ledger, urls: list[str], random: Random) -> None:
        self.machines, self.ledger = machines, ledger
        self.nodes = Nodes(machines, random)
        self.site = Site(machines, self.nodes, folder, urls, ledger.save)
        self.plans = 0
        self.unspooled: list[Spooled] = []  # nodes have erased it, and no gateway had fetched it
        self.sides = [Side(self, machines.gateways[0])]
        self.standby: Gateway | None = None
        self._random = random

    @property
    def meeting(self) -> str:
        return self.sides[0].meeting

    @property
    def leaders(self) -> list[Gateway]:
        return [it.gateway for it in self.sides if it.gateway]

    @property
    def has_an_alarm(self) -> bool:
        """Of sound that the room's retention has passed by the date."""
        return any(Alarm.ERASURE_HELD in it.alarms.current(it.now()) for it in self.leaders)

    def gateway_on(self, machine: str) -> Gateway | None:
        return next((it for it in (*self.leaders, self.standby) if it and it.machine == machine), None)

    def boot(self, machine: str, offset_s: float | None = None) -> Gateway:
        offset_s = offset_s or self.machines.date(machine) - self.machines.true_s
        return Gateway(self.site, machine, offset_s, self._random.getrandbits(32) + 1)

    def talk(self, seconds: float, voices: list[Voice]) -> None:
        for side in self.sides:
            side.talk(seconds, voices)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            self.pass_on_the_orders()
            for side in self.sides:
                await side.step()
            self.nodes.keeper.step(self.machines.true_s)

    def pass_on_the_orders(self) -> None:
        for side in self.sides:
            side.carry([it for it in (side.gateway, self.standby) if it])

    async def start_the_gateways(self) -> None:
        """Those that are off."""
        for side in [it for it in self.sides if not it.gateway]:
            await side.start_a_gateway()
        idle = [it for it in self.machines.gateways if it not in (side.machine for side in self.sides)]
        self.standby = self.standby or (self.boot(idle[0]) if idle else None)

    async def take_a_gateway_away(self, *, wipes: bool) -> None:
        """A leader."""
        await (side := self._random.choice(self.sides)).take_the_gateway_away(wipes=wipes)
        if self.standby:
            await asyncio.sleep(_TAKEOVER_S)
            standby, self.standby = self.standby, None
            await side.start_a_gateway(standby=standby)

    async def switch_off_the_gateways(self) -> None:
        self.standby = None
        for side in self.sides:
            await side.take_the_gateway_away(wipes=False)

    async def split(self) -> None:
        if standby := self.standby:
            self.standby = None
            self.sides = [*self.sides, await self.sides[0].part(standby)]

    async def rejoin(self) -> None:
        """The gateway with the higher term goes on, and the other starts again as its standby."""
        if len(self.sides) > 1:
            other, side = sorted(self.sides, key=lambda it: it.gateway.term if it.gateway else 0)
            self.sides, had_a_gateway = [side], other.gateway is not None
            await side.join(other)
            self.standby = self.boot(other.machine) if had_a_gateway else None

    async def switch_off(self) -> None:
        self.standby = None
        for side in self.sides:
            await side.switch_off()
