"""The guard passes a clean microphone untouched, filters a noisy one, and mutes other voices."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import signal
from scipy.special import logit

from micmesh.common import to_pcm16
from micmesh.dsp import codec
from micmesh.dsp.guard import Guard
from micmesh.dsp.guard.decision import GuardDecision, fragile_ends, is_faint
from micmesh.dsp.guard.judge import Verdict
from micmesh.dsp.mwf.estimate import Estimate, Outlook
from micmesh.dsp.mwf.network import PASSTHROUGH
from micmesh.dsp.primitives.highpass import highpass
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ
from micmesh.lab.training.filter.solo import SoloGuard

pytestmark = pytest.mark.usefixtures("each_choice")


def outlook_of(errors: list[float], risks: list[float]) -> Outlook:
    return Outlook(logit(risks)[:, None], np.log(errors))


def estimate_at(level: float, seed: int, risk: float = 1e-9) -> Estimate:
    voice, noise = level * np.random.default_rng(seed).standard_normal((2, BLOCK), np.float32)
    outlook = outlook_of([0.02, 0.5, 0.5], [risk, 0.99])
    return Estimate(voice, voice + noise, ((1, 0), (2, 0)), 1.0, BLOCK * level**2, outlook)


def between_turns() -> Estimate:
    outlook = outlook_of([1e-4, 1e-4, 1], [1e-7] * 2)
    return replace(estimate_at(0.1, 0), active=1e-4, outlook=outlook)


@pytest.mark.parametrize(("risk", "caution", "filtered"), [(1e-9, 1, True), (0.1, 1, False), (0.1, 1e-4, True)])
def test_gain_is_given_up_as_risk_and_caution_rise(risk: float, caution: float, filtered: bool) -> None:
    assert SoloGuard(caution).decide(estimate_at(0.1, 0, risk)).filtered == filtered


def test_a_pause_is_filtered_and_only_a_longer_silence_is_muted() -> None:
    guard = SoloGuard(1)
    guard.decide(estimate_at(0.1, 0))
    decisions = [guard.decide(between_turns()) for _ in range(40)]
    assert decisions[0].filtered
    assert decisions[-1].samples is None


def test_at_the_default_caution_a_risk_of_three_in_a_hundred_is_not_taken() -> None:
    assert SoloGuard(1).decide(estimate_at(0.1, 0, risk=0.001)).filtered
    assert not SoloGuard(1).decide(estimate_at(0.1, 0, risk=0.03)).filtered


def knocked() -> Estimate:
    """Something strikes the reference's table. Node 2 hardly hears it, and node 3 is of another group."""
    estimate = replace(estimate_at(0.1, 0), outlook=outlook_of([0.01, 0.4, 0.6], [0.9, 0.05]))
    return replace(estimate, usual_energy=estimate.usual_energy / 4, clearer={(2, 0): 0.01, (3, 0): 0.001, (4, 0): 0.3})


def test_a_knock_beside_the_reference_is_left_to_the_clearest_member() -> None:
    assert SoloGuard(1).decide(knocked(), members=(2, 4)).substitute == 2
    assert SoloGuard(1).decide(knocked()).substitute is None


def test_no_member_is_looked_for_while_a_stream_is_filtered_or_rests() -> None:
    for estimate in estimate_at(0.1, 0), between_turns():
        members = iter([2])
        SoloGuard(1).decide(replace(estimate, clearer={(2, 0): 0.01}), members)
        assert [*members] == [2]


def test_no_member_replaces_a_safe_estimate_or_a_reference_that_is_nearly_as_good() -> None:
    assert SoloGuard(1).decide(replace(estimate_at(0.1, 0), clearer={(2, 0): 0.01}), members=(2,)).filtered
    assert SoloGuard(1).decide(replace(knocked(), clearer={(2, 0): 0.9}), members=(2,)).substitute is None


def test_no_member_cuts_into_a_fragile_end() -> None:
    guard, clean = SoloGuard(1), replace(estimate_at(0.1, 0), outlook=outlook_of([0.01, 1, 1e-3], [0.9, 0.99]))
    assert fragile_ends(guard.decide(clean))[1]
    assert [guard.decide(knocked(), members=(2,)).substitute for _ in range(2)] == [None, 2]


