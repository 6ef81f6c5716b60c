"""The tracker's native loops compute what their numpy references do."""

import numpy as np
import pytest

from micmesh.dsp.primitives.units import BLOCK
from micmesh.dsp.tracking import features_reference, paths_reference, residual_reference, tdoa
from micmesh.dsp.tracking.detection import detect
from micmesh.dsp.tracking.features import describe
from micmesh.dsp.tracking.levels import LevelHistory, quantile
from micmesh.dsp.tracking.pairs import by_node
from micmesh.dsp.tracking.precursor import find_precursor
from micmesh.dsp.tracking.residual import Residual
from micmesh.dsp.tracking.sketch import sketch, unpack
from micmesh.dsp.tracking.tdoa import TdoaVector, packed

pytestmark = pytest.mark.usefixtures("each_variant")

ANY_WIDTH = pytest.mark.parametrize("nodes", [3, 8, 21, 60])


def assert_close(got, expected, share=1e-3):
    for one, other in zip(got, expected, strict=True):
        np.testing.assert_allclose(one, other, rtol=0, atol=share * np.abs(other).max())


def room(nodes, sources=3):
    """A window with lost sketches and an inverted microphone, and roughly the paths of its sources.

    The first source is heard again, louder and later, as from loudspeakers.
    """
    random, length = np.random.default_rng(nodes), 8 * BLOCK
    sounds, paths = random.normal(size=(nodes, length)), []
    voices = random.normal(size=(sources, length)) * np.repeat(random.uniform(0.2, 2, (sources, 8)), BLOCK, axis=1)
    for voice, late in [(2 * voices[0], 400), *((voice, 0) for voice in voices)]:
        delays, gains = (
            late + random.integers(70, size=nodes),
            random.uniform(0.3, 1, nodes) * (np.arange(nodes) % 7 < 6),
        )
        gains[1] *= -1
        sounds += [gain * np.roll(voice, delay) for delay, gain in zip(delays, gains, strict=True)]
        paths.append(TdoaVector(*packed([delays + random.normal(0, 0.3, nodes), gains / 2])))
    blocks = packed(sounds.reshape(nodes, 8, BLOCK).swapaxes(0, 1) / 100)
    present = (random.random((8, nodes)) > 0.1) & (np.arange(nodes) != 5)
    window = LevelHistory().window(unpack(np.array([[*map(list, sketch(it))] for it in blocks], np.uint8), present), 8)
    return window._replace(floors_db=window.floors_db - 5), paths


@ANY_WIDTH
@pytest.mark.parametrize("without", [None, 2])
def test_sources_are_refined_and_taken_out_alike(nodes, without):
    window, sources = room(nodes + (without is not None))
    native, reference = Residual(window, without), residual_reference.Residual(window, without)
    for guess in sources[:3]:
        assert_close([native.beam_levels(packed(sources))], [reference.beam_levels(packed(sources))])
        assert_close(native.pair_peaks(), reference.pair_peaks())
        (got, heights), (paths, expected) = native.refine(guess, 2), reference.refine(guess, 2)
        assert_close([*got, heights], [*paths, expected])
        assert_close(native.take_out(paths), (taken := reference.take_out(paths)))
        beam = np.ascontiguousarray(taken[1])
        for is_weighted in False, True:
            assert_close(native.leads(beam, paths, is_weighted), reference.leads(beam, paths, is_weighted))


def test_a_guess_with_no_paths_leads_nowhere():
    window, _ = room(8)
    nothing = TdoaVector(*np.zeros((2, 8), np.float32))
    assert Residual(window).refine(nothing, 2) is residual_reference.Residual(window).refine(nothing, 2) is None


@pytest.mark.parametrize("nodes", [8, 21, 60])
@pytest.mark.parametrize("known", [0, 3])
def test_precursors_are_found_alike(nodes, known):
    window, (loudspeakers, *mouths) = room(nodes)
    residual = Residual(window)
    leads = residual.leads(residual.take_out(loudspeakers)[1], loudspeakers, is_weighted=False)
    got, expected = find_precursor(leads, mouths[:known]), paths_reference.find_precursor(leads, mouths[:known])
    assert expected.paths.strengths.any()
    assert_close([*got.paths, *got[1:]], [*expected.paths, *expected[1:]], 1e-5)


@ANY_WIDTH
@pytest.mark.parametrize("count", [1, 2, 9])
def test_detections_are_described_alike(nodes, count):
    window, sources = room(nodes, sources=4)
    detections = detect(window, sources)[:count]
    got, expected = describe(detections, window), features_reference.describe(detections, window)
    assert_close(*(it._replace(twins=it.twins * it.links[..., 0]) for it in (got, expected)), 1e-4)


def tracks(count, nodes, sway):
    random = np.random.default_rng(count)
    delays = np.random.default_rng(nodes).uniform(-500, 500, nodes) + random.normal(100 * count, sway, (count, nodes))
    strengths, scores_db, weights = random.normal(0.3, 0.3, (3, count, nodes)) * (
        random.random((3, count, nodes)) < 0.7
    )
    return packed(np.stack([tdoa.wrapped(delays), strengths, 10 * scores_db, weights], axis=1))


@pytest.mark.parametrize("nodes", [1, 3, 21, 60])
@pytest.mark.parametrize("sway", [1, 8, 200])
def test_paths_are_compared_alike(nodes, sway):
    heard, known = tracks(2, nodes, sway), tracks(5, nodes, sway)
    assert_close(by_node(heard, known), paths_reference.by_node(heard, known), 1e-4)
    for track in known:
        pair = TdoaVector(*heard[0, :2]), TdoaVector(*track[:2])
        assert tdoa.most_together(pair[1], 300) == paths_reference.most_together(pair[1], 300)
        for name, numbers in {"changes": (), "spread": (), "overlap": (5.0,), "followed": (0.7,)}.items():
            got, expected = (getattr(it, name)(*pair, *numbers) for it in (tdoa, paths_reference))
            np.testing.assert_allclose(got, expected, atol=1e-4)


@pytest.mark.parametrize("axis", range(3))
@pytest.mark.parametrize("share", [0, 0.1, 0.5, 1])
def test_quantiles_are_the_same_with_ties_and_gaps(axis, share):
    values = packed(np.random.default_rng(0).integers(12, size=(4, 37, 6)))
    values[values == 3] = values[1] = np.nan
    np.testing.assert_array_equal(quantile(values, share, axis), features_reference.quantile(values, share, axis))


def test_a_source_explains_the_same_pairs():
    window, sources = room(21)
    got, lags = Residual(window).pair_peaks()
    before, expected = got.copy(), got.copy()
    tdoa.explain(sources[0], lags, got)
    paths_reference.explain(sources[0], lags, expected)
    assert np.array_equal(got, expected) and not np.array_equal(got, before)


@pytest.mark.parametrize("widths", [(5, 4), (0, 0), (10**6, 10**6)])
def test_paths_of_the_wrong_width_are_refused_and_not_overrun(widths):
    with pytest.raises(ValueError, match="expected"):
        tdoa.spread(*(TdoaVector(*np.ones((2, it))) for it in widths))


def test_a_share_out_of_range_is_refused():
    with pytest.raises(ValueError, match="expected"):
        quantile(np.ones(5), 2)
