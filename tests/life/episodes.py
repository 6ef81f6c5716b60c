"""A drawn story whose faults meet its orders: each episode cuts cables, gives orders while people talk, and heals.

`Story` draws orders and faults apart, so it seldom has a gateway miss two orders and then die. The oracle is the same.
It accepts whatever a person could settle, so these stories also check what needs no person, wherever faults allow.
"""

import asyncio
import math
from functools import partial

from tests.life.disks import Key
from tests.life.judge import BreachError
from tests.life.ledger import TOLD_WITHIN_S
from tests.life.machines import DAY_S, EVERY, HOUR_S, ROOM, YEAR_S
from tests.life.proxy import LOST
from tests.life.script import ARCHIVE, GATEWAYS, Script
from tests.life.story import Outcome
from tests.life.venue import Venue

_EPISODES = 2
_ORDERS = *["close listen"] * 4, "mute listen", "mute listen", "mute close listen", "mute", "close", "erase", "erase"
_RETENTIONS_AND_LENGTHS_S = (10, 25), (HOUR_S / 2, HOUR_S), (30 * DAY_S, DAY_S / 2), (30 * DAY_S, DAY_S / 2)
_PAUSES_S = 0, 0, 6, 6, 32  # the longer ones let an age reach the archive, and the shortest meeting expire
_CALM_S = 8


