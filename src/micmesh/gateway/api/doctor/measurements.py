"""Turns a check-up's stamps into figures. It needs no room time: each node's clock is fitted from its own replies.

Nodes that hear one multicast hear it at one moment. So the median over nodes of a probe's delay is the channel's, and
what is left is each node's own (Elson, Girod and Estrin 2002, reference broadcasts).
"""

import math
from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from micmesh.gateway.api.doctor.examination import TRAIN, Evidence, NodeRecord
from micmesh.protocol.fitness import can_filter
from micmesh.protocol.messages.checkup import PROBE_PADDING_BYTES, REPLY_PADDING_BYTES

FASTEST_MBPS = 100.0  # a higher rate cannot be told from this
_FEWEST_REPLIES, _FEWEST_PROBES, _FEWEST_PEERS, _FEWEST_TIMINGS = 6, 30, 3, 15
_WANTED_MBPS, _MOST_RATE_ERROR = 24, 0.2
_GONE_S = 3.0
_SURE_ERRORS = 3  # standard errors
_Doubles: TypeAlias = NDArray[np.float64]


class NodeFigures(Struct):
    """None is a figure that could not be measured. Up is towards the gateway."""

    node: int
    name: str
    is_heard: bool = False
    answers: bool = False
    was_away: bool = False  # it restarted, or fell silent
    slowness: float | None = None  # its processor's time for some work, against a core of a server
    can_filter: bool | None = None
    on_wifi: bool | None = None
    on_battery: bool | None = None
    has_microphone: bool | None = None
    is_bridged: bool | None = None
    sent_up: int = 0
    lost_up: int = 0
    sent_down: int = 0
    lost_down: int = 0
    delay_up_p99_ms: float | None = None
    delay_down_p99_ms: float | None = None
    driver_p99_ms: float | None = None  # by which it gets a multicast later than at best, the channel's delay apart
    link_mbps: float | None = None
    drift_ppm: int | None = None
    wander_us: int | None = None  # at least, rms, of its stamps about a steady rate
    quick_wander_us: int | None = None  # the part that is too quick for a crystal
    card_delay_ms: int | None = None
    recorded_percent: int | None = None
    gaps: int | None = None
    quiet_db: int | None = None
    loud_db: int | None = None
    peak_db: int | None = None


class Figures(Struct):
    nodes: list[NodeFigures]
    multicast_mbps: float | None
    hold_ms: int  # for which the access point keeps multicast back
    forgets_groups: bool
    joined_for_s: int  # the age of the gateway's memberships
    was_listening: bool
    was_muted: bool


def measure(seen: Evidence) -> Figures:
    nodes = [NodeFigures(node, name, node in seen.heard_at_s) for node, name in sorted(seen.names.items())]
    left_s = np.repeat(np.array(seen.trains_s) - seen.began_s, TRAIN)
    delays_s: dict[int, _Doubles] = {}  # by node, of each probe; NaN where unknown
    for it in nodes:
        if (record := seen.records.get(it.node)) and len(record.replies) >= _FEWEST_REPLIES:
            it.answers, it.card_delay_ms = True, seen.card_delays_ms.get(it.node)
            it.was_away = record.has_restarted or record.replies[-1][2] < seen.ends_s - seen.began_s - _GONE_S
            it.was_away |= not (record.facts and record.facts.is_final)
            _copy_the_facts(it, record, with_levels=not seen.was_muted)
            if np.isfinite(down_s := _measure_the_link(it, record, left_s, seen.light_for_s)).sum() >= _FEWEST_PROBES:
                it.delay_down_p99_ms, delays_s[it.node] = _p99_ms(down_s), down_s
    wired, wireless = ([it for it in nodes if it.node in delays_s and it.on_wifi is on] for on in (False, True))
    for peers in (it for it in (wired, wireless) if len(it) >= _FEWEST_PEERS):
        _measure_the_stamps(peers, left_s, np.array([delays_s[it.node] for it in peers]))
    # Sketches are refused if their time base has become another, but the messages that find time are not.
    returned = [it for it in seen.heard_at_s.values() if 0 < it - seen.rejoined_at_s < _GONE_S]
    return Figures(
        nodes,
        _multicast_mbps(np.array([delays_s[it.node] for it in wireless])) if wireless else None,
        round(1000 * seen.hold_s),
        0 < seen.sketched_at_s - seen.rejoined_at_s < _GONE_S or 2 * len(returned) > len(nodes),
        round(max(seen.ends_s - seen.joined_s, 0)),
        seen.was_listening,
        seen.was_muted,
    )


def _copy_the_facts(it: NodeFigures, record: NodeRecord, *, with_levels: bool) -> None:
    if facts := record.facts:
        it.slowness, it.can_filter = round(facts.slowness, 1), can_filter(facts.handicap)
        it.on_wifi, it.on_battery, it.has_microphone = facts.on_wifi, facts.on_battery, facts.has_microphone
        it.is_bridged = facts.is_bridged
        if facts.is_final and facts.has_microphone:
            it.recorded_percent, it.gaps = facts.recorded_percent, facts.gaps
        if facts.sound and with_levels:
            it.quiet_db, it.loud_db, it.peak_db = facts.sound.quiet_db, facts.sound.loud_db, facts.sound.peak_db


