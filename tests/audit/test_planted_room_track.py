"""The audit searches the export's room track for what the chair's orders keep out of the archive."""

import json
from pathlib import Path

import numpy as np
import pytest
import soundfile

from audit.record import room_track_of
from audit.truth import RATE_HZ
from audit.verdict import judge
from tests.audit.test_planted_breaches import TRUTH, _order, record_with


def breaches_of_the_track(folder: Path, sounds_s: tuple[float, float], order: str, at_s: float) -> set[str]:
    sound, (first, stop) = np.zeros(3 * RATE_HZ), (round(at * RATE_HZ) for at in sounds_s)
    sound[first:stop] = 0.1
    soundfile.write(folder / "room.flac", sound, RATE_HZ)
    (folder / "export.json").write_text(json.dumps({"start": "1970-01-01T00:00:00.000Z", "room_track": "room.flac"}))
    record = record_with({})
    record.room_track = room_track_of(folder)
    _order(record, order, at_s)
    return {breach.promise for breach in judge(record, TRUTH).breaches if "the room track" in breach.detail}


@pytest.mark.parametrize(
    ("sounds_s", "order", "at_s", "found"),
    [
        ((0.5, 1.5), "mute", 1.5, set()),
        ((0.5, 1.6), "mute", 1.5, {"muted_but_kept"}),
        ((0.5, 0.7), "erase", 2.5, {"erased_but_kept"}),
        ((0.0, 0.15), "erase", 2.5, {"erased_but_kept"}),  # before their stream began, so that only the truth shows it
        ((2.1, 2.4), "erase", 2.5, set()),  # after their turn
    ],
)
def test_muted_sound_and_an_erased_talkers_turns_are_found_in_it(tmp_path: Path, sounds_s, order, at_s, found) -> None:
    assert breaches_of_the_track(tmp_path, sounds_s, order, at_s) == found
