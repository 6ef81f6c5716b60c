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
from micmesh.dsp.mwf.estimate import Estimate, Outlook
from micmesh.dsp.primitives.highpass import highpass
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ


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
    assert Guard(caution).decide(estimate_at(0.1, 0, risk)).filtered == filtered


def test_a_pause_is_filtered_and_only_a_longer_silence_is_muted() -> None:
    guard = Guard(1)
    guard.decide(estimate_at(0.1, 0))
    decisions = [guard.decide(between_turns()) for _ in range(40)]
    assert decisions[0].filtered
    assert decisions[-1].samples is None


def test_at_the_default_caution_a_risk_of_two_in_a_hundred_is_not_taken() -> None:
    assert Guard(1).decide(estimate_at(0.1, 0, risk=0.001)).filtered
    assert not Guard(1).decide(estimate_at(0.1, 0, risk=0.02)).filtered


def test_a_resting_stream_is_not_muted_while_its_talker_may_be_speaking_elsewhere() -> None:
    guard, quiet = Guard(1e-6), between_turns()
    assert [guard.decide(quiet) for _ in range(40)][-1].samples is not quiet.reference
    assert guard.decide(quiet, elsewhere=True).samples is quiet.reference


@pytest.mark.parametrize(
    ("silent_rests", "risk", "opens"),
    [(True, 0.1, False), (True, 0.5, True), (False, 0.001, False), (False, 0.1, True)],
)
def test_a_silent_rest_ends_only_when_its_talker_has_likely_begun(silent_rests: bool, risk: float, opens: bool) -> None:
    guard = Guard(1, silent_rests)
    for _ in range(20):
        guard.decide(between_turns())
    doubtful = replace(between_turns(), active=0.3, outlook=outlook_of([1e-4, 1e-4, 1], [risk] * 2))
    assert guard.decide(doubtful).samples is (doubtful.reference if opens else None)
    assert guard.decide(estimate_at(0.1, 0)).filtered


@pytest.mark.parametrize(("level", "opens"), [(0.01, True), (0.1, False)])
def test_a_small_risk_opens_a_resting_stream_only_if_little_sound_would_leak_in(level: float, opens: bool) -> None:
    guard = Guard(1)
    for estimate in [estimate_at(0.1, 0)] * 40 + [between_turns()] * 20:
        guard.decide(estimate)
    doubtful = replace(estimate_at(level, 0), active=0.1, outlook=outlook_of([1, 1, 1], [0.03] * 2))
    assert (guard.decide(replace(doubtful, usual_energy=BLOCK * 0.1**2)).samples is not None) == opens


@pytest.mark.parametrize(("risk", "opens"), [(0.008, False), (0.02, True)])
def test_a_head_that_has_not_heard_its_talker_takes_no_more_risk_for_a_loud_sound(risk: float, opens: bool) -> None:
    """It cannot know that the sound is louder than its talker."""
    guard = Guard(1)
    for _ in range(20):
        guard.decide(between_turns())
    doubtful = replace(between_turns(), outlook=outlook_of([1, 1, 1], [risk] * 2), usual_energy=BLOCK * 0.03**2)
    assert (guard.decide(doubtful).samples is not None) == opens


def test_a_head_that_has_not_heard_its_talker_lets_in_only_a_second_of_other_peoples_amplified_speech() -> None:
    """Behind loudspeakers, silence has a risk of a few percent whoever speaks."""
    guard = Guard(1)

    def opened_frames(risk: float) -> int:
        for _ in range(20):
            guard.decide(between_turns())
        amplified = replace(between_turns(), outlook=outlook_of([1, 1, 1], [risk] * 2), usual_energy=BLOCK * 0.03**2)
        return sum(guard.decide(amplified).samples is not None for _ in range(100))

    assert [opened_frames(0.02), opened_frames(0.02), opened_frames(0.06)] == [16, 0, 100]
    guard.decide(estimate_at(0.03, 0))
    assert opened_frames(0.02) == 16


def test_a_pause_is_not_filtered_to_silence_while_its_talker_may_be_speaking_elsewhere() -> None:
    guard, quiet = Guard(1), between_turns()
    guard.decide(estimate_at(0.1, 0))
    assert [guard.decide(quiet, elsewhere=True).samples is quiet.reference for _ in range(12)] == [True] * 12


