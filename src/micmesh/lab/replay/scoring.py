"""Plays a room's sketches to a tracker, and says how much of each talker's speech its tracks would have served.

A stream stands for whoever its beam carried when it was last heard, at the place where they were then. It *covers*
speech if that is the talker whom it has served most, and they are still near that place.
"""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from typing import NamedTuple, Protocol

import numpy as np

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.places import Place
from micmesh.dsp.tracking.residual_reference import steer
from micmesh.dsp.tracking.sketch import unpack
from micmesh.dsp.tracking.tdoa import TdoaVector
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from micmesh.lab.replay.labels import SURE_COHERENCE, Labeller
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.protocol.send_schedule import BATCH_SLOTS

LATENCY_SLOTS = BATCH_SLOTS + 2  # from a window's end to the start of a plan made from it
_NEAR_M = 0.6
_REFERENCE_MARGIN_DB = 1.5
_OPENING_S, _LASTING_S = 5.0, 2.0  # as in the checker
_FILTER_GAIN_DB = 12.0


class Replayed(Protocol):
    @property
    def places(self) -> Mapping[int, Place]: ...
    def add(self, node: int, slot: int, sketch: bytes) -> None: ...
    def refresh(self, until_slot: int) -> None: ...


class Score(NamedTuple):
    gain_db: float  # if a filter added 12 dB to the reference in covered speech, and all other speech were lost
    covered: float  # share of a talker's speech energy, after their first 5 s
    found: float  # share of talkers
    first_word_s: float  # median: of speech, before it is covered
    short_db: float  # the SNR of the references, below that of the best single node
    ghosts: int  # streams that never served anyone for long
    doubles: int  # streams that stood for a talker, for over 2 s of their speech, while another served them
    mixed: int
    changes: int
    switches_per_min: float  # of reference, for a talker
    cpu_share: float

    @property
    def is_flawed(self) -> bool:
        return bool(self.ghosts or self.doubles or self.mixed or self.changes)


class _Belief(NamedTuple):
    talker: int  # -1 for nobody
    slot: int
    reference: int


def score(
    room: SketchedRoom, tracker: Replayed, paths_of: Callable[[int], Mapping[int, tuple[float, float]]], every: int
) -> Score:
    """`paths_of` gives a stream's paths, and the tracker is refreshed once in `every` slots."""
    labeller, cpu_s = Labeller(room), 0.0
    beliefs: dict[int, _Belief] = {}
    timeline: list[dict[int, _Belief]] = [{}] * (LATENCY_SLOTS + 1)
    for slot in range(1, len(room.sketches) - LATENCY_SLOTS):
        for node in np.flatnonzero(room.arrived[slot - 1]).tolist():
            tracker.add(node, slot - 1, room.sketches[slot - 1, node].tobytes())
        if slot % every == 0 and slot >= WINDOW_SLOTS:
            began_s = time.process_time()
            tracker.refresh(slot)
            cpu_s += time.process_time() - began_s
            before, beliefs = beliefs, {}
            for stream, talker in tracker.places.items():
                belief = before.get(stream, _Belief(-1, slot, talker.ranking[0]))
                if talker.last_heard_slot == slot and (heard := carried(room, labeller, paths_of(stream), slot)) >= 0:
                    belief = belief._replace(talker=heard, slot=slot)
                if (
                    talker.scores[talker.ranking[0]]
                    > talker.scores.get(belief.reference, -np.inf) + _REFERENCE_MARGIN_DB
                ):
                    belief = belief._replace(reference=talker.ranking[0])
                beliefs[stream] = belief
        timeline.append(beliefs)
    return _summarise(room, timeline, cpu_s)


def carried(room: SketchedRoom, labeller: Labeller, paths: Mapping[int, tuple[float, float]], slot: int) -> int:
    window = slice(slot - WINDOW_SLOTS, slot)
    vector = np.array([paths.get(node, (0, 0)) for node in range(len(room.nodes_m))], np.float32)
    beam, _ = steer(unpack(room.sketches[window], room.arrived[window]).phasors, TdoaVector(*vector.T))
    talker, coherence = labeller.talker_in(beam, slot)
    return talker if coherence > SURE_COHERENCE else -1


