"""How well each talker was served, against the room's best single microphone for that talker.

The measure is the scale-invariant SNR (Le Roux et al. 2019) of a signal y against the image s: e / (|y|^2 - e), where
e = <y, s>^2 / |s|^2. So three sums for each 16 ms cell of true time give it over any span. Arrays are (cell).
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.common import RATE_HZ, Floats, Samples
from micmesh.lab.check.run import Fault
from micmesh.lab.check.signals import Indices, Mask, decibels, in_band
from micmesh.lab.check.sound import CELL, CELL_SUMS, Sound, cell_count
from micmesh.lab.check.truth import Truth

LEAST_DATA_S = 5.0
CELL_S = CELL / RATE_HZ
_FLOOR_DB = -10.0
_UNSCORED_START_S, _UNSCORED_END_S = 5.0, 1.0
# The nodes that are best over all turns are tried over the scored ones, where one knock can change their order.
_LEAST_CONTENDERS, _MOST_CONTENDERS, _CONTENDS_WITHIN_DB = 3, 8, 3.0
_MOMENT_S, _LEAST_IN_MOMENT_S = 4.0, 2.0
_LONGEST_DOUBLE_S = 2.0
_LEAK_AFTER_S = 0.5
_LEAST_LEAK_DB = -90.0
_AFTER_FAULT_S = (2.0, 7.0)
_ENDS_OF_A_LONG_RUN_S = 600.0
_FIRST_WORD_WINDOW_S, _FIRST_WORD_WITHIN_DB = 1.0, 3.0
_MIC_SUMS = np.dtype([(name, "f4") for name in ("product", "delivered", "image")])


class Microphone(NamedTuple):
    node: int
    mic: int
    cells: NDArray[np.void]


class Moment(NamedTuple):
    at_s: float
    for_s: float
    gain_db: float


@dataclass(frozen=True)
class Comparison:
    """A stream and the best microphone over the same moments. Adding two pools them."""

    seconds: float
    sums: Floats  # rows for the stream and the microphone: product with the image, energy, the image's energy

    def __add__(self, other: "Comparison") -> "Comparison":
        return Comparison(self.seconds + other.seconds, self.sums + other.sums)

    @property
    def snrs_db(self) -> Floats:
        return np.maximum(_si_snr_db(*self.sums.T), _FLOOR_DB)

    @property
    def gain_db(self) -> float | None:
        return float(self.snrs_db[0] - self.snrs_db[1]) if self.seconds >= LEAST_DATA_S else None


@dataclass(frozen=True)
class Talker:
    number: int
    turns_s: float
    best_mic: int
    streams: list[str]  # in the order in which they carried the talker; one may come again
    doubles: list[str]
    spans: dict[str, Comparison]  # all, solo, overlap, after_fault, first_ten_minutes, last_ten_minutes
    leak_db: float | None
    first_word_s: float
    first_word_however_late_s: float  # backfill and other late audio count as carried
    worst_moment: Moment | None


def _si_snr_db(product: Floats, energy: Floats, image: Floats) -> Floats:
    explained = product**2 / (image + 1e-20)
    return np.where(explained > 0, decibels(explained, energy - explained), -np.inf)


def _totals(cells: NDArray[np.void], where: Mask) -> Floats:
    return np.array([cells[name][where].sum(dtype=float) for name in ("product", "delivered", "image")])


def score_talker(talker: int, sounds: list[Sound], best_mic: Microphone, truth: Truth, faults: list[Fault]) -> Talker:
    """`sounds` are the streams that belong to this talker."""
    middles = cell_middles(truth)
    times_s = middles / RATE_HZ
    in_turn, scored = _turn_cells(truth, talker)
    others = np.zeros(len(middles), bool)
    for other in set(range(len(truth.turns))) - {talker}:
        others |= truth.in_turn(other, middles)
    mic = best_mic.cells
    carriers, cells, doubles = _merge(sounds, in_turn)
    missing = cells["samples"] < CELL / 2  # a drifting clock leaves a cell a sample short with nothing missing
    cells["image"][missing] += (1 - cells["samples"][missing] / CELL) * mic["image"][missing]

    after_fault = np.zeros(len(middles), bool)
    for fault in faults:
        if fault.target == "head" and fault.stops_process and any(s.stream.id == fault.stream for s in sounds):
            after_fault |= (times_s >= fault.at_s + _AFTER_FAULT_S[0]) & (times_s < fault.at_s + _AFTER_FAULT_S[1])
    long_run = truth.duration_s >= 2 * _ENDS_OF_A_LONG_RUN_S
    spans = {
        "all": scored,
        "solo": scored & ~others,
        "overlap": scored & others,
        "after_fault": scored & others & after_fault,
        "first_ten_minutes": scored & long_run & (times_s < _ENDS_OF_A_LONG_RUN_S),
        "last_ten_minutes": scored & long_run & (times_s >= truth.duration_s - _ENDS_OF_A_LONG_RUN_S),
    }
    carried = carriers[in_turn & (carriers >= 0)]
    only_others = others & ~truth.in_turn(talker, middles, _LEAK_AFTER_S)
    return Talker(
        number=talker,
        turns_s=float(in_turn.sum() * CELL_S),
        best_mic=best_mic.node,
        streams=[sounds[index].stream.id for index in carried[np.diff(carried, prepend=-1) != 0]],
        doubles=doubles,
        spans={
            name: Comparison(float(where.sum() * CELL_S), np.stack([_totals(cells, where), _totals(mic, where)]))
            for name, where in spans.items()
        },
        leak_db=_leak_db(cells["energy"][only_others & (carriers >= 0)], cells["energy"][in_turn & (carriers >= 0)]),
        first_word_s=_first_word_s(cells[in_turn], mic[in_turn]),
        first_word_however_late_s=_first_word_s(_however_late(cells[in_turn]), mic[in_turn]),
        worst_moment=_worst_moment(cells, mic, scored),
    )


def best_microphone(truth: Truth, talker: int) -> Microphone:
    assert truth.scene is not None
    snrs_db = np.nan_to_num(truth.scene.mic_snr_db[talker], nan=-np.inf)
    count = np.clip(np.sum(snrs_db > snrs_db.max() - _CONTENDS_WITHIN_DB), _LEAST_CONTENDERS, _MOST_CONTENDERS)
    contenders = [
        Microphone(node, mic, np.zeros(cell_count(truth), _MIC_SUMS))
        for node in np.argsort(-snrs_db)[:count].tolist()
        for mic in range(truth.room.mics_per_node)
    ]
    for start, stop in truth.turn_spans(talker):
        span = slice(start // CELL, min(stop // CELL + 1, cell_count(truth)))
        for node, mic, cells in contenders if span.start < span.stop else ():
            both = truth.image_and_noise(talker, node, span.start * CELL, span.stop * CELL, mic)
            image, noise = both.reshape(2, -1, CELL)
            cells["product"][span] = ((image + noise) * image).sum(axis=1)
            cells["delivered"][span] = np.square(image + noise).sum(axis=1)
            cells["image"][span] = np.square(image).sum(axis=1)
    in_turn, scored = _turn_cells(truth, talker)
    return max(contenders, key=lambda mic: float(_si_snr_db(*_totals(mic.cells, scored if scored.any() else in_turn))))


def compare_in_step(truth: Truth, talker: int, reference: int, audio: Samples) -> Comparison:
    """Scores audio that is on the room's true clock and all on time, as a method run offline gives it."""
    _, scored = _turn_cells(truth, talker)
    count = len(scored) * CELL
    heard = in_band(np.stack([audio[:count], truth.image(talker)(reference, 0, count)]))
    audio, image = heard.reshape(2, -1, CELL)[:, scored].reshape(2, -1).astype(float)
    sums = [[audio @ image, audio @ audio, image @ image], _totals(best_microphone(truth, talker).cells, scored)]
    return Comparison(float(scored.sum() * CELL_S), np.array(sums))