@pytest.mark.parametrize(("others", "risk", "is_muted"), [(0.9, 1e-3, True), (0.9, 0.05, False), (0.5, 1e-3, False)])
def test_a_passthrough_that_is_mostly_other_sound_is_muted_if_that_is_safe(
    others: float, risk: float, is_muted: bool
) -> None:
    estimate = replace(estimate_at(0.1, 0), outlook=outlook_of([0.02, 1 - others, others], [0.5, risk]))
    assert Guard(1).decide(estimate).samples is (None if is_muted else estimate.reference)


def knocked() -> Estimate:
    """Something strikes the reference's table. Node 2 hardly hears it, and node 3 is of another group."""
    estimate = replace(estimate_at(0.1, 0), outlook=outlook_of([0.01, 0.4, 0.6], [0.9, 0.05]))
    return replace(estimate, usual_energy=estimate.usual_energy / 4, clearer={(2, 0): 0.01, (3, 0): 0.001, (4, 0): 0.3})


def test_a_knock_beside_the_reference_is_left_to_the_clearest_member() -> None:
    assert Guard(1).decide(knocked(), members=[2, 4]).substitute == 2
    assert Guard(1).decide(knocked()).substitute is None


def test_no_member_replaces_a_safe_estimate_or_a_reference_that_is_nearly_as_good() -> None:
    assert Guard(1).decide(replace(estimate_at(0.1, 0), clearer={(2, 0): 0.01}), members=[2]).filtered
    assert Guard(1).decide(replace(knocked(), clearer={(2, 0): 0.9}), members=[2]).substitute is None


def test_no_member_cuts_into_a_fragile_end() -> None:
    guard, clean = Guard(1), replace(estimate_at(0.1, 0), outlook=outlook_of([0.01, 1, 1e-3], [0.9, 0.99]))
    assert fragile_ends(guard.decide(clean))[1]
    assert [guard.decide(knocked(), members=[2]).substitute for _ in range(2)] == [None, 2]


def test_members_replace_only_one_frame_of_speech_in_a_hundred() -> None:
    guard, estimate = Guard(1), replace(knocked(), outlook=outlook_of([0.001, 0.4, 0.6], [0.9, 0.05]))
    substituted = [guard.decide(estimate, members=[2]).substitute == 2 for _ in range(1060)]
    assert (sum(substituted[:60]), sum(substituted[60:])) == (10, 10)


@pytest.mark.parametrize("silent_rests", [False, True])
def test_an_open_rest_ends_for_all_of_an_onset_that_a_deaf_head_cannot_tell_from_others(silent_rests: bool) -> None:
    guard, lull = Guard(1, silent_rests), replace(between_turns(), reference=estimate_at(0.01, 1).reference)
    for estimate in [between_turns()] * 20 + [lull] * 4:
        guard.decide(estimate)
    onset = replace(estimate_at(0.1, 0), outlook=None, active=0.5)
    assert [guard.decide(onset).samples is None for _ in range(3)] == [silent_rests] * 3


def test_a_frame_with_no_reference_is_muted_only_between_turns() -> None:
    guard, lost = Guard(1), replace(between_turns(), reference=None, outlook=None)
    guard.decide(estimate_at(0.1, 0))
    assert [guard.may_mute(lost) for _ in range(20)][::19] == [False, True]
    assert not guard.may_mute(replace(lost, active=0.05))


def with_faint_ends(estimate: Estimate) -> Estimate:
    voice = estimate.voice * np.float32(0.01)
    voice[100:-100] = estimate.voice[100:-100] * (estimate.active > 0.5)
    return replace(estimate, voice=voice)


def test_a_filtered_frame_fades_in_from_a_passthrough_and_from_silence() -> None:
    guard, estimate = Guard(1), with_faint_ends(estimate_at(0.1, 0))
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
    assert Guard(1).decide(estimate).samples is estimate.voice


def test_the_last_frame_before_a_rest_fades_out() -> None:
    guard, pause = Guard(1), with_faint_ends(between_turns())
    guard.decide(estimate_at(0.1, 0))
    *_, last = (each for _ in range(40) if (each := guard.decide(pause).samples) is not None)
    assert abs(last[-4:]).max() < 0.01 * abs(pause.voice[-4:]).max()


