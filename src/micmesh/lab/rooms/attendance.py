"""What a room's `changes` mean for each talker: when it cannot speak, and when it takes another seat."""

import math
from typing import NamedTuple

from micmesh.lab.scenario import Room

SWAP_S = 4.0  # two who swap seats are silent from `at_s` for this long
_SETTLE_S = 1.0  # of that, for the echoes of the last words to die down


class SeatChange(NamedTuple):
    talker: int
    start_s: float
    stop_s: float
    seat: int  # the talker who had it at first


def silences_s(room: Room, talker: int) -> list[tuple[float, float]]:
    """Spans in which the talker is away or changing seats, in order of start."""
    spans: list[tuple[float, float]] = []
    left_s: float | None = None
    seen = False
    for change in sorted(room.changes, key=lambda change: change.at_s):
        if change.do == "swap" and talker in (change.talker, change.seat_of):
            spans.append((change.at_s, change.at_s + SWAP_S))
        elif change.do == "leave" and change.talker == talker:
            left_s, seen = change.at_s if left_s is None else left_s, True
        elif change.do == "arrive" and change.talker == talker:
            spans.append((left_s if left_s is not None else change.at_s - _SETTLE_S if seen else 0, change.at_s))
            left_s, seen = None, True
    return sorted(spans + ([] if left_s is None else [(left_s, math.inf)]))


def seat_changes(room: Room) -> list[SeatChange]:
    seats = list(range(room.talkers))
    found = []
    for change in sorted(room.changes, key=lambda change: change.at_s):
        one, other = change.talker, change.seat_of
        if other is None:
            continue
        if change.do == "swap":
            seats[one], seats[other] = seats[other], seats[one]
            found += [
                SeatChange(each, change.at_s + _SETTLE_S, change.at_s + SWAP_S, seats[each]) for each in (one, other)
            ]
        else:
            seats[one] = seats[other]
            found.append(SeatChange(one, change.at_s - _SETTLE_S / 2, change.at_s, seats[one]))
    return found
