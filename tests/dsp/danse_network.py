"""Fully connected nodes with exact statistics, where DANSE's theory applies. Each bin is a problem of its own.

`python -m tests.dsp.danse_network` prints the table in journal/danse.md.
"""

from collections.abc import Callable, Iterable

import numpy as np

from micmesh.dsp.danse import Complexes, danse_step
from micmesh.dsp.primitives.units import Floats

NODES, MICS, SOURCES = 5, 3, 8
_HISS = 0.5  # 15 dB below the sources together


class Network:
    """Node k wants source `wanted[k]` as its first microphone hears it."""

    def __init__(self, wanted: Iterable[int], problems: int, seed: int = 0) -> None:
        paths = np.random.default_rng(seed).standard_normal((problems, NODES * MICS, SOURCES, 2)) @ [1, 1j]
        hiss = np.broadcast_to(_HISS**0.5 * np.eye(NODES * MICS), (problems, NODES * MICS, NODES * MICS))
        # Every signal is a row of factors on independent sounds of unit power.
        self._mics = np.concatenate([paths, hiss], axis=2)
        alone = np.eye(SOURCES + NODES * MICS)
        self._targets = [self._mics[:, [node * MICS]] * alone[source] for node, source in enumerate(wanted)]
        self.weights = np.tile(np.eye(1, MICS, dtype=complex), (NODES, problems, 1))

    def update(self, nodes: Iterable[int], relaxation: float = 1) -> None:
        """Those nodes, all at once."""
        rows = {node: np.concatenate([self._inputs(node), self._targets[node]], axis=1) for node in nodes}
        for node, signals in rows.items():
            self.weights[node] = danse_step(signals @ signals.conj().mT, self.weights[node], relaxation)

    def excess_db(self) -> Floats:
        """For each problem, the worst node's error over that of the Wiener filter on every microphone."""
        ratios = [_error(self._inputs(node), d) / _error(self._mics, d) for node, d in enumerate(self._targets)]
        return np.asarray(10 * np.log10(np.max(ratios, axis=0)))

    def _inputs(self, node: int) -> Complexes:
        by_node = self._mics.reshape(len(self._mics), NODES, MICS, -1)
        fused = np.einsum("kpm,pkms->pks", self.weights.conj(), by_node)
        return np.concatenate([by_node[:, node], np.delete(fused, node, axis=1)], axis=1)


def _error(inputs: Complexes, target: Complexes) -> Floats:
    weights = np.linalg.solve(inputs @ inputs.conj().mT, inputs @ target.conj().mT)
    return np.asarray(np.square(abs(target - weights.conj().mT @ inputs)).sum((1, 2)))


def main() -> None:
    schedules: dict[str, Callable[[Network, int], None]] = {
        "sequential": lambda network, step: network.update([step % NODES]),
        "simultaneous": lambda network, step: network.update(range(NODES)),
        "relaxed, 0.5": lambda network, step: network.update(range(NODES), 0.5),
        "relaxed, 0.2": lambda network, step: network.update(range(NODES), 0.2),
    }
    for title, wanted in ("one talker", [0] * NODES), ("a talker each", range(NODES)):
        for name, schedule in schedules.items():
            network, medians = Network(wanted, problems=500, seed=1), []
            for step in range(501):
                if step in (0, 5, 20, 100, 500):
                    medians.append(f"{np.median(network.excess_db()):.2f}")
                if step == 500 - NODES - 2:
                    before_db = network.excess_db()
                schedule(network, step)
            reached, moving = network.excess_db() < 0.1, abs(network.excess_db() - before_db) > 0.01
            print(f"| {title} | {name} | {' | '.join(medians)} | {reached.mean():.0%} | {moving.mean():.0%} |")


if __name__ == "__main__":
    main()