def counted_streams(sounds: list[Sound], truth: Truth, talker: int) -> Indices:
    """For each cell, which of the talker's streams `gain_db` counts, or -1."""
    return _merge(sounds, _turn_cells(truth, talker)[0])[0]


def learning_curve_db(sounds: list[Sound], best_mic: Microphone, truth: Truth, talker: int, step_s: float) -> Floats:
    """The gain in each `step_s` of the talker's turns, from their first word on."""
    in_turn, _ = _turn_cells(truth, talker)
    both = _merge(sounds, in_turn)[1][in_turn], best_mic.cells[in_turn]
    ours, theirs = (np.maximum(_sliding_snr_db(each, step_s)[:: round(step_s / CELL_S)], _FLOOR_DB) for each in both)
    return np.asarray(ours - theirs)


def cell_middles(truth: Truth) -> Floats:
    return (np.arange(cell_count(truth)) + 0.5) * CELL


def _turn_cells(truth: Truth, talker: int) -> tuple[Mask, Mask]:
    """The cells in the talker's turns, and those of them that are scored."""
    middles = cell_middles(truth)
    in_turn = truth.in_turn(talker, middles)
    begun = np.cumsum(in_turn) * CELL_S > _UNSCORED_START_S
    return in_turn, in_turn & begun & (middles / RATE_HZ < truth.duration_s - _UNSCORED_END_S)