def _measure_the_link(it: NodeFigures, record: NodeRecord, left_s: _Doubles, light_for_s: float) -> _Doubles:
    """Returns each probe's delay. The quickest datagrams up and down are taken to have been equally quick."""
    numbers, sent_s, arrived_s, paddings = np.array(sorted(record.replies)).T
    it.sent_up = int(numbers[-1] - numbers[0]) + 1
    it.lost_up = max(it.sent_up - len(numbers), 0)
    if record.counts:
        (first, heard_by_first), (last, heard_by_last) = min(record.counts), max(record.counts)
        it.sent_down, it.lost_down = last - first, max(last - first - (heard_by_last - heard_by_first), 0)

    lags_s, third = arrived_s - sent_s, len(numbers) // 3
    early, late = lags_s[:third].argmin(), lags_s[-third:].argmin() - third
    slope = (lags_s[late] - lags_s[early]) / max(sent_s[late] - sent_s[early], 1)
    stamps_s = np.full(len(left_s), np.nan)
    stamps_s[list(record.stamps_s)] = list(record.stamps_s.values())
    up_s, down_s = arrived_s - (1 + slope) * sent_s, (1 + slope) * stamps_s - left_s
    offset_s = (up_s.min() - np.nanmin(down_s)) / 2 if record.stamps_s else up_s.min()
    it.drift_ppm, it.delay_up_p99_ms = round(-1e6 * slope), _p99_ms(up_s - offset_s)
    for until_s in (math.inf, light_for_s) if it.on_wifi else ():
        small_s, large_s = (up_s[(paddings == size) & (arrived_s < until_s)] for size in (0, REPLY_PADDING_BYTES))
        it.link_mbps = it.link_mbps or _rate_mbps(REPLY_PADDING_BYTES, small_s, large_s)
    return np.asarray(down_s + offset_s)


def _p99_ms(delays_s: _Doubles) -> float:
    return round(1000 * float(np.nanpercentile(delays_s, 99, method="lower")), 1)


def _rate_mbps(extra_bytes: int, small_s: _Doubles, large_s: _Doubles) -> float | None:
    """From the quicker datagrams of each size, which waited for nobody. None if jitter hides it."""
    if min(len(small_s), len(large_s)) < _FEWEST_TIMINGS:
        return None
    (small, small_error), (large, large_error) = map(_lower_quartile, (small_s, large_s))
    extra_s, megabits = large - small, 8e-6 * extra_bytes
    if math.hypot(small_error, large_error) > _MOST_RATE_ERROR * max(extra_s, megabits / _WANTED_MBPS):
        return None
    return round(megabits / max(extra_s, megabits / FASTEST_MBPS), 1)


def _lower_quartile(values: _Doubles) -> tuple[float, float]:
    """With its standard error, from the order statistics two errors to either side."""
    reach = math.sqrt(0.75 / len(values))
    below, quartile, above = np.quantile(values, [0.25 - reach, 0.25, 0.25 + reach]).tolist()
    return quartile, (above - below) / 4


def _multicast_mbps(delays_s: _Doubles) -> float | None:
    """Of (node, probe)."""
    spacings_s = np.diff(delays_s.reshape(len(delays_s), -1, TRAIN))
    small_s, large_s = (_median_of_nodes(spacings_s[..., place]) for place in range(2))
    return _rate_mbps(PROBE_PADDING_BYTES, small_s[np.isfinite(small_s)], large_s[np.isfinite(large_s)])


def _median_of_nodes(values: _Doubles) -> _Doubles:
    medians, is_heard = np.full(values.shape[1], np.nan), np.isfinite(values).any(axis=0)
    medians[is_heard] = np.nanmedian(values[:, is_heard], axis=0)
    return medians


def _measure_the_stamps(peers: Sequence[NodeFigures], left_s: _Doubles, delays_s: _Doubles) -> None:
    """The delays are (node, probe). Each node's line and the channel's delay are fitted in turn."""
    lines_s = np.zeros_like(delays_s)
    for _ in range(3):
        own_s = delays_s - _median_of_nodes(delays_s - lines_s)
        lines_s = np.array([_trend(left_s, it, 1) for it in own_s])
    for it, late_s in zip(peers, own_s - lines_s, strict=True):
        it.driver_p99_ms = _p99_ms(late_s - np.nanmin(late_s))
        least_s = np.fmin.reduce(late_s.reshape(-1, TRAIN), axis=1)
        it.wander_us, it.quick_wander_us = (
            _wander_us(least_s - _trend(left_s[::TRAIN], least_s, degree)) for degree in (1, 4)
        )


def _trend(times_s: _Doubles, values: _Doubles, degree: int) -> _Doubles:
    known = np.isfinite(values)
    return np.asarray(np.polynomial.Polynomial.fit(times_s[known], values[known], degree)(times_s))


def _wander_us(offsets_s: _Doubles) -> int:
    """Neighbours in time share the wander and not the jitter, so their covariance is the wander's power."""
    offsets_s = offsets_s[np.isfinite(offsets_s)]
    jitter = np.mean(np.diff(offsets_s) ** 2) / 2
    power = np.mean(offsets_s[1:] * offsets_s[:-1]) - _SURE_ERRORS * jitter / math.sqrt(len(offsets_s))
    return round(1e6 * math.sqrt(max(power, 0)))
