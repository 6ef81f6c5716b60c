"""Trains the student, on a GPU if there is one.

The loss has three terms: the cosine distance to the teacher's embedding of the clean voice; a contrastive loss
(InfoNCE) between two degraded excerpts of one voice; and the cross-entropy of speech against other sounds.
"""

import logging
from collections.abc import Mapping, Sequence
from pathlib import Path

import torch
from torch import Tensor, nn

from micmesh.common import Samples
from micmesh.dsp.primitives.units import BLOCK
from micmesh.lab.training.speaker.config import Config
from micmesh.lab.training.speaker.degrading import Degrader
from micmesh.lab.training.speaker.model import Student, log_mel
from micmesh.lab.training.speaker.teacher import Teacher
from micmesh.lab.training.speaker.voices import Voices, make_noises, make_voices

_log = logging.getLogger(__name__)
_EXCERPT_FRAMES = (6, 16, 14, 16)  # as long as a head's segments
_TEMPERATURE = 0.1


def train(config: Config, speech: Mapping[str, Samples], noises: Sequence[Samples], teacher: Path) -> Student:
    device = "cuda" if torch.cuda.is_available() else "cpu"
    torch.manual_seed(config.seed)
    torch.set_default_device(device)
    torch.backends.cudnn.benchmark = True
    voices = make_voices(speech, Teacher(teacher), config)
    degrader = Degrader(voices.sounds, make_noises(noises, config.voices // 10))
    student = Student(config.channels, config.dilations).to(memory_format=torch.channels_last)
    optimiser = torch.optim.AdamW(student.parameters(), weight_decay=config.weight_decay, fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimiser, config.learning_rate, config.steps, pct_start=0.08)
    for step in range(config.steps):
        chosen = torch.randint(config.voices, (config.voices_per_step,))
        samples = _EXCERPT_FRAMES[step % len(_EXCERPT_FRAMES)] * BLOCK
        features = log_mel(degrader.batch(chosen.repeat(2), config.noises_per_step, samples))
        with torch.autocast(device, torch.bfloat16):
            embeddings, logits = student(features)
        losses = _losses(embeddings.float(), logits.float(), voices, chosen)
        optimiser.zero_grad()
        (losses["teacher"] + config.contrastive_weight * losses["contrastive"] + 0.3 * losses["speech"]).backward()
        optimiser.step()
        schedule.step()
        if step % 500 == 3:
            _log.info("trained", extra={"step": step} | {name: round(loss.item(), 3) for name, loss in losses.items()})
    return student.cpu()


def _losses(embeddings: Tensor, logits: Tensor, voices: Voices, chosen: Tensor) -> dict[str, Tensor]:
    """The cases are the chosen voices, the same again, and then noises."""
    pairs = embeddings[: 2 * len(chosen)].view(2, len(chosen), -1)
    is_speech = (torch.arange(len(logits)) < 2 * len(chosen)).float()
    readers = voices.readers[chosen]
    positives = (pairs[0] * pairs[1]).sum(dim=1).expand(2, -1)[..., None]
    negatives = (pairs @ pairs.flatten(0, 1).T).masked_fill(readers[:, None] == readers.repeat(2), -1)
    return {
        "teacher": 1 - (pairs * voices.embeddings[chosen]).sum(dim=2).mean(),
        "contrastive": -(torch.cat([positives, negatives], dim=2) / _TEMPERATURE).log_softmax(dim=2)[..., 0].mean(),
        "speech": nn.functional.binary_cross_entropy_with_logits(logits, is_speech),
    }
