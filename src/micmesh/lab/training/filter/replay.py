"""Replays the filter alone in a stored room, and scores any setting of the guard on the record."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from micmesh.dsp.guard.policy import Policy
from micmesh.dsp.mwf.estimate import PASSTHROUGH, SILENCE, Outlook
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.lab.training.filter.episode import WARM_UP_FRAMES, Conditions, play
from micmesh.lab.training.filter.example import Example
from micmesh.lab.training.filter.loss import CHECKED, EpisodeLoss
from micmesh.lab.training.filter.recipe import LossWeights
from micmesh.lab.training.filter.trainable import TrainableNetwork

_LEAST_FRAMES = 40  # behind a figure
_TAIL_FRAMES = 9  # after a turn, which do not count as leak


class Frame(NamedTuple):
    outlook: Outlook | None
    active: float
    energy: float
    errors: Floats  # by option
    margins_db: Floats
    in_turn: bool
    is_scored: bool
    is_checked: bool


class Record(NamedTuple):
    streams: dict[tuple[int, int], list[Frame]]  # by stream and talker
    best_snr: Floats  # by talker: of the room's best microphone


class Score(NamedTuple):
    """Only frames that had a stream count, so this leaves out what the tracker and the radio lose."""

    gain_db: float
    misses: int
    checked: int
    passthrough_share: float
    switches_per_min: float
    leak_db: float


def record(example: Example, weights: Mapping[str, Floats], conditions: Conditions) -> Record:
    network = TrainableNetwork({name: torch.tensor(array) for name, array in weights.items()})
    separator, streams = Separator(network), defaultdict(list)
    loss = EpisodeLoss(separator, network, LossWeights(0, 0, 0, 0, 0), Counter())
    for estimates, labels in play(
        example, separator, conditions, range(2, example.slots - 1), np.random.default_rng(0)
    ):
        if not (found := loss.of(estimates, labels)):
            continue
        errors, margins_db, _ = (each.numpy() for each in found[1])
        for row, (track, estimate) in enumerate(zip(labels.tracks, estimates.values(), strict=True)):
            if track.talker is not None and estimate.reference is not None:
                energy = float(estimate.reference @ estimate.reference) / estimate.usual_energy
                in_turn, is_scored = labels.in_turn[row], labels.is_scored[row] and not track.is_spare
                is_checked = in_turn and labels.energy[row] > CHECKED * labels.usual[row]
                truth = errors[row], np.append(margins_db[row], 0), in_turn, is_scored, is_checked
                streams[track.stream, track.talker].append(Frame(estimate.outlook, estimate.active, energy, *truth))
    image, noise, in_turn = example.energies.image, example.energies.noise, example.energies.in_turn
    scored = (in_turn & (np.cumsum(in_turn, 1) > WARM_UP_FRAMES))[:, None]
    return Record(dict(streams), ((image * scored).sum(2) / ((noise * scored).sum(2) + 1e-12)).max(1))


def score(records: Sequence[Record], caution: float) -> Score:
    counts, gains_db, leaks_db = Counter[str](), [], []
    for streams, best_snr in records:
        sums = np.zeros((len(best_snr), 3))  # by talker: image, error, frames
        for (_, talker), frames in streams.items():
            options, errors, images, in_turn, scored = _guarded(frames, caution, counts)
            sums[talker] += images[scored].sum(), errors[scored].sum(), scored.sum()
            kinds = np.maximum(options, SILENCE - 1)
            counts.update(turns=int(in_turn.sum()), switches=int(np.sum((np.diff(kinds) != 0) & in_turn[1:])))
            counts.update(passthrough=int(np.sum(in_turn & (options == PASSTHROUGH))))
            between = np.convolve(in_turn, np.ones(_TAIL_FRAMES))[: len(in_turn)] == 0
            if min(between.sum(), in_turn.sum()) > _LEAST_FRAMES:
                leaks_db.append(10 * np.log10(errors[between].mean() / images[in_turn].mean() + 1e-6))
        heard = sums[:, 2] > _LEAST_FRAMES
        if heard.any():
            gains_db.append(np.mean(10 * np.log10(sums[heard, 0] / sums[heard, 1] / best_snr[heard])))
    turns = counts["turns"] + 1
    shares = counts["passthrough"] / turns, counts["switches"] / (turns * SLOT_S / 60)
    return Score(float(np.mean(gains_db)), counts["misses"], counts["checked"], *shares, float(np.median(leaks_db)))


def _guarded(frames: list[Frame], caution: float, counts: Counter[str]) -> list[NDArray[Any]]:
    """Each frame's option, its error, its image's energy, and whether it is in a turn and scored."""
    policy, rows = Policy(caution), np.arange(len(frames))
    options = np.array([policy.choose(frame.outlook, frame.active, frame.energy) for frame in frames])
    errors, margins_db, in_turn, scored, checked = (np.array(column) for column in [*zip(*frames, strict=True)][3:])
    counts.update(checked=int(checked.sum()), misses=int(np.sum(checked & (margins_db[rows, options] < -1))))
    return [options, errors[rows, options], errors[:, SILENCE], in_turn, scored]
