"""Headers that state no size, or too high a rate."""

import numpy as np
import pytest
import soundfile

from micmesh.common import RATE_HZ
from tests.offline.recorders import cut, wav
from tests.offline.test_files import SOUND, channels
from tests.offline.test_folder import edit, mics

__all__ = ["edit", "mics"]


def test_joined_wavs_that_state_no_size_are_one_sound(tmp_path):
    with (tmp_path / "joined").open("wb") as joined:
        for half in np.array_split(SOUND, 2):
            soundfile.write(part := tmp_path / "part.wav", half, RATE_HZ, "PCM_24")
            data = bytearray(part.read_bytes())
            data[4:8] = data[40:44] = b"\xff" * 4
            joined.write(data)
    np.testing.assert_allclose(*channels(tmp_path / "joined"), SOUND, atol=1e-4)


@pytest.mark.slow
def test_good_files_are_not_sped_up_to_match_files_that_state_too_high_a_rate(tmp_path, edit, mics):
    for device, sound in enumerate(cut(mics[:4], (0, 30))):
        if device < 2:
            wav(tmp_path / f"d{device}.wav", sound)
        else:
            soundfile.write(tmp_path / f"d{device}.wav", sound, round(RATE_HZ * 48 / 44.1))
    assert len(edit().programme.span) == pytest.approx(30 * RATE_HZ, rel=0.01)
