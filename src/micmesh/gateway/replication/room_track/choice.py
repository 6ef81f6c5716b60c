"""Which microphone the room track takes: the one that best hears the loudest voice, or else the loudest sound.

A microphone's *score* is its level over its own noise floor, as a mean in dB over the bands of speech. A plain level
would choose a humming or hissing microphone, or the one with the most gain. Sound with no pitch counts for less, so
that a knock does not hide a vote. journal/room-track.md has what each part of the rule gains.
"""

import math
from collections.abc import Iterator, Mapping
from statistics import median

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.sketch import LEVEL_BYTES, LEVEL_STEP_DB, SKETCH_BYTES
from micmesh.protocol.messages import Sketches

_SPEECH_BANDS = slice(LEVEL_BYTES.start + 2, LEVEL_BYTES.start + 13)  # 170 to 1,560 Hz, where paper and keys are weak
_DB_PER_SUM = LEVEL_STEP_DB / (_SPEECH_BANDS.stop - _SPEECH_BANDS.start)
_FLOOR_RISE_DB = 0.3 * SLOT_S  # in a slot
_BELOW_OTHERS_DB = 6.0  # a floor that is lower still is a noise gate's or a dropout's, and is not believed
_UNVOICED, _VOICED, _LEAST_WEIGHT = 0.2, 0.5, 0.15
_WEIGHTS = [min(max((byte / 255 - _UNVOICED) / (_VOICED - _UNVOICED), _LEAST_WEIGHT), 1) for byte in range(256)]
_BETTER_DB = 2.0  # for a change of microphone, since each is a splice
_LEAD_DISCOUNT = 0.8
_LEAD_MEMORY = 0.9  # from one piece to the next, which makes about 2.5 s


class Scorer:
    """Scores the sketches that the gateway overhears."""

    def __init__(self) -> None:
        self._floors_db: dict[int, float] = {}  # by node
        self._least_floor_db = -math.inf

    def review(self) -> None:
        """Call it now and then."""
        if self._floors_db:
            self._least_floor_db = median(self._floors_db.values()) - _BELOW_OTHERS_DB

    def scores_db(self, node: int, message: Sketches) -> Iterator[tuple[int, float]]:
        """Yields each slot with its score."""
        for slot, sketch in enumerate(message.sketches, message.first_slot):
            level_db = _DB_PER_SUM * sum(sketch[_SPEECH_BANDS]) if len(sketch) == SKETCH_BYTES else 0.0
            if not level_db:  # digital silence says nothing of the floor
                yield slot, 0.0
                continue
            floor_db = min(self._floors_db.get(node, math.inf) + _FLOOR_RISE_DB, level_db)
            self._floors_db[node] = floor_db
            yield slot, (level_db - max(floor_db, self._least_floor_db)) * _WEIGHTS[sketch[-1]]


class Chooser:
    """Chooses for one piece after another.

    A microphone that has led the room for seconds is near a long turn, which the others hear too. Its lead is
    discounted, so that a short remark beside another microphone wins.
    """

    def __init__(self) -> None:
        self._last_node: int | None = None
        self._leads_db: dict[int, float] = {}  # by node: how far it has lately been above the room's median

    def choose(self, scores_db: Mapping[int, float]) -> int:
        """Returns one of those nodes."""

        def merit_db(node: int) -> float:
            discount_db = _LEAD_DISCOUNT * max(self._leads_db.get(node, 0.0), 0.0)
            return scores_db[node] - discount_db + (_BETTER_DB if node == self._last_node else 0.0)

        self._last_node = chosen = max(scores_db, key=merit_db)
        median_db = median(scores_db.values())
        for node, score_db in scores_db.items():
            lead_db = self._leads_db.get(node, 0.0)
            self._leads_db[node] = _LEAD_MEMORY * lead_db + (1 - _LEAD_MEMORY) * (score_db - median_db)
        return chosen
