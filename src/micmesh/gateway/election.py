"""How a gateway comes to lead, and whether its clock may. It stands by, is a candidate, and then has a `Mandate`."""

import math
from random import Random
from typing import NamedTuple

from micmesh.archive.exchange import Answer, Known, Request
from micmesh.archive.summary import Summary
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover.calendar import OrdersDate, correction_s, dates_alike, is_in_step, trim_s
from micmesh.gateway.failover.candidate import Candidate
from micmesh.gateway.failover.inheritance import summary_of
from micmesh.gateway.failover.rival import NODES_COUNT_S, Rival
from micmesh.gateway.failover.standby import LeaderWatch
from micmesh.gateway.orders import Orders
from micmesh.gateway.versions import COPIES
from micmesh.protocol.messages import Progress, ReplicaSet
from micmesh.protocol.station import Note
from micmesh.protocol.wal import WriteAheadLog

WATCH_EVERY_S = 0.05
_LOOK_EVERY_S = 0.25  # at the archive, while it is a candidate
_LEADER_SAVES_S = 3.0  # within this, while anyone talks
_WORD_HOLDS_S = 1.0  # the proxy's, which itself goes on for 2 s after the leader's last frame
_LOOKS_S = 1.0  # in which a candidate sees whether the archive grows


class Mandate(NamedTuple):
    candidate: Candidate
    archive: Known | None
    in_step_with: int  # see `Clock`
    dates_alike: bool  # see `Names`
    counts_the_roster_until_s: float  # see `Rivalry`


