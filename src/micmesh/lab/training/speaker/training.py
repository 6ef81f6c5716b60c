"""Synchronous data-parallel training, which gives the same weights on every run on the same kind of processor.

The loss has three terms: the cosine distance to the teacher's embedding of the clean voice; a contrastive loss
(InfoNCE) between two degraded excerpts of one voice; and the cross-entropy of speech against other sounds.
"""

import json
import logging
from pathlib import Path

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, distributed, nn

from micmesh.common import RATE_HZ, Samples, log_as_json
from micmesh.dsp.speaker.features import log_mel
from micmesh.lab.training.speaker.config import Config
from micmesh.lab.training.speaker.degrading import Degrader
from micmesh.lab.training.speaker.model import Student
from micmesh.lab.training.speaker.voices import Voices

_log = logging.getLogger(__name__)
_EXCERPT_S = (0.8, 1.2, 1.6, 2.4)
_TEMPERATURE = 0.1


def train(config: Config, noises: list[list[Samples]], folder: Path, out: Path, provenance: dict[str, object]) -> None:
    """`folder` holds what `make_voices` wrote."""
    (folder / "rendezvous").unlink(missing_ok=True)
    arguments = (config, noises, folder, out, provenance)
    torch.multiprocessing.spawn(_worker, arguments, config.processes)


def _worker(
    rank: int, config: Config, noises: list[list[Samples]], folder: Path, out: Path, provenance: dict[str, object]
) -> None:
    log_as_json()
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    torch.manual_seed(config.seed)
    rendezvous = (folder / "rendezvous").absolute().as_uri()
    distributed.init_process_group("gloo", rendezvous, world_size=config.processes, rank=rank)
    student = Student(config.channels, config.dilations).to(memory_format=torch.channels_last)
    parallel = nn.parallel.DistributedDataParallel(student)
    optimiser = torch.optim.AdamW(student.parameters(), weight_decay=config.weight_decay, fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimiser, config.learning_rate, config.steps, pct_start=0.08)

    voices, random = Voices.load(folder), np.random.default_rng([config.seed, rank])
    degrader = Degrader(voices.sounds, noises, random)
    for step in range(config.steps):
        samples = round(_EXCERPT_S[step % len(_EXCERPT_S)] * RATE_HZ)
        chosen = random.integers(len(voices.sounds), size=config.voices_per_step)
        sounds = [degrader.speech(voices.sounds[voice], samples) for voice in [*chosen, *chosen]]
        sounds += [degrader.non_speech(samples) for _ in range(config.noises_per_step)]
        embeddings, logits = parallel(torch.from_numpy(log_mel(np.array(sounds))))
        losses = _losses(embeddings, logits, voices, chosen)
        optimiser.zero_grad()
        (losses["teacher"] + config.contrastive_weight * losses["contrastive"] + 0.3 * losses["speech"]).backward()
        optimiser.step()
        schedule.step()
        if rank == 0 and step % 100 == 3:
            _log.info("trained", extra={"step": step} | {name: round(loss.item(), 3) for name, loss in losses.items()})
    if rank == 0:
        described = {"dilations": np.array(config.dilations), "provenance": np.array(json.dumps(provenance))}
        np.savez_compressed(out, allow_pickle=False, **student.export(), **described)
    distributed.destroy_process_group()


def _losses(embeddings: Tensor, logits: Tensor, voices: Voices, chosen: NDArray[np.int64]) -> dict[str, Tensor]:
    """The cases are the chosen voices, the same again, and then noises."""
    pairs = embeddings[: 2 * len(chosen)].view(2, len(chosen), -1)
    is_speech = (torch.arange(len(logits)) < 2 * len(chosen)).float()

    # Every process's voices serve as negatives, except those made from the same reader.
    readers = torch.from_numpy(voices.readers[chosen])
    positives = (pairs[0] * pairs[1]).sum(dim=1).expand(2, -1)[..., None]
    negatives = pairs @ _from_all(pairs.detach().flatten(0, 1)).T
    negatives = negatives.masked_fill(readers[:, None] == _from_all(readers.repeat(2)), -1)
    return {
        "teacher": 1 - (pairs * torch.from_numpy(voices.embeddings[chosen])).sum(dim=2).mean(),
        "contrastive": -(torch.cat([positives, negatives], dim=2) / _TEMPERATURE).log_softmax(dim=2)[..., 0].mean(),
        "speech": nn.functional.binary_cross_entropy_with_logits(logits, is_speech),
    }


def _from_all(mine: Tensor) -> Tensor:
    everyones = [torch.empty_like(mine) for _ in range(distributed.get_world_size())]
    distributed.all_gather(everyones, mine.contiguous())
    return torch.cat(everyones)
