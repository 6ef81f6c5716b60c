"""A real reader's voice, from the recogniser's package, and frames that carry it."""

from functools import cache
from importlib.metadata import distribution

import numpy as np
import soundfile
import soxr

from micmesh.common import RATE_HZ, Samples
from micmesh.events import Frame, digest, to_audio

STARTED_AT = 1_700_000_010.0  # the start of a page of the archive


@cache
def _reading() -> Samples:
    path = distribution("moonshine-voice").locate_file("moonshine_voice/assets/two_cities.wav")
    samples, rate_hz = soundfile.read(str(path), dtype="float32", always_2d=True)
    return np.asarray(soxr.resample(samples[:, 0], rate_hz, RATE_HZ))


def voice(seconds: float, dbfs: float = -40, from_s: float = 0) -> Samples:
    """The lab's talkers are at about -40 dBFS, and a common MEMS microphone gives -56."""
    sound = np.resize(np.roll(_reading(), -round(from_s * RATE_HZ)), round(seconds * RATE_HZ))
    return np.asarray(sound / sound.std() * 10 ** (dbfs / 20), np.float32)


def frames_of(
    stream: str, audio: Samples, at: float = STARTED_AT, active: float = 0.97, degraded: bool = False
) -> list[Frame]:
    frames = []
    for seq, block in enumerate(audio[: len(audio) // 1024 * 1024].reshape(-1, 1024)):
        labels, pcm, captured_at = (stream, seq, 1, (0,)), to_audio(block), at + seq * 0.064
        hashed = digest(*labels, 0, degraded, pcm or bytes(2048))
        times = captured_at, captured_at
        frames.append(Frame("aspen", *labels, (), 0, degraded, False, 1024, hashed, *times, pcm, active))
    return frames