class Election:
    def __init__(
        self, context: GatewayContext, orders: Orders, journal: WriteAheadLog, random: Random, *, standby: bool
    ) -> None:
        self.watch = LeaderWatch(context, random) if standby else None
        self.rival = Rival(context.link)
        self.candidate: Candidate | None = None
        self.mandate: Mandate | None = None
        self.correction_s = 0.0  # if not 0, the gateway's clock is wrong by so much, and it may do nothing more
        self._context = context
        self._orders = orders
        self._journal = journal
        self._archive: Known | None = None  # as a candidate finds it
        self._claim = 0  # of the candidate's last request
        self._look_at_s = self._archive_grew_at_s = self._served_at_s = -math.inf
        self._told_at_s = -math.inf  # by the proxy or the archive, of whether a leader is at work
        self._checked_version: int | None = -1  # of the ledger that its date was held against; None after the archive

    def hear_a_proxy(self, now_s: float, *, is_served: bool, is_down: bool) -> None:
        """It says whether the other gateway is giving clients frames, or surely `is_down`."""
        self._told_at_s = now_s
        if is_served:
            self._served_at_s = now_s
        if is_down:
            self.rival.note_down(now_s)

    def step(self, now_s: float) -> float:
        """Call it until there is a `mandate`. Returns when to do so again."""
        watch, candidate, context = self.watch, self.candidate, self._context
        if watch and self._stands_by(watch, now_s):
            return now_s + WATCH_EVERY_S
        if candidate is None:
            candidate = self.candidate = Candidate(context, watch, now_s)
        if context.received.count_in_reach(now_s) < COPIES:
            candidate.since_s = now_s  # it could publish nothing
        # A standby that hears only a few nodes must not depose a leader that may still be at work.
        is_cut_off = watch and not candidate.has_asked and watch.may_be_cut_off(now_s)
        if is_cut_off and self._may_have_a_leader(candidate, now_s):
            return now_s + WATCH_EVERY_S
        if candidate.can_check_the_clock(now_s):
            by_s = self._correction_s(last := candidate.predecessor, self._stored(), self._archive, now_s)
            by_s = by_s or (trim_s(last.progress, context, now_s) if last else 0.0)
            if by_s and self._archive is None and now_s < candidate.since_s + _LOOKS_S:
                return candidate.step(now_s)  # the archive knows best how far the room's time has come
            self.correct(by_s)
            if self.correction_s:
                return math.inf
            candidate.date(now_s)
        has_a_leader = watch and not candidate.is_remembered and now_s < self._archive_grew_at_s + _LEADER_SAVES_S
        if has_a_leader or not candidate.may_lead(self._archive, now_s):
            return candidate.step(now_s)
        last, stored = candidate.predecessor, self._stored()
        self.correct(self._correction_s(last, stored, self._archive, now_s))
        if not self.correction_s:
            in_step_with = last.term if last and is_in_step(last.progress, stored, context, now_s) else 0
            is_alike = dates_alike(last.progress if last else None, stored if self._archive else None, context, now_s)
            self._win(candidate, in_step_with, is_alike, now_s)
        return math.inf

    def succeed(self, last: ReplicaSet, now_s: float) -> Mandate:
        """For a twin, which asks nobody. `last` is what its leader would announce now."""
        self.candidate, self._archive = Candidate(self._context, self.watch, now_s), None
        self.candidate.succeed(last, now_s)
        return self._win(self.candidate, last.term, True, now_s)

    def look_at_s(self, now_s: float) -> float:
        """Returns when a candidate next asks the archive."""
        if self.candidate is None:
            return math.inf
        has_a_new_claim = self.candidate.awaits_the_archive and self.candidate.claim != self._claim
        return now_s if has_a_new_claim else self._look_at_s

    def look(self, now_s: float) -> Request:
        self._look_at_s, self._claim = now_s + _LOOK_EVERY_S, self.candidate.claim if self.candidate else 0
        return Request(term=0, claims=self._claim)

    def answered(self, answer: Answer, now_s: float) -> None:
        if answer.stored:
            if self._archive and answer.known and answer.known.summary != self._archive.summary:
                self._archive_grew_at_s = now_s
            self._archive, self._told_at_s = answer.known, now_s
        if self.candidate:
            self.candidate.answered(answer, self._claim)

    def check_the_date_again(self, known: Known | None, now_s: float) -> None:
        """For a leader that began without the archive. That or the orders may show that the room has had this time."""
        version = self._orders.ledger.version
        if self.candidate and self._checked_version is not None and (known or version != self._checked_version):
            has_a_proxys_date = self._orders.proxy_ahead_s > -math.inf
            self._checked_version = None if known else version if has_a_proxys_date else -1
            stored = known.summary if known else Summary()
            self.correct(max(self._correction_s(self.candidate.predecessor, stored, known, now_s), 0))

    def correct(self, by_s: float) -> None:
        if by_s:
            self.correction_s = by_s
            self._context.link.emit(Note("calendar", {"correction_s": by_s}))

    def _win(self, candidate: Candidate, in_step_with: int, is_alike: bool, now_s: float) -> Mandate:
        if self.watch:
            self.watch.stop()
        self._checked_version = None if self._archive else -1
        may_be_split = self.watch and self.watch.may_be_cut_off(now_s) and self.rival.is_down(now_s)
        counts_until_s = now_s + NODES_COUNT_S if may_be_split else -math.inf
        self.mandate = Mandate(candidate, self._archive, in_step_with, is_alike, counts_until_s)
        return self.mandate

    def _stands_by(self, watch: LeaderWatch, now_s: float) -> bool:
        """A candidate that has asked gives way only to a higher term."""
        context = self._context
        if self.candidate and self.candidate.has_asked:
            has_a_leader = watch.term > self.candidate.term
        else:
            has_a_leader = not watch.is_leader_gone(now_s)
            if context.time.locked:
                self.rival.stand_by(watch.follows(now_s), now_s)
        if has_a_leader:
            self.candidate = self._archive = None
            # It sets its clock now, so that a takeover need not wait for that.
            if watch.replica_set and context.time.locked and context.clock_witnesses.has_overheard:
                by_s = self._correction_s(watch.replica_set, Summary(), None, now_s)
                self.correct(by_s or trim_s(watch.replica_set.progress, context, now_s))
        return has_a_leader

    def _may_have_a_leader(self, candidate: Candidate, now_s: float) -> bool:
        until_s = max(self._archive_grew_at_s + _LEADER_SAVES_S, self._served_at_s + _WORD_HOLDS_S)
        return now_s < max(until_s, candidate.since_s + _LOOKS_S) or not self._has_a_witness(candidate, now_s)

    def _has_a_witness(self, candidate: Candidate, now_s: float) -> bool:
        """That nobody else leads. Without the other's word, the room must have been without a leader for long."""
        is_heard = self.rival.stands_by(now_s) or (self.watch and self.watch.hears_the_leader(now_s))
        if is_heard or self.rival.is_down(now_s):
            return True
        is_known = self._archive and candidate.predecessor is None
        led_at_s = self._stored().heard_until(now_s) if is_known else candidate.since_s
        can_serve = now_s < self._told_at_s + _WORD_HOLDS_S or self._context.listening.hears_the_proxy(now_s)
        return can_serve and now_s > led_at_s + NODES_COUNT_S

    def _stored(self) -> Summary:
        journalled = summary_of(self._journal)
        return journalled.merged(self._archive.summary) if self._archive else journalled

    def _correction_s(self, last: ReplicaSet | None, stored: Summary, known: Known | None, now_s: float) -> float:
        orders = self._orders
        ordered = OrdersDate.of(orders.ledger, orders.term, now_s + orders.proxy_ahead_s, known is not None)
        return correction_s(last.progress if last else Progress(), stored, self._context, now_s, ordered)
