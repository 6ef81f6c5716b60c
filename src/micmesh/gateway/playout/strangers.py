"""Speech in a jam by somebody whom no group serves. Nodes then send no sketches, but say how loud the room is.

If that talker is not found as the jam ends, their speech gets a stream of its own from the node that heard it best.
Afterwards nodes tell their levels again, for a gateway that has missed them.

A known talker explains a node's level up to that of their reference, less if that node is far from them.
A level does not say whose voice it is, so the coordinator also looks at the jam's sketches afterwards: `remarks.py`.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.grouping import BAND_DB
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Levels, Rankings, Sketches
from micmesh.protocol.messages.groups import WAS_REFERENCE
from micmesh.protocol.plan import Plan
from micmesh.protocol.send_schedule import BATCH_SLOTS
from micmesh.protocol.timing import SPOOL_S

_SPEECH_DB = 10  # over a node's noise floor
_NEARER_DB = 4  # than the known talkers explain
_SURE_SHARE = 0.75  # of what a node's rank says it loses of a talker, who may turn their head
_LEAST_BATCHES = 3  # fewer are a clatter
_LEAST_FAINT_BATCHES = 5  # if a reference was nearly as loud
_TOLD_SLOTS = round(1 / SLOT_S)  # by then every node has told of a batch
_RETOLD_SLOTS = round(2.5 / SLOT_S)  # and has told of it again, and begun on its next page
_MARGIN_SLOTS = round(2 / SLOT_S)  # a jam drops some of what nodes tell
_PAUSE_SLOTS = round(3 / SLOT_S)
_KEPT_BATCHES = round(SPOOL_S / SLOT_S / BATCH_SLOTS)
_NEAR_NODES = 2
_MOST_SPEECHES = 64


@dataclass(slots=True)
class Speech:
    node: int
    first_slot: int
    stop_slot: int
    batches: int = 0  # in which that node heard a stranger best
    clear_batches: int = 0  # and was clearly louder than every reference


class Strangers:
    def __init__(self) -> None:
        self._levels_db: dict[int, dict[int, int]] = {}  # by batch, then node
        self._last_db: dict[int, int] = {}  # of the last batch that was judged
        self._retold: dict[int, dict[int, int]] = {}  # likewise, as `Levels` has them
        self._told_by_slot = 0
        self._loudest: dict[int, tuple[int, bool]] = {}  # by batch: the node that heard a stranger, and if clearly
        self._rankings = Rankings({})
        self._judged: dict[int, None] = {}  # the last batches, each of which is judged only once

    @property
    def heard_from(self) -> float:
        """The first slot of any speech that waits for the jam to end."""
        return min(self._loudest) * BATCH_SLOTS - _MARGIN_SLOTS if len(self._loudest) >= _LEAST_BATCHES else math.inf

    def receive(self, heard: Heard, now_slot: int) -> None:
        match heard.message:
            case Sketches() as it:
                if it.level_db is not None and 0 <= now_slot - it.first_slot <= _TOLD_SLOTS:
                    self._levels_db.setdefault(it.first_slot // BATCH_SLOTS, {})[heard.sender] = it.level_db
            case Rankings() as rankings:
                self._rankings = rankings
            case Levels(first_batch, levels):
                for batch, level in enumerate(levels, first_batch):
                    if level and 0 <= now_slot // BATCH_SLOTS - batch < _KEPT_BATCHES:
                        told = self._retold.setdefault(batch, {})
                        if len(told) == 1 and heard.sender not in told:
                            self._told_by_slot = now_slot + _RETOLD_SLOTS
                        told[heard.sender] = level

    def judge(self, plan: Plan, now_slot: int) -> None:
        """Each node's batches begin at a slot of its own, so the references' are taken with their neighbours."""
        references = [group.reference for group in plan.published if group.nodes]
        for batch in sorted(it for it in self._levels_db if abs(now_slot - (it + 1) * BATCH_SLOTS) > _TOLD_SLOTS):
            levels_db = self._levels_db.pop(batch)
            around, self._last_db = (self._last_db, levels_db, self._levels_db.get(batch + 1, {})), levels_db
            self._note(batch, levels_db, {it: max(told.get(it, 0) for told in around) for it in references}, plan)

    def take(self, plan: Plan, now_slot: int) -> list[Speech]:
        """For when all who were found after the jam have their groups, which go back to its start."""
        if now_slot < self._told_by_slot:
            return []
        self._judge_the_retold(plan)
        loudest, self._loudest, speeches = self._loudest, {}, list[Speech]()
        for batch, (node, is_clear) in sorted(loudest.items()):
            slot, speech = batch * BATCH_SLOTS, next((it for it in reversed(speeches) if it.node == node), None)
            if speech is None or (slot > speech.stop_slot + _PAUSE_SLOTS and len(speeches) < _MOST_SPEECHES):
                speeches.append(speech := Speech(node, max(slot - _MARGIN_SLOTS, 0), slot))
            speech.stop_slot, speech.batches = slot + BATCH_SLOTS + _MARGIN_SLOTS, speech.batches + 1
            speech.clear_batches += is_clear
        long = (it for it in speeches if it.clear_batches >= _LEAST_BATCHES or it.batches >= _LEAST_FAINT_BATCHES)
        return [it for it in long if not _is_served(it, plan)]

    def _judge_the_retold(self, plan: Plan) -> None:
        """Only where two nodes tell, so that no single one can make up a jam."""
        retold, self._retold = self._retold, {}
        for batch, told in retold.items():
            if len(told) > 1 and batch not in self._judged:
                around = sorted(it for near in (-1, 0, 1) for it in retold.get(batch + near, {}).items())
                levels_db = {node: level & ~WAS_REFERENCE for node, level in told.items()}
                served_db = {node: level - WAS_REFERENCE for node, level in around if level & WAS_REFERENCE}
                self._note(batch, levels_db, served_db, plan)

    def _note(self, batch: int, levels_db: Mapping[int, int], served_db: Mapping[int, int], plan: Plan) -> None:
        """`served_db` has the references' levels."""
        streams = {group.reference: group.stream for group in plan.published if group.nodes}

        def is_unexplained(node: int) -> bool:
            known_db = (db - self._loss_db(streams.get(it), it, node) for it, db in served_db.items())
            return levels_db[node] >= _SPEECH_DB and all(levels_db[node] >= it + _NEARER_DB for it in known_db)

        if (node := next(filter(is_unexplained, sorted(levels_db, key=lambda it: -levels_db[it])), None)) is not None:
            self._loudest[batch] = node, levels_db[node] >= max(served_db.values(), default=0) + _NEARER_DB
        self._judged[batch] = None
        if len(self._judged) > _KEPT_BATCHES:
            del self._judged[next(iter(self._judged))]

    def _loss_db(self, stream: int | None, reference: int, node: int) -> float:
        """How much less than its reference that node surely hears of a stream's talker."""
        for (ranked, ranking), bands in zip(self._rankings.nodes.items(), self._rankings.bands, strict=False):
            if ranked == stream:
                near, far = (ranking.index(it) if it in ranking else len(ranking) for it in (reference, node))
                return _SURE_SHARE * BAND_DB * sum(near < count <= far for count in bands)
        return 0.0


def _is_served(speech: Speech, plan: Plan) -> bool:
    near = (group for group in plan.published if speech.node in group.nodes[:_NEAR_NODES])
    return any(group.born_slot <= speech.first_slot + _MARGIN_SLOTS for group in near)
