"""Finds that a leader's clock has stood still, as a paused virtual machine's does. It would date new sound over old.

Room time then leaps ahead of that clock. Any node can make it do so, so the leader asks the nodes' own crystals.
"""

import math

from micmesh.gateway.context import GatewayContext
from micmesh.gateway.playout.stream import BREAK_S, MOST_DRIFT
from micmesh.gateway.stamps import term_stamp
from micmesh.protocol.messages import Takeover, Topic

_ASKS_FOR_S = 0.4
_ASK_EVERY_S = 0.06


class StoppedClock:
    def __init__(self, context: GatewayContext) -> None:
        self.lost_s = 0.0  # once the nodes have confirmed it
        self._context = context
        self._last = 0, 0.0, 0.0  # a time base, a time by the gateway's clock, and room time then
        self._leapt_at_s = self._ask_at_s = math.inf

    def step(self, term: int, now_s: float) -> float | None:
        """None unless the clock is in doubt. Then the leader must date nothing, and call this again at that time."""
        context, (time_base, then_s, room_s) = self._context, self._last
        if not context.time.locked:
            return None
        leap_s = context.time.room_s(now_s) - room_s - (now_s - then_s)
        if time_base == context.time.time_base and leap_s > BREAK_S + MOST_DRIFT * (now_s - then_s):
            if self._leapt_at_s == math.inf:
                self._leapt_at_s = self._ask_at_s = now_s
                context.clock_witnesses.forget()
            if context.clock_witnesses.confirm(leap_s, BREAK_S):
                self.lost_s = leap_s * (now_s >= self._leapt_at_s + _ASKS_FOR_S)
            if now_s < self._leapt_at_s + _ASKS_FOR_S or self.lost_s:
                return self._ask(term, now_s)
        self._last, self._leapt_at_s = (context.time.time_base, now_s, context.time.room_s(now_s)), math.inf
        return None

    def _ask(self, term: int, now_s: float) -> float:
        if now_s >= self._ask_at_s:
            link, revision = self._context.link, self._context.listening.state.revision
            link.send(Topic.NEWS, Takeover(term, term_stamp(term, link.keys), 0, (term + 1, 0), revision))
            self._ask_at_s = now_s + _ASK_EVERY_S
        return self._ask_at_s
