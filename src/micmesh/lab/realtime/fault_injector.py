"""Strikes a scenario's faults on time. A room's home machine aims them; its other machines follow what it reports."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from contextlib import aclosing, asynccontextmanager, suppress
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
from msgspec.structs import replace

from micmesh.client.live import Client
from micmesh.common import InputError
from micmesh.lab.emulation.faults import OLD_DISK_S, InjectedFault, fault_schedule, is_room
from micmesh.lab.realtime.peers import Peers
from micmesh.lab.realtime.programs import Site
from micmesh.lab.realtime.stages import ProcessStage
from micmesh.lab.runs.run_folder import ungathered
from micmesh.lab.scenario import Fault
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.proxy.routing.gateways import Gateways

# For how long before a strike the lab is a client of the room. A stalled archive says `saved` only after 9 s.
_WATCH_S: dict[int | str, float] = {"head": 2, "group": 2, "keepers": 12}
_FOLLOW_EVERY_S = 0.05
_COPY_KEPT_S = 0.5  # after its fault, for machines that follow


class FaultInjector:
    _gateways: Gateways

    def __init__(
        self, site: Site, stages: Sequence[ProcessStage], peers: Peers, on_strike: Callable[[InjectedFault], None]
    ) -> None:
        self.struck: list[InjectedFault] = []  # those aimed from here
        self._site = site
        self._stages = {stage.room: stage for stage in stages}
        self._peers = peers
        self._on_strike = on_strike
        self._logs_read = Counter[Path]()  # bytes
        self._group = asyncio.TaskGroup()
        self._tasks: set[asyncio.Task[None]] = set()

    @asynccontextmanager
    async def injecting(self) -> AsyncIterator[None]:
        placement = self._site.placement
        urls = {room: placement.gateway_urls(room) for room in self._stages if is_room(room)}
        async with aiohttp.ClientSession() as session, self._group:
            self._gateways = Gateways(urls, placement.token, session)
            self._spawn(self._gateways.follow_the_leaders())
            for stage in self._stages.values():
                self._plan(stage)
            for home in {placement.home(room) for room in self._stages} - {placement.me}:
                self._spawn(self._follow(home))
            yield
            for task in self._tasks:
                task.cancel()

    async def strike_now(self, fault: Fault) -> list[InjectedFault]:
        """For a fault that is not in the scenario."""
        scenario, placement = self._site.job.scenario, self._site.placement
        rooms = [
            room for room in self._stages if fault_schedule(msgspec.structs.replace(scenario, faults=(fault,)), room)
        ]
        stages = [self._stages[room] for room in rooms if placement.home(room) == placement.me]
        if not stages:
            raise InputError("that room's faults are struck by another machine; put the fault in the scenario")
        at_s = self._site.time.now_s() + min(1.0, _WATCH_S.get(fault.target, 0))
        await asyncio.gather(*(self._watch(stage, fault, at_s) for stage in stages))
        return [self._strike(stage, fault) for stage in stages]

    def later(self, delay_s: float, action: Callable[[], None]) -> None:
        """Unless the run is over by then."""

        async def wait_and_act() -> None:
            await asyncio.sleep(delay_s)
            action()

        self._spawn(wait_and_act())

    async def sleep_until(self, time_s: float) -> None:
        while (wait_s := time_s - self._site.time.now_s()) > 0:
            await asyncio.sleep(wait_s + 0.001)

    def _plan(self, stage: ProcessStage) -> None:
        now_s = self._site.time.now_s()
        scheduled = [due for due in fault_schedule(self._site.job.scenario, stage.room) if due[0] >= now_s]
        for at_s in {round(at_s, 1) for at_s, fault in scheduled if fault.disk == "old"}:
            self._spawn(self._keep_old_disks(stage, at_s))
        if self._site.placement.home(stage.room) == self._site.placement.me:
            for at_s, fault in scheduled:
                self._spawn(self._watch(stage, fault, at_s))
            self._spawn(self._strike_in_turn(stage, scheduled))

    async def _strike_in_turn(self, stage: ProcessStage, scheduled: Sequence[tuple[float, Fault]]) -> None:
        for at_s, fault in scheduled:
            await self.sleep_until(at_s)
            self._strike(stage, fault)

    def _strike(self, stage: ProcessStage, fault: Fault) -> InjectedFault:
        if is_room(stage.room):
            observer = stage.faults.observer
            for entry in self._new_entries("plans", stage.room):
                observer.see_plan(entry["node"], entry)
            for entry in self._new_entries("clocks", stage.room) if fault.target == "time_master" else ():
                observer.see_clock(entry["node"], entry)
            observer.gateway = GATEWAY_ID + self._gateways.leader(stage.room)
        injected = stage.faults.aim(fault, self._site.time.now_s())
        landing_s = self._carry_out(injected) - injected.at_s
        landed = replace(injected, landing_s=landing_s, exiting_s=self._site.time.now_s() - injected.at_s)
        self.struck.append(landed)
        self._on_strike(landed)
        return landed

    def _carry_out(self, injected: InjectedFault) -> float:
        """Returns when the victims of a kill had been signalled."""
        stage = self._stages[injected.room]
        if injected.fault.do == "kill":
            stage.send_sigkill(injected.victims)
        signalled_s = self._site.time.now_s()
        stage.faults.begin(injected)
        if injected.until_s is not None:
            self.later(injected.until_s - self._site.time.now_s(), partial(stage.faults.end, injected))
        return signalled_s

    async def _follow(self, home: int) -> None:
        joined_s = self._site.time.now_s()
        seen: set[InjectedFault] = set()
        latest_s = -1e9
        while True:
            for injected in await self._peers.strikes(home, latest_s):
                latest_s = injected.at_s
                is_over = injected.until_s is not None and injected.until_s < joined_s
                if injected.room in self._stages and injected not in seen and not is_over:
                    seen.add(injected)
                    self._carry_out(injected)
                    self._on_strike(injected)
            await asyncio.sleep(_FOLLOW_EVERY_S)

    async def _watch(self, stage: ProcessStage, fault: Fault, until_s: float) -> None:
        if stage.room is None or fault.do == "radio" or fault.target not in _WATCH_S:
            return
        await self.sleep_until(until_s - _WATCH_S[fault.target])
        client = Client(str(self._gateways.url(stage.room)), self._site.placement.token)
        with suppress(TimeoutError, InputError):  # with the gateway down, the aim is taken from what was last seen
            async with (
                asyncio.timeout(until_s - self._site.time.now_s()),
                aclosing(client.events(stage.room)) as events,
            ):
                async for event in events:
                    stage.faults.observer.see_event(event)

    async def _keep_old_disks(self, stage: ProcessStage, strikes_at_s: float) -> None:
        await self.sleep_until(strikes_at_s - OLD_DISK_S)
        copy = await asyncio.to_thread(stage.copy_disks, strikes_at_s)
        await self.sleep_until(strikes_at_s + _COPY_KEPT_S)
        await asyncio.to_thread(stage.discard, copy)

    def _new_entries(self, name: str, room: str) -> list[dict[str, Any]]:
        """Returns what one of a room's logs has gained since the last call, in order of time."""
        entries = []
        for path in ungathered(self._site.job.folder, name, room):
            with path.open("rb") as log:
                log.seek(self._logs_read[path])
                whole_lines, _, _ = log.read().rpartition(b"\n")
            self._logs_read[path] += len(whole_lines)
            for line in whole_lines.splitlines():
                with suppress(msgspec.DecodeError):
                    entries.append(msgspec.json.decode(line))
        return sorted(entries, key=itemgetter("at"))

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = self._group.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
