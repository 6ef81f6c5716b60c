"""Separates whole recordings: puts them in step, rehearses on their beginning, and then plays them through the stages.

The stages need some seconds of a talker to find and learn them. So only what they make of the second playing is kept.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeAlias

import numpy as np
from threadpoolctl import threadpool_limits

from micmesh.dsp.primitives.units import BLOCK, FRAME_OFFSET, RATE_HZ, Samples
from micmesh.offline.alignment import Alignment, align
from micmesh.offline.recording import Allocate, Recording, Slip, in_memory, mended
from micmesh.offline.slips import find_slips
from micmesh.offline.stages import Heard, Stages

Advance: TypeAlias = Callable[[float], object]  # is given shares of the work as they are done
_Push: TypeAlias = Callable[[Sequence[Samples]], dict[int, Heard]]

_REHEARSAL = 90 * RATE_HZ
_BACKFILL = 2 * RATE_HZ  # of a talker whom the rehearsal did not meet: what they said before they were found
_SLOTS_A_READ = 64
_ONSET_FRAMES, _ONSET_SHARE = 8, 0.1  # speech begins when so many frames have this share of a voice's mean energy


@dataclass
class Voice:
    """One talker, over the whole programme, at the level that the nearest device recorded."""

    samples: Samples
    references: Counter[int] = field(default_factory=Counter)  # frames with sound, by recording


@dataclass(frozen=True)
class Programme:
    """Recordings that are in step, from the first one's start to the last one's end."""

    recordings: Sequence[Recording]
    alignment: Alignment
    slips: Mapping[int, Sequence[Slip]] = field(default_factory=dict)  # by recording: those that were mended
    lags: Mapping[int, int] = field(default_factory=dict)  # by recording: taken out, and put back in its talkers' sound

    @property
    def span(self) -> range:
        """In the alignment's common time."""
        ends = [[self.alignment.common(index, at) for at in (0, len(it))] for index, it in enumerate(self.recordings)]
        return range(round(np.min(ends)), round(np.max(ends)))

    def read(self, recording: int, start: int, count: int) -> Samples:
        return self.alignment.read(self.recordings, recording, start, count)


def put_in_step(recordings: Sequence[Recording], advance: Advance, allocate: Allocate = in_memory) -> Programme:
    """For recordings that each have their own start and clock, and may have dropped samples."""
    alignment = align(recordings, advance)
    if not (slips := {index: its for index, its in enumerate(find_slips(recordings, alignment)) if its}):
        return Programme(recordings, alignment)
    recordings = [mended(it, slips[index], allocate) if index in slips else it for index, it in enumerate(recordings)]
    return Programme(recordings, align(recordings, lambda _: None), slips)


def play(programme: Programme, caution: float, advance: Advance, allocate: Allocate = in_memory) -> list[Voice]:
    """The talkers, in the order in which they first speak."""
    span, stages, voices = programme.span, Stages(caution), dict[int, Voice]()
    first_end = min(programme.alignment.common(index, len(it)) for index, it in enumerate(programme.recordings))
    rehearsal = range(0, min(_REHEARSAL, round(first_end)), BLOCK)  # common time starts when all devices have
    performance = range(span.start - BLOCK, span.stop + BLOCK, BLOCK)
    share = 1 / (len(rehearsal) + 2 * len(performance))
    energies = defaultdict[int, dict[int, float]](dict)  # by stream, and the start of each of its frames
    with threadpool_limits(1):
        rehearsed = set[int]()
        for _, frames in _frames(programme, rehearsal, {0: stages.push}):
            rehearsed |= frames.keys()
            advance(share)
        for start, frames in _frames(programme, performance, {0: stages.push, BLOCK // 2: stages.push_between}):
            for stream, (samples, reference) in frames.items():
                gain, at = programme.recordings[reference].gain, start - span.start + programme.lags.get(reference, 0)
                if stream not in voices:
                    voices[stream] = Voice(allocate((len(span),)))
                    if stream not in rehearsed:
                        backfill = programme.read(reference, start - _BACKFILL, _BACKFILL)[0]
                        _place(backfill / gain, voices[stream].samples, at - _BACKFILL)
                _place(samples / gain / 2, voices[stream].samples, at)
                voices[stream].references[reference] += 1
                energies[stream][start] = float(samples @ samples)
            advance(share)
    return [voices[stream] for stream in sorted(voices, key=lambda stream: _onset(energies[stream]))]


def _onset(energies: Mapping[int, float]) -> int:
    """Not its first frame: whoever spoke as the rehearsal ended has faint ones from the start."""
    each = np.array([*energies.values()])
    lately = np.convolve(each, np.ones(_ONSET_FRAMES) / _ONSET_FRAMES)[: len(each)]
    return [*energies][int(np.argmax(lately >= min(_ONSET_SHARE * each.mean(), lately.max())))]


def _frames(programme: Programme, slots: range, pushes: Mapping[int, _Push]) -> Iterator[tuple[int, dict[int, Heard]]]:
    """For the slots that start at those samples: frames, and where they start. Each push is given for an offset."""
    for first in range(0, len(slots), _SLOTS_A_READ):
        starts = slots[first : first + _SLOTS_A_READ]
        count = (len(starts) + 1) * BLOCK
        sounds = [programme.read(index, starts[0], count) for index in range(len(programme.recordings))]
        for start in starts:
            for offset, push in pushes.items():
                at = start + offset
                yield at - BLOCK + FRAME_OFFSET, push([it[:, at - starts[0] :][:, :BLOCK] for it in sounds])


def _place(piece: Samples, samples: Samples, start: int) -> None:
    first, stop = max(start, 0), min(start + len(piece), len(samples))
    if first < stop:
        samples[first:stop] += piece[first - start : stop - start]
