"""Whom each stream answers for, under the third and the fourth promise.

A talker's share of a stream can be taken over all its frames, or over those that have sound. By the first, a stream
that mutes most of its talker's speech is nobody's. So a stream answers for its talker by each reading.

A successor must carry the same talker, and a fallback must carry whoever is speaking. So by all its sound a successor
that mutes its talker would be nobody's, and one with rightful fallbacks could be a neighbour's.
"""

from collections.abc import Callable, Iterable, Mapping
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

    def talker_of(parts: Mapping[str, Mask]) -> int | None:
        likely = (it for name in parts for it in (sounds[name].talker, *roughs[name].talkers))
        return _best_talker(likely, lambda it: _share((against(name, it), rows) for name, rows in parts.items()))

    measured = {name: [sound] for name, sound in sounds.items()}
    for name, sound in sounds.items():
        if (heard := talker_of({name: ~sound.silent})) is not None and heard != sound.talker:
            measured[name] = [sound] * (sound.talker is not None) + [against(name, heard)]
    for chain in set(joined((it.stream, it.earlier) for it in history.takeovers).values()):
        filtered = {name: _filtered(sounds[name]) for name in sorted(chain & sounds.keys())}
        is_telling = sum(_seconds(sounds[name], rows) for name, rows in filtered.items()) >= TELLING_S
        if is_telling and (promised := talker_of(filtered)) is not None:
            for name in filtered:
                theirs = against(name, promised)
                others = (it for it in measured[name] if it.talker != promised)
                carried = [it for it in others if _carries_another(it, theirs, truth, damage)]
                measured[name] = [theirs, *carried] if sounds[name].talker == promised else [*carried, theirs]
    return measured


def _best_talker(likely: Iterable[int | None], share_of: Callable[[int], float]) -> int | None:
    """Voices are independent, so the search ends when no other talker can explain more than what is left."""
    shares: dict[int, float] = {}
    for talker in dict.fromkeys(likely):
        if talker is not None and 1 - sum(shares.values()) > max(shares.values(), default=0):
            shares[talker] = share_of(talker)
    return max(shares, key=shares.__getitem__) if max(shares.values(), default=0) >= LEAST_SHARE else None


def _carries_another(own: Sound, promised: Sound, truth: Truth, damage: Damage) -> bool:
    """Whether the stream still has the talker of all its sound, less the fallbacks that the promised one is due."""
    if own.talker is None:
        return False
    chosen, filtered = ~_rightful_fallbacks(promised, truth, damage), _filtered(own)
    filters_another = _seconds(own, filtered) >= TELLING_S and _share([(promised, filtered)]) < LEAST_SHARE
    return filters_another or any(
        _share([(own, rows)]) >= max(_share([(promised, rows)]), LEAST_SHARE) for rows in (chosen, chosen & ~own.silent)
    )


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
