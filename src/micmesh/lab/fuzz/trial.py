"""Plays one schedule: injects its faults, waits for the room to recover, ends the sound, and judges the run."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import cast

from msgspec.structs import replace

from micmesh.lab.emulation.equipment import Boot
from micmesh.lab.emulation.faults import ARCHIVE_SERVERS, InjectedFault
from micmesh.lab.fuzz.gateways import APPENDING, ROOM, Gateways
from micmesh.lab.fuzz.promises import Promises, Reader
from micmesh.lab.fuzz.schedule import FIRST_FAULT_S, LabFault, Moment, Schedule, ScheduledFault
from micmesh.lab.fuzz.stubs import ZigzagMicrophone, stubbed_sound
from micmesh.lab.scenario import Fault, Radio, Room, Scenario
from micmesh.lab.simulator.hosting import VirtualArchive
from micmesh.lab.simulator.world import STARTED_AT, World
from micmesh.node.node import Node
from micmesh.node.settings import NodeSettings
from micmesh.protocol.messages import Topic
from micmesh.protocol.plan import GATEWAY_ID
from micmesh.protocol.station import Append, Effect, Note, Send, Station

RECOVERY_S = 30.0  # after the last fault has ended
_MOMENT_WAITS_S = 1.5
_RECOVERED_FRAMES = 12  # in a row, on time and not degraded
_CLOSING_S = 25.0


@dataclass(frozen=True)
class Verdict:
    seed: int
    broken: list[str]
    counts: Counter[str]
    trace: list[str]


class Trial:
    def __init__(self, schedule: Schedule) -> None:
        self._schedule = schedule
        self._random = Random(schedule.seed)
        room = Room(name=ROOM, nodes=schedule.nodes)
        scenario = Scenario(seed=schedule.seed, radio=Radio(loss=schedule.loss), room_tables=(room,))
        self.world = world = World(scenario, room, self._make_station, ZigzagMicrophone)
        self.archive = VirtualArchive(world, scenario)
        self.promises = Promises(self._surely_recorded, world.faults.observer.see_event)
        self._gateways: Gateways | None = None
        self._sound_ends_s = math.inf
        self._waiting: list[ScheduledFault] = []
        self._calm_from_s = max((scheduled.at_s for scheduled in schedule.faults), default=FIRST_FAULT_S)
        self._losses: list[tuple[float, int]] = []  # when each station lost its memory, or was replaced
        self._archive_wiped = False
        self._trace: list[str] = []
        world.before_effect.append(self._watch)
        world.after_sync.append(self.promises.see_sync)
        for scheduled in schedule.faults:
            world.at(scheduled.at_s, partial(self._arm, scheduled))

    def run(self) -> Verdict:
        world, promises = self.world, self.promises
        with stubbed_sound(self._schedule.cast, lambda: world.now_s):
            while not promises.broken and (self._waiting or world.now_s <= self._calm_from_s):
                world.run_until(world.now_s + 0.1)
            promises.good_in_a_row = 0
            self._wait("recovery", RECOVERY_S, lambda: promises.good_in_a_row >= _RECOVERED_FRAMES)
            self._sound_ends_s = STARTED_AT + world.now_s + 0.1
            if self._gateways:
                self._gateways.close(self._sound_ends_s)
            self._wait("closing", _CLOSING_S, lambda: self._gateways and self._gateways.finished)
        if not promises.broken:
            promises.settle(self.archive.memory.read_back(ROOM))
        promises.counts.update(seconds=round(world.now_s))
        return Verdict(self._schedule.seed, promises.broken, promises.counts, self._trace)

    def files(self, node: int) -> dict[str, bytes]:
        """What a node would find on its disk."""
        files = self.world.disks[node].files
        return {name: self.world.keys.read_disk(node, bytes(data)) for name, data in files.items()}

    def _wait(self, what: str, limit_s: float, done: Callable[[], object]) -> None:
        give_up_at_s = self.world.now_s + limit_s
        while not self.promises.broken and not done():
            self.world.run_until(self.world.now_s + 0.1)
            self.promises.require(self.world.now_s < give_up_at_s, "progress", f"no {what} within {limit_s:g} s")

    def _make_station(self, boot: Boot) -> Station:
        if boot.me != GATEWAY_ID:
            return Node(boot.me, boot.key, boot.random, NodeSettings(), boot.files)
        self._gateways = Gateways(boot, self.world, self.archive.memory, lambda: Reader(self.promises))
        self._gateways.close(self._sound_ends_s)
        return self._gateways

    def _watch(self, station: int, effect: Effect) -> None:
        moment: Moment | None = None
        match effect:
            case Note("plan", fields):
                self.promises.see_groups(cast(int, fields["epoch"]), cast(dict[str, list[int]], fields["groups"]))
                moment = "plan"
            case Note("takeover", fields):
                self.promises.counts.update(takeovers=1, adopted=cast(int, fields["adopted"]))
                self._trace.append(f"{self.world.now_s:7.3f} a gateway leads, and adopts {fields['adopted']} versions")
            case Append() if station != GATEWAY_ID:
                moment = "sync"
            case Send(Topic.REPLICATION):
                moment = "announcement"
            case Send(Topic.NEWS) if station == GATEWAY_ID and self._gateways and not self._gateways.leading:
                moment = "recall"
            case Note() if effect is APPENDING:
                moment = "offer"
        for scheduled in [scheduled for scheduled in self._waiting if scheduled.moment == moment]:
            self._strike(scheduled, station)

    def _arm(self, scheduled: ScheduledFault) -> None:
        self._waiting.append(scheduled)
        self.world.at(
            self.world.now_s + _MOMENT_WAITS_S * (scheduled.moment != "now"), partial(self._strike, scheduled, None)
        )

    def _strike(self, scheduled: ScheduledFault, actor: int | None) -> None:
        if scheduled not in self._waiting:
            return
        self._waiting.remove(scheduled)
        self.promises.counts.update(faults=1, aimed=actor is not None)
        if isinstance(fault := scheduled.what, Fault):
            if scheduled.on_the_actor and actor is not None and fault.target != "archive":
                fault = replace(fault, target="gateway" if actor == GATEWAY_ID else actor)
            self._strike_fault(fault)
        else:
            self._inject_lab_fault(fault, scheduled.for_s)
            self._calm_from_s = max(self._calm_from_s, self.world.now_s + scheduled.for_s)

    def _strike_fault(self, fault: Fault) -> None:
        on_archive = fault.target == "archive" and fault.do != "radio"
        faults = self.archive.faults if on_archive else self.world.faults
        injected = faults.aim(fault, self.world.now_s)
        if fault.do == "kill" and not (self._may_wipe(injected) if on_archive else self._may_lose(injected.victims)):
            injected = replace(injected, fault=replace(fault, do="pause"))
            self.promises.counts.update(softened=1)
        details = {"kill": fault.disk, "partition": "one way" * fault.one_way, "radio": fault.radio_changes}
        what = f"{injected.fault.do} {fault.target} {list(injected.victims)} {details.get(injected.fault.do, '')}"
        self._trace.append(f"{self.world.now_s:7.3f} {what} for {fault.for_s:.2f} s")
        faults.begin(injected)
        assert injected.until_s is not None
        self.world.at(injected.until_s, partial(faults.end, injected))
        self._calm_from_s = max(self._calm_from_s, injected.until_s)

    def _may_lose(self, stations: tuple[int, ...]) -> bool:
        """The fault model: until a published frame is archived, the gateway lives or at most one node dies."""
        since_s = self.promises.exposed_since_s()
        lost = {*stations, *(station for at_s, station in self._losses if at_s >= since_s)}
        if (GATEWAY_ID in lost and len(lost) > 2) or (GATEWAY_ID in stations and self._archive_wiped):
            return False
        self._losses += [(self.world.now_s, station) for station in stations]
        return True

    def _may_wipe(self, injected: InjectedFault) -> bool:
        """The whole archive may be lost too, as long as one gateway has seen the whole run."""
        wipes = [each for each in (*self.archive.faults.struck, injected) if each.fault.do == "kill"]
        if len({server for each in wipes if each.fault.disk != "kept" for server in each.victims}) < ARCHIVE_SERVERS:
            return True
        self._archive_wiped = all(station != GATEWAY_ID for _, station in self._losses)
        return self._archive_wiped

    def _inject_lab_fault(self, kind: LabFault, for_s: float) -> None:
        world, until_s = self.world, self.world.now_s + for_s
        disk = self._random.choice([disk for disk in world.disks.values() if disk.files] or [world.disks[0]])
        if kind == "flipped bits":
            for _ in range(50):
                disk.flip_bit()
        elif kind == "full disk":
            disk.capacity_bytes = sum(map(len, disk.files.values())) + self._random.randrange(2000)
            world.at(until_s, partial(setattr, disk, "capacity_bytes", math.inf))
        elif kind == "slow disk":
            world.at(until_s, partial(setattr, disk, "mean_sync_s", min(disk.mean_sync_s, 0.002)))
            disk.mean_sync_s = 1.0
        elif self._gateways and GATEWAY_ID in world.processes and self._may_lose((GATEWAY_ID,)):
            if kind == "rival while frozen":
                self._gateways.freeze(True)
                world.at(until_s, partial(self._gateways.freeze, False))
            self._gateways.start_another()
        else:
            return
        self._trace.append(f"{world.now_s:7.3f} {kind} for {for_s:.2f} s")

    def _surely_recorded(self, true_s: float) -> bool:
        """Some node has been neither killed since a little before then, nor frozen at the time."""
        spoiled = set()
        for injected in self.world.faults.struck:
            over_s = (injected.until_s or math.inf) + 0.2
            if injected.fault.do in ("kill", "pause") and true_s < over_s:
                spoiled |= {*injected.victims} if injected.fault.do == "kill" or injected.at_s < true_s + 0.3 else set()
        return not spoiled.issuperset(range(self._schedule.nodes))


def play(schedule: Schedule) -> Verdict:
    return Trial(schedule).run()
