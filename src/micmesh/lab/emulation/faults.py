"""When faults strike, and what overlapping faults add up to. The virtual-time run and real processes share it."""

from collections.abc import Sequence
from typing import Any, Literal, Protocol, TypeAlias, TypeGuard

from msgspec import Struct

from micmesh.common import InputError
from micmesh.lab.emulation.channel import Conditions, Partition
from micmesh.lab.emulation.targets import RoleObserver
from micmesh.lab.runs.run_folder import Manifest
from micmesh.lab.scenario import Fault, Radio, Role, Scenario, random_for
from micmesh.protocol.plan import GATEWAY_ID

ARCHIVE_SERVERS = 3
OLD_DISK_S = 20.0
WATCHDOG_S = 1.0  # a station that crashes by itself is restarted after this long
RESTART_S = 2.0  # from a restart's SIGTERM to the new start, unless it has a `for_s`
PROXIES = "the proxies"  # stands where a room's name would, for their faults. No room's name has a space

DiskFate: TypeAlias = Literal["kept", "empty", "old"]


class InjectedFault(Struct, frozen=True):
    """One fault as it struck. Without a room, it struck the archive and its victims are servers. See `PROXIES` too."""

    fault: Fault
    at_s: float
    room: str | None
    victims: tuple[int, ...]
    stream: str | None = None
    landing_s: float = 0.0  # from `at_s` until the victims of a kill had been signalled
    exiting_s: float = 0.0  # and until they had exited

    @property
    def until_s(self) -> float | None:
        """No victim is started again before all have exited."""
        return None if self._for_s is None else self.at_s + max(self._for_s, self.exiting_s)

    @property
    def _for_s(self) -> float | None:
        return self.fault.for_s or (RESTART_S if self.fault.do == "restart" else None)

    def __str__(self) -> str:
        fault, span = self.fault, "for good" if self.until_s is None else f"for {self._for_s:g} s"
        if fault.do == "radio":
            return f"{self.room}: radio set to {fault.radio_changes} {span}"
        whom = "" if fault.target in ("gateway", "standby") else f" {list(self.victims)}"
        return f"{self.room or 'venue'}: {fault.do} {fault.target}{whom} {span}"

    def record(self, started_at: float) -> dict[str, Any]:
        """Its entry in run.json."""
        fault, room = self.fault, self.room if is_room(self.room) else None
        details: dict[str, dict[str, Any]] = {
            "kill": {"disk": fault.disk} | ({"landing_s": self.landing_s} if self.landing_s else {}),
            "partition": {"one_way": fault.one_way} | ({"with_gateway": True} if fault.splits_the_room else {}),
            "radio": fault.radio_changes,
        }
        return {
            "at": started_at + self.at_s,
            "until": None if self.until_s is None else started_at + self.until_s,
            "room": room,
            "do": fault.do,
            "target": "radio" if fault.do == "radio" else fault.target,
            "nodes": [victim for victim in self.victims if room is not None and victim < GATEWAY_ID],
            "stream": self.stream,
            **({"servers": list(self.victims)} if self.room is None else {}),
            **({"proxies": list(self.victims)} if self.room == PROXIES else {}),
            **details.get(fault.do, {}),
        }


def is_room(place: str | None) -> TypeGuard[str]:
    """Whether faults there strike a room's stations, and not the archive's servers or the proxies."""
    return place not in (None, PROXIES)


def fault_schedule(scenario: Scenario, room: str | None) -> list[tuple[float, Fault]]:
    """When each fault is due in one room, on the `PROXIES`, or with `None` on the archive, in order of time."""

    def places(fault: Fault) -> Sequence[str | None]:
        if fault.target == "archive" and fault.do != "radio":
            return [None]
        if fault.target == "proxy" and fault.do != "radio":
            return [PROXIES]
        return [struck.name for struck in scenario.rooms_struck_by(fault)]

    faults = [fault for fault in scenario.faults if room in places(fault)]
    scheduled = [(at_s, fault) for fault in faults for at_s in fault.times_s(scenario.duration_s)]
    return sorted(scheduled, key=lambda due: due[0])


class Stage(Protocol):
    """Where faults happen: a room's stations, the archive's servers or the proxies. A repeated call is harmless."""

    def terminate(self, victim: int) -> None:
        """Sends SIGTERM, and does not wait."""

    def kill(self, victim: int, disk: DiskFate) -> None: ...

    def start(self, victim: int) -> None: ...

    def set_paused(self, victim: int, paused: bool) -> None: ...

    def impose(self, conditions: Conditions) -> None: ...


