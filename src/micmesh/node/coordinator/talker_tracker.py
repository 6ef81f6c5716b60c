"""The coordinator's survey of its room: who is talking, which nodes hear each talker best, and which are broken."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.tracking.coherence import CoherenceMatrix, embed
from micmesh.dsp.tracking.health import Health
from micmesh.dsp.tracking.sketch import SKETCH_BYTES, Sketched, unpack
from micmesh.dsp.tracking.snapshot import Snapshot, sign
from micmesh.dsp.tracking.source import Source
from micmesh.dsp.tracking.tracker import Doubt, Tracker

REFRESH_SLOTS = 8
MOST_TALKERS = 12
FAREWELL_SLOTS = round(15 * 60 / SLOT_S)  # a talker who is silent this long has left
_MOST_DOUBTS = 24  # so that a heartbeat fits its datagram
_HELD_SLOTS = 8 * REFRESH_SLOTS


class Talker(NamedTuple):
    ranking: tuple[int, ...]  # healthy nodes, best first. Whether they are alive is not the survey's to say.
    scores: Mapping[int, float]  # by node, in dB; only their differences mean anything
    last_heard_slot: int


class TalkerTracker:
    def __init__(self, new_stream: Callable[[], int]) -> None:
        self.talkers: Mapping[int, Talker] = {}
        self.faulty: frozenset[int] = frozenset()
        self.doubts: tuple[Doubt, ...] = ()
        self.moved: frozenset[int] = frozenset()  # the streams whose talkers the last refresh found somewhere else
        self._columns: dict[int, int] = {}  # each node's place in every array
        self._width = 0
        self._waiting: dict[int, dict[int, bytes]] = {}  # by slot, then node
        self._health, self._nearness, self._tracker = Health(), CoherenceMatrix(), Tracker(new_stream)

    def add(self, node: int, slot: int, sketch: bytes) -> None:
        if len(sketch) != SKETCH_BYTES:
            return
        self._columns.setdefault(node, len(self._columns))
        self._waiting.setdefault(slot, {})[node] = sketch
        if len(self._waiting) > _HELD_SLOTS:
            del self._waiting[next(iter(self._waiting))]

    def refresh(self, until_slot: int) -> None:
        """Surveys the `REFRESH_SLOTS` slots before `until_slot`, whose sketches should have arrived by now."""
        self._widen()
        sketched = self._take(range(until_slot - REFRESH_SLOTS, until_slot))
        if not self._columns:
            return
        self._health.hear(sketched)
        faulty = self._health.faulty
        self.faulty = frozenset(node for node, column in self._columns.items() if faulty[column])
        sketched.phasors[:, :, faulty], sketched.levels_db[:, faulty] = 0, np.nan
        self._nearness.hear(sketched.phasors)
        earlier = self._tracker.doubts  # they outlast a pause, and the making of the plan that settles them
        self._tracker.hear(sketched, self._health.floors_db, until_slot)
        self.doubts = tuple(dict.fromkeys([*self._tracker.doubts, *earlier]))[:_MOST_DOUBTS]
        self.moved = frozenset(self._tracker.moved)
        self._let_go(until_slot)
        self._publish()

    def signature(self, stream: int) -> bytes:
        """All that another survey needs to know this stream's talker again."""
        return sign(self._tracker.talkers[stream], list(self._columns))

    def adopt(self, stream: int, signature: bytes, slot: int) -> None:
        """Learns a talker from another survey, as if last heard at `slot`. A stream already known is left as it is."""
        if stream in self._tracker.talkers or not (read := Snapshot.read(signature)):
            return
        columns = [self._columns.setdefault(node, len(self._columns)) for node in read.nodes]
        self._widen()
        self._tracker.talkers[stream] = read.source(columns, self._width, slot)
        self._publish()

    def forget(self, stream: int) -> None:
        self._tracker.talkers.pop(stream, None)
        self._publish()

    def coherence(self) -> tuple[tuple[int, ...], Floats]:
        """The nodes, and the coherence of each with each over the last minute or so."""
        return tuple(self._columns)[: self._width], self._nearness.coherence()

    def layout(self) -> Mapping[int, tuple[float, float]]:
        """A rough map of the healthy nodes, within -1 to 1 each way."""
        nodes, coherence = self.coherence()
        shown = [column for column, node in enumerate(nodes) if node not in self.faulty]
        places = embed(coherence[np.ix_(shown, shown)])
        return {nodes[column]: (float(x), float(y)) for column, (x, y) in zip(shown, places, strict=True)}

    def _widen(self) -> None:
        if len(self._columns) > self._width:
            self._width = len(self._columns)
            self._health.widen(self._width)
            self._nearness.widen(self._width)
            self._tracker.widen(self._width)

    def _take(self, slots: range) -> Sketched:
        sketches = np.zeros((len(slots), self._width, SKETCH_BYTES), np.uint8)
        present = np.zeros(sketches.shape[:2], bool)
        for row, slot in enumerate(slots):
            arrived = self._waiting.get(slot, {})
            columns = [self._columns[node] for node in arrived]
            sketches[row, columns] = np.frombuffer(b"".join(arrived.values()), np.uint8).reshape(-1, SKETCH_BYTES)
            present[row, columns] = True
        self._waiting = {
            slot: arrived for slot, arrived in self._waiting.items() if 0 <= slot - slots.stop < _HELD_SLOTS
        }
        return unpack(sketches, present)

    def _let_go(self, slot: int) -> None:
        talkers = self._tracker.talkers
        latest_first = sorted(talkers, key=lambda stream: -talkers[stream].last_heard_slot)
        for place, stream in enumerate(latest_first):
            if place >= MOST_TALKERS or slot - talkers[stream].last_heard_slot > FAREWELL_SLOTS:
                del talkers[stream]

    def _publish(self) -> None:
        self.talkers = {stream: self._describe(source) for stream, source in self._tracker.talkers.items()}

    def _describe(self, source: Source) -> Talker:
        by_node = zip(self._columns, source.scores_db.tolist(), strict=False)
        scores = {node: score_db for node, score_db in by_node if node not in self.faulty}
        return Talker(tuple(sorted(scores, key=lambda node: -scores[node])), scores, source.last_heard_slot)