class Episodes(Script):
    def __init__(self, venue: Venue, outcome: Outcome) -> None:
        super().__init__(venue, outcome, Episodes._draw)
        self._crashes = self._random.choice((0, 0.4, 0.7, 0.7))  # the chance, in each episode
        self._misdates = self._chance(0.4) and self._crashes > 0
        self._has_crashed = self._has_restored = False
        self._attended: set[Key] = set()  # said while a proxy in reach showed the room as listening
        self._folders = [LOST]

    async def _draw(self) -> None:
        if self._misdates and self._chance(0.5):
            await self.operator.retain([DAY_S / 2])
        for _ in range(_EPISODES):
            await self._episode()
            await self._tidy_up()
        if self._chance(self._crashes / 3):
            await self._go_by_an_old_folder()

    async def _episode(self) -> None:
        random, given = self._random, len(self.venue.ledger.orders)
        self._attended.clear()
        await self._give("listen")
        await self._talk()
        if self._misdates:
            machine = EVERY if self.venue.machines.is_one else random.choice((EVERY, self.venue.proxy.name, "gateway"))
            self.faults.misdate(machine, random.choice((-HOUR_S, -DAY_S, DAY_S, YEAR_S)))
            if machine == EVERY and self._chance(0.5):
                await self._crash("power")
                await self.wait(max(_PAUSES_S))
        cuts = {  # each with the order before which it comes
            partial(self.cut, GATEWAYS): random.choice((0, 0, 0, 0, 1)),
            partial(self.cut, ARCHIVE): random.choice((0, 0, 1, 1, None)),
            partial(self.cut, ARCHIVE, of=GATEWAYS): random.choice((0, 0, 0, 1, None)),
        }
        orders = random.choice(_ORDERS).split()
        crash = random.choice((0, len(orders) - 1, len(orders) - 1)) if self._chance(self._crashes) else None
        for turn, order in enumerate(orders):
            talking = asyncio.create_task(self._talk(5)) if order == "erase" else None
            await self.wait(2.5 * bool(talking))
            for cut in (it for it in cuts if cuts[it] == turn):
                cut()
            await self._give(order)
            await (talking or self._talk())
            await self.wait(random.choice(_PAUSES_S))
            if turn == crash:
                await self._crash(random.choice(("gateway", "gateway", "power", "power", "proxy")))
        await self._heal()
        if not (self._has_crashed or self._misdates):
            await self._check_that_no_person_is_needed(given)

    async def _tidy_up(self) -> None:
        if self._chance(0.75):
            await self.operator.settle_all()
        if self._chance(0.85):
            await self._give("close")
        if self._chance(0.7) and (closed := [id for id, it in self._meetings().items() if it == "closed"]):
            await self.order("delete", self._random.choice([closed[0], *closed[:2]]))
        if self._chance(self._crashes / 2):
            self.cut(ARCHIVE)
            self.cut(ARCHIVE, of=GATEWAYS)
            await self._crash("power")
            await self._heal()

    async def _go_by_an_old_folder(self) -> None:
        for order in ("listen", *self._random.choice(_ORDERS).split()):
            await self._give(order)
            await self._talk()
        self.cut(GATEWAYS, ARCHIVE)
        recent = [it for it in self._folders[-3:-1] if it in self.venue.proxy.backups]
        await self.restart(self._random.choice(recent or [LOST]))
        if id := self._current():
            await self.order("close", id)
            await self.order("delete", id)
        await self._heal()

    async def _heal(self) -> None:
        while self.faults.are_in_force:
            await self.faults.heal_one()
            await self.wait(0)
            await self.wait(self._random.choice((0.3, 4, 4)))
        await self.wait(_CALM_S)

    def _chance(self, chance: float) -> bool:
        return self._random.random() < chance

    def _meetings(self) -> dict[str, str]:
        """Their states, by id."""
        return {id: it["state"] for id, it in self.operator.listed.items() if id in self.venue.ledger.terms}

    def _current(self) -> str | None:
        return next((id for id, state in self._meetings().items() if state != "closed"), None)

    async def _give(self, order: str) -> None:
        """Unless it makes no sense now."""
        self.operator.choose_a_proxy()
        await self.operator.look()
        id = self._current()
        if id is None and order == "listen":
            await self.operator.open(*self._random.choice(_RETENTIONS_AND_LENGTHS_S))
        elif id and order == "erase" and self.operator.listed[id]["talkers"]:
            await self.operator.erase(listed := self.operator.listed[id], [*listed["talkers"]][-1])
        elif id and order != "erase":
            await self.order("unmute" if order == "listen" else order, id)
        self._folders.append(await self.back_up())

    async def _talk(self, seconds: float = 1.5) -> set[Key]:
        was_attended = self._is_attended()
        said = await self.say(self._random.choice(("Ada", "Ben")), seconds=seconds)
        self._attended.update(said if was_attended and self._is_attended() else ())
        return said

    def _is_attended(self) -> bool:
        cut, leaders = self.venue.machines.cut, self.venue.room.leaders
        near = (it for it in self.venue.proxies if it.is_up and all((it.name, to.machine) not in cut for to in leaders))
        return any(it.meetings.of(ROOM).room.ledger.live for it in near)

    async def _crash(self, what: str) -> None:
        self._has_crashed, wipes, proxy = True, self._chance(0.6), self.venue.proxy
        own = [it for it in self._folders if it is LOST or it in proxy.backups]
        folder = self._random.choice(own) if self._chance(0.5) else None
        match what:
            case "gateway":
                was_listening = self.listens
                await self.replace_the_gateway(wipes=wipes)
                if not await self._talk() and was_listening and self.listens and not await self._talk():
                    raise BreachError("unheard: the nodes listen, and a new gateway makes no frames")
            case "power":
                self._has_restored |= folder is not None
                is_stopped = self._is_stopped_in_the_archive()
                await self.cut_the_power(self._random.choice((20, HOUR_S)), folder, wipes=wipes)
                if is_stopped and self.listens:
                    raise BreachError("listening, after a stop that the archive has")
                await self._check_that_the_expired_is_withheld()
            case "proxy":
                self._has_restored |= folder is not None
                await self.restart(folder)

    def _is_stopped_in_the_archive(self) -> bool:
        self.judge.check_what_is_gone()
        held = [it.meetings.of(ROOM).room.ledger for it in self.venue.proxies]
        orders = [it for it in self.venue.ledger.orders if it.stops or it.listens_for]
        is_stopped = orders[-1].stops and not any(it.live for it in (self.judge.stored_orders, *held))
        return is_stopped and len(self.judge.stored_orders.listens) >= sum(bool(it.listens_for) for it in orders)

    async def _check_that_the_expired_is_withheld(self) -> None:
        """Nobody has counted the time for which the power was off."""
        ledger = self.venue.ledger
        ends_s = {id: it.closed_s + it.retention_s for id, it in ledger.terms.items()}
        stored = {id for id in ends_s if any(not it.is_presumed for it in self.judge.stored_orders.meeting(id).closes)}
        for sound in map(ledger.sounds.__getitem__, await self.venue.read_archive()):
            is_its = (id := ledger.meeting_of(sound)) == sound.heard_for and id in stored
            is_dated = not (self._misdates or self._has_restored)
            if is_its and is_dated and ledger.now_s() > ends_s.get(id, math.inf) + TOLD_WITHIN_S:
                raise BreachError(f"readable in the archive after the retention of {id}")

    async def _check_that_no_person_is_needed(self, given: int) -> None:
        """Only cables were cut, so the gateway has parted the sound by itself, but for what a page showed as wanted."""
        ledger, on_disk = self.venue.ledger, self.judge.on_disk
        others = [it for it in ledger.orders if not it.stops]
        for key in self._attended - on_disk:
            if not any(it.covers(ledger.sounds[key]) for it in others):
                raise BreachError(f"destroyed, though a proxy showed the room as listening: {key}")
        if self.venue.machines.is_redundant:
            return
        for what in ledger.demanded(on_disk, lambda order, _: order.stops and order in ledger.orders[given:]):
            raise BreachError(f"kept until a person decides, after `{what}`")
        for id in (id for id in self._meetings() if not self.operator.listed[id]["doubt"]):
            own = {it.key for it in ledger.uncovered(self.judge.saved) if ledger.meeting_of(it) == id}
            if own and (lacking := own - await self.venue.proxy.read_export(id)):
                raise BreachError(f"unreadable in the export of {id}: {len(lacking)} frames")
