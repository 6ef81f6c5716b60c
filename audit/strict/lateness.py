"""A late frame is marked and is not withheld, and every stream is live again soon after the last fault."""

import math
from collections.abc import Callable, Iterator

import numpy as np

from audit.record import Breach, Json
from audit.strict.events import FRAME_S, SEAM_S, by_stream, ends_at, follows, name, of, spells
from audit.strict.evidence import Evidence
from audit.strict.faults import end_of

_DEADLINE_S, _UNMARKED_S, _BACKFILL_S, _RECOVERY_S = 0.25, 0.35, 3, 30
_WITHHELD_S = _DEADLINE_S + 0.1
_NOBODY_COULD_SEND = "gateway down", "gateway deaf", "no two nodes"
_GATEWAY_WAS_WELL = "nodes struck", "no fault"


def check_marks(room: Evidence) -> Iterator[Breach]:
    for reader, events in room.readers.items():
        for frame in (it for it in of(events, "frame") if not it["degraded"] and not it.get("late")):
            if (age_s := frame["received_at"] - frame["captured_at"]) > _UNMARKED_S:
                yield Breach("late_unmarked", f"{reader} got {name(frame)} after {age_s:.3f} s")
    for frame in (it for it in room.live.values() if not it["degraded"]):
        if frame["emitted_at"] > frame["captured_at"] + _DEADLINE_S:
            yield Breach("late_not_degraded", f"{name(frame)} left after {_age_s(frame):.3f} s")


def check_withholding(room: Evidence) -> Iterator[Breach]:
    for frames in by_stream(frame for _, frame in sorted(room.live.items())).values():
        for spell in spells(_withheld(room, frames), lambda a, b: a[0] == b[0] and follows(a[1], b[1])):
            (why, first), oldest_s = spell[0], max(_age_s(frame) for _, frame in spell)
            if why not in _NOBODY_COULD_SEND:
                which = f"{len(spell)} from {name(first)}, of {room.when(first['captured_at'])}"
                yield Breach("withheld", f"{why}: {which}, up to {oldest_s:.1f} s old")


def _age_s(frame: Json) -> float:
    return float(frame["emitted_at"] - frame["captured_at"])


def _withheld(room: Evidence, frames: list[Json]) -> Iterator[tuple[str, Json]]:
    """Those of one stream's frames that left late and are neither backfill nor a repeat, each after the reason."""
    stream, why = frames[0]["stream"], ""
    is_successor, is_repeat = any(later == stream for later, _ in room.takeovers), _repeats_of(room, stream)
    for frame in frames:
        is_backfill = frame["captured_at"] < frames[0]["emitted_at"] and frame["seq"] * FRAME_S < _BACKFILL_S
        if _age_s(frame) <= _WITHHELD_S or (is_backfill and not is_successor):
            why = ""
        elif not is_repeat(frame):
            why = _why_late(room, frame["captured_at"], why)
            yield why, frame


def _repeats_of(room: Evidence, stream: str) -> Callable[[Json], bool]:
    """Tells whether a linked stream gave a frame's moment before it, and with the talker's speech if it has any."""
    family, voices = room.family.get(stream, frozenset()), room.voices
    kin = [it for it in room.live.values() if it["stream"] in family - {stream} and not it.get("lost")]
    captured_at, emitted_at = (np.array([it[label] for it in kin]) for label in ("captured_at", "emitted_at"))
    talker = voices.talker(*family) if voices else None

    def is_repeat(frame: Json) -> bool:
        given = np.flatnonzero((abs(captured_at - frame["captured_at"]) <= SEAM_S) & (emitted_at < frame["emitted_at"]))
        if voices and talker is not None and voices.carries(talker, frame) and voices.is_speaking(talker, frame):
            return any(voices.carries(talker, kin[index]) for index in given)
        return bool(len(given))

    return is_repeat


def _why_late(room: Evidence, start: float, why_before: str) -> str:
    faults, stop, due = room.faults, start + _WITHHELD_S, start + _DEADLINE_S
    cuts = [it for it in faults.during(start, stop, "partition") if it["target"] == "gateway"]
    cuts = [cut for cut in cuts if not any(cut["at"] < at < start for at in room.takeovers_at)]
    recent = (it for it in faults.during(due - 3, due, "kill", "pause", "partition", "radio") if end_of(it) > due - 5)
    reasons = {
        "gateway down": any(a < stop and b > start for a, b in faults.gateway_down),
        "gateway deaf": any(not cut["one_way"] for cut in cuts),
        "no two nodes": len(faults.spared(start - 2, stop, "kill", "pause", "partition")) < 2,
        "lease": cuts,
        "radio fault": faults.during(start, stop, "radio"),
    }
    if why := next((why for why, holds in reasons.items() if holds), ""):
        return why
    if why_before in _GATEWAY_WAS_WELL:
        return why_before
    if why_before or any(it["target"] in ("gateway", "radio") for it in recent):
        return "catching up"
    struck = faults.during(start - 3, stop, "kill", "pause", "partition")
    return "nodes struck" if any(it["nodes"] for it in struck) else "no fault"


def check_recovery(room: Evidence) -> Iterator[Breach]:
    """Each stream has a whole second on time and not degraded within 30 s of the last fault, and again near its end."""
    last_at = max((end_of(it) for it in room.faults.struck if it["target"] != "archive"), default=room.started_at)
    limit, judged, since = last_at + _RECOVERY_S, 0, f"the last fault ended at {room.when(last_at)}"
    is_decided = limit <= room.ended_at - 2
    for stream, frames in by_stream(of(room.steady, "frame")).items():
        stop = ends_at(frames[-1])
        if stop < min(limit, room.ended_at - 2) or frames[0]["captured_at"] > min(limit, room.ended_at) - 5:
            continue
        judged += 1
        good = (it for it in frames if not it["degraded"] and it["received_at"] - it["captured_at"] <= _DEADLINE_S)
        seconds = [(it[0]["captured_at"], ends_at(it[-1])) for it in spells(good, follows) if len(it) * FRAME_S >= 1]
        latest = max((b for _, b in seconds), default=-math.inf)
        if not any(b > last_at + 1 and a < limit for a, b in seconds):
            if is_decided:
                yield Breach("not_live_again", f"{stream} had no good second in time; {since}")
        elif stop > max(limit, latest + 10):
            yield Breach("not_live_again", f"{stream} had no good second from {room.when(latest)} on; {since}")
    if is_decided and not judged:
        yield Breach("not_live_again", f"no stream was open at {room.when(limit)}; {since}")
