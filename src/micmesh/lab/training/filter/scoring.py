"""Scores any risk head and any setting of the guard on recorded streams, without running the filter again."""

import pickle
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.mwf.estimate import Outlook
from micmesh.dsp.mwf.network import FILTERED, PASSTHROUGH, SILENCE, Network
from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.lab.check.signals import Indices, Mask
from micmesh.lab.training.filter.solo import SoloGuard

_LEAST_FRAMES = 78  # 5 s, behind a figure
_TAIL_FRAMES = 9  # after a turn, which do not count as leak


class Recorded(NamedTuple):
    """One stream that has a talker. Arrays have a row for each frame whose reference reached its head."""

    talker: int
    best_snr: float  # of the room's best microphone for that talker
    slots: Indices
    is_filtered: Mask
    evidence: NDArray[np.float16]  # zeros where the frame was not filtered
    active: Floats
    energy: Floats  # the reference's, over the talker's usual energy there
    heard: Floats  # the reference's energy
    errors: Floats  # (frame, option)
    margins_db: Floats  # (frame, option), over the best microphone that the option names
    in_turn: Mask
    is_scored: Mask
    is_checked: Mask


class Score(NamedTuple):
    """Only frames that had a stream count, so this leaves out what the tracker and the radio lose."""

    gain_db: float
    filtered_misses: int
    silent_misses: int
    checked: int
    passthrough_share: float
    switches_per_min: float
    leak_db: float


def save_room(file: Path, streams: list[Recorded]) -> None:
    file.with_suffix(".part").write_bytes(pickle.dumps([tuple(stream) for stream in streams]))
    file.with_suffix(".part").rename(file)


def load_room(file: Path) -> list[Recorded]:
    return [Recorded(*stream) for stream in pickle.loads(file.read_bytes())]


def table(rooms: Sequence[Sequence[Recorded]], weights: Mapping[str, Floats], cautions: Sequence[float]) -> str:
    """A row for each caution."""
    judged = [[*zip(room, outlooks(room, weights), strict=True)] for room in rooms]
    lines = [" ".join(f"{name:>17}" for name in ("caution", *Score._fields))]
    for caution in cautions:
        found = score([[(stream, choices(stream, each, caution)) for stream, each in room] for room in judged])
        lines.append(" ".join(f"{round(figure, 2):17g}" for figure in (caution, *found)))
    return "\n".join(lines)


def outlooks(streams: Sequence[Recorded], weights: Mapping[str, Floats]) -> list[list[Outlook | None]]:
    """What that risk head makes of each frame."""
    network, found = Network(weights), [list[Outlook | None]() for _ in streams]
    network.rearrange([None] * len(streams))
    for row in range(max((len(stream.slots) for stream in streams), default=0)):
        evidence = np.array([stream.evidence[min(row, len(stream.slots) - 1)] for stream in streams], np.float32)
        for stream, outputs, each in zip(streams, network.judge(evidence), found, strict=True):
            if row < len(stream.slots):
                each.append(Outlook.read(outputs) if stream.is_filtered[row] else None)
    return found


def choices(stream: Recorded, outlooks: Sequence[Outlook | None], caution: float) -> Indices:
    frames = outlooks, stream.active.tolist(), stream.energy.tolist()
    return np.array([verdict.option for verdict in map(SoloGuard(caution).verdict, *frames)])


def score(rooms: Sequence[Sequence[tuple[Recorded, Indices]]]) -> Score:
    """Each room is its streams, with the option that was chosen for each frame."""
    counts, leaks_db = Counter[str](), []
    for stream, options in (each for room in rooms for each in room):
        rows, in_turn = np.arange(len(options)), stream.in_turn
        missed = stream.is_checked & (stream.margins_db[rows, options] < -1)
        counts.update(filtered=int(missed[options == FILTERED].sum()), silent=int(missed[options == SILENCE].sum()))
        counts.update(checked=int(stream.is_checked.sum()), plain=int(in_turn[options == PASSTHROUGH].sum()))
        counts.update(turns=int(in_turn.sum()), switches=int(in_turn[1:][np.diff(options) != 0].sum()))
        between = np.convolve(in_turn, np.ones(_TAIL_FRAMES))[: len(in_turn)] == 0
        if min(between.sum(), in_turn.sum()) > _LEAST_FRAMES:
            leak = stream.errors[rows, options][between].mean() / stream.errors[in_turn, SILENCE].mean()
            leaks_db.append(10 * np.log10(leak + 1e-6))
    gains_db = [np.mean(each) for room in rooms if (each := _gains_db(room))]
    turns = counts["turns"] + 1
    misses = counts["filtered"], counts["silent"], counts["checked"]
    shares = counts["plain"] / turns, counts["switches"] / (turns * SLOT_S / 60)
    return Score(float(np.mean(gains_db)), *misses, *shares, float(np.mean(leaks_db)))


def _gains_db(room: Sequence[tuple[Recorded, Indices]]) -> list[float]:
    """For each talker. Where a talker has two streams at once, the better one counts."""
    frames: defaultdict[tuple[int, float], dict[int, tuple[float, float]]] = defaultdict(dict)
    for stream, options in room:
        best = frames[stream.talker, stream.best_snr]
        for row in np.flatnonzero(stream.is_scored):
            slot, (image, error) = int(stream.slots[row]), stream.errors[row, [SILENCE, options[row]]]
            if slot not in best or error / image < best[slot][1] / best[slot][0]:
                best[slot] = image, error
    sums = [(snr, *np.sum([*each.values()], 0)) for (_, snr), each in frames.items() if len(each) > _LEAST_FRAMES]
    return [float(10 * np.log10(image / error / best_snr)) for best_snr, image, error in sums]
