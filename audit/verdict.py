"""Holds one room's record against every promise, and measures enough to show that the checks had work to do."""

import math
from dataclasses import dataclass
from itertools import takewhile

import numpy as np

from audit import hearing
from audit.damage import excused, witnesses
from audit.gain import gain_db
from audit.ledger import check_ledger
from audit.placing import Placed, place, talker_of
from audit.privacy import Orders, check_privacy
from audit.record import Breach, Frame, Record
from audit.room_track import check_erased_turns
from audit.takeovers import chains_of, check_joins, check_takeovers
from audit.tokens import check_tokens
from audit.truth import RATE_HZ, Truth

_RECOVERED_S = 12
_BACKFILL_S = 3
_TELLING_FRAMES = 16  # audible and checked; with fewer, a stream of fallbacks only shows who else was speaking
_BLOCK, _NEAREST_BLOCKS = 1024, 32  # where a resting talker is, is judged by their nearest 2 s of turns
_NEAR_BEST = 1 / 4  # of the talker's power at the living microphone that hears them best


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
    snr_checked, missed_by_all_sound, told, filtered_for = 0, 0, dict[str, int](), dict[str, int]()
    placed_streams = {name: place(frames, truth, record.started_at) for name, frames in steady.streams().items()}
    promised_to, joined = _promised_talkers(placed_streams, record, truth), chains_of(record.takeovers.items())
    for name, stream in placed_streams.items():
        talker = talker_of(stream, truth)
        streams_of[talker].append(stream)
        margins = [] if talker is None else list(hearing.margins_db(stream, talker, truth))
        missed_by_all_sound += len([*hearing.check_never_worse(margins)])
        promised = promised_to.get(name)
        may_be_excused = promised != talker and name in joined
        if promised is not None and may_be_excused and talker != _carried_talker(stream, promised, record, truth):
            talker, margins = promised, list(hearing.margins_db(stream, promised, truth))
        if talker is not None and sum(any(placed.frame.pcm) for placed, _ in margins) >= _TELLING_FRAMES:
            told[name] = talker
        if (own := _filtered_talker(stream, truth)) is not None:
            filtered_for[name] = own
        second = _talker_with_silence(stream, promised if name in joined else None, record, truth)
        for other in (it for it in {promised, second} if it is not None and it != talker):
            # It answers for each of them, and a frame counts by its worst margin.
            both = sorted([*margins, *hearing.margins_db(stream, other, truth)], key=lambda it: -it[1])
            margins = list({placed.frame.seq: (placed, margin_db) for placed, margin_db in both}.values())
        snr_checked += len(margins)
        breaches += hearing.check_continuity(stream, truth)
        breaches += hearing.check_times(stream, record, first_got_at)
        breaches += hearing.check_single_microphones(stream, truth)
        breaches += hearing.check_lost(stream, record, truth, orders)
        breaches += hearing.check_marks(stream, record)
        breaches += hearing.check_never_worse(margins)
    breaches += dict.fromkeys([*check_takeovers(record, told), *check_takeovers(record, filtered_for)])
    breaches += check_joins(record, orders, taken, len(truth.mics))
    breaches += check_erased_turns(record, orders, truth, {told[name] for name in told.keys() & orders.erased.keys()})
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
        "never_worse_by_all_sound": missed_by_all_sound,
    }
    return Verdict(breaches, counts, gains(late_too=False), gains(late_too=True))


def _promised_talkers(streams: dict[str, list[Placed]], record: Record, truth: Truth) -> dict[str, int | None]:
    """Whose each stream is, for the 1 dB promise, if its filtered frames and those that takeovers join to it tell.

    A successor must carry the same talker, and a fallback must carry whoever is speaking. So a short successor whose
    talker rests would, by all its sound, be a neighbour's, and each of its rightly silent frames would be a miss.
    """
    chains, talkers = {name: frozenset({name}) for name in streams} | chains_of(record.takeovers.items()), {}
    for chain in set(chains.values()):
        frames = [it for name in sorted(chain) for it in streams.get(name, ())]
        filtered = [it for it in frames if len(it.frame.contributors) > 1 and any(it.frame.pcm)]
        talkers[chain] = talker_of(filtered, truth) if len(filtered) >= _TELLING_FRAMES else None
    return {name: talkers[chain] for name, chain in chains.items()}


def _carried_talker(
    stream: list[Placed], promised: int, record: Record, truth: Truth, with_silence: bool = False
) -> int | None:
    """Whose a stream is by all its sound, less the fallbacks that promise 3 demands of the promised talker's stream."""
    edges = np.arange(0, truth.mics.shape[1], _BLOCK)
    spoken = np.flatnonzero(np.logical_and.reduceat(truth.in_turn[promised], edges))
    powers = np.stack([np.add.reduceat(np.square(image), edges) for image in truth.images[promised]])

    def is_demanded(placed: Placed) -> bool:
        if not placed.frame.degraded:
            return False
        nearest = spoken[np.argsort(abs(spoken - placed.start / _BLOCK))[:_NEAREST_BLOCKS]]
        heard = powers[:, nearest].sum(axis=1)
        living = witnesses(record, len(heard), record.started_at + placed.start / RATE_HZ, placed.frame.emitted_at)
        return bool(heard[placed.frame.reference] >= _NEAR_BEST * heard[list(living)].max(initial=0))

    chosen = [placed for placed in stream if not is_demanded(placed)]
    return talker_of(chosen, truth, with_silence) if chosen else None


def _talker_with_silence(stream: list[Placed], promised: int | None, record: Record, truth: Truth) -> int | None:
    """Whose a stream is if its silent frames count too, unless that rests on the fallbacks of its chain's talker."""
    talker = talker_of(stream, truth, with_silence=True)
    if promised is None or talker in (None, promised):
        return talker
    return talker if talker == _carried_talker(stream, promised, record, truth, with_silence=True) else None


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
