"""The recurrent network that drives the Wiener filter, and its risk head, which is the guard's.

It has four heads. `powers` corrects each source's powers and says who is speaking (the per-talker VAD); `mic_noise`
finds sound that only one microphone has; `gains` is the post-filter; `risks` says how each option would fare.
`powers` works at three scales (a cell, a group of cells, the frame), and sees the low band whole for its harmonics.
Sources share all weights, and meet only through the maximum of each feature, so there may be any number of them.

This code runs on numpy in a node and on PyTorch in training, so the two cannot drift apart.
Axes are (source, cell or group, feature). The last source is the noise.
"""

from collections.abc import Mapping, Sequence
from functools import cache
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np

from micmesh.dsp.mwf.covariances import Former
from micmesh.dsp.mwf.grid import CELLS, GROUP, GROUPS, LOW_BINS
from micmesh.dsp.primitives.units import Floats

Tensor: TypeAlias = Any  # numpy's or PyTorch's

WEIGHTS_FILE = Path(__file__).with_name("weights.npz")
DANSE_WEIGHTS_FILE = WEIGHTS_FILE.with_name("danse.npz")
FILTERED, SILENCE, PASSTHROUGH = OPTIONS = range(3)  # the ways to send a frame
MARGINS_DB = (-1.0, 0.5, 2.0, 4.0, 7.0)  # over the best microphone; under the first, the promise is broken
POWER_FEATURES, MIC_FEATURES, GAIN_FEATURES, RISK_FEATURES = 33, 8, 16, 55
GAINS, POOLINGS = 6, 3

_FINE, _COARSE, _WHOLE, _HARMONIC = 32, 96, 128, 2
EVIDENCE = RISK_FEATURES + POOLINGS * _FINE + 2 * _WHOLE  # inputs of the risk head
_REGION_EDGES = np.array([0, 4, 10, 24, 32, GROUPS])  # in groups
_IN_REGION = (np.arange(GROUPS) >= _REGION_EDGES[:-1, None]) & (np.arange(GROUPS) < _REGION_EDGES[1:, None])
_REGIONS = (_IN_REGION / _IN_REGION.sum(1, keepdims=True)).astype(np.float32)

LAYERS = {  # inputs and outputs
    "powers.enter": (POWER_FEATURES, _FINE),
    "powers.harmonic_in": (_FINE, _HARMONIC),
    "powers.harmonic": (LOW_BINS * _HARMONIC, _WHOLE),
    "powers.harmonic_up": (_WHOLE, LOW_BINS * _HARMONIC),
    "powers.harmonic_back": (_HARMONIC, _FINE),
    "powers.down": (GROUP * _FINE, _COARSE),
    "powers.across": (3 * _COARSE, _COARSE),
    "powers.rival": (_COARSE, _COARSE),
    "powers.pool": (len(_REGIONS) * _COARSE, _WHOLE),
    "powers.whole_rival": (2 * _WHOLE, _WHOLE),
    "powers.whole": (2 * _WHOLE, 2 * _WHOLE),
    "powers.settle": (3 * _WHOLE, _WHOLE),
    "powers.tell": (_WHOLE, _COARSE),
    "powers.coarse": (2 * _COARSE, 2 * _COARSE),
    "powers.second": (_COARSE, _COARSE),
    "powers.second_rival": (_COARSE, _COARSE),
    "powers.up": (_COARSE, GROUP * _FINE),
    "powers.fine": (_FINE, _FINE),
    "powers.fine_rival": (_FINE, _FINE),
    "powers.out": (_FINE, 3),
    "powers.skip.out": (POWER_FEATURES, 3),
    "activity.out": (_WHOLE, 2),
    "mic_noise.enter": (MIC_FEATURES, 16),
    "mic_noise.whole": (16, 16),
    "mic_noise.out": (16, 1),
    "gains.enter": (GAIN_FEATURES + _FINE, _FINE),
    "gains.down": (GROUP * _FINE, _COARSE),
    "gains.across": (3 * _COARSE, _COARSE),
    "gains.coarse": (2 * _COARSE, 2 * _COARSE),
    "gains.up": (_COARSE, GROUP * _FINE),
    "gains.fine": (_FINE, _FINE),
    "gains.out": (_FINE, GAINS),
    "risks.enter": (EVIDENCE, _WHOLE),
    "risks.whole": (2 * _WHOLE, 2 * _WHOLE),
    "risks.second": (2 * _WHOLE, _WHOLE),
    "risks.out": (_WHOLE, PASSTHROUGH * len(MARGINS_DB) + len(OPTIONS)),
}
_MEMORIES = {
    "powers.whole": (_WHOLE,),
    "powers.coarse": (GROUPS, _COARSE),
    "gains.coarse": (GROUPS, _COARSE),
    "risks.whole": (_WHOLE,),
}


