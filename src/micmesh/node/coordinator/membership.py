"""Membership, as the coordinator sees it: which nodes are alive, and which follow it."""

from micmesh.dsp.primitives.units import SLOT_S
from micmesh.protocol.link import Heard
from micmesh.protocol.messages import Signal, Sketches

_SPARE_SILENCE_S = 1.6  # six batches of sketches
_ROLL_CALL_S = 0.55  # two batches
_SENDER_SILENCE_S = 0.42  # six signals


class Membership:
    def __init__(self, now_s: float) -> None:
        self._opened_at_s = now_s
        self._heard_at_s: dict[int, float] = {}
        self._signalled_at_s: dict[int, float] = {}
        self.reports: dict[int, Sketches] = {}
        self.jammed = False

    def note(self, heard: Heard) -> None:
        if isinstance(message := heard.message, Sketches):
            self.reports[heard.sender] = message
        elif isinstance(message, Signal):
            self._signalled_at_s[heard.sender] = heard.at_s
        else:
            return
        self._heard_at_s[heard.sender] = max(heard.at_s, self._heard_at_s.get(heard.sender, heard.at_s))

    def is_taken(self, now_s: float) -> bool:
        """Whether every living node has had the time to be heard."""
        return now_s - self._opened_at_s > _ROLL_CALL_S

    def alive(self, now_s: float) -> frozenset[int]:
        """A node whose last word was a signal is missed sooner. On a jammed channel, silence means less."""
        patience = 3 if self.jammed else 1
        return frozenset(
            node
            for node, at_s in self._heard_at_s.items()
            if now_s - at_s < patience * (_SENDER_SILENCE_S if self._was_sending(node) else _SPARE_SILENCE_S)
        )

    def following(self, coordinator: int, now_s: float) -> int:
        return sum(self.reports[node].follows == coordinator for node in self.alive(now_s) & self.reports.keys())

    def _was_sending(self, node: int) -> bool:
        return node in self._signalled_at_s and self._heard_at_s[node] - self._signalled_at_s[node] < SLOT_S
