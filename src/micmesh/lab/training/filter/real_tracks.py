"""Tracks as the real tracker and the real grouping make them, from sketches with imperfect clocks and losses."""

from collections import Counter, defaultdict
from itertools import count

import numpy as np
from msgspec.structs import replace

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.snapshot import paths_in
from micmesh.dsp.tracking.track import REFRESH_SLOTS, WINDOW_SLOTS
from micmesh.lab.replay.labels import Labeller
from micmesh.lab.replay.scoring import LATENCY_SLOTS, carried
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.lab.training.filter.example import Track
from micmesh.protocol import grouping
from micmesh.protocol.plan import Group

_IMPROVE_EVERY_SLOTS = round(6 / SLOT_S)
_SETTLING_HEARINGS = 6  # a stream that has carried another talker so often in a row is taken to be theirs


def real_tracks(room: SketchedRoom) -> dict[int, list[Track]]:
    tracker, labeller = PlaceFinder(count().__next__), Labeller(room)
    groups: tuple[Group, ...] = ()
    paths: dict[int, dict[int, tuple[float, float]]] = {}
    hearings: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)  # by stream: slot and talker
    plans, planned_slot = {}, 0
    for slot in range(1, len(room.sketches) - LATENCY_SLOTS):
        for node in np.flatnonzero(room.arrived[slot - 1]).tolist():
            tracker.add(node, slot - 1, room.sketches[slot - 1, node].tobytes())
        if slot % REFRESH_SLOTS or slot < WINDOW_SLOTS:
            continue
        tracker.refresh(slot)
        for stream, talker in tracker.places.items():
            if talker.last_heard_slot == slot or stream not in paths:
                paths[stream] = dict(paths_in(tracker.snapshot(stream)))
                if (heard := carried(room, labeller, paths[stream], slot)) >= 0:
                    hearings[stream].append((slot, heard))
        before, groups = groups, _regroup(groups, tracker, room, slot >= planned_slot + _IMPROVE_EVERY_SLOTS)
        planned_slot = slot if groups != before else planned_slot
        plans[slot] = [(group, paths[group.stream]) for group in groups if group.nodes]
    return {slot + LATENCY_SLOTS: _labelled(plan, hearings, slot) for slot, plan in plans.items()}


def _regroup(groups: tuple[Group, ...], tracker: PlaceFinder, room: SketchedRoom, is_due: bool) -> tuple[Group, ...]:
    known = {group.stream: replace(group, moves=group.moves + (group.stream in tracker.news.moved)) for group in groups}
    groups = tuple(known.get(stream, Group(stream, 0, (), None)) for stream in tracker.places)
    scores_db = {stream: talker.scores for stream, talker in tracker.places.items()}
    ready = {(group.stream, group.standby) for group in groups if group.standby is not None}
    situation = grouping.Situation(scores_db, {*range(len(room.nodes_m))} - tracker.faulty, ready)
    return grouping.mend((grouping.improve if is_due else grouping.follow)(groups, situation), situation)


def _labelled(
    plan: list[tuple[Group, dict[int, tuple[float, float]]]], hearings: dict[int, list[tuple[int, int]]], slot: int
) -> list[Track]:
    """A stream is the talker's whom it carried most about now. If two are, the one heard less lately is a spare."""
    owners, heard_at = {}, {}
    for group, _ in plan:
        its = hearings[group.stream]
        past = sum(at <= slot for at, _ in its)
        near = Counter(talker for _, talker in its[max(past - 2 * _SETTLING_HEARINGS, 0) : max(past, 3)])
        owners[group.stream] = near.most_common(1)[0][0] if near else None
        heard_at[group.stream] = max((at for at, who in its[:past] if who == owners[group.stream]), default=0)
    serving = {owners[stream]: stream for stream in sorted(heard_at, key=heard_at.__getitem__)}
    spares = {stream for stream, owner in owners.items() if owner is not None and serving[owner] != stream}
    return [Track(g.stream, owners[g.stream], g.nodes, paths, g.moves, g.stream in spares) for g, paths in plan]
