"""A model of a virtual machine whose host takes its processors away now and then, for rooms on virtual time.

The stations see what they would see on such a machine, and nothing else: they are woken late, a head's work takes
longer, and the kernel counts the stolen time. The radio, the disks and the client never stall, and no station queues
for a core.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from random import Random
from typing import Any, NamedTuple
from unittest.mock import patch

from micmesh.devices import hardware
from micmesh.lab.simulator import room, world
from micmesh.lab.simulator.process import SimulatedProcess
from micmesh.node.node import Node
from micmesh.protocol.plan import Plan
from micmesh.protocol.station import Effect, Input, Overslept

_OVERSLEPT_S = 0.003  # as in `devices.driver`
_LOAD_EVERY_S = 1.5  # as in `devices.hardware`


class Host(NamedTuple):
    stolen: float = 0.2  # the share of each core's time
    stall_s: float = 0.025  # the mean of an exponential distribution
    work_s: float = 0.01  # for which a head filters a slot
    cores: int = 0  # the stations on one core stall together. With 0, each has its own.
    load: float = 0.55  # the share of the machine's time that programs use while the room sheds nothing
    from_s: float = -math.inf  # between these, there are stalls
    until_s: float = math.inf
    draw: int = 0


class Core:
    def __init__(self, host: Host, random: Random, now_s: float) -> None:
        self._host = host
        self._random = random
        self._stalls = [(-math.inf, max(now_s, host.from_s))]  # the start and end of each that may still matter

    def done_at_s(self, now_s: float, work_s: float = 0.0) -> float:
        """Returns when so much work is done, if it begins now. No call has an earlier `now_s` than the last."""
        if not self._host.stolen:
            return now_s + work_s
        while len(self._stalls) > 1 and self._stalls[0][1] <= now_s:
            del self._stalls[0]
        done_s, index = now_s + work_s, 0
        while (stall := self._stall(index))[0] <= min(done_s, self._host.until_s):
            if stall[0] > -math.inf:
                done_s += max(stall[1] - max(stall[0], now_s), 0.0)
            index += 1
        return done_s

    def _stall(self, index: int) -> tuple[float, float]:
        if index == len(self._stalls):
            mean_gap_s = self._host.stall_s * (1 - self._host.stolen) / self._host.stolen
            start_s = self._stalls[-1][1] + self._random.expovariate(1 / mean_gap_s)
            self._stalls.append((start_s, start_s + self._random.expovariate(1 / self._host.stall_s)))
        return self._stalls[index]


def _cost_of(plan: Plan | None) -> float:
    """Returns a room's work against that with two heads and 24 senders, by the ladder's table of costs."""
    if plan is None or not plan.filterers:
        return 0.52
    return 0.54 + 0.01 * min(len(plan.senders), 24) + (0.22 if len(plan.filterers) > 1 else 0.0)


def _load_of(idle: float, stolen: float) -> float:
    """Returns what a node makes of those shares in the kernel's counts."""
    if not hasattr(hardware, "load_between"):  # as in 0.5.0, which the benchmark also runs
        return 1 - idle
    return hardware.load_between(hardware.ProcessorTimes(0, 0, 0), hardware.ProcessorTimes(1, idle, stolen))


class _Process(SimulatedProcess):
    """Tells its station of a late wake, as the driver does."""

    _asked_for_s = math.inf

    def gather(self) -> tuple[float, list[Input]]:
        now_s, inputs = super().gather()
        if (late_s := self._timeline.now_s - self._asked_for_s) > _OVERSLEPT_S:
            inputs.append(Overslept(late_s))
        return now_s, inputs

    def sleep(self, stepped_s: float) -> None:
        super().sleep(stepped_s)
        has_slept = self.station.wake_at_s > self.clock.local_s(self._timeline.now_s)
        self._asked_for_s = self._timer[0] if has_slept else math.inf


class _World(world.World):
    def __init__(self, host: Host, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._host = host
        self._cores: dict[int, Core] = {}
        self._filtered: dict[int, int | None] = {}  # each head's last slot
        self.at(self.now_s + _LOAD_EVERY_S, self._tell_the_load)

    def _tell_the_load(self) -> None:
        stolen = self._host.stolen if self._host.from_s < self.now_s < self._host.until_s else 0.0
        for process in self.processes.values():
            if isinstance(node := process.station, Node):
                used = self._host.load * _cost_of(node._plans.newest)
                node.standing.machine_load = _load_of(max(1 - used - stolen, 0.0), stolen)
        self.at(self.now_s + _LOAD_EVERY_S, self._tell_the_load)

    def _core_of(self, me: int) -> Core:
        number = me % self._host.cores if self._host.cores else me
        if number not in self._cores:
            self._cores[number] = Core(self._host, self._random("stalls", number, self._host.draw), self.now_s)
        return self._cores[number]

    def _step(self, me: int) -> None:
        process = self.processes[me]
        if (free_at_s := self._core_of(me).done_at_s(self.now_s)) > self.now_s + 1e-9:
            process.busy_until_s = free_at_s
            process.wake(free_at_s)
        else:
            super()._step(me)

    def _finish_step(self, me: int, process: SimulatedProcess, stepped_s: float, effects: list[Effect]) -> None:
        head = getattr(process.station, "_head", None)
        if head is None or head._pushed_slot == self._filtered.get(me):
            super()._finish_step(me, process, stepped_s, effects)
            return
        self._filtered[me] = head._pushed_slot
        process.busy_until_s = self._core_of(me).done_at_s(self.now_s, self._host.work_s)
        self.at(process.busy_until_s, partial(self._finish_slow_step, me, process, stepped_s, effects))


@contextmanager
def on_a_busy_host(host: Host) -> Iterator[None]:
    """Every `VirtualRoom` that is made meanwhile runs on that host, with all its nodes on one machine."""
    with (
        patch.object(world, "SimulatedProcess", _Process),
        patch.object(world, "hardware_of", partial(world.hardware_of, machine=1)),
        patch.object(room, "World", partial(_World, host)),
    ):
        yield
