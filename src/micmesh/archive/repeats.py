"""Sound that no head has given to a stream's talker is in only one of an export's files of talkers.

A stream's own file keeps all of it. journal/speech-once.md has what each rule gains, and what still comes twice.
"""

from collections.abc import Mapping, Sequence
from typing import Self

import numpy as np

from micmesh.archive.same_sound import WINDOW, is_one_talker, magnitudes_of
from micmesh.archive.tracks import Track
from micmesh.common import Floats
from micmesh.events import RATE_HZ, is_nameless
from micmesh.gate import HANGOVER, LOOK_AHEAD
from micmesh.orders.spans import Moments

_LEAST_OUTAGE = 0.3 * RATE_HZ  # a shorter run of unjudged frames was only dropped, or sent in doubt
_BLOCK, _AROUND = 8 * WINDOW, 4 * WINDOW  # samples that are left out together, and are compared with those on each side
_FARTHER_DB = 3.0
_FLOOR_SAMPLES = 30 * RATE_HZ


def mark_repeats(tracks: Mapping[str, Track], people: Sequence[Sequence[str]], clear: Mapping[str, Track]) -> None:
    """`people` has each talker's streams. `clear` has the same tracks in the clear signal, which share the marks."""
    remarks = Moments((it.first, it.stop) for stream, it in tracks.items() if is_nameless(stream))
    bare = {stream: _unjudged(it) for stream, it in tracks.items()}
    for stream, track in (it for it in tracks.items() if not is_nameless(it[0])):
        own = bare[stream] | ((it.start - LOOK_AHEAD * WINDOW, it.stop + HANGOVER * WINDOW) for it in track.spoken)
        overheard = (remarks & [(track.first, track.stop)]) - own
        track.repeats.extend(range(int(start), int(stop)) for start, stop in overheard)
    person = {stream: own[0] for own in people for stream in own}
    for outage in Moments(span for spans in bare.values() for span in spans):
        near = [(stream, runs) for stream, spans in bare.items() if (runs := spans & [outage])]
        microphones = [_Microphone(it, tracks[it], person[it], runs) for it, runs in near * (len(near) > 1)]
        for start in range(int(outage[0]), int(outage[1]), _BLOCK):
            _keep_the_nearest(microphones, start)
    named = [it for stream, it in tracks.items() if not is_nameless(stream)]
    for stream, remark in (it for it in tracks.items() if is_nameless(it[0])):
        _take_out_the_interrupted(remark, [it for it in named if it.first < remark.stop and remark.first < it.stop])
        clear[stream].alone = remark.alone


def _take_out_the_interrupted(remark: Track, talkers: Sequence[Track]) -> None:
    """A nameless stream is a bare microphone, so it also has whoever was speaking by the word of their head."""
    turns = {it: [run for run in it.spoken if run.start < remark.stop and remark.first < run.stop] for it in talkers}
    if not (speaking := [it.without_others().only(runs) for it, runs in turns.items() if runs]):
        return
    from micmesh.archive.crosstalk import without_crosstalk  # its library takes a second to load

    remark.alone = Track(remark.path.with_name(f"alone-{remark.path.name}"))
    for start in range(remark.first, remark.stop, _FLOOR_SAMPLES):
        sound = remark.read(start, stop := min(start + _FLOOR_SAMPLES, remark.stop), repeats=True).astype(float)
        for talker in speaking:
            sound = without_crosstalk(sound, talker.read(start, stop, repeats=False).astype(float))
        remark.alone.put(sound.round().clip(-32768, 32767).astype("<i2").tobytes(), start, start, stop)


class _Microphone:
    """One stream, in the `runs` of an outage that no head has judged."""

    def __init__(self, stream: str, track: Track, person: str, runs: Moments) -> None:
        self.track, self.person, self.runs = track, person, runs
        first, stop = int(runs.spans[0][0]), int(runs.spans[-1][1])
        is_in_a_turn = any(it.start - RATE_HZ < stop and first < it.stop + RATE_HZ for it in track.spoken)
        self._has_a_talker = is_in_a_turn or is_nameless(stream)  # by the word of a head, or of the tracker
        energies = np.square(self.spectrogram(first, min(stop - first, _FLOOR_SAMPLES))).sum(axis=1)
        self._floor_db = 10 * np.log10(np.quantile(energies[energies > 0], 0.1)) if energies.any() else 0.0

    def spectrogram(self, start: int, samples: int) -> Floats:
        sound = self.track.read(start, start + samples // WINDOW * WINDOW, repeats=True)
        return magnitudes_of(sound.astype(np.float32).reshape(-1, WINDOW))

    def yields_to(self, other: Self, louder_db: float) -> bool:
        """A louder microphone may only be more sensitive, so it must also be louder over its own floor."""
        nearer_db = louder_db - max(other._floor_db - self._floor_db, 0)
        return other.person == self.person or (nearer_db > _FARTHER_DB and not self._has_a_talker)


def _unjudged(track: Track) -> Moments:
    return Moments(it for it in Moments((it.start, it.stop) for it in track.unsure) if it[1] - it[0] >= _LEAST_OUTAGE)


def _keep_the_nearest(microphones: Sequence[_Microphone], start: int) -> None:
    """Of those that have one voice in that block. Where a second person speaks too, all stay."""
    sounds = {it: it.spectrogram(max(start - _AROUND, 0), _BLOCK + 2 * _AROUND) for it in microphones}
    levels_db = {it: 10 * np.log10(np.square(sound).sum()) for it, sound in sounds.items() if sound.any()}
    kept = list[_Microphone]()
    for one in sorted(levels_db, key=levels_db.__getitem__, reverse=True):
        nearer = (it for it in kept if one.yields_to(it, levels_db[it] - levels_db[one]))
        if original := next((it for it in nearer if is_one_talker(sounds[it], sounds[one])), None):
            shared = one.runs & [(start, start + _BLOCK)] & original.runs
            shared -= ((it.start, it.stop) for it in original.track.repeats)
            left_out = one.track.repeats if original.person == one.person else one.track.overheard
            left_out.extend(range(int(first), int(stop)) for first, stop in shared)
        else:
            kept.append(one)
