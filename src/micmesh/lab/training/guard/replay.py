"""Plays recorded rooms to the guard's choice, and scores the streams by the checker's rules, a frame at a time.

Nameless streams, coding and the gateway's splices are left out.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from micmesh.dsp.guard.choice import IN_TURN, LEDGER, Outlooks, Prices, are_spent, choose
from micmesh.dsp.guard.view import Field
from micmesh.dsp.mwf.network import PASSTHROUGH, SILENCE
from micmesh.dsp.primitives.units import SLOT_S, Floats
from micmesh.dsp.purse import EMPTY
from micmesh.lab.check.signals import Indices, Mask
from micmesh.lab.check.sound import LEAST_SHARE
from micmesh.lab.training.guard.cases import Case, RoomCases, shares
from micmesh.lab.training.guard.lives import Lives, parts_of

_LEAST_FRAMES = round(5 / SLOT_S)  # behind a talker's figure; as many of their first frames are left out of the gain
_DOUBLE_FRAMES = round(2 / SLOT_S)
_TAIL_FRAMES = 9  # after a turn, which do not count as leak
_LEAST_SNR_DB, _LEAST_LEAK_DB = -10.0, -90.0


class Score(NamedTuple):
    """Of one room. A figure with too little behind it is NaN."""

    misses: int
    checked: int
    gain_db: float
    leak_db: float
    ghosts: int
    degraded: int
    spoken: int  # frames in their talker's turns


@dataclass
class Played:
    """A stream as its client would have got it. Sums are by frame, or by talker and frame."""

    case: Case
    options: Indices
    is_degraded: Mask
    energy: Floats
    product: Floats
    image: Floats
    talker: int | None
    is_checked: Mask
    is_missed: Mask


class Replay:
    """`chances` has, for each case of each room, the net's for each frame that was made."""

    def __init__(self, rooms: Sequence[RoomCases], chances: Sequence[Sequence[Floats]]) -> None:
        self.rooms = rooms
        cases = [case for room in rooms for case in room.cases]
        self._chances = [its for of_room in chances for its in of_room]
        self._is_active = _side_by_side([case.told.sounds[:, Field.ACTIVE] > 0.5 for case in cases])
        self._outlooks = Outlooks(
            _side_by_side(self._chances),
            _side_by_side([case.told.log_errors for case in cases]),
            _side_by_side([case.told.sounds[:, Field.IS_JUDGED] > 0 for case in cases]),
            _side_by_side([case.told.levels for case in cases], blank=1),
            _side_by_side([case.told.is_waiting for case in cases]),
        )

    def play(self, prices: Prices) -> list[list[Played]]:
        """Returns the streams of each room. A case that was spent has several."""
        ledgers, lives = np.zeros(len(self._chances), LEDGER), Lives(len(self._chances))
        options = []
        for is_active, *frame in zip(self._is_active, *self._outlooks, strict=True):
            options.append(choose(Outlooks(*frame), ledgers, prices))
            ledgers[lives.step(are_spent(ledgers, prices), is_active)] = 0
        choices = zip(np.transpose(options), self._outlooks.chances[..., IN_TURN].T, lives.changes, strict=True)
        rooms: list[list[Played]] = []
        for room in self.rooms:
            rooms.append([])
            for case, (chosen, turns, changes) in zip(room.cases, choices, strict=False):
                for life in parts_of(case, changes, room):
                    parts = _as_its_purse_allows(life, chosen, turns)
                    rooms[-1] += [_played(part, chosen, turns < prices.unlikely_turn) for part in parts]
        return rooms

    def score(self, prices: Prices) -> list[Score]:
        return [score(room, streams) for room, streams in zip(self.rooms, self.play(prices), strict=True)]


def score(room: RoomCases, streams: Sequence[Played]) -> Score:
    ghosts = sum(stream.talker is None for stream in streams)
    gains_db, leaks_db, degraded, spoken = [], [], 0, 0
    for talker, in_turn in enumerate(room.in_turn):
        theirs = [stream for stream in streams if stream.talker == talker]
        (product, energy, image, late_or_not), is_carried, doubles = _carried(talker, theirs, in_turn)
        ghosts += doubles
        image[~is_carried] = room.best_mic_images[talker, ~is_carried]
        is_scored = in_turn & (in_turn.cumsum() > _LEAST_FRAMES)
        if is_scored.sum() >= _LEAST_FRAMES:
            snr_db = _snr_db(product @ is_scored, energy @ is_scored, image @ is_scored)
            gains_db.append(snr_db - max(room.best_mic_snr_db[talker], _LEAST_SNR_DB))
        is_recent = np.convolve(in_turn, np.ones(_TAIL_FRAMES))[: len(in_turn)] > 0
        others, own = room.in_turn.any(axis=0) & ~is_recent & is_carried, in_turn & is_carried
        if min(others.sum(), own.sum()) >= _LEAST_FRAMES:
            leak = late_or_not[others].mean() / late_or_not[own].mean()
            leaks_db.append(max(10 * np.log10(leak + 1e-20), _LEAST_LEAK_DB))
        for stream in theirs:
            is_speech = in_turn & stream.case.is_live & ~stream.case.is_backfill
            spoken, degraded = spoken + int(is_speech.sum()), degraded + int(stream.is_degraded[is_speech].sum())
    misses = sum(int(stream.is_missed.sum()) for stream in streams)
    checked = sum(int(stream.is_checked.sum()) for stream in streams)
    gain_db, leak_db = (float(np.mean(figures or [np.nan])) for figures in (gains_db, leaks_db))
    return Score(misses, checked, gain_db, leak_db, ghosts, degraded, spoken)


