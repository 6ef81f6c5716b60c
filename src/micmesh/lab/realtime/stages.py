"""Where faults meet processes: a room's stations, the archive's servers and the proxies that are on this machine."""

import hmac
import os
import shutil
import socket
import sys
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

from micmesh.lab.emulation.channel import Conditions
from micmesh.lab.emulation.faults import ARCHIVE_SERVERS, OLD_DISK_S, PROXIES, ActiveFaults, DiskFate
from micmesh.lab.realtime.placement import Placement
from micmesh.lab.realtime.programs import RoomPrograms, Site, run_command, run_proxy
from micmesh.lab.realtime.supervisor import Role, Supervisor
from micmesh.lab.realtime.wire import Imposed, Port, RelayContact
from micmesh.lab.scenario import Room, Scenario
from micmesh.protocol.plan import GATEWAY_ID


class ProcessStage(ABC):
    """Victims that are on other machines are those machines' to strike, and are passed over here."""

    def __init__(
        self,
        supervisor: Supervisor,
        scenario: Scenario,
        room: str | None,
        size: int,
        roles: dict[int, Role],
        disks: Path,
    ) -> None:
        self.room = room
        self.roles = roles
        radio = scenario.radio_in(next((each for each in scenario.rooms if each.name == room), None))
        self.faults = ActiveFaults(scenario.seed, room, size, radio, self)
        self._supervisor = supervisor
        self._disks = disks
        self._copies: list[Path] = []  # for the faults to come, oldest first

    def victims_in(self, role: Role) -> list[int]:
        return [victim for victim, its_role in self.roles.items() if its_role == role]

    def start(self, victim: int) -> None:
        if victim in self.roles:
            self._supervisor.start(self.roles[victim], partial(self._program, victim, self._disk_of(victim)))

    def terminate(self, victim: int) -> None:
        if victim in self.roles:
            self._supervisor.terminate(self.roles[victim])

    def send_sigkill(self, victims: Sequence[int]) -> None:
        self._supervisor.send_sigkill([self.roles[victim] for victim in victims if victim in self.roles])

    def kill(self, victim: int, disk: DiskFate) -> None:
        if victim not in self.roles:
            return
        self._supervisor.kill(self.roles[victim])
        if disk != "kept":
            shutil.rmtree(self._disk_of(victim), ignore_errors=True)
        if disk == "old" and self._copies:
            _copy_live(self._copies[0] / str(victim), self._disk_of(victim))

    def set_paused(self, victim: int, paused: bool) -> None:
        if victim in self.roles:
            self._supervisor.set_paused(self.roles[victim], paused)

    def copy_disks(self, strikes_at_s: float) -> Path:
        """Nobody knows yet whom a fault will strike, so all are copied, `OLD_DISK_S` before it."""
        copy = self._disks.with_name(f"{self._disks.name}.at-{strikes_at_s - OLD_DISK_S:.1f}-s")
        _copy_live(self._disks, copy)
        self._copies.append(copy)
        return copy

    def discard(self, copy: Path) -> None:
        self._copies.remove(copy)
        shutil.rmtree(copy, ignore_errors=True)

    def _disk_of(self, victim: int) -> Path:
        return self._disks / str(victim)

    @abstractmethod
    def impose(self, conditions: Conditions) -> None: ...

    @abstractmethod
    def _program(self, victim: int, disk: Path) -> Callable[[], object]: ...


