"""One device's sound as 16 kHz samples at a standard level, in memory or mapped from a file."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple, TypeAlias

import numpy as np

from micmesh.dsp.primitives.resample import REACH, read_at
from micmesh.dsp.primitives.units import BLOCK, Floats, Samples

Allocate: TypeAlias = Callable[[tuple[int, ...]], Samples]  # makes zeros of a shape, wherever long sound is to be kept

SHORTEST_S = 10
MOST_RECORDINGS = 250
_MOST_MICROPHONES = 4  # of one device
_USUAL_RMS = 0.01
_OWN_SHARE = 1e-3  # of the loudest channel's power, that a channel must add to those before it to be a microphone


class Slip(NamedTuple):
    position: int  # in the recording, to within a second or so
    missing: int  # samples; negative if the device made some up


@dataclass(frozen=True)
class Recording:
    name: str
    samples: Samples  # (sample, channel), as recorded
    microphones: list[int]  # the channels that are neither empty nor copies
    gain: float

    def __len__(self) -> int:
        return len(self.samples)

    def read(self, start: float, step: float, count: int) -> Samples:
        """(microphone, sample) at positions start + step * i, and silence outside the recording."""
        first = min(max(int(start) - REACH, 0), len(self) - 1)
        stop = max(int(start + step * count) + REACH + 1, 1)
        span = np.asarray(self.samples[first:stop])[:, self.microphones].T * np.float32(self.gain)
        return read_at(span, start - first, step, count)


def in_memory(shape: tuple[int, ...]) -> Samples:
    return np.zeros(shape, np.float32)


def of_device(name: str, samples: Samples) -> Recording | None:
    """The channels of (sample, channel) as one device's microphones. None if all are silent."""
    excerpts = _excerpts(samples)
    microphones = _microphones(excerpts.reshape(-1, samples.shape[1]), _MOST_MICROPHONES)
    return Recording(name, samples, microphones, _gain(excerpts[..., microphones[0]])) if microphones else None


def of_channels(samples: Samples) -> list[Recording]:
    """A multitrack recording, (sample, channel), as one device for each channel that has sound of its own."""
    excerpts = _excerpts(samples)
    levelled = excerpts.reshape(-1, samples.shape[1]) / (excerpts.std(axis=(0, 1)) + 1e-20)
    channels = _microphones(levelled, MOST_RECORDINGS)
    return [Recording(f"channel {each + 1}", samples, [each], _gain(excerpts[..., each])) for each in channels]


def mended(recording: Recording, slips: Sequence[Slip], allocate: Allocate = in_memory) -> Recording:
    """With silence where samples are missing, and without those that are too many."""
    samples = allocate((len(recording) + sum(max(slip.missing, 0) for slip in slips), recording.samples.shape[1]))
    start = written = 0
    for position, missing in [*slips, Slip(len(recording), 0)]:
        piece = recording.samples[start:position]
        samples[written : written + len(piece)] = piece
        start, written = position + max(-missing, 0), written + len(piece) + max(missing, 0)
    return replace(recording, samples=samples[:written])


def _excerpts(samples: Samples) -> Floats:
    """(excerpt, sample, channel), to judge levels by: differences, so that an offset or a rumble does not count."""
    blocks = samples[: len(samples) // BLOCK * BLOCK].reshape(-1, BLOCK, samples.shape[1])
    return np.diff(blocks[:: max(1, len(blocks) * samples.shape[1] // 4000)], axis=1).astype(float)


def _gain(excerpts: Floats) -> float:
    rms = excerpts.std(axis=1)
    return _USUAL_RMS / 3 / float(np.median(rms[rms > 0]))


def _microphones(samples: Floats, most: int) -> list[int]:
    """Many a stereo file is one microphone twice, or one and silence."""
    added = np.diag(np.linalg.qr(samples, mode="r")) ** 2
    return np.flatnonzero(added > _OWN_SHARE * added.max()).tolist()[:most]
