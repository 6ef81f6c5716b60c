"""Three people who sway and turn their heads, in a room that echoes for half a second.

Whether one hearing of it has a spare track turns on the last bit of a sample. So the tracker is judged on many.
"""

import json
from itertools import count
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest
import soundfile

from audit import rooms, schedule
from audit.truth import RATE_HZ
from micmesh.commands.cli import main
from micmesh.dsp.primitives.units import BLOCK
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.sketch import sketch
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from tests.speech import voice

SECONDS, TALKERS, NODES = 40, 3, 12

pytestmark = [pytest.mark.slow, pytest.mark.virtual]


def overlapping(_: Path, talkers: int, samples: int, *__: object) -> tuple[np.ndarray, np.ndarray]:
    turns = np.zeros((talkers, samples), bool)
    for number, start_s in enumerate(range(1, SECONDS - 4, 3)):
        turns[number % talkers, start_s * RATE_HZ : (start_s + 5) * RATE_HZ] = True
    return np.stack([voice(samples / RATE_HZ, dbfs=0, from_s=13 * it) for it in range(talkers)]) * turns, turns


@pytest.fixture(scope="module")
def recording(tmp_path_factory: pytest.TempPathFactory) -> Path:
    room = rooms.Room(
        "hall", 4146430445, "horseshoe", NODES, TALKERS, (12.25, 6.84, 3.92), 0.5, 1.8, 0.15, 0, 1, 0, 0, -40, 28
    )
    with patch.object(rooms, "converse", overlapping):
        rooms.render(room, folder := tmp_path_factory.mktemp("hall"), SECONDS, folder)
    return folder / "mics"


def most_tracks(recording: Path, seed: int) -> int:
    """The seed draws where the slots begin, and which sketches are lost."""
    random, finder, most = np.random.default_rng(seed), PlaceFinder(count(1).__next__), 0
    start, slots = int(random.integers(BLOCK)), SECONDS * RATE_HZ // BLOCK - 1
    sounds = (soundfile.read(recording / f"{node}.wav", slots * BLOCK, start, dtype="float32") for node in range(NODES))
    sketches = [sketch(sound.reshape(slots, BLOCK)) for sound, _ in sounds]
    for until in range(REFRESH_SLOTS, slots, REFRESH_SLOTS):
        for node in np.flatnonzero(random.random(NODES) > 0.02).tolist():
            for slot in range(until - REFRESH_SLOTS, until):
                finder.add(node, slot, sketches[node][slot])
        finder.refresh(until)
        most = max(most, len(finder.places))
    return most


def test_talkers_who_sway_and_turn_in_an_echoing_room_mostly_have_one_track_each(recording: Path) -> None:
    tracks = [most_tracks(recording, seed) for seed in range(21)]
    assert min(tracks) == np.median(tracks) == TALKERS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="X5: one hearing in ten has a fourth track")
def test_they_always_have(recording: Path) -> None:
    assert all(most_tracks(recording, seed) == TALKERS for seed in range(150))


def streams_in_the_mesh(recording: Path, folder: Path, seed: int) -> tuple[int, float]:
    """The most at once, and the seconds of spare ones."""
    table, run = {"name": "hall", "nodes": NODES, "recording": str(recording)}, folder / str(seed)
    schedule.write_scenario(folder / "hall.toml", {"seed": seed, "duration_s": SECONDS}, [table], [])
    assert main(["run", str(folder / "hall.toml"), "--virtual", "--out", str(run)]) == 0
    plans = sorted(map(json.loads, (run / "plans.jsonl").read_text().splitlines()), key=lambda it: it["at"])
    streams, times_s = np.array([(len(plan["groups"]), plan["at"] - plans[0]["at"]) for plan in plans]).T
    return streams.max(), (streams - TALKERS).clip(0) @ np.diff(times_s, append=max(times_s[-1], SECONDS))


_X5 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="X5: a fourth track, and voices that are all alike")


@pytest.mark.parametrize("seed", [pytest.param(seed, marks=_X5 if seed == 2 else ()) for seed in range(1, 11)])
def test_in_the_whole_mesh_each_gets_one_stream(recording: Path, tmp_path: Path, seed: int) -> None:
    """Some runs have a spare stream for longer (X5)."""
    most, spare_s = streams_in_the_mesh(recording, tmp_path, seed)
    assert most >= TALKERS and spare_s < 5


def test_and_some_of_those_runs_have_no_spare_stream_at_all(recording: Path, tmp_path: Path) -> None:
    assert any(streams_in_the_mesh(recording, tmp_path, seed)[0] == TALKERS for seed in range(1, 9))
