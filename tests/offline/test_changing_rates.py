"""A file's true rate changes partway, and its header does not say so."""

import numpy as np
import pytest
import soundfile
import soxr

from micmesh.common import RATE_HZ
from tests.offline.recorders import cut
from tests.offline.test_folder import edit, lag, mics

__all__ = ["edit", "mics"]

SECONDS = 40


def write(path, sound, stated_hz, true_hz):
    """`true_hz` has the rate from each of some seconds on."""
    starts_s = [*true_hz, SECONDS]
    parts = [soxr.resample(cut(sound, starts_s[n : n + 2]), RATE_HZ, hz) for n, hz in enumerate(true_hz.values())]
    soundfile.write(path, np.concatenate(parts), stated_hz, "PCM_24")


def treble_share(sound):
    powers = np.abs(np.fft.rfft(sound)) ** 2
    return powers[len(powers) // 2 : len(powers) * 7 // 8].sum() / powers.sum()


CASES = {  # the stated rate, and the true rates of each device that is ever wrong
    "falls": (4, 48_000, {2: {0: 48_000, 17.3: 44_100}}),
    "rises in the longest file": (4, 44_100, {0: {0: 44_100, 12: 48_000}}),
    "is right only later": (3, 48_000, {1: {0: 32_000, 25.5: 48_000}}),
    "comes back": (4, 48_000, {3: {0: 48_000, 11: 16_000, 23: 48_000}}),
    "is never right": (3, 48_000, {0: {0: 44_100, 14: 96_000, 27: 32_000}}),
    "in two of four at once": (4, 48_000, {2: {0: 48_000, 20: 44_100}, 3: {0: 48_000, 20: 44_100}}),
    "in two of four apart": (4, 44_100, {0: {0: 44_100, 13: 48_000}, 3: {0: 44_100, 26: 22_050}}),
    "falls sixfold": (4, 48_000, {0: {0: 48_000, 12.6: 8000, 28.7: 22_050}}),
    "in one of two": (2, 48_000, {1: {0: 48_000, 21: 44_100}}),
    "halves in one of two": (2, 48_000, {0: {0: 48_000, 21: 24_000}}),
    "doubles in one of two": (2, 48_000, {0: {0: 48_000, 21: 96_000}}),
}


@pytest.mark.slow
@pytest.mark.parametrize(("devices", "stated_hz", "wrong"), CASES.values(), ids=CASES)
def test_each_microphone_is_whole_and_in_step_at_its_true_rates(tmp_path, edit, mics, devices, stated_hz, wrong):
    sounds = cut(mics[:devices], (0, SECONDS))
    for device, sound in enumerate(sounds):
        write(tmp_path / f"d{device}.wav", sound, stated_hz, wrong.get(device, {0: stated_hz}))
    result = edit()
    programme = result.programme
    assert len(programme.microphones) == devices
    assert len(programme.span) == pytest.approx(SECONDS * RATE_HZ, abs=0.1 * RATE_HZ)
    for device in range(devices):
        said = " ".join(result.used[f"d{device}.wav"]["remarks"])
        assert all(f"{hz} Hz from" in said for hz in wrong[device].values()) if device in wrong else not said
    changes_s = [at_s for rates in wrong.values() for at_s in rates]
    starts = [at_s * RATE_HZ for at_s in range(SECONDS - 2) if all(abs(at_s + 0.5 - it) > 1 for it in changes_s)]
    rows = np.argsort([programme.recordings[its[0]].name for its in programme.microphones])
    lags = np.array(
        [
            [lag(programme.read(row, programme.span.start + at, RATE_HZ), sound[at : at + RATE_HZ]) for at in starts]
            for row, sound in zip(rows, sounds, strict=True)
        ]
    )
    assert np.ptp(lags - lags[0], axis=1).max() < 8
    for device, (row, sound) in enumerate(zip(rows, sounds, strict=True)):
        if 8000 in wrong.get(device, {}).values():
            continue  # it never had any treble
        heard = programme.read(row, programme.span.start, len(sound))
        assert treble_share(heard) == pytest.approx(treble_share(sound), rel=0.1)
