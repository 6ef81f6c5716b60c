"""Keeps sensitive frames away from splice points, where a stream changes microphone, falls silent, starts or stops.

A cut through a loud vowel clicks, and any filter run over the stream spreads the click to both sides. A frame that is
little better than its microphone has no margin for that, so its head marks that end as fragile. A fragile end must meet
the same microphone. If it cannot, a degraded frame replaces the frame, as it does one that is too faint for 16 bits.

The microphone's node may die at any time, so a frame with a fragile end is published only once the gateway holds that
node's signal for the next frame. Ages count from a frame's first sample.
"""

import math

from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.backfill import Backfill
from micmesh.gateway.versions import Entry, Position, of_signal
from micmesh.protocol import timing
from micmesh.protocol.messages import Frame, FrameVersion, SignalsRequest
from micmesh.protocol.retransmit import NackScheduler

_TURNS_S = 0.006  # in which the references send theirs
_LOOK_EVERY_S = 0.003


class SplicePoints:
    """Serves one stream."""

    def __init__(self, context: GatewayContext, backfill: Backfill) -> None:
        self._context = context
        self._backfill = backfill
        self._nacks = NackScheduler[int](context.link)  # by node
        self._given_up_slot = -1

    def spliced(
        self, version: FrameVersion, frame: Frame, before: Position, is_last: bool, now_s: float
    ) -> FrameVersion | None:
        """Returns `version`, which is of a head's `frame`; or a degraded replacement; or None while that is fetched."""
        moved = frame.reference != before.reference
        plain = bool(frame.coded) and len(frame.nodes) == 1 and not frame.borrowed
        cut_before = (moved and plain) or (frame.fragile_start and (moved or before.silent))
        at_an_end = bool(frame.coded) and (before.seq == 0 or is_last)
        abandoned = frame.slot == self._given_up_slot or self._is_abandoned(version, now_s)
        if not (frame.faint or cut_before or at_an_end or abandoned):
            return version
        node = frame.reference if plain else self._backfill.best_heard(frame.slot, frame.nodes)
        if (
            node != frame.reference and now_s < version.captured_at + timing.SPLICE_NACK_AGE_S
        ):  # another would be a new splice
            self._ask(frame.reference, frame.slot, now_s)
            return None
        if node is None:
            return version
        coded = frame.coded if plain else self._context.received.slots[frame.slot].signals[node]
        return of_signal(version, node, coded)

    def holds(self, entry: Entry, now_s: float) -> bool:
        """Whether it may not be published yet."""
        version = entry.version
        return (
            not entry.adopted
            and now_s < version.captured_at + timing.SPLICE_GIVE_UP_AGE_S
            and self._lacks_next(version)
        )

    def gives_up(self, entry: Entry, now_s: float) -> bool:
        """Whether it must be taken back. It is then chosen again, degraded."""
        version = entry.version
        if (
            entry.adopted
            or now_s >= version.captured_at + timing.SPLICE_TOO_LATE_AGE_S
            or not self._is_abandoned(version, now_s)
        ):
            return False
        self._given_up_slot = version.slot
        return True

    def request(self, entry: Entry, now_s: float) -> float:
        """Requests the next frame if it is overdue, and returns when to look again."""
        if not self.holds(entry, now_s):
            return math.inf
        version, hop_s = entry.version, self._context.budget.rtt.median_s / 2
        due_s = version.captured_at + timing.NEXT_RECORDED_AGE_S + hop_s
        # If its last block has come and makes no frame, the one before was lost, or the two are too long for a frame.
        if now_s >= (
            due_s if self._was_heard(version, timing.NEXT_RECORDED_AGE_S, now_s) else due_s + _TURNS_S + hop_s
        ):
            self._ask(version.reference, version.slot + 1, now_s)
        return min(max(due_s, now_s + _LOOK_EVERY_S), version.captured_at + timing.SPLICE_GIVE_UP_AGE_S + 1e-4)

    def _ask(self, node: int, slot: int, now_s: float) -> None:
        missing = node not in self._context.received.slots[slot].signals
        if (
            missing
            and now_s >= self._nacks.due_at_s(node, self._context.budget.rtt.clear_s)
            and self._context.received.is_sending(node, now_s)
        ):
            self._nacks.send(node, SignalsRequest((slot,)), [node], now_s)

    def _lacks_next(self, version: FrameVersion) -> bool:
        return version.fragile_end and version.reference not in self._context.received.slots[version.slot + 1].signals

    def _is_abandoned(self, version: FrameVersion, now_s: float) -> bool:
        """The next frame has not come. If it was too late to request it, any recent packet from that node is enough."""
        overdue = now_s >= version.captured_at + timing.SPLICE_GIVE_UP_AGE_S and self._lacks_next(version)
        # A gateway that has gone deaf could get no other version acknowledged.
        hearing = self._context.received.channel.has_heard(version.captured_at + timing.NEXT_RECORDED_AGE_S + _TURNS_S)
        came_late = version.emitted_at > version.captured_at + timing.SPLICE_NACK_AGE_S
        return overdue and hearing and not (came_late and self._was_heard(version, timing.SPLICE_NACK_AGE_S, now_s))

    def _was_heard(self, version: FrameVersion, since_age_s: float, now_s: float) -> bool:
        return self._context.received.reaches(version.reference, now_s, now_s - version.captured_at - since_age_s)


def cuts_short(frame: Frame, before: Position) -> bool:
    """Whether this frame would splice at the sensitive end of the one before, whose microphone must go on instead."""
    return before.fragile_end and (frame.reference != before.reference or not frame.coded)