def test_with_no_outlook_the_reference_goes_out_as_it_is() -> None:
    estimate = replace(estimate_at(0.1, 0), outlook=None)
    assert Guard(1).decide(estimate).samples is estimate.reference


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
    guard = Guard(1)
    decision = guard.decide(estimate)
    assert decision.samples is not None
    rounding = to_pcm16(decision.samples) / 32768 - decision.samples
    assert (rounding.var() > 0.26 * decision.samples.var()) == spoiled == is_faint(decision, guard.floor_rms)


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
    guard, speech = Guard(1), replace(estimate_at(0.01, 0), outlook=None)
    silence = replace(speech, reference=np.zeros(BLOCK, np.float32))
    for estimate in [silence, speech, *[silence] * closes]:
        guard.decide(estimate)
    assert [is_faint(guard.decide(speech), guard.floor_rms) for _ in range(200)][::199] == [closes, False]


def at_rest() -> Guard:
    guard = Guard(1)
    assert [guard.decide(between_turns()) for _ in range(20)][-1].samples is None
    return guard


@pytest.mark.parametrize("risk", [0.06, 0.3])
def test_a_new_head_does_not_mute_a_frame_whose_risk_it_puts_over_the_documented_bound(risk: float) -> None:
    """It has never heard its talker, so any voice is 15 dB over what it takes for their usual level."""
    loud = replace(estimate_at(0.1, 0), active=0.2, outlook=outlook_of([0.1, 0.1, 0.9], [risk, risk]))
    loud = replace(loud, voice=loud.voice / np.float32(100), usual_energy=loud.usual_energy / 16)
    assert at_rest().decide(loud).samples is loud.reference


def mutes_after_a_turn(level: float, usual_level: float, risk: float = 0.06) -> bool:
    """The turn was at a level of 0.1. Silence now has that risk."""
    guard = Guard(1)
    for estimate in [estimate_at(0.1, 0)] * 40 + [between_turns()] * 20:
        guard.decide(estimate)
    sound = replace(estimate_at(level, 0), active=0.2, outlook=outlook_of([0.1, 0.1, 0.9], [risk, risk]))
    return guard.decide(replace(sound, usual_energy=BLOCK * usual_level**2)).samples is None


def test_a_head_that_knows_its_talker_keeps_out_a_loudspeaker_that_is_far_louder() -> None:
    assert mutes_after_a_turn(level=0.4, usual_level=0.1)


def test_no_loudspeaker_makes_an_open_rest_take_a_risk_of_one_in_five() -> None:
    assert not mutes_after_a_turn(level=0.4, usual_level=0.1, risk=0.2)


def test_a_head_that_has_forgotten_its_talkers_level_does_not_mute_a_risky_frame() -> None:
    assert not mutes_after_a_turn(level=0.1, usual_level=0.025)


def test_a_doubt_outlasts_a_gap_of_a_few_frames() -> None:
    guard, quiet = at_rest(), between_turns()
    assert guard.decide(quiet, elsewhere=True).samples is quiet.reference
    assert all(guard.decide(quiet).samples is quiet.reference for _ in range(4))


def test_a_head_that_has_lost_microphones_does_not_mute_a_talker_who_may_be_speaking() -> None:
    thin = replace(between_turns(), outlook=None, active=0.2)
    assert at_rest().decide(thin).samples is thin.reference
    assert not at_rest().may_mute(replace(thin, reference=None))


@pytest.mark.parametrize(("quiet_frames", "opens"), [(14, False), (24, True)])
def test_a_stream_opens_if_the_tracker_hears_its_place_long_after_the_filter_did(
    quiet_frames: int, opens: bool
) -> None:
    guard, tracked = Guard(1), replace(between_turns(), is_tracked=True)
    for estimate in [estimate_at(0.1, 0)] * 40 + [between_turns()] * quiet_frames:
        guard.decide(estimate)
    assert guard.decide(tracked).samples is (tracked.reference if opens else None)


