"""Three people who sway and turn their heads, in a room that echoes for half a second."""

import json
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest

from audit import rooms, schedule
from audit.truth import RATE_HZ
from micmesh.commands.cli import main
from tests.speech import voice

SECONDS, TALKERS, NODES = 40, 3, 12


def overlapping(_: Path, talkers: int, samples: int, *__: object) -> tuple[np.ndarray, np.ndarray]:
    turns = np.zeros((talkers, samples), bool)
    for number, start_s in enumerate(range(1, SECONDS - 4, 3)):
        turns[number % talkers, start_s * RATE_HZ : (start_s + 5) * RATE_HZ] = True
    return np.stack([voice(samples / RATE_HZ, dbfs=0, from_s=13 * it) for it in range(talkers)]) * turns, turns


@pytest.mark.slow
def test_talkers_who_sway_and_turn_in_an_echoing_room_have_one_stream_each(tmp_path: Path) -> None:
    room = rooms.Room(
        "hall", 4146430445, "horseshoe", NODES, TALKERS, (12.25, 6.84, 3.92), 0.5, 1.8, 0.15, 0, 1, 0, 0, -40, 28
    )
    with patch.object(rooms, "converse", overlapping):
        rooms.render(room, tmp_path, SECONDS, tmp_path)
    table = {"name": "hall", "nodes": NODES, "recording": str(tmp_path / "mics")}
    schedule.write_scenario(tmp_path / "hall.toml", {"seed": 1, "duration_s": SECONDS}, [table], [])
    if main(["run", str(tmp_path / "hall.toml"), "--virtual", "--out", str(tmp_path / "run")]):
        pytest.fail("the room did not run")
    plans = map(json.loads, (tmp_path / "run" / "plans.jsonl").read_text().splitlines())
    assert max(len(plan["groups"]) for plan in plans) == TALKERS
