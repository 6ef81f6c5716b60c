"""`micmesh.separate`: one signal for each talker, from whole recordings in memory."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from micmesh.common import InputError
from micmesh.dsp.primitives.polyphase import resampled
from micmesh.dsp.primitives.resample import read_at
from micmesh.dsp.primitives.units import RATE_HZ, Floats, Samples
from micmesh.offline import alignment
from micmesh.offline.arrays import as_samples, require_microphones, whole_rate
from micmesh.offline.programme import Programme, play, put_in_step
from micmesh.offline.recording import SHORTEST_S, Recording, of_channels, of_device

_LEAST_S = 1
# Recordings of one length whose clocks seem to differ by less than both of these came from one sound card.
_IN_STEP_START = 0.025 * RATE_HZ
_IN_STEP_DRIFT = 3.5  # samples in all. Restless talkers can look like more, but aligning needlessly costs little.
_HARMLESS_LAG = 0.005 * RATE_HZ  # any more is taken out, though the travel of sound can look like it
_PIECE = 2**16


# `caution` is the guard, which makes a frame seldom worse than the best microphone. The guarded filter gained 7.7 dB in
# a replay of the mesh, against 12.0 with no guard, which missed the 1 dB promise in 0.5 to 20% of frames. The guard is
# off since the library gains most without it. Set it to 1 if no frame should be worse than the best microphone. See
# journal/guard-on-the-mesh.md; it was not measured in the library's own rooms (journal/library.md). `in_step=True`
# skips the alignment, which costs 0.1 dB. It is off since only the caller can be sure of one clock: give it for the
# channels of one recorder.
def separate(
    microphones: ArrayLike | Sequence[ArrayLike], *, rate_hz: int, in_step: bool | None = None, caution: float = 0.0
) -> Samples:
    """Finds the talkers in recordings of one room, and returns each one's voice as (talker, sample).

    `microphones` is (microphone, sample), or a list of recordings of any lengths that started within two minutes of
    each other. The result has the rate, start and length of the first of them that has sound, and 8 kHz of bandwidth.
    Talkers are in the order in which they first speak, each as the nearest microphone would have heard them alone.

    `in_step` says whether the microphones shared a clock; without it, that is found from the sound. `caution` is the
    guard's: 0 gains most, and at 1 a frame is seldom worse than the best microphone. Bad input is a ValueError.

    >>> separate(np.zeros((4, 48_000)), rate_hz=48_000).shape  # nobody speaks
    (0, 48000)
    """
    rate_hz = whole_rate(rate_hz)
    sounds = _sounds(microphones, rate_hz)
    if not (heard := {number: sound for number, sound in enumerate(sounds) if np.ptp(sound)}):
        return np.zeros((0, len(sounds[0])), np.float32)
    length = len(next(iter(heard.values())))
    try:
        programme = _programme({n: resampled(it[None], rate_hz, RATE_HZ).T for n, it in heard.items()}, in_step)
    except InputError as error:
        raise ValueError(str(error)) from None
    voices = play(programme, caution, lambda _: None)
    talkers = np.zeros((len(voices), length), np.float32)
    for talker, voice in zip(talkers, voices, strict=True):
        samples = resampled(_on_first_clock(voice.samples, programme)[None], RATE_HZ, rate_hz)[0, :length]
        talker[: len(samples)] = samples
    return talkers


def _sounds(microphones: ArrayLike | Sequence[ArrayLike], rate_hz: int) -> list[Samples]:
    if isinstance(microphones, list | tuple) and microphones and np.ndim(microphones[0]) == 1:
        sounds = [as_samples(sound) for sound in microphones]
        for sound in sounds:
            require_microphones((len(sounds), *sound.shape))
    else:
        require_microphones((array := as_samples(np.asarray(microphones))).shape)
        sounds = list(array)
    if (seconds := min(map(len, sounds)) / rate_hz) < _LEAST_S:
        raise ValueError(f"a microphone has {seconds:.2f} s of sound, and it takes some seconds to find a talker")
    return sounds


def _programme(sounds: dict[int, Samples], in_step: bool | None) -> Programme:
    """Each sound is (sample, 1), by the number of its microphone."""
    lengths = {len(sound) for sound in sounds.values()}
    if in_step or (in_step is None and len(lengths) == 1):
        tracks = np.hstack([np.pad(sound, ((0, max(lengths) - len(sound)), (0, 0))) for sound in sounds.values()])
        channels = _at_least_two(of_channels(tracks))
        if in_step or min(lengths) < SHORTEST_S * RATE_HZ:
            return Programme(channels, alignment.in_step(channels))
        if (lags := _lags_on_one_clock(channels)) is not None:
            return Programme(channels, alignment.in_step(channels, lags), lags=dict(enumerate(map(int, lags))))
    if min(lengths) < SHORTEST_S * RATE_HZ:
        raise ValueError(f"it takes {SHORTEST_S} s from each microphone to put them in step")
    devices = [of_device(f"microphone {number}", sound) for number, sound in sounds.items()]
    return put_in_step(_at_least_two([device for device in devices if device is not None]), lambda _: None)


def _at_least_two(recordings: list[Recording]) -> list[Recording]:
    if len(recordings) < 2:
        raise ValueError("it takes 2 microphones with sound of their own, and all but one are silent or copies")
    return recordings


def _lags_on_one_clock(channels: list[Recording]) -> Floats | None:
    """The samples by which each is late, or None if they do not share a clock. A broken one goes with the rest."""
    lags = np.zeros(len(channels))
    try:
        found = alignment.align(channels, lambda _: None)
    except alignment.StrayError as error:
        if len(error.matching) < 2:
            return lags  # the sound says nothing of their clocks, and their lengths are the same
        if (theirs := _lags_on_one_clock([channels[index] for index in error.matching])) is None:
            return None
        lags[error.matching] = theirs
        return lags
    except alignment.CopyError:
        raise
    except InputError:
        return None
    starts, ends = found.positions[:, [0, -1]].T
    if np.ptp(starts) >= _IN_STEP_START or np.ptp(ends - starts) >= _IN_STEP_DRIFT:
        return None
    return lags if np.ptp(starts) < _HARMLESS_LAG else np.round(starts - starts[0])


def _on_first_clock(samples: Samples, programme: Programme) -> Samples:
    starts = np.arange(0, len(programme.recordings[0]) + _PIECE, _PIECE)
    edges = np.array([programme.alignment.common(0, start) for start in starts.tolist()]) - programme.span.start
    steps = np.diff(edges) / _PIECE
    return np.concatenate([read_at(samples, edge, step, _PIECE) for edge, step in zip(edges, steps, strict=False)])
