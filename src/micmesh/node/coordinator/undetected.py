"""Loud sound in which a tracker detects no source is taken for a newcomer's, if it adjoins their speech at one node.

A few far-apart microphones share so little of a voice that a tracker can miss it for seconds, until it knows its paths.
"""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import LIKELY, Loud
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from micmesh.protocol.messages import Hearing

_REACH_SLOTS = round(4 / SLOT_S)
_PAUSE_SLOTS = 3 * REFRESH_SLOTS
_LEAST_WINDOWS = 2  # a stream's first words, and a remark's margins, have any less


class Undetected:
    """Follows one tracker."""

    def __init__(self) -> None:
        self._run: list[Hearing] = []  # of loud windows with no long pause between them
        self._before: Sequence[Hearing] = ()  # the newcomers who were heard just before that

    def undecided_from(self, tracked_slot: int) -> float:
        """It may yet give hearings of the windows that end after this slot."""
        is_open = self._run and tracked_slot - self._run[-1].slot < _PAUSE_SLOTS
        return self._run[0].slot - REFRESH_SLOTS if is_open else math.inf

    def follow(self, slot: int, hearings: Sequence[Hearing], loud: Loud | None) -> list[Hearing]:
        """Takes each window's findings. Returns the hearings that the tracker has missed, some of earlier windows."""
        likely = [it for it in hearings if it.percent >= 100 * LIKELY]
        after, found = [it for it in likely if not it.stream], list[Hearing]()
        self._run += [Hearing(slot, loud.voiced, 0, (loud.node,), 0)] if loud else []
        last_slot = max((it.slot for it in (*self._run, *self._before)), default=slot)
        if likely or not 0 <= slot - last_slot < _PAUSE_SLOTS:
            found = _as_theirs(self._run, [*self._before, *after]) if len(self._run) >= _LEAST_WINDOWS else []
            self._run, self._before = [], after
        elif self._run and slot - self._run[0].slot >= _REACH_SLOTS:
            found = _as_theirs(self._run, self._before)
            self._run, self._before = self._run[1:] if not found else [], ()
        return found


def _as_theirs(run: Sequence[Hearing], newcomers: Sequence[Hearing]) -> list[Hearing]:
    near = ((it, next((each for each in newcomers if it.nodes[0] in each.nodes), None)) for it in run)
    return [replace(theirs, slot=it.slot, voiced=it.voiced) for it, theirs in near if theirs]
