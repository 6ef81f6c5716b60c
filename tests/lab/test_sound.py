"""The main job, on virtual time, as the checker sees it."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from micmesh.commands.cli import main
from micmesh.common import RATE_HZ

pytestmark = pytest.mark.virtual

ROOM = "[[room]]\nnodes = 14\ntalkers = 3\nat_once = 2\nsize_m = [9, 7, 3]\nrt60_s = 0.45\n"


def measure(folder: Path, head: str, room: str = "") -> Any:
    (folder / "scenario.toml").write_text(f"seed = 11\n{head}\n{ROOM}{room}")
    assert main(["run", str(folder / "scenario.toml"), "--virtual", "--out", str(folder / "run")]) == 0
    main(["check", str(folder / "run"), "--jobs", "1"])
    return json.loads((folder / "run/report.json").read_text())


@pytest.mark.slow
def test_every_talker_gets_a_stream_that_beats_the_best_microphone(tmp_path: Path) -> None:
    report = measure(tmp_path, "duration_s = 40")
    assert report["broken"] == {}
    assert (report["talkers_found_share"], report["ghost_streams"], report["stream_changes"]) == (1, 0, 0)
    assert report["gain_db"] > 6
    assert report["late_share"] <= 0.005


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KN48: other voices leak in")
def test_other_sound_is_15_db_under_a_talker_in_every_frame_of_their_speech(tmp_path: Path) -> None:
    measure(tmp_path, "duration_s = 12", 'name = "elm"')
    frames = np.genfromtxt(tmp_path / "run/detail/elm.csv", delimiter=",", names=True)
    assert frames["snr_db"][frames["checked"] == 1].min() > 15


def test_filtering_comes_back_when_a_head_and_then_the_coordinator_die(tmp_path: Path) -> None:
    faults = (
        'fault = [{ at_s = 22, target = "head" }, { at_s = 31, target = "coordinator", disk = "empty", for_s = 2 }]'
    )
    report = measure(tmp_path, f"duration_s = 40\n{faults}")
    assert report["broken"] == {}
    assert (report["stream_changes"], report["saved_share"]) == (0, 1)
    assert report["recovery_s"] <= 2
    assert report["gain_db"] > 3


MISSED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="G10: the survey takes these cards for prompt ones"
)


@pytest.mark.slow
@pytest.mark.parametrize(("name", "shared_ms"), [("birch", 0), pytest.param("aspen", 34, marks=MISSED)])
def test_frames_of_late_sound_cards_say_when_they_were_captured(tmp_path: Path, name: str, shared_ms: int) -> None:
    """Birch draws delays from 4 ms to 77, and aspen from 34 to 79. No sound can show what all cards share."""
    report = measure(tmp_path, "duration_s = 9", f'name = "{name}"\ncapture_delay_ms = 80')
    frames = np.genfromtxt(tmp_path / f"run/detail/{name}.csv", delimiter=",", names=True)
    assert report["frames"] > 50 and len(set(frames["reference"])) > 1
    assert np.abs(frames["claimed_error_ms"][frames["anchor"] == 1]).max() < shared_ms + 15
    assert not [breach for breach in report["broken"] if breach.startswith("order")]


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_late_cards_are_still_allowed_for_after_a_power_cut(tmp_path: Path, disk: str) -> None:
    """The cards are up to 77 ms late. What is left is the survey's own error, as in a room with no power cut."""
    cut = f'fault = [{{ at_s = 12, target = "any", count = 14, for_s = 0.5, disk = "{disk}" }}]'
    measure(tmp_path, f"duration_s = 20\n{cut}", 'name = "birch"\ncapture_delay_ms = 80')
    frames = np.genfromtxt(tmp_path / "run/detail/birch.csv", delimiter=",", names=True)
    assert np.abs(frames["claimed_error_ms"][frames["anchor"] == 1]).max() < 15
    assert (frames["anchor"][frames["true_sample"] > 14 * RATE_HZ] == 1).sum() > 30


@pytest.mark.slow
def test_phones_behind_the_bridge_are_separated_in_time(tmp_path: Path) -> None:
    """Their wait is longer than a slot, and heads that come after the first must still wait for their signals."""
    report = measure(tmp_path, "duration_s = 40", 'devices = "phones"')
    assert report["talkers_found_share"] == 1 and report["gain_db"] > 4
    assert report["late_share"] <= 0.01 and report["degraded_share"] < 0.1
    assert sum(count for name, count in report["broken"].items() if name != "never_worse") < 10  # a slip may show
