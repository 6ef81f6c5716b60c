"""A run on virtual time has no proxy, but its gateways must behave as they would beside one."""

import json

import pytest

from micmesh.commands.cli import main
from micmesh.terms import term_of

SCENARIO = """
seed = 77
duration_s = 20
fault = [
    { at_s = 9, do = "pause", target = "archive", count = 2, for_s = 10 },
    { at_s = 12, do = "kill", target = "gateway", for_s = 0.5 },
]
[[room]]
nodes = 6
talkers = 2
at_once = 1.3
size_m = [7, 5, 3]
"""


@pytest.mark.slow
@pytest.mark.virtual
def test_a_gateway_that_restarts_beside_a_stalled_archive_does_not_wait_for_word_of_erasures(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    assert main(["run", str(tmp_path / "scenario.toml"), "--virtual", "--out", str(tmp_path / "run")]) == 0
    events = map(json.loads, (tmp_path / "run/events.jsonl").read_text().splitlines())
    frames = [event for event in events if event["type"] == "frame"]
    first = next(n for n, frame in enumerate(frames) if term_of(frame["stream"]) > term_of(frames[0]["stream"]))
    assert frames[first]["received_at"] - frames[first - 1]["received_at"] < 2.5
