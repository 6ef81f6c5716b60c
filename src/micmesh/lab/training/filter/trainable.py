"""The filter's network on PyTorch, and the Wiener solve as a function of its outputs that autograd can follow.

The solve itself runs in C. Its derivative comes from a first-order expansion about the powers that it was given:
with u = Q x and a talker's filter w = Q (sum of v R)[reference], a change dS moves the estimate by -w^H dS u.
"""

from collections.abc import Mapping

import numpy as np
import torch
from torch import Tensor

from micmesh.dsp.mwf import spatial
from micmesh.dsp.mwf.filter import WienerFilter
from micmesh.dsp.mwf.frame import PARTS
from micmesh.dsp.mwf.grid import CELL_OF_BIN, GROUP_OF_BIN
from micmesh.dsp.mwf.network import LAYERS, Network
from micmesh.dsp.mwf.post_filter import mixture
from micmesh.dsp.mwf.powers import POWER_RANGE
from micmesh.dsp.native import Indices
from micmesh.dsp.primitives.units import Floats

_CELL_OF_BIN, _GROUP_OF_BIN = torch.as_tensor(CELL_OF_BIN), torch.as_tensor(GROUP_OF_BIN)
_BRANCHES = ("rival", "across", "up", "tell", "harmonic", "back")  # layers whose outputs are added to another's
_RECURRENT = ("whole", "coarse")


def first_weights(seed: int) -> dict[str, Tensor]:
    """Outputs start near zero, so that the untrained filter is plain EM. Memories start at many time constants."""
    generator, weights = torch.Generator().manual_seed(seed), {}
    for name, (inputs, outputs) in LAYERS.items():
        scale = 0.1 if name.endswith(".out") else 0.4 if name.endswith(_BRANCHES) else 1.1
        weights[f"{name}.weight"] = torch.randn(inputs, outputs, generator=generator) * scale / inputs**0.5
        weights[f"{name}.bias"] = torch.zeros(outputs)
        if name.split(".")[1] in _RECURRENT and name != "mic_noise.whole":
            weights[f"{name}.weight"] *= 0.5
            weights[f"{name}.bias"][: outputs // 2] = torch.linspace(-1.8, 1, outputs // 2)
    weights["risks.out.bias"][:] = -0.7
    weights["powers.skip.out.weight"][:] = 0
    return weights


class TrainableNetwork(Network):
    """Hands the filter plain arrays, and keeps each head's latest outputs with their graphs."""

    xp = torch

    def __init__(self, weights: Mapping[str, Tensor]) -> None:
        super().__init__(weights)
        self.outputs: dict[str, Tensor] = {}

    def detach(self) -> None:
        """Ends the span over which gradients flow back in time."""
        self.memories = {name: memory.detach() for name, memory in self.memories.items()}

    def _dense(self, name: str, inputs: list[Tensor], plus: list[Tensor], relu: bool = False) -> Tensor:
        weight, joined = self._weights[f"{name}.weight"], torch.cat(inputs, -1)
        if name.endswith("across"):
            padded = torch.nn.functional.pad(joined, (0, 0, 1, 1))
            joined = torch.cat([padded[:, :-2], joined, padded[:, 2:]], -1)
        outputs = torch.addmm(self._weights[f"{name}.bias"], joined.reshape(-1, len(weight)), weight)
        outputs = sum(plus, outputs.reshape(*joined.shape[:-1], weight.shape[1]))
        return outputs.relu() if relu else outputs

    def _blend(self, name: str, rows: Indices, gates: Tensor, others_forget: bool) -> Tensor:
        memories, (opening, candidate) = self.memories[name], gates.tanh().chunk(2, -1)
        blended = memories[rows].lerp(candidate, 0.5 + 0.5 * opening)
        others = torch.zeros_like(memories) if others_forget else memories
        self.memories[name] = others.index_copy(0, torch.as_tensor(rows), blended)
        return blended

    def _most(self, values: Tensor) -> Tensor:
        return values.amax(0, keepdim=True)

    def _pool(self, weights: Tensor, values: Tensor) -> Tensor:
        return weights @ values

    def _rectify(self, values: Tensor, plus: Tensor) -> Tensor:
        return (values + plus).relu()

    def _output(self, head: str, values: Tensor) -> Floats:
        self.outputs[head] = values
        return values.detach().numpy()


def powers_of(wiener: WienerFilter, outputs: Mapping[str, Tensor]) -> Tensor:
    """(part, source, bin): the last solve's."""
    assert wiener.trace
    corrections = outputs["powers"][torch.as_tensor(wiener.trace.fit.sources)].permute(2, 0, 1)
    scales = corrections.clamp(max=25).exp().index_select(-1, _CELL_OF_BIN)
    return (torch.as_tensor(wiener.trace.base[:, wiener.trace.fit.sources]) * scales).clamp(*POWER_RANGE)


def voices_of(wiener: WienerFilter, outputs: Mapping[str, Tensor], power: Tensor) -> Tensor:
    """(talker, bin): the last frame's sounding talkers, after the post-filter, and divided by the room's amplitude."""
    assert wiener.trace
    seen, _, fit, rows, (_, *terms) = wiener.trace
    mic_noise = outputs["mic_noise"].exp().index_select(-1, _GROUP_OF_BIN) * torch.as_tensor(seen.present[:, None])
    changes, mic_changes, moves = power - power.detach(), mic_noise - mic_noise.detach(), []
    bands, filters = wiener.model.bands, []
    for row in rows:
        unit, column = np.zeros((2, *seen.frame.shape), np.complex64)
        unit[wiener.past.references[fit.sources[row]]] = 1
        its = fit.sources[[row]], fit.power.take([row], 1)
        for band in bands:
            column[band.mics, band.bins] = spatial.images(unit, band, *its)[0]
        filters.append(spatial.refilter(column, bands, *its)[1].conj())
    alone = np.eye(len(PARTS), dtype=np.float32)[..., None, None] * np.ones_like(
        fit.power
    )  # each part, at a power of 1
    for band in bands:
        whitened, references = fit.mic_whitened[band.mics, band.bins], band.references[fit.sources[rows]]
        images = np.stack([spatial.images(fit.mic_whitened, band, fit.sources, part) for part in alone])
        weights = np.array([each[band.mics, band.bins] for each in filters]).transpose(2, 0, 1)  # (bin, talker, mic)
        slopes = -(np.ascontiguousarray(weights) @ images.reshape(-1, *whitened.shape).transpose(2, 1, 0).copy())
        by_part = slopes.reshape(len(slopes), len(rows), *images.shape[:2])
        for talker, (row, reference) in enumerate(zip(rows, references, strict=True)):
            by_part[:, talker, :, row] += images[:, row, reference].T
        slopes = np.concatenate([slopes, -weights * whitened.T[:, None]], -1)  # (bin, talker, input)
        inputs = torch.cat([changes[..., band.bins].flatten(0, 1), mic_changes[band.mics, band.bins]]).T
        pairs = torch.as_tensor(np.concatenate([slopes.real, slopes.imag], 1))
        moves.append((pairs * inputs[:, None]).sum(-1).T)
    voices = torch.as_tensor(fit.voices[rows]) + torch.complex(*torch.cat(moves, -1).chunk(2))
    gains = outputs["gains"].permute(2, 0, 1).index_select(-1, _CELL_OF_BIN)
    return torch.as_tensor(mixture(torch, gains, voices, *map(torch.as_tensor, terms)))
