"""What the faults destroyed, found by looking at each disk before and after. Nothing else excuses a missing frame.

docs/reference/measures.md states the rules. The explorer sees more than `micmesh check` can, so a gateway's
disk counts too.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from micmesh.archive.segment import Segment, page_of
from micmesh.events import Frame
from micmesh.lab.emulation.faults import InjectedFault
from micmesh.lab.emulation.memory_archive import MemoryArchive, MemoryServer
from micmesh.lab.simulator.world import STARTED_AT, World
from micmesh.protocol import wal_records
from micmesh.protocol.plan import GATEWAY_ID

_UNKEPT_S = 1.0  # a frame may go this long without two keepers
_BOOT_S = 2.0  # after a fault, until a gateway that it struck has been replaced
_LOOKED_S = 3.0  # for a gateway to read a server that has come back
_TIME_STEP_S = 0.2
_KEEPER_S = 2.0  # a node that synced a frame this recently is a keeper
_CUT_OFF_LOSS = 0.9
_REFILLED_S = 150.0  # keepers hold a frame at least this long after it is saved
_AUDIO_KEPT_S = 2400.0  # by a node, for a gateway that cannot ask for it


@dataclass
class Span:
    """In true seconds."""

    from_s: float
    until_s: float
    is_pending: bool = False  # the gateway that it started has yet to lead


class Damage:
    """Frames go by their digests."""

    def __init__(self, world: World, archive: MemoryArchive, room: str, microphones: range) -> None:
        self.gateway_faults: list[Span] = []
        self.unarchived: dict[str, Frame] = {}  # faults took these from every server that had them
        self._unarchived_s: dict[str, float] = {}
        self.liars: set[int] = set()
        self.calm_from_s = 0.0  # the end of the last fault
        self._world = world
        self._archive = archive
        self._room = room
        self._microphones = microphones  # the nodes that have one
        self._synced_by = defaultdict[str, set[int]](set)
        self._held_by = defaultdict[int, set[str]](set)  # what each station has synced, and no fault has taken
        self._synced_s: dict[int, float] = {}
        self._restart = Span(math.inf, math.inf)  # the last kill of a gateway that comes back to lead
        self._has_led_blind = False  # an archive server has been away since the last gateway came to lead
        self._gone: set[int] = set()  # dead or cut off for good
        self._exposed: list[Span] = []  # in which a frame may be emitted that never has two keepers
        self._clock_offset_s = self._time_stepped_s = -math.inf
        self._gateway_changed_s = self._led_s = self._archive_harmed_s = -math.inf

    def see_sync(self, station: int, data: bytes) -> None:
        for digest in _digests(data):
            self._synced_by[digest].add(station)
            self._held_by[station].add(digest)
            self._synced_s[station] = self._world.now_s

    def see_new_gateway(self, is_rival: bool) -> None:
        """A gateway that was killed, and comes back to lead after another has, is that one's rival."""
        if self._restart.is_pending and not is_rival:
            self._restart.is_pending = False
            if self._led_s > self._restart.from_s:
                self.see_rival_lead(self._restart)
        self._gateway_changed_s = self._led_s = self._world.now_s
        self._has_led_blind = not all(server.answers for server in self._archive.servers)

    def see_rival(self, until_s: float) -> Span:
        self.gateway_faults.append(span := Span(self._world.now_s, until_s, is_pending=True))
        self._depose(span.from_s)
        return span

    def see_rival_lead(self, span: Span) -> None:
        """A rival strikes the leader when it takes over, however long after its start that is."""
        span.until_s, span.is_pending = max(span.until_s, now_s := self._world.now_s), False
        self._depose(now_s)

    def see_clock(self, offset_s: float) -> None:
        """Of room time against a gateway's clock."""
        if abs(offset_s - self._clock_offset_s) > _TIME_STEP_S:
            self._time_stepped_s = self._world.now_s
        self._clock_offset_s = offset_s

    @contextmanager
    def striking(self, strike: InjectedFault) -> Iterator[None]:
        """Goes round the beginning of a fault."""
        fault, span = strike.fault, Span(strike.at_s, strike.until_s or math.inf)
        destroys = fault.do == "kill" and fault.disk != "kept"
        if strike.room is None:
            with self.harming_servers(strike.victims if destroys else ()):
                yield
            return
        on_gateway = any(victim >= GATEWAY_ID for victim in strike.victims)
        with self.harming_disks(strike.victims if destroys or (on_gateway and fault.do == "kill") else ()):
            yield
        self._gone |= {*strike.victims} if strike.until_s is None else set()
        if on_gateway or (fault.loss or 0) >= _CUT_OFF_LOSS:
            self.gateway_faults.append(span)
        out = self._out_of_action()
        keepers = {
            node for node, at_s in self._synced_s.items() if node < GATEWAY_ID and at_s > span.from_s - _KEEPER_S
        }
        if on_gateway and fault.do == "kill":
            self._gateway_changed_s = span.from_s
            if GATEWAY_ID + 1 not in self._world.disks:  # with a standby, it would come back to stand by
                self._restart, span.is_pending = span, True
        if on_gateway or fault.do == "radio" or (keepers.intersection(strike.victims) and len(keepers - out) < 2):
            self._exposed.append(Span(span.from_s - _UNKEPT_S, span.from_s))

    @contextmanager
    def harming_disks(self, stations: Iterable[int]) -> Iterator[None]:
        """A keeper answers for a frame that it had thrown away before the fault. A gateway need keep none."""
        before = {it: self._on_disk(it) if it < GATEWAY_ID else set(self._held_by[it]) for it in stations}
        yield
        for station, digests in before.items():
            self._held_by[station] -= digests - self._on_disk(station)

    @contextmanager
    def harming_servers(self, servers: Iterable[int]) -> Iterator[None]:
        before, steady_since = self._segments(servers), STARTED_AT + self._world.now_s - _LOOKED_S
        self._has_led_blind &= any(server.answers_from_s > steady_since for server in self._archive.servers)
        yield
        if before:
            self._archive_harmed_s = self._world.now_s
            left = self._segments(range(len(self._archive.servers)))
            lost = (event for name in before.keys() - left.keys() for _, event in before[name].contents().records)
            self.unarchived |= (frames := {event.digest: event for event in lost if isinstance(event, Frame)})
            self._unarchived_s |= dict.fromkeys(frames, self._world.now_s)

    def synced_by(self, digest: str) -> set[int]:
        return {station for station in self._synced_by.get(digest, ()) if station < GATEWAY_ID}

    def servers_with(self, frame: Frame, servers: Iterable[MemoryServer] | None = None) -> int:
        return sum(
            any(
                run.stream == frame.stream and run.first <= frame.seq <= run.last
                for segment in server.segments(self._room, page_of(frame.captured_at))
                for run in segment.label.settled
            )
            for server in (self._archive.servers if servers is None else servers)
        )

    def harmed_the_archive_since(self, unix_s: float) -> bool:
        return self._archive_harmed_s >= unix_s - STARTED_AT

    def excuses_unsaved(self, frame: Frame) -> bool:
        """Whether the archive may lack a frame that a client got, and that was never called saved."""
        emitted_s = frame.emitted_at - STARTED_AT
        if self._gateway_changed_s < emitted_s - 1e-6 or self._holders(frame):
            return False
        was_unkept = any(it.from_s <= emitted_s <= it.until_s + 1e-6 for it in self._exposed)
        was_struck = any(emitted_s < it.until_s + _BOOT_S for it in self.gateway_faults)
        return was_struck and (was_unkept or len(self.synced_by(frame.digest)) >= 2)

    def excuses_saved(self, frame: Frame, saved_s: float) -> bool:
        """Whether faults took a saved frame from every server, and from its keepers too unless their time was up."""
        keepers = {station for station in self._holders(frame) if station < GATEWAY_ID}
        return frame.digest in self.unarchived and (not keepers or self.calm_from_s > saved_s + _REFILLED_S)

    def surely_recorded(self, true_s: float) -> bool:
        """Some honest node has been neither killed since a little before then, nor frozen at the time."""
        spoiled = {victim for it in self._world.faults.struck if _may_lack(it, true_s) for victim in it.victims}
        return not (spoiled | self.liars).issuperset(self._microphones)

    def could_be_fetched(self, true_s: float) -> bool:
        """Whether such a node still had that moment when the faults were over."""
        return self.surely_recorded(true_s) and self.calm_from_s - true_s < _AUDIO_KEPT_S

    def is_forgotten(self, frame: Frame, taken_over_s: float) -> bool:
        """Whether the gateway that knew of a frame went with it, and the last one has not been told of it."""
        lost_s = self._unarchived_s.get(frame.digest, math.inf)
        was_unseen = self._has_led_blind and frame.emitted_at - STARTED_AT < self._led_s
        return taken_over_s < self._led_s and (lost_s <= self._led_s or was_unseen)

    def struck_every_node_since(self, true_s: float) -> bool:
        faults = (it for it in self._world.faults.struck if (it.until_s or math.inf) > true_s)
        return self.liars.union(*(it.victims for it in faults)).issuperset(self._microphones)

    def kept_time_since(self, true_s: float) -> bool:
        return self._time_stepped_s < true_s

    def _depose(self, at_s: float) -> None:
        """A rival ends a leader when that one hears of it, which is within a second."""
        self._exposed.append(Span(at_s - _UNKEPT_S, at_s + _UNKEPT_S))

    def _holders(self, frame: Frame) -> set[int]:
        stations = self._synced_by.get(frame.digest, set()) - self._gone
        return {station for station in stations if frame.digest in self._held_by[station]}

    def _out_of_action(self) -> set[int]:
        in_force = (it for it in self._world.faults.struck if (it.until_s or math.inf) > self._world.now_s)
        return {victim for it in in_force for victim in it.victims if victim < GATEWAY_ID}

    def _on_disk(self, station: int) -> set[str]:
        files = self._world.disks[station].files.values()
        return {digest for data in files for digest in _digests(self._world.keys.read_disk(station, bytes(data)))}

    def _segments(self, servers: Iterable[int]) -> dict[bytes, Segment]:
        return {it.label.name: it for server in servers for it in self._archive.servers[server].segments(self._room)}


def _digests(data: bytes) -> Iterator[str]:
    return (record.digest.hex() for record in wal_records.parse(data))


def _may_lack(strike: InjectedFault, true_s: float) -> bool:
    """Whether a fault's victims may be unable to give the gateway their recording of that moment."""
    until_s = (strike.until_s or math.inf) + 0.2
    if true_s >= until_s or strike.fault.do == "radio":
        return False
    was_frozen = strike.fault.do == "pause" and strike.at_s < true_s + 0.3
    return strike.fault.do == "kill" or was_frozen or until_s - strike.at_s > _AUDIO_KEPT_S
