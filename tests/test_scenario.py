"""The scenario format: its defaults, and that bad input is refused by name."""

import json
import tomllib
from pathlib import Path

import msgspec
import numpy as np
import pytest
import soundfile

from micmesh.common import InputError
from micmesh.lab.recording import Recording
from micmesh.lab.scenario import Scenario, load, parse

SHIPPED = sorted((Path(__file__).parents[1] / "scenarios").rglob("*.toml"))


def from_toml(text: str) -> Scenario:
    return parse(tomllib.loads(text))


def test_an_empty_scenario_is_one_full_room() -> None:
    scenario = from_toml("")
    (room,) = scenario.rooms
    assert (scenario.seed, scenario.duration_s, scenario.radio.kbps, scenario.faults) == (1, 120, 4000, ())
    assert (room.name, room.nodes, room.talkers, room.walks, room.bad_mics) == ("aspen", 60, 8, (), ())


@pytest.mark.parametrize("file", SHIPPED, ids=lambda file: file.stem)
def test_a_shipped_scenario_loads_and_survives_being_written_into_a_run(file: Path) -> None:
    scenario = load(file)
    assert parse(json.loads(msgspec.json.encode(scenario))) == scenario


def test_a_name_covers_its_copies() -> None:
    scenario = from_toml("""
        room = [{ name = "oak", copies = 2 }, { name = "oak-hall" }]
        fault = [{ room = "oak" }, { room = "oak-2" }, {}]
    """)
    struck = [[room.name for room in scenario.rooms_struck_by(fault)] for fault in scenario.faults]
    assert struck == [["oak-1", "oak-2"], ["oak-2"], ["oak-1", "oak-2", "oak-hall"]]


def test_a_fault_repeats_until_ten_seconds_before_the_end() -> None:
    (fault,) = from_toml("fault = [{ at_s = 30, every_s = 15 }]").faults
    assert fault.times_s(85) == [30, 45, 60, 75]
    assert fault.times_s(84) == [30, 45, 60]
    assert fault.times_s(35) == [30]


def test_a_lone_talker_needs_no_at_once() -> None:
    assert from_toml("room = [{ talkers = 1 }]").rooms[0].at_once <= 1


@pytest.mark.parametrize(
    ("text", "key"),
    [
        ("sead = 1", "sead"),
        ("duration_s = inf", "duration_s"),
        ("duration_s = nan", "duration_s"),
        ("radio = { loss = 2 }", "radio.loss"),
        ("room = []", "room"),
        ("room = [{ mics = 2 }]", "mics"),
        ("room = [{ nodes = 0 }]", "room[0].nodes"),
        ("room = [{ name = '../up' }]", "room[0].name"),
        ("room = [{ size_m = [15, 11] }]", "room[0].size_m"),
        ("room = [{ layout = 'theatre' }]", "room[0].layout"),
        ("room = [{ talkers = 2, at_once = 3 }]", "room[0].at_once"),
        ("room = [{ copies = 2 }, { name = 'aspen-2' }]", "room.name"),
        ("room = [{ walks = [{ talker = 8 }] }]", "room[0].walks[0].talker"),
        ("room = [{ walks = [{ at_s = 40 }, { at_s = 43 }] }]", "room[0].walks[1].at_s"),
        ("room = [{ bad_mics = [{ node = 60 }] }]", "room[0].bad_mics[0].node"),
        ("fault = [{ target = 60 }]", "fault[0].target"),
        ("fault = [{ target = 'boss' }]", "fault[0].target"),
        ("fault = [{ room = 'birch' }]", "fault[0].room"),
        ("fault = [{ at_s = 500 }]", "fault[0].at_s"),
        ("fault = [{ do = 'pause', disk = 'empty' }]", "fault[0].disk"),
        ("fault = [{ do = 'kill', loss = 0.5 }]", "fault[0].loss"),
    ],
)
def test_a_bad_key_or_value_is_named_in_one_line(text: str, key: str) -> None:
    with pytest.raises(InputError) as refusal:
        from_toml(text)
    assert key in str(refusal.value)
    assert "\n" not in str(refusal.value)


