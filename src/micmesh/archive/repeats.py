"""Sound that no head has given to a stream's talker is in only one of an export's files of talkers.

A stream's own file keeps all of it. journal/speech-once.md has what each rule gains, and what still comes twice.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from micmesh.archive.same_sound import WINDOW, is_one_talker, magnitudes_of
from micmesh.archive.tracks import Track
from micmesh.common import Floats
from micmesh.events import RATE_HZ, is_nameless
from micmesh.gate import HANGOVER, LOOK_AHEAD
from micmesh.orders.spans import Moments

_LEAST_OUTAGE = 0.3 * RATE_HZ  # a shorter run of unjudged frames was only dropped, or sent in doubt
_BLOCK, _AROUND = 8 * WINDOW, 4 * WINDOW  # samples that are left out together, and are compared with those on each side
_FARTHER_DB = 3.0  # microphones differ, so a smaller step does not show whose talker is nearer


def mark_repeats(tracks: Mapping[str, Track], people: Sequence[Sequence[str]]) -> None:
    """`people` has each talker's streams."""
    remarks = Moments((it.first, it.stop) for stream, it in tracks.items() if is_nameless(stream))
    bare = {stream: _unjudged(it) for stream, it in tracks.items()}
    for stream, track in (it for it in tracks.items() if not is_nameless(it[0])):
        own = bare[stream] | ((it.start - LOOK_AHEAD * WINDOW, it.stop + HANGOVER * WINDOW) for it in track.spoken)
        overheard = (remarks & [(track.first, track.stop)]) - own
        track.repeats.extend(range(int(start), int(stop)) for start, stop in overheard)
    person = {stream: own[0] for own in people for stream in own}
    for first, last in Moments(span for spans in bare.values() for span in spans):
        near = {stream: tracks[stream] for stream, spans in bare.items() if spans.overlap(first, last)}
        for start in range(int(first), int(last), _BLOCK) if len(near) > 1 else ():
            _keep_the_nearest(near, bare, person, start)


def _unjudged(track: Track) -> Moments:
    return Moments(it for it in Moments((it.start, it.stop) for it in track.unsure) if it[1] - it[0] >= _LEAST_OUTAGE)


def _keep_the_nearest(
    tracks: Mapping[str, Track], bare: Mapping[str, Moments], person: Mapping[str, str], start: int
) -> None:
    """Of bare microphones that have one voice in that block. Where a second person speaks too, all stay."""
    sounds = {stream: _spectrogram(track, max(start - _AROUND, 0)) for stream, track in tracks.items()}
    levels_db = {stream: 10 * np.log10(np.square(it).sum()) for stream, it in sounds.items() if it.any()}
    kept = list[str]()
    for stream in sorted(levels_db, key=levels_db.__getitem__, reverse=True):
        least_db = (
            math.inf if is_nameless(stream) else levels_db[stream] + _FARTHER_DB
        )  # the tracker heard somebody there
        nearer = (it for it in kept if person[it] == person[stream] or levels_db[it] > least_db)
        if original := next((it for it in nearer if is_one_talker(sounds[it], sounds[stream])), None):
            shared = bare[stream] & [(start, start + _BLOCK)] & bare[original]
            shared -= ((it.start, it.stop) for it in tracks[original].repeats)
            left_out = tracks[stream].repeats if person[original] == person[stream] else tracks[stream].overheard
            left_out.extend(range(int(first), int(stop)) for first, stop in shared)
        else:
            kept.append(stream)


def _spectrogram(track: Track, start: int) -> Floats:
    samples = track.read(start, start + _BLOCK + 2 * _AROUND, repeats=True)
    return magnitudes_of(samples.astype(np.float32).reshape(-1, WINDOW))
