"""Plays a recording to `Talkers`, and estimates what its answers would have cost."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from itertools import combinations, count
from typing import NamedTuple

import numpy as np
from scipy.optimize import linear_sum_assignment

from benchmarks.identity.recording import Recording
from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.dsp.speaker.embedding import DIMENSIONS
from micmesh.dsp.tracking.places import TrackNews

_AUDIBLE = 0.05
_UNSCORED_FRAMES, _DOUBLE_FRAMES = round(5 / SLOT_S), round(2 / SLOT_S)  # as in the checker
_USUAL_SNR = 25  # of a stream that has all of its talker's speech


class Score(NamedTuple):
    misses: float  # frames in which a stream is silent while its talker is in some track
    loss_db: float  # of gain, for the speech that is in some track and not in its talker's stream
    wrong_percent: float  # of speech, under another talker
    leak_s: float  # through doubts
    doubles: float
    unlinked: float


@dataclass
class _Stream:
    carries: np.ndarray  # (talker, frame)
    is_open: np.ndarray  # (frame), through a doubt
    is_live: np.ndarray  # (frame)


def replay(recording: Recording, settings: Mapping[str, float], true_voices: bool) -> Score:
    talkers, shape, random = Talkers(count(1).__next__), recording.energies.shape, np.random.default_rng(0)
    talkers.odds = talkers.odds._replace(**{k: it for k, it in settings.items() if k in talkers.odds._fields})
    talkers.thresholds = talkers.thresholds._replace(
        **{k: it for k, it in settings.items() if k not in talkers.odds._fields}
    )
    streams = defaultdict[int, _Stream](lambda: _Stream(np.zeros(shape, bool), *np.zeros((2, shape[1]), bool)))
    nobody, links = np.zeros(shape, bool), set[tuple[int, int]]()
    stops = [frame for frame, _ in recording.told[1:]] + [shape[1]]
    for (frame, told), stop in zip(recording.told, stops, strict=True):
        if isinstance(told, TrackNews):  # the tracker has the tracks that this replay kept, not the recorded run
            talkers.follow(told._replace(tracks=frozenset({*talkers.seats, *told.heard} - told.merged.keys())))
        elif true_voices:
            vector = random.normal(0, 0.035, DIMENSIONS)
            vector[-1 if (talker := recording.talker_in(*told)) is None else talker] += 1
            talkers.hear(told[0], told[1]._replace(vector=vector / np.linalg.norm(vector)))
        else:
            talkers.hear(*told)
        span, links = slice(frame + 1, stop + 1), links | {*talkers.links}
        for track, talker in talkers.speakers.items():
            stream = streams[talker.last_stream]
            stream.carries[:, span], stream.is_live[span] = recording.carried.get(track, nobody)[:, span], True
        for doubted, track in talkers.doubts:
            streams[doubted].is_open[span] |= recording.carried.get(track, nobody)[:, span].any(axis=0)
    names = {stream: stream for stream in streams}
    for later, earlier in links:
        names = {stream: names[earlier] if name == names[later] else name for stream, name in names.items()}
    return _score(recording, streams, names)


def _score(recording: Recording, streams: Mapping[int, _Stream], names: Mapping[int, int]) -> Score:
    energies, is_tracked = recording.energies, np.any([*recording.carried.values()], axis=0)
    owners = {key: int((it.carries * energies).sum(axis=1).argmax()) for key, it in streams.items()}
    misses, leak_s, doubles, unlinked, losses_db = 0, 0.0, 0, 0, []
    for talker, its in enumerate(energies):
        theirs = {key: it for key, it in streams.items() if owners[key] == talker and it.carries.any()}
        served, is_taken = np.zeros(len(its)), np.zeros(len(its), bool)
        for stream in sorted(theirs.values(), key=lambda it: -float(it.carries[talker] @ its)):
            is_silent = stream.is_live & ~stream.carries[talker] & ~stream.is_open
            misses += np.sum(is_silent & is_tracked[talker] & (its > _AUDIBLE))
            leak_s += SLOT_S * np.sum(stream.is_open & (its == 0))
            served += ~is_taken * np.maximum(stream.carries[talker], stream.is_open / 2)
            is_taken |= stream.is_live
        doubles += sum(np.sum(a.is_live & b.is_live) > _DOUBLE_FRAMES for a, b in combinations(theirs.values(), 2))
        unlinked += max(len({names[key] for key in theirs}) - 1, 0)
        if np.count_nonzero(scored := its * (np.cumsum(its > 0) > _UNSCORED_FRAMES)) > _UNSCORED_FRAMES:
            losses_db.append(
                10 * np.log10(1 + _USUAL_SNR * scored @ (is_tracked[talker] * (1 - served)) / scored.sum())
            )
    spoken = np.zeros((len(streams), len(energies)))  # by name, then talker
    for key, stream in streams.items():
        spoken[[*streams].index(names[key])] += np.sum(stream.carries & (energies > _AUDIBLE), axis=1)
    wrong = (spoken.sum() - spoken[linear_sum_assignment(-spoken)].sum()) / np.sum(energies > _AUDIBLE)
    return Score(misses, float(np.mean(losses_db or [0])), 100 * wrong, leak_s, doubles, unlinked)
