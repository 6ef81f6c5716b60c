"""What the nodes' logs say of the past: which talkers the plans named, where they were, and when they spoke.

A stream or a reference counts only if two nodes have logged it, so that no single node can make one up.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.messages import Activity, LogPage, Stay
from micmesh.protocol.messages.plan_log import SEGMENT_SLOTS, UNJUDGED

_WITNESSES = 2
_UNWRITTEN_SLOTS = round(2 / SLOT_S)  # a node that lost power may have written for so much longer than the rest
_HOLDS_SLOTS = round(1 / SLOT_S)  # for which a stay's nodes serve after its last logged slot
_MOST_STAYS, _MOST_RUNS = 8192, 2048  # from each node: a full spool has a quarter of that


class Life(NamedTuple):
    """The slots in which the plans named one talker."""

    first_slot: int  # of their first words
    noticed_slot: int  # when the plans first named them, as far as the logs go back
    stop_slot: int
    nodes: tuple[int, ...]  # the best, at the end
    is_begun: bool  # see `Stay`
    has_ended: bool


class _Seat(NamedTuple):
    reference: int
    head: int | None


class LoggedPlans:
    def __init__(self) -> None:
        self.read_until_slot = math.inf  # nodes are about to tell of the slots from here on
        self.clear()

    def clear(self) -> None:
        # These two are by stream and segment, and then by the node that told them.
        self._stays = defaultdict[tuple[int, int], dict[int, dict[tuple[int, _Seat], Stay]]](dict)
        self._activity = defaultdict[tuple[int, int], dict[int, dict[int, Activity]]](dict)
        self._told = Counter[tuple[int, type]]()
        self._lives: Mapping[int, Life] | None = {}

    def add(self, node: int, page: LogPage) -> None:
        self._lives = None
        for stay in page.stays:
            for key in self._keys(node, stay, min(stay.stop_slot, stay.first_slot + 2**16), _MOST_STAYS):
                self._stays[key].setdefault(node, {})[stay.first_slot, _seat(stay)] = stay
        for run in page.activity:
            for key in self._keys(node, run, run.first_slot + len(run.percents), _MOST_RUNS):
                self._activity[key].setdefault(node, {})[run.first_slot] = run

    @property
    def lives(self) -> Mapping[int, Life]:
        """By stream. It is the same object until there is news."""
        if self._lives is None:
            accounts = defaultdict[int, defaultdict[int, list[Stay]]](lambda: defaultdict(list))
            for (stream, _), told in self._stays.items():
                for node, stays in told.items():
                    accounts[stream][node] += stays.values()
            self._lives = {it: _life(told.values()) for it, told in accounts.items() if len(told) >= _WITNESSES}
        return self._lives

    def nodes_at(self, stream: int, slot: int) -> Sequence[int]:
        """The talker's best nodes then.

        In a split room each side has its own. A side that is at most half the other's size may have been too small to
        follow the talker. Between larger ones the reference with the better score wins.
        """
        seats = self._seats_at(stream, slot)
        most = max(map(len, seats), default=0)
        rivals = (stays for stays in seats if 2 * len(stays) > most)
        return best[0].nodes if (best := max(rivals, key=lambda it: (_score_db(it), len(it)), default=None)) else ()

    def active_percent_at(self, stream: int, slot: int) -> int | None:
        """As the stream's head judged it. If a split room had two, the talker spoke if either says so."""
        if not (told := self._activity.get((stream, slot // SEGMENT_SLOTS))):
            return None
        heads = {stays[0].head for stays in self._seats_at(stream, slot)}
        runs = (run for node in told.keys() & heads for run in told[node].values())
        percents = (it.percents[slot - it.first_slot] for it in runs if 0 <= slot - it.first_slot < len(it.percents))
        return max((min(it, 100) for it in percents if it != UNJUDGED), default=None)

    def _seats_at(self, stream: int, slot: int) -> list[list[Stay]]:
        """Each node's stay for that slot, grouped with those that agree."""
        seats = defaultdict[_Seat, list[Stay]](list)
        for stays in self._stays.get((stream, slot // SEGMENT_SLOTS), {}).values():
            near = (it for it in stays.values() if it.first_slot <= slot < it.stop_slot + _HOLDS_SLOTS)
            if stay := max(near, key=lambda it: it.first_slot, default=None):
                seats[_seat(stay)].append(stay)
        return [stays for stays in seats.values() if len(stays) >= _WITNESSES]

    def _keys(self, node: int, entry: Stay | Activity, stop_slot: int, most: int) -> list[tuple[int, int]]:
        """Where to file it, unless that node has told too much."""
        numbers = range(entry.first_slot // SEGMENT_SLOTS, (stop_slot - 1) // SEGMENT_SLOTS + 1)
        self._told[node, type(entry)] += len(numbers)
        return [(entry.stream, number) for number in numbers if self._told[node, type(entry)] <= most]


def _seat(stay: Stay) -> _Seat:
    return _Seat(stay.nodes[0], stay.head)


def _score_db(stays: Sequence[Stay]) -> float:
    """The median, which one node cannot raise."""
    return sorted(-math.inf if it.score_db is None else it.score_db for it in stays)[(len(stays) - 1) // 2]


def _life(accounts: Iterable[Sequence[Stay]]) -> Life:
    """From each node's stays. It begins where two say so, and goes on as far as any has seen it go."""
    firsts, noticed, lasts, begun = list[int](), list[int](), list[Stay](), 0
    for stays in accounts:
        firsts.append(min(it.first_slot - it.lead_slots for it in stays))
        noticed.append(min(it.first_slot for it in stays))
        lasts.append(max(stays, key=lambda it: (it.stop_slot, it.has_ended)))
        begun += any(it.is_begun for it in stays)
    last = max(lasts, key=lambda it: it.stop_slot)
    ends = sorted(it.stop_slot for it in lasts if it.has_ended and it.stop_slot + _UNWRITTEN_SLOTS > last.stop_slot)
    has_ended = len(ends) >= _WITNESSES
    stop_slot = ends[-1] if has_ended else last.stop_slot + _UNWRITTEN_SLOTS
    first_slot, noticed_slot = sorted(firsts)[_WITNESSES - 1], sorted(noticed)[_WITNESSES - 1]
    return Life(first_slot, noticed_slot, stop_slot, last.nodes, begun >= _WITNESSES, has_ended)
