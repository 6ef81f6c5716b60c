"""A twin's roll call, which shows whether the room is on its side of whatever has silenced its leader.

To listen is not enough: datagrams from before a split are still in flight, and a twin that hears may not be heard.
The first answer settles both, since whatever arrives after it has crossed the radio as it is now.
"""

import math

from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import Present, RollCall, Topic
from micmesh.protocol.timing import RTT_S

_FIRST_REPEAT_S = 1.5 * RTT_S  # each further one waits twice as long, since the air may still be a leader's


class RollCaller:
    def __init__(self, link: Link) -> None:
        self.answered_at_s = math.inf  # when the first answer to the present call came
        self._link = link
        self._number = 0
        self._repeat_at_s, self._repeat_after_s = math.inf, _FIRST_REPEAT_S

    def begin(self) -> None:
        """Forgets the last call. The next `step` sends a new one."""
        self._number += 1
        self.answered_at_s = math.inf
        self._repeat_at_s, self._repeat_after_s = -math.inf, _FIRST_REPEAT_S

    def step(self, now_s: float) -> None:
        """Sends the call if that is due. Call it for as long as too few nodes have been heard."""
        if now_s >= self._repeat_at_s:
            self._link.send(Topic.NEWS, RollCall(self._number))
            self._repeat_at_s = now_s + self._repeat_after_s
            self._repeat_after_s *= 2

    def receive(self, heard: Heard) -> None:
        if heard.message == Present(self._number):
            self.answered_at_s = min(self.answered_at_s, heard.at_s)
