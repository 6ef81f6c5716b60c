"""When a twin takes over. It asks nobody for leave: its ids are its own, so a wrong guess costs only a change of ids.

It does so when the leader hands over or its process ends, when it is silent while a frame is due, or when it has lost
the radio. In each case the twin must itself hear most of the room. What this leaves undecided for half a second falls
to the slower way of `failover/`.
"""

import math
from enum import StrEnum

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.gateway.context import GatewayContext
from micmesh.gateway.failover.rival import NODES_COUNT_S
from micmesh.gateway.punctuality import FadingWorst
from micmesh.gateway.twin.mirror import Mirror
from micmesh.gateway.twin.pulse import Pulse
from micmesh.gateway.twin.roll_call import RollCaller
from micmesh.gateway.twin.words import BEAT_EVERY_S
from micmesh.protocol.messages import ReplicaSet
from micmesh.protocol.timing import DEADLINE_S

_DUE_AGE_S = 0.2  # a silent leader keeps its place until a frame is so old
_IDLE_SILENCE_S = 0.3  # or for so long, if no frame is due
_CURRENT_S = 0.5  # a leader that is only unplugged may have published for so long past the mirror, and no longer
_PROOF_S = 0.01  # the last of the silence, in which a proxy and the nodes are asked for a sign
_CUT_OFF_S = 0.25  # longer than an ordinary spell of loss
_SPELLS = 3.0  # or so many times the twin's own worst: on a radio that fails both, it would do no better
_STARVED_PATIENCE = 3.0  # as a factor: in a room that is short of processor time, the twin would do no better
_LATELY_S = 1.0
_LOOK_EVERY_S = 0.002


class Cause(StrEnum):
    HANDED_OVER = "handed over"
    ENDED = "ended"
    SILENT = "silent"
    UNPLUGGED = "unplugged"  # it is silent only on the wire. So it may go on, and keeps its lease.
    CUT_OFF = "cut off"
    OF_NO_USE = "of no use"  # as `LeaderWatch` finds


def most_heard_at_s(context: GatewayContext, announcement: ReplicaSet | None, now_s: float) -> float:
    """Returns the last time since which most nodes have been heard, of those that it or the leader counts."""
    counted = [at_s for at_s in context.received.heard_at_s.values() if at_s > now_s - NODES_COUNT_S]
    half = max(len(counted), announcement.progress.nodes if announcement else 0) // 2
    return sorted(counted, reverse=True)[half] if half < len(counted) else -math.inf


class Succession:
    def __init__(self, context: GatewayContext, pulse: Pulse) -> None:
        self.look_at_s = math.inf  # when to call `cause` again, unless a word comes first
        self.wants_proof = False  # that a proxy reaches this gateway. Whoever asks one resets it.
        self.proven_at_s = -math.inf
        self.has_ended = False  # the leader's machine has closed the connection
        self.deaf_spells = FadingWorst(_LATELY_S)  # this gateway's own
        self.roll_call = RollCaller(context.link)
        self._context = context
        self._pulse = pulse
        self._suspected_at_s = self._awake_at_s = -math.inf

    def is_current(self, now_s: float) -> bool:
        return now_s < self._pulse.alive_at_s + _CURRENT_S

    def cause(self, mirror: Mirror, on_the_air_at_s: float, now_s: float) -> Cause | None:
        """Returns why to take over now, if at all. The leader was last heard on the radio at that time."""
        overslept_s, self.look_at_s = now_s - self.look_at_s, math.inf
        if overslept_s > _PROOF_S:  # whatever held this gateway up may be holding the leader up too
            self._awake_at_s = now_s
        if not self.is_current(now_s):
            return None
        if mirror.report.hands_over or self.has_ended:
            hears_most = now_s < most_heard_at_s(self._context, mirror.announcement, now_s) + _LATELY_S
            return (Cause.HANDED_OVER if mirror.report.hands_over else Cause.ENDED) if hears_most else None
        if self._is_cut_off(mirror, on_the_air_at_s, now_s):
            return Cause.CUT_OFF
        if not self._is_silent(mirror, on_the_air_at_s, now_s):
            return None
        return Cause.UNPLUGGED if on_the_air_at_s > self._pulse.alive_at_s + 3 * BEAT_EVERY_S else Cause.SILENT

    def _is_silent(self, mirror: Mirror, on_the_air_at_s: float, now_s: float) -> bool:
        """The silence may be of this gateway's own cable, or of a split that has left it with few nodes."""
        alive_at_s, due_s = self._pulse.alive_at_s, self._gives_up_at_s(mirror, now_s)
        if now_s < due_s - _PROOF_S:
            self.look_at_s = due_s - _PROOF_S
            return False
        if self._suspected_at_s < alive_at_s:
            self._suspected_at_s, self.wants_proof = now_s, True
            self.roll_call.begin()
        self.look_at_s = now_s + _LOOK_EVERY_S
        is_plugged_in = self.proven_at_s >= self._suspected_at_s
        is_off_the_air = now_s > max(on_the_air_at_s, alive_at_s) + _IDLE_SILENCE_S
        has_the_room = most_heard_at_s(self._context, mirror.announcement, now_s) >= self.roll_call.answered_at_s
        if not has_the_room:
            self.roll_call.step(now_s)
        return now_s >= due_s and has_the_room and (is_plugged_in or is_off_the_air)

    def _gives_up_at_s(self, mirror: Mirror, now_s: float) -> float:
        pulse = self._pulse
        patience_s = pulse.patience_s(now_s)
        if self._context.plans.starvation.is_room_starved:
            patience_s *= _STARVED_PATIENCE
        could_be_on_time_from = pulse.alive_at_s - pulse.behind_s - DEADLINE_S
        due_s = mirror.next_captured_at(could_be_on_time_from) + pulse.behind_s + _DUE_AGE_S
        return max(min(due_s, pulse.alive_at_s + _IDLE_SILENCE_S), max(pulse.alive_at_s, self._awake_at_s) + patience_s)

    def _is_cut_off(self, mirror: Mirror, on_the_air_at_s: float, now_s: float) -> bool:
        """A jam or a starved room keeps both gateways out of touch alike, so there only deafness counts."""
        report, plans = mirror.report, self._context.plans
        patience_s = max(_CUT_OFF_S, _SPELLS * self.deaf_spells.worst_s)
        if report.at < mirror.awake_at + patience_s:  # a leader that was busy has had no time to get in touch
            return False
        is_deaf = report.at > report.radio_at + patience_s
        is_apart = report.at > report.in_touch_at + patience_s and now_s > on_the_air_at_s + patience_s
        is_troubled = plans.congestion_level > 0 or plans.starvation.is_room_starved
        if not (report.places and (is_deaf or (is_apart and not is_troubled))):
            return False
        is_hearing = self._context.received.channel.hearing_for_s(now_s) > _LATELY_S
        return (
            is_hearing and now_s < most_heard_at_s(self._context, mirror.announcement, now_s) + _CUT_OFF_S - SLOT_S / 2
        )
