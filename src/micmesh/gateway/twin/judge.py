"""Whether a twin takes over: one value has the evidence, and one pure function gives the verdict.

A twin asks nobody for leave: its ids are its own, so a wrong guess costs only a change of ids. But it takes over only
if it would do better. So each fault of the leader is weighed against the same part of the twin: a silent wire against
its own cable, a lost radio against its own radio.
"""

from enum import StrEnum
from typing import NamedTuple


class Cause(StrEnum):
    HANDED_OVER = "handed over"
    ENDED = "ended"
    SILENT = "silent"
    UNPLUGGED = "unplugged"  # it is silent only on the wire. So it may go on, and keeps its lease.
    CUT_OFF = "cut off"
    OF_NO_USE = "of no use"


class Evidence(NamedTuple):
    # Of the leader.
    hands_over: bool = False
    has_ended: bool = False  # its machine has closed the connection
    is_silent: bool = False  # on the wire, for longer than either gateway's stalls explain, while a frame is due
    is_on_the_air: bool = False  # it has been heard there since
    is_off_the_air: bool = False  # for long, and still after the twin's own radio was shown to work
    is_cut_off: bool = False  # from the nodes, either way, by its own reports
    is_of_no_use: bool = False  # as `LeaderWatch` finds
    # Of the twin.
    hears_most: bool = False  # of the nodes, lately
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
    return Cause.OF_NO_USE if evidence.is_of_no_use else None
