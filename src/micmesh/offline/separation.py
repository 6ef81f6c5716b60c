"""`micmesh.separate`: one signal for each talker, from whole recordings in memory."""

import warnings
from collections.abc import Collection, Iterator, Sequence

import numpy as np
from numpy.typing import ArrayLike
from threadpoolctl import threadpool_limits

from micmesh.dsp.native.polyphase import resampled
from micmesh.dsp.primitives.resample import read_at
from micmesh.dsp.primitives.units import RATE_HZ, Floats, Samples
from micmesh.offline.alignment import Alignment
from micmesh.offline.arrays import as_samples, require_microphones, whole_rate
from micmesh.offline.assembly import assemble, programme_of
from micmesh.offline.one_clock import Matched
from micmesh.offline.outcome import Outcome, separated
from micmesh.offline.programme import Programme
from micmesh.offline.recording import SHORTEST_S, Recording
from micmesh.offline.redundancy import among_channels
from micmesh.offline.set_aside import MicrophoneWarning
from micmesh.offline.threads import for_each

_LEAST_S = 1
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

    `microphones` is (microphone, sample), or a list of recordings of any lengths that overlap in time. The result has
    the rate, start and length of the first of them that has sound, and 8 kHz of bandwidth.
    Talkers are in the order in which they first speak, each as the nearest microphone would have heard them alone.

    `in_step` says whether the microphones shared a clock; without it, that is found from the sound. `caution` is the
    guard's: 0 gains most, and at 1 a frame is seldom worse than the best microphone. Bad input is a ValueError.
    Each microphone that is not used, and each row that may not be one whole person, is named in a `MicrophoneWarning`.

    >>> separate(np.zeros((4, 48_000)), rate_hz=48_000).shape  # nobody speaks
    (0, 48000)
    """
    rate_hz = whole_rate(rate_hz)
    sounds = _sounds(microphones, rate_hz)
    if not (heard := {number: sound for number, sound in enumerate(sounds) if np.ptp(sound)}):
        return np.zeros((0, len(sounds[0])), np.float32)
    length = len(next(iter(heard.values())))
    with threadpool_limits(1):
        programme = _programme(for_each(heard, lambda it: resampled(heard[it][None], rate_hz, RATE_HZ)[0]), in_step)
    outcome = separated(programme, caution, lambda _: None)
    for trouble in _troubles(outcome, len(sounds), heard.keys()):
        warnings.warn(trouble, MicrophoneWarning, stacklevel=2)
    voices = outcome.voices
    talkers = np.zeros((len(voices), length), np.float32)
    for talker, voice in zip(talkers, voices, strict=True):
        samples = resampled(_on_first_clock(voice.samples[:], programme)[None], RATE_HZ, rate_hz)[0, :length]
        talker[: len(samples)] = samples
    return talkers


def _troubles(outcome: Outcome, microphones: int, sounding: Collection[int]) -> Iterator[str]:
    used = {recording.name for recording in outcome.programme.recordings if recording.spans}
    for number in range(microphones):
        if (name := _name(number)) not in used:
            yield f"{name}: not used, since it is {'a mix or a copy of others' if number in sounding else 'silent'}"
    yield from outcome.troubles()
    yield from outcome.doubts_in_words({voice: f"row {row} of the result" for row, voice in enumerate(outcome.voices)})


def _name(microphone: int) -> str:
    return f"microphone {microphone}"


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
    """The sounds are by the numbers of their microphones."""
    lengths = {len(sound) for sound in sounds.values()}
    may_share_a_clock = in_step or (in_step is None and len(lengths) == 1)
    if may_share_a_clock:
        sounds = {number: np.pad(sound, (0, max(lengths) - len(sound))) for number, sound in sounds.items()}
    recordings = _at_least_two([*filter(None, (Recording.of(_name(n), it) for n, it in sounds.items()))])
    if may_share_a_clock:
        redundant = among_channels(recordings)
        recordings = _at_least_two([it for index, it in enumerate(recordings) if index not in redundant])
    if in_step or (may_share_a_clock and min(lengths) < SHORTEST_S * RATE_HZ):
        return _on_one_clock(recordings, np.zeros(len(recordings)))
    if min(lengths) < SHORTEST_S * RATE_HZ:
        raise ValueError(f"it takes {SHORTEST_S} s from each microphone to put them in step")
    matched = Matched.of(recordings)
    if may_share_a_clock and (lags := matched.lags_on_one_clock()) is not None:
        return _on_one_clock(recordings, lags)
    if strays := matched.strays:
        raise ValueError(f"{recordings[strays[0]].name} does not match the others; they must be of one room and time")
    clips, alignment = assemble(matched.pieces, lambda _: None)
    for clip in clips:
        if clip.original:
            names = f"{clip.original.recording.name} and {clip.recording.name}"
            raise ValueError(f"{names} are copies of one sound; take one out")
    return programme_of(clips, alignment)


def _at_least_two(recordings: list[Recording]) -> list[Recording]:
    if len(recordings) < 2:
        raise ValueError("it takes 2 microphones with sound of their own, and all but one are silent or copies")
    return recordings


def _on_one_clock(channels: list[Recording], lags: Floats) -> Programme:
    """`lags` are the samples by which each is late."""
    knots, microphones = np.array([0.0, len(channels[0])]), [[index] for index in range(len(channels))]
    return Programme(channels, Alignment(knots, knots + lags[:, None]), microphones, dict(enumerate(map(int, lags))))


def _on_first_clock(samples: Samples, programme: Programme) -> Samples:
    """Without what the first microphone dropped, so that the result stays in step with it."""
    indices = programme.microphones[0]
    result = np.zeros(len(programme.recordings[indices[0]]), np.float32)
    for index in indices:
        spans = programme.recordings[index].spans
        for first in range(spans[0].start, spans[-1].stop, _PIECE):
            count = min(_PIECE, spans[-1].stop - first)
            begins, ends = (programme.alignment.common(index, it) for it in (first, first + count))
            result[first : first + count] = read_at(
                samples, begins - programme.span.start, (ends - begins) / count, count
            )
    return result
