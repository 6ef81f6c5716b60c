"""A stretch of one head's life: talkers are discovered late, channels come and go, clocks drift, blocks are lost."""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from micmesh.dsp.mwf.band import Span
from micmesh.dsp.mwf.filter import HIGH
from micmesh.dsp.mwf.observation import power_of
from micmesh.dsp.primitives.stft import BINS, WINDOW, analyse
from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Floats
from micmesh.dsp.tracking.track import REFRESH_SLOTS
from micmesh.lab.training.filter.losses import Truth
from micmesh.lab.training.filter.material import Material
from micmesh.lab.training.filter.pupil import Pupil

Seat = tuple[int, int]  # (talker, member)

_SHORTEST, _LONGEST = 250, 1000  # in frames
_SLOTS_PER_AIM = 48
_HIGH_BINS = 320  # to save time, an episode filters only this much of the high band


def episode(material: Material, weights: Floats, random: Generator) -> Iterator[Pupil]:
    """Yields the pupil after each frame, with that frame's gradient in it."""
    talkers, members, _ = material.signals.shape
    slots = material.in_turn.shape[1]
    found_at = _discoveries(material.in_turn, random)
    if found_at.min() > slots - _SHORTEST:
        return
    head = int(
        random.choice(np.flatnonzero(found_at <= slots - _SHORTEST)) if random.random() < 0.7 else found_at.argmin()
    )
    pupil, wants_all = Pupil(weights, _high_slice(random)), random.random() < 0.5
    most_channels, depth = random.choice([4, 12, 16, 16, 20, 24, 24]), min(members, random.choice([2, 3, 4, 4]))
    signed = random.random(talkers) < random.choice([0, 0.7, 1], p=[0.08, 0.12, 0.8])  # whose signatures get through
    loss = random.choice([0, 0.003, 0.03])
    gains = 10 ** random.normal(0, 0.06, (talkers, members, 1)) * np.ones(BINS, np.complex64)
    drift = random.normal(0, random.choice([0, 1e-7, 4e-7]), (talkers, members, 1))
    gains, turn = gains.astype("c8"), np.exp(2j * np.pi * np.arange(BINS) * BLOCK / WINDOW * drift).astype("c8")

    known: list[int] = []
    seats: list[Seat] = []
    energy, unrepaired = np.zeros(talkers, np.float32), np.zeros((talkers, members), bool)
    for slot in range(found_at[head], min(slots, found_at[head] + random.integers(_SHORTEST, _LONGEST))):
        now_known = list(dict.fromkeys([*known, *np.flatnonzero(found_at <= slot).tolist()]))
        if rearranging := now_known != known or random.random() < 0.004:
            now_seats = _seats(head, now_known, depth)[: max(most_channels, len(now_known) + 1)]
            if now_known == known:
                now_seats.pop(random.integers(len(known), len(now_seats)))
            pupil.rearrange(
                _former(now_known, known), _former(now_seats, seats), [now_seats.index((t, 0)) for t in now_known]
            )
            known, seats = now_known, now_seats
            rows, order = tuple(np.transpose(seats)), list(dict.fromkeys([*known, *range(talkers)]))
        if rearranging or slot % _SLOTS_PER_AIM == 0:
            paths = material.paths[slot // REFRESH_SLOTS, known][:, *rows]
            pupil.aim(paths[..., 0], paths[..., 1] * signed[known, None])
        lost = random.random((talkers, members)) < (0.5 if random.random() < loss / 3 else loss)
        lost[head, 0] = False
        present, unrepaired = ~(lost | unrepaired)[rows], lost & (random.random() < 0.4)
        gains *= turn
        window = slice((slot - 1) * BLOCK, (slot + 1) * BLOCK)
        spectra = analyse(material.signals[..., window][rows]) * gains[rows] * present[:, None]
        voices = analyse(material.voices[:, window]) * gains[:, 0]
        pupil.separate(spectra, present, [*range(len(known))] if wants_all else [known.index(head)])
        pupil.correct(Truth(voices[order], material.usual_power[order], energy[order]))
        energy = power_of(voices).sum(1)
        yield pupil


def _discoveries(in_turn: NDArray[np.bool_], random: Generator) -> NDArray[np.intp]:
    """The slot from which each talker is known: some from the start, the others after a few seconds of speech."""
    talkers, slots = in_turn.shape
    start = 1 if random.random() < 0.3 else int(random.integers(1, slots - _SHORTEST))
    noticed = in_turn[:, start:].cumsum(1) * SLOT_S > random.uniform(0.7, 4.5, (talkers, 1))
    found_at = np.where(noticed.any(1), start + noticed.argmax(1), slots)
    if start > 1:
        found_at[random.random(talkers) < random.uniform(0, 1.3)] = start
    return np.asarray(found_at)


def _high_slice(random: Generator) -> Span:
    """Often at either end, so that the bins there get their share."""
    bins = HIGH.bins
    start = int(np.clip(random.integers(bins.start - 160, bins.stop - 160), bins.start, bins.stop - _HIGH_BINS))
    return HIGH._replace(bins=range(start, start + _HIGH_BINS))


def _seats(head: int, known: Sequence[int], depth: int) -> list[Seat]:
    """In a head's order of need: every reference, its own group, then the other groups a rank at a time."""
    by_rank = [(talker, member) for member in range(depth) for talker in known]
    return sorted(by_rank, key=lambda seat: (seat[1] > 0, seat[0] != head))


def _former(now: Sequence[object], before: Sequence[object]) -> list[int | None]:
    return [before.index(thing) if thing in before else None for thing in now]
