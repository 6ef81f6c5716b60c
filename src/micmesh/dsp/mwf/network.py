"""The recurrent network that drives the Wiener filter, and its risk head, which is the guard's.

It has four heads. `powers` corrects each source's powers and says who is speaking (the per-talker VAD); `mic_noise`
finds sound that only one microphone has; `gains` is the post-filter; `risks` says how each option would fare.
`powers` works at three scales (a cell, a group of cells, the frame), and sees the low band whole for its harmonics.
Sources share all weights, and meet only through the maximum of each feature, so there may be any number of them.

This code runs on native layers in a node and on PyTorch in training, so the two cannot drift apart.
Axes are (source, cell or group, feature). The last source is the noise.
"""

from collections.abc import Mapping
from functools import cache, cached_property
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np

from micmesh.dsp.mwf.covariances import Former
from micmesh.dsp.mwf.grid import CELLS, GROUP, GROUPS, LOW_BINS
from micmesh.dsp.native import Indices, layers
from micmesh.dsp.native.layers import POINTWISE, Layer, Taps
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
_MEAN = np.full((1, 1, GROUPS), 1 / GROUPS, np.float32)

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
    "powers.whole": (1, _WHOLE),
    "powers.coarse": (GROUPS, _COARSE),
    "gains.coarse": (GROUPS, _COARSE),
    "risks.whole": (1, _WHOLE),
}


def load_weights(file: Path) -> dict[str, Floats]:
    """The file also has `provenance`: the commit, seeds, readers and recipe that made them."""
    with np.load(file) as stored:
        return {name: stored[name].astype(np.float32) for name in stored if name != "provenance"}


class Weights(dict[str, Floats]):
    """With their native layers, which are packed once and shared by all the heads on a machine that forks them."""

    def __init__(self, arrays: Mapping[str, Floats], may_round: bool = True) -> None:
        """The wide layers are rounded to bytes. The risk head's are not, since its small chances are calibrated."""
        super().__init__(arrays)
        self.layers = {}
        for name, sizes in LAYERS.items():
            is_rounded = may_round and min(sizes) >= _COARSE and not name.startswith("risks")
            taps = Taps(columns=3) if name.endswith("across") else POINTWISE
            self.layers[name] = Layer.of(arrays[f"{name}.weight"], arrays[f"{name}.bias"], is_rounded, taps)


