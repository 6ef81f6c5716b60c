"""How good a choice each degraded frame was: its node's SNR against the best living microphone's in that second."""

import numpy as np

from micmesh.common import RATE_HZ, Floats
from micmesh.lab.check.run import Fault
from micmesh.lab.check.signals import Indices, decibels, runs
from micmesh.lab.check.sound import Sound, span_energies
from micmesh.lab.check.truth import Truth

_BATCH_S = 100  # a scene keeps this much of a talker at hand, so it is read at every node before the next is


def fallback_losses_db(sound: Sound, truth: Truth, faults: list[Fault]) -> Floats:
    """For each degraded frame in its talker's turn. Backfill and lost frames are left out."""
    frames = sound.stream.frames
    rows = np.flatnonzero(sound.in_turn & frames["degraded"] & ~frames["lost"] & ~sound.backfill)
    batches = runs(sound.timing.starts_s[rows] // _BATCH_S)
    return np.concatenate([np.empty(0), *(_losses_db(sound, truth, faults, rows[batch]) for batch in batches)])


def _losses_db(sound: Sound, truth: Truth, faults: list[Fault], rows: Indices) -> Floats:
    assert sound.talker is not None
    frames, whole_s = sound.stream.frames, np.floor(sound.timing.starts_s)
    # The best microphone is that over all of the talker's frames in the second, whether degraded or not.
    around = np.flatnonzero(sound.in_turn & np.isin(whole_s, whole_s[rows]))
    starts, lengths = sound.timing.starts[around], frames["samples"][around]
    energies = np.zeros((2, truth.room.nodes, len(around)))
    for node in range(truth.room.nodes):
        for near in runs(np.cumsum(np.diff(starts, prepend=starts[0]) > RATE_HZ)):
            energies[:, node, near] = span_energies(truth, sound.talker, node, starts[near], lengths[near])
    best = np.zeros(len(around), np.int64)
    for second in runs(whole_s[around]):
        image, noise = energies[..., second].sum(axis=2)
        snrs_db, from_s = np.where(image > 0, decibels(image, noise), -np.inf), whole_s[around][second.start]
        for fault in faults:
            if fault.stops_process and fault.at_s < from_s + 1 and fault.until_s > from_s:
                snrs_db[list(fault.nodes)] = -np.inf
        best[second] = snrs_db.argmax() if np.isfinite(snrs_db.max()) else frames["reference"][around[second]]
    columns = np.searchsorted(around, rows)
    theirs, ours = energies[:, best[columns], columns], energies[:, frames["reference"][rows], columns]
    return np.asarray((decibels(*theirs) - decibels(*ours))[theirs[0] > 0])
