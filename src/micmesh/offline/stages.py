"""What a whole mesh does to a slot of sound, in one place: track the talkers, choose microphones, filter and guard."""

from collections.abc import Sequence
from itertools import count
from typing import NamedTuple

import numpy as np

from micmesh.dsp.guard import Guard
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import SLOT_S, Samples
from micmesh.dsp.tracking.sketch import sketch
from micmesh.dsp.tracking.snapshot import paths_in
from micmesh.dsp.tracking.talker_tracker import TalkerTracker
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.protocol import grouping
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.send_schedule import by_rank

_IMPROVE_EVERY_SLOTS = round(6 / SLOT_S)


class Heard(NamedTuple):
    """One frame of one talker."""

    samples: Samples
    reference: int  # the device at whose first microphone the voice is estimated


class Stages:
    """The devices must be in step, and the same in every slot. `caution` is the guard's."""

    def __init__(self, caution: float) -> None:
        if not caution >= 0:
            raise ValueError(f"caution must be 0 or more, not {caution}")
        self._caution = caution
        self._tracker, self._separator = TalkerTracker(count().__next__), Separator()
        self._guards: dict[int, Guard] = {}
        self._groups: tuple[Group, ...] = ()
        self._slot = self._regrouped_slot = 0

    def push(self, devices: Sequence[Samples]) -> dict[int, Heard]:
        """Takes slot n + 1 of each device, as (microphone, sample). Returns frame n of the talkers who sound."""
        for device, data in enumerate(sketch(np.array([blocks[0] for blocks in devices]))):
            self._tracker.add(device, self._slot, data)
        self._slot += 1
        if self._slot % REFRESH_SLOTS == 0 and self._slot >= WINDOW_SLOTS:
            self._tracker.refresh(self._slot)
            self._regroup(len(devices))
            self._arrange(devices)
        if not self._groups:
            return {}
        blocks = {(device, mic): block for device, its in enumerate(devices) for mic, block in enumerate(its)}
        estimates, frames = self._separator.push(blocks, {}), {}
        for group in self._groups:
            estimate, guard = estimates[group.stream], self._guards[group.stream]
            if estimate.reference is not None and (samples := guard.decide(estimate).samples) is not None:
                frames[group.stream] = Heard(samples, group.reference)
        return frames

    def _regroup(self, devices: int) -> None:
        talkers, known = self._tracker.talkers, {group.stream: group for group in self._groups}
        groups = tuple(known.get(stream, Group(stream, 0, (), None)) for stream in talkers)
        # There is one filter for all groups, so a standby head has nothing to learn.
        ready = {(group.stream, group.standby) for group in groups if group.standby is not None}
        scores_db = {stream: talker.scores for stream, talker in talkers.items()}
        situation = grouping.Situation(scores_db, {*range(devices)} - self._tracker.faulty, ready)
        revise = grouping.improve if self._slot >= self._regrouped_slot + _IMPROVE_EVERY_SLOTS else grouping.follow
        groups = tuple(group for group in grouping.mend(revise(groups, situation), situation) if group.nodes)
        if groups != self._groups:
            self._groups, self._regrouped_slot = groups, self._slot

    def _arrange(self, devices: Sequence[Samples]) -> None:
        for stream in self._tracker.moved:
            self._separator.forget(stream)
        references = {group.stream: (group.reference, 0) for group in self._groups}
        ranked = by_rank(Plan(0, 0, 0, self._groups))
        channels = sorted(
            ((device, mic) for device in ranked for mic in range(len(devices[device]))), key=lambda it: it[1]
        )
        self._separator.arrange(channels[: grouping.SENDERS], references, references)
        self._separator.aim({stream: paths_in(self._tracker.snapshot(stream)) for stream in references})
        self._guards = {stream: self._guards.get(stream) or Guard(self._caution) for stream in references}
