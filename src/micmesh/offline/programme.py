"""Separates whole recordings that are in step: rehearses on a part of them, and then plays them through the stages.

The stages need some seconds of a talker to find and learn them. So only what they make of the second playing is kept.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from copy import deepcopy
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import chain, starmap
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from threadpoolctl import threadpool_limits

from micmesh.dsp.primitives.highpass import highpass_middle
from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, RATE_HZ, Floats, Samples
from micmesh.offline.alignment import Advance, Alignment
from micmesh.offline.recording import Recording
from micmesh.offline.set_aside import SetAside
from micmesh.offline.stages import Cue, Heard, Stages
from micmesh.offline.tape import Allocate, Sound
from micmesh.offline.threads import overlapped

_REHEARSAL = 90 * RATE_HZ
_BACKFILL = 2 * RATE_HZ  # of a talker whom the rehearsal did not meet: what they said before they were found
_SLOTS_A_READ = 64
_OPENING = _REHEARSAL // 6  # devices are started by hand, within so long of each other
_RUN_UP_SLOTS = 2  # that fill a filter's windows
_NOTICE = RATE_HZ // 2  # that the stages get of a device's end, to give its talker another
_SEAM = RATE_HZ // 5  # a shorter gap is not worth that
_LEAST_STRETCH_S = 3
_ONSET_FRAMES, _ONSET_SHARE = 4, 0.1  # speech begins when so many frames have this share of a voice's mean energy
_SPEECH_SEGMENTS, _SPEECH_SHARE = 30, 0.3  # either makes a voice a talker's

_Frames = tuple[int, dict[int, Heard]]  # where they start, and each stream's


class _Slot(NamedTuple):
    """One that the stages have had."""

    start: int
    sounds: Samples  # (microphone, 1, sample), from there on
    frames: dict[int, Heard]
    cue: Cue


@dataclass(eq=False)
class Voice:
    """One talker, over the whole programme, at the level that the nearest device recorded."""

    samples: Sound
    references: Counter[int] = field(default_factory=Counter)  # frames with sound, by recording
    is_speech: bool = True  # and not music, say

    def chunks(self) -> Iterator[Samples]:
        for start in range(0, len(self.samples), 256 * BLOCK):
            yield self.samples[start : start + 256 * BLOCK]

    def frame_energies(self) -> Floats:
        return np.concatenate([np.add.reduceat(it * it, np.arange(0, len(it), BLOCK)) for it in self.chunks()])


@dataclass(frozen=True)
class Programme:
    """Recordings that are in step, from the first one's start to the last one's end."""

    recordings: Sequence[Recording]
    alignment: Alignment
    microphones: Sequence[Sequence[int]]  # the recordings of each, in order
    lags: Mapping[int, int] = field(default_factory=dict)  # by recording: taken out, and put back in its talkers' sound

    @cached_property
    def spans(self) -> list[list[range]]:
        """Each recording's, in the alignment's common time."""
        common = self.alignment.common
        return [
            [range(round(common(index, it.start)), round(common(index, it.stop))) for it in recording.spans]
            for index, recording in enumerate(self.recordings)
        ]

    @cached_property
    def span(self) -> range:
        spans = [span for its in self.spans for span in its]
        return range(min(it.start for it in spans), max(it.stop for it in spans))

    @cached_property
    def attendance(self) -> Floats:
        """For each second of the span, how many microphones record at its middle."""
        changes = np.zeros(len(self.span) // RATE_HZ + 2)
        for span in (span for its in self.spans for span in its):
            changes[round((span.start - self.span.start) / RATE_HZ)] += 1
            changes[round((span.stop - self.span.start) / RATE_HZ)] -= 1
        return np.cumsum(changes)[: max(len(self.span) // RATE_HZ, 1)]

    def stretches(self, microphones: int) -> list[range]:
        """Those of some seconds in which there is sound from at most so many, by the samples of the span."""
        edges = np.flatnonzero(np.diff((self.attendance > 0) & (self.attendance <= microphones), prepend=0, append=0))
        seconds = (range(*it) for it in edges.reshape(-1, 2).tolist())
        return [range(it.start * RATE_HZ, it.stop * RATE_HZ) for it in seconds if len(it) >= _LEAST_STRETCH_S]

    def raw(self, start: int, count: int) -> Samples:
        """At the level that was recorded, from the first microphone that has each sample of the span."""
        sound, start = np.zeros(count, np.float32), start + self.span.start
        for microphone in reversed(range(len(self.microphones))):
            for index in self.recordings_at(microphone, start, count):
                heard = self.alignment.read(self.recordings, index, start, count) / self.recordings[index].gain
                for span in self.spans[index]:
                    inside = slice(max(span.start - start, 0), max(span.stop - start, 0))
                    sound[inside] = heard[inside]
        return sound

    def bare(self, microphone: int, start: int, count: int) -> Samples:
        """Returns those samples of the span from one microphone, at the level and the time that a voice has."""
        sound = np.zeros(count, np.float32)
        for index in self.recordings_at(microphone, self.span.start + start, count):
            read = partial(self.alignment.read, self.recordings, index)
            first = self.span.start + start - self.lags.get(index, 0)
            sound += _without_rumble(read, first, count) / self.recordings[index].gain
        return sound

    def microphone_of(self, recording: int) -> int:
        return next(microphone for microphone, its in enumerate(self.microphones) if recording in its)

    @cached_property
    def _presences(self) -> list[list[range]]:
        """Each microphone's spans, joined at their seams."""
        presences: list[list[range]] = [[] for _ in self.microphones]
        for joined, recordings in zip(presences, self.microphones, strict=True):
            for span in (span for index in recordings for span in self.spans[index]):
                first = joined.pop().start if joined and span.start - joined[-1].stop < _SEAM else span.start
                joined.append(range(first, span.stop))
        return presences

    def away(self, time: int) -> set[int]:
        """Microphones that have no sound then, or are about to stop while the programme goes on."""
        time = min(max(time, self.span.start), self.span.stop - 2 * _NOTICE)
        presences = enumerate(self._presences)
        return {mic for mic, its in presences if not any(it.start - BLOCK <= time < it.stop - _NOTICE for it in its)}

    def recordings_at(self, microphone: int, start: int, count: int) -> list[int]:
        edges = ((it, self.spans[it][0].start, self.spans[it][-1].stop) for it in self.microphones[microphone])
        return [index for index, first, stop in edges if first < start + count and start < stop]

    def read(self, microphone: int, start: int, count: int) -> Samples:
        sound = np.zeros(count, np.float32)
        for index in self.recordings_at(microphone, start, count):
            sound += self.alignment.read(self.recordings, index, start, count)
        return sound


