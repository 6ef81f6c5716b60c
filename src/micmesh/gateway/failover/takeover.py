"""How a gateway comes to lead: it fences the nodes with a higher term, and adopts what may have been published.

Usually it first claims the archive's log, and then recovers the few frames that the log lacks. If the archive is away
or far behind, it recovers only the tail of each stream and leaves the rest to a `Backlog`. If it cannot be sure of even
the tails, it leads all the same, and the talkers get new streams.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover import adoption
from micmesh.gateway.failover.claim import Claim, next_term
from micmesh.gateway.failover.log_recovery import LogRecovery, newest, tails, unarchived
from micmesh.gateway.replication.checkpoint import Checkpoint
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import FrameVersion, ReplicaSet, Superseded

_ARCHIVE_WAIT_S = 0.3
_NO_PREDECESSOR_S = 2.0  # of answers, none of which knows of one
_BACK_OFF_S = 0.4
_UNSURE_S = 6.0  # for keepers that do not answer, and for a majority
_LONG_BACKLOG_FRAMES = 400  # a second's fetching


@dataclass(frozen=True)
class Succession:
    adoptions: adoption.Adoptions
    # With a backlog, the streams that were born before this slot and are not adopted have an unknown past.
    unknown_before_slot: float | None = None


class Takeover:
    def __init__(
        self,
        context: GatewayContext,
        journal: Sequence[FrameVersion],
        known: ReplicaSet | None,
        yields: bool,
        now_s: float,
    ) -> None:
        self.claim = Claim(next_term(known.term if known else 0, context.link.boot, now_s), context.link.boot, yields)
        self.recovery = LogRecovery(context, journal, known)
        self.deposed = False
        self._context = context
        self._began_s = now_s
        self._won_term = self._refusals = 0
        self._backs_off_until_s = -math.inf
        self._asked: tuple[int, bool, bool] | None = None  # the term; whether for all; whether it knew a predecessor

    @property
    def has_fenced(self) -> bool:
        return self._asked is not None

    def receive(self, heard: Heard) -> None:
        if isinstance(refusal := heard.message, Superseded) and refusal.term > self.claim.term:
            # The archive will show whether that gateway came after this one, or before and has been forgotten.
            self.claim.raise_to(next_term(refusal.term, self._context.link.boot, heard.at_s))
            # Refused again, it has a living rival, and two would outbid each other while the archive is away.
            jitter = 1 + self._context.link.boot % 1024 / 512
            self._backs_off_until_s = heard.at_s + min(self._refusals, 4) * _BACK_OFF_S * jitter
            self._refusals += 1
        else:
            self.recovery.receive(heard)

    def step(self, now_s: float) -> float:
        claim, recovery = self.claim, self.recovery
        self.deposed = 0 < self._won_term < claim.rival_term
        claim.confirmed = recovery.archived
        if claim.is_outbid:
            claim.raise_to(next_term(claim.rival_term, self._context.link.boot, now_s))
        checkpoint = Checkpoint.at(claim.head) if claim.head else None
        if checkpoint:
            self._won_term = claim.term
            recovery.replica_set = newest(recovery.replica_set, checkpoint.replica_set)
        elif not self.has_fenced and now_s < (until_s := max(self._began_s, claim.answered_at_s) + _ARCHIVE_WAIT_S):
            return until_s
        elif self._won_term and now_s < claim.answered_at_s + _ARCHIVE_WAIT_S:
            return now_s + _ARCHIVE_WAIT_S
        if now_s < self._backs_off_until_s:
            return self._backs_off_until_s
        for_all = checkpoint is not None and self._backlog_frames(checkpoint) < _LONG_BACKLOG_FRAMES
        if self._asked != (asked := (claim.term, for_all, for_all or recovery.replica_set is not None)):
            self._asked = asked
            claim.insist()
            recovery.begin(
                unarchived(claim.term, checkpoint)
                if checkpoint and for_all
                else tails(claim.term, recovery.replica_set)
            )
        return recovery.step(now_s)

    def succession(self, now_s: float) -> Succession | None:
        """None until the gateway may lead."""
        recovery, head, time = self.recovery, self.claim.head, self._context.time
        if self._asked is None or self._asked[0] != self.claim.term or self.deposed:
            return None
        if head and self._asked[1] and recovery.has_quorum:
            return Succession(
                adoption.after_the_archive(Checkpoint.at(head), recovery.versions(), recovery.replica_set)
            )
        if not time.locked:
            return None
        known, plan, now_slot = recovery.replica_set, self._context.plans.newest, time.room_s(now_s) / SLOT_S
        if known and plan and recovery.has_quorum and (head or recovery.has_majority):
            planned = {group.stream for group in plan.published}
            adoptions = adoption.from_the_tails(known.progress, recovery.versions())
            before_slot = min(known.progress.slot or now_slot, now_slot)
            return Succession({stream: it for stream, it in adoptions.items() if stream in planned}, before_slot)
        return (
            Succession({}, now_slot) if recovery.has_waited(_UNSURE_S if known else _NO_PREDECESSOR_S, now_s) else None
        )

    def _backlog_frames(self, checkpoint: Checkpoint) -> int:
        published = known.progress.published if (known := self.recovery.replica_set) else {}
        archived = {stream: position.seq for stream, position in checkpoint.positions.items()}
        return sum(max(seq - archived.get(stream, 0), 0) for stream, seq in published.items())
