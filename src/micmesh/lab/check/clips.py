"""A few seconds of each talker, before and after, to listen to."""

import io
from dataclasses import dataclass

import numpy as np
import soundfile

from micmesh.common import RATE_HZ, Samples
from micmesh.lab.check.room import Evidence
from micmesh.lab.check.signals import in_band
from micmesh.lab.check.talkers import Talker

_LONGEST = 6 * RATE_HZ
_WORST_MOMENTS = 3
_VOICE_RMS = 0.07


@dataclass(frozen=True)
class Clip:
    """MP3 of the best microphone and of the stream, at the same volume."""

    before: bytes
    after: bytes | None


def clip(evidence: Evidence, talker: int) -> Clip | None:
    """The turn in the talker's second half that others talk over most. How the stream did has no part in the choice."""
    truth = evidence.truth
    turns = truth.turns[talker][len(truth.turns[talker]) // 2 :].astype(int).tolist()
    spans = [(start, min(stop, start + _LONGEST)) for start, stop in turns]
    if not spans:
        return None

    def voices(span: tuple[int, int]) -> int:
        return sum(int(truth.in_turn(other, np.arange(*span, 1000.0)).sum()) for other in range(len(truth.turns)))

    return _cut(evidence, talker, *max(spans, key=voices))


def worst_clips(evidence: Evidence, talkers: list[Talker]) -> dict[int, Clip]:
    """By talker, the room's few worst moments."""
    moments = {talker.number: talker.worst_moment for talker in talkers if talker.worst_moment}
    worst = sorted(moments.items(), key=lambda item: item[1].gain_db)[:_WORST_MOMENTS]
    return {
        talker: _cut(evidence, talker, round(at_s * RATE_HZ), round((at_s + for_s) * RATE_HZ))
        for talker, (at_s, for_s, _) in worst
    }


def _cut(evidence: Evidence, talker: int, start: int, stop: int) -> Clip:
    node, mic, _ = evidence.best_mics[talker]
    image, noise = evidence.truth.image_and_noise(talker, node, start, stop, mic)
    scale = min(_VOICE_RMS / (float(image.std()) + 1e-9), 0.9 / (float(np.abs(image + noise).max()) + 1e-9))
    after = None
    for sound in evidence.sounds:
        starts = sound.timing.starts
        if sound.talker == talker and starts[0] < (start + stop) / 2 < starts[-1]:
            first = start - round(np.interp(start, starts, sound.timing.offsets))
            after = _mp3(scale * in_band(sound.stream.audio(first, first + stop - start)))
    return Clip(_mp3(scale * (image + noise)), after)


def _mp3(samples: Samples) -> bytes:
    file = io.BytesIO()
    soundfile.write(file, samples.clip(-1, 1), RATE_HZ, format="MP3", compression_level=0.6, bitrate_mode="VARIABLE")
    return file.getvalue()
