"""Tells the members how much a head's Wiener filters make of each of their bands. See journal/filtered-signals.md."""

import math
from collections.abc import Mapping

import numpy as np

from micmesh.dsp.danse import report_of
from micmesh.dsp.mwf.band_weights import BandWeights
from micmesh.dsp.mwf.estimate import Estimate
from micmesh.dsp.mwf.network import FILTERED
from micmesh.dsp.mwf.separator import Separator
from micmesh.node.head.assignment import Assignment
from micmesh.protocol.messages import WienerWeights
from micmesh.protocol.plan import Plan

_REPORT_EVERY_SLOTS = 16
_MEASURE_EVERY_SLOTS = 2


class WeightReporter:
    def __init__(self, separator: Separator, is_on: bool) -> None:
        self._is_on = is_on
        self.has_loudspeakers = False
        self._separator = separator
        self._plan: Plan | None = None
        self._streams: dict[int, BandWeights] = {}  # by track
        self._emitted: set[int] = set()  # the tracks among those that it reports on
        self._errors: dict[int, float] = {}  # by track, of the frames that are yet to be measured
        self._slots = 0

    def push(self, plan: Plan, assignment: Assignment, estimates: Mapping[int, Estimate]) -> None:
        """Takes a slot's estimates. It measures the streams that it stands by for too, in case it takes them over."""
        if not self._is_on:
            return
        if plan is not self._plan:
            self._plan, self._emitted = plan, {group.track for group in assignment.emits}
            tracks = [group.track for group in assignment.groups if not group.is_waiting]
            self._streams = {track: self._streams.get(track) or BandWeights() for track in tracks}
        self._slots += 1
        self._errors = {}
        for track in self._streams if self._slots % _MEASURE_EVERY_SLOTS == 0 else ():
            estimate = estimates[track]
            is_telling = estimate.active > 0.5 and self._separator.is_mature(track)  # a young filter errs far more
            if is_telling and estimate.outlook and estimate.reference is not None:
                energy = float(estimate.reference @ estimate.reference)
                self._errors[track] = math.exp(estimate.outlook.log_errors[FILTERED]) * energy

    def measure(self) -> None:
        """Call it once the frames are sent, and before the filter learns from them. It looks at one speaking talker."""
        errors, self._errors = self._errors, {}
        if errors:
            track = [*errors][self._slots // _MEASURE_EVERY_SLOTS % len(errors)]
            if found := self._separator.weights(track):
                self._streams[track].add(*found, errors[track])

    def take(self, is_clear_wanted: bool) -> list[WienerWeights]:
        """Returns the report, if one is due. It goes out even if it is empty, since members wait for every head's."""
        if self._slots < _REPORT_EVERY_SLOTS or not (plan := self._plan):
            return []
        self._slots = 0
        known = [it.by_node() for track, it in self._streams.items() if track in self._emitted and it.is_known]
        weights = {}
        for node in (node for node, rank in plan.ranks.items() if rank):
            if its := [by_node[node] for by_node in known if node in by_node]:
                weights[node] = report_of(np.mean(its, 0))
        return [WienerWeights(len(known), weights, wants_all_bands=self.has_loudspeakers and is_clear_wanted)]