def play(
    programme: Programme, caution: float, advance: Advance, set_aside: SetAside, allocate: Allocate
) -> list[Voice]:
    """Returns the voices, in the order in which they first sound, and tells `set_aside` of faulty microphones."""
    span, stages, voices = programme.span, Stages(caution), dict[int, Voice]()
    rehearsal, performance = _rehearsal(programme), range(span.start - BLOCK, span.stop + BLOCK, BLOCK)
    share = 1 / (len(rehearsal) + 2 * len(performance))
    with threadpool_limits(1):
        rehearsed = set[int]()
        for starts, sounds in _read(programme, rehearsal):
            for start in starts:
                rehearsed |= _push(programme, stages, start, sounds[..., start - starts[0] :]).keys()
                advance(share)
        for start, frames in _perform_from_the_start(programme, performance, stages, set_aside):
            for stream, (samples, microphone) in frames.items():
                reference = (programme.recordings_at(microphone, start, BLOCK) or programme.microphones[microphone])[0]
                gain, at = programme.recordings[reference].gain, start - span.start + programme.lags.get(reference, 0)
                if stream not in voices:
                    voices[stream] = Voice(allocate(len(span)))
                    if stream not in rehearsed:
                        backfill = _without_rumble(partial(programme.read, microphone), start - _BACKFILL, _BACKFILL)
                        _place(backfill / gain, voices[stream].samples, at - _BACKFILL)
                _place(samples / gain / 2, voices[stream].samples, at)
                voices[stream].references[reference] += 1
            advance(share)
    for stream, voice in voices.items():
        speech, other = stages.segments[stream, True], stages.segments[stream, False]
        voice.is_speech = speech >= min(_SPEECH_SEGMENTS, _SPEECH_SHARE * (speech + other))
    return sorted(voices.values(), key=onset)


