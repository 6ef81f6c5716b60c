"""The promises that need the truth: time, lateness, single microphones, lost frames and the 1 dB promise."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise

import numpy as np

from audit.damage import witnesses
from audit.placing import Placed
from audit.privacy import Orders
from audit.record import Breach, Record
from audit.truth import RATE_HZ, Truth, decibels, energy

DEADLINE_S = 0.25
_LATEST_UNMARKED_S = 0.35
_SOUND_M_S = 343
# The documents give no tolerances, so these are the audit's own.
_SEAM_S = 0.001  # the largest jump that still counts as continuous
_STAMP_S = 0.010  # how wrong `captured_at` may be
_DELIVERY_S = 0.100  # from `emitted_at` to the first of the clients, on a busy machine
_MATCH_DB = 10  # a node's signal against that node's recording
_SLEWS = (-1e-3, -5e-4, 0, 5e-4, 1e-3)  # at which a node that has just booted may be steering its clock
_WITHIN_A_SEAM = range(-12, 13, 4)  # samples from where its neighbours put a frame; `match_db` tries 2 to either side


def check_continuity(stream: list[Placed], truth: Truth) -> Iterator[Breach]:
    for before, after in pairwise(placed for placed in stream if placed.sure):
        between = (after.frame.seq - before.frame.seq) * before.frame.samples
        jump_s = (after.start - before.start - between) / RATE_HZ
        apart_m = np.linalg.norm(truth.places_m[after.frame.reference] - truth.places_m[before.frame.reference])
        if abs(jump_s) > _SEAM_S + apart_m / _SOUND_M_S + 2e-4 * between / RATE_HZ:
            yield Breach("order_jump", f"{_at(after)} jumps by {jump_s * 1e3:.1f} ms since seq {before.frame.seq}")


def check_times(stream: list[Placed], record: Record, first_got_at: dict[str, float]) -> Iterator[Breach]:
    for placed in stream:
        frame, true_at = placed.frame, record.started_at + placed.start / RATE_HZ
        emitted_s, got_s = frame.emitted_at - true_at, first_got_at[str(frame)] - true_at
        ages = f"{_at(placed)}: emitted at age {emitted_s * 1e3:.1f} ms, first got at {got_s * 1e3:.1f} ms"
        if placed.sure and abs(frame.captured_at - true_at) > _STAMP_S:
            yield Breach(
                "labels_captured_at", f"{_at(placed)} is stamped {(frame.captured_at - true_at) * 1e3:+.1f} ms off"
            )
        if emitted_s > got_s + 0.001:
            yield Breach("order_emitted_at", ages)
        marked = frame.degraded or frame.late
        if not frame.degraded and emitted_s > DEADLINE_S:
            yield Breach("order_late", ages)
        elif not marked and max(DEADLINE_S, emitted_s + _DELIVERY_S) < got_s <= _LATEST_UNMARKED_S:
            yield Breach("order_emitted_at", ages)


def check_marks(stream: list[Placed], record: Record) -> Iterator[Breach]:
    """`late` is decided for each client, so each client's own arrivals are held against it."""
    true_at = {(p.frame.stream, p.frame.seq): record.started_at + p.start / RATE_HZ for p in stream}
    for reading in record.live:
        for frame in reading.frames:
            if (at := true_at.get((frame.stream, frame.seq))) is not None:
                age_s = frame.received_at - at
                got = f"{reading.name} got {frame}, of {at - record.started_at:.2f} s, at age {age_s * 1e3:.0f} ms"
                if not frame.late and age_s > _LATEST_UNMARKED_S:
                    yield Breach("labels_late" if frame.degraded else "order_unmarked", f"{got}, not marked late")
                elif frame.late and age_s < DEADLINE_S - 2 * _STAMP_S:
                    yield Breach("labels_late", f"{got}, marked late")


def check_single_microphones(stream: list[Placed], truth: Truth) -> Iterator[Breach]:
    for placed in stream:
        frame = placed.frame
        plain = len(frame.contributors) == 1 and (frame.degraded or any(frame.pcm))
        if not plain or not _in_the_run(placed, truth) or placed.match_db(truth) >= _MATCH_DB:
            continue
        places = [placed] if placed.sure else [replace(placed, start=placed.start + it) for it in _WITHIN_A_SEAM]
        if (match_db := max(it.match_db(truth, stretch) for it in places for stretch in _SLEWS)) < _MATCH_DB:
            promise = "order_degraded" if frame.degraded else "labels_single_node"
            yield Breach(promise, f"{_at(placed)} matches node {frame.reference} by {match_db:.1f} dB")


def check_lost(stream: list[Placed], record: Record, truth: Truth, orders: Orders) -> Iterator[Breach]:
    for placed in stream:
        if placed.frame.lost and _in_the_run(placed, truth) and not orders.nodes_may_lack(placed.frame):
            true_at = record.started_at + placed.start / RATE_HZ
            if living := witnesses(record, len(truth.mics), true_at, placed.frame.emitted_at):
                yield Breach("order_lost", f"{_at(placed)} is lost, though {len(living)} nodes lived through it")


def margins_db(stream: list[Placed], talker: int, truth: Truth) -> Iterator[tuple[Placed, float]]:
    """For each frame that the 1 dB promise covers, its SNR over that of its best contributing microphone."""
    turns = truth.in_turn[talker]
    mean_power = [float(np.mean(image[turns] ** 2)) for image in truth.images[talker]]
    for placed in stream:
        frame = placed.frame
        if frame.degraded or not _in_the_run(placed, truth) or not turns[placed.span][frame.samples // 2]:
            continue
        image = placed.sample(truth.images[talker, frame.reference])
        if energy(image) / len(image) >= mean_power[frame.reference] / 100:
            best_db = max(truth.mic_snr_db(talker, node, placed.span) for node in frame.contributors)
            yield placed, decibels(energy(image) / energy(placed.sound - image)) - best_db


def check_never_worse(margins: list[tuple[Placed, float]]) -> Iterator[Breach]:
    for placed, margin_db in margins:
        if margin_db < -1:
            made = f"{len(placed.frame.contributors)} nodes" + ("" if any(placed.frame.pcm) else ", muted")
            yield Breach("never_worse", f"{_at(placed)} ({made}) is {-margin_db:.1f} dB below its best microphone")


def _in_the_run(placed: Placed, truth: Truth) -> bool:
    return placed.start >= 0 and placed.span.stop <= truth.mics.shape[1]


def _at(placed: Placed) -> str:
    return f"{placed.frame} at {placed.start / RATE_HZ:.2f} s"
