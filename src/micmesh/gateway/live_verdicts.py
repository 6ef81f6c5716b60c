"""Verdicts that remember which streams are clear. A gateway asks about each frame seven times for one client."""

import math

from micmesh.orders.ledger import Ledger
from micmesh.orders.takes import take_of
from micmesh.orders.verdict import Verdict, Verdicts


class LiveVerdicts(Verdicts):
    """It gives the same answers. Whatever is not plainly served is judged in full."""

    def __init__(self, ledger: Ledger) -> None:
        super().__init__(ledger)
        self._clear: dict[str, tuple[float, float, float]] = {}  # by stream
        self._clear_in = ledger.version

    def of(self, stream: str, captured_at: float, date: float = -math.inf, stored_at: float = 0.0) -> Verdict | None:
        if self._clear_in != self.ledger.version:
            self._clear, self._clear_in = {}, self.ledger.version
        covered_until, overdue_after, retention_s = self._clear.get(stream) or self._survey(stream)
        if captured_at > covered_until and date <= overdue_after and date <= captured_at + retention_s:
            return None
        return super().of(stream, captured_at, date, stored_at)

    def _survey(self, stream: str) -> tuple[float, float, float]:
        take = self.take(take_of(stream))
        last = take.pieces[-1]
        covers = (*take.erased, *last.covers, *(cover for _, cover in take.held))
        covered_until = max([last.span[0], *(stop for cover in covers for _, stop in cover.places)])
        self._clear[stream] = covered_until, last.overdue_after, self.retention_s
        return self._clear[stream]
