"""Fits the weights of `dsp/speaker/scoring.py`: each turn so far, against each voiceprint of its room until then."""

from collections.abc import Iterator, Sequence

import numpy as np
from scipy.optimize import minimize

from benchmarks.identity.recording import Recording
from micmesh.dsp.speaker.scoring import Voiceprint, score_features
from micmesh.dsp.tracking.places import TrackNews

_MOST_SEGMENTS, _PAUSE_SLOTS = 12, 14


def calibrate(recordings: Sequence[Recording]) -> None:
    features, is_same, segments = map(np.array, zip(*(it for each in recordings for it in _trials(each)), strict=True))
    shares, signs = np.where(is_same, 1 / is_same.sum(), 1 / (~is_same).sum()), 2 * is_same - 1
    fit = minimize(lambda weights: shares @ np.logaddexp(0, -signs * (features @ weights)), np.zeros(features.shape[1]))
    print(f"weights {fit.x.round(2).tolist()}, Cllr {fit.fun / 2 / np.log(2):.3f}")
    for length in 1, 2, 4, 8:
        ordered = is_same[segments == length][np.argsort(features[segments == length] @ fit.x)]
        errors = np.maximum(np.cumsum(ordered) / ordered.sum(), 1 - np.cumsum(~ordered) / (~ordered).sum())
        print(f"equal error rate after {length} segments: {errors.min():.1%}")


def _trials(recording: Recording) -> Iterator[tuple[np.ndarray, bool, int]]:
    enrolled: dict[tuple[int, int], Voiceprint] = {}  # by track and talker
    turns: dict[tuple[int, int], tuple[Voiceprint, int, int]] = {}  # with its segments and last slot
    for _, told in recording.told:
        if isinstance(told, TrackNews) or (talker := recording.talker_in(*told)) is None:
            continue
        key, segment = (told[0], talker), told[1]
        for ended in [each for each, (*_, slot) in turns.items() if slot < segment.first_slot - _PAUSE_SLOTS]:
            enrolled[ended] = enrolled.get(ended, Voiceprint()) + turns.pop(ended)[0]
        before, segments, _ = turns.get(key, (Voiceprint(), 0, 0))
        turns[key] = before + segment.voiceprint, segments + 1, segment.last_slot
        for (_, other), voiceprint in enrolled.items() if segments < _MOST_SEGMENTS else ():
            yield score_features(turns[key][0], voiceprint), other == talker, segments + 1
