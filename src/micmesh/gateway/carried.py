"""Which microphones' sound the published streams have, and let through the gate, slot by slot."""

from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from micmesh.events import is_nameless, plan_id_of
from micmesh.gate import HANGOVER, LEAST_ACTIVE, LOOK_AHEAD
from micmesh.gateway.versions import Version
from micmesh.protocol.messages import FrameRecord
from micmesh.protocol.wal import WriteAheadLog

_IN_DOUBT_PERCENT = 50  # a head's `active`, while its talker may be speaking at another place


class Carrier(NamedTuple):
    plan_id: int
    reference: int
    is_bare: bool  # it is not filtered, and so has whoever is near


class Carried:
    def __init__(self) -> None:
        self._sounding = defaultdict[int, list[tuple[int, int, bool]]](list)  # by slot, each as a `Carrier`
        self._active = defaultdict[int, set[int]](set)  # likewise, the plan ids
        self._journal: WriteAheadLog | None = None
        self._lasts: list[FrameRecord] = []  # of each stream in that, when this gateway began
        self._recalled: dict[int, bool] = {}  # by slot: whether it had any

    def inherit(self, journal: WriteAheadLog) -> None:
        lasts = (journal.get(stream, seq) for stream, seqs in journal.held().items() for seq in sorted(seqs)[-2:][:1])
        self._journal, self._lasts = journal, [*filter(None, lasts)]

    def rebase(self, slot_at: Callable[[float], int]) -> None:
        """The journal's slots are of an earlier time base."""
        self._lasts = [replace(it, slot=slot_at(it.captured_at)) for it in self._lasts]

    def recall(self, slot: int) -> bool:
        """Notes what earlier gateways published around that slot. False if they did not write to this journal then."""
        for near in {*range(slot - 1 - HANGOVER, slot + LOOK_AHEAD + 1)} - self._recalled.keys():
            places = ((it.stream, it.seq + near - it.slot) for it in self._lasts)
            records = [it for place in places if self._journal and (it := self._journal.get(*place)) and it.nodes]
            self._recalled[near] = any(not is_nameless(it.stream) for it in records)
            for record in records:
                self.note(plan_id_of(record.stream), replace(record, slot=near))
        return self._recalled[slot]

    def note(self, plan_id: int, version: Version | FrameRecord) -> None:
        if version.coded:
            self._sounding[version.slot].append(
                (plan_id, version.reference, len(version.nodes + version.borrowed) == 1)
            )
        is_a_guess = version.active_percent == _IN_DOUBT_PERCENT and not version.degraded  # and mostly a wrong one
        if version.active_percent >= 100 * LEAST_ACTIVE and not is_a_guess:
            self._active[version.slot].add(plan_id)

    def at(self, slot: int) -> list[Carrier]:
        opened = set[int]().union(*(self._active.get(it, ()) for it in range(slot - HANGOVER, slot + LOOK_AHEAD + 1)))
        return [Carrier(*it) for it in self._sounding.get(slot, ()) if it[0] in opened]

    def keep_only(self, slots: range) -> None:
        for table in (self._sounding, self._active, self._recalled):
            for slot in [it for it in table if it not in slots]:
                del table[slot]
