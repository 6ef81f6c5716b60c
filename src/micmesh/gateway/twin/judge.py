"""Whether a twin takes over: one value has the evidence, and one pure function gives the verdict.

A twin asks nobody for leave: its ids are its own, so a wrong guess costs only a change of ids. But it takes over only
if it would do better. So each fault of the leader is weighed against the same part of the twin: a silent wire against
its own cable, a lost radio against its own radio, a stall against its own stalls. See journal/who-leads.md.
"""

from enum import StrEnum
from typing import NamedTuple

from micmesh.protocol.starvation import LATE_S
from micmesh.protocol.timing import DEADLINE_S

TAKEOVER_S = 0.05  # from the verdict until a client has the twin's first frame
LEAST_SILENCE_S = 0.03  # two beats are missing
MOST_SILENCE_S = 0.375  # and the proofs are then still in hand before the mirror is too old
IDLE_SILENCE_S = 0.3  # if no frame is due
_STARVED_SILENCE_S = 0.09  # the gateways may share the nodes' machine, before the twin has felt that itself
_CUT_OFF_S = 0.25  # longer than an ordinary spell of loss
_SPELLS = 3.0  # or so many times the twin's own worst: on a radio that fails both, it would do no better
_AS_LONG = 1.2  # two stalls that differ by less are alike
_WORSE_BY_SHARE, _WORSE_BY_FACTOR = 0.15, 3.0  # two like machines do not differ by both, even for two seconds
_MOST_LATE_SHARE = 0.1  # of a leader's frames
_SLOWER_BY_FACTOR = 4.0  # on one crowded machine a leader, which has more to do, is woken up to three times as late


class Cause(StrEnum):
    HANDED_OVER = "handed over"
    ENDED = "ended"
    SILENT = "silent"
    UNPLUGGED = "unplugged"  # it is silent only on the wire. So it may go on, and keeps its lease.
    CUT_OFF = "cut off"
    UNREACHED = "unreached"
    LATE = "late"
    OF_NO_USE = "of no use"


class Form(NamedTuple):
    """How well each gateway has lately kept time."""

    leaders_lost_share: float = 0.0  # of the last seconds
    leaders_late_share: float = 0.0  # of its frames
    leaders_oversleep_s: float = 0.0
    own_oversleep_s: float = 0.0
    own_lost_share: float = 0.0
    own_jitter_s: float = 0.0  # its longest delay that was no stall
    own_stalls_s: float = 0.0  # their sum, in which the latest weigh more
    own_deaf_s: float = 0.0  # its longest spell
    stall_as_leader_s: float = 0.0  # its longest of the last minute. Stalls may go with the lead.
    is_room_starved: bool = False

    @property
    def is_leader_worse(self) -> bool:
        bearable_share = _WORSE_BY_SHARE + _WORSE_BY_FACTOR * self.own_lost_share
        return self.leaders_lost_share > bearable_share and not self.stall_as_leader_s

    @property
    def is_leader_late(self) -> bool:
        """Returns whether frames are late, and the leader's own slowness explains it."""
        is_slower = self.leaders_oversleep_s > max(LATE_S, _SLOWER_BY_FACTOR * self.own_oversleep_s)
        return is_slower and self.leaders_late_share > _MOST_LATE_SHARE

    @property
    def allowance_s(self) -> float:
        """Returns for how long a leader may stand still, and be no worse than this twin."""
        if self.stall_as_leader_s and self.own_stalls_s:  # it lost the room by a habit, which it still has
            return MOST_SILENCE_S
        least_s = _STARVED_SILENCE_S if self.is_room_starved else LEAST_SILENCE_S + self.own_jitter_s
        return min(max(least_s + self.own_stalls_s, _AS_LONG * self.stall_as_leader_s), MOST_SILENCE_S)


def bearable_silence_s(form: Form, next_frames_age_s: float) -> float:
    """Returns how long a silence costs the leader its place. Takes the age of its next frame as the silence began.

    The leader's own past never makes that longer.
    """
    if form.is_leader_worse:
        return LEAST_SILENCE_S
    spare_s = DEADLINE_S - TAKEOVER_S - next_frames_age_s
    return max(min(spare_s, IDLE_SILENCE_S), form.allowance_s)


def bearable_cut_s(form: Form) -> float:
    """Returns for how long a leader that runs may be out of touch with the nodes."""
    return max(_CUT_OFF_S, _SPELLS * form.own_deaf_s) + min(form.own_stalls_s, MOST_SILENCE_S)


class Evidence(NamedTuple):
    # Of the leader.
    hands_over: bool = False
    has_ended: bool = False  # its machine has closed the connection
    is_silent: bool = False  # on the wire, for longer than `bearable_silence_s`
    is_on_the_air: bool = False  # it has been heard there since
    is_off_the_air: bool = False  # for long, and still after the twin's own radio was shown to work
    is_cut_off: bool = False  # from the nodes, either way, for longer than `bearable_cut_s`
    is_unreached: bool = False  # by any proxy, for seconds in which one reached the twin
    stays_late: bool = False  # `Form.is_leader_late` has held for seconds
    is_of_no_use: bool = False  # as `LeaderWatch` finds
    # Of the twin.
    hears_most: bool = False  # of the nodes, lately
    is_heard: bool = False  # by nodes, lately
    has_the_proxy: bool = False  # unless the leader has none either
    was_late: bool = False  # when it led, not long ago. The load may go with the lead.
    has_the_room: bool = False  # a roll call in the silence was answered, and it has heard most nodes since
    is_plugged_in: bool = False  # a proxy answered promptly in the silence
    is_in_touch: bool = False  # a node answered it, and the leader was still cut off a while later


def verdict(evidence: Evidence) -> Cause | None:
    """Returns why the twin must take over now, or None. A leader that has left is worse than any twin."""
    if evidence.hands_over:
        return Cause.HANDED_OVER if evidence.hears_most else None
    if evidence.has_ended:
        return Cause.ENDED if evidence.hears_most else None
    if evidence.is_cut_off and evidence.is_in_touch:
        return Cause.CUT_OFF
    is_the_leaders_silence = evidence.is_plugged_in or evidence.is_off_the_air
    if evidence.is_silent and evidence.has_the_room and is_the_leaders_silence:
        return Cause.UNPLUGGED if evidence.is_on_the_air else Cause.SILENT
    could_serve = evidence.hears_most and evidence.is_heard and evidence.has_the_proxy
    if evidence.is_unreached and could_serve:
        return Cause.UNREACHED
    if evidence.stays_late and could_serve and not evidence.was_late:
        return Cause.LATE
    return Cause.OF_NO_USE if evidence.is_of_no_use else None
