"""The numpy net that heads run is the one that PyTorch trained."""

import numpy as np
import pytest

from micmesh.dsp.speaker.embedding import SpeakerNet
from micmesh.dsp.speaker.features import log_mel


def test_the_exported_net_gives_the_trained_nets_outputs() -> None:
    torch = pytest.importorskip("torch")
    from micmesh.lab.training.speaker.model import Student

    torch.manual_seed(0)
    sounds = np.random.default_rng(0).standard_normal((2, 16_384), np.float32) * np.hanning(16_384).astype(np.float32)
    student, features = Student(32, [1, 3]), torch.from_numpy(log_mel(sounds))
    for _ in range(20):  # so that batch normalisation has something to fold in
        student(features)
    embedding = SpeakerNet(student.export() | {"dilations": np.array([1, 3])}).embed(sounds[0])
    vectors, logits = student(features)
    np.testing.assert_allclose(embedding.vector, vectors[0].detach(), atol=2e-3)
    assert embedding.speech_log_odds == pytest.approx(logits[0].item(), abs=0.01)
