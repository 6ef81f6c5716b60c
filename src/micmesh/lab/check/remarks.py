"""Looks for a remark in a stream by its sound: is each 128 ms of it there, at its true time?

`talkers_missing` counts only those with 5 s of turns, and so cannot see that a vote or a first word is in no stream.
"""

from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from scipy.signal import correlate

from micmesh.common import RATE_HZ, Samples
from micmesh.events import Frame
from micmesh.gate import HANGOVER, Gate
from micmesh.lab.check.damage import Damage
from micmesh.lab.check.signals import Mask
from micmesh.lab.check.sound import Sound
from micmesh.lab.scene import Scene
from micmesh.lab.scene.truth import Turn

PIECE = 2048
_REACH = 1600  # samples by which a frame's `captured_at` may be wrong
_VOICED_SHARE = 1 / 8  # of the loudest piece's amplitude
_LEAST_LEVEL = 0.1  # of the talker's image
_LEAST_CORRELATION, _PLAIN_CORRELATION = 0.3, 0.6
_SHORTEST, _LONGEST = round(0.3 * RATE_HZ), 2 * RATE_HZ  # a longer turn is judged by its first words
_FETCHED_S = 4.0  # after its end


def remark_counts(
    sounds: Sequence[Sound], room_track: Iterable[Frame], scene: Scene, damage: Damage, started_at: float
) -> Counter[str]:
    """The turns that a node recorded and kept, and those of which under half is in any stream, or passes its gate.

    Of those that are in no stream, it also counts the ones of which under half is in the room track.
    """
    counts, missing = Counter[str](), list[Turn]()
    for turn in (replace(it, stop=min(it.stop, it.start + _LONGEST)) for it in scene.turns):
        span_s = np.array([[turn.start, turn.stop]]) / RATE_HZ
        if turn.stop - turn.start >= _SHORTEST and damage.recorded(span_s, span_s[0, 1] + _FETCHED_S)[0]:
            is_heard = _is_half_in(sounds, scene, turn, gated=True)
            is_kept = is_heard or _is_half_in(sounds, scene, turn, gated=False)
            counts.update(remarks=1, remarks_missing=int(not is_kept), remarks_muted=int(is_kept and not is_heard))
            if not is_kept:
                missing.append(turn)
    near = [frame for frame in room_track if _is_near_any(frame, missing, started_at)] if missing else []
    for turn in missing:
        voiced = voiced_pieces(scene, turn)
        if 2 * pieces_in(near, scene, turn, started_at)[voiced].sum() < voiced.sum():
            counts.update(remarks_unrecorded=1)
    return counts


def _is_near_any(frame: Frame, turns: Sequence[Turn], started_at: float) -> bool:
    at = (frame.captured_at - started_at) * RATE_HZ
    return any(turn.start - RATE_HZ < at < turn.stop + RATE_HZ for turn in turns)


def _is_half_in(sounds: Sequence[Sound], scene: Scene, turn: Turn, *, gated: bool) -> bool:
    found = np.zeros_like(voiced := voiced_pieces(scene, turn))
    for sound in sorted(sounds, key=lambda it: it.talker != turn.talker):
        frames, gate = _frames_near(sound, turn), Gate()
        frames = [*(it for frame in frames for it in gate.push(frame)), *gate.flush()] if gated else frames
        if 2 * (found := found | pieces_in(frames, scene, turn, 0))[voiced].sum() >= voiced.sum():
            return True
    return False


def _frames_near(sound: Sound, turn: Turn) -> list[Frame]:
    """Each is dated by its true time. A frame with no `active` passes the gate."""
    stream, starts, frames = sound.stream, sound.timing.starts, []
    for seq in np.flatnonzero((starts > turn.start - HANGOVER * PIECE) & (starts < turn.stop + 2 * PIECE)).tolist():
        row, pcm = stream.frames[seq], stream.pcm(*stream.edges[seq : seq + 2].tolist())
        labels = stream.id, seq, 0, (), (), int(row["reference"]), False, False, len(pcm), ""
        audio, active = pcm.tobytes() * bool(pcm.any()), float(np.nan_to_num(row["active"], nan=1))
        frames.append(Frame("", *labels, starts[seq] / RATE_HZ, 0, audio, active))
    return frames


def voiced_pieces(scene: Scene, turn: Turn) -> Mask:
    levels = scene.dry(turn.talker, turn.start, turn.start + _length(turn)).reshape(-1, PIECE).std(axis=1)
    return np.asarray(levels > _VOICED_SHARE * levels.max())


def pieces_in(frames: Sequence[Frame], scene: Scene, turn: Turn, started_at: float) -> Mask:
    """Which pieces of the turn one stream's frames have. `started_at` is the Unix time of the room's sample 0."""
    length, start = _length(turn), turn.start - _REACH
    found = np.zeros(length // PIECE, bool)
    places = ((round((it.captured_at - started_at) * RATE_HZ) - start, it) for it in frames)
    near = [(at, it) for at, it in places if -it.samples < at < length + 2 * _REACH]
    sound = np.zeros(length + 6 * _REACH, np.float32)
    at, last_seq = 0, None
    for place, frame in near:  # end to end where they can be, since `captured_at` jitters
        at = at if frame.seq - 1 == last_seq and abs(at - 2 * _REACH - place) < _REACH // 2 else 2 * _REACH + place
        sound[at : at + frame.samples] = frame.waveform
        at, last_seq = at + frame.samples, frame.seq
    sound = _whitened(sound[2 * _REACH : -2 * _REACH])
    for reference in {it.reference for _, it in near if it.audio} & {*range(scene.mic_snr_db.shape[1])}:
        image = _whitened(scene.image(turn.talker, reference, turn.start, turn.start + length))
        lag = int(correlate(sound, image, "valid").argmax())
        true, got = image.reshape(-1, PIECE), sound[lag : lag + length].reshape(-1, PIECE)
        product, energy = np.vecdot(true, got), np.vecdot(true, true)
        found |= product > np.maximum(_LEAST_LEVEL * energy, _LEAST_CORRELATION * np.sqrt(energy * np.vecdot(got, got)))
        found |= [_is_plainly_in(sound[at * PIECE :][: PIECE + 2 * _REACH], it) for at, it in enumerate(true)]
    return found


def _is_plainly_in(sound: Samples, piece: Samples) -> bool:
    """At any lag, since a node that has just booted still slews its clock."""
    energies = correlate(np.square(sound, dtype=float), np.ones(PIECE), "valid").clip(0)
    least = np.maximum(_LEAST_LEVEL * (piece @ piece), _PLAIN_CORRELATION * np.sqrt(energies * (piece @ piece)))
    return bool(np.any(correlate(sound, piece, "valid") > least))


def _length(turn: Turn) -> int:
    return max((turn.stop - turn.start) // PIECE, 1) * PIECE


def _whitened(samples: Samples) -> Samples:
    """Pre-emphasis, or the lowest harmonics of another voice would often pass for a match."""
    return np.asarray(samples - 0.9 * np.append(samples[:1], samples[:-1]), np.float32)
