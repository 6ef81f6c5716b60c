"""A loud noise beside a microphone takes its talker out of neither the captions nor the mix."""

import numpy as np
import pytest

from micmesh.common import RATE_HZ, Samples
from micmesh.outputs.mixer import Leveller
from tests.client.test_unjudged_sound import final_captions
from tests.speech import STARTED_AT, frames_of, voice


def with_noise(speech: Samples, at_s: float, for_s: float) -> Samples:
    noisy, samples = speech.copy(), round(for_s * RATE_HZ)
    noisy[round(at_s * RATE_HZ) :][:samples] = np.random.default_rng(0).normal(0, 0.6, samples).clip(-0.99, 0.99)
    return noisy


def captioned_s(audio: Samples, from_s: float) -> float:
    spans = ((max(it.start, STARTED_AT + from_s), it.end) for it in final_captions(frames_of("1", audio)))
    return sum(max(end - start, 0) for start, end in spans)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("at_s", "for_s", "whole_from_s"), [(20, 0.04, 0), (20, 0.1, 0), (1, 0.04, 8), (5, 0.1, 12), (20, 3, 30)]
)
def test_a_knock_or_a_howl_does_not_end_a_talkers_captions(at_s: float, for_s: float, whole_from_s: float) -> None:
    speech = voice(60, dbfs=-55)
    assert captioned_s(with_noise(speech, at_s, for_s), whole_from_s) > 0.97 * captioned_s(speech, whole_from_s)


@pytest.mark.parametrize(
    ("at_s", "for_s"),
    [(1, 0.04), (0, 3), (20, 3), (20, 20)],
    ids=["a knock in the first phrase", "a howl at first", "a howl", "a long howl"],
)
def test_the_words_just_after_a_loud_noise_have_captions(at_s: float, for_s: float) -> None:
    speech = voice(at_s + for_s + 10, dbfs=-55)
    assert captioned_s(with_noise(speech, at_s, for_s), at_s + for_s) > 0.9 * captioned_s(speech, at_s + for_s)


def test_the_words_after_a_second_howl_have_captions() -> None:
    speech = voice(38, dbfs=-55)
    assert captioned_s(with_noise(with_noise(speech, 20, 3), 25, 3), 28) > 0.9 * captioned_s(speech, 28)


@pytest.mark.parametrize(("at_s", "for_s", "level_from_s"), [(20, 0.04, 21), (5, 0.5, 20), (20, 3, 35)])
def test_a_knock_or_a_howl_does_not_turn_a_talker_down_for_long(at_s: float, for_s: float, level_from_s: int) -> None:
    leveller, frames = Leveller(), frames_of("1", with_noise(voice(60, dbfs=-55), at_s, for_s))
    played = np.concatenate([leveller.apply(frame.waveform, frame.active) for frame in frames])
    assert 20 * np.log10(played[level_from_s * RATE_HZ :][: 15 * RATE_HZ].std()) == pytest.approx(-23, abs=4)