def summary(scores: Sequence[Score]) -> str:
    """Returns one line about all those rooms."""
    misses, checked, gains_db, leaks_db, ghosts, degraded, spoken = np.array(scores).T
    return (
        f"{len(scores)} rooms: misses {misses.sum():.0f} (1 in {checked.sum() / max(misses.sum(), 1):.0f}, "
        f"worst room {misses.max():.0f}), gain {np.nanmedian(gains_db):.2f} dB (mean {np.nanmean(gains_db):.2f}), "
        f"leak {np.nanmedian(leaks_db):.1f} dB, ghosts {ghosts.sum():.0f}, degraded {degraded.sum() / spoken.sum():.1%}"
    )


def _side_by_side(columns: Sequence[NDArray[Any]], blank: float = 0) -> NDArray[Any]:
    """Returns (frame, case, ...), with `blank` after each case's last frame."""
    table = np.full((max(map(len, columns)), len(columns), *columns[0].shape[1:]), blank, columns[0].dtype)
    for index, column in enumerate(columns):
        table[: len(column), index] = column
    return table


def _as_its_purse_allows(case: Case, chosen: Indices, turns: Floats) -> Iterator[Case]:
    """Yields the case once for each run of frames that a gateway would publish. First words count as its person's."""
    frames, count = np.arange(len(case.is_live)), len(case.made)
    options, chances = np.full(len(frames), SILENCE), np.zeros(len(frames))
    options[case.made], chances[case.made] = chosen[:count], turns[:count]
    options[case.is_forced], chances[case.is_backfill] = PASSTHROUGH, 1
    purse, is_published = EMPTY, np.zeros(len(frames), bool)
    for frame in np.flatnonzero(case.is_live):
        purse = purse.after(float(case.options.energy[options[frame], frame]), float(chances[frame]))
        is_published[frame] = not purse.is_shut
    runs = np.cumsum(case.is_live & ~is_published)
    for run in np.unique(runs[is_published]):
        yield replace(case, is_live=is_published & (runs == run))


def _played(case: Case, chosen: Indices, is_unlikely: Mask) -> Played:
    frames, count = np.arange(len(case.is_live)), len(case.made)
    options, is_marked = np.full(len(frames), SILENCE), np.zeros(len(frames), bool)
    options[case.made] = chosen[:count]
    is_marked[case.made] = is_unlikely[:count] | (case.told.sounds[:, Field.HAS_REFERENCE] == 0)
    options[case.is_forced] = PASSTHROUGH
    options[~case.is_live] = SILENCE
    is_degraded = case.is_forced | (is_marked & (options == PASSTHROUGH))
    energy, product = case.options.energy[options, frames], case.options.product[options, :, frames].T
    image = case.options.image[options, :, frames].T * case.is_live
    owners = []
    for is_counted in case.is_live, options != SILENCE:  # it answers for its talker by both readings
        explained = shares(product @ is_counted, image @ is_counted, energy @ is_counted)
        owners.append(int(explained.argmax()) if explained.max() >= LEAST_SHARE else None)
    answers_for = [owner for owner in owners if owner is not None]
    is_checked = case.is_checked[answers_for].any(axis=0) & case.is_live & ~is_degraded
    is_missed = case.misses[options, :, frames][:, answers_for].any(axis=1) & is_checked
    return Played(case, options, is_degraded, energy, product, image, owners[0], is_checked, is_missed)


def _carried(talker: int, streams: Sequence[Played], in_turn: Mask) -> tuple[Floats, Mask, int]:
    """Returns four sums of the talker's better stream in each frame, where there is one, and how many were doubles.

    The sums are the product and the energy of what came on time, the image's energy, and all the stream's energy.
    """
    best, is_carried, doubles = np.zeros((4, len(in_turn))), np.zeros(len(in_turn), bool), 0
    for stream in streams:
        on_time = ~stream.case.is_late
        sums = np.array(
            [stream.product[talker] * on_time, stream.energy * on_time, stream.image[talker], stream.energy]
        )
        is_shared = stream.case.is_live & is_carried
        doubles += int(is_shared.sum() > _DOUBLE_FRAMES)
        is_better = _snr_db(*sums[:3] @ (is_shared & in_turn)) > _snr_db(*best[:3] @ (is_shared & in_turn))
        best = np.where(stream.case.is_live & (is_better | ~is_shared), sums, best)
        is_carried |= stream.case.is_live
    return best, is_carried, doubles


def _snr_db(product: float, energy: float, image: float) -> float:
    """Returns the scale-invariant SNR."""
    explained = product**2 / (image + 1e-20)
    return max(float(10 * np.log10((explained + 1e-20) / (max(energy - explained, 0) + 1e-19))), _LEAST_SNR_DB)
