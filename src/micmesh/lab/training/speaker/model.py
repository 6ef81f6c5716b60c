"""The student in PyTorch. `dsp/speaker/embedding.py` describes the net, and runs what `export` returns."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from micmesh.dsp.speaker.embedding import DIMENSIONS, FRONT_STRIDES
from micmesh.dsp.speaker.features import BANDS

_FRONT_CHANNELS = [1, 12, 32, 32]


def _layer(inputs: int, outputs: int, kernel: tuple[int, int], stride: tuple[int, int], dilation: int = 1) -> nn.Module:
    padding = (kernel[0] // 2, kernel[1] // 2 * dilation)
    convolution = nn.Conv2d(inputs, outputs, kernel, stride, padding, (1, dilation), bias=False)
    return nn.Sequential(convolution, nn.BatchNorm2d(outputs), nn.ReLU(inplace=True))


class Student(nn.Module):
    def __init__(self, channels: int, dilations: list[int]) -> None:
        super().__init__()
        sizes = zip(_FRONT_CHANNELS, _FRONT_CHANNELS[1:], FRONT_STRIDES, strict=False)
        self.front = nn.Sequential(*(_layer(inputs, outputs, (3, 3), stride) for inputs, outputs, stride in sizes))
        self.project = _layer(_FRONT_CHANNELS[-1] * BANDS // 4, channels, (1, 1), (1, 1))
        self.blocks = nn.ModuleList(_layer(channels, channels, (1, 3), (1, 1), dilation) for dilation in dilations)
        self.expand = _layer(channels, 2 * channels, (1, 1), (1, 1))
        self.attention = nn.Linear(2 * channels, 1)
        self.dropout = nn.Dropout(0.1)
        self.output = nn.Linear(4 * channels, DIMENSIONS + 1)

    def forward(self, features: Tensor) -> tuple[Tensor, Tensor]:
        """From (case, band, step), unit embeddings and the logit of speech."""
        hidden = self.project(self.front(features[:, None]).transpose(1, 2).flatten(1, 2)[:, :, None])
        for block in self.blocks:
            hidden = hidden + block(hidden)
        hidden = self.expand(hidden)[:, :, 0].mT
        weights = self.attention(hidden).softmax(dim=1)
        mean = (weights * hidden).sum(dim=1)
        deviation = ((weights * hidden**2).sum(dim=1) - mean**2).clamp(min=1e-4).sqrt()
        outputs = self.output(self.dropout(torch.cat([mean, deviation], dim=1)))
        return nn.functional.normalize(outputs[:, :-1]), outputs[:, -1]

    def export(self) -> dict[str, NDArray[np.float16]]:
        """Named arrays, with each batch normalisation folded into its convolution."""
        layers: dict[str, nn.Module] = {"attention": self.attention, "output": self.output}
        for name, module in self.eval().named_modules():
            if isinstance(module, nn.Sequential) and isinstance(module[0], nn.Conv2d):
                layers[name] = nn.utils.fuse_conv_bn_eval(module[0], module[1])
        return {
            f"{name}.{kind}": values.detach().numpy().astype(np.float16)
            for name, layer in layers.items()
            for kind, values in layer.named_parameters()
        }
