"""Plays one schedule: injects its faults, waits for the room to recover, ends the sound, and judges the run.

Liveness is counted from the end of the last fault, or from its start if it is for good. Within `RECOVERY_S`, frames are
on time and not degraded, whatever state the archive is in. Within `RECOVERY_S` and the length of the longest outage,
new frames are being saved and no stream is behind; but an old stream may wait `_PRESUMED_DEAD_S` more for a node that
has gone for good, since it might be only cut off.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import cast

from msgspec.structs import replace

from micmesh.lab.emulation.equipment import Boot
from micmesh.lab.emulation.faults import InjectedFault
from micmesh.lab.fuzz.fault_model import FaultModel, may_lack
from micmesh.lab.fuzz.gateways import APPENDING, ROOM, Gateways
from micmesh.lab.fuzz.liar import make_lie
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

RECOVERY_S = 30.0
_MOMENT_WAITS_S = 1.5
_RECOVERED_FRAMES = 12  # in a row, on time and not degraded
_CLOSING_S = 25.0
_SOFTENED_S = 5.0
_BEHIND_S = 3.0
_PRESUMED_DEAD_S = 120.0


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
        room = Room(name=ROOM, nodes=schedule.nodes, standby_gateway=schedule.standby_gateway)
        scenario = Scenario(seed=schedule.seed, radio=Radio(loss=schedule.loss), room_tables=(room,))
        self.world = world = World(scenario, room, self._make_station, ZigzagMicrophone)
        self.archive = VirtualArchive(world, scenario)
        self.promises = Promises(self._surely_recorded, world.faults.observer.see_event)
        self._model = FaultModel(self.archive.memory, schedule.standby_gateway, self.promises.exposed_since_s)
        self._machines: dict[int, Gateways] = {}
        self._nodes: dict[int, Node] = {}
        self._liars: set[int] = set()
        self._sound_ends_s = math.inf
        self._waiting: list[ScheduledFault] = []
        self._calm_from_s = max((scheduled.at_s for scheduled in schedule.faults), default=FIRST_FAULT_S)
        self._archive_calm_from_s = self._longest_s = 0.0
        self._trace: list[str] = []
        world.before_effect.append(self._watch)
        world.after_sync.append(self.promises.see_sync)
        for scheduled in schedule.faults:
            world.at(scheduled.at_s, partial(self._arm, scheduled))

    def run(self) -> Verdict:
        world, promises = self.world, self.promises
        with stubbed_sound(self._schedule.cast, lambda: world.now_s):
            self._wait("calm", math.inf, lambda: not self._waiting and world.now_s > self._calm_from_s)
            promises.good_in_a_row = 0
            self._wait("recovery", RECOVERY_S, lambda: promises.good_in_a_row >= _RECOVERED_FRAMES)
            self._wait("calm", math.inf, lambda: world.now_s > self._archive_calm_from_s)
            self._wait_for_saving()
            self._sound_ends_s = STARTED_AT + world.now_s + 0.1
            for machine in self._machines.values():
                machine.close(self._sound_ends_s)
            self._wait("closing", _CLOSING_S, lambda: self._leader.finished)
        if not promises.broken:
            promises.settle(self.archive.memory.read_back(ROOM))
        promises.counts.update(seconds=round(world.now_s))
        return Verdict(self._schedule.seed, promises.broken, promises.counts, self._trace)

    def files(self, node: int) -> dict[str, bytes]:
        """What a node would find on its disk."""
        files = self.world.disks[node].files
        return {name: self.world.keys.read_disk(node, bytes(data)) for name, data in files.items()}

    @property
    def _leader(self) -> Gateways:
        return self._machines[self.world.faults.observer.gateway]

    def _wait_for_saving(self) -> None:
        """With a server dead for good, the gateway may refuse the other two and say so. That server is then mended."""
        world, promises = self.world, self.promises
        calm_from_s = max(self._calm_from_s, self._archive_calm_from_s)
        dead = [strike for strike in self.archive.faults.struck if strike.until_s is None]

        def is_saving() -> bool:
            if dead and self._leader.refuses_a_stale_log and world.now_s > calm_from_s + RECOVERY_S / 2:
                self._note("saving has stopped with an alarm, so the dead server is brought back")
                promises.counts.update(refused=1)
                self.archive.faults.end(dead.pop())
            return promises.saved_until > STARTED_AT + calm_from_s

        until_s = calm_from_s + RECOVERY_S + self._longest_s
        self._wait("saving", until_s - world.now_s, is_saving)
        until_s += _PRESUMED_DEAD_S * any(strike.until_s is None for strike in world.faults.struck)
        self._wait("catching up", until_s - world.now_s, lambda: promises.complete_until_s() > world.now_s - _BEHIND_S)

    def _note(self, text: str) -> None:
        self._trace.append(f"{self.world.now_s:7.3f} {text}")

    def _wait(self, what: str, limit_s: float, done: Callable[[], object]) -> None:
        give_up_at_s = self.world.now_s + limit_s
        while not self.promises.broken and not done():
            self.world.run_until(self.world.now_s + 0.1)
            self.promises.require(self.world.now_s < give_up_at_s, "progress", f"no {what} by {give_up_at_s:.0f} s")

    def _make_station(self, boot: Boot) -> Station:
        if boot.me < GATEWAY_ID:
            self._nodes[boot.me] = Node(boot.me, boot.key, boot.random, NodeSettings(), boot.files)
            return self._nodes[boot.me]
        new_reader, standby = partial(Reader, self.promises), self._schedule.standby_gateway
        machine = self._machines[boot.me] = Gateways(boot, self.world, self.archive.memory, new_reader, standby)
        machine.close(self._sound_ends_s)
        return machine

    def _watch(self, station: int, effect: Effect) -> None:
        moment: Moment | None = None
        match effect:
            case Note("plan", fields):
                self.promises.see_groups(cast(int, fields["epoch"]), cast(dict[str, list[int]], fields["groups"]))
                moment = "plan"
            case Note("takeover", fields):
                self.promises.counts.update(takeovers=1, adopted=cast(int, fields["adopted"]))
                self._note(
                    f"gateway {station} leads: {fields['adopted']} versions adopted, backlog {fields['backlog']}"
                )
            case Append() if station < GATEWAY_ID:
                moment = "sync"
            case Send(Topic.REPLICATION):
                moment = "replication"
            case Send(Topic.NEWS) if station >= GATEWAY_ID and not self._machines[station].leading:
                moment = "recovery"
            case Note() if effect is APPENDING:
                moment = "append"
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
                fault = replace(fault, target="gateway" if actor >= GATEWAY_ID else actor)
            self._strike_fault(fault)
        else:
            self._inject_lab_fault(fault, scheduled.for_s)
            self._calm_from_s = max(self._calm_from_s, self.world.now_s + scheduled.for_s)

    def _strike_fault(self, fault: Fault) -> None:
        on_archive = fault.target == "archive" and fault.do != "radio"
        faults = self.archive.faults if on_archive else self.world.faults
        strike = faults.aim(fault, self.world.now_s)
        if any(machine.has_rival for machine in self._machines.values()):  # the leader has yet to be replaced
            self._model.admits_rival(self.world.now_s)
        if not (self._leaves_enough(strike) and self._model.admits(strike)):
            softer = replace(fault, do="pause", for_s=min(fault.for_s or math.inf, _SOFTENED_S))
            if self._schedule.standby_gateway and fault.target == "gateway":  # any silence would depose it
                strike = replace(strike, victims=())
            strike = replace(strike, fault=softer)
            if self._model.has_lost_batches and not self._model.admits(strike):  # even a pause would be too much
                strike = replace(strike, victims=())
            self.promises.counts.update(softened=1)
        fault = strike.fault
        details = {"kill": fault.disk, "partition": "one way" * fault.one_way, "radio": fault.radio_changes}
        length = f"{fault.for_s:.2f} s" if fault.for_s else "good"
        self._note(f"{fault.do} {fault.target} {list(strike.victims)} {details.get(fault.do, '')} for {length}")
        self.promises.may_save_anew = self._model.has_lost_batches
        faults.begin(strike)
        if strike.until_s is not None:
            self.world.at(strike.until_s, partial(faults.end, strike))
        self._longest_s = max(self._longest_s, fault.for_s or 0)
        if on_archive:
            self._archive_calm_from_s = max(self._archive_calm_from_s, strike.until_s or strike.at_s)
        else:
            self._calm_from_s = max(self._calm_from_s, strike.until_s or strike.at_s)

    def _leaves_enough(self, strike: InjectedFault) -> bool:
        """Two nodes and a gateway must outlive the faults that are for good."""
        for_good = [it for it in (*self.world.faults.struck, strike) if it.until_s is None and it.room is not None]
        gone = {victim for it in for_good for victim in it.victims}
        gateways = sum(victim >= GATEWAY_ID for victim in gone)
        return gateways <= self._schedule.standby_gateway and self._schedule.nodes - len(gone) + gateways >= 2

    def _inject_lab_fault(self, kind: LabFault, for_s: float) -> None:
        world, until_s = self.world, self.world.now_s + for_s
        if kind in ("rival", "rival while frozen"):
            injected = self._start_rival(kind == "rival while frozen", until_s)
        elif kind == "archive rot":
            injected = self._rot_the_archive()
        elif kind == "liar":
            self._liars.add(liar := self._random.choice(sorted(self._nodes)))
            world.at(until_s, make_lie(self._nodes[liar].link, self._random))
            injected = f"node {liar}"
        else:
            injected = self._spoil_a_disk(kind, until_s)
        if injected:
            self._note(f"{kind}: {injected}, for {for_s:.2f} s")

    def _start_rival(self, frozen: bool, until_s: float) -> str | None:
        seat = self.world.faults.observer.gateway
        if seat not in self.world.processes or not self._model.admits_rival(self.world.now_s):
            return None
        if frozen:
            self._leader.freeze(True)
            self.world.at(until_s, partial(self._leader.freeze, False))
        self._leader.start_another()
        return f"beside gateway {seat}"

    def _rot_the_archive(self) -> str | None:
        """One copy of one batch: half the time the newest, which decides the head. Another server must have it."""
        servers = self._random.sample(self.archive.memory.servers, len(self.archive.memory.servers))
        elsewhere = {entry.id for server in servers[1:] for entry in server.entries(ROOM)}
        if not (positions := sorted(it.position for it in servers[0].entries(ROOM) if it.id in elsewhere)):
            return None
        servers[0].rot(ROOM, position := self._random.choice((positions[-1], self._random.choice(positions))))
        return f"batch {position} on server {self.archive.memory.servers.index(servers[0])}"

    def _spoil_a_disk(self, kind: LabFault, until_s: float) -> str | None:
        world = self.world
        station = self._random.choice([station for station, disk in world.disks.items() if disk.files] or [0])
        is_loss, disk = kind == "flipped bits" or station >= GATEWAY_ID, world.disks[station]
        if is_loss and not self._model.admits_disk_fault(station, world.now_s):
            return None
        if kind == "flipped bits":
            for _ in range(50):
                disk.flip_bit()
        elif kind == "full disk":
            disk.capacity_bytes = sum(map(len, disk.files.values())) + self._random.randrange(2000)
            world.at(until_s, partial(setattr, disk, "capacity_bytes", math.inf))
        else:
            world.at(until_s, partial(setattr, disk, "mean_sync_s", min(disk.mean_sync_s, 0.002)))
            disk.mean_sync_s = 1.0
        return f"station {station}"

    def _surely_recorded(self, true_s: float) -> bool:
        """Some honest node has been neither killed since a little before then, nor frozen at the time."""
        spoiled = {victim for it in self.world.faults.struck if may_lack(it, true_s) for victim in it.victims}
        return not (spoiled | self._liars).issuperset(range(self._schedule.nodes))


def play(schedule: Schedule) -> Verdict:
    return Trial(schedule).run()
