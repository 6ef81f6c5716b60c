"""What a whole mesh does to a slot of sound, in one place: find places, choose microphones, filter, guard and name."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence, Set
from contextlib import contextmanager
from copy import deepcopy
from itertools import count
from typing import NamedTuple

import numpy as np

from micmesh.dsp.guard import Guard
from micmesh.dsp.guard.judge import Judge, Verdict
from micmesh.dsp.guard.view import Place, view_of
from micmesh.dsp.identity.guesses import Guesses
from micmesh.dsp.identity.segments import Segmenter
from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.mwf.desk import DeskFeed
from micmesh.dsp.mwf.estimate import Channel, Estimate
from micmesh.dsp.mwf.network import PASSTHROUGH
from micmesh.dsp.mwf.separator import Paths, Separator
from micmesh.dsp.primitives.units import SLOT_S, Samples
from micmesh.dsp.purse import EMPTY, Purse
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.dsp.tracking.health import MicrophoneFault
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.sketch import sketch
from micmesh.dsp.tracking.snapshot import paths_in
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.protocol import grouping
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.send_schedule import by_rank

_IMPROVE_EVERY_SLOTS = round(6 / SLOT_S)
_AWAITED_SLOTS = round(8 / SLOT_S)  # for which the filter keeps what it has learned of a device that is away


class Heard(NamedTuple):
    """One frame of one talker."""

    samples: Samples
    reference: int  # the device at whose first microphone the voice is estimated


class _Arrangement(NamedTuple):
    channels: Sequence[Channel]
    plan: Plan
    moved: Set[int]  # tracks
    paths: Paths


class Cue(NamedTuple):
    """All that the stages have decided for one slot."""

    arrangement: _Arrangement | None = None  # if there is a new one
    groups: Sequence[Group] = ()
    streams: Mapping[int, int] = {}  # by track: the first stream of its talker
    is_inseparable: bool = False
    places: Sequence[Place] = ()  # of the groups
    guesses: Guesses = Guesses()


class Filter:
    """One filter for all groups, and a guard for each."""

    def __init__(self, caution: float) -> None:
        self._separator = Separator()
        self._feed = DeskFeed(self._separator)
        self._judge = Judge(caution)
        self._guards: dict[int, Guard] = {}
        self._purses: dict[int, Purse] = {}  # by stream

    def follow(self, cue: Cue, devices: Sequence[Samples]) -> dict[int, Heard]:
        """The frames of other blocks than those that the cue was decided from."""
        if cue.arrangement:
            self.arrange(cue.arrangement)
        return self.frames(cue, self.push(devices))

    def arrange(self, arrangement: _Arrangement) -> None:
        references = {group.track: (group.room_reference, 0) for group in arrangement.plan.groups}
        self._feed.arrange(*arrangement.plan.feed)
        self.forget(arrangement.moved)
        self._separator.arrange(arrangement.channels, references, references)
        self._separator.aim(arrangement.paths)
        self._guards = {it: self._guards.get(it) or Guard() for it in references}

    def forget(self, tracks: Set[int]) -> None:
        for track in tracks:
            self._separator.forget(track)

    def push(self, devices: Sequence[Samples]) -> dict[int, Estimate]:
        blocks = {(device, mic): block for device, its in enumerate(devices) for mic, block in enumerate(its)}
        return self._feed.push(blocks, {}) if self._guards else {}

    def frames(self, cue: Cue, estimates: Mapping[int, Estimate]) -> dict[int, Heard]:
        """Returns the frames that have sound, by stream.

        A file cannot mark a frame as degraded, so one that probably carries somebody else is left out. That takes the
        filter's word: a lone microphone shows too little. So is one that its talker's `Purse` cannot bear.
        """
        verdicts = self._judge.judge(view_of(cue.places, cue.guesses, estimates, self._separator))
        frames = {}
        for group in cue.groups:
            estimate = estimates[group.track]
            if estimate.reference is None or group.track not in cue.streams:
                continue
            # If people cannot be told apart, the one stream is everybody's. So it is a microphone, as at a head.
            verdict = Verdict(PASSTHROUGH) if cue.is_inseparable else verdicts[group.track]
            decision = self._guards[group.track].decide(estimate, verdict)
            if decision.samples is None or (decision.is_degraded and estimate.outlook):
                continue
            stream = cue.streams[group.track]
            if estimate.outlook or cue.is_inseparable:
                energy = float(decision.samples @ decision.samples)
                self._purses[stream] = self._purses.get(stream, EMPTY).after(energy, verdict.turn)
                if self._purses[stream].is_shut:
                    continue
            frames[stream] = Heard(decision.samples, group.reference)
        return frames


class Stages:
    """The devices must be in step, and the same in every slot. `caution` is the guard's."""

    def __init__(self, caution: float) -> None:
        if not (np.asarray(caution).dtype.kind in "biuf" and np.ndim(caution) == 0 and caution >= 0):
            raise ValueError(f"caution must be a number, 0 or more, not {caution!r}")
        serials = count(1)
        self._finder, self._talkers = PlaceFinder(serials.__next__), Talkers(serials.__next__)
        self.filter, self.cue = Filter(caution), Cue()  # that of the last slot
        self._segmenters: dict[int, Segmenter] = {}
        self._groups: tuple[Group, ...] = ()
        self._chosen_slots: dict[Channel, int] = {}  # when each was last in a group
        self._slot = self._regrouped_slot = 0
        self._were_away: Set[int] = frozenset()  # at the last regrouping
        self._moved: set[int] = set()  # the tracks that have jumped during an `aside`
        self._is_arranged = True  # the filter has the present groups
        self.away: Set[int] = frozenset()  # devices that have no sound now, or soon will have none
        self.segments = Counter[tuple[int, bool]]()  # by stream, and whether they sounded like speech

    @property
    def faults(self) -> dict[int, MicrophoneFault]:
        """Why each device that is set aside just now is so."""
        return self._finder.faults

    @contextmanager
    def aside(self) -> Iterator[None]:
        """The filter and the groups go back to what they were when this ends. What is known of the talkers stays."""
        before, self._moved = (deepcopy(self.filter), self._groups), set()
        yield
        (self.filter, self._groups), self._is_arranged = before, False
        self.filter.forget(self._moved)

    def push(self, devices: Sequence[Samples]) -> dict[int, Heard]:
        """Takes slot n + 1 of each device, as (microphone, sample). Returns frame n of the talkers who sound."""
        for device, data in enumerate(sketch(np.array([blocks[0] for blocks in devices]))):
            if device not in self.away or devices[device].any():
                self._finder.add(device, self._slot, data)
        self._slot, arrangement = self._slot + 1, None
        if self._slot % REFRESH_SLOTS == 0 and self._slot >= WINDOW_SLOTS:
            self._finder.most_nodes = len(devices) - len(self.away)
            self._finder.refresh(self._slot, self._talkers.two_people(), self._talkers.left())
            self._talkers.follow(self._finder.news)
            self._finder.keep(self._talkers.seats)
            self._moved, self._is_arranged = self._moved | self._finder.news.moved, False
        if not self._is_arranged:
            self._regroup(len(devices))
            self.filter.arrange(arrangement := self._arrange(devices))
            self._is_arranged = True
        estimates = self.filter.push(devices)
        for track, estimate in estimates.items():
            self._segmenters[track].push(self._slot - 2, estimate.voice, estimate.active)
            while self._segmenters[track].has_work:
                if segment := self._segmenters[track].take():
                    self._talkers.hear(track, segment)
                    if talker := self._talkers.speakers.get(track):
                        self.segments[talker.first_stream, segment.speech_log_odds > 0] += 1
        streams = {track: talker.first_stream for track, talker in self._talkers.speakers.items()}
        places = [*map(self._place, self._groups)]
        is_inseparable = self._talkers.separability.is_lost
        self.cue = Cue(arrangement, self._groups, streams, is_inseparable, places, self._talkers.guesses)
        return self.filter.frames(self.cue, estimates)

    def _place(self, group: Group) -> Place:
        is_holder = group.track in self._finder.news.holders
        return Place(group.track, self._talkers.streams.get(group.track), is_holder=is_holder, has_desk=group.has_desk)

    def _regroup(self, devices: int) -> None:
        tracks, known = sorted(self._talkers.streams), {it.track: it for it in grouping.without_desk(self._groups)}
        groups = tuple(known.get(track, Group(track, 0, (), None, track=track)) for track in tracks)
        # There is one filter for all groups, so a standby head has nothing to learn.
        ready = {(group.stream, group.standby) for group in groups if group.standby is not None}
        scores_db = {track: self._finder.places[track].scores for track in tracks}
        usable = {*range(devices)} - self._finder.faulty - {self._finder.desk} - self.away
        situation = grouping.Situation(scores_db, usable, ready)
        is_due = self._slot >= self._regrouped_slot + _IMPROVE_EVERY_SLOTS or not self._were_away <= self.away
        revise, self._were_away = grouping.improve if is_due else grouping.follow, self.away
        groups = tuple(group for group in grouping.mend(revise(groups, situation), situation) if group.nodes)
        if groups != tuple(known.values()):
            self._regrouped_slot = self._slot
        self._groups = grouping.with_desk(groups, self._finder.desk, self._finder.holder)

    def _arrange(self, devices: Sequence[Samples]) -> _Arrangement:
        plan = Plan(0, 0, 0, self._groups)
        ranked = [device for device in by_rank(plan) if device != plan.feed[0]]
        channels = sorted(
            ((device, mic) for device in ranked for mic in range(len(devices[device]))), key=lambda it: it[1]
        )
        self._segmenters = {it.track: self._segmenters.get(it.track) or Segmenter(trained_net()) for it in plan.groups}
        paths = {it.track: paths_in(self._finder.snapshot(it.track)) for it in plan.groups}
        self._chosen_slots |= dict.fromkeys(channels, self._slot)
        lately = (it for it, slot in self._chosen_slots.items() if 0 < self._slot - slot < _AWAITED_SLOTS)
        channels += [it for it in lately if it[0] in self.away]
        return _Arrangement(channels[: grouping.SENDERS], plan, self._finder.news.moved, paths)
