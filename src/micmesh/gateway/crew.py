"""Which nodes are keepers: four that answer, if possible with no other work."""

import math
from collections.abc import Callable
from random import Random

from micmesh.gateway.track import Senses
from micmesh.mesh.keeper import MUSTER_EVERY_S, REPORT_EVERY_S
from micmesh.mesh.messages import Muster, Topic

KEEPERS = 4  # two make a quorum, so the death of any two delays nothing
_OVERDUE_S = 1.75 * REPORT_EVERY_S
_SILENT_S = 3.5 * REPORT_EVERY_S
_REVIEW_EVERY_S = 0.1
_SETTLED_S = 2.0


class Crew:
    def __init__(self, senses: Senses, random: Random, term: int, relied_on: Callable[[], set[int]]) -> None:
        self.muster = Muster(term, 0, (), (), (), 0.0)
        self._senses = senses
        self._random = random
        self._relied_on = relied_on
        self._reported_at_s: dict[int, float] = {}  # of each keeper
        self._failed_at_s: dict[int, float] = {}
        self._changed_at_s = -math.inf
        self._mustered_at_s = -math.inf
        self.review_at_s = -math.inf

    def __contains__(self, node: int) -> bool:
        return node in self._reported_at_s

    def reported(self, keeper: int, at_s: float) -> None:
        """Also how a predecessor's keepers are kept on."""
        self._reported_at_s[keeper] = at_s

    def review(self, now_s: float) -> set[int]:
        """Replaces keepers, and returns those that it let go."""
        self.review_at_s = now_s + _REVIEW_EVERY_S
        before = set(self._reported_at_s)
        leaving = self._silent(now_s)
        self._failed_at_s.update(dict.fromkeys(leaving, now_s))
        if leaving or len(before) < KEEPERS or (now_s - self._changed_at_s > _SETTLED_S and before & self._busy()):
            leaving = self._replace(leaving, now_s)
        if before != self._reported_at_s.keys():
            self._changed_at_s = now_s
        return leaving

    def call(self, now_s: float, release_before: float) -> None:
        """Musters the keepers if it is time. Only a change, or a keeper that may have missed one, wakes the room."""
        overdue = now_s - min(self._reported_at_s.values(), default=now_s) > _OVERDUE_S
        wants_air = self._senses.air.is_short
        urgent = (
            overdue
            or not self.muster.number
            or wants_air != self.muster.wants_air
            or now_s - self._changed_at_s < 1.5 * _REVIEW_EVERY_S
        )
        if urgent or now_s - self._mustered_at_s >= MUSTER_EVERY_S:
            self._mustered_at_s = now_s
            keepers = tuple(self._reported_at_s)
            former = tuple(sorted(self._relied_on().difference(keepers)))[: 4 * KEEPERS]
            plan = self._senses.plans.newest
            references = tuple(group.reference for group in plan.groups if group.nodes) if plan else ()
            self.muster = Muster(
                self.muster.term, self.muster.number + 1, keepers, former, references, release_before, wants_air
            )
            self._senses.link.send(Topic.NEWS if urgent else Topic.HEARTBEATS, self.muster)

    def _silent(self, now_s: float) -> set[int]:
        patience_s = _SILENT_S + self._senses.air.patience_s
        if self._senses.earshot.hearing_for_s(now_s) < patience_s:
            return set()
        return {keeper for keeper, at_s in self._reported_at_s.items() if now_s - at_s > patience_s}

    def _busy(self) -> set[int]:
        plan = self._senses.plans.newest
        return {*plan.senders, plan.coordinator} if plan else set()

    def _replace(self, leaving: set[int], now_s: float) -> set[int]:
        earshot, busy = self._senses.earshot, self._busy()

        def drawbacks(node: int) -> tuple[bool, bool, bool]:
            failed_lately = now_s - self._failed_at_s.get(node, -math.inf) < 10 * _SETTLED_S
            return now_s - earshot.heard_at_s[node] > _OVERDUE_S, failed_lately, node in busy

        candidates = [node for node in earshot.heard_at_s if node not in self and earshot.reaches(node, now_s)]
        self._random.shuffle(candidates)
        candidates.sort(key=drawbacks)
        if not leaving and len(self._reported_at_s) == KEEPERS and candidates and not any(drawbacks(candidates[0])):
            leaving = {min(busy.intersection(self._reported_at_s))}
        for keeper in leaving:
            del self._reported_at_s[keeper]
        for node in candidates[: KEEPERS - len(self._reported_at_s)]:
            self._reported_at_s[node] = now_s
        return leaving
