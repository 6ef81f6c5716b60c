"""Two of four recorders join their files, name a wrong rate, split, drop blocks, or stamp false gaps."""

import numpy as np
import pytest
import soundfile

from micmesh.common import RATE_HZ
from tests.offline.recorders import coded, cut, wav
from tests.offline.test_files import SOUND, channels
from tests.offline.test_folder import edit, lag, mics

pytestmark = pytest.mark.virtual

__all__ = ["edit", "mics"]


@pytest.mark.parametrize(("subtype", "each"), [("PCM_24", 10 * RATE_HZ + 1), ("PCM_16", RATE_HZ)])
def test_wavs_that_were_joined_byte_for_byte_are_one_sound(tmp_path, subtype, each):
    with (tmp_path / "joined").open("wb") as joined:
        for first in range(0, len(SOUND), each):
            soundfile.write(part := tmp_path / "part.wav", SOUND[first : first + each], RATE_HZ, subtype)
            joined.write(part.read_bytes())
    np.testing.assert_allclose(*channels(tmp_path / "joined"), SOUND, atol=1e-4)


def wrongly_rated(path, sound, _):
    soundfile.write(path.with_suffix(".wav"), sound, round(RATE_HZ * 44.1 / 48))


def pulled_up(path, sound, _):
    wav(path.with_suffix(".wav"), sound, ppm=1000)


def split(path, sound, device):
    for number, part in enumerate(np.split(sound, range(device * RATE_HZ // 2, len(sound), 3 * RATE_HZ))):
        wav(path / f"part-{number}.wav", part)


def dropping(path, sound, device):
    blocks = sound.reshape(-1, 40)
    wav(path.with_suffix(".wav"), blocks[np.random.default_rng(device).random(len(blocks)) > 0.0017].ravel())


def falsely_stamped(path, sound, device):
    coded(path.with_suffix(".mkv"), sound, stamp=lambda at_s: at_s + 0.032 * ((max(at_s, 0) + device) // 4))


@pytest.mark.slow
@pytest.mark.parametrize("recorder", [wrongly_rated, pulled_up, split, dropping, falsely_stamped])
def test_each_microphone_that_is_used_is_whole_and_stays_in_step(tmp_path, edit, mics, recorder):
    for device, sound in enumerate(sounds := cut(mics[:4], (0, 30))):
        recorder(tmp_path / f"d{device}", sound, device) if device > 1 else wav(tmp_path / f"d{device}.wav", sound)
    programme = edit().programme
    assert len(programme.microphones) == 4 and len(programme.span) == pytest.approx(30 * RATE_HZ, rel=0.01)
    starts = range(2 * RATE_HZ, 28 * RATE_HZ, RATE_HZ)
    rows = np.argsort([programme.recordings[its[0]].name for its in programme.microphones])
    lags = np.array(
        [
            [lag(programme.read(row, programme.span.start + at, RATE_HZ), sound[at : at + RATE_HZ]) for at in starts]
            for row, sound in zip(rows, sounds, strict=True)
        ]
    )
    assert np.ptp(lags - lags[0], axis=1).max() < 8


@pytest.mark.slow
def test_a_short_file_of_another_time_is_not_joined_to_its_devices_series(tmp_path, edit, mics):
    for device, sound in enumerate(cut(mics[:3], (0, 21))):
        wav(tmp_path / f"d{device}.wav", sound) if device < 2 else split(tmp_path / "phone", sound, 6)
    wav(tmp_path / "phone/part-7.wav", cut(mics[2], (40, 43)))
    it = edit()
    assert it.left_out.keys() == {"phone/part-7.wav"}
    it.assert_at("phone/part-0.wav", [[0, 21]])


@pytest.mark.slow
def test_short_takes_that_were_started_by_hand_are_not_joined(tmp_path, edit, mics):
    late_s, longer_s = np.random.default_rng(0).uniform(0, 0.15, (2, 3, 3))
    for device, take in np.ndindex(3, 3):
        first_s = 20 * take + late_s[device, take]
        wav(
            tmp_path / f"{'abc'[device]}{take}.wav", cut(mics[device], (first_s, first_s + 12 + longer_s[device, take]))
        )
    assert len(edit().used) == 9
