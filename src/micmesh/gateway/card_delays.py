"""Gives a late sound card's delay back to a node that has lost it with its disk, for the rest of the meeting.

After a power cut the gateway carries its streams on, sooner than the nodes can survey their cards again.
"""

import math

from micmesh.gateway.listening import ListeningAnnouncer
from micmesh.protocol.link import Heard, Link
from micmesh.protocol.messages import CardDelays, Sketches, TimeRequest, Topic

_TELL_EVERY_S = 0.1
_TELL_FOR_S = 2.0


class CardDelayMemory:
    def __init__(self, link: Link, listening: ListeningAnnouncer) -> None:
        self._link = link
        self._listening = listening
        self._meeting = ""
        self._delays_ms: dict[int, int] = {}  # by node, as it has said itself
        self._untold_at_s: dict[int, float] = {}  # when each last seemed not to know its own
        self._due_s = -math.inf

    def receive(self, heard: Heard) -> None:
        message = heard.message
        if isinstance(message, Sketches) and message.card_delay_ms is not None:
            self._delays_ms[heard.sender] = message.card_delay_ms
            self._untold_at_s.pop(heard.sender, None)
        # A node that has booted asks the time before it can give any sound.
        elif self._delays_ms.get(heard.sender) and isinstance(message, Sketches | TimeRequest):
            self._untold_at_s[heard.sender] = heard.at_s

    def step(self, now_s: float) -> float:
        state = self._listening.state
        if state.meeting != self._meeting or (not state.meeting and state.stop is not None):
            self._meeting, self._delays_ms, self._untold_at_s = state.meeting, {}, {}
        if self._untold_at_s and now_s >= self._due_s:
            self._due_s = now_s + _TELL_EVERY_S
            self._untold_at_s = {node: at_s for node, at_s in self._untold_at_s.items() if now_s - at_s < _TELL_FOR_S}
            if delays_ms := {node: self._delays_ms[node] for node in sorted(self._untold_at_s)}:
                self._link.send(Topic.HEARTBEATS, CardDelays(delays_ms))  # one for all: a whole room may be asking
        return self._due_s if self._untold_at_s else math.inf
