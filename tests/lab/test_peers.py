"""`micmesh day --method` on one small room, the table that it prints, and the peers' parts."""

from pathlib import Path

import numpy as np
import pytest
from ssspy.bss.cacgmm import CACGMM

from micmesh.commands.cli import main
from micmesh.lab.day import draw, results, tables
from micmesh.lab.day.results import Conditions, RoomResult
from micmesh.lab.peers.given import Given
from micmesh.lab.peers.guided import fit_mixture
from micmesh.lab.peers.textbook import cluster
from micmesh.lab.peers.trial import PEERS

pytestmark = pytest.mark.virtual

SCENARIO = """duration_s = 20
[[room]]
nodes = 6
talkers = 2
at_once = 1.8
size_m = [6, 5, 3]
rt60_s = 0.3
"""


@pytest.mark.slow
def test_every_method_is_scored_and_parts_join_up(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.setattr(draw, "scenario", lambda *_: SCENARIO)
    day = ["day", "--first-seed", "0", "--rooms", "1", "--no-words", "--cache", "--out"]
    assert main([*day, str(tmp_path / "peers"), "--method", ",".join(PEERS)]) == 0
    assert main([*day, str(tmp_path / "both")]) == 0
    capsys.readouterr()
    assert main(["day-report", str(tmp_path / "both"), "--join", str(tmp_path / "peers")]) == 0

    rows = [line.partition("  ")[0] for line in capsys.readouterr().out.splitlines()[2 : 3 + len(PEERS)]]
    assert rows == ["the mesh", *sorted(PEERS)]
    gains_db = {method: room.figures["gain_db"] for method, (room,) in results.load_methods(tmp_path / "both").items()}
    assert abs(gains_db["best-mic"]) < 0.05
    assert gains_db["central"] > gains_db["auxiva"] > 4
    assert min(gains_db["mesh"], gains_db["automixer"], gains_db["gss"]) > 0
    assert gains_db["textbook"] > -1  # both talkers sit at one table, which is one cluster


def test_methods_are_compared_only_in_the_rooms_that_all_of_them_ran() -> None:
    def day(*figures: tuple[float, float]) -> list[RoomResult]:
        conditions = Conditions(real=True, speech=None, noises=None, words=True, caution=1)
        rooms = ({"gain_db": gain_db, "wer": wer} for gain_db, wer in figures)
        return [RoomResult("panel", seed, conditions, "", room, {}) for seed, room in enumerate(rooms)]

    gains, words = tables.by_method({"mesh": day((9, 0.3), (3, 0.2), (20, 0)), "gss": day((4, 0.1), (5, 0.1))}).values()
    assert gains[1:] == [["the mesh", "6.0", "6.0", ""], ["gss", "4.5", "4.5", "1"]]
    assert words[1:] == [["the streams", "25.0%", "25.0%", ""], ["gss", "10.0%", "10.0%", "2"]]


def test_the_guided_mixture_has_the_posteriors_of_a_published_one() -> None:
    random = np.random.default_rng(0)
    speaking = np.array([np.arange(300) < 200, np.arange(300) >= 100, np.ones(300, bool)])
    mixing, sources = (random.normal(size=(*shape, 2)) @ [1, 1j] for shape in ((5, 4, 6), (5, 6, 300)))
    spectra = mixing @ (sources * np.vstack([3 * speaking[:2], np.ones((4, 300))]))
    published = CACGMM(n_sources=3, permutation_alignment=False)
    published(spectra.swapaxes(0, 1), n_iter=0)
    published.covariance[:], posteriors = np.eye(4), np.ones((3, 5, 300))
    for round_number in range(5):
        posteriors *= speaking[:, None]
        published.posterior = posteriors = posteriors / posteriors.sum(axis=0)
        if round_number < 4:
            published.update_parameters()
            published.update_posterior()
            posteriors = published.posterior
    ours = fit_mixture(spectra.astype(np.complex64), speaking, rounds=4)
    assert np.abs(ours.swapaxes(0, 1) - posteriors).max() < 0.01


def test_talkers_who_share_a_best_microphone_get_one_each() -> None:
    scores_db = np.array([[9.0, 8, 0], [9, 1, 2]])
    given = Given(np.zeros((3, 1), np.float32), scores_db, scores_db[::-1])
    assert given.best_nodes(4) == [1, 0, 2]
    assert given.best_nodes(2, nearest=True) == [0, 1]


def test_clustering_finds_blocks_of_coherence() -> None:
    tables = np.array([0, 1, 2, 0, 1, 2, 0, 1, 2])
    found = cluster(0.05 + 0.3 * (tables[:, None] == tables), 3)
    assert np.array_equal(found[:, None] == found, tables[:, None] == tables)