def _merge(sounds: list[Sound], in_turn: Mask) -> tuple[Indices, NDArray[np.void], list[str]]:
    """Which stream carries each cell (-1 for none), those cells, and the streams that doubled a better one.

    Of two streams at once, the one that is better over all the time that they share counts.
    """
    carriers, cells, doubles = np.full(len(in_turn), -1), np.zeros(len(in_turn), CELL_SUMS), []
    for index, sound in enumerate(sounds):
        span = slice(sound.first_cell, sound.first_cell + len(sound.cells))
        held, holders = cells[span], carriers[span]
        taken = sound.cells["samples"] > 0
        for rival in np.unique(holders[taken & (holders >= 0)]):
            shared = taken & (holders == rival)
            judged = shared & in_turn[span]
            wins = _si_snr_db(*_totals(sound.cells, judged)) > _si_snr_db(*_totals(held, judged))
            if shared.sum() * CELL_S > _LONGEST_DOUBLE_S:
                doubles.append((sounds[rival] if wins else sound).stream.id)
            if not wins:
                taken &= ~shared
        held[taken], holders[taken] = sound.cells[taken], index
    return carriers, cells, doubles


def _leak_db(while_others_talk: Floats, in_turn: Floats) -> float | None:
    if min(len(while_others_talk), len(in_turn)) * CELL_S < LEAST_DATA_S:
        return None
    return max(float(decibels(while_others_talk.mean(dtype=float), in_turn.mean(dtype=float))), _LEAST_LEAK_DB)


def _however_late(cells: NDArray[np.void]) -> NDArray[np.void]:
    everything = cells.copy()
    everything["product"], everything["delivered"] = cells["all_product"], cells["energy"]
    return everything


def _sliding(values: NDArray[np.generic], seconds: float) -> Floats:
    """The sum over each stretch of cells of that length."""
    totals, width = np.cumsum(np.append(0.0, values)), round(seconds / CELL_S)
    return np.asarray(totals[width:] - totals[:-width])


def _sliding_snr_db(cells: NDArray[np.void], seconds: float, where: Mask | bool = True) -> Floats:
    return _si_snr_db(*(_sliding(cells[name] * where, seconds) for name in ("product", "delivered", "image")))


def _worst_moment(cells: NDArray[np.void], mic: NDArray[np.void], scored: Mask) -> Moment | None:
    """The few seconds of scored speech in which the stream gained least over the best microphone."""
    if not (starts := np.flatnonzero(_sliding(scored, _MOMENT_S) * CELL_S >= _LEAST_IN_MOMENT_S)).size:
        return None
    ours, theirs = (np.maximum(_sliding_snr_db(each, _MOMENT_S, scored)[starts], _FLOOR_DB) for each in (cells, mic))
    worst = np.argmin(ours - theirs)
    return Moment(float(starts[worst] * CELL_S), _MOMENT_S, float(ours[worst] - theirs[worst]))


def _first_word_s(cells: NDArray[np.void], mic: NDArray[np.void]) -> float:
    """Seconds of turns before the first full second of them that the stream carried well enough; at most, all."""
    ours, theirs = (_sliding_snr_db(each, _FIRST_WORD_WINDOW_S) for each in (cells, mic))
    good = ours >= theirs - _FIRST_WORD_WITHIN_DB
    good &= cells["delivered"][: len(good)] > 0
    return float((good.argmax() if good.any() else len(cells)) * CELL_S)
