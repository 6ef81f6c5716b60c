"""DANSE reaches the centralized Wiener filter where theory says that it must, and its filters do so on sound."""

import numpy as np
import pytest

from micmesh.dsp.danse import DanseFusion
from micmesh.dsp.primitives.units import BLOCK, Samples
from tests.dsp.danse_network import NODES, Network


def test_sequential_updates_reach_the_centralized_filter() -> None:
    network = Network([0] * NODES, problems=20)
    assert network.excess_db().min() > 3
    for step in range(500):
        network.update([step % NODES])
    assert network.excess_db().max() < 0.01


@pytest.mark.parametrize(("relaxation", "least_db", "most_db"), [(1, 3, np.inf), (0.2, 0, 0.01)])
def test_simultaneous_updates_reach_it_only_if_relaxed(relaxation: float, least_db: float, most_db: float) -> None:
    network = Network([0] * NODES, problems=20)
    for _ in range(500):
        network.update(range(NODES), relaxation)
    assert least_db - 1e-6 < network.excess_db().min() <= network.excess_db().max() < most_db


def test_nodes_that_want_different_talkers_do_not_reach_it() -> None:
    network = Network(range(NODES), problems=20)
    for _ in range(100):
        network.update(range(NODES), 0.2)
    assert network.excess_db().min() > 3


def heard(sound: Samples, lags: tuple[int, ...]) -> Samples:
    return np.array([np.roll(sound, lag) for lag in lags])


def through(fusion: DanseFusion, mics: Samples) -> Samples:
    return np.concatenate([fusion.fuse(block) for block in np.split(mics, mics.shape[1] // BLOCK, axis=1)])


def sounds(count: int, level: float = 0.01) -> Samples:
    """Noise from 1 to 6 kHz, where microphones a few centimetres apart can tell directions."""
    spectra = np.fft.rfft(np.random.default_rng(0).standard_normal((count, 16 * BLOCK)))
    spectra[:, :1024] = spectra[:, 6144:] = 0
    return np.asarray(level * np.fft.irfft(spectra), np.float32)


def adapted(own: Samples, others: Samples, voice: Samples) -> DanseFusion:
    fusion, windows = DanseFusion(len(own)), [slice(slot * BLOCK, (slot + 2) * BLOCK) for slot in range(15)]
    for window in windows * 24:
        fusion.learn(own[:, window], dict(enumerate(others[:, window])), voice[window])
    return fusion


def test_an_unadapted_fusion_is_the_first_microphone_across_blocks() -> None:
    mics = sounds(3)
    assert np.allclose(through(DanseFusion(3), mics), mics[0], atol=1e-6)


@pytest.mark.parametrize("level", [1e-4, 0.1])
def test_it_passes_the_talker_and_cancels_what_no_other_node_tells(level: float) -> None:
    """Two microphones can cancel one of two rivals. The louder is already on the air, so the other must go."""
    voice, known, unknown = sounds(3, level)
    parts = heard(voice, (0, 1)), heard(3 * known, (0, 0)), heard(unknown, (1, 0))
    fusion = adapted(np.sum(parts, axis=0), known[None], np.roll(voice, 100))
    assert (through(fusion, parts[0]) - voice)[BLOCK:].std() < 0.15 * voice.std()
    assert through(fusion, parts[2])[BLOCK:].std() < 0.2 * unknown.std()


def test_silence_and_lost_signals_leave_it_finite_as_others_come_and_go() -> None:
    fusion, silence, (voice,) = DanseFusion(2), np.zeros(2 * BLOCK, np.float32), sounds(1)[:, : 2 * BLOCK]
    for frame in range(100):
        own = np.array([voice, voice]) * (frame > 50)
        fusion.learn(own, dict.fromkeys(range(frame % 7, 5), silence) | {9: own[0]}, voice)
    assert np.isfinite(through(fusion, sounds(2))).all()
