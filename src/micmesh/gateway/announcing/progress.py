"""Works out how far a leader has come: each stream's frontier, and the sound that nodes must still keep for it."""

import math
from collections.abc import Collection, Iterable
from itertools import accumulate

import msgspec
from msgspec.structs import replace

from micmesh.dsp.codec.framing import frame_start_s
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover.closed_streams import ClosedStreams
from micmesh.gateway.failover.inheritance import Inheritance
from micmesh.gateway.failover.rival import NODES_COUNT_S
from micmesh.gateway.playout.stream import StreamPlayout
from micmesh.gateway.playout.streams import Streams
from micmesh.gateway.publisher import Publisher
from micmesh.gateway.record.reckoning import first_of
from micmesh.gateway.record.reconciler import Reconciler
from micmesh.gateway.replication.room_track.track import RoomTrack
from micmesh.gateway.terms import Names
from micmesh.orders.facts import FIRST, LAST, Spans
from micmesh.orders.spans import Moment, Moments
from micmesh.protocol.messages import Frontier, Progress
from micmesh.protocol.parts import PART_BYTES
from micmesh.protocol.plan import EARLIEST_SLOT
from micmesh.web.status import Stranded

_JOINED_SLOTS = 16  # unsaved spans that are no further apart are reported as one
_FRONTIERS_BYTES = 1055  # what an announcement's first datagram has room for


class ProgressTracker:
    def __init__(
        self,
        context: GatewayContext,
        names: Names,
        streams: Streams,
        closed: ClosedStreams,
        publisher: Publisher,
        inheritance: Inheritance,
        record: Reconciler,
        track: RoomTrack,
    ) -> None:
        self._context = context
        self._names = names
        self._streams = streams
        self._closed = closed
        self._publisher = publisher
        self._inheritance = inheritance
        self._record = record
        self._track = track
        self._last = Progress()  # that was announced
        self._needed = Moments()  # as of then, the slots that streams and the room track had yet to save
        self._stranded: dict[StreamPlayout, Moment] = {}  # as of then, with their slots
        self._rest_needed_from_slot = 0  # as in that `Progress`, without those

    @property
    def unsaved(self) -> Spans:
        """See `recent.Saving`."""
        if not self.owed_from:
            return ((FIRST, LAST),)
        slots = Moments([*self._needed, *self._record.unsaved(self._streams.playouts)], _JOINED_SLOTS)
        return tuple((self._date(first), self._date(stop) if stop < math.inf else LAST) for first, stop in slots)

    @property
    def owed_from(self) -> float:
        """See `recent.Saving`."""
        return self._owed_from(self._last.needed_from_slot, self._streams.playouts)

    @property
    def stranded(self) -> Stranded | None:
        rest = (it for it in self._streams.playouts if it not in self._stranded)
        if not (self._stranded and (rest_owed_from := self._owed_from(self._rest_needed_from_slot, rest))):
            return None
        spans = tuple((self._date(first), self._date(stop)) for first, stop in Moments(self._stranded.values()))
        return Stranded(spans, rest_owed_from, tuple(sorted({it.plan_id for it in self._stranded})))

    def _owed_from(self, needed_from_slot: int, playouts: Iterable[StreamPlayout]) -> float:
        time = self._context.time
        is_known = needed_from_slot and time.locked and self._last.time_base == time.time_base
        slot = min(needed_from_slot, self._record.unsearchable_from(playouts))
        return self._date(slot) if is_known and slot > EARLIEST_SLOT else 0.0

    def _date(self, slot: float) -> float:
        return float(self._context.time.local_s(frame_start_s(int(slot))))

    def make_known(self, playout: StreamPlayout) -> None:
        """Has the stream announced from now on, and the one that it takes over closed."""
        if isinstance(playout.earlier, Frontier) and not playout.is_announced:
            self._closed.add(replace(playout.earlier, stop_slot=None, successor=playout.stream))
        playout.is_announced = True

    def update(self, now_s: float) -> Progress:
        """Returns the progress to announce now."""
        context, owed = self._context, self._streams.owed.frontiers
        vital, told = [*self._open_frontiers(now_s), *self._closed.untold], self._closed.told
        told = [*told, *self._closed.resting(self._streams.resting)]
        frontiers = [*vital, *told]
        playouts = self._streams.playouts
        self._stranded = {it: (it.published.slot, it.hole.stop) for it in playouts if it.is_stranded}
        if self._stranded:
            rest = [playout for playout in playouts if not playout.is_stranded]
            self._rest_needed_from_slot = _first_needed(self._needed_slots(frontiers, rest))
        self._needed = self._needed_slots(frontiers, playouts)
        self._last = Progress(
            at=float(now_s),
            time_base=context.time.time_base,
            frontiers=(*vital, *_filling(told, [*vital, *owed])),
            needed_from_slot=_first_needed(self._needed),
            nodes=sum(context.received.reaches(node, now_s, NODES_COUNT_S) for node in context.received.heard_at_s),
            epoch=self._names.last_epoch,
            plan_epoch=plan.epoch if (plan := context.plans.newest) else 0,
            owed=tuple(owed),
            room_s=float(context.time.room_s(now_s)) if context.time.locked else None,
            unbegun_from_slot=max(self._streams.unannounced_from, 0),
            settled_before_slot=self._record.settled_before_slot,
            to_write=self._record.to_write,
        )
        return self._last

    def _needed_slots(self, frontiers: list[Frontier], playouts: Collection[StreamPlayout]) -> Moments:
        """Returns the slots that the room track, those streams, or any that is yet to open, has still to save.

        A frontier's `archived` is the writer's own count, so an erased frame is never waited for.
        """
        if self._inheritance.may_find_more:
            return Moments([(0, math.inf)])
        first_slot_from = self._context.listening.first_slot_from
        needed: list[Moment] = [(self._streams.now_slot, math.inf)]
        needed.append((first_slot_from(self._streams.kept_for(())), math.inf))
        for frontier in frontiers:
            if frontier.archived < frontier.seq or frontier.is_open:
                needed.append((frontier.slot - (frontier.seq - frontier.archived), math.inf))
        for playout in playouts:
            stop_slot = math.inf if playout.stop_slot is None else playout.stop_slot
            if playout.is_unknown or playout.owed:
                first_slot = playout.published.slot if playout.owed else first_slot_from(playout.published.slot)
                needed.append((first_slot, max(stop_slot, first_slot + 1)))
        return self._track.unsaved | needed

    def _open_frontiers(self, now_s: float) -> list[Frontier]:
        """A stream is announced once it has a frame to publish. Until then, the one that it takes over stays open."""
        frontiers = []
        for playout in self._streams.playouts:
            if playout.chosen:
                self.make_known(playout)
            if playout.is_announced:
                frontiers.append(self._publisher.frontier(playout, now_s))
            elif isinstance(playout.earlier, Frontier):
                frontiers.append(replace(playout.earlier, stop_slot=playout.stop_slot))
        return frontiers


def _first_needed(slots: Moments) -> int:
    """Returns `Progress.needed_from_slot`, which is 0 if any sound may be needed."""
    return int(max(first_of(slots), 0))


def _filling(told: list[Frontier], vital: list[Frontier]) -> list[Frontier]:
    """Those that fit into the last datagram. Keepers offer the rest, and each further datagram may be lost in a jam."""
    spare_bytes = (_FRONTIERS_BYTES - len(msgspec.msgpack.encode(vital))) % PART_BYTES
    sizes = accumulate(len(msgspec.msgpack.encode(frontier)) for frontier in told)
    return told[: sum(size <= spare_bytes for size in sizes)]
