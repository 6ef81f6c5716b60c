"""A node's noise floor, through a dropout of its microphone."""

import numpy as np
import pytest

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.tracking.levels import LevelHistory
from micmesh.dsp.tracking.sketch import BANDS, BINS, Sketched
from micmesh.dsp.tracking.track import REFRESH_SLOTS


def floors_db(*spells: tuple[float, list[float]]) -> list[float]:
    """By node, after those spells of so many seconds at such levels."""
    history = LevelHistory()
    for seconds, levels_db in spells:
        by_node = np.tile(np.array(levels_db, np.float32), (REFRESH_SLOTS, 1))
        phases = np.zeros((*by_node.shape, BINS // 4), np.uint8)
        sketched = Sketched(phases, np.repeat(by_node[..., None], BANDS, axis=2), by_node, by_node, by_node)
        for _ in range(round(seconds / SLOT_S / REFRESH_SLOTS)):
            window = history.window(sketched, REFRESH_SLOTS)
    return [float(it) for it in window.floors_db[:, 0]]


USUAL, DROPPED = [-60.0, -60.0, -60.0], [-110.0, -60.0, -60.0]


@pytest.mark.parametrize(("away_s", "back_s"), [(1, 0.25), (20, 0.25), (1, 40), (60, 3)])
def test_a_node_that_is_back_from_a_dropout_has_its_old_floor(away_s: float, back_s: float) -> None:
    assert floors_db((6, USUAL), (away_s, DROPPED), (back_s, USUAL)) == pytest.approx(USUAL, abs=1)


def test_a_floor_follows_a_gain_that_stays_down() -> None:
    assert floors_db((6, USUAL), (32, DROPPED)) == pytest.approx(DROPPED, abs=1)


def test_floors_follow_at_once_when_the_whole_room_falls_quiet() -> None:
    assert floors_db((6, [-20.0] * 3), (0.25, USUAL)) == pytest.approx(USUAL, abs=1)


def test_a_near_talkers_first_pause_is_no_dropout() -> None:
    assert floors_db((3, [-20.0, -55.0, -55.0]), (0.25, USUAL)) == pytest.approx(USUAL, abs=1)


@pytest.mark.parametrize(("before_s", "level_db"), [(6, -80.0), (3, -110.0), (0, -110.0)])
def test_a_node_has_its_old_floor_within_ten_seconds_of_a_shallow_or_an_early_dropout(
    before_s: float, level_db: float
) -> None:
    assert floors_db((before_s, USUAL), (1, [level_db, *USUAL[1:]]), (10, USUAL)) == pytest.approx(USUAL, abs=1)


def test_floors_stay_while_the_whole_room_is_loud_for_long() -> None:
    assert floors_db((6, USUAL), (10, [-30.0, -35.0, -35.0])) == pytest.approx([-56.0] * 3, abs=1)


_N134 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N134: a node that begins in one has no old floor")


@pytest.mark.parametrize(
    ("before_s", "away_s", "level_db"),
    [(6, 1, -80.0), (3, 1, -110.0), (6, 60, -110.0), pytest.param(0, 1, -110.0, marks=_N134)],
)
def test_a_node_has_its_old_floor_at_once_after_any_dropout(before_s: float, away_s: float, level_db: float) -> None:
    dropped = [level_db, *USUAL[1:]]
    assert floors_db((before_s, USUAL), (away_s, dropped), (0.5, USUAL)) == pytest.approx(USUAL, abs=1)


@pytest.mark.parametrize("away_s", [40, 90])
def test_a_node_that_was_not_heard_for_a_while_has_its_true_floor_when_it_is_back(away_s: float) -> None:
    spells = (6, USUAL), (away_s, [np.nan, *USUAL[1:]]), (5, USUAL)
    assert floors_db(*spells) == pytest.approx(USUAL, abs=1)


@pytest.mark.parametrize(("before_db", "speech_s"), [(-60.0, 3), (-60.0, 6), (-30.0, 3)])
def test_a_node_that_comes_back_while_its_talker_speaks_has_its_true_floor_at_their_first_pause(
    before_db: float, speech_s: float
) -> None:
    away, speech = (90, [np.nan, *USUAL[1:]]), (speech_s, [-25.0, *USUAL[1:]])
    assert floors_db((6, [before_db] * 3), away, speech, (0.25, USUAL)) == pytest.approx(USUAL, abs=1)
