"""A proxy with no sockets: it gives orders, and exchanges them with a scripted or a simulated room's gateways."""

from collections.abc import Callable, Iterable
from itertools import count
from unittest.mock import patch

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.events import Frame
from micmesh.gateway.core import Gateway
from micmesh.lab.emulation.memory_archive import MemoryArchive, at_once
from micmesh.lab.fuzz.gateways import Gateways
from micmesh.lab.fuzz.stubbed_room import StubbedRoom
from micmesh.lab.simulator.hosting import HostedGateway
from micmesh.lab.simulator.world import STARTED_AT, World
from micmesh.orders.exchange import Peer, Reply
from micmesh.orders.facts import Erase, Forget, Listen, Note, Stop
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Ledger
from micmesh.orders.meeting import SAVED, Meeting
from micmesh.orders.takes import UNORDERED
from micmesh.orders.verdict import Verdicts
from micmesh.web.status import Telling

_EXCHANGES = 3  # one for the order, one for the clock that its floor needs, and one for that floor


class Staff:
    """Each order is told at once, unless `is_connected` is false. Its ids are the same in every run."""

    def __init__(self, steady_s: Callable[[], float], date: Callable[[], float], name: str = "staff") -> None:
        self.is_connected = True
        self.tells_date: Callable[[], float] = lambda: 2.0**40  # which is none
        self.ledger = Ledger(steady_s)
        self.giver = Giver(self.ledger, name, date)
        self._peers: dict[object, Peer] = {}
        self._ids = (f"{(sum(name.encode()) << 16) + it:08x}" for it in count())

    @property
    def meeting(self) -> Meeting:
        assert self.ledger.latest
        return self.ledger.meeting(self.ledger.latest.meeting)

    def open(self, label: str = "", retention_s: float | None = None, for_s: float | None = None) -> Listen:
        with self._fixed_ids():
            return self._told(self.giver.open(retention_s, for_s, label))

    def unmute(self) -> Listen:
        with self._fixed_ids():
            return self._told(self.giver.unmute(self.meeting))

    def mute(self) -> Stop:
        return self._told(self.giver.stop(self.meeting, closes=False))

    def close(self) -> Stop:
        return self._told(self.giver.stop(self.meeting, closes=True))

    def forget(self, *plans: int) -> Forget:
        return self._told(self.giver.forget(self.meeting, plans))

    def delete(self, meeting: str = "") -> None:
        self._told(self.giver.delete(self.ledger.meeting(meeting) if meeting else self.meeting))

    def tell(self) -> None:
        for _ in range(_EXCHANGES * self.is_connected):
            for gateway, now, answer in self._gateways():
                peer = self._peers.setdefault(gateway, Peer(self.ledger))
                (offer, receipt), live = peer.offer(), self.ledger.live
                peer.take(answer(Telling(offer, live.label if live else "", now, self.tells_date())), receipt)
                self.giver.place()
                if peer.is_in_step:
                    with self._fixed_ids():
                        self.giver.reconcile()

    def _gateways(self) -> Iterable[tuple[object, float, Callable[[Telling], Reply]]]:
        raise NotImplementedError

    def _fixed_ids(self):
        return patch("secrets.token_hex", lambda _: next(self._ids))

    def _told(self, order):
        self.tell()
        return order


class ScriptedStaff(Staff):
    """For a `ScriptedRoom`. It speaks only when it gives an order, or is asked to `tell`."""

    def __init__(self, room, name: str = "staff") -> None:
        super().__init__(lambda: room.clock(), lambda: room.clock(), name)
        self._room = room

    def _gateways(self):
        return [(self._room.orders, self._room.clock(), lambda telling: self._room.take(telling).orders)]


class SimulatedStaff(Staff):
    """For a `World`. It also tells every gateway that runs each second, as a proxy does."""

    def __init__(self, world: World, name: str = "staff") -> None:
        super().__init__(lambda: world.now_s, lambda: STARTED_AT + world.now_s, name)
        self.reaches: Callable[[int], bool] = lambda _: True  # by the gateway's station
        self._world = world
        self._tick()

    def at(self, at_s: float, order: Callable[[], object]) -> None:
        self._world.at(at_s, order)

    def _tick(self) -> None:
        self.tell()
        self._world.at(self._world.now_s + 1, self._tick)

    def _gateways(self):
        for me, process in self._world.processes.items():
            station, now = process.station, process.clock.local_s(self._world.now_s)
            hosted = [it for it in station._hosted if not it.is_frozen] if isinstance(station, Gateways) else [station]
            for it in hosted if self.reaches(me) and not process.paused else ():
                if isinstance(it, HostedGateway) and not it.core.deposed:
                    yield it.core.link.boot, now, lambda telling, it=it, me=me, now=now: self._ask(it, me, telling, now)

    def _ask(self, hosted: HostedGateway, me: int, telling: Telling, now: float) -> Reply:
        core: Gateway = hosted.core
        reply = core.orders.answer(telling, now)
        hosted.save_the_orders()
        self._world.wake(me)
        return reply


def erase(archive: MemoryArchive, room: str, start: float, stop: float, only: str = "") -> Callable[[Frame], bool]:
    """That span of every take that the archive knows, whether or not it has been saved. Says which frames it covers."""
    at_once((union := archive.open(room)).look())
    ledger = union.orders.ledger
    assert ledger.takes
    archive.order(room, *(Erase(ledger.document_for(it), it, ((start, stop),), only) for it in ledger.takes))
    return lambda frame: start - SLOT_S < frame.captured_at < stop


def erase_in(room: StubbedRoom, start: float, stop: float) -> Callable[[Frame], bool]:
    return erase(room._room.archive.memory, "stubbed", start, stop)


def listening_from_boot(room: StubbedRoom) -> SimulatedStaff:
    """As the lab's proxy does, it takes what the room already records for the first meeting's."""
    (staff := SimulatedStaff(room.world)).open(UNORDERED)
    return staff


def call_it_saved(staff: Staff) -> None:
    staff.ledger.add(Note(staff.meeting.id, SAVED + staff.meeting.listens[-1].label, 0, b""))
    staff.tell()


def no_orders() -> Verdicts:
    return Verdicts(Ledger(float))
