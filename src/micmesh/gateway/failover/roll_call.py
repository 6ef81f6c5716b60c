"""A standby's roll calls, which show whether the nodes hear it. To listen is not enough: a radio may fail one way.

It keeps asking one node after another, which costs little air. Before it replaces a silent leader it asks all at once:
datagrams from before a split are still in flight, but whatever arrives after the first answer has crossed the radio as
it is now.
"""

import math
from collections import deque
from typing import NamedTuple

from micmesh.gateway.context import GatewayContext
from micmesh.gateway.versions import COPIES
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Present, RollCall, Topic, inbox_topic
from micmesh.protocol.timing import RTT_S

_FIRST_REPEAT_S = 1.5 * RTT_S  # each further one waits twice as long, since the air may still be a leader's
_CALM_EVERY_S, _MISSED_EVERY_S, _HURRIED_EVERY_S = 0.25, 0.05, 0.02  # between two questions to single nodes
_MISSED_S = 0.5
_REMEMBERED = 64  # calls, and answers
_FIRST_NUMBERS = 2**24  # each start draws one, since two standbys hear each other's answers


class _Answer(NamedTuple):
    node: int
    asked_at_s: float
    at_s: float


class RollCaller:
    def __init__(self, context: GatewayContext) -> None:
        self.answered_at_s = math.inf  # when the first answer to the present call of all nodes came
        self.unanswered_since_s = math.inf  # no node has answered since it asked then
        self._context = context
        self._number = context.link.boot % _FIRST_NUMBERS
        self._number_for_all: int | None = None
        self._repeat_at_s, self._repeat_after_s = math.inf, _FIRST_REPEAT_S
        self._asked_at_s: dict[int, float] = {}  # by number
        self._last_asked_at_s = -math.inf
        self._last_asked_node = -1
        self._answers = deque[_Answer](maxlen=_REMEMBERED)

    def is_heard(self, since_s: float) -> bool:
        """Returns whether as many nodes as a lease needs have answered questions that were asked since then."""
        return len({answer.node for answer in self._answers if answer.asked_at_s >= since_s}) >= COPIES

    def first_answer_at_s(self, since_s: float) -> float:
        """Returns when a node first answered a question that was asked since then, or infinity."""
        return min((answer.at_s for answer in self._answers if answer.asked_at_s >= since_s), default=math.inf)

    def ask_the_next(self, now_s: float, *, is_hurried: bool = False) -> None:
        """Asks one node, if that is due. Call it at each step."""
        every_s = _CALM_EVERY_S if self.is_heard(now_s - _MISSED_S) else _MISSED_EVERY_S
        if now_s < self._last_asked_at_s + (_HURRIED_EVERY_S if is_hurried else every_s):
            return
        received = self._context.received
        nodes = sorted(node for node in received.heard_at_s if received.reaches(node, now_s))
        if not nodes:
            return
        node = next((node for node in nodes if node > self._last_asked_node), nodes[0])
        self._number += 1
        self._last_asked_node, self._last_asked_at_s = node, now_s
        self._asked_at_s[self._number] = now_s
        self.unanswered_since_s = min(self.unanswered_since_s, now_s)
        if len(self._asked_at_s) > _REMEMBERED:
            del self._asked_at_s[min(self._asked_at_s)]
        self._context.link.send(inbox_topic(node), RollCall(self._number))

    def begin_to_ask_all(self) -> None:
        """Forgets the last call of all nodes. The next `ask_all` sends a new one."""
        self._number += 1
        self._number_for_all, self.answered_at_s = self._number, math.inf
        self._repeat_at_s, self._repeat_after_s = -math.inf, _FIRST_REPEAT_S

    def ask_all(self, now_s: float) -> None:
        """Sends that call if it is due. Call it for as long as too few nodes have been heard."""
        if self._number_for_all is not None and now_s >= self._repeat_at_s:
            self._context.link.send(Topic.NEWS, RollCall(self._number_for_all))
            self._repeat_at_s = now_s + self._repeat_after_s
            self._repeat_after_s *= 2

    def receive(self, heard: Heard) -> None:
        if not isinstance(answer := heard.message, Present):
            return
        if answer.number == self._number_for_all:
            self.answered_at_s = min(self.answered_at_s, heard.at_s)
            self.unanswered_since_s = math.inf
        elif answer.number in self._asked_at_s:
            self._answers.append(_Answer(heard.sender, self._asked_at_s[answer.number], heard.at_s))
            self.unanswered_since_s = math.inf