def in_a_hush() -> Guard:
    guard, hushed = Guard(1), replace(between_turns(), reference=estimate_at(0.001, 0).reference)
    for _ in range(100):
        guard.decide(hushed)
    return guard


def test_a_loud_passthrough_has_fragile_ends_though_the_head_takes_its_talker_for_another() -> None:
    assert fragile_ends(in_a_hush().decide(between_turns(), elsewhere=True)) == (True, True)


def test_a_loud_rest_that_opens_on_its_risk_alone_has_fragile_ends() -> None:
    risky = replace(between_turns(), outlook=outlook_of([1, 1, 1], [0.1, 0.1]))
    assert fragile_ends(in_a_hush().decide(risky)) == (True, True)


def after_a_turn(others_are_amplified: bool, quiet_frames: int = 20) -> Guard:
    guard = Guard(1)
    guard.note_loudspeakers(others_are_amplified)
    for estimate in [estimate_at(0.1, 0)] * 40 + [between_turns()] * quiet_frames:
        guard.decide(estimate)
    return guard


def another_voice(level: float, risk: float) -> Estimate:
    """The stream's own talker had a level of 0.1."""
    voice = replace(estimate_at(level, 0), active=0.1, outlook=outlook_of([0.01, 0.01, 1], [risk, risk]))
    return replace(voice, usual_energy=BLOCK * 0.1**2)


@pytest.mark.parametrize("others_are_amplified", [False, True])
@pytest.mark.parametrize(
    ("quiet_frames", "level", "risk", "elsewhere"),
    [(20, 0.05, 0.1, False), (20, 0.3, 0.3, False), (3, 0.3, 0.2, False), (20, 0.5, 0.03, True)],
    ids=["at rest", "at rest, far louder than its talker", "in a pause", "in doubt"],
)
def test_a_stream_takes_more_risk_to_keep_out_a_voice_from_loudspeakers(
    others_are_amplified: bool, quiet_frames: int, level: float, risk: float, elsewhere: bool
) -> None:
    decision = after_a_turn(others_are_amplified, quiet_frames).decide(another_voice(level, risk), elsewhere)
    assert (decision.samples is None) == others_are_amplified


def test_a_talker_who_breaks_in_on_the_loudspeakers_is_not_muted_for_being_loud() -> None:
    onset = replace(another_voice(0.3, 0.4), active=0.3)
    assert after_a_turn(others_are_amplified=True).decide(onset).samples is onset.reference


@pytest.mark.parametrize(
    ("others_are_amplified", "others_speak", "active"),
    [(True, True, 0.9), (True, False, 0.05), (False, True, 0.3)],
    ids=["the filter hears them", "it hears nobody else", "they may have begun"],
)
def test_no_stream_keeps_itself_pure_by_muting_what_is_probably_its_talker(
    others_are_amplified: bool, others_speak: bool, active: float
) -> None:
    guard, own_voice = after_a_turn(others_are_amplified), replace(another_voice(0.1, 0.1), active=active)
    guard.note_rivals(others_speak)
    assert all(guard.decide(own_voice).samples is not None for _ in range(40))


def test_a_doubt_lets_in_a_voice_from_loudspeakers_only_while_the_stream_stays_its_own_talkers() -> None:
    guard = after_a_turn(others_are_amplified=True)
    is_sent = [guard.decide(another_voice(0.3, 0.03), elsewhere=True).samples is not None for _ in range(40)]
    assert is_sent[0] and not any(is_sent[2:])


_A7 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A7: a loud doubt is muted until its stream ends")


@pytest.mark.parametrize("level", [0.03, 0.09, pytest.param(0.3, marks=_A7)])
def test_with_no_loudspeakers_a_doubt_is_never_muted(level: float) -> None:
    guard = after_a_turn(others_are_amplified=False)
    assert all(guard.decide(another_voice(level, 0.03), elsewhere=True).samples is not None for _ in range(40))


def test_a_double_under_loudspeakers_carries_its_talker_who_speaks_through_the_other_track() -> None:
    own_voice = replace(another_voice(0.25, 0.03), active=0.01)
    assert after_a_turn(others_are_amplified=True).decide(own_voice, elsewhere=True).samples is not None


_P61 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="P61: a doubt is muted until its stream has ended")


