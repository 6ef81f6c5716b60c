"""The record of one run, as the judges read it."""

import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from audit.record import Json, read_lines
from audit.venue.sound import recordings

Span = tuple[float, float]


@dataclass
class Evidence:
    logs: dict[str, list[Json]]
    microphones: NDArray[np.int16]

    @classmethod
    def load(cls, out: Path) -> "Evidence":
        return cls({it.stem: [*read_lines(it)] for it in out.glob("*.jsonl")}, recordings(out))

    def of(self, log: str, kind: str, **fields: object) -> list[Json]:
        lines = (it for it in self.logs.get(log, ()) if it["type"] == kind)
        return [it for it in lines if all(it[name] == value for name, value in fields.items())]

    def mutes(self, *, surely: bool) -> list[Span]:
        """When the room was deaf: surely, from an answer to the next order; or possibly, from order to answer."""
        orders, spans = self.of("staff", "write", key="state"), []
        for index, order in enumerate(orders):
            unmutes = [it for it in orders[index:] if it["value"] == "open" and (surely or it["ok"])]
            if order["value"] != "open" and (order["ok"] or not surely):
                begins, ends = ("received_at", "sent_at") if surely else ("sent_at", "received_at")
                spans.append((order[begins], unmutes[0][ends] if unmutes else math.inf))
        return spans


def overlap_s(start: float, end: float, spans: list[Span]) -> float:
    """With the span that it overlaps most. It is negative if there is a gap."""
    return max((min(end, stop) - max(start, first) for first, stop in spans), default=-math.inf)