class ActiveFaults:
    """The faults in force on one stage. A station comes back only when the last fault that holds it has ended."""

    def __init__(self, seed: int, room: str | None, size: int, radio: Radio, stage: Stage) -> None:
        self.observer = RoleObserver()
        self.struck: list[InjectedFault] = []
        self._random = random_for(seed, "faults", room or "")
        self._room = room
        self._size = size
        self._radio = radio
        self._stage = stage
        self._in_force: list[InjectedFault] = []

    def aim(self, fault: Fault, now_s: float) -> InjectedFault:
        if fault.do == "radio":
            return InjectedFault(fault, now_s, self._room, ())
        running = [each for each in range(self._size) if not self.is_down(each) | self._holds("pause", each)]
        victims, stream = self.observer.aim(fault, running, self._random)
        if fault.splits_the_room:
            victims.append(self.observer.gateway)
        return InjectedFault(fault, now_s, self._room, tuple(victims), stream)

    def begin(self, injected: InjectedFault) -> None:
        self.struck.append(injected)
        self._in_force.append(injected)
        for victim in injected.victims:
            if injected.fault.do == "kill":
                self._stage.kill(victim, injected.fault.disk)
            elif injected.fault.do == "restart":
                self._stage.terminate(victim)
        self._settle(injected)

    def end(self, injected: InjectedFault) -> None:
        self._in_force.remove(injected)
        if injected.fault.do == "restart":
            for victim in injected.victims:
                self._stage.kill(victim, "kept")  # as a service manager does to one that has not left by now
        self._settle(injected)

    def is_down(self, victim: int) -> bool:
        """Whether a fault in force has killed it, or told it to leave."""
        return self._holds("kill", victim) or self._holds("restart", victim)

    def revive(self, victim: int) -> None:
        """Brings a station as far back to life as the faults in force allow."""
        if not self.is_down(victim):
            self._stage.start(victim)
            # Servers and proxies do not use the radio. To their peers, one that is cut off looks paused.
            cut_off = not is_room(self._room) and self._holds("partition", victim)
            self._stage.set_paused(victim, cut_off or self._holds("pause", victim))

    def _settle(self, injected: InjectedFault) -> None:
        for victim in injected.victims:
            self.revive(victim)
        radio, partitions = self._radio, []
        for each in self._in_force:
            radio = radio.changed(each.fault.radio_changes)
            if each.fault.do == "partition":
                partitions.append(Partition(frozenset(each.victims), each.fault.one_way))
        self._stage.impose(Conditions(radio, tuple(partitions)))

    def _holds(self, do: str, victim: int) -> bool:
        return any(injected.fault.do == do and victim in injected.victims for injected in self._in_force)


class Outage(Struct, frozen=True, array_like=True):
    """A fault that struck a whole machine from outside the lab."""

    do: Literal["kill", "pause", "partition"]
    machine: int
    from_s: float  # since the rooms began to sound
    until_s: float


def outage_entries(outage: Outage, parts: Sequence[Manifest]) -> list[dict[str, Any]]:
    """For run.json: as if a scenario had struck that machine's nodes, gateways and archive servers, and no more."""
    if (manifest := next((part for part in parts if str(outage.machine) in part.machines), None)) is None:
        raise InputError(f"--fault: none of the folders is machine {outage.machine}'s")
    share = manifest.machines[str(outage.machine)]
    if not 0 <= outage.from_s < min(outage.until_s, manifest.scenario["duration_s"]):
        raise InputError(
            "--fault: FROM must be a time within the run, in seconds from its start, and UNTIL a later one"
        )
    struck: list[tuple[Role, str | None, list[int]]] = [
        *(("any", room, nodes) for room, nodes in share["nodes"].items()),
        *(("gateway", room, [GATEWAY_ID + seat for seat in seats]) for room, seats in share["gateways"].items()),
        ("archive", None, share["servers"]),
    ]
    for_s = None if outage.until_s == float("inf") else outage.until_s - outage.from_s
    faults = [
        InjectedFault(Fault(do=outage.do, target=target, for_s=for_s), outage.from_s, room, tuple(victims))
        for target, room, victims in struck
        if victims
    ]
    return [injected.record(manifest.started_at) | {"machine": outage.machine} for injected in faults]
