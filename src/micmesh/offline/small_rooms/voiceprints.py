"""Whose voice some frames of a sound have, and whether they have two people's."""

from collections.abc import Callable
from itertools import combinations
from typing import TypeAlias

import numpy as np
from scipy.cluster.hierarchy import fcluster, linkage

from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Samples
from micmesh.dsp.speaker.embedding import Embedding, trained_net
from micmesh.dsp.speaker.scoring import Voiceprint
from micmesh.offline.small_rooms.measures import Indices

Read: TypeAlias = Callable[[int, int], Samples]  # so many samples, from a start

_WINDOW_FRAMES, _MOST_WINDOWS = 16, 60
_SPEECH_QUANTILE = 0.7  # of its windows' odds of being speech, by which a sound is judged
_LEAST_WINDOWS = 3  # of a second person
_GROUPS = 2, 3  # into which windows are sorted. The third is for a few odd ones
_TWO_PEOPLE_ODDS = -3.0  # the files of one person gave -2.6 at the least, and those of two -1.8 at the most


def voiceprint_of(read: Read, frames: Indices) -> tuple[Voiceprint, float]:
    """Returns the voiceprint of those frames, and the log odds that they hold speech."""
    embeddings = _embeddings(read, frames)
    window_s = min(len(frames), _WINDOW_FRAMES) * SLOT_S
    voiceprint = sum((Voiceprint.of(each.vector, window_s) for each in embeddings), Voiceprint())
    return voiceprint, float(np.quantile([each.speech_log_odds for each in embeddings], _SPEECH_QUANTILE))


def has_two_people(read: Read, frames: Indices) -> bool:
    """Returns whether those frames fall into two groups whose voiceprints clearly differ."""
    return one_person_odds(read, frames) < _TWO_PEOPLE_ODDS


def one_person_odds(read: Read, frames: Indices) -> float:
    """Returns the log odds that the two least alike of the groups into which the frames fall are one person's."""
    if len(frames) < 2 * _LEAST_WINDOWS * _WINDOW_FRAMES:
        return np.inf
    vectors = np.array([each.vector for each in _embeddings(read, frames)])
    tree, odds = linkage(vectors, "ward"), [np.inf]
    for count in _GROUPS:
        labels = fcluster(tree, count, "maxclust")
        groups = [vectors[labels == label] for label in np.unique(labels)]
        prints = [Voiceprint.of(group.mean(axis=0), len(group)) for group in groups if len(group) >= _LEAST_WINDOWS]
        odds += [float(one.log_likelihood_ratio(other)) for one, other in combinations(prints, 2)]
    return min(odds)


def _embeddings(read: Read, frames: Indices) -> list[Embedding]:
    """Returns one for each second or so of the frames, or for some that are spread over them all."""
    windows = np.array_split(frames, max(len(frames) // _WINDOW_FRAMES, 1))
    embeddings = []
    for window in windows[:: len(windows) // _MOST_WINDOWS + 1]:
        runs = np.split(window, np.flatnonzero(np.diff(window) > 1) + 1)
        sound = np.concatenate([read(int(run[0]) * BLOCK, len(run) * BLOCK) for run in runs])
        embeddings.append(trained_net().embed(sound))
    return embeddings
