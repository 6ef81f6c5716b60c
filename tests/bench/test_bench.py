"""`micmesh bench` on one small room, and the table that it prints."""

import json
from pathlib import Path

import numpy as np
import pytest

from micmesh.commands.cli import main
from micmesh.lab.bench.baselines.given import BaselineInput
from micmesh.lab.bench.baselines.textbook import cluster
from micmesh.lab.bench.table import table
from micmesh.lab.bench.trial import CONTENDERS, Result

SCENARIO = """duration_s = 20
[[room]]
nodes = 6
talkers = 2
at_once = 1.8
size_m = [6, 5, 3]
rt60_s = 0.3
"""


def test_every_contender_is_scored_and_parts_join_up(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    scenario, mesh, baselines, both = (str(tmp_path / name) for name in ("duet.toml", "1.json", "2.json", "3.json"))
    Path(scenario).write_text(SCENARIO)
    for out, names in (mesh, CONTENDERS[1:2]), (baselines, CONTENDERS[2:]):
        assert main(["bench", scenario, "--out", out, "--no-words", "--jobs", "1", "--only", *names]) == 0
    capsys.readouterr()
    assert main(["bench", mesh, baselines, baselines, "--out", both]) == 0

    rows = [line.split(" | ")[0] for line in capsys.readouterr().out.splitlines()[2:] if line.startswith("|")]
    assert rows == [f"| {name}" for name in CONTENDERS[1:]]
    gains_db = {result["contender"]: result["gain_db"] for result in json.loads(Path(both).read_text())}
    assert abs(gains_db["best-mic"]) < 0.05
    assert gains_db["central"] > gains_db["auxiva"] > 4
    assert min(gains_db["micmesh-unguarded"], gains_db["automixer"]) > 0
    assert gains_db["textbook"] > -1  # both talkers sit at one table, which is one cluster


def test_a_contender_that_missed_a_room_gets_no_figure_beside_those_that_did_not() -> None:
    def result(contender: str, seed: int, gain_db: float, broken: dict[str, int] | None = None) -> Result:
        return Result(contender, "lively", "birch", seed, gain_db, 0, 0.25, None, 4096, 0.5, broken)

    printed = table([result("auxiva", 1, 4), result("auxiva", 2, 5), result("micmesh", 1, 9, {"never_worse": 2})])
    assert "| auxiva | 4.5 | 25% | offline | 4,096 | 0.50 |" in printed
    assert "| micmesh | - | - |" in printed
    assert "Broken by micmesh: never_worse 2." in printed


def test_talkers_who_share_a_best_microphone_get_one_each() -> None:
    scores_db = np.array([[9.0, 8, 0], [9, 1, 2]])
    given = BaselineInput(np.zeros((3, 1), np.float32), scores_db, scores_db[::-1])
    assert given.best_nodes(4) == [1, 0, 2]
    assert given.best_nodes(2, nearest=True) == [0, 1]


def test_clustering_finds_blocks_of_coherence() -> None:
    tables = np.array([0, 1, 2, 0, 1, 2, 0, 1, 2])
    found = cluster(0.05 + 0.3 * (tables[:, None] == tables), 3)
    assert np.array_equal(found[:, None] == found, tables[:, None] == tables)


@pytest.mark.parametrize(("name", "text"), [("a.json", "{"), ("a.toml", "[[room]]\ntalkers = 0")])
def test_bad_input_is_refused(tmp_path: Path, name: str, text: str) -> None:
    (tmp_path / name).write_text(text)
    assert main(["bench", str(tmp_path / name), "--out", str(tmp_path / "out.json")]) == 2