def load_weights(file: Path) -> dict[str, Floats]:
    """The file also has `provenance`: the commit, seeds, readers and recipe that made them."""
    with np.load(file) as stored:
        return {name: stored[name].astype(np.float32) for name in stored if name != "provenance"}


_load_once = cache(load_weights)


# `danse` gives the weights for `--danse`, which gained 0.5 ± 0.4 dB more there than the default's. It is off since that
# setting is, and is for no other use. See journal/danse-between-groups.md.
def trained_weights(danse: bool = False) -> Mapping[str, Floats]:
    """With `danse`, those for a head that has one fused signal from each other group."""
    return _load_once(DANSE_WEIGHTS_FILE if danse else WEIGHTS_FILE)


class Network:
    """One head's copy. Call the heads in their order, once a frame."""

    xp: Any = np

    def __init__(self, weights: Mapping[str, Tensor] | None = None) -> None:
        self._weights: Mapping[str, Tensor] = weights or trained_weights()
        self.memories = {name: self._zeros(0, *shape) for name, shape in _MEMORIES.items()}
        self.awake: list[int] = []  # the sources of the last frame
        self._regions = self.xp.asarray(_REGIONS)

    def rearrange(self, sources: Former) -> None:
        self.memories = {name: self._carry_over(memory, sources) for name, memory in self.memories.items()}

    def powers(self, features: Floats, awake: list[int]) -> tuple[Floats, Floats]:
        """Log corrections (source, cell, part), and logits (source, 2) of being audible and of speaking.

        These, and `features`, have a row for each source that is `awake`. The others keep their memories as they are.
        """
        xp, dense, relu, self.awake = self.xp, self._dense, self._relu, awake
        inputs, sources = xp.asarray(features), len(features)
        cells = relu(dense("powers.enter", inputs))
        groups = self._down("powers", cells)
        groups = relu(groups + dense("powers.rival", self._most(groups)))
        harmonics = dense("powers.harmonic", dense("powers.harmonic_in", cells[:, :LOW_BINS]).reshape(sources, -1))
        whole = relu(dense("powers.pool", (self._regions @ groups).reshape(sources, -1)) + harmonics)
        rivals = self._most(xp.concat([whole, self.memories["powers.whole"][awake]], axis=-1))
        whole = relu(whole + dense("powers.whole_rival", rivals))
        memory = self._remember("powers.whole", whole, awake)
        rivals = xp.broadcast_to(self._most(memory), memory.shape)
        self._whole = relu(dense("powers.settle", xp.concat([whole, memory, rivals], axis=-1)))
        groups = relu(groups + dense("powers.tell", self._whole)[:, None])
        groups = groups + self._remember("powers.coarse", groups, awake)
        self._groups = groups + relu(dense("powers.second", groups) + dense("powers.second_rival", self._most(groups)))
        comb = dense("powers.harmonic_up", relu(harmonics)).reshape(sources, LOW_BINS, _HARMONIC)
        comb = xp.concat([comb, self._zeros(sources, CELLS - LOW_BINS, _HARMONIC)], axis=1)
        cells = relu(
            cells + dense("powers.up", self._groups).reshape(cells.shape) + dense("powers.harmonic_back", comb)
        )
        self._cells = relu(dense("powers.fine", cells) + dense("powers.fine_rival", self._most(cells)))
        corrections = dense("powers.out", self._cells) + dense("powers.skip.out", inputs)
        return self._output("powers", 3 * corrections), self._output("activity", 3 * dense("activity.out", self._whole))

    def mic_noise(self, features: Floats) -> Floats:
        """From (mic, group, feature), the log of each microphone's own noise over the room's level, (mic, group)."""
        groups = self._relu(self._dense("mic_noise.enter", self.xp.asarray(features)))
        groups = self._relu(groups + self._dense("mic_noise.whole", groups.mean(1))[:, None])
        return self._output("mic_noise", (3 * self._dense("mic_noise.out", groups)[..., 0] - 6).clip(-11, 5))

    def gains(self, talkers: Sequence[int], features: Floats, poolings: Floats) -> Floats:
        """The post-filter (talker, cell, gain). `poolings` (talker, pooling, cell) weight cells for `risks`."""
        xp, dense, relu, rows = self.xp, self._dense, self._relu, [*map(self.awake.index, talkers)]
        cells = relu(dense("gains.enter", xp.concat([xp.asarray(features), self._cells[rows]], axis=-1)))
        groups = relu(self._down("gains", cells) + self._groups[rows])
        groups = groups + self._remember("gains.coarse", groups, [*talkers], others_forget=True)
        cells = relu(dense("gains.fine", relu(cells + dense("gains.up", groups).reshape(cells.shape))))
        pooled = (xp.asarray(poolings) @ cells).reshape(len(rows), POOLINGS * _FINE)
        self._pooled = self._with_rows(self._zeros(len(self.awake), POOLINGS * _FINE), rows, pooled)
        return self._output("gains", 0.3 * dense("gains.out", cells))

    def risks(self, talkers: Sequence[int], features: Floats, shares: Floats) -> tuple[Floats, Floats]:
        """(talker, output), which `estimate.Outlook` reads, and the evidence that they were judged from.

        `shares` (talker, source) say whose sound was removed, so that the head also sees those sources' states.
        """
        xp, rows = self.xp, [*map(self.awake.index, talkers)]
        rivals = xp.asarray(shares[:, self.awake]) @ self._whole
        evidence = xp.concat([xp.asarray(features), self._pooled[rows], self._whole[rows], rivals], axis=-1)
        return self._output("risks", self.judge(evidence, [*talkers])), self._output("evidence", evidence)

    def judge(self, evidence: Tensor, rows: list[int] | None = None) -> Tensor:
        """The risk head alone, so that it can be calibrated on evidence that real heads recorded."""
        whole = self._relu(self._dense("risks.enter", evidence))
        whole = self.xp.concat([whole, self._remember("risks.whole", whole, rows, others_forget=True)], axis=-1)
        return 3 * self._dense("risks.out", self._relu(self._dense("risks.second", whole)))

    def _down(self, head: str, cells: Tensor) -> Tensor:
        """From cells to groups, each of which also sees its two neighbours."""
        groups = self._relu(self._dense(f"{head}.down", cells.reshape(len(cells), GROUPS, CELLS // GROUPS * _FINE)))
        edge = self._zeros(len(cells), 1, _COARSE)
        padded = self.xp.concat([edge, groups, edge], axis=1)
        return groups + self._dense(f"{head}.across", self.xp.concat([padded[:, :-2], groups, padded[:, 2:]], axis=-1))

    def _remember(self, name: str, inputs: Tensor, rows: list[int] | None, others_forget: bool = False) -> Tensor:
        """A minimal gated recurrent unit (Zhou et al. 2016), for some sources or for all."""
        memory = self.memories[name] if rows is None else self.memories[name][rows]
        both = self.xp.tanh(self._dense(name, self.xp.concat([memory, inputs], axis=-1)))
        size = memory.shape[-1]
        memory = memory + (0.5 + 0.5 * both[..., :size]) * (both[..., size:] - memory)
        others = self._zeros(*self.memories[name].shape) if others_forget else self.memories[name]
        self.memories[name] = memory if rows is None else self._with_rows(others, rows, memory)
        return memory

    def _with_rows(self, values: Tensor, rows: list[int], new: Tensor) -> Tensor:
        order = [len(values) + rows.index(row) if row in rows else row for row in range(len(values))]
        return self.xp.concat([values, new], axis=0)[order]

    def _carry_over(self, values: Tensor, former: Former) -> Tensor:
        padded = self.xp.concat([values, self._zeros(1, *values.shape[1:])], axis=0)
        return padded[[len(values) if before is None else before for before in former]]

    def _most(self, values: Tensor) -> Tensor:
        return self.xp.amax(values, axis=0, keepdims=True)

    def _zeros(self, *shape: int) -> Tensor:
        return self.xp.zeros(shape, dtype=self.xp.float32)

    def _dense(self, name: str, inputs: Tensor) -> Tensor:
        weight = self._weights[f"{name}.weight"]
        outputs = inputs.reshape(-1, len(weight)) @ weight
        outputs += self._weights[f"{name}.bias"]
        return outputs.reshape(*inputs.shape[:-1], weight.shape[1])

    def _relu(self, values: Tensor) -> Tensor:
        return np.maximum(values, 0, out=values)

    def _output(self, head: str, values: Tensor) -> Floats:
        return np.asarray(values)
