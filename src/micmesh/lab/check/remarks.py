"""Looks for a remark in a stream by its sound: is each 128 ms of it there, at its true time?

`talkers_missing` counts only those with 5 s of turns, and so cannot see that a vote or a first word is in no stream.
"""

from collections.abc import Sequence

import numpy as np
from scipy.signal import correlate

from micmesh.common import RATE_HZ, Samples
from micmesh.events import Frame
from micmesh.lab.check.signals import Mask
from micmesh.lab.scene import Scene
from micmesh.lab.scene.truth import Turn

PIECE = 2048
_REACH = 1600  # samples by which a frame's `captured_at` may be wrong
_VOICED_SHARE = 1 / 8  # of the loudest piece's amplitude
_LEAST_LEVEL = 0.1  # of the talker's image
_LEAST_CORRELATION, _PLAIN_CORRELATION = 0.3, 0.6


def voiced_pieces(scene: Scene, turn: Turn) -> Mask:
    levels = scene.dry(turn.talker, turn.start, turn.start + _length(turn)).reshape(-1, PIECE).std(axis=1)
    return np.asarray(levels > _VOICED_SHARE * levels.max())


def pieces_in(frames: Sequence[Frame], scene: Scene, turn: Turn, started_at: float) -> Mask:
    """Which pieces of the turn one stream's frames have. `started_at` is the Unix time of the room's sample 0."""
    length, start = _length(turn), turn.start - _REACH
    found = np.zeros(length // PIECE, bool)
    places = ((round((it.captured_at - started_at) * RATE_HZ) - start, it) for it in frames if it.audio)
    near = [(at, it) for at, it in places if -it.samples < at < length + 2 * _REACH]
    sound = np.zeros(length + 6 * _REACH, np.float32)
    for _, frame in near:
        at = 2 * _REACH + near[0][0] + (frame.seq - near[0][1].seq) * frame.samples
        sound[at : at + frame.samples] = frame.waveform
    sound = _whitened(sound[2 * _REACH : -2 * _REACH])
    for reference in {it.reference for _, it in near}:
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
