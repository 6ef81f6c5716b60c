"""A rough model, for replays, of how the coordinator ends a spent stream and opens its successor.

A successor opens once the filter has heard enough at the recorded stream's track. Nothing that an end would have
changed in the tracker, the filter or identity is modelled, so judge a change to ends in the whole mesh.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from micmesh.lab.check.signals import Mask
from micmesh.lab.training.guard.cases import Case, RoomCases

_ENDING_FRAMES = 7  # from a head's request to the plan that holds
_OPENING_FRAMES, _HEARD_KEEP = 9, 0.9  # of speech, which fade in each frame without any
_BACKFILL_FRAMES = 16


class Lives:
    """Follows some cases side by side."""

    def __init__(self, count: int) -> None:
        self.changes: list[list[int]] = [[] for _ in range(count)]  # the made frames of each end and opening, in turn
        self._frame = 0
        self._ends_at = np.full(count, -1)
        self._has_ended = np.zeros(count, bool)
        self._heard = np.zeros(count)

    def step(self, is_spent: Mask, is_active: Mask) -> Mask:
        """Returns which cases open a new stream in this frame."""
        is_asked = is_spent & ~is_active & ~self._has_ended & (self._ends_at < self._frame)
        self._ends_at[is_asked] = self._frame + _ENDING_FRAMES
        ends = self._ends_at == self._frame
        self._heard = np.where(is_active, self._heard + 1, _HEARD_KEEP * self._heard) * self._has_ended
        opens: Mask = self._heard >= _OPENING_FRAMES
        self._has_ended = (self._has_ended | ends) & ~opens
        for index in np.flatnonzero(ends | opens):
            self.changes[index].append(self._frame)
        self._frame += 1
        return opens


def parts_of(case: Case, changes: Sequence[int], room: RoomCases) -> Iterator[Case]:
    """Yields the case once for each of its streams. A successor's backfill begins after anybody else's last turn."""
    frames = np.arange(len(case.is_live))
    edges = [0, *(int(case.made[change]) for change in changes if change < len(case.made)), len(frames)]
    others_speak = np.delete(room.in_turn, case.person, axis=0).sum(axis=0) > 0
    last_end = 0
    for opening, end in zip(edges[::2], edges[1::2], strict=False):
        quiet_from = int(np.flatnonzero(others_speak[:opening]).max(initial=-1)) + 1
        is_backfill = (frames >= max(opening - _BACKFILL_FRAMES, last_end, quiet_from)) & (frames < opening)
        yield replace(
            case,
            is_live=case.is_live & (is_backfill | ((frames >= opening) & (frames < end))),
            is_late=case.is_late | is_backfill,
            is_backfill=case.is_backfill | is_backfill,
            is_forced=case.is_forced | is_backfill,
        )
        last_end = end
