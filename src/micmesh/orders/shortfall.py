"""A leading gateway's record of the sound that its room's meetings lack for good."""

import math
from collections.abc import Iterable, Sequence

from micmesh.orders.facts import Erase, Unheard
from micmesh.orders.ledger import Ledger
from micmesh.orders.meeting import Meeting
from micmesh.orders.recorder import Span
from micmesh.orders.spans import Moment, Moments
from micmesh.orders.takes import UNORDERED

_EDGE_S = 1.0  # beside an order, which reaches a microphone late, and beside an erasure, which takes a little more
_LEAST_S = 0.3  # no remark can hide in less
_JITTER_S = 0.03  # of a slot's date
_MOST_KEPT = 64


class Shortfall:
    def __init__(self, ledger: Ledger, term: int) -> None:
        self._ledger, self._term = ledger, term
        self._unheard = Moments()  # the latest, which may yet grow

    def note_unheard(self, moment: Moment, spans: Sequence[Span]) -> None:
        self._unheard = Moments([*self._unheard.spans[-_MOST_KEPT:], moment], _JITTER_S)
        whole = Moments(it for it in self._unheard if it[0] <= moment[0] < it[1])
        ordered = (it for it in spans if it.listen.label != UNORDERED)  # any other has no start
        for listen, start, stop in (it for it in ordered if whole.overlap(it.start, it.stop)):
            erasures = (it for it in self._ledger.meeting(listen.meeting).all(Erase) if not it.only)
            erased = [(first - _EDGE_S, last + _EDGE_S) for it in erasures for first, last in it.spans]
            for first, last in (whole & [(start + _EDGE_S, stop - _EDGE_S)]) - erased:
                if last - first >= _LEAST_S:
                    self._ledger.add(Unheard(listen.meeting, self._term, math.floor(first), math.ceil(last)))


def unheard_in(meetings: Iterable[Meeting]) -> list[Moment]:
    return Moments((it.first, it.last) for meeting in meetings for it in meeting.all(Unheard)).spans
