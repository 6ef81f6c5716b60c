"""The third promise: streams have no gaps, and a late frame is one microphone, marked degraded."""

import numpy as np

from micmesh.common import RATE_HZ
from micmesh.lab.check.damage import Damage
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.history import Ending, History
from micmesh.lab.check.labels import differs_from_recording, flag
from micmesh.lab.check.run import Fault
from micmesh.lab.check.signals import decibels
from micmesh.lab.check.sound import DEADLINE_S, Sound
from micmesh.lab.check.timing import FASTEST_SLEW, middles
from micmesh.lab.check.truth import Truth

_SMALLEST_JUMP = 1.0  # samples
_LONGEST_SLEW_S = 0.02  # within one silence; well short of a frame
_CLOCKS_DIFFER_S = 0.002  # two nodes' ideas of room time, on top of the travel time between them
_CLOCK_RESOLUTION_S = 0.002  # between the gateway's machine and the client's
_LONGEST_DELIVERY_S = 0.1  # from the gateway to a client that is connected
_RECONNECTION_S = 5.0
_LATEST_UNMARKED_S = 0.35
_LAST_SECONDS = 2.0
_INAUDIBLE_POWER = (1 / 32768) ** 2


def check_order(sound: Sound, history: History, truth: Truth, damage: Damage, findings: Findings) -> None:
    stream, frames = sound.stream, sound.stream.frames
    steps = frames["seq"] - np.maximum.accumulate(np.concatenate([[-1], frames["seq"][:-1]]))
    flag(findings, "order_gap", stream, steps > 1, skipped=steps - 1)
    ending = history.endings.get(stream.id, Ending(np.inf, 0))
    if ending.last_seq > frames["seq"].max():
        findings.add("order_gap", stream=stream.id, ended_at_seq=ending.last_seq)
    flag(findings, "order_repeat", stream, (steps < 1) | (frames["received_s"] > ending.received_s))
    for gap in history.gaps:  # nothing is deleted during a run, so a `gap` event admits a loss and excuses none
        if gap.stream == stream.id and gap.last >= frames["seq"].max():
            findings.add("order_gap", stream=stream.id, first=gap.first, last=gap.last, why=gap.why)
    stops_s = float(sound.spans_s.max())
    is_over = stream.id in history.endings or any(stream.id == takeover.earlier for takeover in history.takeovers)
    if not is_over and stops_s < truth.duration_s - _LAST_SECONDS:
        findings.add("order_unfinished", stream=stream.id, seq=int(frames["seq"].max()), at_s=round(stops_s, 3))
    _check_continuity(sound, truth, findings)
    _check_lateness(sound, damage.faults, findings)
    _check_fallbacks(sound, truth, damage, findings)


def _check_continuity(sound: Sound, truth: Truth, findings: Findings) -> None:
    stream, timing, references = sound.stream, sound.timing, sound.stream.frames["reference"]
    allowances = np.zeros(len(stream))
    for row in np.flatnonzero(np.diff(references)) + 1:
        allowances[row] = (truth.travel_s(references[row - 1], references[row]) + _CLOCKS_DIFFER_S) * RATE_HZ
    rows = np.flatnonzero(timing.anchors)
    gaps = np.diff(middles(stream)[rows])
    slews = np.minimum(FASTEST_SLEW * gaps, _LONGEST_SLEW_S * RATE_HZ) + truth.room.drift_ppm * 1e-6 * gaps
    jumps, wrong = np.zeros(len(stream)), np.zeros(len(stream), bool)
    jumps[rows[1:]] = np.diff(timing.offsets[rows])
    wrong[rows[1:]] = np.abs(jumps[rows[1:]]) > _SMALLEST_JUMP + slews + np.diff(np.cumsum(allowances)[rows])
    flag(findings, "order_jump", stream, wrong, at_s=timing.starts_s, jump_ms=jumps / RATE_HZ * 1000)


def _check_lateness(sound: Sound, faults: list[Fault], findings: Findings) -> None:
    stream, frames, starts_s = sound.stream, sound.stream.frames, sound.timing.starts_s
    emitted_s, delivery_s = frames["emitted_s"] - starts_s, frames["received_s"] - frames["emitted_s"]
    columns = {"at_s": starts_s, "emitted_ms": 1000 * emitted_s, "received_ms": 1000 * sound.delays_s}
    flag(findings, "order_late", stream, ~frames["degraded"] & (emitted_s > DEADLINE_S), **columns)
    unmarked = ~frames["degraded"] & ~frames["late"]
    overdue = unmarked & (sound.delays_s > _LATEST_UNMARKED_S)
    flag(findings, "order_unmarked", stream, overdue, **columns)
    backdated = unmarked & ~overdue & (sound.delays_s > DEADLINE_S) & (delivery_s > _LONGEST_DELIVERY_S)
    for fault in faults:
        if fault.target == "gateway" and fault.stops_process:
            backdated &= (frames["received_s"] < fault.at_s) | (frames["emitted_s"] > fault.until_s + _RECONNECTION_S)
    impossible = (delivery_s < -_CLOCK_RESOLUTION_S) | (sound.timing.anchors & (emitted_s < 0))
    flag(findings, "order_emitted_at", stream, backdated | impossible, **columns)


def _check_fallbacks(sound: Sound, truth: Truth, damage: Damage, findings: Findings) -> None:
    stream, frames, sums = sound.stream, sound.stream.frames, sound.sums
    muted = sound.silent & (sums["mic"] > _INAUDIBLE_POWER * frames["samples"])
    wrong = frames["degraded"] & ~frames["lost"] & (~stream.single | muted | differs_from_recording(sound, truth))
    match_db = np.where(sound.silent, 0, decibels(sums["mic"], sums["mic_error"]))
    flag(findings, "order_degraded", stream, wrong, at_s=sound.timing.starts_s, match_db=match_db, silent=sound.silent)
    if frames["lost"].any():
        nameless = stream.named_counts == 0
        rightly = nameless & sound.silent & frames["degraded"] & ~damage.recorded(sound.spans_s, frames["emitted_s"])
        flag(findings, "order_lost", stream, frames["lost"] & ~rightly, at_s=sound.timing.starts_s)
