"""What the faults of a room left possible at each moment."""

import math

from audit.record import Json

SAVED_S = 30  # docs/internals/saving.md
# The documents give no figure for these, so each errs in the system's favour.
BOOT_S = 5  # until a restarted node must record
FETCH_S = 10  # for which a node must live on, once a gateway can ask it
_SPOOL_S = 10  # with no gateway, until a node has a moment on its disk


class Faults:
    def __init__(self, struck: list[Json], takeovers_at: list[float], nodes: set[int], run_ends_at: float) -> None:
        self.struck: list[Json] = [it | {"until": it["until"] or math.inf} for it in struck]
        self.struck.sort(key=lambda it: it["at"])
        self._nodes, self._run_ends_at = nodes, run_ends_at
        self.gateway_down = [
            (it["at"], min([it["until"], *(at for at in takeovers_at if at > it["at"])]))
            for it in self.struck
            if it["target"] == "gateway" and it["do"] in ("kill", "pause")
        ]

    def during(self, start: float, stop: float, *kinds: str) -> list[Json]:
        return [it for it in self.struck if it["do"] in kinds and it["at"] < stop and it["until"] > start]

    def spared(self, start: float, stop: float, *kinds: str) -> set[int]:
        return self._nodes.difference(*(it["nodes"] for it in self.during(start, stop, *kinds)))

    def reachable_from(self, at: float, *more_targets: str) -> float:
        """When a gateway could next speak with the nodes for long enough."""
        for fault in self.struck:
            if fault["target"] in ("gateway", "radio", *more_targets) and fault["at"] < at + FETCH_S:
                at = max(at, end_of(fault))
        return at

    def witnesses(self, at: float, was_live: bool) -> set[int]:
        """The nodes that recorded a moment, and kept it in memory or on disk until a gateway could have asked."""
        asked_at = self.reachable_from(at)
        if was_live:  # a gateway learns late that such a frame is gone, but has only so long to save everything
            due_at = self.reachable_from(at, "archive") + SAVED_S
            asked_at = min(self._run_ends_at, self.reachable_from(due_at, "archive"))
        found = self.spared(at - BOOT_S, asked_at + FETCH_S, "kill", "pause")
        if any(start < at < stop - _SPOOL_S for start, stop in self.gateway_down):
            kills = self.during(at, asked_at + FETCH_S, "kill")
            gone = (it["nodes"] for it in kills if it["disk"] != "kept" or it["until"] > self._run_ends_at - 20)
            found |= self.spared(at - BOOT_S, at + _SPOOL_S, "kill", "pause").difference(*gone)
        return found

    def around(self, start: float, stop: float) -> str:
        found = self.during(start - 3, stop, "kill", "pause", "partition", "radio")
        kinds = {f"{it['do']} {it['target']}" for it in found if it["target"] != "archive"}
        return ", ".join(sorted(kinds)) or "no fault"


def end_of(fault: Json) -> float:
    """A fault for good is over as soon as it has struck."""
    return float(fault["until"] if fault["until"] < math.inf else fault["at"])
