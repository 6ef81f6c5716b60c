"""When a gateway looks for frames. Nothing routine wakes it, since a step costs more than what it handles.

It looks at the ages by which most frames have lately come, in a calm room and in a starved one. So a slot takes about
as many steps whether its frames come close together or far apart. See journal/looks.md.
"""

import math
from collections import deque
from collections.abc import Sequence

from micmesh.dsp.codec.framing import frame_start_s
from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.timing import HEADLESS_AGE_S, LATEST_FRAME_AGE_S, RTT_S

_SHARES = 0.6, 0.9, 0.97  # of the frames, which have come by the first looks
_REMEMBERED_FRAMES, _REVIEW_EVERY_FRAMES = 256, 16
_FIRST_GUESS_AGE_S = 0.158
_LEAST_APART_S, _MOST_APART_S = 0.004, 0.012
_BRIEF_GATHERING_S = 0.008
_OVERDUE_S = 0.01  # after the first look
_URGENT_AGE_S = 0.18
_EARLY_S = 0.002  # an event loop counts in whole milliseconds, and may wake the gateway that much too soon
_PAST_S = 0.001  # so that it is not woken just before a frame is given up
_LAST_AGE_S = LATEST_FRAME_AGE_S - 0.003  # for a frame that has no fallback
_STARVED_STEPS_A_SLOT = 4
_CHORES_AGE_S = 0.144  # long after the last slot's frames have left, so that the keepers' answers have come


class Looks:
    """The looks of a steady gateway. Ages count from the capture of a frame's first sample."""

    def __init__(self) -> None:
        self._came_ages_s = deque([_FIRST_GUESS_AGE_S], maxlen=_REMEMBERED_FRAMES)
        self._noted = 0
        self._ages_s = self._usual_ages_s()

    @property
    def overdue_age_s(self) -> float:
        """A frame that has not come by then is well behind the others."""
        return min(self._ages_s[0] + _OVERDUE_S, HEADLESS_AGE_S)

    def note(self, came_age_s: float) -> None:
        """Takes the age at which a head's frame arrived, or infinity if it was given up."""
        self._came_ages_s.append(came_age_s)
        self._noted += 1
        if self._noted % _REVIEW_EVERY_FRAMES == 0:
            self._ages_s = self._usual_ages_s()

    def next_at_s(self, captured_at: float, give_up_ages_s: Sequence[float], now_s: float) -> float:
        """Returns when to look next for the frames that were captured then."""
        age_s = now_s - captured_at
        if age_s < self._ages_s[0] - _EARLY_S:
            return captured_at + self._ages_s[0]
        usual_s = [look_s for look_s in self._ages_s if look_s > age_s + _EARLY_S]
        looks_at_s = captured_at + min([*usual_s, age_s + _MOST_APART_S])
        return min(looks_at_s, give_up_at_s(captured_at, give_up_ages_s, now_s))

    def may_gather(self, captured_at: float, looks_at_s: float) -> bool:
        """Returns whether frames wait until that look for the rest of their slot.

        Each publication costs a sync and wakes the keepers, so they wait while the rest is usual. But where stragglers
        are common, a wait seldom saves a publication, and uses up the slack that a stalled gateway needs.
        """
        first_s, *_, last_s = self._ages_s
        until_age_s = last_s if last_s <= _URGENT_AGE_S else min(first_s + _BRIEF_GATHERING_S, _URGENT_AGE_S)
        return looks_at_s < captured_at + until_age_s + _PAST_S

    def _usual_ages_s(self) -> list[float]:
        came_s = sorted(self._came_ages_s)
        first_s, *later_s = (came_s[int(share * len(came_s))] for share in _SHARES)
        ages_s = [min(first_s, HEADLESS_AGE_S + _PAST_S)]
        for age_s in later_s:
            ages_s.append(max(age_s, ages_s[-1] + _LEAST_APART_S))
        return ages_s


def give_up_at_s(captured_at: float, give_up_ages_s: Sequence[float], now_s: float) -> float:
    """Returns when a frame that is awaited next reaches one of those ages or its last chance, or else infinity."""
    limits_at_s = (captured_at + age_s for age_s in (*give_up_ages_s, _LAST_AGE_S))
    return min((at_s + _PAST_S for at_s in limits_at_s if at_s > now_s), default=math.inf)


def urgent_look_at_s(wakes_s: Sequence[float], captured_at: float, now_s: float) -> float:
    """Returns when a gateway with time to spare serves an overdue frame, whose streams ask for `wakes_s`."""
    return max(min(*wakes_s, now_s + _LEAST_APART_S), captured_at + _URGENT_AGE_S)


def is_last_look(captured_at: float, now_s: float) -> bool:
    """A frame that is sent by the next look may come with no time left to wait for another, so it must wake."""
    return now_s + _LEAST_APART_S + RTT_S >= captured_at + LATEST_FRAME_AGE_S


def chores_rest_s(room_s: float, announces_in_s: float) -> float:
    """Until a steady gateway does all that no frame waits for. That is in every second slot, or for an announcement."""
    rest_s = _until_age_s(_CHORES_AGE_S, room_s, SLOT_S)
    return rest_s + SLOT_S if announces_in_s > rest_s else rest_s


def starved_rest_s(room_s: float, give_up_age_s: float) -> float:
    """Returns how long a starved gateway rests while each step is a whole one. One of a slot's gives frames up."""
    return _until_age_s(give_up_age_s + _PAST_S, room_s, SLOT_S / _STARVED_STEPS_A_SLOT)


def _until_age_s(age_s: float, room_s: float, period_s: float) -> float:
    """Until some slot's frames are so old, or a whole number of periods from that, and at least 2 ms."""
    return (frame_start_s(0) + age_s - room_s - _EARLY_S) % period_s + _EARLY_S
