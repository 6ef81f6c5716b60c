"""What a whole mesh does to a slot of sound, in one place: find places, choose microphones, filter, guard and name."""

from collections.abc import Sequence
from itertools import count
from typing import NamedTuple

import numpy as np

from micmesh.dsp.guard import Guard
from micmesh.dsp.identity.segments import Segmenter
from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import SLOT_S, Samples
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.sketch import sketch
from micmesh.dsp.tracking.snapshot import paths_in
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
        serials = count(1)
        self._finder, self._talkers, self._separator = (
            PlaceFinder(serials.__next__),
            Talkers(serials.__next__),
            Separator(),
        )
        self._segmenters: dict[int, Segmenter] = {}
        self._guards: dict[int, Guard] = {}
        self._groups: tuple[Group, ...] = ()
        self._slot = self._regrouped_slot = 0

    def push(self, devices: Sequence[Samples]) -> dict[int, Heard]:
        """Takes slot n + 1 of each device, as (microphone, sample). Returns frame n of the talkers who sound."""
        for device, data in enumerate(sketch(np.array([blocks[0] for blocks in devices]))):
            self._finder.add(device, self._slot, data)
        self._slot += 1
        if self._slot % REFRESH_SLOTS == 0 and self._slot >= WINDOW_SLOTS:
            self._finder.refresh(self._slot)
            self._talkers.follow(self._finder.news)
            self._finder.keep(self._talkers.seats)
            self._regroup(len(devices))
            self._arrange(devices)
        if not self._groups:
            return {}
        blocks = {(device, mic): block for device, its in enumerate(devices) for mic, block in enumerate(its)}
        estimates, frames = self._separator.push(blocks, {}), {}
        for group in self._groups:
            track, estimate = group.track, estimates[group.track]
            self._segmenters[track].push(self._slot - 2, estimate.voice, estimate.active)
            if segment := self._segmenters[track].take():
                self._talkers.hear(track, segment)
            samples = None if estimate.reference is None else self._guards[track].decide(estimate).samples
            if samples is not None and (talker := self._talkers.speakers.get(track)):
                frames[talker.first_stream] = Heard(samples, group.reference)
        return frames

    def _regroup(self, devices: int) -> None:
        tracks, known = sorted(self._talkers.streams), {group.track: group for group in self._groups}
        groups = tuple(known.get(track, Group(track, 0, (), None, track=track)) for track in tracks)
        # There is one filter for all groups, so a standby head has nothing to learn.
        ready = {(group.stream, group.standby) for group in groups if group.standby is not None}
        scores_db = {track: self._finder.places[track].scores for track in tracks}
        situation = grouping.Situation(scores_db, {*range(devices)} - self._finder.faulty, ready)
        revise = grouping.improve if self._slot >= self._regrouped_slot + _IMPROVE_EVERY_SLOTS else grouping.follow
        groups = tuple(group for group in grouping.mend(revise(groups, situation), situation) if group.nodes)
        if groups != self._groups:
            self._groups, self._regrouped_slot = groups, self._slot

    def _arrange(self, devices: Sequence[Samples]) -> None:
        for track in self._finder.news.moved:
            self._separator.forget(track)
        references = {group.track: (group.reference, 0) for group in self._groups}
        ranked = by_rank(Plan(0, 0, 0, self._groups))
        channels = sorted(
            ((device, mic) for device in ranked for mic in range(len(devices[device]))), key=lambda it: it[1]
        )
        self._separator.arrange(channels[: grouping.SENDERS], references, references)
        self._separator.aim({track: paths_in(self._finder.snapshot(track)) for track in references})
        self._guards = {it: self._guards.get(it) or Guard(self._caution, silent_rests=True) for it in references}
        self._segmenters = {track: self._segmenters.get(track) or Segmenter(trained_net()) for track in references}
