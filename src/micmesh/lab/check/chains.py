"""Whom the streams that takeovers join answer for, under the third and the fourth promise.

A successor must carry the same talker, and a fallback must carry whoever is speaking. So by all its sound a successor
that mutes its talker would be nobody's, and one with rightful fallbacks could be a neighbour's.
"""

from collections.abc import Iterable, Mapping
from functools import cache

import numpy as np

from micmesh.common import RATE_HZ
from micmesh.lab.check.damage import Damage
from micmesh.lab.check.history import History, joined
from micmesh.lab.check.search import Rough
from micmesh.lab.check.signals import Mask, in_band
from micmesh.lab.check.sound import LEAST_SHARE, Sound, measure_against
from micmesh.lab.check.truth import Truth

TELLING_S = 1.0  # with less, a stream of fallbacks only shows who else was speaking
_BLOCK, _NEAREST_BLOCKS = 1024, 32  # where a resting talker is, is judged by their nearest 2 s of turns
_NEAR_BEST = 1 / 4  # of the talker's power at the living microphone that hears them best


def answerable(
    history: History, sounds: Mapping[str, Sound], roughs: Mapping[str, Rough], truth: Truth, damage: Damage
) -> dict[str, list[Sound]]:
    """Each stream as measured against every talker that it answers for. It belongs to the first."""

    @cache
    def against(name: str, talker: int) -> Sound:
        sound = sounds[name]
        return sound if sound.talker == talker else measure_against(sound.stream, truth, talker, roughs[name])

    measured = {name: [sound] for name, sound in sounds.items()}
    for chain in set(joined((it.stream, it.earlier) for it in history.takeovers).values()):
        filtered = {name: _filtered(sounds[name]) for name in sorted(chain & sounds.keys())}
        if sum(_seconds(sounds[name], rows) for name, rows in filtered.items()) < TELLING_S:
            continue
        shares: dict[int, float] = {}
        for talker in dict.fromkeys(it for name in filtered for it in (sounds[name].talker, *roughs[name].talkers)):
            if talker is not None and 1 - sum(shares.values()) > max(shares.values(), default=0):
                shares[talker] = _share((against(name, talker), rows) for name, rows in filtered.items())
        if shares and shares[promised := max(shares, key=shares.__getitem__)] >= LEAST_SHARE:
            for own in (sounds[name] for name in filtered if sounds[name].talker != promised):
                theirs = against(own.stream.id, promised)
                measured[own.stream.id] = [own, theirs] if _carries_another(own, theirs, truth, damage) else [theirs]
    return measured


def _carries_another(own: Sound, promised: Sound, truth: Truth, damage: Damage) -> bool:
    """Whether the stream still has the talker of all its sound, less the fallbacks that the promised one is due."""
    if own.talker is None:
        return False
    chosen, filtered = ~_rightful_fallbacks(promised, truth, damage), _filtered(own)
    filters_another = _seconds(own, filtered) >= TELLING_S and _share([(promised, filtered)]) < LEAST_SHARE
    return filters_another or _share([(own, chosen)]) >= max(_share([(promised, chosen)]), LEAST_SHARE)


def _rightful_fallbacks(sound: Sound, truth: Truth, damage: Damage) -> Mask:
    assert sound.talker is not None
    frames, read = sound.stream.frames, truth.image(sound.talker)
    edges = np.arange(0, int(truth.duration_s * RATE_HZ) - _BLOCK, _BLOCK)
    starts = edges.astype(np.float64)
    spoken = edges[truth.in_turn(sound.talker, starts) & truth.in_turn(sound.talker, starts + (_BLOCK - 1))]

    @cache
    def powers(start: int) -> list[float]:
        return [np.square(in_band(read(node, start, start + _BLOCK))).sum() for node in range(truth.room.nodes)]

    rightful = frames["degraded"].copy()
    for row in np.flatnonzero(rightful & ~sound.silent) if len(spoken) else ():
        nearest = spoken[np.argsort(abs(spoken - sound.timing.starts[row]))[:_NEAREST_BLOCKS]]
        heard = np.sum([powers(start) for start in nearest.tolist()], axis=0)
        living = damage.recorders(sound.spans_s[row : row + 1], frames["emitted_s"][row])[:, 0]
        rightful[row] = heard[frames["reference"][row]] >= _NEAR_BEST * heard[living].max(initial=0)
    return np.asarray(rightful)


def _filtered(sound: Sound) -> Mask:
    return np.asarray(~sound.stream.single & ~sound.silent)


def _seconds(sound: Sound, rows: Mask) -> float:
    return float(sound.stream.frames["samples"][rows].sum() / RATE_HZ)


def _share(parts: Iterable[tuple[Sound, Mask]]) -> float:
    """How much of those frames' energy is the image that they were measured against."""
    sums = np.concatenate([sound.sums[rows] for sound, rows in parts])
    energy, image, error = (sums[name].sum() for name in ("energy", "image", "error"))
    return float(max(energy + image - error, 0) ** 2 / 4 / (energy * image + 1e-30))