def _without_rumble(read: Callable[[int, int], Samples], start: int, count: int) -> Samples:
    """A microphone's sound without its offset and rumble, so that it joins the stages' frames with no step."""
    sound = read(start - BLOCK // 2, count + 2 * BLOCK)
    return highpass_middle(sliding_window_view(sound, 2 * BLOCK)[::BLOCK].copy()).ravel()[:count]


def _rehearsal(programme: Programme) -> range:
    """The first stretch that has the most microphones."""
    seconds = min(_REHEARSAL // RATE_HZ, len(programme.attendance))
    totals = np.append(0, np.cumsum(programme.attendance))
    first = int((totals[seconds:] - totals[: len(totals) - seconds]).argmax())
    start, stop = (programme.span.start + RATE_HZ * it for it in (first, first + seconds))
    # Devices are started and stopped by hand, within seconds of each other.
    spans = [span for its in programme.spans for span in its]
    margin = (stop - start) // 6
    begins = max([start, *(span.start for span in spans if span.start < start + margin)])
    return range(begins, min([stop, *(span.stop for span in spans if span.stop > stop - margin)]), BLOCK)


def onset(voice: Voice) -> int:
    """Not its first sound: whoever spoke as the rehearsal ended has a faint one from the start."""
    each = voice.frame_energies()
    lately = np.convolve(each, np.ones(_ONSET_FRAMES) / _ONSET_FRAMES)[: len(each)]
    return int(np.argmax(lately >= min(_ONSET_SHARE * each.sum() / max(np.count_nonzero(each), 1), lately.max())))


def _read(programme: Programme, slots: range) -> Iterator[tuple[range, Samples]]:
    """Some slots at a time: their starts, and their sound with a block more, as (microphone, 1, sample)."""

    def read(starts: range) -> tuple[range, Samples]:
        microphones, count = range(len(programme.microphones)), (len(starts) + 1) * BLOCK
        return starts, np.array([programme.read(it, starts[0], count)[None] for it in microphones])

    return overlapped(read, (slots[first : first + _SLOTS_A_READ] for first in range(0, len(slots), _SLOTS_A_READ)))


def _push(programme: Programme, stages: Stages, start: int, sounds: Samples) -> dict[int, Heard]:
    stages.away = programme.away(start)
    return stages.push([*sounds[..., :BLOCK]])


def _perform_from_the_start(
    programme: Programme, slots: range, stages: Stages, set_aside: SetAside
) -> Iterator[_Frames]:
    """Until all devices have started, talkers have far references, with which the filter unlearns its rehearsal."""
    latecomers = programme.away(slots.start) - programme.away(slots.start + min(_OPENING, len(programme.span) // 6))
    if opening := next(index for index, start in enumerate(slots) if not latecomers & programme.away(start)):
        opening += _RUN_UP_SLOTS + 1
        with stages.aside():
            yield from _perform(programme, slots[:opening], stages, set_aside)
    yield from _perform(programme, slots[opening:], stages, set_aside)


def _perform(programme: Programme, slots: range, stages: Stages, set_aside: SetAside) -> Iterator[_Frames]:
    """For the slots that start at those samples, and those half way between them: frames, and where they start.

    Those between go to a second filter, which starts with all that the first has learned. The two filters' errors
    differ, so the mean of their frames is better than either. Nothing is decided from the second, so it runs behind.
    """
    second = deepcopy(stages.filter)
    ((_, run_up),) = _read(programme, range(slots.start - _RUN_UP_SLOTS * BLOCK, slots.start, BLOCK))
    for half, each in enumerate([stages.filter, second] * _RUN_UP_SLOTS):
        each.push([*run_up[..., half * BLOCK // 2 :][..., :BLOCK]])

    def lead(starts: range, sounds: Samples) -> list[_Slot]:
        led = []
        for start in starts:
            rest = sounds[..., start - starts[0] :]
            led.append(_Slot(start, rest, _push(programme, stages, start, rest), stages.cue))
            if start in programme.span:
                faults = {device: fault for device, fault in stages.faults.items() if device not in stages.away}
                set_aside.note(start - programme.span.start, faults)
        return led

    def follow(led: list[_Slot]) -> list[tuple[_Slot, dict[int, Heard]]]:
        return [(it, second.follow(it.cue, [*it.sounds[..., BLOCK // 2 :][..., :BLOCK]])) for it in led]

    for slot, between in chain.from_iterable(overlapped(follow, starmap(lead, _read(programme, slots)))):
        yield slot.start - BLOCK + FRAME_OFFSET, slot.frames
        yield slot.start - BLOCK // 2 + FRAME_OFFSET, between


def _place(piece: Samples, samples: Sound, start: int) -> None:
    first, stop = max(start, 0), min(start + len(piece), len(samples))
    if first < stop:
        samples[first:stop] += piece[first - start : stop - start]