class RoomStage(ProcessStage):
    def __init__(self, supervisor: Supervisor, site: Site, room: Room, secret: bytes) -> None:
        placement = site.placement
        self._is_home = placement.home(room.name) == placement.me
        roles = {node: Role("node", room.name, node) for node in placement.nodes_on(placement.me, room)}
        seats = [seat for seat, host in enumerate(placement.gateways_of(room.name)) if host == placement.me]
        roles = {GATEWAY_ID + seat: Role("gateway", room.name, seat or None) for seat in seats} | roles
        super().__init__(supervisor, site.job.scenario, room.name, room.nodes, roles, site.disks / "rooms" / room.name)

        def derived(purpose: str) -> bytes:
            return hmac.digest(secret, f"{purpose} {room.name} {site.time.started_at}".encode(), "sha256")

        host, port = placement.room_address(room.name)
        relay = RelayContact((socket.gethostbyname(host), port), placement.here.listen_host, derived("mark")[:8])
        self._programs = RoomPrograms(site, room, derived("key"), relay)
        self._port = Port(relay, buffer_bytes=0)
        self._conditions = Conditions(site.job.scenario.radio_in(room))
        self._lives: Counter[int] = Counter()
        self._first_life = 1000 * max(0, int(site.time.now_s()))  # a machine that rejoins must not repeat a clock

    def start_bridge(self) -> None:
        if self._is_home and self._programs.room.has_phones:
            self._supervisor.start(Role("bridge", self.room), lambda: self._programs.run_bridge)

    def tend_relay(self) -> None:
        """Called often, since a packet can be lost and a relay can crash."""
        if self._is_home:
            self._supervisor.start(Role("radio", self.room), lambda: self._programs.run_relay)
            self._port.send([Imposed(self._conditions)], self._programs.relay.address)

    def impose(self, conditions: Conditions) -> None:
        self._conditions = conditions
        self.tend_relay()

    def _program(self, victim: int, disk: Path) -> Callable[[], object]:
        if victim >= GATEWAY_ID:
            return partial(self._programs.run_gateway, victim, disk)
        self._lives[victim] += 1
        return partial(self._programs.run_node, victim, self._first_life + self._lives[victim] - 1, disk)


class ArchiveStage(ProcessStage):
    def __init__(self, supervisor: Supervisor, scenario: Scenario, placement: Placement, disks: Path) -> None:
        hosts: Sequence[int] = placement.archive_hosts
        roles = {server: Role("archive", number=server) for server, host in enumerate(hosts) if host == placement.me}
        super().__init__(supervisor, scenario, None, ARCHIVE_SERVERS, roles, disks / "archive")
        self._placement, self._hot_s = placement, scenario.archive_hot_s

    def restore(self) -> None:
        """Whatever faults are in force: the archive is read back after the run."""
        for server in self.roles:
            self.start(server)
            self.set_paused(server, False)

    def impose(self, conditions: Conditions) -> None:
        """The archive does not use the radio."""

    def _program(self, victim: int, disk: Path) -> Callable[[], object]:
        placement, rooms = self._placement, list(self._placement.hosts)
        servers = ",".join(f"{it.host}:{it.port}" for it in placement.archive)
        words = [sys.executable, "-m", "micmesh", "archive-server", str(victim), "--servers", servers, "--no-tls"]
        words += ["--rooms", ",".join(rooms), "--disk", str(disk)]
        if self._hot_s is not None:
            words += ["--hot-hours", str(self._hot_s / 3600)]
        return partial(_run_with_token, words, placement.token or "")


class ProxyStage(ProcessStage):
    def __init__(self, supervisor: Supervisor, site: Site, has_rejoined: bool) -> None:
        hosts, me = site.placement.proxy_hosts, site.placement.me
        roles = {number: Role("door", number=number or None) for number, host in enumerate(hosts) if host == me}
        super().__init__(supervisor, site.job.scenario, PROXIES, len(hosts), roles, site.job.folder)
        self._site = site
        self._first_has_started = has_rejoined

    def impose(self, conditions: Conditions) -> None:
        """Proxies do not use the radio."""

    def _disk_of(self, victim: int) -> Path:
        return self._disks / (f"proxy-{victim}" if victim else "proxy")

    def _program(self, victim: int, disk: Path) -> Callable[[], object]:
        """Only one opens the meetings, and not once it may have lost its folder: a room may have been muted since."""
        opens = victim == 0 and (not self._first_has_started or self._site.time.now_s() < 0)
        self._first_has_started |= victim == 0
        return partial(run_proxy, self._site, victim, opens)


def _run_with_token(words: Sequence[str], token: str) -> None:
    os.environ["MICMESH_ARCHIVE_TOKEN"] = token
    run_command(words)


def _copy_live(source: Path, target: Path) -> None:
    with suppress(shutil.Error, FileNotFoundError):  # files come and go meanwhile; the rest are still copied
        shutil.copytree(source, target, dirs_exist_ok=True)
