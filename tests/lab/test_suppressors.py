"""The lab's microphones that suppress noise, and its unlike floors."""

import numpy as np
import pytest

from micmesh.common import RATE_HZ
from micmesh.lab.day import draw
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse
from micmesh.lab.scene import Scene


def levels_db(**keys):
    """Returns each node's quiet and loud levels."""
    room = {"nodes": 4, "talkers": 2, "at_once": 0.6, "size_m": [6, 5, 3], "rt60_s": 0.3, **keys}
    scene = Scene.load(render(parse({"seed": 3, "duration_s": 12, "room": [room]}))["aspen"])
    frames = np.array([scene.mic(node, 0, 12 * RATE_HZ) for node in range(4)]).reshape(4, -1, 1000)
    return 20 * np.log10(np.quantile(frames.std(axis=2), [0.05, 0.98], axis=1))


@pytest.mark.slow
def test_the_keys_move_the_floors_and_leave_the_speech():
    plain = levels_db()
    floors_db, speech_db = levels_db(suppressors=0.5) - plain
    assert np.count_nonzero(floors_db < -6) == np.count_nonzero(floors_db == 0) == 2
    assert np.abs(speech_db).max() < 1
    floors_db, speech_db = levels_db(floor_spread_db=15) - plain
    assert floors_db.min() >= 0 and np.ptp(floors_db) > 3
    assert np.abs(speech_db).max() < 1


@pytest.mark.parametrize("real", [False, True])
def test_mixed_microphones_change_nothing_else_of_a_drawn_room(real):
    plain, mixed = draw.scenario("board", 8, real), draw.scenario("board", 8, real, mixed_microphones=True)
    assert mixed.startswith(plain) and "suppressors" in mixed.removeprefix(plain)
