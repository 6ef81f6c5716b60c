"""Training follows the very filter that a node runs. These tests need the `train` extra."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from micmesh.dsp.mwf.grid import analyse
from micmesh.dsp.mwf.network import Network, Weights, trained_weights
from micmesh.dsp.mwf.separator import Separator
from tests.dsp.toy_room import room
from tests.ports import reserved_port

torch = pytest.importorskip("torch")
trainable = pytest.importorskip("micmesh.lab.training.filter.trainable")

RECIPE = """
seed = 1
[[stage]]
first_seed = 3
rooms = 1
duration_s = 6
tidy_share = 1
oracle_share = 1
synthetic_share = 1
steps = 3
frames_per_step = 2
learning_rate = 1e-3
loss = { promise = 0.3, margin = 0.3, powers = 0.3, activity = 0.5, risk = 0.3 }
[calibration]
first_seed = 3
rooms = 1
duration_s = 8
tidy_share = 1
steps = 3
learning_rate = 1e-3
weight_decay = 0
noise = 0
"""


class Exact(Network):
    def __init__(self) -> None:
        super().__init__(Weights(trained_weights(), may_round=False))


def warmed_up(network: Network) -> Separator:
    separator, channels = Separator(network), [(node, 0) for node in range(6)]
    separator.arrange(channels, {100 + talker: (talker, 0) for talker in range(3)}, [100])
    for slot in range(120, 130):
        separator.push(dict(zip(channels, room().mics[:, slot], strict=True)), {})
    return separator


def last_voice(network: Network) -> tuple[Separator, np.ndarray]:
    separator = warmed_up(network)
    found = separator.filter.separate(analyse(room().mics[:, 129:131].reshape(6, -1)), np.ones(6, bool), [0])
    assert separator.filter.trace
    return separator, found.voices / separator.filter.trace.seen.amplitude


@pytest.mark.parametrize("layer", ["powers.out", "mic_noise.out", "gains.out"])
def test_the_gradient_through_the_solve_is_that_of_the_filter_that_nodes_run(layer: str) -> None:
    weights = {name: torch.tensor(array, requires_grad=True) for name, array in trained_weights().items()}
    network = trainable.TrainableNetwork(weights)
    separator, _ = last_voice(network)
    head = layer.partition(".")[0]
    voices = trainable.voices_of(
        separator.filter, network.outputs, trainable.powers_of(separator.filter, network.outputs)
    )
    np.testing.assert_allclose(voices.detach().numpy(), last_voice(Exact())[1], atol=0.03)
    (slopes,) = torch.autograd.grad(voices.abs().square().sum(), network.outputs[head])

    class Nudged(Exact):
        frames, by = 0, 0.0

        def _output(self, name: str, values: np.ndarray) -> np.ndarray:
            self.frames += name == "powers"
            if self.frames == 10 and name in (head, "gains"):  # no gradient is taken through the post-filter's features
                values = np.asarray(network.outputs[name].detach())
                return values + self.by * np.asarray(slopes.sign()) if name == head else values
            return values

    def energy(by: float) -> float:
        nudged = Nudged()
        nudged.by = by
        return float(np.square(abs(last_voice(nudged)[1])).sum(dtype=float))

    assert (energy(0.01) - energy(-0.01)) / 0.02 == pytest.approx(float(slopes.abs().sum()), rel=0.03)


@pytest.mark.slow
def test_the_same_recipe_gives_the_same_weights_and_they_say_how_they_were_made(tmp_path: Path) -> None:
    (tmp_path / "recipe.toml").write_text(RECIPE)
    command = [sys.executable, "-m", "micmesh", "train-filter", "--recipe", "recipe.toml", "--examples", "rooms"]
    command += ["--first", f"127.0.0.1:{reserved_port()}"]
    for name in "ab":
        subprocess.run([*command, "--jobs", "2", "--commit", "abc", "--out", f"{name}.npz"], cwd=tmp_path, check=True)
    first, second = (np.load(tmp_path / f"{name}.npz") for name in "ab")
    assert all(np.array_equal(first[name], second[name]) for name in first)
    assert json.loads(str(first["provenance"]))[0]["commit"] == "abc"
    assert not np.array_equal(first["powers.out.bias"], 0 * first["powers.out.bias"])
