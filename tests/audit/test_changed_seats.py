"""One voice takes turns from two seats. That may be twins or one person, and no microphone can tell which."""

import json
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest

from audit import hearing, rooms, schedule
from audit.placing import place, talker_of
from audit.record import _recorder_reading
from audit.truth import RATE_HZ, Truth
from micmesh.commands.cli import main
from tests.speech import voice

pytestmark = pytest.mark.virtual

SECONDS = 24


def by_turns(_: Path, talkers: int, samples: int, *__: object) -> tuple[np.ndarray, np.ndarray]:
    turns = np.zeros((talkers, samples), bool)
    for number, start_s in enumerate(range(1, SECONDS - 4, 6)):
        turns[number % 2, start_s * RATE_HZ : (start_s + 4) * RATE_HZ] = True
    return voice(samples / RATE_HZ, dbfs=0) * turns, turns


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A7: a stream that keeps out one twin mutes the mover")
def test_the_same_recording_keeps_the_1_db_promise_as_twins_and_as_one_person_who_changes_seats(tmp_path: Path) -> None:
    room = rooms.Room("hall", 1, "ring", 8, 2, (7, 6, 3), 0.25, 1, 0, 0, 0, 0, 0, -30, 30)
    with patch.object(rooms, "converse", by_turns):
        rooms.render(room, tmp_path, SECONDS, tmp_path)
    table = {"name": "hall", "nodes": 8, "recording": str(tmp_path / "mics")}
    schedule.write_scenario(tmp_path / "hall.toml", {"seed": 1, "duration_s": SECONDS}, [table], [])
    if main(["run", str(tmp_path / "hall.toml"), "--virtual", "--out", str(tmp_path / "run")]):
        pytest.fail("the room did not run")

    twins = Truth.load(tmp_path)
    mover = replace(twins, images=twins.images.sum(0, keepdims=True), in_turn=twins.in_turn[:1] | twins.in_turn[1:])
    started_at = json.loads((tmp_path / "run" / "run.json").read_text())["started_at"]
    streams = [place(it, twins, started_at) for it in _recorder_reading(tmp_path / "run", "hall").streams().values()]

    def misses(truth: Truth) -> int:
        owned = ((stream, talker) for stream in streams if (talker := talker_of(stream, truth)) is not None)
        return sum(db < -1 for stream, talker in owned for _, db in hearing.margins_db(stream, talker, truth))

    assert (misses(twins), misses(mover)) == (0, 0)
