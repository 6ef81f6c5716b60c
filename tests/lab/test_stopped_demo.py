"""The demo's page has Mute and End, and the checker knows of neither."""

import json

import pytest

from micmesh.commands import demo
from micmesh.lab.runs.run_folder import Manifest
from micmesh.lab.runs.shortage import first_stop_s


def run_with(folder, *changes):
    Manifest(100, False, {"duration_s": 60}, 1, {}).save(folder)
    notes = ({"room": "aspen", "at": 100 + at_s, "kind": "listening", "is_on": is_on} for at_s, is_on in changes)
    (folder / "notes.jsonl").write_text("".join(json.dumps(it, separators=",:") + "\n" for it in notes))
    return folder


def test_sound_that_somebody_muted_is_not_reported_as_lost(tmp_path, capsys):
    demo._report(run_with(tmp_path, (-1, True), (20, False), (25, True)))
    assert "muted or closed after 20 s" in capsys.readouterr().out


@pytest.mark.parametrize("stop_s", [-2, 61])
def test_a_room_that_listened_throughout_was_not_stopped(tmp_path, stop_s):
    assert first_stop_s(run_with(tmp_path, (-1, True), (stop_s, False))) is None
