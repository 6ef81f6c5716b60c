"""What the lab knows about a room, in the forms that the checker asks for."""

import math
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import numpy as np

from micmesh.common import RATE_HZ, SPEED_M_S, Floats, InputError, Samples
from micmesh.lab.check.run import Run
from micmesh.lab.check.signals import SETTLE, Mask, Reader, in_band
from micmesh.lab.scenario import Room
from micmesh.lab.scene import Recording, Scene
from micmesh.lab.scene.phones import Levelling, PhoneScene

_UNKNOWN_DISTANCE_M = 20.0
_LONGEST_READ = 30 * RATE_HZ


class Truth:
    """A `recording` has microphones, but no scene and so no talkers."""

    def __init__(self, run: Run, room: Room) -> None:
        self.room = room
        self.duration_s = run.scenario.duration_s
        self.scene: Scene | None = None
        self.turns: list[Floats] = []  # for each talker, rows of (start, stop) in samples
        self._quiet_powers: dict[int, float] = {}
        folder = run.folder / run.scenes.get(room.name, "scene") if room.recording is None else Path(room.recording)
        if not folder.is_dir():
            raise InputError(f"the sound of room {room.name} is no longer at {folder}; run the scenario again")
        if room.recording is None:
            levellings = list(run.log("levelling.jsonl", Levelling, room.name))
            seed = run.scenario.seed if room.has_phones else None
            self.scene = (
                PhoneScene.of(folder, seed, levellings) if room.has_phones or levellings else Scene.load(folder)
            )
            self.turns = [
                np.array([(t.start, t.stop) for t in self.scene.turns if t.talker == talker], float).reshape(-1, 2)
                for talker in range(room.talkers)
            ]
        self._source = self.scene or Recording(folder)

    def mic(self, node: int, start: int, stop: int) -> Samples:
        samples: Samples = self._source.recorded(node, start, stop)[0]
        return samples

    def image(self, talker: int) -> Reader:
        assert self.scene is not None
        return partial(self.scene.image, talker)

    def image_and_noise(self, talker: int, node: int, start: int, stop: int, mic: int = 0) -> Samples:
        """Two rows, in band: the talker's image at one of a node's microphones, and all else there."""
        assert self.scene is not None
        span = start - SETTLE, stop + SETTLE
        image = self.scene.image(talker, node, *span, mic)
        return in_band(np.stack([image, self.scene.recorded(node, *span)[mic] - image]))[:, SETTLE:-SETTLE]

    def in_turn(self, talker: int, positions: Floats, tail_s: float = 0.0) -> Mask:
        """Which positions lie in one of the talker's turns, or within `tail_s` after one."""
        starts, stops = self.turns[talker].T
        begun = np.searchsorted(starts, positions, "right")
        return np.asarray(begun > np.searchsorted(stops + tail_s * RATE_HZ, positions, "right"))

    def turn_spans(self, talker: int) -> Iterator[tuple[int, int]]:
        """The talker's turns, in pieces short enough to read at once."""
        for start, stop in self.turns[talker].astype(int).tolist():
            yield from ((at, min(at + _LONGEST_READ, stop)) for at in range(start, stop, _LONGEST_READ))

    def mean_image_powers(self, talker: int, nodes: list[int]) -> Floats:
        """In band, over all of the talker's turns."""
        energies = np.zeros(len(nodes))
        for span in self.turn_spans(talker):
            energies += [np.square(in_band(self.image(talker)(node, *span))).sum() for node in nodes]
        return energies / max(1, int(np.diff(self.turns[talker]).sum()))

    def quiet_power(self, node: int) -> float:
        """In band, in the quietest tenth of a node's recording."""
        if node not in self._quiet_powers:
            starts = np.linspace(0, max(0, self.duration_s * RATE_HZ - 3 * SETTLE), 100).astype(int).tolist()
            glimpses = in_band(np.concatenate([self.mic(node, start, start + 3 * SETTLE) for start in starts]))
            powers = np.square(glimpses).reshape(-1, 3, SETTLE)[:, 1].mean(axis=1)
            self._quiet_powers[node] = float(np.quantile(powers, 0.1))
        return self._quiet_powers[node]

    def travel_s(self, node: int, other: int) -> float:
        """The longest that sound takes between two nodes, wherever they are moved to."""
        if self.scene is None or self.room.responses is not None:
            return _UNKNOWN_DISTANCE_M / SPEED_M_S
        if node != other and self.scene.truth.desk_node in (node, other):  # the desk hears a voice as it is spoken
            return math.hypot(*self.room.size_m) / SPEED_M_S
        here, there = ([site.mics_m[0] for site in self.scene.truth.sites if site.node == n] for n in (node, other))
        return float(np.linalg.norm(np.array(here)[:, None] - there, axis=2).max()) / SPEED_M_S