@cache
def _load_once(file: Path) -> Weights:
    return Weights(load_weights(file))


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
        self.awake: Indices = np.arange(0)  # the sources of the last frame
        self._frames_without_gains = 0
        self._regions = self.xp.asarray(_REGIONS[None])

    def rearrange(self, sources: Former) -> None:
        self.memories = {name: self._carry_over(memory, sources) for name, memory in self.memories.items()}

    def powers(self, features: Floats, awake: Indices) -> tuple[Floats, Floats]:
        """Log corrections (source, cell, part), and logits (source, 2) of being audible and of speaking.

        These, and `features`, have a row for each source that is `awake`. The others keep their memories as they are.
        """
        dense, most, inputs, sources, self.awake = self._dense, self._most, self.xp.asarray(features), len(awake), awake
        cells, skipped = dense("powers.enter", [inputs], [], True), dense("powers.skip.out", [inputs], [])
        comb = dense("powers.harmonic_in", [cells[:, :LOW_BINS]], [])
        harmonics = dense("powers.harmonic", [comb.reshape(sources, 1, -1)], [])
        groups = self._down("powers", cells, [], False)
        groups = self._rectify(groups, dense("powers.rival", [most(groups)], []))
        whole = dense("powers.pool", [self._pool(self._regions, groups).reshape(sources, 1, -1)], [harmonics], True)
        rivals = [most(whole), most(self.memories["powers.whole"][awake])]
        whole = self._rectify(whole, dense("powers.whole_rival", rivals, []))
        memory = self._remember("powers.whole", whole, awake)
        self._whole = whole = dense("powers.settle", [whole, memory, most(memory)[0 * awake]], [], True)
        groups = self._rectify(groups, dense("powers.tell", [whole], []))
        groups = groups + self._remember("powers.coarse", groups, awake)
        rivals = dense("powers.second_rival", [most(groups)], [])
        self._groups = groups = groups + dense("powers.second", [groups], [rivals], True)
        comb = self._zeros(sources, CELLS, _HARMONIC)
        comb[:, :LOW_BINS] = dense("powers.harmonic_up", [harmonics * (harmonics > 0)], []).reshape(
            sources, LOW_BINS, -1
        )
        cells = self._up("powers", groups, dense("powers.harmonic_back", [comb], [cells]))
        self._cells = dense("powers.fine", [cells], [dense("powers.fine_rival", [most(cells)], [])], True)
        self._pooled = self._zeros(sources, 1, POOLINGS * _FINE)
        corrections, activity = dense("powers.out", [self._cells], [skipped]), dense("activity.out", [whole], [])
        return self._output("powers", 3 * corrections), self._output("activity", 3 * activity[:, 0])

    def mic_noise(self, features: Floats) -> Floats:
        """From (mic, group, feature), the log of each microphone's own noise over the room's level, (mic, group)."""
        groups = self._dense("mic_noise.enter", [self.xp.asarray(features)], [], True)
        groups = self._rectify(groups, self._dense("mic_noise.whole", [self._pool(self.xp.asarray(_MEAN), groups)], []))
        return self._output("mic_noise", (3 * self._dense("mic_noise.out", [groups], [])[..., 0] - 6).clip(-11, 5))

    def gains(self, talkers: Indices, features: Floats, poolings: Floats) -> Floats:
        """The post-filter (talker, cell, gain). `poolings` (talker, pooling, cell) weight cells for `risks`.

        Leave it out in a frame with no such talker.
        """
        rows = self.awake.searchsorted(talkers)
        cells = self._dense("gains.enter", [self.xp.asarray(features), self._cells[rows]], [], True)
        groups = self._down("gains", cells, [self._groups[rows]], True)
        groups = groups + self._remember("gains.coarse", groups, talkers, others_forget=True)
        cells = self._dense("gains.fine", [self._up("gains", groups, cells)], [], True)
        self._pooled[rows] = self._pool(self.xp.asarray(poolings), cells).reshape(len(rows), 1, -1)
        self._frames_without_gains = -1
        return self._output("gains", 0.3 * self._dense("gains.out", [cells], []))

    def risks(self, talkers: Indices, features: Floats, shares: Floats) -> tuple[Floats, Floats]:
        """(talker, output), which `estimate.Outlook` reads, and the evidence that they were judged from.

        `shares` (talker, source) say whose sound was removed, so that the head also sees those sources' states.
        """
        self._frames_without_gains += 1
        if self._frames_without_gains == 1:
            self.memories["gains.coarse"] = self._zeros(*self.memories["gains.coarse"].shape)
        xp, rows, whole = self.xp, self.awake.searchsorted(talkers), self._whole[:, 0]
        rivals = self._pool(xp.asarray(shares.take(self.awake, 1)[None]), whole[None])[0]
        evidence = xp.concat([xp.asarray(features), self._pooled[rows, 0], whole[rows], rivals], axis=-1)
        return self._output("risks", self.judge(evidence, talkers)), self._output("evidence", evidence)

    def judge(self, evidence: Tensor, rows: Indices | None = None) -> Tensor:
        """The risk head alone, so that it can be calibrated on evidence that real heads recorded."""
        rows = np.arange(len(evidence)) if rows is None else rows
        whole = self._dense("risks.enter", [evidence[:, None]], [], True)
        memory = self._remember("risks.whole", whole, rows, others_forget=True)
        return 3 * self._dense("risks.out", [self._dense("risks.second", [whole, memory], [], True)], [])[:, 0]

    def _down(self, head: str, cells: Tensor, plus: list[Tensor], relu: bool) -> Tensor:
        """From cells to groups, each of which also sees its two neighbours."""
        groups = self._dense(f"{head}.down", [cells.reshape(len(cells), GROUPS, -1)], [], True)
        return self._dense(f"{head}.across", [groups], [groups, *plus], relu)

    def _up(self, head: str, groups: Tensor, cells: Tensor) -> Tensor:
        return self._dense(f"{head}.up", [groups], [cells.reshape(len(cells), GROUPS, -1)], True).reshape(cells.shape)

    def _remember(self, name: str, inputs: Tensor, rows: Indices, others_forget: bool = False) -> Tensor:
        return self._blend(name, rows, self._dense(name, [self.memories[name][rows], inputs], []), others_forget)

    def _carry_over(self, values: Tensor, former: Former) -> Tensor:
        padded = self.xp.concat([values, self._zeros(1, *values.shape[1:])], axis=0)
        return padded[[len(values) if before is None else before for before in former]]

    def _zeros(self, *shape: int) -> Tensor:
        return self.xp.zeros(shape, dtype=self.xp.float32)

    @cached_property
    def _layers(self) -> dict[str, Layer]:
        return (self._weights if isinstance(self._weights, Weights) else Weights(self._weights)).layers

    def _dense(self, name: str, inputs: list[Tensor], plus: list[Tensor], relu: bool = False) -> Tensor:
        """Training has its own of this and of the methods below. `layers` says what each computes."""
        return layers.apply(self._layers[name], inputs, plus, relu)

    def _blend(self, name: str, rows: Indices, gates: Tensor, others_forget: bool) -> Tensor:
        return layers.blend(self.memories[name], rows, gates, others_forget)

    def _most(self, values: Tensor) -> Tensor:
        return layers.most(values)

    def _pool(self, weights: Tensor, values: Tensor) -> Tensor:
        return layers.pool(weights, values)

    def _rectify(self, values: Tensor, plus: Tensor) -> Tensor:
        return layers.rectify(values, plus)

    def _output(self, head: str, values: Tensor) -> Floats:
        return np.asarray(values)
