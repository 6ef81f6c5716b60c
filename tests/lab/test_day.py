"""`micmesh day`: drawing, sharing out, resuming, joining, comparing and the page."""

import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from micmesh.commands import day as day_command
from micmesh.commands.cli import main
from micmesh.lab.day import draw, results, running, tables
from micmesh.lab.day.results import Conditions, RoomResult
from micmesh.lab.day.running import Day, DrawnRoom
from micmesh.node.settings import NodeSettings

pytestmark = pytest.mark.virtual

TIDY = Conditions(real=False, speech=None, noises=None, words=False, caution=1, signals=NodeSettings.signals)
TINY_ROOM = "duration_s = 14\n[[room]]\nsize_m = [8, 6, 3]\nrt60_s = 0.3\nnodes = 6\ntalkers = 1\n"


def made_up_day(folder: Path, gains_db: dict[int, float], conditions: Conditions = TIDY) -> Path:
    for seed, gain_db in gains_db.items():
        figures: dict[str, object] = {"gain_db": gain_db, "wer": None, "crashes": 0, "talkers": []}
        figures["ghost_streams"] = None if seed else 2
        figures["broken"] = {"never_worse": seed % 2}
        RoomResult(draw.kind_of(seed), seed, conditions, "", figures, {}).save(folder)
    return folder


def test_the_script_in_scenarios_draws_the_same_rooms(tmp_path: Path) -> None:
    script = Path(__file__).parents[2] / "scenarios" / "draw_day.py"
    subprocess.run([sys.executable, "-S", script, tmp_path, "--first-seed", "7", "--rooms", "2", "--real"], check=True)
    assert (tmp_path / "1-panel.toml").read_text() == draw.scenario("panel", 8, real=True)


def test_shares_hold_every_room_once_and_as_many_of_each_kind(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    shares: list[list[DrawnRoom]] = []

    def note_rooms(_day: Day, rooms: list[DrawnRoom], _jobs: int) -> dict[str, str]:
        shares.append(rooms)
        return {}

    monkeypatch.setattr(day_command, "run_day", note_rooms)
    for share in range(5):
        assert main(["day", "--first-seed", "10", "--out", str(tmp_path), "--real", "--share", f"{share}/5"]) == 0
    assert sorted(room.seed for share in shares for room in share) == list(range(10, 110))
    assert {sum(room.kind == kind for room in share) for share in shares for kind in draw.KINDS} == {4}
    assert all(room.scenario.seed == room.seed for room in shares[0])


def test_a_key_that_is_set_takes_the_place_of_the_drawn_one() -> None:
    drawn = DrawnRoom("panel", 8, draw.scenario("panel", 8, real=True))
    (room,) = drawn.with_keys(['pa = "roving"', "desk_feed = true"]).scenario.rooms
    assert room == replace(drawn.scenario.rooms[0], pa="roving", desk_feed=True)
    assert drawn.with_keys([]) == drawn


def test_a_ratio_is_of_the_medians() -> None:
    rates = [{"wer": wer, "wer_best_mic": best} for wer, best in ((0.1, 0.5), (0.2, 0.1), (0.6, 0.4))]
    (words,) = tables.all_by_kind([RoomResult("panel", 0, TIDY, "", each, {}) for each in rates]).values()
    assert words[1] == ["panel", "3", "40.0%", "20.0%", "0.50"]


@pytest.mark.slow
def test_a_day_runs_resumes_and_plays_its_worst_moment(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.setattr(draw, "scenario", lambda *_: TINY_ROOM)
    made_up_day(tmp_path, {0: 3.0})
    command = ["day", "--first-seed", "0", "--rooms", "2", "--out", str(tmp_path), "--no-words"]
    assert main(command) == 0
    earlier, fresh = results.load(tmp_path)
    assert (earlier.figures["gain_db"], fresh.name, fresh.figures["talkers_found_share"]) == (3, "1-panel", 1)
    assert fresh.figures["datagrams_per_s"] > 10
    assert not any((tmp_path / "runs").iterdir())
    assert (tmp_path / "day.html").read_text().count("data:audio/mpeg") == 2
    assert main([*command, "--real"]) == 2
    assert "holds another day" in capsys.readouterr().err


@pytest.mark.parametrize(("breach", "is_kept"), [("order_jump", True), ("never_worse", False)])
def test_a_run_that_breaks_a_promise_is_kept(tmp_path, monkeypatch, breach, is_kept):
    monkeypatch.setattr(running, "render", lambda *_, **__: {})
    monkeypatch.setattr(running, "_run_mesh", lambda *_: {"gain_db": 1.0, "crashes": 0, "broken": {breach: 1}})
    monkeypatch.setattr(running.os, "environ", dict(running.os.environ))
    day, room = Day(tmp_path, False, None, None, False, NodeSettings()), DrawnRoom("panel", 1, TINY_ROOM)
    running._run_room(day, room, [running.MESH])
    assert (tmp_path / "runs" / room.name / "scenario.toml").exists() == is_kept


def test_parts_are_joined_and_compared_room_by_room(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    before = made_up_day(tmp_path / "before", {0: 1.0, 5: 4.0, 10: 2.0, 1: 9.0, 2: 0.0})
    parts = [made_up_day(tmp_path / "a", {0: 2.0, 1: 8.5}), made_up_day(tmp_path / "b", {5: 7.0, 10: 4.0})]
    whole = tmp_path / "whole"
    assert main(["day-report", str(whole), "--join", *map(str, parts), "--against", str(before)]) == 0
    printed = capsys.readouterr().out
    assert "never_worse: 2 in 2 of 4 rooms" in printed
    assert "a ghost or an unlinked change of stream: 1;" in printed
    assert next(iter(tables.all_by_kind(results.load(whole)).values()))[1][:4] == ["keynote", "3", "4.0", "2.0"]
    assert tables.changes_by_kind(results.load(whole), results.load(before))["Sound"][1] == ["keynote", "3", "+2.0±0.6"]
    assert tables.changes_by_room(results.load(whole), results.load(before))[1][:2] == ["1-panel", "9.0 > 8.5"]


@pytest.mark.parametrize(
    "option",
    ["--share=4/4", "--kinds=wedding", "--rooms=0", "--speech=nowhere", "--against=no", "--set=x", "--method=magic"],
)
def test_bad_input_gets_one_line(option: str, tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    assert main(["day", "--first-seed", "0", "--out", str(tmp_path / "day"), option]) == 2
    assert capsys.readouterr().err.count("\n") == 1
    assert not (tmp_path / "day").exists()
