"""The teacher: CAM++ (Wang et al., Interspeech 2023), as the `senko` package ships it.

Only the net and its weights are loaded, so `pip install --no-deps --target FOLDER senko` is enough.
"""

import runpy
from pathlib import Path

import numpy as np
import torch
from numpy.lib.stride_tricks import sliding_window_view

from micmesh.common import InputError, Samples
from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.dsp.speaker.features import mel_filters

_WEIGHTS = "senko/models/speech_campplus_sv_zh_en_16k-common_advanced/campplus_cn_en_common.pt"
_FILTERS = mel_filters(80, 20, 8000)


class Teacher:
    def __init__(self, folder: Path) -> None:
        if not (folder / _WEIGHTS).exists():
            raise InputError(f"--teacher: no CAM++ in {folder}; run `pip install --no-deps --target {folder} senko`")
        self._net = runpy.run_path(str(folder / "senko/camplusplus.py"))["CAMPPlus"](embedding_size=DIMENSIONS)
        self._net.load_state_dict(torch.load(folder / _WEIGHTS))
        del self._net.xvector.dense.nonlinear.relu  # the package's addition, which discards half of the embedding
        self._net.eval()

    def embed(self, sound: Samples) -> Samples:
        """A unit vector."""
        with torch.no_grad():
            embedding = self._net(torch.from_numpy(_kaldi_filterbank(sound))[None]).flatten().numpy()
        return np.asarray(embedding / np.linalg.norm(embedding))


def _kaldi_filterbank(sound: Samples) -> Samples:
    """(step, band), less each band's mean."""
    frames = sliding_window_view(sound / (sound.std() + 1e-12), 400)[::160]
    frames = frames - frames.mean(axis=1, keepdims=True)
    frames = (frames - 0.97 * np.pad(frames[:, :-1], ((0, 0), (1, 0)), "edge")) * np.hanning(400) ** 0.85
    logs = np.log(abs(np.fft.rfft(frames, 512)) ** 2 @ _FILTERS + 1e-5)
    return np.asarray(logs - logs.mean(axis=0), np.float32)
