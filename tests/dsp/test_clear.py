"""Late echoes are predicted from the past, and the filter takes them out of its own estimate."""

import numpy as np
import pytest
from scipy.signal import fftconvolve

from micmesh.dsp.clear.dereverberator import Dereverberator
from micmesh.dsp.clear.wpe import EchoPredictor
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import BLOCK
from tests.dsp.toy_room import SLOTS, room, voice

MICS, EARLY = 8, 800


def late_echoes_left_db(lost_share: float) -> float:
    """At a microphone that is no input, over the last four seconds."""
    random = np.random.default_rng(0)
    dry = voice(random) * random.normal(0, 1, SLOTS * BLOCK)  # a whisper, since a steady pitch can be predicted
    responses = random.normal(0, 1, (MICS, 6000)) * np.exp(-np.arange(6000) / 1500)
    responses[:, 200:EARLY] = 0
    heard, early = (fftconvolve(dry[None], part)[:, : SLOTS * BLOCK] for part in (responses, responses[:, :EARLY]))
    blocks = heard.astype("f4").reshape(MICS, SLOTS, BLOCK) * (random.random((MICS, SLOTS, 1)) >= lost_share)
    predictor, predicted = EchoPredictor(), np.zeros((SLOTS, BLOCK))
    for slot in range(1, SLOTS):
        predictor.push([(node, 0) for node in range(MICS)], blocks[:, slot - 1 : slot + 1].reshape(MICS, -1))
        predicted[slot] = predictor.predict()[-1, BLOCK:]
        predictor.learn()
    late = (heard - early)[-1].reshape(SLOTS, BLOCK)
    before, after = (np.square(abs(np.fft.rfft(each[-64:])[:, :250])).sum() for each in (late, late - predicted))
    return float(10 * np.log10(after / before))


@pytest.mark.parametrize(("lost_share", "most_db"), [(0, -6), (0.02, -4)])
def test_late_echoes_are_predicted_up_to_the_newest_sample(lost_share: float, most_db: float) -> None:
    assert late_echoes_left_db(lost_share) < most_db


def test_filtering_the_microphones_again_gives_the_estimate_until_the_filter_has_learned() -> None:
    scene, separator, channels = room(), Separator(), [(node, 0) for node in range(6)]
    separator.arrange(channels, {100 + talker: (talker, 0) for talker in range(3)}, [100])
    separator.aim(scene.paths)
    errors = np.zeros(2)
    for slot in range(40):
        separator.push({(node, 0): scene.mics[node, slot] * (1 + 9 * (node == 0)) for node, _ in channels}, {})
        if slot > 20:
            estimate, again = separator.filter_also(separator.heard()[1], [100])[100]
            errors += np.square(abs(estimate - again)).sum(), np.square(abs(estimate)).sum()
    assert errors[0] < 0.02 * errors[1]
    separator.learn()
    assert separator.filter_also(separator.heard()[1], [100]) == {}


@pytest.mark.parametrize("wild", [0, 1e30, np.nan])
def test_the_dereverberator_outlives_a_block_that_is_not_sound(wild: float) -> None:
    scene, separator, channels = room(), Separator(), [(node, 0) for node in range(6)]
    separator.arrange(channels, {100 + talker: (talker, 0) for talker in range(3)}, [100])
    separator.aim(scene.paths)
    dereverberator = Dereverberator(separator)
    for slot in range(36):
        blocks = {(node, 0): scene.mics[node, slot] for node, _ in channels}
        with np.errstate(all="ignore"):
            separator.push(blocks | ({(3, 0): np.full(BLOCK, wild, "f4")} if slot == 15 else {}), {})
        echoes = dereverberator.echoes([100])
        assert all(np.isfinite(echo).all() for echo in echoes.values())
        dereverberator.learn()
    assert echoes[100].any()
