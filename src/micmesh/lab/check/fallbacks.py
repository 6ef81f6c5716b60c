"""How good a choice each degraded frame was: its node's SNR against the best living microphone's in that second.

Both SNRs are taken over that second's degraded frames.
"""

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
    frames, starts = sound.stream.frames[rows], sound.timing.starts[rows]
    energies = np.zeros((2, truth.room.nodes, len(rows)))
    for node in range(truth.room.nodes):
        for near in runs(np.cumsum(np.diff(starts, prepend=starts[0]) > RATE_HZ)):
            energies[:, node, near] = span_energies(truth, sound.talker, node, starts[near], frames["samples"][near])
    losses_db = []
    for second in runs(starts // RATE_HZ):
        snrs_db, from_s = decibels(*energies[..., second].sum(axis=2)), starts[second.start] // RATE_HZ
        living = np.asarray(energies[0, :, second].any(axis=1))
        for fault in faults:
            if fault.stops_process and fault.at_s < from_s + 1 and fault.until_s > from_s:
                living[list(fault.nodes)] = False
        if living.any():
            losses_db += np.maximum(snrs_db[living].max() - snrs_db[frames["reference"][second]], 0).tolist()
    return np.array(losses_db)
