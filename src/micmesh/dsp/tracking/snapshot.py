"""A track as bytes. It tells heads where a talker is, and tells the next coordinator how to know them again."""

from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.primitives.units import Floats
from micmesh.dsp.tracking.loudspeakers import is_a_holder
from micmesh.dsp.tracking.nets import VOICE_SIZE
from micmesh.dsp.tracking.tdoa import TdoaVector
from micmesh.dsp.tracking.track import Track

_MOST_NODES = 120
_COUNTS = [(name, "<u4") for name in ("hearings", "held_hearings", "age_slots")]
_TALKER = np.dtype([("voice", "i1", VOICE_SIZE), ("voice_step", "<u2"), ("has_mouth", "?"), ("sway", "u1"), *_COUNTS])
_NODE = np.dtype([("node", "<u2"), ("delay", "<i2"), ("strength", "i1"), ("score", "i1")])
_STEPS_PER_SAMPLE, _STEPS_PER_DB, _STEPS_PER_VOICE = 16, 4, 256
_HEARSAY_WEIGHT = 5.0  # how many hearings another coordinator's scores count as
_EVIDENCE = 30.0  # it has been confirmed, so it is beyond doubt


def encode(track: Track, nodes: Sequence[int]) -> bytes:
    """`nodes` names the track's columns."""
    known = np.flatnonzero(track.score_weights)
    columns = known[np.argsort(-track.scores_db[known])[:_MOST_NODES]]
    step = min(int(np.abs(track.voice).max() * _STEPS_PER_VOICE / 127) + 1, 2**16 - 1)
    counts = (
        count % 2**32 for count in (track.hearings, track.held_hearings, max(track.heard_slot - track.born_slot, 0))
    )
    sway = round(track.sway * _STEPS_PER_SAMPLE)  # under `STALE_SAMPLES`, or as another snapshot had it
    talker = np.array((_bytes(track.voice * _STEPS_PER_VOICE / step), step, track.has_mouth, sway, *counts), _TALKER)
    paths = np.empty(len(columns), _NODE)
    paths["node"] = np.array(nodes)[columns]
    delays, strengths = track.paths
    paths["delay"] = np.round(delays[columns] * _STEPS_PER_SAMPLE)
    paths["strength"] = _bytes(strengths[columns] * 127)
    paths["score"] = _bytes(track.scores_db[columns] * _STEPS_PER_DB)
    return talker.tobytes() + paths.tobytes()


class Snapshot(NamedTuple):
    voice: Floats
    has_mouth: bool
    sway: float
    hearings: int
    held_hearings: int
    age_slots: int
    paths: NDArray[np.void]

    @classmethod
    def decode(cls, data: bytes) -> "Snapshot | None":
        nodes, left_over = divmod(len(data) - _TALKER.itemsize, _NODE.itemsize)
        if left_over or not 0 < nodes <= _MOST_NODES:
            return None
        talker = np.frombuffer(data, _TALKER, count=1)[0].item()
        voice, step, has_mouth, sway, hearings, held_hearings, age_slots = talker
        paths = np.frombuffer(data, _NODE, offset=_TALKER.itemsize)
        voice = voice * np.float32(step / _STEPS_PER_VOICE)
        return cls(voice, has_mouth, sway / _STEPS_PER_SAMPLE, max(hearings, 1), held_hearings, age_slots, paths)

    @property
    def nodes(self) -> list[int]:
        return [int(node) for node in self.paths["node"]]

    def track(self, columns: list[int], width: int, slot: int) -> Track:
        """As if last heard at `slot`, in a tracker that has `width` nodes and keeps this snapshot's in `columns`."""
        delays, strengths, scores_db, weights, shortfalls_db = np.zeros((5, width), np.float32)
        delays[columns], strengths[columns] = self.paths["delay"] / _STEPS_PER_SAMPLE, self.paths["strength"] / 127
        scores_db[columns], weights[columns] = self.paths["score"] / _STEPS_PER_DB, _HEARSAY_WEIGHT
        by_node = TdoaVector(delays, strengths), float(self.has_mouth), scores_db, weights, shortfalls_db
        track = Track(*by_node, self.voice, _EVIDENCE, 0.5, slot - self.age_slots, slot, self.hearings, history=0)
        track.held_hearings, track.amplified = self.held_hearings, min(self.held_hearings / self.hearings, 1)
        track.sway = self.sway
        return track


@lru_cache(32)
def paths_in(data: bytes) -> Mapping[int, tuple[float, float]]:
    """By node: the path's delay in samples, and its signed strength. Empty if the bytes are no snapshot."""
    snapshot = Snapshot.decode(data)
    paths = snapshot.paths[["node", "delay", "strength"]].tolist() if snapshot else []
    return {node: (delay / _STEPS_PER_SAMPLE, strength / 127) for node, delay, strength in paths if strength}


@lru_cache(32)
def is_of_a_holder(data: bytes) -> bool:
    """Whether the bytes are the snapshot of somebody who speaks through the loudspeakers."""
    snapshot = Snapshot.decode(data)
    return snapshot is not None and is_a_holder(snapshot.held_hearings, snapshot.hearings)


def _bytes(values: Floats) -> NDArray[np.int8]:
    return np.clip(np.round(values), -127, 127).astype(np.int8)
