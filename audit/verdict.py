"""Holds one room's record against every promise, and measures enough to show that the checks had work to do."""

import math
from dataclasses import dataclass
from itertools import takewhile

import numpy as np

from audit import hearing
from audit.damage import excused
from audit.gain import gain_db
from audit.ledger import check_ledger
from audit.placing import Placed, place, talker_of
from audit.privacy import Orders, check_privacy
from audit.record import Breach, Frame, Record
from audit.takeovers import check_joins, check_takeovers
from audit.tokens import check_tokens
from audit.truth import RATE_HZ, Truth

_RECOVERED_S = 12
_BACKFILL_S = 3
_TELLING_FRAMES = 16  # audible and checked; with fewer, a stream of fallbacks only shows who else was speaking


@dataclass(frozen=True)
class Verdict:
    breaches: list[Breach]
    counts: dict[str, int]
    gains_db: list[float]  # a talker each
    gains_however_late_db: list[float]


def judge(record: Record, truth: Truth) -> Verdict:
    first_got_at: dict[str, float] = {}
    for reading in record.live:
        for frame in reading.frames:
            first_got_at[str(frame)] = min(frame.received_at, first_got_at.get(str(frame), math.inf))

    steady = record.live[0]
    orders = Orders(record)
    taken = excused(record)
    breaches = [
        *check_ledger(record, orders, taken),
        *check_privacy(record, orders),
        *check_tokens(record.token_trials),
    ]
    breaches += [Breach("crashed", str(crash)) for crash in record.crashes]
    streams_of: dict[int | None, list[list[Placed]]] = {talker: [] for talker in (None, *range(len(truth.images)))}
    snr_checked, told, filtered_for = 0, dict[str, int](), dict[str, int]()
    for frames in steady.streams().values():
        stream = place(frames, truth, record.started_at)
        talker = talker_of(stream, truth)
        streams_of[talker].append(stream)
        margins = [] if talker is None else list(hearing.margins_db(stream, talker, truth))
        snr_checked += len(margins)
        if talker is not None and sum(any(placed.frame.pcm) for placed, _ in margins) >= _TELLING_FRAMES:
            told[frames[0].stream] = talker
        if (own := _filtered_talker(stream, truth)) is not None:
            filtered_for[frames[0].stream] = own
        breaches += hearing.check_continuity(stream, truth)
        breaches += hearing.check_times(stream, record, first_got_at)
        breaches += hearing.check_single_microphones(stream, truth)
        breaches += hearing.check_lost(stream, record, truth, orders)
        breaches += hearing.check_marks(stream, record)
        breaches += hearing.check_never_worse(margins)
    breaches += dict.fromkeys([*check_takeovers(record, told), *check_takeovers(record, filtered_for)])
    breaches += check_joins(record, orders, taken, len(truth.mics))
    if not snr_checked:
        breaches.append(Breach("nothing_checked", "no talker got a frame that was not degraded"))

    def is_on_time(placed: Placed) -> bool:
        return placed.frame.received_at - record.started_at - placed.start / RATE_HZ <= hearing.DEADLINE_S

    def gains(late_too: bool) -> list[float]:
        each = (
            gain_db(talker, [[p for p in stream if late_too or is_on_time(p)] for stream in streams], truth)
            for talker, streams in streams_of.items()
            if talker is not None
        )
        return [round(gain, 1) for gain in each if gain is not None]

    everything = [placed for streams in streams_of.values() for stream in streams for placed in stream]
    if record.duration_s and not any(
        is_on_time(p) and not p.frame.degraded and p.start / RATE_HZ > record.duration_s - _RECOVERED_S
        for p in everything
    ):
        breaches.append(Breach("progress", f"no frame of the last {_RECOVERED_S} s was on time and not degraded"))
    talker_by_stream = {stream[0].frame.stream: t for t, streams in streams_of.items() for stream in streams}
    links = {(link["stream"], link["as"]) for link in steady.of("same_talker")}
    linked = [{talker_by_stream.get(stream) for stream in link} - {None} for link in links]
    successors = record.takeovers
    counts = {
        "faults": len(record.faults),
        "connections": sum(len(reading.of("connected")) for reading in record.live),
        "talkers": len(truth.images),
        "streams": len(steady.streams()),
        "ghosts": len(streams_of[None]),
        "frames": len(everything),
        "placed": sum(placed.sure for placed in everything),
        "late": int(np.sum([not is_on_time(placed) for placed in everything])),
        "degraded": sum(frame.degraded for frame in steady.frames),
        "lost": sum(frame.lost for frame in steady.frames),
        "unsaved_live_frames": sum(not orders.may_erase(frame) for frame in taken.values()),
        "takeovers": len(successors),
        "backfill": sum(_backfill(frames) for name, frames in steady.streams().items() if name not in successors),
        "links": len(links),
        "second_links": len(plain := [stream for stream, _, is_takeover in steady.links if not is_takeover])
        - len({*plain}),
        "wrong_links": sum(len(talkers) > 1 for talkers in linked),
        "gaps": sum(len(reading.of("gap")) for reading in record.live),
        "orders": len(orders.given),
        "token_trials": len(record.token_trials),
        "token_frames": sum(len(line.get("captured_at", ())) for line in record.token_trials),
        "snr_checked": snr_checked,
    }
    return Verdict(breaches, counts, gains(late_too=False), gains(late_too=True))


def _filtered_talker(stream: list[Placed], truth: Truth) -> int | None:
    """Whose a stream is by its filtered frames, if they tell. A fallback must carry whoever is speaking."""
    filtered = [placed for placed in stream if not placed.frame.degraded and any(placed.frame.pcm)]
    if len(filtered) < _TELLING_FRAMES or (talker := talker_of(filtered, truth)) is None:
        return None
    return talker if len([*hearing.margins_db(filtered, talker, truth)]) >= _TELLING_FRAMES else None


def _backfill(frames: list[Frame]) -> int:
    """How many degraded frames open the stream from before it was first heard of."""
    found_at = min(frames[0].emitted_at, frames[0].captured_at + _BACKFILL_S)
    return len(list(takewhile(lambda frame: frame.degraded and frame.captured_at < found_at, frames)))
