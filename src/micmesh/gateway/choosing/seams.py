"""Keeps fragile frames away from seams, where a stream changes microphone, falls silent, starts or stops.

A cut through a loud vowel clicks, and any filter that is run over the stream spreads the click to both sides. A frame
that is little better than its microphone has no margin for that, and its head says at which of its ends this is so.
Such an end must meet the same microphone. If it cannot, a degraded frame stands in, and the seam lies beside that.
So does one for a frame that is too faint for 16 bits.
"""

import math

from micmesh.dsp.units import SLOT_S
from micmesh.gateway.choices import Position
from micmesh.gateway.choosing.fetcher import Fetcher
from micmesh.gateway.senses import Senses
from micmesh.mesh.messages import Frame

_SEQUEL_AGE_S = 2.5 * SLOT_S  # of a frame, when the last block of the next has been recorded
_TURN_S = 0.006  # by when the references have sent theirs
_LOOK_EVERY_S = 0.003


class Seams:
    """Serves one stream."""

    def __init__(self, senses: Senses, fetcher: Fetcher) -> None:
        self._senses = senses
        self._fetcher = fetcher
        self._ask_at_s = -math.inf

    def stand_in(self, frame: Frame, before: Position, is_last: bool) -> tuple[int, bytes] | None:
        """The node and the audio of a degraded frame to send in place of this one, if one is needed and at hand."""
        signals = self._senses.earshot.slots[frame.slot].signals
        moved = frame.reference != before.reference
        if before.fragile_end and (moved or not frame.coded) and before.reference in signals:
            return before.reference, signals[before.reference]
        plain = bool(frame.coded) and len(frame.nodes) == 1 and not frame.borrowed
        cut_before = (moved and plain) or (frame.fragile_start and (moved or before.silent))
        at_an_end = bool(frame.coded) and (before.seq == 0 or is_last)
        if not (frame.faint or cut_before or at_an_end or self._lacks_sequel(frame)):
            return None
        node = frame.reference if plain else self._fetcher.best_heard(frame.slot, frame.nodes)
        return None if node is None else (node, frame.coded if plain else signals[node])

    def wait_for_sequel(self, frame: Frame, captured_at: float, now_s: float) -> float | None:
        """When to look again, or None if whatever befalls the frame's node, its next frame can now be had."""
        if not self._lacks_sequel(frame):
            return None
        round_trip_s = self._senses.air.round_trip_s
        due_s = captured_at + _SEQUEL_AGE_S + round_trip_s / 2
        if now_s >= max(self._ask_at_s, due_s + _TURN_S + round_trip_s / 2):
            self._fetcher.ask_unless_heard(frame.slot + 1, [frame.reference], now_s)
            self._ask_at_s = now_s + self._senses.air.patience_s
        return max(due_s, now_s + _LOOK_EVERY_S)

    def _lacks_sequel(self, frame: Frame) -> bool:
        needed = frame.fragile_end and not frame.faint
        return needed and frame.reference not in self._senses.earshot.slots[frame.slot + 1].signals
