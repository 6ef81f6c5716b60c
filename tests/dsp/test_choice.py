"""The one rule by which a frame goes out filtered, silent or as its microphone."""

import numpy as np
import pytest

from micmesh.dsp.guard.choice import LEDGER, Outlooks, Prices
from micmesh.dsp.guard.judge import Verdict, verdicts_on
from micmesh.dsp.mwf.network import FILTERED, PASSTHROUGH, SILENCE

pytestmark = pytest.mark.usefixtures("each_choice")

OWN_VOICE, ANOTHER_VOICE = [0.02, 0.8, 0.2], [1e-3, 1e-3, 1.0]  # the errors of the three options


class Stream:
    def __init__(self, spoken_frames=100, caution=1.0):
        self._ledger, self._prices = np.zeros(1, LEDGER), Prices(caution=caution)
        for _ in range(spoken_frames):
            assert self.send([1e-5, 0.9, 1], OWN_VOICE).option == FILTERED

    def send(self, chances, errors, level=1.0, is_judged=True, is_waiting=False) -> Verdict:
        row = chances, np.log(errors), is_judged, level, is_waiting
        return verdicts_on(Outlooks(*(np.array([field]) for field in row)), self._ledger, self._prices)[0]

    def hears_another(self, risk, level=1.0) -> Verdict:
        return self.send([risk, risk, risk], ANOTHER_VOICE, level)


@pytest.mark.parametrize("level", [0.01, 1, 100, 3000])
@pytest.mark.parametrize("spoken_frames", [0, 1000])
def test_a_frame_at_a_high_risk_is_never_silence_however_loud_and_however_much_has_leaked(level, spoken_frames):
    stream = Stream(spoken_frames)
    assert {stream.hears_another(0.51, level).option for _ in range(300)} == {PASSTHROUGH}


@pytest.mark.parametrize("level", [0.01, 1, 16, 100])
@pytest.mark.parametrize("spoken_frames", [40, 1000])
def test_no_other_voice_makes_a_stream_take_a_risk_of_one_in_five(level, spoken_frames):
    assert Stream(spoken_frames).hears_another(0.2, level).option == PASSTHROUGH


@pytest.mark.parametrize("risk", [0.06, 0.3])
def test_a_head_that_has_not_heard_its_person_does_not_mute_a_loud_frame_at_a_risk(risk):
    stream = Stream(0)
    for _ in range(20):
        stream.hears_another(1e-7)
    assert stream.hears_another(risk, level=16).option == PASSTHROUGH


def test_a_microphone_that_probably_carries_somebody_else_is_marked_and_the_persons_own_is_not():
    covering = Stream().hears_another(0.05)
    assert (covering.option, covering.is_degraded) == (PASSTHROUGH, True)
    own = Stream().send([0.2, 0.9, 0.99], OWN_VOICE)
    assert (own.option, own.is_degraded) == (PASSTHROUGH, False)


def test_another_voice_is_muted_when_that_is_safe():
    assert Stream().hears_another(1e-4).option == SILENCE


def test_a_small_risk_opens_a_stream_only_if_little_sound_would_come_in():
    assert [Stream().hears_another(0.015, level).option for level in (0.02, 20)] == [PASSTHROUGH, SILENCE]


@pytest.mark.parametrize(("risk", "level"), [(0.026, 1), (0.026, 1000), (0.06, 25), (0.16, 100)])
@pytest.mark.parametrize("spoken_frames", [0, 10, 1000])
def test_what_a_stream_has_let_in_never_makes_it_take_a_risk(spoken_frames, risk, level):
    stream = Stream(spoken_frames)
    assert {stream.hears_another(risk, level).option for _ in range(300)} == {PASSTHROUGH}


@pytest.mark.parametrize("spoken_frames", [1000, 0], ids=["its old head", "a new head"])
def test_a_stream_that_has_said_much_covers_a_risk_of_six_in_a_hundred(spoken_frames):
    assert Stream(spoken_frames).hears_another(0.06, level=4).option == PASSTHROUGH


@pytest.mark.parametrize(("spoken_frames", "risk", "level"), [(20, 1e-3, 30), (20, 0.3, 0.01), (1000, 0.3, 3)])
def test_a_stream_goes_on_if_silence_is_safe_or_it_can_afford_to_cover(spoken_frames, risk, level):
    stream = Stream(spoken_frames)
    assert not any(stream.hears_another(risk, level).is_spent for _ in range(50))


@pytest.mark.parametrize(
    ("is_waiting", "risk", "is_spent"), [(True, 0.03, True), (True, 1e-3, False), (False, 0.03, False)]
)
def test_a_stream_that_waits_does_not_cover_the_newcomer_in_its_seat_for_long(is_waiting, risk, is_spent):
    stream = Stream(spoken_frames=2000)
    verdicts = [stream.send([risk] * 3, ANOTHER_VOICE, is_judged=False, is_waiting=is_waiting) for _ in range(190)]
    assert verdicts[-1].is_spent == is_spent


def test_a_frame_that_the_filter_could_not_judge_is_never_filtered():
    assert Stream().send([0, 0.9, 1], OWN_VOICE, is_judged=False).option == PASSTHROUGH
    assert Stream().send([0, 1e-4, 1e-4], OWN_VOICE, is_judged=False).option == SILENCE


def test_with_no_caution_the_least_error_goes_out_at_any_risk():
    assert Stream(caution=0).send([0.9, 0.9, 1], OWN_VOICE).option == FILTERED


def test_even_with_no_caution_a_lone_microphone_is_not_muted_while_its_person_may_speak():
    assert Stream(0, caution=0).send([0, 0.4, 0.45], OWN_VOICE, level=5, is_judged=False).option == PASSTHROUGH


@pytest.mark.parametrize("level", [9, 25])
def test_a_voice_that_is_far_louder_than_a_short_turn_is_muted_at_once_at_a_risk_of_two_in_a_hundred(level):
    assert Stream(40).hears_another(0.02, level).option == SILENCE
