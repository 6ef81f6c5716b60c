"""Whether each voice is in its own talker's stream and only there, and whether `active` says who spoke when."""

from collections import Counter
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment

from micmesh.common import RATE_HZ
from micmesh.lab.check.presence import MOST, PIECE, Presence, pieces_of
from micmesh.lab.check.signals import Indices, Mask
from micmesh.lab.check.sound import CELL, Sound
from micmesh.lab.check.talkers import counted_streams
from micmesh.lab.check.truth import Truth

_LONGEST_MIXING = 2 * RATE_HZ
_LEAST_SPEECH = 0.05  # of a dry voice's mean energy in its turns; a piece with less is a pause
_UNSCORED_LAST_PIECES = 4
_GOOD_PART = 0.25
_STEP = 1024  # samples between the moments at which diarization is scored
_COLLAR = RATE_HZ // 4
_LONGEST_PAUSE_STEPS = 13  # a talker who is active again this soon has kept the turn


def identity_counts(
    sounds: list[Sound], truth: Truth, presence: Presence, name_of: Callable[[str], str]
) -> Counter[str]:
    """Amounts of time are in samples. `name_of` gives one name to the streams that `same_talker` joins."""
    if truth.scene is None:
        return Counter()
    distinct, names = np.unique([name_of(sound.stream.id) for sound in sounds], return_inverse=True)
    speech = _speech(truth, presence)
    carries = _carriers(sounds, truth, presence) & speech
    carried = np.zeros((len(distinct), len(truth.turns)), np.int64)
    np.add.at(carried, names, carries.sum(axis=2))
    errors, spoken = _diarization_errors(sounds, truth, names, speech.shape[1] * PIECE // _STEP)
    amplified = _streams_of_amplified_turns(truth, presence, speech)
    return Counter(
        amplified_turns=len(amplified),
        amplified_in_one_stream=amplified.count(1),
        voiced=PIECE * int(speech.sum()),
        wrong_talker=PIECE * (int(carried.sum()) - _best_pairing(carried)),
        intrusion=PIECE * int(presence.intrudes[presence.owners >= 0].any(axis=1).sum()),
        diarized=_STEP * spoken,
        diarization_errors=_STEP * errors,
        mixed=_mixed_streams(presence.dominates, presence.owners),
        loudly_mixed=_mixed_streams(presence.dominates & presence.loud[:, None], presence.owners),
    )


def causes_of_misses(sound: Sound, stream: int, presence: Presence) -> NDArray[np.str_]:
    """For each frame of a stream, what would be to blame if it missed the 1 dB promise."""
    if sound.talker is None:
        return np.full(len(sound.stream), "")
    energy, image, error = (sound.sums[name] for name in ("energy", "image", "error"))
    product = np.maximum(energy + image - error, 0) / 2
    is_own = ~sound.silent & (product**2 > MOST * image * energy)
    carried = presence.at_home[:, sound.talker] | presence.intrudes[:, sound.talker]
    mistaken = np.asarray(np.delete(carried, stream, axis=0).any(axis=0))
    pieces = pieces_of(sound, len(mistaken))
    is_mistaken = mistaken[pieces] | (presence.dominates[stream].any(axis=0)[pieces] & ~sound.silent)
    return np.select([is_own, is_mistaken], ["filter", "identity"], "silenced")


def _speech(truth: Truth, presence: Presence) -> Mask:
    """(talker, piece): the turns, less their pauses and the run's last second."""
    assert truth.scene is not None
    speech = np.zeros_like(presence.in_turn)
    for talker, in_turn in enumerate(presence.in_turn):
        pieces = np.flatnonzero(in_turn).tolist()
        energies = np.array([np.square(truth.scene.dry(talker, p * PIECE, (p + 1) * PIECE)).sum() for p in pieces])
        speech[talker, pieces] = energies > _LEAST_SPEECH * energies.sum() / max(len(pieces), 1)
    speech[:, -_UNSCORED_LAST_PIECES:] = False
    return speech


def _carriers(sounds: list[Sound], truth: Truth, presence: Presence) -> Mask:
    """(stream, talker, piece): at most one stream carries a talker at a time.

    That is the stream that `gain_db` counts, or else another of that talker's, or else the one most intruded on.
    """
    claims = np.where(presence.at_home, np.float32(2), presence.intrudes * np.minimum(presence.shares, 1))
    cells = PIECE // CELL
    for talker in range(len(truth.turns)):
        own = np.flatnonzero(presence.owners == talker)
        counted = counted_streams([sounds[stream] for stream in own], truth, talker)[cells // 2 :: cells]
        claims[own, talker] *= 1 + (np.resize(counted, claims.shape[2]) == np.arange(len(own))[:, None])
    best = claims.argmax(axis=0) if sounds else 0
    return np.asarray((claims > 0) & (best == np.arange(len(sounds))[:, None, None]))


def _streams_of_amplified_turns(truth: Truth, presence: Presence, speech: Mask) -> list[int]:
    """For each turn that has a second of speech on the loudspeakers: how many streams carry a good part of that."""
    assert truth.scene is not None
    carried, counts = presence.at_home | presence.intrudes, []
    for turn in filter(None, (turn.amplified_part for turn in truth.scene.turns)):
        pieces = turn.start // PIECE + np.flatnonzero(speech[turn.talker, turn.start // PIECE : turn.stop // PIECE])
        if len(pieces) * PIECE >= RATE_HZ:
            counts.append(int(np.sum(carried[:, turn.talker, pieces].mean(axis=1) > _GOOD_PART)))
    return counts


def _diarization_errors(sounds: list[Sound], truth: Truth, names: Indices, steps: int) -> tuple[int, int]:
    """NIST's missed, false and confused speech, and all the true speech, in steps. Overlap is scored."""
    times = (np.arange(steps) + 0.5) * _STEP
    edges = np.sort(np.concatenate([np.empty((0, 2)), *truth.turns]).ravel())
    scored = np.searchsorted(edges, times - _COLLAR) == np.searchsorted(edges, times + _COLLAR, "right")
    spoke = np.array([truth.in_turn(talker, times) for talker in range(len(truth.turns))], bool).reshape(-1, steps)
    claimed = np.zeros((len(set(names.tolist())), steps), bool)
    for name, sound in zip(names.tolist(), sounds, strict=True):
        starts = sound.timing.starts[(sound.stream.frames["active"] >= 0.5) & ~sound.silent]
        active = np.unique(np.clip(starts / _STEP + 0.5, 0, steps - 1).astype(int))
        for turn in np.split(active, np.flatnonzero(np.diff(active) > _LONGEST_PAUSE_STEPS) + 1) if len(active) else ():
            claimed[name, turn[0] : turn[-1] + 1] = True
    spoke, claimed = spoke[:, scored], claimed[:, scored]
    right = _best_pairing(spoke.astype(np.int64) @ claimed.T)
    return int(np.maximum(spoke.sum(axis=0), claimed.sum(axis=0)).sum()) - right, int(spoke.sum())


def _best_pairing(shared: Indices) -> int:
    """The most that rows and columns share when they are paired one to one."""
    return int(shared[linear_sum_assignment(shared, maximize=True)].sum())


def _mixed_streams(dominates: Mask, owners: Indices) -> int:
    """In a stream of nobody, the talker who is heard longest counts as its own."""
    pieces = dominates.sum(axis=2)
    others = pieces.sum(axis=1) - (owners < 0) * pieces.max(axis=1, initial=0)
    return int(np.sum(others * PIECE > _LONGEST_MIXING))
