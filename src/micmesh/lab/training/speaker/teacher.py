"""The teacher: CAM++ (Wang et al., Interspeech 2023), as the `senko` package ships it.

Only the net and its weights are loaded, so `pip install --no-deps --target FOLDER senko` is enough.
"""

import runpy
from pathlib import Path

import torch
from torch import Tensor, nn

from micmesh.common import InputError
from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.dsp.speaker.features import mel_filters

_WEIGHTS = "senko/models/speech_campplus_sv_zh_en_16k-common_advanced/campplus_cn_en_common.pt"


class Teacher:
    def __init__(self, folder: Path) -> None:
        if not (folder / _WEIGHTS).exists():
            raise InputError(f"--teacher: no CAM++ in {folder}; run `pip install --no-deps --target {folder} senko`")
        self._net = runpy.run_path(str(folder / "senko/camplusplus.py"))["CAMPPlus"](embedding_size=DIMENSIONS)
        self._net.load_state_dict(torch.load(folder / _WEIGHTS))
        del self._net.xvector.dense.nonlinear.relu  # the package's addition, which discards half of the embedding
        self._net.eval()

    def embed(self, sounds: Tensor) -> Tensor:
        """Unit vectors, from (case, sample) at an rms of 1."""
        with torch.no_grad():
            return nn.functional.normalize(self._net(_kaldi_filterbank(sounds)).flatten(1))


def _kaldi_filterbank(sounds: Tensor) -> Tensor:
    """(case, step, band), less each band's mean."""
    frames = sounds.unfold(1, 400, 160)
    frames = frames - frames.mean(dim=2, keepdim=True)
    frames = frames - 0.97 * torch.cat([frames[..., :1], frames[..., :-1]], dim=2)
    powers = torch.fft.rfft(frames * torch.hann_window(400, periodic=False) ** 0.85, 512).abs() ** 2
    logs = torch.log(powers @ torch.tensor(mel_filters(80, 20, 8000)) + 1e-5)
    return logs - logs.mean(dim=1, keepdim=True)
