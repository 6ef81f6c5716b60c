"""The rooms that the tracker learns in."""

import numpy as np

from micmesh.dsp.tracking.sketch import LEVEL_BYTES, SKETCH_BYTES
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.lab.training.tracking.rooms import variants

SLOTS, NODES, USUAL = 400, 30, 150


def steady_room():
    by_talker, never = np.ones((SLOTS, 1, NODES)), np.zeros((SLOTS, 1), bool)
    sketches, places_m = np.full((SLOTS, NODES, SKETCH_BYTES), USUAL, np.uint8), np.random.default_rng(0).random
    by_slot = sketches, np.ones((SLOTS, NODES), bool), sketches[:, :3], never, never, by_talker, by_talker
    by_node = places_m((NODES, 3)), np.zeros(NODES), np.zeros(NODES, bool)
    return SketchedRoom(*by_slot, places_m((SLOTS, 1, 3)), *by_node, np.array(["reader"]))


def test_some_training_rooms_have_dropouts_which_only_lower_levels():
    room, random = steady_room(), np.random.default_rng(0)
    falls = [USUAL - each.sketches.astype(int) for _ in range(20) for each in variants(room, random)]
    assert 5 < sum(fall.any() for fall in falls) < 20
    for fall in falls:
        assert fall.min() == 0 and fall.sum() == fall[..., LEVEL_BYTES].sum()
    assert (room.sketches == USUAL).all()
