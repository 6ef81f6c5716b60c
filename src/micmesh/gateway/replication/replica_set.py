"""Manages the replica set: four keeper nodes that answer and, if possible, have no other work.

A keeper whose disk is full, or that has joined a group, is retired: it stays a former keeper until the archive has all
that it holds, and its copies still count. A keeper that falls silent is evicted, and its copies no longer count.
"""

import math
from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from micmesh.gateway.context import GatewayContext
from micmesh.gateway.stamps import replica_set_stamp
from micmesh.gateway.versions import QUORUM
from micmesh.protocol.messages import DurableAck, Progress, ReplicaSet, Topic
from micmesh.protocol.timing import REPLICA_SET_EVERY_S, REPORT_EVERY_S

KEEPERS = 4  # two make a quorum, so the death of any two delays nothing
_MOST_FORMER = 64
_QUIET_S = 1.1 * REPORT_EVERY_S
_OVERDUE_S = 1.75 * REPORT_EVERY_S
_SILENT_S = 3.5 * REPORT_EVERY_S  # less than a keeper's quarantine, so that no reboot goes unnoticed
_REVIEW_EVERY_S = 0.1
_SETTLED_S = 2.0
_BACKOFF_S = 20.0


class ReplicaSetManager:
    def __init__(self, context: GatewayContext, random: Random, term: int, relied_on: Callable[[], set[int]]) -> None:
        self.replica_set = ReplicaSet(term, 0, (), (), (), 0.0)
        self.review_at_s = -math.inf
        self._context = context
        self._random = random
        self._relied_on = relied_on
        self._keepers: set[int] = set()
        self._retired_at_s: dict[int, float] = {}
        self._reported_at_s: dict[int, float] = {}  # of the keepers and the retired
        self._unfit: set[int] = set()
        self._failed_at_s: dict[int, float] = {}
        self._changed_at_s = self._sent_at_s = -math.inf

    def __contains__(self, node: int) -> bool:
        return node in self._reported_at_s

    def enlist(self, node: int, now_s: float) -> None:
        self._keepers.add(node)
        self._retired_at_s.pop(node, None)
        self._reported_at_s.setdefault(node, now_s)
        self._changed_at_s = now_s

    def reported(self, node: int, ack: DurableAck, at_s: float) -> None:
        self._reported_at_s[node] = at_s
        if not ack.accepts_writes:
            self._unfit.add(node)
            self._failed_at_s[node] = at_s

    def review(self, now_s: float, unsaved_since_s: float) -> set[int]:
        """Replaces keepers, and returns the nodes whose copies must be taken as lost."""
        self.review_at_s = now_s + _REVIEW_EVERY_S
        silent = self._silent(now_s)
        self._failed_at_s.update(dict.fromkeys(silent, now_s))
        for node in silent | {node for node, at_s in self._retired_at_s.items() if at_s + 1 < unsaved_since_s}:
            self._keepers.discard(node)
            self._retired_at_s.pop(node, None)
            del self._reported_at_s[node]
        unfit, self._unfit = self._unfit & self._keepers | self._blocking_the_quorum(now_s), set()
        is_settled = now_s - self._changed_at_s > _SETTLED_S
        busy = {node for node in self._keepers if self._load(node)} if is_settled else set()
        if unfit or busy or len(self._keepers) < KEEPERS:
            self._recruit(unfit, busy, now_s)
        return silent

    def broadcast(self, now_s: float, release_before: float, progress: Progress, is_behind: bool) -> None:
        """Sends the replica set if due. Only a change, or a keeper that may have missed one, wakes the room."""
        overdue = now_s - min(self._reported_at_s.values(), default=now_s) > _OVERDUE_S
        wants_air = self._context.budget.is_short and is_behind  # other repairs make do with the spare air
        changed = now_s - self._changed_at_s < 1.5 * _REVIEW_EVERY_S or wants_air != self.replica_set.wants_air
        changed |= progress.published.keys() != self.replica_set.progress.published.keys()
        changed |= progress.ended != self.replica_set.progress.ended
        if overdue or changed or now_s - self._sent_at_s >= REPLICA_SET_EVERY_S:
            self._sent_at_s = now_s
            plan = self._context.plans.newest
            unstamped = ReplicaSet(
                term=self.replica_set.term,
                number=self.replica_set.number + 1,
                keepers=tuple(sorted(self._keepers)),
                former=tuple(sorted({*self._retired_at_s, *self._relied_on()} - self._keepers))[:_MOST_FORMER],
                references=tuple(group.reference for group in plan.groups if group.nodes) if plan else (),
                release_before=release_before,
                wants_air=wants_air,
                progress=progress,
            )
            self.replica_set = replace(unstamped, stamp=replica_set_stamp(unstamped, self._context.link.keys))
            self._context.link.send(Topic.NEWS if overdue or changed else Topic.HEARTBEATS, self.replica_set)

    def _silent(self, now_s: float) -> set[int]:
        patience_s = _SILENT_S + self._context.budget.rtt.timeout_s
        if self._context.received.channel.hearing_for_s(now_s) < patience_s:
            return set()
        return {node for node, at_s in self._reported_at_s.items() if now_s - at_s > patience_s}

    def _blocking_the_quorum(self, now_s: float) -> set[int]:
        """If so many keepers have gone quiet that nothing can be published, they are replaced before the timeout."""
        received, patience_s = self._context.received, _QUIET_S + self._context.budget.rtt.timeout_s
        if min(received.channel.hearing_for_s(now_s), now_s - self._changed_at_s) < patience_s:
            return set()
        quiet = {node for node in self._keepers if not received.reaches(node, now_s, patience_s)}
        return quiet if len(self._keepers - quiet) < QUORUM else set()

    def _load(self, node: int) -> int:
        """Keepers are apart from the other roles as far as can be, so that losing a role does not lose a copy too."""
        if (plan := self._context.plans.newest) is None:
            return 0
        return 3 if node == plan.coordinator else 2 if node in plan.filterers else int(node in plan.senders)

    def _recruit(self, unfit: set[int], busy: set[int], now_s: float) -> None:
        """An unfit keeper stays if nobody is better, since it may still acknowledge. Busy ones go one at a time."""
        received = self._context.received
        suspects = self._relied_on() - self._reported_at_s.keys()  # as keepers again, they would hide a reboot

        def drawbacks(node: int) -> tuple[bool, bool, int]:
            failed_lately = node in suspects or now_s - self._failed_at_s.get(node, -math.inf) < _BACKOFF_S
            return not received.reaches(node, now_s, _QUIET_S), failed_lately, self._load(node)

        candidates = [
            node for node in received.heard_at_s if node not in self._keepers and received.reaches(node, now_s)
        ]
        self._random.shuffle(candidates)
        relievable = sorted(unfit) or [max(sorted(busy), key=self._load)] if unfit or busy else []
        for node in sorted(candidates, key=drawbacks):
            out_of_touch, failed_lately, load = drawbacks(node)
            if len(self._keepers) >= KEEPERS:
                if (
                    not relievable
                    or out_of_touch
                    or failed_lately
                    or (not unfit and load >= self._load(relievable[-1]))
                ):
                    break
                self._keepers.remove(relieved := relievable.pop())
                self._retired_at_s[relieved] = now_s
            self.enlist(node, now_s)
