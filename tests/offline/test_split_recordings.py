"""Every recorder has begun a new file at the same moment, so the two sets of files share no sound."""

import numpy as np
import pytest
import soundfile

from micmesh.commands.cli import main
from micmesh.common import RATE_HZ
from tests.offline.recorders import cut, microphones
from tests.stored.sound import voices

pytestmark = pytest.mark.virtual


def separated_s(tmp_path, sound, split):
    for device, track in enumerate(sound):
        (folder := tmp_path / "files" / f"device-{device}").mkdir(parents=True)
        soundfile.write(folder / "REC001.wav", track[999 * device : split], RATE_HZ)
        soundfile.write(folder / "REC002.wav", track[split:], RATE_HZ)
    if main(["separate", str(tmp_path / "files"), "--out", str(tmp_path / "out")]):
        pytest.fail("the files were refused")
    return soundfile.info(tmp_path / "out/talker-1.wav").duration


@pytest.mark.slow
def test_short_files_that_follow_each_other_are_not_laid_over_each_other(tmp_path):
    assert separated_s(tmp_path, cut(microphones(seed=2)[:4], (30, 52)), 11 * RATE_HZ) == pytest.approx(22, abs=0.1)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R202: the second files repeat the first ones' waves")
def test_nor_are_they_if_a_synthesiser_says_the_same_sentences_in_both(tmp_path):
    (one, other), pause = voices()[:2, :4], np.zeros((4, RATE_HZ))
    turns = one[:, :70_000], other[:, :70_000], one[:, 70_000:], other[:, 70_000:]
    sound = np.hstack([pause, *(part for turn in turns for part in (turn, pause))])
    sound += np.random.default_rng(0).normal(0, 6e-4, sound.shape)
    assert separated_s(tmp_path, sound, 170_000) > sound.shape[1] / RATE_HZ - 1
