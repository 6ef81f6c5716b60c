"""A signature is what one survey tells another of a talker: enough to know them again, and to rank the nodes."""

from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.tracking.ranking import Mean
from micmesh.dsp.tracking.rtf import RtfTemplate
from micmesh.dsp.tracking.source import BEYOND_DOUBT, Source
from micmesh.dsp.tracking.tdoa import TdoaVector
from micmesh.dsp.tracking.voice import PITCHES, SHAPES, Voice

_MOST_NODES = 120
_TALKER = np.dtype(
    [("pitches", "u1", PITCHES), ("shape", "<i2", SHAPES), ("slots", "u1"), ("hearings", "<u4"), ("age_slots", "<u4")]
)
_NODE = np.dtype([("node", "<u2"), ("delay", "<i2"), ("strength", "u1"), ("prominence", "i1")])
_STEPS_PER_SAMPLE, _STEPS_PER_DB = 16, 4
_HEARSAY_CELLS = 40.0  # what another survey's levels weigh against this one's own


def sign(source: Source, nodes: Sequence[int]) -> bytes:
    delays, strengths = source.place
    columns = np.argsort(-strengths)[: min(_MOST_NODES, np.count_nonzero(strengths))]
    pitches, shape_db, slots = source.voice
    age_slots = max(source.last_heard_slot - source.born_slot, 0) % 2**32
    talker = np.array((pitches * 255, np.round(shape_db * _STEPS_PER_DB), slots, source.hearings, age_slots), _TALKER)
    signed = np.empty(len(columns), _NODE)
    signed["node"] = np.array(nodes)[columns]
    signed["delay"] = np.round(delays[columns] * _STEPS_PER_SAMPLE)
    signed["strength"] = np.ceil(np.minimum(strengths[columns], 1) * 255)
    signed["prominence"] = _signed_bytes(source.prominence.values_db[columns])
    return talker.tobytes() + signed.tobytes()


class Snapshot(NamedTuple):
    voice: Voice
    hearings: int
    age_slots: int
    signed: NDArray[np.void]

    @classmethod
    def read(cls, signature: bytes) -> "Snapshot | None":
        nodes, left_over = divmod(len(signature) - _TALKER.itemsize, _NODE.itemsize)
        if left_over or not 0 < nodes <= _MOST_NODES:
            return None
        pitches, shape, slots, hearings, age_slots = np.frombuffer(signature, _TALKER, count=1)[0]
        voice = Voice(pitches / 255, shape / _STEPS_PER_DB, float(slots))
        return cls(voice, int(hearings), int(age_slots), np.frombuffer(signature, _NODE, offset=_TALKER.itemsize))

    @property
    def nodes(self) -> list[int]:
        return [int(node) for node in self.signed["node"]]

    def source(self, columns: list[int], width: int, slot: int) -> Source:
        """The talker, in a survey that has `width` nodes and keeps this signature's in `columns`."""
        place, prominence = TdoaVector(*np.zeros((2, width), np.float32)), Mean.empty(width)
        place.delays[columns] = self.signed["delay"] / _STEPS_PER_SAMPLE
        place.strengths[columns] = self.signed["strength"] / 255
        prominence.values_db[columns] = self.signed["prominence"] / _STEPS_PER_DB
        prominence.weights[columns] = _HEARSAY_CELLS
        source = Source(RtfTemplate.of(place), slot)
        source.voice, source.prominence, source.seat = self.voice, prominence, place
        source.hearings, source.born_slot = self.hearings, slot - self.age_slots
        source.proof, source.clocks_changed = BEYOND_DOUBT, True
        return source


@lru_cache(32)
def paths_in(signature: bytes) -> Mapping[int, tuple[float, float]]:
    """By node: the direct path's delay in samples, and its strength. Empty if the bytes are no signature."""
    read = Snapshot.read(signature)
    arrivals = read.signed[["node", "delay", "strength"]].tolist() if read else []
    return {node: (delay / _STEPS_PER_SAMPLE, strength / 255) for node, delay, strength in arrivals}


def _signed_bytes(values_db: NDArray[np.floating]) -> NDArray[np.int8]:
    return np.clip(np.round(values_db * _STEPS_PER_DB), -127, 127).astype(np.int8)
