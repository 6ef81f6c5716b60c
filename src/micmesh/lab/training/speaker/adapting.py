"""Trains the whole speaker net on short, filtered and coded sound, by distillation from itself on clean sound.

A few hundred readers are too few to learn voices from. So the net as it was is the teacher: from a degraded second or
less, the student must give what the teacher makes of the clean two seconds around it, and of all that voice's speech.
Each reader is played at several speeds, which makes as many voices.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import soxr
import torch
from torch import Tensor
from torch.nn import functional
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from micmesh.common import RATE_HZ, Samples
from micmesh.dsp.primitives.units import BLOCK
from micmesh.dsp.speaker.features import log_mel
from micmesh.lab.training.speaker.conversion import Arrays
from micmesh.lab.training.speaker.degrading import Degrader
from micmesh.lab.training.speaker.twin import Twin

_CLEAN_SAMPLES = 2 * RATE_HZ
_NOISE_SHARE = 0.125
_SHARPNESS = 16.0  # of the softmax over the cosines with all voices

Batch = tuple[Tensor, Tensor, Tensor]  # whose each voice is; their clean log-mels; the degraded ones, and then noises


class Recipe(NamedTuple):
    steps: int = 3000
    batch: int = 256
    rate: float = 1e-3  # of each array's size
    whole_voice: float = 0.5  # the share of a target that is the voice's mean, and not the excerpt's
    contrast: float = 0.1  # the weight of naming the voice among all
    speeds: tuple[float, ...] = (0.82, 0.9, 1.0, 1.1, 1.2)
    frames: tuple[int, ...] = (6, 14, 16, 16)  # one is drawn for the segments of each batch
    seed: int = 1


class _Batches(IterableDataset[Batch]):
    def __init__(self, voices: Sequence[Samples], noises: list[list[Samples]], recipe: Recipe) -> None:
        self._voices, self._noises, self._recipe = voices, noises, recipe

    def __iter__(self) -> Iterator[Batch]:
        worker = get_worker_info()
        random = np.random.default_rng([self._recipe.seed, worker.id if worker else 0])
        degrader, noises = Degrader(self._voices, self._noises, random), round(_NOISE_SHARE * self._recipe.batch)
        while True:
            samples = BLOCK * random.choice(self._recipe.frames)
            whose = random.integers(len(self._voices), size=self._recipe.batch)
            clean = [degrader.excerpt(self._voices[it], _CLEAN_SAMPLES) for it in whose]
            heard = [degrader.speech(it, samples) for it in clean]
            heard += [degrader.non_speech(samples) for _ in range(noises)]
            yield torch.tensor(whose), _log_mels(clean), _log_mels(heard)


def adapted(
    arrays: Arrays, readers: Sequence[Samples], noises: list[list[Samples]], recipe: Recipe, jobs: int
) -> Arrays:
    """`readers` has each one's running speech. It needs a GPU to take minutes, and not a day."""
    device = "cuda" if torch.cuda.is_available() else "cpu"
    torch.set_float32_matmul_precision("high")
    voices = [soxr.resample(sound, speed, 1) for sound in readers for speed in recipe.speeds]
    teacher, student = Twin(arrays, device).requires_grad_(False), Twin(arrays, device)
    means = _means(teacher, voices, device)
    optimiser = torch.optim.AdamW(student.parameters(), recipe.rate, weight_decay=0.1)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimiser, recipe.rate, recipe.steps, pct_start=0.05)
    batches = DataLoader(_Batches(voices, noises, recipe), batch_size=None, num_workers=jobs)
    for step, batch in zip(range(recipe.steps), batches, strict=False):
        whose, clean, heard = (it.to(device) for it in batch)
        targets = means[whose]
        if recipe.whole_voice < 1:
            targets = functional.normalize(teacher(clean)[0].lerp(targets, recipe.whole_voice))
        vectors, speech = student(heard)
        vectors, is_speech = vectors[: len(whose)], torch.arange(len(heard), device=device) < len(whose)
        losses = (
            1 - (vectors * targets).sum(1).mean(),
            recipe.contrast * functional.cross_entropy(_SHARPNESS * vectors @ means.T, whose),
            0.1 * functional.binary_cross_entropy_with_logits(speech, is_speech.float()),
        )
        optimiser.zero_grad()
        torch.autograd.backward(losses)
        torch.nn.utils.clip_grad_norm_(student.parameters(), 1)
        optimiser.step()
        schedule.step()
        if step % 100 == 0:
            print(f"step {step}: distance, naming, speech", *(f"{it.item():.3f}" for it in losses), flush=True)
    return student.arrays()


def _means(teacher: Twin, voices: Sequence[Samples], device: str, excerpts: int = 5, at_once: int = 4) -> Tensor:
    """(voice, dimension), of unit length."""
    sums = []
    for first in range(0, len(voices), at_once):
        windows = [
            voice[start : start + _CLEAN_SAMPLES]
            for voice in voices[first : first + at_once]
            for start in np.linspace(0, len(voice) - _CLEAN_SAMPLES, excerpts).astype(int)
        ]
        sums.append(teacher(_log_mels(windows).to(device))[0].unflatten(0, (-1, excerpts)).sum(1))
    return functional.normalize(torch.cat(sums))


def _log_mels(sounds: Sequence[Samples]) -> Tensor:
    return torch.tensor(np.array([log_mel(sound) for sound in sounds]))
