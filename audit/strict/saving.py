"""`saved` is true, and comes for every live frame, in order and soon."""

import math
from collections import defaultdict
from collections.abc import Iterator
from operator import eq

import numpy as np

from audit.record import Breach, Json
from audit.strict.events import SEAM_S, Key, by_stream, follows, key, name, of, spells
from audit.strict.evidence import Evidence
from audit.strict.faults import SAVED_S

_NOTICED_S = 0.5  # by when a gateway must know that a keeper is gone
_ROLLED_BACK_S = 19  # an old disk lacks at least this much
_STEP_S = 0.1


def check_saved_is_true(room: Evidence) -> Iterator[Breach]:
    synced_at, first = defaultdict[tuple[int, str], list[float]](list), dict[Key, Json]()
    for sync in room.syncs:
        synced_at[sync["node"], sync["digest"]].append(sync["at"])
    for reader, events in room.readers.items():
        for saved in of(events, "saved"):
            if saved["received_at"] <= first.get(key(saved), saved)["received_at"]:
                first[key(saved)] = saved
            syncs = (min(synced_at[node, saved["digest"]], default=math.inf) for node in {*saved["on"]})
            if sum(at <= saved["received_at"] for at in syncs) < 2:
                yield Breach("saved_not_synced", f"{reader}: {name(saved)} on {saved['on']}")
    for frame, saved in first.items():
        if frame not in room.kept and not _may_be_erased(room, frame):
            yield Breach("saved_lost", f"{name(saved)} was saved at {room.when(saved['received_at'])}")
    steady_at = {key(it): it["received_at"] for it in reversed(of(room.steady, "saved"))}
    news = (it for frame, it in sorted(first.items()) if steady_at.get(frame, math.inf) < it["received_at"] + 0.1)
    opened_at = [it["received_at"] for it in of(room.steady, "connected")] or room.takeovers_at
    for spell in spells((it for it in news if _names_a_wiped_node(room, it, synced_at, opened_at)), follows):
        told = f"{len(spell)} from {name(spell[0])} were first called saved at {room.when(spell[0]['received_at'])}"
        yield Breach("saved_on_wiped", f"{told}, on {spell[0]['on']}, of which one had lost its copy")


def _names_a_wiped_node(
    room: Evidence, saved: Json, synced_at: dict[tuple[int, str], list[float]], opened_at: list[float]
) -> bool:
    """A `saved` that comes over a new connection may be history."""
    at = saved["received_at"]
    for wipe in (it for it in room.faults.struck if it.get("disk") in ("empty", "old") and it["at"] < at - _NOTICED_S):
        for node in set(saved["on"]) & set(wipe["nodes"]):
            age_s = wipe["at"] - max((it for it in synced_at[node, saved["digest"]] if it <= at), default=math.inf)
            is_gone = 0 < age_s < (math.inf if wipe["disk"] == "empty" else _ROLLED_BACK_S)
            if is_gone and not any(wipe["at"] < it < at for it in opened_at):
                return True
    return False


def _may_be_erased(room: Evidence, frame: Key) -> bool:
    return frame in room.live and room.minutes.may_erase(room.live[frame])


def _may_be_passed_over(room: Evidence, frame: Key, at: float) -> bool:
    """Returns whether a `saved` that comes at that time may follow none of this frame."""
    if frame in room.live and frame in room.kept and at > room.minutes.doubted_from:
        return room.minutes.may_withhold(room.live[frame])
    return _may_be_erased(room, frame)


def check_saved_order(room: Evidence) -> Iterator[Breach]:
    for reader, events in room.readers.items():
        is_fresh, skipped = reader == "latecomer", defaultdict[str, set[int]](set)
        due = {stream: its[0]["seq"] for stream, its in by_stream(of(events, "frame")).items()} if is_fresh else {}
        for event in of(events, "saved", "gap"):
            stream = event["stream"]
            if event["type"] == "gap":
                skipped[stream].update(range(event["first"], event["last"] + 1))
            elif stream in due or not is_fresh:
                before = (seq for seq in range(due.get(stream, 0), event["seq"]) if seq not in skipped[stream])
                told = range(event["seq"] - event.get("skips", 0), event["seq"])
                untold = (seq for seq in before if seq not in told or (stream, seq) in room.kept)
                if passed := sum(not _may_be_passed_over(room, (stream, seq), event["received_at"]) for seq in untold):
                    yield Breach("saved_order", f"{reader} got `saved` of {name(event)}, but not of {passed} before it")
                due[stream] = max(due.get(stream, 0), event["seq"] + 1)


def check_all_is_saved(room: Evidence) -> Iterator[Breach]:
    owed = [frame for _, frame in sorted(room.live.items()) if not room.minutes.may_erase(frame)]
    told_at = {key(it): it["received_at"] for it in reversed(of(room.steady, "saved"))}
    slow = (it for it in owed if key(it) in told_at and _waited_s(room, it["emitted_at"], told_at[key(it)]) > SAVED_S)
    for spell in spells(slow, follows):
        times = f"{room.when(spell[0]['emitted_at'])} to {room.when(told_at[key(spell[0])])}"
        yield Breach("saved_slow", f"{len(spell)} from {name(spell[0])} waited from {times}")
    kept_at = np.array([it["captured_at"] for it in room.archive if not it.get("lost")] or [0])
    for spell in spells((it for it in owed if key(it) not in room.kept), follows):
        nowhere = sum(abs(kept_at - it["captured_at"]).min() > SEAM_S + 0.01 for it in spell)
        which = f"{len(spell)} from {name(spell[0])}, of {room.when(spell[0]['captured_at'])}"
        faults = room.faults.around(spell[0]["emitted_at"], spell[-1]["emitted_at"] + 2)
        yield Breach("live_not_archived", f"{which}; no stream has the moments of {nowhere} ({faults})")
    told = {key(it) for it in room.told("saved")}
    untold = (it for it in owed if key(it) in room.kept and key(it) not in told)
    for spell in spells((frame for frame in untold if not room.minutes.may_withhold(frame, SAVED_S)), follows):
        yield Breach("saved_never_said", f"the archive has {len(spell)} from {name(spell[0])}")


def _waited_s(room: Evidence, start: float, stop: float) -> float:
    """The longest spell of this span with no fault, less its longest outage."""
    if stop - start < SAVED_S:
        return 0
    times = np.arange(room.started_at, room.ended_at + 60, _STEP_S)
    times = times[(times > start) & (times < stop)]
    is_calm, servers_away = np.ones(len(times), bool), np.zeros(len(times))
    for fault in room.faults.struck:
        lasts = (times >= fault["at"]) & (times < fault["until"])
        if fault["target"] == "archive":
            servers_away += lasts * len(fault["servers"])
        elif fault["until"] < math.inf:
            is_calm &= ~lasts
    found = spells((is_calm & (servers_away < 2)).tolist(), eq)
    calm, outage = (max([len(it) for it in found if it[0] == kind] or [0]) for kind in (True, False))
    return (calm - outage) * _STEP_S
