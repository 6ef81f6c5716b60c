"""Neither the word list nor the guard against loops changes words that the sound has."""

import subprocess
import sys

import numpy as np
import pytest
from scipy.signal import resample_poly

from micmesh.client.asr import load_recogniser
from micmesh.client.asr.engine import Request, bare, evenly_timed
from micmesh.client.asr.spelling import respelt
from micmesh.client.asr.whisper import Whisper
from micmesh.lab.rooms import espeak

LISTED = "Karen", "Hasan", "Andi", "ISA", "Horizon 2020", "Mr Miller", "Austria", "hypertension", "Geoffrey"
LISTED += "Oliver", "Julia"


@pytest.fixture(scope="module")
def passes():
    return load_recogniser("moonshine")


def spoken(text):
    sound = subprocess.check_output([sys.executable, "-P", espeak.__file__, "en-us", "45", "150", text])
    return Request(np.float32(resample_poly(np.frombuffer(sound, "<i2") / 32768, 320, 441)))


def text_of(reading):
    return "".join(it.text for it in reading.words).strip()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("said", "kept"),
    [
        ("We aren't liable for the damage, because the tenant hasn't paid the rent.", "hasn't"),
        ("This is a good plan, and I agree with it.", "is a"),
        ("The money comes from Horizon 2027, and Mrs. Miller will sign for it.", "2027"),
        ("She flew to Australia to study hypotension.", "Australia"),
        ("The doctor looked at his liver, and his heart.", "liver"),
        ("We thank Julie for it.", "Julie"),
    ],
)
def test_a_listed_word_replaces_none_that_sounds_otherwise(passes, said, kept):
    plain, listed = (text_of(passes.hear(spoken(said), it).reading) for it in ((), LISTED))
    assert kept in plain and listed == plain


@pytest.mark.slow
def test_a_name_that_is_spoken_is_spelt_as_listed(passes):
    plain, listed = (text_of(passes.hear(spoken("We thank Geoffrey for it."), it).reading) for it in ((), LISTED))
    assert "Geoffrey" in listed and "Geoffrey" not in plain


@pytest.mark.slow
@pytest.mark.parametrize(
    "said",
    [
        "The emergency number is two, two, two, two.",
        "The motion is carried. " * 5,
        "Yes, " * 10,
        "Do we sell the building? No. Do we sell the building? No. We do sell the building.",
    ],
)
def test_repeats_that_were_spoken_stay(passes, said):
    assert bare(text_of(passes.hear(spoken(said)).reading)) == bare(said)


class Scripted(Whisper):
    """Its model has a token for each letter, and gives one text for each window, in order of their lengths."""

    is_multilingual, language_code, scores = False, "en", (0,)
    eot, sot_prev, sot_sequence, no_timestamps = 999, 0, (), 0

    def __init__(self, *texts):
        self._model = self._pieces = self
        self.unread = list(texts)

    def generate(self, *_, **__):
        self.sequences_ids = [[*self.unread.pop(0).encode()]]
        return [self]

    def encode(self, *_):
        return []

    def decode(self, tokens):
        return bytes(tokens).decode()

    def timed(self, _, words, __, seconds):
        return evenly_timed(words, 0, seconds)

    def _tokenizer(self, _):
        return self


@pytest.mark.parametrize(
    ("readings", "text"),
    [
        (["abc"], "abc"),
        (["abcdabcd", "abcd"], "abcd"),
        (["x2222", "x2222"], "x2222"),
        (["xyyyyyy", "xyyyyy", "xyyyy"], "xyyyy"),
        (["x" + "y" * 99] * 3, "xy"),
    ],
)
def test_whisper_reads_repeats_again_in_longer_windows_and_cuts_only_those_that_never_end(readings, text):
    whisper = Scripted(*readings)
    assert text_of(whisper.read(Request(np.zeros(32_000, np.float32)))) == text and not whisper.unread


@pytest.mark.xfail(raises=AssertionError, reason="WO2: the sound may be 15 to 1 against an entry")
def test_a_rare_word_that_was_heard_rightly_stays_beside_a_like_name():
    words = evenly_timed(["the", " grate"], 0, 1)
    assert respelt(words, ["Grace"], "the".__eq__, lambda text: -2.0 * ("Grace" in text)) == words