def test_members_replace_only_one_frame_of_speech_in_a_hundred() -> None:
    guard, estimate = SoloGuard(1), replace(knocked(), outlook=outlook_of([0.001, 0.4, 0.6], [0.9, 0.05]))
    substituted = [guard.decide(estimate, members=(2,)).substitute == 2 for _ in range(1060)]
    assert (sum(substituted[:60]), sum(substituted[60:])) == (10, 10)


def with_faint_ends(estimate: Estimate) -> Estimate:
    voice = estimate.voice * np.float32(0.01)
    voice[100:-100] = estimate.voice[100:-100] * (estimate.active > 0.5)
    return replace(estimate, voice=voice)


def test_a_filtered_frame_fades_in_from_a_passthrough_and_from_silence() -> None:
    guard, estimate = SoloGuard(1), with_faint_ends(estimate_at(0.1, 0))
    assert estimate.reference is not None
    after_silence = guard.decide(estimate).samples
    assert not guard.decide(estimate_at(0.1, 0, risk=0.5)).filtered
    after_passthrough = guard.decide(estimate).samples
    for samples, origin in (after_silence, 0 * estimate.voice), (after_passthrough, estimate.reference):
        assert samples is not None
        shares = (samples - origin) / (estimate.voice - origin)
        assert shares[[0, -1]] == pytest.approx([0, 1], abs=1e-3)
        assert abs(np.diff(shares)).max() < 0.03


def test_a_voice_that_is_already_loud_is_not_faded_in_since_that_would_break_the_promise() -> None:
    estimate = replace(estimate_at(0.1, 0), outlook=outlook_of([0.002, 0.5, 0.5], [1e-9, 0.99]))
    assert SoloGuard(1).decide(estimate).samples is estimate.voice


def test_the_last_frame_before_a_rest_fades_out() -> None:
    guard, pause = SoloGuard(1), with_faint_ends(between_turns())
    guard.decide(estimate_at(0.1, 0))
    *_, last = (each for _ in range(40) if (each := guard.decide(pause).samples) is not None)
    assert abs(last[-4:]).max() < 0.01 * abs(pause.voice[-4:]).max()


def test_with_no_outlook_the_reference_goes_out_as_it_is() -> None:
    estimate = replace(estimate_at(0.1, 0), outlook=None)
    assert SoloGuard(1).decide(estimate).samples is estimate.reference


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
    estimate = replace(estimate_at(10 ** (noise_dbfs / 20) / 2**0.5, 0), outlook=None)
    guard = SoloGuard(1)
    decision = guard.decide(estimate)
    assert decision.samples is not None
    rounding = to_pcm16(decision.samples) / 32768 - decision.samples
    assert (rounding.var() > 0.26 * decision.samples.var()) == spoiled == is_faint(decision, guard.guard.floor_rms)


def test_loud_speech_in_a_faint_room_is_faint_though_the_filter_puts_its_noise_higher() -> None:
    speech, floor_rms = np.full(BLOCK, 0.01, np.float32), 10 ** (-98 / 20)
    assert is_faint(GuardDecision(speech, noise_power=10 ** (-80 / 10)), floor_rms)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O142: the floor is that of the closed gate")
def test_a_plain_frame_with_noise_of_its_own_is_not_faint_because_a_gate_was_closed_before() -> None:
    speech, closed_rms = np.full(BLOCK, 0.01, np.float32), 10 ** (-100 / 20)
    assert not is_faint(GuardDecision(speech, noise_power=10 ** (-65 / 10)), closed_rms)
    assert is_faint(GuardDecision(speech, noise_power=closed_rms**2), closed_rms)


@pytest.mark.parametrize("closes", [False, True])
def test_a_gate_that_closes_to_digital_silence_may_hide_a_faint_room_for_a_while(closes: bool) -> None:
    guard, speech = SoloGuard(1), replace(estimate_at(0.01, 0), outlook=None)
    silence = replace(speech, reference=np.zeros(BLOCK, np.float32))
    for estimate in [silence, speech, *[silence] * closes]:
        guard.decide(estimate)
    assert [is_faint(guard.decide(speech), guard.guard.floor_rms) for _ in range(200)][::199] == [closes, False]


