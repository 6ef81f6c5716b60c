"""Speech in a jam by somebody whom no group serves. Nodes then send no sketches, but say how loud the room is.

If that talker is not found as the jam ends, their speech gets a stream of its own from the node that heard it best.
"""

from dataclasses import dataclass

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Sketches
from micmesh.protocol.plan import Plan
from micmesh.protocol.send_schedule import BATCH_SLOTS

_SPEECH_DB = 10  # over a node's noise floor
_NEARER_DB = 4  # than the best of the references
_LEAST_BATCHES = 3  # fewer are a clatter
_TOLD_SLOTS = round(1 / SLOT_S)  # by then every node has told of a batch
_MARGIN_SLOTS = round(2 / SLOT_S)  # a jam drops some of what nodes tell
_PAUSE_SLOTS = round(3 / SLOT_S)
_NEAR_NODES = 2
_MOST_SPEECHES = 64


@dataclass(slots=True)
class Speech:
    node: int
    first_slot: int
    stop_slot: int
    batches: int = 0  # in which that node was the loudest


class Strangers:
    def __init__(self) -> None:
        self._levels_db: dict[int, dict[int, int]] = {}  # by batch, then node
        self._last_db: dict[int, int] = {}  # of the last batch that was judged
        self._speeches: list[Speech] = []

    def receive(self, heard: Heard, now_slot: int) -> None:
        told = heard.message
        if isinstance(told, Sketches) and told.level_db is not None and 0 <= now_slot - told.first_slot <= _TOLD_SLOTS:
            self._levels_db.setdefault(told.first_slot // BATCH_SLOTS, {})[heard.sender] = told.level_db

    def judge(self, plan: Plan, now_slot: int) -> None:
        """Each node's batches begin at a slot of its own, so the references' are taken with their neighbours."""
        references = [group.reference for group in plan.published if group.nodes]
        for batch in sorted(it for it in self._levels_db if abs(now_slot - (it + 1) * BATCH_SLOTS) > _TOLD_SLOTS):
            levels_db = self._levels_db.pop(batch)
            around, self._last_db = (self._last_db, levels_db, self._levels_db.get(batch + 1, {})), levels_db
            node = max(levels_db, key=levels_db.__getitem__)
            served_db = max((told.get(it, 0) for told in around for it in references), default=0)
            if levels_db[node] >= max(_SPEECH_DB, served_db + _NEARER_DB):
                self._note(node, batch * BATCH_SLOTS)

    def take(self, plan: Plan) -> list[Speech]:
        """For when all who were found after the jam have their groups, which go back to its start."""
        speeches, self._speeches = self._speeches, []
        return [it for it in speeches if it.batches >= _LEAST_BATCHES and not _is_served(it, plan)]

    def _note(self, node: int, slot: int) -> None:
        speech = next((it for it in reversed(self._speeches) if it.node == node), None)
        if speech is None or (slot > speech.stop_slot + _PAUSE_SLOTS and len(self._speeches) < _MOST_SPEECHES):
            self._speeches.append(speech := Speech(node, max(slot - _MARGIN_SLOTS, 0), slot))
        speech.stop_slot, speech.batches = slot + BATCH_SLOTS + _MARGIN_SLOTS, speech.batches + 1


def _is_served(speech: Speech, plan: Plan) -> bool:
    near = (group for group in plan.published if speech.node in group.nodes[:_NEAR_NODES])
    return any(group.born_slot <= speech.first_slot + _MARGIN_SLOTS for group in near)
