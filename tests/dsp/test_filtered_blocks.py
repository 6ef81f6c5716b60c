"""A filtered block decodes to its microphone, says truly whether it can stand in for it, and is never stored."""

import numpy as np
import pytest
from scipy.fft import dct

from micmesh.dsp import codec
from micmesh.dsp.codec import filtered, filtered_reference, framing
from micmesh.dsp.codec.filtered import BANDS, EDGES, LOW_BANDS, BandFilter, step_indices
from micmesh.dsp.primitives.units import BLOCK, Samples
from micmesh.lab.check.signals import in_band
from tests.dsp.test_codec import voice_like

RMS = 0.01


def band_powers(samples: Samples) -> np.ndarray:
    return np.add.reduceat(np.square(dct(samples, norm="ortho")), EDGES[:-1]) / np.diff(EDGES)


def flat(step: float, **kind: bool) -> BandFilter:
    return BandFilter(step_indices(np.full(BANDS, step)), **kind)


def random_cases(count: int) -> list[tuple[Samples, BandFilter]]:
    """Steady blocks and onsets, through filters from far too fine to far too coarse."""
    random, cases = np.random.default_rng(0), []
    for seed in range(count):
        envelope = np.where(np.arange(BLOCK) < random.integers(BLOCK), 10 ** random.uniform(-1.5, 0), 1)
        steps = RMS * 10 ** (random.uniform(-1.5, 1) + random.uniform(-0.7, 0.7, BANDS))
        by = BandFilter(step_indices(steps), is_narrow=seed % 3 == 1, must_match=seed % 3 == 2)
        cases.append(((voice_like(RMS, seed) * envelope).astype(np.float32), by))
    return cases


def test_each_band_has_the_coding_noise_of_its_own_step() -> None:
    steps = 2.0 ** (-12 + np.arange(BANDS) % 4)
    blocks = RMS * np.random.default_rng(0).standard_normal((40, BLOCK), np.float32)
    coded = [filtered.encode(block, BandFilter(step_indices(steps)), 0, codec.MAX_BYTES)[0] for block in blocks]
    noise = np.mean([band_powers(codec.decode(it) - block) for it, block in zip(coded, blocks, strict=True)], 0)
    assert noise == pytest.approx(steps**2 / 12, rel=0.15)


def test_a_narrow_block_keeps_the_levels_of_its_high_bands_for_far_fewer_bytes() -> None:
    block = voice_like(RMS)
    wide, _ = filtered.encode(block, flat(RMS / 30), 0, codec.MAX_BYTES)
    narrow, is_rough = filtered.encode(block, flat(RMS / 30, is_narrow=True), 0, codec.MAX_BYTES)
    changes_db = 10 * np.log10(band_powers(codec.decode(narrow)) / band_powers(block))
    assert abs(changes_db[LOW_BANDS:]).max() < 3.5 and abs(changes_db[:LOW_BANDS]).max() < 0.2
    assert is_rough and len(narrow) < len(wide) / 2


def test_a_block_that_is_not_called_rough_is_its_microphone_in_either_half() -> None:
    verdicts = []
    for block, by in random_cases(600):
        if found := filtered.encode(block, by, 0, codec.MAX_BYTES):
            coded, is_rough = found
            verdicts.append(is_rough)
            padded = (np.pad(it, BLOCK) for it in (block, codec.decode(coded) - block))
            sound, error = (np.square(in_band(it)[BLOCK:-BLOCK].reshape(2, -1)).sum(1) for it in padded)
            assert is_rough or (error < 0.05 * sound).all()
            assert not (is_rough and by.must_match)
    assert min(verdicts.count(True), verdicts.count(False)) > 100


def test_no_filter_leaves_less_than_6_db_over_the_coding_noise() -> None:
    block = voice_like(RMS)
    coded, _ = filtered.encode(block, BandFilter(bytes([255] * BANDS)), 0, 320)
    assert in_band(codec.decode(coded) - block).var() < 0.26 * in_band(block).var()


@pytest.mark.parametrize("block", [np.zeros(BLOCK, np.float32), np.full(BLOCK, np.nan, np.float32)])
def test_silence_and_junk_are_left_to_the_plain_codec(block: Samples) -> None:
    assert filtered.encode(block, flat(RMS), 0, 320) is None


def test_a_loud_block_takes_three_quarters_of_the_ration_and_a_fallback_at_most_all_of_it() -> None:
    hiss = np.random.default_rng(0).standard_normal(BLOCK, np.float32)
    assert 200 < len(filtered.encode(voice_like(1.0), flat(1e-4), 0, 320)[0]) <= 240
    assert filtered.encode(hiss, flat(1e-4, must_match=True), 0, 320) is None


def test_the_kernel_gives_the_bytes_and_the_samples_of_its_reference() -> None:
    agree = []
    for block, by in random_cases(300):
        found = filtered.encode(block, by, RMS / 100, 500)
        agree.append(found == filtered_reference.encode(block, by, RMS / 100, 500))
        if found:
            assert codec.decode(found[0]) == pytest.approx(filtered_reference.decode(found[0]), abs=RMS * 1e-4)
    assert np.mean(agree) > 0.95  # their transforms round differently, which now and then tips a level


def test_damaged_bytes_are_refused_or_decode_to_finite_samples() -> None:
    random = np.random.default_rng(0)
    coded, _ = filtered.encode(voice_like(RMS), flat(RMS / 5, is_narrow=True), 0, 320)
    damaged = [coded[:length] for length in range(1, len(coded))]
    damaged += [coded[:at] + random.bytes(1) + coded[at + 1 :] for at in range(1, len(coded)) for _ in range(20)]
    decoded = codec.decode_each(dict(enumerate(damaged)))
    assert 0 < len(decoded) < len(damaged) and np.isfinite([*decoded.values()]).all()


def test_a_pair_with_a_filtered_block_is_coded_anew_for_the_archive() -> None:
    earlier, later = voice_like(RMS), voice_like(RMS, 1)
    plain = codec.encode(earlier, RMS / 10)
    both = framing.pair(plain, filtered.encode(later, flat(RMS / 10), 0, 500)[0])
    with pytest.raises(ValueError):
        framing.decode_frame(both)
    error = framing.decode_frame(framing.storable(both)) - framing.passthrough_frame(earlier, later)
    assert error.std() < 0.04 * RMS
    assert framing.storable(framing.pair(plain, plain)) == framing.pair(plain, plain)