def _summarise(room: SketchedRoom, timeline: list[dict[int, _Belief]], cpu_s: float) -> Score:
    servers, doubled = _servers(room, timeline)
    served: dict[int, Counter[int]] = defaultdict(Counter)  # slots, by stream and then talker
    for slot, talker in np.argwhere(servers >= 0).tolist():
        served[int(servers[slot, talker])][talker] += 1
    owners = {stream: counts.most_common(1)[0][0] for stream, counts in served.items()}
    lasting = _LASTING_S / SLOT_S
    rows, changes, switches = [], 0, 0
    for talker in np.flatnonzero(SLOT_S * room.in_turn.sum(axis=0) > _OPENING_S + 1).tolist():
        slots = np.flatnonzero(room.in_turn[:, talker])
        streams = servers[slots, talker]
        covered = np.array([owners.get(stream) == talker for stream in streams.tolist()])
        references = np.array(
            [timeline[slot][it].reference if it >= 0 else 0 for slot, it in zip(slots, streams, strict=True)]
        )
        changes += int(np.count_nonzero(np.diff(streams[covered])))
        switches += int(np.count_nonzero(np.diff(references[covered])))
        later = slice(round(_OPENING_S / SLOT_S), None)
        first_word_s = SLOT_S * (covered.argmax() if covered.any() else len(covered))
        rows.append(
            (*_quality(room, talker, slots[later], references[later], covered[later]), covered.any(), first_word_s)
        )
    gains_db, shares, shorts_db, found, first_words_s = np.array(rows).T
    return Score(
        gain_db=gains_db.mean(),
        covered=shares.mean(),
        found=found.mean(),
        first_word_s=float(np.median(first_words_s)),
        short_db=shorts_db.mean(),
        ghosts=sum(served[stream].total() < 4 for stream in set().union(*timeline[: -round(lasting)])),
        doubles=sum(slots > lasting for slots in doubled.values()),
        mixed=sum(served[stream].total() - served[stream][owner] > lasting for stream, owner in owners.items()),
        changes=changes,
        switches_per_min=switches / (SLOT_S * room.in_turn.sum() / 60),
        cpu_share=cpu_s / (SLOT_S * len(timeline)),
    )


def _servers(room: SketchedRoom, timeline: list[dict[int, _Belief]]) -> tuple[np.ndarray, Counter[int]]:
    """The stream that serves each (slot, talker), or -1; and for how many slots each stream was a spare."""
    servers, doubled = np.full(room.in_turn.shape, -1), Counter[int]()
    for slot, talker in np.argwhere(room.in_turn).tolist():
        theirs = sorted((belief.slot, stream) for stream, belief in timeline[slot].items() if belief.talker == talker)
        if theirs:
            doubled.update(stream for _, stream in theirs[:-1])
            heard_slot, stream = theirs[-1]
            if (
                np.linalg.norm(room.mouths_m[slot, talker] - room.mouths_m[heard_slot - WINDOW_SLOTS // 2, talker])
                < _NEAR_M
            ):
                servers[slot, talker] = stream
    return servers, doubled


def _quality(
    room: SketchedRoom, talker: int, slots: np.ndarray, references: np.ndarray, covered: np.ndarray
) -> tuple[float, float, float]:
    """One talker's `gain_db`, `covered` and `short_db`."""
    images, rests = room.images[slots, talker].astype(float), room.rests[slots, talker].astype(float)
    snrs = images.sum(axis=0) / (rests.sum(axis=0) + 1e-20)
    loudness = np.median(images, axis=1)  # so that speech counts alike wherever its reference is
    share = loudness[covered].sum() / loudness.sum()
    at_references = np.flatnonzero(covered), references[covered]
    snr = images[at_references].sum() / (rests[at_references].sum() + 1e-20)
    errors = (1 - share) / (share + 1e-9) + 10 ** (-_FILTER_GAIN_DB / 10) / (snr + 1e-9)
    best_db = 10 * np.log10(snrs.max())
    return max(-10 * np.log10(errors), -10) - best_db, share, best_db - 10 * np.log10(snr) if snr else 0.0
