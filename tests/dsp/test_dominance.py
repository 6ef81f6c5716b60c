"""Each source's share of each node's power is found from the nodes' levels."""

import numpy as np
import pytest

from micmesh.dsp.primitives.units import BLOCK
from micmesh.dsp.tracking.dominance import power_shares
from micmesh.dsp.tracking.levels import Window
from micmesh.dsp.tracking.sketch import BANDS, Sketched
from micmesh.dsp.tracking.track import WINDOW_SLOTS
from tests.node.toy_room import ToyRoom, new_tracker

SEATS, NODES = np.array([2.0, 9.0]), 12
GAINS = 1 / (1 + (np.arange(NODES) - SEATS[:, None]) ** 2) + 0.02  # (source, node), with the room's echo


def window_of(powers: np.ndarray, microphones_db: np.ndarray) -> Window:
    usual_db = np.repeat(microphones_db[:, None], BANDS, axis=1)
    levels_db = np.tile(10 * np.log10(powers)[:, None] + usual_db - 60, (WINDOW_SLOTS, 1, 1))
    sketched = Sketched(*[np.zeros(0)] * len(Sketched._fields))._replace(levels_db=levels_db)
    return Window(sketched, usual_db - 90, usual_db, np.zeros(NODES))


@pytest.mark.parametrize("louder_db", [-10, 0, 10, 20])
def test_the_shares_are_true_whatever_the_microphones_gains_and_though_a_node_is_silent(louder_db: float) -> None:
    parts = GAINS * np.array([[1], [10 ** (louder_db / 10)]])
    window = window_of(parts.sum(axis=0), np.random.default_rng(1).normal(0, 5, NODES))
    window.sketched.levels_db[:, 5] = window.sketched.levels_db[:3, 7] = np.nan
    shares = power_shares(10 * np.log10(GAINS) + np.array([[7], [-4]]), window)
    assert np.abs(shares - parts / parts.sum(axis=0)).max() < 0.05


def test_the_trackers_shares_rise_and_fall_with_the_true_powers_at_each_talkers_best_node() -> None:
    room, other = ToyRoom(8), ToyRoom(8)
    room.talk(0, 8, (0.5, 0.5), voice=0)
    other.talk(0, 8, (3.5, 2.5), voice=1)
    images = np.array([room.sound, other.sound / 4])
    room.sound = images.sum(axis=0)
    finder, told, true = new_tracker(), list[float](), list[float]()
    for refresh in range(30):
        room.feed(finder, refresh * 0.256, (refresh + 1) * 0.256)
        window = slice((finder.news.slot - WINDOW_SLOTS) * BLOCK, finder.news.slot * BLOCK)
        for speech in finder.news.speech if len(finder.news.speech) > 1 and refresh else ():
            powers = np.square(images[:, speech.nodes[0], window]).sum(axis=1)
            told.append(speech.share)
            true.append(powers[int(speech.nodes[0] >= 10)] / powers.sum())
    assert len(told) > 20 and np.corrcoef(told, true)[0, 1] > 0.8
