"""The guard passes a clean microphone untouched, filters a noisy one, mutes other voices, and ignores level."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import signal

from micmesh.common import to_pcm16
from micmesh.dsp.guard import Guard, GuardDecision
from micmesh.dsp.guard.features import Observer
from micmesh.dsp.guard.fragility import fragile_ends, is_faint
from micmesh.dsp.guard.policy import PLAIN, SILENCE, Opinion, choose, error_costs
from micmesh.dsp.mwf.estimate import Estimate, Evidence
from micmesh.dsp.mwf.residual import RESIDUAL_FEATURES
from micmesh.dsp.primitives.highpass import highpass
from micmesh.dsp.primitives.stft import BINS
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ

ONE = np.ones(1)


def estimate_at(level: float, seed: int) -> Estimate:
    voice, noise = level * np.random.default_rng(seed).standard_normal((2, BLOCK), np.float32)
    powers, classes = np.full(4, level**2), np.array([0.9, 0.5, 0, 0.1])
    error, origins = np.full(BINS, level**2 / 9), np.zeros((RESIDUAL_FEATURES, 2))
    evidence = Evidence(
        error, 2 * powers, powers, powers, classes, classes, 99 * classes, origins, np.ones(3), 0, 50, 50
    )
    return Estimate(voice, voice + noise, ((1, 0), (2, 0)), level / 3, False, evidence)


def test_features_do_not_depend_on_the_level() -> None:
    loud, quiet = Observer(), Observer()
    for seed in range(20):
        expected = loud.look(estimate_at(0.3, seed)).features
        np.testing.assert_allclose(quiet.look(estimate_at(3e-4, seed)).features, expected, atol=1e-3)


@pytest.mark.parametrize(("risk", "caution", "option"), [(1e-9, 1, 0), (1e-2, 1, PLAIN), (1e-2, 1e-4, 0)])
def test_gain_is_given_up_as_risk_and_caution_rise(risk: float, caution: float, option: int) -> None:
    opinion = Opinion(np.ones((1, 12)), np.array([[0.02, 0.05, 0.15, 0.5, 0.5]]), np.array([[risk, risk, risk, 1, 0]]))
    assert choose(error_costs(opinion, ONE, np.array([True])), opinion.risks, ONE, np.array([False]), caution) == [
        option
    ]


def test_one_node_alone_is_never_filtered() -> None:
    opinion = Opinion(np.ones((1, 12)), np.array([[0, 0, 0, 0.4, 0.6]]), np.zeros((1, 5)))
    assert choose(error_costs(opinion, ONE, np.array([False])), opinion.risks, ONE, np.array([False]), 1) == [SILENCE]
    alone = replace(estimate_at(0.1, 0), channels=((1, 0), (1, 1)))
    assert not any(Guard(caution).judge(alone).filtered for caution in (0, 1))


@pytest.mark.parametrize(("resting", "option"), [(False, PLAIN), (True, SILENCE)])
def test_a_slight_doubt_opens_a_stream_within_a_turn_but_not_between_turns(resting: bool, option: int) -> None:
    opinion = Opinion(np.ones((1, 12)), np.array([[1, 1, 1, 1e-3, 1]]), np.array([[1, 1, 1, 2e-3, 0]]))
    costs = error_costs(opinion, ONE, np.array([False]))
    assert choose(costs, opinion.risks, ONE, np.array([resting]), 1) == [option]


def test_a_resting_stream_is_not_muted_while_its_talker_may_be_speaking_elsewhere() -> None:
    guard, heard = Guard(1e-6), estimate_at(0.1, 0)
    assert heard.evidence
    others = np.array([0, 1, 0, 0.1])
    quiet = replace(heard, voice=0 * heard.voice, evidence=replace(heard.evidence, audible=others, activity=others))
    assert [guard.judge(quiet) for _ in range(40)][-1].samples is not quiet.reference
    assert guard.judge(quiet, elsewhere=True).samples is quiet.reference


def test_with_no_evidence_the_reference_goes_out_as_it_is() -> None:
    estimate = replace(estimate_at(0.1, 0), evidence=None)
    assert Guard(1).judge(estimate).samples is estimate.reference


def test_rumble_goes_and_the_voice_keeps_its_phase() -> None:
    times_s = np.arange(3 * BLOCK, dtype=np.float32) / RATE_HZ
    voice, rumble = np.sin(2 * np.pi * 130 * times_s), 1 + np.sin(2 * np.pi * 21 * times_s)
    assert abs(highpass(*(voice + rumble).reshape(3, BLOCK)) - voice[BLOCK:-BLOCK]).max() < 0.01


@pytest.mark.parametrize(("snr_db", "spoiled"), [(10, False), (30, True)])
def test_an_end_is_fragile_if_a_cut_there_would_ring_through_the_frames_margin(snr_db: float, spoiled: bool) -> None:
    vowel = np.cos(2 * np.pi * 140 * np.arange(-BLOCK // 2, BLOCK) / RATE_HZ + 1, dtype=np.float32)
    frame, cut_off = np.append(np.zeros(BLOCK // 2, np.float32), vowel[: BLOCK // 2]), vowel[BLOCK // 2 :]
    band = signal.butter(4, (100, 7000), "bandpass", fs=RATE_HZ, output="sos")
    ring = signal.sosfiltfilt(band, np.append(np.zeros(BLOCK), cut_off))[:BLOCK]
    noise_power = 0.5 / 10 ** (snr_db / 10)
    assert (np.mean(ring**2) > 0.26 * noise_power) == spoiled
    assert fragile_ends(GuardDecision(frame, noise_power=noise_power)) == (False, spoiled)


@pytest.mark.parametrize(("noise_dbfs", "spoiled"), [(-88, False), (-96, True)])
def test_a_plain_frame_is_faint_if_rounding_it_would_cost_a_decibel(noise_dbfs: float, spoiled: bool) -> None:
    estimate = replace(estimate_at(10 ** (noise_dbfs / 20) / 2**0.5, 0), evidence=None)
    guard = Guard(1)
    verdict = guard.judge(estimate)
    assert verdict.samples is not None
    rounding = to_pcm16(verdict.samples) / 32768 - verdict.samples
    assert (rounding.var() > 0.26 * verdict.samples.var()) == spoiled == is_faint(verdict, guard.floor_rms)
