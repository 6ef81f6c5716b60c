"""A story that a test spells out. The oracle judges every step, and the end, just as it does a drawn story's."""

import asyncio
import functools
import inspect
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from itertools import product
from typing import Any, TypeAlias

from tests.life.disks import Key
from tests.life.machines import DAY_S, HOUR_S
from tests.life.proxy import LOST, Backup
from tests.life.story import Outcome, Story, play
from tests.life.venue import Venue

Plot: TypeAlias = Callable[..., Awaitable[None]]

GATEWAYS, ARCHIVE = "gateways", "archive"


def scripted(plot: Plot, *, is_redundant: bool = False) -> Callable[..., None]:
    """Makes a test of a coroutine whose first parameter is a `Script`."""

    @functools.wraps(plot)
    def test(**parameters: Any) -> None:
        story = functools.partial(Script, plot=functools.partial(plot, **parameters))
        outcome = play(0, is_redundant=is_redundant, story=story)
        assert not outcome.breach, "\n".join(outcome.told)

    del test.__wrapped__
    test.__signature__ = inspect.Signature([*inspect.signature(plot).parameters.values()][1:])
    return test


scripted_with_two_proxies = functools.partial(scripted, is_redundant=True)


class Script(Story):
    """It begins with all machines on, and no meeting. Each order returns the status of its answer."""

    def __init__(self, venue: Venue, outcome: Outcome, plot: Plot) -> None:
        super().__init__(venue, outcome)
        self.meeting = ""  # the last that was opened
        self._plot = plot

    async def _unfold(self) -> None:
        await self.faults.switch_on()
        await self.wait(4)
        try:
            await self._plot(self)
        except AssertionError as error:
            error.add_note("\n".join(self._outcome.told))
            raise

    async def wait(self, seconds: float) -> None:
        await asyncio.sleep(seconds)
        await self.operator.look()
        self.judge.check_what_is_gone()
        await self.judge.check_the_readers([*self.operator.listed][:4])

    async def open(self, days: float = 3650, hours: float = 12) -> str:
        meeting = await self.operator.open(days * DAY_S, hours * HOUR_S)
        assert meeting, "it was refused"
        self.meeting = meeting
        return meeting

    async def order(self, action: str, meeting: str = "") -> int:
        """One of the operator's, for that meeting or the last. 0 if the operator finds that it makes no sense now."""
        await self.operator.look()
        self.operator.status = 0
        if listed := self.operator.listed.get(meeting or self.meeting):
            is_moot = {"mute": ("muted", "closed"), "unmute": ("open", "closed"), "close": ("closed",)}.get(action, ())
            await (asyncio.sleep(0) if listed["state"] in is_moot else getattr(self.operator, action)(listed))
        status = self.operator.status
        await self.wait(0)
        return status

    async def say(self, *people: str, seconds: float = 2, taken_for: str | None = None) -> set[Key]:
        """Returns the frames that were made of it. The mesh links their streams to the one `taken_for`."""
        sounds = self.venue.ledger.sounds

        def voice(person: str, plan: int) -> str | None:
            return self.operator.voice(person, plan, may_be_linked=False) or taken_for

        await asyncio.sleep(0.5)
        before = {*sounds}
        self.venue.room.talk(seconds, [functools.partial(voice, it) for it in people or ["Ada"]])
        await self.wait(seconds + 1)
        return sounds.keys() - before

    async def hold(self, days: float = 3650) -> tuple[str, set[Key]]:
        """A whole meeting with one talker."""
        meeting, said = await self.open(days), await self.say()
        await self.order("close")
        await self.wait(2)
        assert said
        return meeting, said

    async def back_up(self) -> Backup:
        await asyncio.sleep(1.1)
        return next(reversed(self.venue.proxy.backups), LOST)

    async def restart(self, folder: Backup | None = None) -> None:
        """The proxy in use, perhaps with another folder."""
        self._tell(f"FAULT the {self.venue.proxy.name} restarts" + f" from {folder and folder.at_s}" * bool(folder))
        if folder:
            await self.venue.restore(self.venue.proxy, folder)
        await self.venue.proxy.start()
        await self.wait(4)

    async def replace_the_gateway(self, *, wipes: bool = True) -> None:
        self._tell("FAULT the gateway is replaced")
        await self.venue.room.take_a_gateway_away(wipes=wipes)
        await self.venue.room.start_the_gateways()

    async def cut_the_power(self, off_s: float = 20, folder: Backup | None = None, *, wipes: bool = False) -> None:
        """Meanwhile the proxy in use may get another folder, and the gateways empty disks."""
        if folder:
            await self.venue.restore(self.venue.proxy, folder)
        for side in self.venue.room.sides:
            await side.take_the_gateway_away(wipes=wipes)
        for machine in self.venue.machines.gateways if wipes else ():
            self.venue.room.site.disk_of(machine).unlink(missing_ok=True)
        await self.faults.cut_the_power(off_s)
        await self.wait(4)

    def use(self, proxy: int) -> None:
        self.venue.move_to(self.venue.proxies[proxy])
        self._tell(f"the operator moves to {self.venue.proxy.name}")

    def cut(self, *far: str, of: str = "") -> None:
        """The cables of that machine or kind of machine, or else of the proxy in use."""
        self.faults.unplug(self._cables(of, far))

    async def mend(self, *far: str, of: str = "") -> None:
        for cable in self._cables(of, far):
            await self.faults.heal(f"the {cable[0]} cannot reach the {cable[1]}")

    @asynccontextmanager
    async def without(self, *far: str, of: str = "") -> AsyncIterator[None]:
        self.cut(*far, of=(of := of or self.venue.proxy.name))
        yield
        await self.mend(*far, of=of)

    @asynccontextmanager
    async def archive_away(self) -> AsyncIterator[None]:
        async with self.without(ARCHIVE), self.without(ARCHIVE, of=GATEWAYS):
            yield

    def is_whole(self, *said: set[Key]) -> bool:
        """Each has frames, and all are on the disks, whether or not they are served."""
        self.judge.check_what_is_gone()
        return all(it and it <= self.judge.on_disk - self.judge.gone for it in said)

    def is_gone(self, *said: set[Key]) -> bool:
        return all(it and it.isdisjoint(self.judge.on_disk) for it in said)

    async def is_served(self, *said: set[Key]) -> bool:
        """To a client, and by the archive."""
        served = await self.venue.read_archive() & await self.venue.proxy.read_live()
        return all(it and it <= served for it in said)

    async def is_withheld(self, *said: set[Key]) -> bool:
        """It is whole, and no reader gets any of it."""
        served = await self.venue.read_archive() | await self.venue.proxy.read_live()
        return self.is_whole(*said) and all(map(served.isdisjoint, said))

    @property
    def troubles(self) -> str:
        return self.venue.proxy.troubles

    @property
    def listens(self) -> bool:
        return any(it.listens for it in self.venue.room.sides)

    def _cables(self, near: str, far: tuple[str, ...]) -> list[tuple[str, str]]:
        def machines(*names: str) -> list[str]:
            return [it for name in names for it in (self.venue.machines.gateways if name == GATEWAYS else [name])]

        return [*product(machines(near or self.venue.proxy.name), machines(*far))]