@pytest.mark.parametrize("foretold_error", [0.02, 0.001])
def test_a_very_clean_passthrough_keeps_its_1_db_after_a_filtered_frame(foretold_error: float) -> None:
    vowel = 0.1 * np.cos(2 * np.pi * 140 * np.arange(3 * BLOCK) / RATE_HZ, dtype=np.float32).reshape(3, BLOCK)
    noise = 2e-4 * np.random.default_rng(0).standard_normal((3, BLOCK), np.float32)
    guard, sent = SoloGuard(1), []
    for image, heard, risk in zip(vowel, vowel + noise, [1e-9, 1e-9, 0.5], strict=True):
        outlook = outlook_of([foretold_error, 1, 0.1], [risk, 0.99])
        estimate = Estimate(0.85 * image, heard, ((1, 0), (2, 0)), 1.0, float(image @ image), outlook)
        sent.append(guard.decide(estimate))
    if [it.filtered for it in sent] != [True, True, False]:
        pytest.fail("the guard did not switch")
    band = signal.butter(4, (100, 7000), "bandpass", fs=RATE_HZ, output="sos")
    errors = np.concatenate([it.samples for it in sent]) - vowel.ravel(), noise.ravel()
    ours, microphones = np.square(signal.sosfiltfilt(band, errors)[:, 2 * BLOCK :]).sum(1)
    assert is_faint(sent[-1], 2e-4) or ours < 1.26 * microphones


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O240: a coarse fallback rings into the frame before it")
def test_a_very_clean_passthrough_keeps_its_1_db_before_a_fallback() -> None:
    vowel = 0.1 * np.cos(2 * np.pi * 140 * np.arange(3 * BLOCK) / RATE_HZ, dtype=np.float32).reshape(3, BLOCK)
    noise = 1e-4 * np.random.default_rng(0).standard_normal((3, BLOCK), np.float32)
    sent = vowel + noise
    decision = SoloGuard(1).decide(Estimate(sent[1], sent[1], ((1, 0),), 1.0, float(vowel[1] @ vowel[1]), None))
    sent[2] = codec.decode(codec.encode(sent[2], 0.03))
    band = signal.butter(4, (100, 7000), "bandpass", fs=RATE_HZ, output="sos")
    ours, microphones = np.square(
        signal.sosfiltfilt(band, [(sent - vowel).ravel(), noise.ravel()])[:, BLOCK:-BLOCK]
    ).sum(1)
    assert is_faint(decision, 1e-4) or ours < 1.26 * microphones


def in_a_hush() -> Guard:
    guard, hushed = Guard(), replace(between_turns(), reference=estimate_at(0.001, 0).reference)
    for _ in range(100):
        guard.decide(hushed, Verdict(PASSTHROUGH))
    return guard


def test_a_loud_passthrough_has_fragile_ends_though_the_filter_takes_its_talker_for_another() -> None:
    decision = in_a_hush().decide(between_turns(), Verdict(PASSTHROUGH, turn=0.6, silent_risk=0.5))
    assert fragile_ends(decision) == (True, True)


def test_a_degraded_passthrough_has_no_fragile_end_so_the_gateway_adds_no_bare_frame_to_it() -> None:
    estimate = between_turns()
    decision = in_a_hush().decide(estimate, Verdict(PASSTHROUGH, turn=0.1, silent_risk=0.1, is_degraded=True))
    assert decision.samples is estimate.reference and decision.is_degraded
    assert fragile_ends(decision) == (False, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H106: it passes for a talker who breaks in")
def test_a_presenter_whom_the_filter_gives_a_little_to_a_questioner_stays_out_of_their_stream() -> None:
    guard = SoloGuard(1)
    for estimate in [estimate_at(0.1, 0)] * 40 + [between_turns()] * 20:
        guard.decide(estimate)
    presenter = replace(estimate_at(0.45, 0), active=0.13, outlook=outlook_of([0.02, 0.02, 1], [0.35, 0.35]))
    assert guard.decide(replace(presenter, usual_energy=BLOCK * 0.1**2)).samples is None