def test_a_file_that_is_missing_or_not_toml_is_refused(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="cannot read"):
        load(tmp_path / "s.toml")
    (tmp_path / "s.toml").write_text("seed = = 1")
    with pytest.raises(InputError, match="not valid TOML"):
        load(tmp_path / "s.toml")


@pytest.fixture
def recorded(tmp_path: Path) -> Path:
    """A scenario file beside a recording of three nodes with two microphones each."""
    (tmp_path / "takes").mkdir()
    for node in range(3):
        soundfile.write(tmp_path / f"takes/{node}.wav", np.tile([node / 8, -0.5], (100, 1)), 16_000)
    (tmp_path / "s.toml").write_text("[[room]]\nrecording = 'takes'\n")
    return tmp_path / "s.toml"


def test_a_recording_decides_the_nodes_and_is_silent_beyond_its_ends(recorded: Path) -> None:
    (room,) = load(recorded).rooms
    assert (room.nodes, room.mics_per_node) == (3, 2)
    assert room.recording is not None
    expected = np.pad(np.tile([[0.25], [-0.5]], 100), [(0, 0), (5, 7)])
    np.testing.assert_array_equal(Recording(room.recording).recorded(2, -5, 107), expected)


def test_a_recording_with_a_missing_file_is_refused(recorded: Path) -> None:
    with pytest.raises(InputError, match=r"3\.wav is missing"):
        parse({"room": [{"recording": "takes", "nodes": 4}]}, beside=recorded.parent)
    (recorded.parent / "takes/1.wav").unlink()
    with pytest.raises(InputError, match=r"1\.wav is missing"):
        load(recorded)


@pytest.mark.parametrize(
    ("shape", "rate_hz", "problem"),
    [((100, 2), 44_100, "is at 44100 Hz"), ((100, 1), 16_000, "has 1 channels"), ((0, 2), 16_000, "is empty")],
)
def test_a_recording_with_an_odd_file_is_refused(
    recorded: Path, shape: tuple[int, int], rate_hz: int, problem: str
) -> None:
    soundfile.write(recorded.parent / "takes/1.wav", np.zeros(shape), rate_hz)
    with pytest.raises(InputError, match=f"1.wav {problem}"):
        load(recorded)


@pytest.mark.parametrize(
    ("keys", "problem"),
    [
        ({"pa": "choir"}, r"room\[0\].pa: .*choir"),
        ({"restless": 2}, "restless"),
        ({"lectern_m": 9}, "lectern_m: is over half"),
        ({"changes": [{"talker": 8}]}, r"changes\[0\].talker: the room has only 8"),
        ({"changes": [{"do": "swap"}]}, "seat_of: a swap needs"),
        ({"changes": [{"do": "arrive", "seat_of": 9}]}, "seat_of: the room has only 8"),
        ({"responses": "absent.npy"}, "responses: cannot read"),
        ({"responses": "flat.npy"}, r"responses: .* has the shape \[3, 100\]"),
        ({"mic_responses": "text.npy"}, "mic_responses: .* is not a .npy file"),
        ({"responses": "good.npy", "talkers": 3}, "responses: .* has talkers = 2, not 3"),
        ({"responses": "good.npy", "restless": 1}, "restless: needs a simulated room"),
    ],
)
def test_an_impossible_real_room_is_refused_in_one_line(tmp_path: Path, keys: dict[str, object], problem: str) -> None:
    np.save(tmp_path / "flat.npy", np.ones((3, 100)))
    np.save(tmp_path / "good.npy", np.ones((2, 3, 100)))
    (tmp_path / "text.npy").write_text("not numbers")
    with pytest.raises(InputError, match=problem) as refusal:
        parse({"room": [keys]}, beside=tmp_path)
    assert "\n" not in str(refusal.value)
