"""A stream never has much more of other voices than of its own, and no frame that is surely its talker's is refused."""

import numpy as np
import pytest

from micmesh.dsp.purse import BREAK_EVEN, EMPTY, SHUT, Purse
from tests.dsp.test_choice import ANOTHER_VOICE, Stream


def after_speech(frames: int) -> Purse:
    purse = EMPTY
    for _ in range(frames):
        purse = purse.after(1.0, 1.0)
    return purse


def frames_let_in(purse: Purse, energy: float, turn: float) -> int:
    for frames in range(10_000):
        purse = purse.after(energy, turn)
        if purse.is_shut:
            return frames
    return 10_000


@pytest.mark.parametrize("level", [0.1, 3, 30, 1000])
@pytest.mark.parametrize("turn", [0, 0.05, 0.3])
def test_it_shuts_before_another_voice_outweighs_its_own(turn: float, level: float) -> None:
    assert frames_let_in(after_speech(20), level, turn) * level <= 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DB1: a likely turn pays for itself, whoever is heard")
@pytest.mark.parametrize(
    ("spoken_frames", "chances", "level", "frames"),
    [(20, [0.7] * 3, 3, 30), (20, [0.7] * 3, 30, 30), (100, [0.6, 0.6, 0.99], 1, 200)],
)
def test_a_stream_ends_if_the_filter_hears_another_voice_though_its_talker_may_be_speaking(
    spoken_frames: int, chances: list[float], level: float, frames: int
) -> None:
    stream, purse = Stream(spoken_frames), after_speech(spoken_frames)
    for _ in range(frames):
        verdict = stream.send(chances, ANOTHER_VOICE, level)
        purse = purse.after(level, verdict.turn)
        if verdict.is_spent or purse.is_shut:
            return
    raise AssertionError("neither its head nor its purse ends it")


def test_a_stream_that_has_said_little_lets_in_less() -> None:
    assert 0 < frames_let_in(after_speech(10), 1, 0.05) < frames_let_in(after_speech(1000), 1, 0.05) / 10


def test_one_that_has_had_nothing_of_its_talker_lets_in_nothing_and_may_still_be_silent() -> None:
    assert EMPTY.after(1e-9, 0.05).is_shut
    assert not EMPTY.after(0, 0.0).is_shut


@pytest.mark.parametrize(("energy", "turn", "opens"), [(1, 0.9, True), (0, 0.9, False), (1, 0.7, False), (1, 0, False)])
def test_only_its_talkers_sure_speech_opens_it(energy: float, turn: float, opens: bool) -> None:
    assert SHUT.after(energy, turn).is_shut != opens


def test_whatever_comes_the_published_sound_is_mostly_in_its_talkers_turns() -> None:
    random = np.random.default_rng(0)
    purse, published, in_turn = EMPTY, 0.0, 0.0
    for energy, turn in zip(random.lognormal(0, 3, 5000), random.random(5000), strict=True):
        purse = purse.after(energy, turn)
        assert not (purse.is_shut and turn >= 0.8)
        if not purse.is_shut:
            published, in_turn = published + energy, in_turn + energy * turn
        assert in_turn >= BREAK_EVEN * published
