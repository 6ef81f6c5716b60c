"""Which sound the chair's mutes and erasures account for."""

import math
from typing import NamedTuple

from audit.doubts import standing_doubts, was_overdue
from audit.record import Json
from audit.strict.events import SEAM_S, ends_at, of, track_of
from audit.strict.faults import FETCH_S, Faults

_MARGIN_S = 0.2
_WAKING_S = 2


class Mute(NamedTuple):
    order: Json
    lifted_at: float
    awake_at: float  # the room had confirmed the unmute and had sound again, or had had its time for that


class Minutes:
    def __init__(self, lines: list[Json], live: list[Json], family: dict[str, frozenset[str]], faults: Faults) -> None:
        self.mutes: list[Mute] = []
        self.erasures = of(lines, "erase")
        self.doubts = standing_doubts(lines)
        self._faults = faults
        self._taken = [order for order in self.erasures if order["status"] != 404]
        self.doubted_from = min((order["sent_at"] for order in self._taken), default=math.inf)
        self._moments = {(start, stop) for line in lines for start, stop in line["answer"].get("erased") or ()}
        self._erased_until: dict[str, float] = {}  # by track
        for index, order in enumerate(lines):
            if order["type"] == "mute":
                self.mutes.append(_mute(lines[index:], live, faults))
            elif order["type"] == "erase" and order["status"] != 404:
                listed = (it["streams"] for line in lines[index:] for it in line["answer"].get("talkers", {}).values())
                theirs = {stream for streams in listed if {*streams} & {*order["streams"]} for stream in streams}
                for stream in theirs.union(*(family.get(it, ()) for it in theirs)):
                    self._erased_until[track_of(stream)] = order["received_at"]

    def may_lack(self, start: float, stop: float) -> bool:
        """Whether an erasure, a mute or the waking from one touches this span."""
        return self._touches(start, stop, [(it.order["sent_at"], it.awake_at + _WAKING_S) for it in self.mutes])

    def may_withhold(self, frame: Json, due_within_s: float = math.inf) -> bool:
        """Returns whether a client may be without this frame. Only `may_erase` excuses the archive."""
        return self.may_erase(frame) or self.is_in_doubt(frame, due_within_s)

    def is_in_doubt(self, frame: Json, due_within_s: float = math.inf) -> bool:
        """Returns whether a standing doubt about an erased voice has this frame, and came before that was due."""
        if not any(frame["captured_at"] < order["received_at"] + _MARGIN_S for order in self._taken):
            return False
        span = frame["stream"], frame["captured_at"], ends_at(frame)
        if not any(doubt.is_of_a_voice and doubt.withholds(*span, SEAM_S) for doubt in self.doubts):
            return False
        return not was_overdue(frame["emitted_at"], self.doubted_from, self._faults.struck, due_within_s)

    def may_erase(self, frame: Json) -> bool:
        if frame["captured_at"] < self._erased_until.get(track_of(frame["stream"]), -math.inf) + _MARGIN_S:
            return True
        mutes = [(it.order["sent_at"], it.lifted_at) for it in self.mutes]
        return self._touches(frame["captured_at"], ends_at(frame), mutes)

    def _touches(self, start: float, stop: float, mutes: list[tuple[float, float]]) -> bool:
        return any(start < b + _MARGIN_S and stop > a - _MARGIN_S for a, b in (*self._moments, *mutes))


def _mute(lines: list[Json], live: list[Json], faults: Faults) -> Mute:
    lifted_at = next((it["sent_at"] for it in of(lines, "unmute")), math.inf)
    confirmed = (it["received_at"] for it in lines if it["answer"].get("state") == "open" and it["answer"]["confirmed"])
    heard_at = min((it["captured_at"] for it in live if it["captured_at"] > lifted_at), default=0)
    awake_at = max(next(confirmed, math.inf), heard_at)
    return Mute(lines[0], lifted_at, min(awake_at, faults.reachable_from(lifted_at) + FETCH_S))
