"""Makes each talker's sound anew: from the filter's voices where they are whole, and else from a bare microphone.

Where one person speaks, only they have sound. Where several do, only the filter can part them, so it is believed.
"""

from collections.abc import Collection, Sequence
from functools import partial
from itertools import compress, pairwise

import numpy as np
from scipy.ndimage import binary_dilation, find_objects, label

from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Floats
from micmesh.offline.programme import Programme, Voice, onset
from micmesh.offline.small_rooms.measures import CHUNK_FRAMES, Indices, Mask, Measures
from micmesh.offline.small_rooms.turns import NO_VOICE, Turns, find_turns
from micmesh.offline.small_rooms.voiceprints import voiceprint_of
from micmesh.offline.tape import Allocate, in_memory

_SILENCE, _BARE = -1, -2  # sources of a talker's sound, besides the voices
_NOBODY = -1
_FADE = np.linspace(0, 1, BLOCK // 4, dtype=np.float32)
_WHOLE_SHARE = 0.7
_LEAST_HELD = 0.2  # of the sound at a talker's microphone
_AUDIBLE = 0.003  # of a microphone's peak
_SPEAKING = 0.02  # of a voice's usual power
_MOST_OVERLAP = 0.35  # of the sound. With more, people do not take turns, and levels say little
_LEAST_KEPT_FRAMES = round(3 / SLOT_S)
_COPY_LIKENESS = 0.6
_MARGIN_FRAMES = 4  # by which a stretch is widened each way, for the faint ends of words
_LEAST_SPEECH_ODDS = -2.0


def remixed(
    programme: Programme, voices: Sequence[Voice], useless: Collection[int] = (), allocate: Allocate = in_memory
) -> list[Voice]:
    """Returns a voice for each person, and those of the given ones that are not speech, by when they first sound."""
    measures = Measures.of(programme, voices, useless)
    voices_speak = _speaking(measures)
    is_babble = (voices_speak.sum(axis=0) > 1).sum() > _MOST_OVERLAP * measures.is_loud.sum()
    if is_babble or not (turns := find_turns(programme, voices, measures)):
        return [*voices]
    homes = np.array([np.bincount(turns.owners, powers).argmax() for powers in measures.voice_powers], int)
    # Somebody who only ever speaks over others has no turns, and keeps the voice that the filter made.
    is_kept = [
        not voice.is_speech or (row not in turns.seated and voices_speak[row].sum() >= _LEAST_KEPT_FRAMES)
        for row, voice in enumerate(voices)
    ]
    homes[is_kept] = _NOBODY
    speaking = np.array([voices_speak[homes == talker].any(axis=0) for talker in range(len(turns.microphones))])
    is_believed = _is_believed(speaking, turns)
    is_speech = _is_speech(programme, measures, turns, np.flatnonzero(is_kept))
    result = [*compress(voices, is_kept)]
    for talker, microphone in enumerate(turns.microphones):
        is_own, strongest = turns.owners == talker, _strongest(np.flatnonzero(homes == talker), measures)
        others_speak = np.vstack([np.delete(is_believed, talker, axis=0), voices_speak[is_kept]]).any(axis=0)
        is_alone = is_own & measures.is_shared & ~_widened(np.asarray(others_speak))
        is_missed = _is_missed(strongest, microphone, measures) & is_alone & is_speech
        sources = np.where(is_own | _widened(is_believed[talker]) | ~measures.is_shared, strongest, _SILENCE)
        sources[_widened(is_missed) & is_alone] = _BARE
        if (sources != _SILENCE).any():
            result.append(_rendered(programme, voices, microphone, sources, allocate))
    return sorted(result, key=onset)


def _speaking(measures: Measures) -> Mask:
    """Returns (voice, frame): whether it has more than what is left of another."""
    powers = measures.voice_powers
    usual = np.square(powers).sum(axis=1) / (powers.sum(axis=1) + 1e-30)  # the mean, with loud frames counting most
    return np.asarray((powers > _SPEAKING * usual[:, None]) & (measures.likenesses < _COPY_LIKENESS))


def _is_believed(speaking: Mask, turns: Turns) -> Mask:
    """Returns (talker, frame): whether the filter says that they speak, and the levels do not gainsay it.

    Where levels tell two people apart, a second one speaks only if they show it, and the filter has the first too.
    Otherwise the filter has taken one for the other, or has split one person's sound.
    """
    owner_speaks = np.take_along_axis(speaking, turns.owners[None], axis=0)
    return np.asarray(speaking & (~turns.is_apart | (owner_speaks & turns.is_hinted)))


def _widened(mask: Mask) -> Mask:
    return np.asarray(binary_dilation(mask, iterations=_MARGIN_FRAMES))


def _strongest(rows: Indices, measures: Measures) -> Indices:
    """Returns, by frame, the strongest of those voices, or `_SILENCE` if none sounds."""
    powers = np.vstack([np.zeros(len(measures.is_loud)), measures.voice_powers[rows]])
    return np.asarray(np.append(_SILENCE, rows)[powers.argmax(axis=0)])


def _of_each_frame(values: Floats, voices: Indices) -> Floats:
    """Returns, from (voice, frame), the value of each frame's voice, or 0 for `_SILENCE`."""
    result, frames = np.zeros(len(voices)), np.flatnonzero(voices != _SILENCE)
    result[frames] = values[voices[frames], frames]
    return result


def _is_missed(voices: Indices, microphone: int, measures: Measures) -> Mask:
    """Returns, by frame, whether the microphone has sound of which the frame's voice lacks much."""
    heard = measures.over_floor(microphone)
    is_damaged = _of_each_frame(measures.shares, voices) < _WHOLE_SHARE
    is_absent = _of_each_frame(measures.voice_powers, voices) < _LEAST_HELD * heard
    return np.asarray((heard > _AUDIBLE * measures.peaks[microphone]) & (is_damaged | is_absent))


def _is_speech(programme: Programme, measures: Measures, turns: Turns, kept: Indices) -> Mask:
    """Returns, by frame, whether a talker sounds, and not a `kept` voice. The speaker net judges what no voice has."""
    is_speech = measures.is_loud & ~np.isin(turns.leaders, kept)
    for (run,) in find_objects(label(_widened(is_speech))[0]):
        if (turns.leaders[run] == NO_VOICE).all():
            read = partial(programme.bare, turns.microphones[turns.owners[(run.start + run.stop) // 2]])
            frames = np.arange(run.start, max(run.stop, run.start + 2 * _MARGIN_FRAMES))
            _, speech_log_odds = voiceprint_of(read, frames)
            is_speech[run] &= speech_log_odds > _LEAST_SPEECH_ODDS
    return np.asarray(is_speech)


def _rendered(
    programme: Programme, voices: Sequence[Voice], microphone: int, sources: Indices, allocate: Allocate
) -> Voice:
    """Returns the sound of each frame's source, with a short cross-fade at each change."""
    result = Voice(allocate(len(programme.span)))
    for first, stop in pairwise([0, *(np.flatnonzero(np.diff(sources)) + 1).tolist(), len(sources)]):
        if (source := int(sources[first])) == _SILENCE:
            continue
        begins = max(first * BLOCK - len(_FADE) // 2, 0)
        ends = len(result.samples) if stop == len(sources) else stop * BLOCK + len(_FADE) // 2
        for start in range(begins, ends, CHUNK_FRAMES * BLOCK):
            times = np.arange(start, min(start + CHUNK_FRAMES * BLOCK, ends))
            span = slice(start, start + len(times))
            sound = programme.bare(microphone, start, len(times)) if source == _BARE else voices[source].samples[span]
            inside = np.minimum(times - begins, ends - 1 - times)
            result.samples[span] += sound * _FADE[np.minimum(inside, len(_FADE) - 1)]
        middle = programme.span.start + (first + stop) * BLOCK // 2
        recordings = programme.recordings_at(microphone, middle, BLOCK) or programme.microphones[microphone]
        result.references[recordings[0]] += stop - first
    return result
