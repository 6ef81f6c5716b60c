"""The speaker net in PyTorch, on the same arrays as `dsp/speaker/embedding.py`, so that all of them can be trained."""

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from micmesh.dsp.speaker.embedding import BLOCKS, unpacked
from micmesh.lab.training.speaker.conversion import Arrays, packed


class Twin(nn.Module):
    """What it learns is each array's change, in units of that array's size: folding left their scales far apart."""

    def __init__(self, arrays: Arrays, device: str) -> None:
        super().__init__()
        weights = unpacked(arrays)
        self._shapes = {name: it.shape for name, it in weights.items()}
        sizes = [it.std(axis=0) if it.ndim > 1 else np.abs(it).mean() for it in weights.values()]
        units = [np.broadcast_to(size, it.shape) for size, it in zip(sizes, weights.values(), strict=True)]
        self._start, self._units = (
            torch.tensor(np.concatenate([it.ravel() for it in each]), device=device)
            for each in (weights.values(), units)
        )
        self.change = nn.Parameter(torch.zeros_like(self._start))

    def arrays(self) -> Arrays:
        weights = {name: it.detach().cpu().numpy() for name, it in self._weights().items()}
        arrays: Arrays = dict(weights)
        for layer in {name.removesuffix(".weight") for name in weights if name.endswith(".weight")} - {"output"}:
            arrays |= packed(layer, weights[f"{layer}.weight"], weights[f"{layer}.bias"])
        return arrays

    def forward(self, log_mels: Tensor) -> tuple[Tensor, Tensor]:
        """From (sound, step, band): the unit embeddings, and the log odds of speech."""
        with torch.autocast("cpu", torch.bfloat16):
            statistics = self._statistics(log_mels, weights := self._weights())
        outputs = statistics.float() @ weights["output.weight"] + weights["output.bias"]
        return functional.normalize(outputs[:, :-1]), outputs[:, -1]

    @staticmethod
    def _statistics(log_mels: Tensor, weights: dict[str, Tensor]) -> Tensor:
        def linear(layer: str, inputs: Tensor) -> Tensor:
            return functional.linear(inputs, weights[f"{layer}.weight"].T, weights[f"{layer}.bias"])

        def convolve(layer: str, inputs: Tensor, stride: int = 1) -> Tensor:
            kernel = weights[f"{layer}.weight"].view(3, inputs.shape[1], 3, -1).permute(3, 1, 2, 0)
            return functional.conv2d(inputs, kernel, weights[f"{layer}.bias"].view(3, -1)[1], (1, stride), 1)

        def squeeze(layer: str, inputs: Tensor) -> Tensor:
            return linear(layer, torch.addcmul(weights[f"{layer}.offset"], inputs, weights[f"{layer}.gain"]).relu())

        def grow(layer: str, inputs: Tensor, dilation: int) -> Tensor:
            hidden = squeeze(layer, inputs).relu()
            gate = linear(f"{layer}.gate", linear(f"{layer}.context", hidden.mean(1, keepdim=True)).relu())
            kernel = weights[f"{layer}.local.weight"].view(hidden.shape[2], 3, -1).permute(2, 0, 1)
            bias = weights[f"{layer}.local.bias"].view(3, -1)[1]
            return functional.conv1d(hidden.mT, kernel, bias, 1, dilation, dilation).mT * gate.sigmoid()

        hidden = convolve("front", log_mels[:, None]).relu()  # (sound, channel, step, band)
        hidden = hidden.contiguous(memory_format=torch.channels_last)
        for index, stride in enumerate([2, 1, 2, 1]):
            name, skipped = f"residual{index}", hidden
            if stride > 1:
                skipped = linear(f"{name}.skip", hidden[..., ::2].movedim(1, -1)).movedim(-1, 1)
            hidden = (skipped + convolve(f"{name}.second", convolve(f"{name}.first", hidden, stride).relu())).relu()
        hidden = convolve("back", hidden, 2).relu().movedim(1, -1).flatten(2)  # (sound, step, channel)
        hidden = linear("delay", functional.pad(hidden, (0, 0, 2, 2)).unfold(1, 5, 2).mT.flatten(2)).relu()
        for block, (layers, dilation) in enumerate(BLOCKS):
            for layer in range(layers):
                hidden = torch.cat([hidden, grow(f"block{block}.{layer}", hidden, dilation)], 2)
            hidden = squeeze(f"transit{block}", hidden)
        hidden = hidden.float().relu()
        return torch.cat([hidden.mean(1), (hidden.var(1) + 1e-8).sqrt()], 1)

    def _weights(self) -> dict[str, Tensor]:
        parts = torch.addcmul(self._start, self._units, self.change).split(
            [int(np.prod(it)) for it in self._shapes.values()]
        )
        return {name: it.view(shape) for (name, shape), it in zip(self._shapes.items(), parts, strict=True)}