@pytest.mark.parametrize("others_speak", [False, pytest.param(True, marks=_P61)], ids=["at no track", "at another"])
def test_an_own_voice_that_the_filter_misses_under_loudspeakers_is_still_heard(others_speak: bool) -> None:
    guard, own_voice = after_a_turn(others_are_amplified=True), replace(another_voice(0.25, 0.03), active=0.01)
    guard.note_rivals(others_speak)
    assert all(guard.decide(own_voice, elsewhere=True).samples is not None for _ in range(40))


@pytest.mark.parametrize(("spoken_frames", "is_muted"), [(40, True), (1000, False)])
def test_only_a_stream_that_another_voice_could_outweigh_takes_that_risk(spoken_frames: int, is_muted: bool) -> None:
    guard = Guard(1)
    guard.note_loudspeakers(others_are_amplified=True)
    for estimate in [estimate_at(0.1, 0)] * spoken_frames:
        guard.decide(estimate)
    assert (guard.decide(another_voice(0.2, 0.2)).samples is None) == is_muted


def test_with_no_loudspeakers_a_stream_that_has_let_in_much_other_sound_lets_in_no_more() -> None:
    guard, neighbour = after_a_turn(others_are_amplified=False), another_voice(0.1, 0.1)
    is_sent = [guard.decide(neighbour).samples is not None for _ in range(40)]
    assert is_sent[0] and not any(is_sent[10:])


@pytest.mark.parametrize(("level", "risk"), [(0.05, 0.2), (1, 0.7)])
def test_under_loudspeakers_a_likely_onset_still_opens_a_rest(level: float, risk: float) -> None:
    assert after_a_turn(others_are_amplified=True).decide(another_voice(level, risk)).samples is not None


@pytest.mark.parametrize(("others_are_amplified", "muted_frames"), [(False, 0), (True, 8)])
def test_under_loudspeakers_a_deaf_head_keeps_its_rest_for_half_a_second_however_loud_the_room_grows(
    others_are_amplified: bool, muted_frames: int
) -> None:
    guard, loud = after_a_turn(others_are_amplified), replace(another_voice(0.5, 0.1), outlook=None, active=0.5)
    assert [guard.decide(loud).samples is None for _ in range(12)] == [n < muted_frames for n in range(12)]


@pytest.mark.parametrize("foretold_error", [0.02, 0.001])
def test_a_very_clean_passthrough_keeps_its_1_db_after_a_filtered_frame(foretold_error: float) -> None:
    vowel = 0.1 * np.cos(2 * np.pi * 140 * np.arange(3 * BLOCK) / RATE_HZ, dtype=np.float32).reshape(3, BLOCK)
    noise = 2e-4 * np.random.default_rng(0).standard_normal((3, BLOCK), np.float32)
    guard, sent = Guard(1), []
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
    decision = Guard(1).decide(Estimate(sent[1], sent[1], ((1, 0),), 1.0, float(vowel[1] @ vowel[1]), None))
    sent[2] = codec.decode(codec.encode(sent[2], 0.03))
    band = signal.butter(4, (100, 7000), "bandpass", fs=RATE_HZ, output="sos")
    ours, microphones = np.square(
        signal.sosfiltfilt(band, [(sent - vowel).ravel(), noise.ravel()])[:, BLOCK:-BLOCK]
    ).sum(1)
    assert is_faint(decision, 1e-4) or ours < 1.26 * microphones


@pytest.mark.parametrize("others_are_amplified", [False, True])
def test_a_doubt_under_loudspeakers_does_not_make_the_gateway_send_the_loud_frame_after_it(others_are_amplified: bool):
    guard = after_a_turn(others_are_amplified)
    guard.decide(another_voice(0.0001, 0.001))
    soft = guard.decide(another_voice(0.01, 0.03), elsewhere=True)
    assert soft.samples is not None
    assert fragile_ends(soft)[1] != others_are_amplified


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H106: it passes for a talker who breaks in")
def test_a_presenter_whom_the_filter_gives_a_little_to_a_questioner_stays_out_of_their_stream() -> None:
    presenter = replace(another_voice(0.45, 0.35), active=0.13)
    assert after_a_turn(others_are_amplified=True).decide(presenter).samples is None
