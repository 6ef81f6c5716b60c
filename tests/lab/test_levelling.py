"""The checker's truth goes through the bridge's levelling, so this holds the levelling against the bare phones."""

import numpy as np
import pytest

from micmesh.commands.cli import main
from micmesh.lab.check.run import Run
from micmesh.lab.check.truth import Truth
from micmesh.lab.scene.phones import PhoneScene

SCENARIO = """
seed = 12
duration_s = 30
[[room]]
devices = "phones"
nodes = 8
talkers = 3
at_once = 1.3
size_m = [8, 6, 3]
"""


def best_snr_db(truth, talker):
    """Of the talker's best microphone, over all their turns."""
    ratios = []
    for node in range(truth.room.nodes):
        spans = [truth.image_and_noise(talker, node, *span) for span in truth.turn_spans(talker)]
        image, noise = np.square(np.concatenate(spans, axis=1)).sum(axis=1)
        ratios.append(image / noise)
    return 10 * np.log10(max(ratios))


@pytest.mark.slow
@pytest.mark.virtual
def test_levelling_costs_no_talker_over_1_db_at_their_best_phone(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    assert main(["run", str(tmp_path / "scenario.toml"), "--virtual", "--out", str(tmp_path / "run")]) == 0
    run = Run.load(tmp_path / "run")
    (room,) = run.scenario.rooms
    levelled, bare = Truth(run, room), Truth(run, room)
    bare.scene = PhoneScene.of(run.folder / run.scenes[room.name], run.scenario.seed)
    losses_db = [best_snr_db(bare, talker) - best_snr_db(levelled, talker) for talker in range(room.talkers)]
    assert any(losses_db), "nothing was levelled"
    assert max(losses_db) < 1, losses_db
