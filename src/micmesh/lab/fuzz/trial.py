"""Plays one schedule: injects its faults, waits for the room to recover, ends the sound, and judges the run.

Every fault strikes as it was drawn. Liveness is counted from the end of the last one, or from its start if it is for
good. Within `RECOVERY_S`, frames are on time and not degraded, whatever state the archive is in. Within `RECOVERY_S`
and the length of the longest outage, new frames are being saved, and so is all that the faults did not destroy.
Only a room that is left with no fast node may stay degraded.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import cast

from msgspec.structs import replace

from micmesh.events import Event
from micmesh.gateway.core import Gateway
from micmesh.lab.emulation.equipment import Boot
from micmesh.lab.emulation.slow_nodes import slow_nodes
from micmesh.lab.fuzz.damage import Damage, Span
from micmesh.lab.fuzz.gateways import APPENDING, CLOSING_S, ROOM, Gateways
from micmesh.lab.fuzz.liar import make_lie
from micmesh.lab.fuzz.promises import STEP_S, Promises
from micmesh.lab.fuzz.schedule import FIRST_FAULT_S, LabFault, Moment, Schedule, ScheduledFault
from micmesh.lab.fuzz.settling import settle
from micmesh.lab.fuzz.stubs import ZigzagMicrophone, stubbed_sound
from micmesh.lab.scenario import Fault, Radio, Room, Scenario
from micmesh.lab.simulator.client import VirtualClient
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
_BEHIND_S = 3.0


@dataclass(frozen=True)
class Verdict:
    seed: int
    broken: list[str]
    counts: Counter[str]
    trace: list[str]


class Trial:
    def __init__(self, schedule: Schedule, tells_the_standby: bool = True, closing_s: float = CLOSING_S) -> None:
        self._schedule = schedule
        self._closing_s = closing_s
        self._random = Random(schedule.seed)
        room = Room(name=ROOM, nodes=schedule.nodes, standby_gateway=schedule.standby_gateway)
        room = replace(room, slow_nodes=schedule.slow_nodes, nodes_without_microphone=schedule.nodes_without_microphone)
        radio = Radio(loss=schedule.loss, wifi=schedule.wifi)
        scenario = Scenario(seed=schedule.seed, radio=radio, room_tables=(room,))
        self._fast = {*range(room.nodes)} - slow_nodes(scenario, room)  # and not gone for good
        self.world = world = World(scenario, room, self._make_station, ZigzagMicrophone)
        world.wire.follows_the_radio = schedule.splits_cut_the_wire
        self.archive = VirtualArchive(world, scenario)
        self._damage = Damage(world, self.archive.memory, ROOM, range(room.nodes_without_microphone, room.nodes))
        self.promises = Promises(self._damage)
        self._client = VirtualClient(self._hear, tells_the_standby)
        self._machines: dict[int, Gateways] = {}
        self._nodes: dict[int, Node] = {}
        self._planned: dict[int, int] = {}  # by station, how many talkers its last plan names
        self._rivals: dict[Gateway, Span] = {}  # that have yet to lead
        self._freezes: dict[Gateway, Span] = {}  # by rival: the leader's freeze, which a standby may answer first
        self._sound_ends_s = math.inf
        self._waiting: list[ScheduledFault] = []
        self._calm_from_s = max((scheduled.at_s for scheduled in schedule.faults), default=FIRST_FAULT_S)
        self._archive_calm_from_s = self._longest_s = 0.0
        self._trace = [] if tells_the_standby else ["no proxy tells the standby of its leader"]
        world.before_effect.append(self._watch)
        world.after_sync.append(self._damage.see_sync)
        for scheduled in schedule.faults:
            world.at(scheduled.at_s, partial(self._arm, scheduled))

    def run(self) -> Verdict:
        world, promises = self.world, self.promises
        with stubbed_sound(self._schedule.cast, lambda: world.now_s) as processor:
            world.cpu_s = processor.read_s
            self._wait("calm", math.inf, lambda: not self._waiting and world.now_s > self._calm_from_s)
            promises.good_in_a_row, promises.has_a_fast_node = 0, bool(self._fast) or not self._schedule.slow_nodes
            self._wait("recovery", RECOVERY_S, lambda: promises.good_in_a_row >= _RECOVERED_FRAMES)
            self._wait("calm", math.inf, lambda: world.now_s > self._archive_calm_from_s)
            self._wait_for_saving()
            self._sound_ends_s = STARTED_AT + world.now_s + 0.1
            for machine in self._machines.values():
                machine.close(self._sound_ends_s)
            self._wait("closing", self._closing_s, lambda: self._is_finished() and not promises.is_behind(math.inf))
        if not promises.broken:
            living = [server for server in self.archive.memory.servers if server.answers]
            settle(promises, [event for page in self.archive.memory.read_back(ROOM) for event in page.events], living)
        promises.counts.update(seconds=round(world.now_s))
        return Verdict(self._schedule.seed, promises.broken, promises.counts, self._trace)

    def files(self, node: int) -> dict[str, bytes]:
        """What a node would find on its disk."""
        files = self.world.disks[node].files
        return {name: self.world.keys.read_disk(node, bytes(data)) for name, data in files.items()}

    @property
    def _leader(self) -> Gateways:
        return self._machines[self.world.faults.observer.gateway]

    def _is_finished(self) -> bool:
        """The highest term prevails, though across a split a lower one may have come to lead after it."""
        return max(self._machines.values(), key=lambda it: it.term).finished

    def _wait_for_saving(self) -> None:
        world, promises = self.world, self.promises
        self._damage.calm_from_s = calm_from_s = max(self._calm_from_s, self._archive_calm_from_s)
        until_s = calm_from_s + RECOVERY_S + self._longest_s
        self._wait("saving", until_s - world.now_s, lambda: promises.saved_until > STARTED_AT + calm_from_s)
        behind_at = STARTED_AT - _BEHIND_S
        self._wait("catching up", until_s - world.now_s, lambda: not promises.is_behind(behind_at + world.now_s))

    def _hear(self, event: Event) -> None:
        self.world.faults.observer.see_event(event)
        self.promises.see_heard(event, STARTED_AT + self.world.now_s)

    def _note(self, text: str) -> None:
        self._trace.append(f"{self.world.now_s:7.3f} {text}")

    def _wait(self, what: str, limit_s: float, done: Callable[[], object]) -> None:
        give_up_at_s = self.world.now_s + limit_s
        while not self.promises.broken and not done():
            self.world.run_until(self.world.now_s + STEP_S)
            if (talkers := self._count_talkers()) and STARTED_AT + self.world.now_s < self._sound_ends_s:
                self.promises.talkers_at_s[self.world.now_s] = talkers
            self.promises.require(self.world.now_s < give_up_at_s, "progress", f"no {what} by {give_up_at_s:.0f} s")

    def _count_talkers(self) -> int:
        """As many as a living node's plan names. One that is cut off may go on naming those who have left."""
        planned = max((self._planned.get(node, 0) for node in self._nodes if node in self.world.processes), default=0)
        present = sum(it.arrives_s <= self.world.now_s < it.leaves_s for it in self._schedule.cast)
        return min(planned, max(present, 1))

    def _make_station(self, boot: Boot) -> Station:
        self._planned.pop(boot.me, None)
        if boot.me < GATEWAY_ID:
            settings = NodeSettings(heads=self._schedule.heads)
            self._nodes[boot.me] = Node(boot.me, boot.key, boot.random, settings, boot.files, boot.hardware)
            return self._nodes[boot.me]
        standby = self._schedule.standby_gateway
        machine = Gateways(boot, self.world, self.archive.memory, self._client, self.promises.see_told, standby)
        self._machines[boot.me] = machine
        machine.close(self._sound_ends_s)
        return machine

    def _watch(self, station: int, effect: Effect) -> None:
        moment: Moment | None = None
        match effect:
            case Note("plan", fields):
                self.promises.see_groups(cast(int, fields["epoch"]), cast(dict[str, list[int]], fields["groups"]))
                self._planned[station] = len(cast(dict[str, list[int]], fields["groups"]))
                moment = "plan"
            case Note("takeover"):
                rivals = [rival for rival in self._rivals if rival.leads]
                self._damage.see_new_gateway(is_rival=bool(rivals))
                for rival in rivals:
                    self._damage.see_rival_lead(self._rivals.pop(rival))
                    self._freezes.pop(rival, None)
                if not rivals:  # only then are the freeze and the rival two faults, which strike two leaders
                    self._damage.gateway_faults += self._freezes.values()
                    self._freezes.clear()
                self._note(f"gateway {station} leads")
            case Note("twin", fields):
                self.promises.counts.update(takeovers_by_a_twin=1)
                self._note(f"it was the twin, and the leader was {fields['cause']}")
            case Note("clock", fields) if station >= GATEWAY_ID:
                self._damage.see_clock(cast(float, fields["room_s"]) - cast(float, fields["local_s"]))
            case Append() if station < GATEWAY_ID:
                moment = "sync"
            case Send(Topic.REPLICATION):
                moment = "replication"
            case Send(Topic.NEWS) if station >= GATEWAY_ID and self._machines[station].has_candidate:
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
            self.strike(fault)
        else:
            self._inject_lab_fault(fault, scheduled.for_s)
            self._calm_from_s = max(self._calm_from_s, self.world.now_s + scheduled.for_s)

    def strike(self, fault: Fault) -> None:
        on_archive = fault.target == "archive" and fault.do != "radio"
        faults = self.archive.faults if on_archive else self.world.faults
        strike = faults.aim(fault, self.world.now_s)
        details = {"kill": fault.disk, "partition": "one way" * fault.one_way, "radio": fault.radio_changes}
        length = f"{fault.for_s:.2f} s" if fault.for_s else "good"
        self._note(f"{fault.do} {fault.target} {list(strike.victims)} {details.get(fault.do, '')} for {length}")
        with self._damage.striking(strike):
            faults.begin(strike)
        if strike.until_s is not None:
            self.world.at(strike.until_s, partial(faults.end, strike))
        elif not on_archive:
            self._fast.difference_update(strike.victims)
        self._longest_s = max(self._longest_s, fault.for_s or 0)
        if on_archive:
            self._archive_calm_from_s = max(self._archive_calm_from_s, strike.until_s or strike.at_s)
        else:
            self._calm_from_s = max(self._calm_from_s, strike.until_s or strike.at_s)

    def _inject_lab_fault(self, kind: LabFault, for_s: float) -> None:
        world, until_s = self.world, self.world.now_s + for_s
        if kind in ("rival", "rival while frozen"):
            injected = self._start_rival(kind == "rival while frozen", until_s)
        elif kind == "archive rot":
            injected = self._rot_the_archive()
        elif kind == "lost writes":
            injected = self._lose_writes(for_s)
        elif kind == "liar":
            self._damage.liars.add(liar := self._random.choice(sorted(self._nodes)))
            world.at(until_s, make_lie(self._nodes[liar].link, self._random))
            injected = f"node {liar}"
        else:
            injected = self._spoil_a_disk(kind, until_s)
        if injected:
            self._note(f"{kind}: {injected}, for {for_s:.2f} s")

    def _start_rival(self, frozen: bool, until_s: float) -> str | None:
        seat = self.world.faults.observer.gateway
        if seat not in self.world.processes:
            return None
        if frozen:
            self._leader.freeze(True)
            self.world.at(until_s, partial(self._leader.freeze, False))
        rival = self._leader.start_another().core
        self._rivals[rival] = self._damage.see_rival(until_s)
        if frozen and self._schedule.standby_gateway:
            self._freezes[rival] = Span(self.world.now_s, until_s)
        return f"beside gateway {seat}"

    def _rot_the_archive(self) -> str | None:
        """One server's copy of one segment: half the time its newest."""
        index = self._random.randrange(len(self.archive.memory.servers))
        if not (segments := self.archive.memory.servers[index].segments(ROOM)):
            return None
        label = self._random.choice((segments[-1], self._random.choice(segments))).label
        with self._damage.harming_servers([index]):
            self.archive.memory.servers[index].rot(ROOM, label.name)
        return f"the segment of {label.earliest - STARTED_AT:.2f} s on server {index}"

    def _lose_writes(self, last_s: float) -> str:
        """Servers reboot at once, and their disks turn out to have lied about their last syncs."""
        servers = sorted(self._random.sample(range(len(self.archive.memory.servers)), self._random.randint(1, 3)))
        with self._damage.harming_servers(servers):
            for index in servers:
                self.archive.memory.servers[index].lose_power("old", last_s)
        return f"servers {servers}"

    def _spoil_a_disk(self, kind: LabFault, until_s: float) -> str:
        world = self.world
        station = self._random.choice([station for station, disk in world.disks.items() if disk.files] or [0])
        disk = world.disks[station]
        if kind == "flipped bits":
            with self._damage.harming_disks([station]):
                for _ in range(50):
                    disk.flip_bit()
        elif kind == "full disk":
            disk.capacity_bytes = sum(map(len, disk.files.values())) + self._random.randrange(2000)
            world.at(until_s, partial(setattr, disk, "capacity_bytes", math.inf))
        else:
            world.at(until_s, partial(setattr, disk, "mean_sync_s", min(disk.mean_sync_s, 0.002)))
            disk.mean_sync_s = 1.0
        return f"station {station}"


def play(schedule: Schedule) -> Verdict:
    """A room with a standby is played again without the proxy's word, which may not reach it. It then has no twin."""
    verdict = Trial(schedule).run()
    if verdict.broken or not schedule.standby_gateway:
        return verdict
    untold = Trial(schedule, tells_the_standby=False).run()
    return untold if untold.broken else verdict
